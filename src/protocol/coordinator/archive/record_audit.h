#pragma once

#include <map>
#include <set>
#include <vector>

#include "partition/node_table.h"
#include "protocol/coordinator/archive/record_catalog.h"

namespace throng {

/// An ordinary checkpoint is on this many hosts.
inline constexpr size_t kCheckpointCopyCount = 3;

/// A node as an audit sees it.
struct AuditNode {
  enum class Role : uint8_t {
    /// Its copies are only sources: it is leaving, its disk has failed, or it lacks the fork's reference.
    kSource,
    /// The same, but it may receive a record's second copy in all.
    kDraining,
    /// Its copies count.
    kHolder,
  };

  std::string host;
  /// FailureDomains::get_domain.
  std::string domain;
  Role role = Role::kHolder;
  /// As in Member.
  bool is_leaving = false;
  /// Records that only such nodes hold count as lost, although their transfers are still tried.
  bool is_isolated = false;
  /// It works and has verified its records, so they can make a repair copy surplus.
  bool is_trusted = false;
  /// As in wire::Inventory.
  uint64_t reference_checksum = 0;
  /// Its transfers to these hosts have failed, so targets on others are preferred.
  std::set<std::string> unreached_hosts{};
};

struct AuditInputs {
  /// A holder without an entry is a source.
  std::map<NodeId, AuditNode> nodes;
  /// The nodes that may receive copies.
  std::vector<NodeId> targets;
  /// Varies the choice of sources and targets.
  uint64_t seed = 0;
  /// Earlier ticks are not audited.
  Tick first_tick = 0;
  /// The surplus copies of earlier ticks have outlasted a removal, because other records depend on them.
  Tick first_removable_tick = 0;
  /// The records of this tick need a third host, if a target is on one.
  Tick checkpoint_tick = kNoTick;
  /// Those of this one need count_wide_checkpoint_copies hosts.
  Tick wide_checkpoint_tick = kNoTick;
  /// The records of ticks that the history lacks so far. They get transfers and keep leaving nodes, but count
  /// neither as lost nor as under-replicated.
  std::vector<RecordSpan> pending_spans;
  /// The copies that repair has made in the run's own directories. No others are ever surplus.
  std::shared_ptr<const RecordCatalog> repair_copies;
  /// The copies outside retired directories, or null for all. The others are only sources.
  std::shared_ptr<const RecordCatalog> own_copies;
};

struct Audit {
  /// Says which ticks were audited.
  Retention retention;
  /// The ticks in which some region has no copy: ascending, and neither overlapping nor adjacent.
  std::vector<TickRange> lost_ticks;
  /// Records that are not in two failure domains, or lack a checkpoint's third copy.
  uint64_t under_replicated_count = 0;
  /// What each source should copy to each target.
  std::map<std::pair<NodeId, NodeId>, std::vector<RecordSpan>> transfers;
  /// The leaving nodes that hold a record with a transfer, or one that no staying node has.
  std::set<NodeId> needed_leaving_nodes;
  /// What each node may remove; empty while any copy is missing.
  std::map<NodeId, std::vector<RecordSpan>> surplus_copies;
  /// The first tick with a missing or removable copy, or kNoTick.
  Tick first_unsettled_tick = kNoTick;
  /// The owners and replicas in the layouts of the audited ticks.
  std::set<NodeId> layout_nodes;
  /// The spans that were examined one by one, which measures the audit's work.
  uint64_t audited_span_count = 0;
  /// Set by the Repairer: every node that serves reads has listed its records, and none was removing any.
  bool is_complete = false;
};

/// The number of hosts with which all regions of a tick outlast the loss of a random third of the hosts, in
/// 99% of the cases (journal/wide-checkpoints.md).
size_t count_wide_checkpoint_copies(size_t node_count, size_t host_count);

/// Compares the records that the ticks below `tick_count` need under `retention` with the catalog.
Audit audit_records(const SharedHistory& history, Tick tick_count, const Retention& retention,
                    const RecordCatalog& catalog, const AuditInputs& inputs);

/// The number of ticks up to the last retained and complete one before the last lost range; zero without one.
Tick count_ticks_before_loss(const Audit& audit);

}  // namespace throng
