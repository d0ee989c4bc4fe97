#pragma once

#include <deque>
#include <map>

#include "protocol/node/tick_replicator.h"
#include "shard/shard.h"

namespace throng {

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
  void receive_entities(const wire::PeerEntities& header, const SharedBytes& payload);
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

  void add_epoch(Epoch epoch, Tick first_tick, RegionMapPointer map);
  void connect_to_peers(const RegionMap& source_map, const RegionMap& target_map);
  /// Queues `task` for the engine, and passes its result to `completion` unless the shard has failed. Tasks
  /// are queued as early as their inputs allow, so that the compute thread does not wait for the event loop.
  template <typename Task, typename Completion>
  void queue_task(Task task, Completion completion);
  void begin_next_tick();
  /// Queues `begin`, and sends the messages that it returns.
  void begin_tick(std::function<std::optional<Exchange>(Shard&)> begin);
  void send_exchange(Exchange& exchange);
  void finish_tick_if_ready();

  const NodeContext& context_;
  const Lineage lineage_;
  const Generation generation_;
  std::shared_ptr<const Model> model_;
  AddressBook& addresses_;
  /// From the epoch of the last tick that was begun.
  std::deque<EpochMap> epochs_;
  /// Null while the node has no regions.
  std::shared_ptr<Engine> engine_;
  Tick retention_interval_ticks_ = 0;
  Tick horizon_ = 0;
  /// Ticks whose first task is queued, whose messages are sent, and whose last task has ended.
  Tick begun_tick_count_ = 0;
  Tick sent_tick_count_ = 0;
  Tick computed_tick_count_ = 0;
  /// Ticks below this count are restored, and neither stored nor reported.
  Tick restored_tick_count_ = 0;
  /// The last task of the last tick that was begun is not queued yet.
  bool is_tick_open_ = false;
  /// Present while that tick waits for its senders.
  std::optional<std::vector<NodeId>> senders_;
  uint64_t exchange_bytes_ = 0;
  Duration busy_time_{};
  std::map<std::pair<Tick, NodeId>, SharedBytes> received_entities_;
  wire::Progress events_;
  TickReplicator replicator_;
  Scheduler scheduler_;
};

}  // namespace throng
