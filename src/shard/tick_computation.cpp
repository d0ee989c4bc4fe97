#include "shard/tick_computation.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "storage/chain.h"
#include "storage/entity_codec.h"

namespace throng {
namespace {

/// The arrivals from one batch to a peer are sent as a snapshot from this count on.
constexpr size_t kMinSnapshotEntityCount = 256;

/// One thread's scratch memory, which outlasts the shards that use it.
struct BatchScratch {
  StepWorkspace workspace;
  std::vector<Entity> owned;
  /// By region of the batch: its part of `owned`.
  std::vector<std::span<const Entity>> source_parts;
  std::vector<Entity> ghosts;
  StepOutput output;
  EntityTransferBuilder transfers;
  std::vector<uint32_t> removed_indices;
  std::vector<uint32_t> departed_indices;
};

BatchScratch& get_batch_scratch() {
  thread_local BatchScratch scratch;
  return scratch;
}

/// The first `count` entities of `buffer`, whose contents are lost.
std::span<Entity> reuse_buffer(std::vector<Entity>& buffer, size_t count) {
  if (buffer.size() < count) buffer = std::vector<Entity>(buffer.empty() ? count : count + count / 8);
  return std::span(buffer).first(count);
}

/// Makes the capacity of `entities`, whose contents are lost, a little more than `size`: doubling would waste
/// a third of a node's memory.
void fit_capacity(std::vector<Entity>& entities, size_t size) {
  if (size <= entities.capacity() && entities.capacity() <= size + size / 4 + 64) return;
  entities = std::vector<Entity>();
  entities.reserve(size + size / 16 + 16);
}

void append_record(std::vector<ReplicaRecords>& frames, NodeId replica, Record record) {
  auto frame = std::ranges::find(frames, replica, &ReplicaRecords::replica);
  if (frame == frames.end()) frame = frames.insert(frame, {replica});
  frame->records.push_back(std::move(record));
}

/// One stream for each of `peers`, with its state in `states`. A new map ends the streams of other nodes.
template <typename Stream>
void continue_streams(std::span<const NodeId> peers, bool starts_map,
                      std::map<NodeId, std::shared_ptr<PeerStream>>& states, std::vector<Stream>& streams) {
  if (starts_map)
    std::erase_if(states, [&](const auto& entry) { return find_peer_index(peers, entry.first) == kNoIndex; });
  for (const NodeId peer : peers) {
    std::shared_ptr<PeerStream>& state = states[peer];
    if (!state) state = std::make_shared<PeerStream>();
    streams.push_back({state});
  }
}

}  // namespace

uint32_t find_peer_index(std::span<const NodeId> peers, NodeId peer) {
  const auto found = std::ranges::lower_bound(peers, peer);
  return found != peers.end() && *found == peer ? found - peers.begin() : kNoIndex;
}

TickPlan::TickPlan(const ShardContext& context, std::shared_ptr<const RegionSet> source_set,
                   std::shared_ptr<const RegionSet> target_set, ExchangeKind exchange_kind)
    : sources(std::move(source_set)),
      targets(std::move(target_set)),
      kind(exchange_kind),
      exchange(context.node, context.model.get_reach(), *sources, *targets, kind) {}

TickComputation::TickComputation(const ShardContext& context, Tick tick, Kind kind,
                                 std::shared_ptr<const TickPlan> plan, CongestionTablePointer table,
                                 TickComputation* previous)
    : context_(context),
      tick_(tick),
      kind_(kind),
      plan_(std::move(plan)),
      table_(std::move(table)),
      previous_(previous),
      transfers_(plan_->exchange.get_producer_count()),
      source_results_(plan_->sources->batches.size()),
      halo_loads_(plan_->kind.has_peers ? 0 : plan_->sources->halo.batches.size()),
      target_results_(plan_->targets->regions.size()),
      stream_states_(previous != nullptr ? previous->stream_states_ : std::make_shared<StreamStates>()) {
  const Peers& peers = plan_->exchange.get_peers();
  const bool starts_map = plan_->sources->map != plan_->targets->map;
  continue_streams(peers.receivers, starts_map, stream_states_->outgoing, outgoing_streams_);
  continue_streams(peers.senders, starts_map, stream_states_->incoming, incoming_streams_);
}

bool TickComputation::is_retained() const {
  return context_.retention_interval_ticks != 0 && tick_ % context_.retention_interval_ticks == 0;
}

void TickComputation::visit_slices(Inputs inputs, SliceMembers slices, const auto& visit) {
  for (const EntityExchange::Input& input : inputs) {
    for (std::vector<EntityTransfer>& transfers : transfers_[input.producer]) {
      for (const auto slice : slices) visit(transfers[input.link].*slice);
    }
  }
}

size_t TickComputation::count_transferred_entities(Inputs inputs, SliceMembers slices) {
  size_t entity_count = 0;
  visit_slices(inputs, slices, [&](const EntitySlice& slice) { entity_count += slice.entities.size(); });
  return entity_count;
}

std::span<Entity> TickComputation::take_entities(Inputs inputs, SliceMembers slices,
                                                 std::vector<Entity>& buffer, size_t spare_count) {
  Entity* end = reuse_buffer(buffer, count_transferred_entities(inputs, slices) + spare_count).data();
  visit_slices(inputs, slices, [&](EntitySlice& slice) {
    end = std::copy(slice.entities.begin(), slice.entities.end(), end);
    slice = {};
  });
  return {buffer.data(), end};
}

std::span<const Entity> TickComputation::take_source_entities(const RegionBatch& batch, EntityArray& array) {
  BatchScratch& scratch = get_batch_scratch();
  const auto states = std::span(plan_->sources->states).subspan(batch.begin, batch.end - batch.begin);
  // Otherwise the regions of other batches may share an array.
  const bool has_same_batches = previous_ != nullptr && previous_->plan_->sources == plan_->sources;
  size_t entity_count = 0;
  for (const auto& state : states) {
    entity_count += state->count_entities();
    if (has_same_batches && !array) array = state->stepped.array;
  }
  const std::span<Entity> owned = reuse_buffer(scratch.owned, entity_count);
  scratch.source_parts.clear();
  Entity* begin = owned.data();
  for (const auto& state : states) {
    Entity* const end = state->take_entities(begin);
    scratch.source_parts.emplace_back(std::exchange(begin, end), end);
  }
  if (!array) array = std::make_shared<std::vector<Entity>>();
  fit_capacity(*array, entity_count);
  return owned;
}

void TickComputation::step_batch(size_t batch_index) {
  BatchScratch& scratch = get_batch_scratch();
  const RegionBatch& batch = plan_->sources->batches[batch_index];
  SourceBatchResult& result = source_results_[batch_index];
  EntityArray next;
  const std::span<const Entity> owned = take_source_entities(batch, next);
  StepOutput& output = scratch.output;
  output.next.swap(*next);
  std::span<const Entity> ghosts;
  if (kind_ == Kind::kStepped)
    ghosts = previous_->take_entities(previous_->plan_->exchange.get_batch_inputs(batch_index),
                                      {&EntityTransfer::ghosts}, scratch.ghosts);
  if (kind_ == Kind::kStepped && !owned.empty()) {
    context_.model.step_entities(tick_ - 1, *table_, owned, ghosts, scratch.workspace, output);
  } else {
    output.next.assign(owned.begin(), owned.end());
    output = {.next = std::move(output.next)};
    if (kind_ == Kind::kInitial) output.tally = tally_initial_entities(owned);
  }
  result = {output.tally, output.congestion_sums, output.candidate_count};
  if (kind_ == Kind::kStepped) record_costs(batch, ghosts.size(), output, result);

  output.next.swap(*next);
  scratch.transfers.clear_transfers();
  route_output(batch, next, output);
  transfers_[batch_index].push_back(
      scratch.transfers.take_transfers(plan_->exchange.get_producer(batch_index).link_count));
}

void TickComputation::step_halo_batch(size_t halo_batch_index) {
  BatchScratch& scratch = get_batch_scratch();
  const std::span inputs = previous_->plan_->exchange.get_halo_inputs(halo_batch_index);
  const size_t arrival_count = previous_->count_transferred_entities(inputs, {&EntityTransfer::arrivals});
  const std::span<Entity> ghosts =
      previous_->take_entities(inputs, {&EntityTransfer::ghosts}, scratch.ghosts, arrival_count);
  const Tick round_ticks = plan_->sources->map->get_intervals().round_ticks;
  const Tick halo_step_count = round_ticks - tick_ % round_ticks;
  const HaloBatch::StepBoxes& boxes =
      plan_->sources->halo.batches[halo_batch_index].step_boxes[halo_step_count - 1];
  PartitionCursor cursor = {reuse_buffer(scratch.owned, arrival_count).data(), ghosts.data() + ghosts.size()};
  previous_->visit_slices(inputs, {&EntityTransfer::arrivals}, [&](EntitySlice& slice) {
    partition_entities(slice.entities, boxes.pedestrian_boxes, boxes.traffic_boxes, cursor);
    slice = {};
  });
  const std::span<const Entity> stepped(scratch.owned.data(), cursor.inside);
  const std::span<const Entity> read(ghosts.data(), cursor.outside);
  const size_t traffic_count = cursor.inside_traffic_count;
  if (stepped.empty()) return;
  StepOutput& output = scratch.output;
  context_.model.step_entities(tick_ - 1, *table_, stepped, read, scratch.workspace, output);
  const size_t agent_count = cursor.inside_agent_count;
  halo_loads_[halo_batch_index] = {
      .halo_cost = StepWork{agent_count, stepped.size() - agent_count, read.size(), output.candidate_count,
                            output.counts.skipped_agent_count, output.counts.skipped_spawn_point_count,
                            output.counts.thin_agent_count}
                       .get_cost(),
      .halo_pedestrian_count = stepped.size() - traffic_count,
      .halo_traffic_count = traffic_count};
  remove_entities(output.next, output.removed_indices);
  output.next.insert(output.next.end(), output.births.begin(), output.births.end());
  transfers_[source_results_.size() + halo_batch_index].push_back(
      route_foreign_entities(halo_batch_index, output.next));
}

void TickComputation::record_costs(const RegionBatch& batch, size_t ghost_count, const StepOutput& output,
                                   SourceBatchResult& result) {
  uint64_t batch_agent_count = 0;
  for (uint32_t source = batch.begin; source < batch.end; ++source)
    batch_agent_count += plan_->sources->states[source]->summary.agent_count;
  const uint64_t batch_spawn_point_count = output.next.size() - batch_agent_count;
  for (uint32_t source = batch.begin; source < batch.end; ++source) {
    RegionState& state = *plan_->sources->states[source];
    const size_t count = get_batch_scratch().source_parts[source - batch.begin].size();
    const uint64_t agent_count = state.summary.agent_count;
    const auto get_part = [](uint64_t total, uint64_t own_count, uint64_t batch_count) {
      return own_count == 0 ? 0 : total * own_count / batch_count;
    };
    state.ghost_count = get_part(ghost_count, count, output.next.size());
    const StepCounts& counts = output.counts;
    state.cost =
        StepWork{agent_count,
                 count - agent_count,
                 state.ghost_count,
                 get_part(output.candidate_count, count, output.next.size()),
                 get_part(counts.skipped_agent_count, agent_count, batch_agent_count),
                 get_part(counts.skipped_spawn_point_count, count - agent_count, batch_spawn_point_count),
                 get_part(counts.thin_agent_count, agent_count, batch_agent_count)}
            .get_cost();
    result.cost += state.cost;
  }
}

void TickComputation::route_output(const RegionBatch& batch, const EntityArray& next, StepOutput& output) {
  std::vector<uint32_t>& removed_indices = get_batch_scratch().removed_indices;
  std::span<Entity> births = output.births;
  KnownVehicles vehicles;
  if (kind_ == Kind::kStepped) vehicles = output.vehicle_positions;
  for (uint32_t source = batch.begin, offset = 0; source < batch.end; ++source) {
    const std::span<const Entity> previous = get_batch_scratch().source_parts[source - batch.begin];
    const uint32_t count = previous.size();
    removed_indices.clear();
    for (const uint32_t index : output.removed_indices) {
      if (index >= offset && index - offset < count) removed_indices.push_back(index - offset);
    }
    // The last region takes the births that are within no region's reach, and rejects them.
    const std::span<Entity> other_births = std::ranges::partition(births, [&](const Entity& birth) {
      return source + 1 == batch.end || plan_->exchange.is_within_reach(source, birth);
    });
    route_source(source, previous, next,
                 {std::span(*next).subspan(offset, count), removed_indices,
                  births.first(births.size() - other_births.size()), vehicles});
    births = other_births;
    offset += count;
  }
}

void TickComputation::route_source(size_t source, std::span<const Entity> previous, const EntityArray& next,
                                   const SourceEntities& stepped) {
  BatchScratch& scratch = get_batch_scratch();
  const Region& region = plan_->sources->regions[source];
  RegionState& state = *plan_->sources->states[source];
  plan_->exchange.route_source(source, stepped, scratch.transfers, scratch.departed_indices);
  const uint32_t successor = plan_->exchange.get_successor(source);
  if (successor == kNoIndex) {
    state = {};
    return;
  }
  // Frequent retained ticks, which are snapshots, bound the chains by themselves.
  const Tick retention_ticks = context_.retention_interval_ticks;
  const bool has_periodic_snapshots = retention_ticks == 0 || retention_ticks > kSnapshotIntervalTicks;
  if (state.has_chain && plan_->targets->regions[successor].replica == region.replica &&
      !(has_periodic_snapshots && is_snapshot_due(region.key, tick_)) && !is_retained()) {
    state.begin_delta(previous, stepped.entities, scratch.departed_indices);
  }
  state.keep_entities({next, stepped.entities}, scratch.departed_indices);
}

SharedBytes TickComputation::encode_message(size_t receiver) {
  auto& stream = outgoing_streams_[receiver];
  const std::span<const EntityExchange::Input> inputs = plan_->exchange.get_receiver_inputs(receiver);
  std::vector<EntitySlice> moved_slices;
  for (const EntityExchange::Input& input : inputs) {
    EntitySlice& arrivals = transfers_[input.producer].front()[input.link].arrivals;
    if (arrivals.entities.size() < kMinSnapshotEntityCount) continue;
    stream.entity_count += arrivals.entities.size();
    moved_slices.push_back(std::exchange(arrivals, {}));
  }
  std::vector<Bytes> snapshots(moved_slices.size());
  context_.pool.run_loop(snapshots.size(), [&](size_t index, size_t) {
    encode_snapshot(std::exchange(moved_slices[index], {}).entities, snapshots[index]);
  });
  Bytes payload;
  append_varint(payload, snapshots.size());
  for (const Bytes& snapshot : snapshots) {
    append_varint(payload, snapshot.size());
    append_bytes(payload, snapshot);
  }
  std::vector<Entity> entities;
  stream.entity_count +=
      take_entities(inputs, {&EntityTransfer::arrivals, &EntityTransfer::ghosts}, entities).size();
  stream.state->encode_set(tick_, std::move(entities), payload);
  stream.byte_count = payload.size();
  return share_bytes(std::move(payload));
}

void TickComputation::decode_message(size_t sender, ByteSpan payload) {
  auto& stream = incoming_streams_[sender];
  ByteReader reader(payload);
  std::vector<ByteReader> snapshots;
  for (uint64_t count = reader.read_varint(); count > 0; --count)
    snapshots.emplace_back(reader.read_bytes(reader.read_varint()));
  std::vector<std::vector<EntityTransfer>>& parts = transfers_[source_results_.size() + sender];
  parts.resize(snapshots.size());
  std::atomic<size_t> moved_count = 0;
  context_.pool.run_loop(snapshots.size(), [&](size_t index, size_t) {
    std::vector<Entity> entities;
    decode_snapshot(snapshots[index], entities);
    moved_count += entities.size();
    parts[index] = route_foreign_entities(sender, entities);
  });
  const std::span<const Entity> streamed = stream.state->decode_set(tick_, reader);
  parts.push_back(route_foreign_entities(sender, streamed));
  stream.entity_count = moved_count + streamed.size();
}

std::vector<EntityTransfer> TickComputation::route_foreign_entities(size_t foreign_producer,
                                                                    std::span<const Entity> entities) const {
  EntityTransferBuilder& builder = get_batch_scratch().transfers;
  builder.clear_transfers();
  plan_->exchange.route_foreign_entities(foreign_producer, entities, builder);
  return builder.take_transfers(
      plan_->exchange.get_producer(source_results_.size() + foreign_producer).link_count);
}

void TickComputation::finish_batch(size_t batch_index) {
  const RegionSet& targets = *plan_->targets;
  std::vector<Entity> all_arrivals;
  std::span<Entity> arrivals =
      take_entities(plan_->exchange.get_batch_inputs(batch_index), {&EntityTransfer::arrivals}, all_arrivals);
  for (uint32_t target = targets.batches[batch_index].begin; target < targets.batches[batch_index].end;
       ++target) {
    const Region& region = targets.regions[target];
    RegionState& state = *targets.states[target];
    const std::span<Entity> others = std::ranges::partition(
        arrivals, [&](const Entity& entity) { return region.bounds.contains(entity.position); });
    state.add_arrivals(arrivals.first(arrivals.size() - others.size()));
    arrivals = others;
    TargetResult& result = target_results_[target];
    result.summary = state.summary;
    if (kind_ != Kind::kRestored) result.records = take_records(region.key, state);
    if (is_load_due()) result.load = state.describe_load(region.key, *targets.map);
  }
}

std::vector<Record> TickComputation::take_records(CellKey key, RegionState& state) const {
  std::vector<Record> records;
  records.push_back(state.take_record(key));
  if (is_retained()) records.push_back({{key, RecordKind::kRetained}});
  if (context_.density_grid.is_sampled(tick_) && state.count_entities() > 0) {
    const std::span<const Entity> entities = state.compact_entities();
    records.push_back(
        {{key, RecordKind::kDensity},
         encode_density(context_.density_grid, context_.model.get_world().get_mesh(), entities)});
  }
  return records;
}

ShardOutput TickComputation::take_output() {
  ShardOutput output = {.tick = tick_,
                        .region_count = static_cast<uint32_t>(target_results_.size()),
                        .sender_count = static_cast<uint32_t>(incoming_streams_.size())};
  if (is_load_due())
    output.load = {.node = context_.node,
                   .tick = tick_,
                   .interval_ticks = plan_->targets->map->get_intervals().report_ticks};
  for (size_t target = 0; target < target_results_.size(); ++target) {
    const Region& region = plan_->targets->regions[target];
    TargetResult& result = target_results_[target];
    output.region_key_hash += mix_bits(region.key);
    output.state += result.summary;
    for (Record& record : result.records) append_record(output.frames, region.replica, std::move(record));
    if (output.load) output.load->regions.push_back(std::move(result.load));
  }
  for (const SourceBatchResult& result : source_results_) {
    output.tally += result.tally;
    output.congestion_sums += result.congestion_sums;
    output.candidate_count += result.candidate_count;
  }
  for (const auto& stream : outgoing_streams_) {
    output.ghost_count += stream.entity_count;
    output.ghost_bytes += stream.byte_count;
  }
  for (const auto& stream : incoming_streams_) output.received_ghost_count += stream.entity_count;
  for (const TickLoad& load : halo_loads_)
    output.halo_step_count += load.halo_pedestrian_count + load.halo_traffic_count;
  if (output.load) output.load->entity_count = output.state.entity_count;
  return output;
}

TickLoad TickComputation::get_load() const {
  TickLoad load = {.sender_count = static_cast<uint32_t>(incoming_streams_.size())};
  for (const SourceBatchResult& result : source_results_) load.own_cost += result.cost;
  for (const auto& stream : incoming_streams_) load.received_count += stream.entity_count;
  for (const TickLoad& halo_load : halo_loads_) load += halo_load;
  return load;
}

EntityCounts TickComputation::count_entities() const {
  EntityCounts counts;
  for (size_t target = 0; target < target_results_.size(); ++target)
    counts.emplace_hint(counts.end(), plan_->targets->regions[target].key,
                        target_results_[target].summary.entity_count);
  return counts;
}

}  // namespace throng
