#pragma once

#include <deque>
#include <map>

#include "base/trace.h"
#include "protocol/node/execution/region_loader.h"
#include "protocol/node/execution/table_cache.h"
#include "protocol/node/execution/tick_replicator.h"
#include "shard/early_messages.h"

namespace throng {

/// One node's part in one generation. It opens the ticks that are within the horizon and whose congestion
/// table is loaded, passes messages between the shard and its peers, and reports a tick once its frames are
/// durable here and on their replicas. The node computes tick T only if it owns a region under the map of T -
/// 1 or of T. After any failure the stepper halts, and the leader starts another generation.
class Stepper {
 public:
  Stepper(const NodeContext& context, Lineage lineage, Generation generation);
  ~Stepper();

  Generation get_generation() const { return generation_; }

  /// Ignored after the first call. Throws CorruptDataError.
  void start_generation(std::shared_ptr<TableCache> tables, const wire::Start& start);
  /// Throws CorruptDataError.
  void apply_grant(const wire::Grant& grant);
  void receive_entities(const wire::PeerEntities& header, const SharedBytes& payload);
  /// `error` is empty unless the load failed.
  void handle_table_load(const std::string& error);
  void handle_connection_loss(const Address& address);
  /// Halts the stepper, and tells the leader.
  void report_failure(const std::string& error, bool is_load_failed);

  /// Describes the current state, and moves the events since the previous call to `progress`.
  void take_progress(wire::Progress& progress);

 private:
  struct Engine;
  struct TickStart {
    /// Null for the first tick of a shard.
    RegionMapPointer map;
    /// Opens the tick. Returns false if its stored regions cannot be read.
    std::function<bool(Shard&)> begin;
  };
  struct EpochMap {
    RegionMapPointer map;
    bool has_own_regions;
  };

  void add_addresses(const google::protobuf::Map<uint32_t, Address>& addresses);
  void add_epoch(Epoch epoch, Tick first_tick, RegionMapPointer map);
  void connect_to_peers(const RegionMap& source_map, const RegionMap& target_map);
  /// Returns why the next tick cannot begin.
  TraceLimit begin_granted_ticks();
  void begin_tick(Tick tick, TickStart start);
  /// Gives the shard its new ticks and messages.
  void continue_computing();
  /// The compute task opens the ticks that need new plans. If the pool has no workers, it also computes.
  void start_compute_task();
  void open_planned_ticks();
  void take_shard_progress();

  void send_message(const PeerMessage& message);
  void reset_busy_time();
  /// LoadReport::shared_cpu_time_us since the previous call.
  Duration take_shared_cpu_time();
  void finish_tick(ShardOutput& output);

  const NodeContext& context_;
  const Lineage lineage_;
  const Generation generation_;
  std::shared_ptr<TableCache> tables_;
  std::shared_ptr<const Model> model_;
  AddressBook& addresses_;
  /// From the epoch of the last tick that was begun.
  EpochSchedule<EpochMap> epochs_;
  /// Present until the restored tick has begun.
  std::optional<RegionLoader> loader_;
  /// Null while the node has no regions.
  std::shared_ptr<Engine> engine_;
  Tick retention_interval_ticks_ = 0;
  Tick horizon_ = 0;
  /// Ticks that are open or in `tick_starts_`, whose messages are all sent, and that are finished.
  Tick begun_tick_count_ = 0;
  Tick sent_tick_count_ = 0;
  Tick computed_tick_count_ = 0;
  /// Ticks below this count are restored, and neither stored nor reported.
  Tick restored_tick_count_ = 0;
  std::deque<TickStart> tick_starts_;
  /// Of the ticks that have begun and not finished.
  std::deque<FrameHeader> frame_headers_;
  bool is_computing_ = false;
  bool has_failed_ = false;
  std::pair<Tick, TraceLimit> traced_limit_;
  /// By tick, from the earliest for which a peer can still wait.
  std::map<Tick, uint64_t> sent_bytes_;
  /// Since the last load report.
  Duration busy_time_{};
  Duration worker_cpu_time_{};
  /// The messages of ticks that have not begun, and that may get another engine.
  EarlyMessages early_messages_;
  wire::Progress events_;
  TickReplicator replicator_;
  Scheduler scheduler_;
};

}  // namespace throng
