#pragma once

#include "protocol/coordinator/term/run_sweeper.h"

namespace throng {

/// A message for the operator on `runs`, whose records stay until a collection.
std::string describe_records_retained_for_forks(const std::set<RunId>& runs);

/// See ClusterStatus::removal_blockers.
std::vector<std::string> list_removal_blockers(const RunSweeper& sweeper);

/// Throws InputError if `node` may hold records that a drain would not copy, and UnavailableError while that
/// is undecided. `member` is that of `node`, or null.
void check_drain(const RunSweeper& sweeper, NodeId node, const Member* member);

/// Throws InputError unless every run that any node knows is listed with its ancestors or deleted, and
/// UnavailableError while that is undecided.
void check_collection(const RunSweeper& sweeper, const RunArchives& archives);

}  // namespace throng
