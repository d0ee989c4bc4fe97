#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "partition/node_table.h"
#include "protocol/coordinator/archive/shared_history.h"
#include "storage/span_index.h"

namespace throng {

struct RecordCopy {
  RecordSpan span;
  NodeId node{};

  auto operator<=>(const RecordCopy&) const = default;
};

/// Where the records of a run are, according to the nodes' inventories. Nothing else is trusted, so a node
/// may return with an old, empty or damaged disk.
class RecordCatalog {
 public:
  RecordCatalog() = default;
  explicit RecordCatalog(const std::map<NodeId, std::vector<RecordSpan>>& inventories);

  std::span<const RecordCopy> find_copies(Generation generation, uint64_t region) const;

  /// The nodes that can decode the region at `tick`: its owner first, then its replica, then the others.
  std::vector<NodeId> find_holders(Generation generation, Tick tick, const RegionPlacement& region) const;

  /// Whether every region of the tick has a holder that satisfies `filter`.
  bool has_tick(const History& history, Tick tick, const std::function<bool(NodeId)>& filter = nullptr) const;

  Generation get_max_generation() const {
    return copies_.empty() ? Generation{} : copies_.back().span.generation;
  }

 private:
  std::vector<RecordCopy> copies_;
};

/// Calls `visit` for each maximal range of ticks from `first_tick` and below `tick_count` with one generation
/// and layout, last first. It holds the history's lock only for a bounded number of ticks at a time.
void visit_layout_ranges(const SharedHistory& history, Tick tick_count,
                         const std::function<void(const TickRange&, Generation, Layout&)>& visit,
                         Tick first_tick = 0);

/// The nodes as an audit sees them.
struct AuditNodes {
  /// The host of each node whose copies count; the others' copies are only sources.
  std::map<NodeId, std::string> hosts;
  /// The nodes that may receive copies.
  std::vector<PlannerNode> targets;
  /// Varies the choice of targets.
  uint64_t seed = 0;
  /// The records of this tick need a third host, if a target is on one.
  Tick checkpoint_tick = kNoTick;
  /// Records that only these nodes hold count as lost, although their transfers are still tried.
  std::set<NodeId> isolated_nodes;
  /// Sources, each with a host to which its transfers have failed. Targets on other hosts are preferred.
  std::set<std::pair<NodeId, std::string>> failed_transfers;
  /// The host of each draining node with a working disk. Such a target receives only a second copy in all.
  std::map<NodeId, std::string> draining_hosts;
};

struct Audit {
  /// Says which ticks were audited.
  Retention retention;
  /// The ticks in which some region has no copy: ascending, and neither overlapping nor adjacent.
  std::vector<TickRange> lost_ticks;
  /// Records that are not on two hosts, or lack a checkpoint's third copy.
  uint64_t under_replicated_count = 0;
  /// What each source should copy to each target.
  std::map<std::pair<NodeId, NodeId>, std::vector<RecordSpan>> transfers;
  /// The owners and replicas in the layouts of the audited ticks.
  std::set<NodeId> layout_nodes;
};

/// Compares the records that the ticks below `tick_count` need under `retention` with the catalog.
Audit audit_records(const SharedHistory& history, Tick tick_count, const Retention& retention,
                    const RecordCatalog& catalog, const AuditNodes& nodes);

/// The number of ticks up to the last retained and complete one before the last lost range; zero without one.
Tick count_ticks_before_loss(const Audit& audit);

}  // namespace throng
