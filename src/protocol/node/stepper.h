#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/node/frame_writer.h"
#include "shard/shard.h"

namespace throng {

/// The parts of a node that outlive a generation.
struct NodeContext {
  NodeId node;
  Environment& environment;
  Messenger& messenger;
  std::shared_ptr<RecordStores> stores;
  FrameWriter& writer;
  /// Asks for a heartbeat, because the stepper has an event to report.
  std::function<void()> request_heartbeat;
};

/// One node's part in one generation. It computes a tick once that is within the horizon and every peer's
/// message has arrived, and reports it once its frames are durable here and on their replicas. The node
/// computes tick T only if it owns a region under the map of T - 1 or of T. After any failure the stepper
/// halts, and the leader starts another generation.
class Stepper {
 public:
  Stepper(const NodeContext& context, Lineage lineage, Generation generation);
  ~Stepper();

  Generation get_generation() const { return generation_; }

  /// Ignored after the first call. Throws CorruptDataError.
  void start_generation(std::shared_ptr<const Model> model, const wire::Start& start);
  /// Throws CorruptDataError.
  void apply_grant(const wire::Grant& grant);
  void receive_entities(const wire::PeerEntities& header, SharedBytes payload);
  void handle_connection_loss(const Address& address);

  /// Describes the current state, and moves the events since the previous call to `progress`.
  void take_progress(wire::Progress& progress);

 private:
  struct Engine;
  struct EpochMap {
    Epoch epoch;
    Tick first_tick;
    RegionMapPointer map;
    bool has_own_regions;
  };
  struct EncodedTick {
    wire::TickReport report;
    std::vector<std::pair<NodeId, SharedBytes>> frames;
  };
  struct PendingTick {
    wire::TickReport report;
    uint64_t byte_count = 0;
    /// The nodes, this one included, once for each frame that they have yet to acknowledge.
    std::multiset<NodeId> awaited_nodes;
  };

  void add_epoch(Epoch epoch, Tick first_tick, RegionMapPointer map);
  void connect_to_peers(const RegionMap& source_map, const RegionMap& target_map);
  void begin_next_tick();
  /// Runs `begin` on the compute executor, and sends the messages that it returns.
  void begin_tick(std::function<std::optional<Exchange>(Engine&)> begin);
  void send_exchange(Exchange& exchange);
  void finish_tick_if_ready();
  void store_tick(EncodedTick& encoded);
  void acknowledge_frame(Tick tick, NodeId node, const std::string& error);
  /// Accounts for a compute task, and returns whether it succeeded.
  bool record_task(const std::string& error, Duration duration);

  const NodeContext& context_;
  const Lineage lineage_;
  const Generation generation_;
  std::shared_ptr<const Model> model_;
  std::map<NodeId, Address> addresses_;
  /// From the epoch of the tick in progress, or else of the last computed tick.
  std::deque<EpochMap> epochs_;
  /// Null while the node has no regions.
  std::shared_ptr<Engine> engine_;
  Tick horizon_ = 0;
  Tick computed_tick_count_ = 0;
  Tick sent_tick_count_ = 0;
  /// Ticks below this count are restored, and neither stored nor reported.
  Tick restored_tick_count_ = 0;
  bool is_tick_in_progress_ = false;
  /// Present while the tick in progress waits for its senders.
  std::optional<std::vector<NodeId>> senders_;
  uint64_t exchange_bytes_ = 0;
  Duration busy_time_{};
  std::map<std::pair<Tick, NodeId>, SharedBytes> received_entities_;
  std::map<Tick, PendingTick> pending_ticks_;
  wire::Progress events_;
  Scheduler scheduler_;
};

}  // namespace throng
