#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/thread_pool.h"
#include "model/model.h"
#include "partition/load_report.h"
#include "partition/region_map.h"
#include "storage/frame.h"

namespace throng {

/// The entities that one node sends to another in one exchange, even if there are none. Each is a delta
/// against the previous one, so it must be delivered to the same generation.
struct PeerMessage {
  Tick tick = 0;
  /// The receiver of an outgoing message, or the sender of an incoming one.
  NodeId peer{};
  SharedBytes payload;
};

/// The records of one frame, to be stored on this node and on `replica`.
struct ReplicaRecords {
  NodeId replica{};
  std::vector<Record> records;
};

/// One node's share of a tick. The sums over all nodes are the fields of the TickSummary.
struct ShardOutput {
  Tick tick = 0;
  /// A snapshot or delta of each owned region, and its density when sampled. Empty for a restored tick.
  std::vector<ReplicaRecords> frames;
  /// The number of owned regions, and the wrapping sum of mix_bits over their keys.
  uint32_t region_count = 0;
  uint64_t region_key_hash = 0;
  StateSummary state;
  StepTally tally;
  KeyedSums congestion_sums;
  uint64_t candidate_count = 0;
  /// Entities sent to peers, and the size of those messages.
  uint64_t ghost_count = 0;
  uint64_t ghost_bytes = 0;
  /// Entities received from peers, and the number of those peers.
  uint64_t received_ghost_count = 0;
  uint32_t sender_count = 0;
  /// Steps of other nodes' entities.
  uint64_t halo_step_count = 0;
  /// The wall time of the tick's tasks on the pool's workers, divided by their number.
  std::chrono::nanoseconds worker_time{};
  /// At each multiple of MapIntervals::report_ticks; its busy time is left zero.
  std::optional<LoadReport> load;
};

/// What a shard has produced since the previous call.
struct ShardProgress {
  /// In any order.
  std::vector<PeerMessage> outgoing;
  /// All messages of the ticks below this count have been returned.
  Tick sent_tick_count = 0;
  /// In the order of their ticks, without gaps.
  std::vector<ShardOutput> outputs;
};

/// A region of a stored tick.
struct LoadedRegion {
  CellKey key = kRootKey;
  /// The result of decode_chain.
  std::vector<Entity> entities;
};

/// One node's regions during one generation. The first tick is an initial or a restored one. Several ticks
/// may be open: there is no barrier between them, and each batch of regions steps as soon as its own
/// neighbours allow, so that the regions far from a slow peer run ahead of those near it
/// (journal/committed-step.md). Only the first tick of a round has messages. Calls of the begin_* methods,
/// has_next_plan and wait_for_progress must not overlap; the others are thread-safe. After an exception the
/// shard can only be destroyed.
class Shard {
 public:
  /// `model` and `pool` must outlive the shard.
  /// At each multiple of `retention_interval_ticks`, unless that is zero, all regions write retained
  /// snapshots. The pool's workers call `progress_listener`, unless it is null, when take_progress has
  /// something new.
  Shard(const Model& model, ThreadPool& pool, NodeId node, Tick retention_interval_ticks = 0,
        std::function<void()> progress_listener = nullptr);
  ~Shard();

  /// Creates this node's entities of tick 0.
  void begin_initial_tick(const RegionMapPointer& map);

  /// Redistributes the stored `tick` under `map`. In `loaded_map`, which all nodes share, the owner of each
  /// stored region is the node that loaded it; `regions` are this node's.
  void begin_restored_tick(Tick tick, const RegionMapPointer& loaded_map, std::vector<LoadedRegion> regions,
                           const RegionMapPointer& map);

  /// Opens the tick after the last open one, without waiting for it. `map` is the map of the new tick; pass
  /// the same pointer while it is unchanged. `table` is in force at the last open tick.
  void begin_next_tick(const RegionMapPointer& map, CongestionTablePointer table);

  /// Whether begin_next_tick with `map` reuses the routes of an earlier tick, and so takes only microseconds.
  bool has_next_plan(const RegionMapPointer& map);

  /// Returns when there is progress, or when nothing can be computed without a further message or tick. It
  /// computes meanwhile if the pool has no workers; those compute without any call.
  void wait_for_progress();

  /// Throws CorruptDataError for a malformed message, and Error when the model has moved an entity beyond its
  /// Reach.
  ShardProgress take_progress();

  /// The message's tick need not be open yet. Repeated and unexpected messages are ignored.
  void add_message(PeerMessage message);

  /// Whether there may be progress without a further message or tick.
  bool is_active();

  /// The nodes whose messages the open `tick` lacks, ascending.
  std::vector<NodeId> list_awaited_senders(Tick tick);

  /// Starts no further computation. Returns whether a worker is still computing, which wait_for_progress and
  /// the destructor then wait for.
  bool cancel_ticks();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace throng
