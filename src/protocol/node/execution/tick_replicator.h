#pragma once

#include <list>
#include <map>
#include <set>

#include "protocol/common/tick_share.h"
#include "protocol/node/execution/node_context.h"
#include "shard/shard.h"

namespace throng {

/// A node's share of a computed tick.
struct EncodedTick {
  TickShare share;
  /// Encoded KeyedSums; present if the tick's summary stores a congestion table.
  std::optional<Bytes> congestion_sums;
  /// An encoded LoadReport, or empty.
  Bytes load_report;
  /// Each with its replica.
  std::vector<std::pair<NodeId, SharedBytes>> frames;
};

/// Without a load report.
EncodedTick encode_tick(const FrameHeader& header, ShardOutput& output);

/// Makes a node's frames durable on its disk and on their replicas, and only then releases their reports.
/// Cheap ticks are grouped, so that fsyncs, acknowledgements and the leader's load do not grow with the tick
/// rate (journal/coordinator-load.md). Congestion sums are released at once.
class TickReplicator {
 public:
  /// `addresses` must outlive the replicator.
  TickReplicator(const NodeContext& context, RunId run, const std::map<NodeId, Address>& addresses);

  /// With `is_urgent`, no further tick is waited for.
  void add_tick(Tick tick, EncodedTick encoded, bool is_urgent);

  /// Moves the reports of durable ticks and the failed replicas to `progress`, whose computed_tick_count is
  /// set, and describes what is not durable yet.
  void take_progress(wire::Progress& progress);

 private:
  struct TickGroup {
    Tick first_tick = 0;
    std::vector<TickShare> shares;
    std::vector<Bytes> load_reports;
    uint64_t byte_count = 0;
    /// By replica; empty once they are sent.
    std::map<NodeId, std::vector<SharedBytes>> frames;
    bool is_sent = false;
    /// The nodes, this one included, once for each write that they have yet to acknowledge.
    std::multiset<NodeId> awaited_nodes;

    bool is_durable() const { return is_sent && awaited_nodes.empty(); }
  };

  void send_group();
  void acknowledge_write(TickGroup& group, NodeId node, const std::string& error);

  const NodeContext& context_;
  const RunId run_;
  const std::map<NodeId, Address>& addresses_;
  /// Only the last may be unsent.
  std::list<TickGroup> groups_;
  std::vector<NodeId> failed_nodes_;
  std::vector<wire::CongestionSums> congestion_sums_;
  Throttle sends_;
  Scheduler scheduler_;
};

}  // namespace throng
