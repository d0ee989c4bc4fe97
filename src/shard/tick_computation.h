#pragma once

#include <map>
#include <memory>
#include <vector>

#include "shard/entity_exchange.h"
#include "shard/load_meter.h"
#include "shard/peer_stream.h"
#include "shard/shard.h"
#include "storage/density.h"

namespace throng {

/// What all ticks of a shard share.
struct ShardContext {
  const Model& model;
  ThreadPool& pool;
  NodeId node{};
  Tick retention_interval_ticks = 0;
  DensityGrid density_grid;
};

/// A node's regions before and after a step, and the exchange between them. The ticks of one ExchangeKind
/// share it while `sources` and `targets` are one set.
struct TickPlan {
  TickPlan(const ShardContext& context, std::shared_ptr<const RegionSet> source_set,
           std::shared_ptr<const RegionSet> target_set, ExchangeKind exchange_kind);

  std::shared_ptr<const RegionSet> sources;
  std::shared_ptr<const RegionSet> targets;
  ExchangeKind kind;
  EntityExchange exchange;
};

/// The data of one tick of a shard, and the work on it. The work methods may run concurrently, each once for
/// each index, and after those that fill the transfers that it reads.
class TickComputation {
 public:
  enum class Kind : uint8_t { kInitial, kRestored, kStepped };

  /// `table` and `previous` are null unless `kind` is kStepped. The targets of `previous` are the sources of
  /// `plan`, and it must exist until all batches are stepped.
  TickComputation(const ShardContext& context, Tick tick, Kind kind, std::shared_ptr<const TickPlan> plan,
                  CongestionTablePointer table, TickComputation* previous);

  Tick get_tick() const { return tick_; }
  const std::shared_ptr<const TickPlan>& get_plan() const { return plan_; }

  /// Steps a batch of sources if the kind is kStepped, and fills its transfers. Requires that the previous
  /// tick has finished that batch.
  void step_batch(size_t batch_index);

  /// For a tick without peers: steps what later ticks of the round need of a halo batch of the sources, and
  /// fills its transfers. Requires that the previous tick has filled the transfers to that batch.
  void step_halo_batch(size_t halo_batch_index);

  /// A message has the number of its snapshots, each of those with its size, and then a set of the stream.
  /// The snapshots hold the regions that change their owner, and are encoded and decoded in parallel.
  /// Requires that the earlier ticks have encoded their messages to the same peer.
  SharedBytes encode_message(size_t receiver);

  /// Fills the transfers of `sender`. Requires that the earlier ticks have decoded their messages from the
  /// same peer. Throws CorruptDataError.
  void decode_message(size_t sender, ByteSpan payload);

  /// Adds the arrivals to a batch of targets, and makes their records.
  void finish_batch(size_t batch_index);

  /// These three require that all work is done. The load has only its regions and the entity count.
  ShardOutput take_output();
  TickLoad get_load() const;
  EntityCounts count_entities() const;

 private:
  using Inputs = std::span<const EntityExchange::Input>;
  using SliceMembers = std::initializer_list<EntitySlice EntityTransfer::*>;
  struct SourceBatchResult {
    StepTally tally;
    KeyedSums congestion_sums;
    uint64_t candidate_count = 0;
    uint64_t cost = 0;
  };
  struct TargetResult {
    StateSummary summary;
    std::vector<Record> records;
    RegionLoad load;
  };
  /// The last state of each peer's stream. On both sides, a stream ends at the first tick of a map in which
  /// it has no message. Only the constructors use this table.
  struct StreamStates {
    std::map<NodeId, std::shared_ptr<PeerStream>> outgoing;
    std::map<NodeId, std::shared_ptr<PeerStream>> incoming;
  };
  struct StreamMessage {
    std::shared_ptr<PeerStream> state;
    /// Of this tick's message.
    size_t entity_count = 0;
    size_t byte_count = 0;
  };

  bool is_retained() const;
  bool is_load_due() const { return tick_ % plan_->targets->map->get_intervals().report_ticks == 0; }
  /// Calls `visit(slice)` for the `slices` of the transfers of `inputs`.
  void visit_slices(Inputs inputs, SliceMembers slices, const auto& visit);
  size_t count_transferred_entities(Inputs inputs, SliceMembers slices);
  /// Moves them to the start of `buffer`, which has room for `spare_count` more, and returns them.
  std::span<Entity> take_entities(Inputs inputs, SliceMembers slices, std::vector<Entity>& buffer,
                                  size_t spare_count = 0);
  void record_costs(const RegionBatch& batch, size_t ghost_count, const StepOutput& output,
                    SourceBatchResult& result);
  /// Moves the entities of the batch's regions to scratch memory, and returns them. Sets `array` to one with
  /// room for as many: that of their last step, which is in the cache now, or else a new one.
  std::span<const Entity> take_source_entities(const RegionBatch& batch, EntityArray& array);
  /// `next` replaces `output.next`.
  void route_output(const RegionBatch& batch, const EntityArray& next, StepOutput& output);
  /// `stepped.entities` are the part of `next` that follows from `previous`.
  void route_source(size_t source, std::span<const Entity> previous, const EntityArray& next,
                    const SourceEntities& stepped);
  std::vector<EntityTransfer> route_foreign_entities(size_t foreign_producer,
                                                     std::span<const Entity> entities) const;
  std::vector<Record> take_records(CellKey key, RegionState& state) const;

  const ShardContext& context_;
  const Tick tick_;
  const Kind kind_;
  const std::shared_ptr<const TickPlan> plan_;
  const CongestionTablePointer table_;
  TickComputation* const previous_;
  /// By producer, then by the part of its message, then by link. Each consumer frees what it has read.
  std::vector<std::vector<std::vector<EntityTransfer>>> transfers_;
  std::vector<SourceBatchResult> source_results_;
  std::vector<TickLoad> halo_loads_;
  std::vector<TargetResult> target_results_;
  const std::shared_ptr<StreamStates> stream_states_;
  std::vector<StreamMessage> outgoing_streams_;
  std::vector<StreamMessage> incoming_streams_;
};

/// The index of `peer` in `peers`, or kNoIndex.
uint32_t find_peer_index(std::span<const NodeId> peers, NodeId peer);

}  // namespace throng
