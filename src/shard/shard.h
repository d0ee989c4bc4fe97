#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "model/model.h"
#include "partition/load_report.h"
#include "partition/region_map.h"
#include "shard/entity_exchange.h"
#include "storage/frame.h"

namespace throng {

struct Exchange {
  Tick tick = 0;
  /// One for each receiver, even when it holds no entity.
  std::vector<PeerMessage> outgoing;
  /// The nodes whose messages finish_tick needs, ascending.
  std::vector<NodeId> senders;
};

/// The records of one frame, to be stored on this node and on `replica`.
struct ReplicaRecords {
  NodeId replica = 0;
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
  uint64_t candidate_count = 0;
  /// Entities sent to peers, and the size of those messages.
  uint64_t ghost_count = 0;
  uint64_t ghost_bytes = 0;
  uint64_t received_ghost_count = 0;
};

/// A region of a stored tick.
struct LoadedRegion {
  CellKey key = kRootKey;
  /// The result of decode_chain.
  std::vector<Entity> entities;
};

/// One node's regions during one generation. A tick is one begin_* call followed by finish_tick; the first is
/// an initial or a restored tick. A node without regions makes the same calls. Methods block while they
/// compute on the pool, and are not thread-safe. After an exception the shard can only be destroyed.
class Shard {
 public:
  /// `model` and `pool` must outlive the shard.
  /// At each multiple of `retention_interval_ticks`, unless that is zero, all regions write retained
  /// snapshots.
  Shard(const Model& model, ThreadPool& pool, NodeId node, Tick retention_interval_ticks = 0);
  ~Shard();

  /// Creates this node's entities of tick 0.
  Exchange begin_initial_tick(RegionMapPointer map);

  /// Redistributes the stored `tick` under `map`. In `loaded_map`, which all nodes share, the owner of each
  /// stored region is the node that loaded it; `regions` are this node's.
  Exchange begin_restored_tick(Tick tick, const RegionMap& loaded_map, std::vector<LoadedRegion> regions,
                               RegionMapPointer map);

  /// Steps the regions that send to peers. `map` is the map of the new tick; pass the same pointer while it
  /// is unchanged. Throws Error when the model moves an entity beyond its Reach.
  Exchange begin_next_tick(RegionMapPointer map);

  /// Steps the remaining regions. Call it after sending the messages and before waiting for the peers';
  /// otherwise finish_tick does it.
  void step_interior_regions();

  /// `incoming` has one message from each sender, in any order. Throws CorruptDataError for a malformed one.
  ShardOutput finish_tick(std::span<const PeerMessage> incoming);

  /// The load at the last finished tick. `busy_time_us` is the wall time spent in this shard's methods since
  /// the previous report.
  LoadReport take_load_report(uint64_t busy_time_us);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace throng
