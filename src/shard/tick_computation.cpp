#include "shard/tick_computation.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "storage/chain.h"

namespace throng {
namespace {

/// The arrivals from one batch to a peer are sent as a snapshot from this count on.
constexpr size_t kMinSnapshotEntityCount = 256;

/// One thread's scratch memory, which outlasts the shards that use it.
struct BatchScratch {
  StepWorkspace workspace;
  std::vector<Entity> owned;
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
  if (buffer.size() < count) buffer = std::vector<Entity>(count);
  return std::span(buffer).first(count);
}

std::span<const Entity> concatenate_entities(const RegionSet& set, const RegionBatch& batch,
                                             std::vector<Entity>& buffer) {
  if (batch.end - batch.begin == 1) return set.states[batch.begin]->entities;
  const auto states = std::span(set.states).subspan(batch.begin, batch.end - batch.begin);
  size_t entity_count = 0;
  for (const auto& state : states) entity_count += state->entities.size();
  Entity* end = reuse_buffer(buffer, entity_count).data();
  for (const auto& state : states) end = std::ranges::copy(state->entities, end).out;
  return {buffer.data(), end};
}

void append_record(std::vector<ReplicaRecords>& frames, NodeId replica, Record record) {
  auto frame = std::ranges::find(frames, replica, &ReplicaRecords::replica);
  if (frame == frames.end()) frame = frames.insert(frame, {replica});
  frame->records.push_back(std::move(record));
}

/// One stream for each of `peers`, which continues the one with the same peer in `previous_streams`.
template <typename Stream>
void continue_streams(std::span<const NodeId> previous_peers, const std::vector<Stream>& previous_streams,
                      std::span<const NodeId> peers, std::vector<Stream>& streams) {
  for (size_t index = 0; index < peers.size(); ++index) {
    const uint32_t previous_index = find_peer_index(previous_peers, peers[index]);
    if (previous_index != kNoIndex) streams[index].state = previous_streams[previous_index].state;
  }
}

}  // namespace

uint32_t find_peer_index(std::span<const NodeId> peers, NodeId peer) {
  const auto found = std::ranges::lower_bound(peers, peer);
  return found != peers.end() && *found == peer ? found - peers.begin() : kNoIndex;
}

TickPlan::TickPlan(const ShardContext& context, std::shared_ptr<const RegionSet> source_set,
                   std::shared_ptr<const RegionSet> target_set)
    : sources(std::move(source_set)),
      targets(std::move(target_set)),
      exchange(context.node, context.model.get_reach(), *sources, *targets) {}

TickComputation::TickComputation(const ShardContext& context, Tick tick, Kind kind,
                                 std::shared_ptr<const TickPlan> plan, CongestionTablePointer table,
                                 TickComputation* previous)
    : context_(context),
      tick_(tick),
      kind_(kind),
      plan_(std::move(plan)),
      table_(std::move(table)),
      previous_(previous),
      transfers_(plan_->sources->batches.size() + plan_->exchange.get_peers().senders.size()),
      source_results_(plan_->sources->batches.size()),
      target_results_(plan_->targets->regions.size()),
      outgoing_streams_(plan_->exchange.get_peers().receivers.size()),
      incoming_streams_(plan_->exchange.get_peers().senders.size()) {
  if (previous == nullptr) return;
  const Peers& peers = plan_->exchange.get_peers();
  const Peers& previous_peers = previous->plan_->exchange.get_peers();
  continue_streams(previous_peers.receivers, previous->outgoing_streams_, peers.receivers, outgoing_streams_);
  continue_streams(previous_peers.senders, previous->incoming_streams_, peers.senders, incoming_streams_);
}

bool TickComputation::is_retained() const {
  return context_.retention_interval_ticks != 0 && tick_ % context_.retention_interval_ticks == 0;
}

std::span<Entity> TickComputation::take_entities(std::span<const EntityExchange::Input> inputs,
                                                 std::initializer_list<EntitySlice EntityTransfer::*> slices,
                                                 std::vector<Entity>& buffer) {
  const auto visit_slices = [&](const auto& visit) {
    for (const EntityExchange::Input& input : inputs) {
      for (std::vector<EntityTransfer>& transfers : transfers_[input.producer]) {
        for (const auto slice : slices) visit(transfers[input.link].*slice);
      }
    }
  };
  size_t entity_count = 0;
  visit_slices([&](const EntitySlice& slice) { entity_count += slice.entities.size(); });
  Entity* end = reuse_buffer(buffer, entity_count).data();
  visit_slices([&](EntitySlice& slice) {
    end = std::copy(slice.entities.begin(), slice.entities.end(), end);
    slice = {};
  });
  return {buffer.data(), end};
}

void TickComputation::step_batch(size_t batch_index) {
  BatchScratch& scratch = get_batch_scratch();
  const RegionBatch& batch = plan_->sources->batches[batch_index];
  SourceBatchResult& result = source_results_[batch_index];
  const std::span<const Entity> owned = concatenate_entities(*plan_->sources, batch, scratch.owned);
  StepOutput& output = scratch.output;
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

  scratch.transfers.clear_transfers();
  route_output(batch, output);
  transfers_[batch_index].push_back(
      scratch.transfers.take_transfers(plan_->exchange.get_producer(batch_index).link_count));
}

void TickComputation::record_costs(const RegionBatch& batch, size_t ghost_count, const StepOutput& output,
                                   SourceBatchResult& result) {
  for (uint32_t source = batch.begin; source < batch.end; ++source) {
    RegionState& state = *plan_->sources->states[source];
    const size_t count = state.entities.size();
    const auto get_part = [&](uint64_t total) { return count == 0 ? 0 : total * count / output.next.size(); };
    state.ghost_count = get_part(ghost_count);
    const uint64_t agent_count = state.summary.agent_count;
    state.cost =
        StepWork{agent_count, count - agent_count, state.ghost_count, get_part(output.candidate_count)}
            .get_cost();
    result.cost += state.cost;
  }
}

void TickComputation::route_output(const RegionBatch& batch, StepOutput& output) {
  std::vector<uint32_t>& removed_indices = get_batch_scratch().removed_indices;
  std::span<Entity> births = output.births;
  KnownVehicles vehicles;
  if (kind_ == Kind::kStepped) vehicles = output.vehicle_positions;
  for (uint32_t source = batch.begin, offset = 0; source < batch.end; ++source) {
    const uint32_t count = plan_->sources->states[source]->entities.size();
    removed_indices.clear();
    for (const uint32_t index : output.removed_indices) {
      if (index >= offset && index - offset < count) removed_indices.push_back(index - offset);
    }
    // The last region takes the births that are within no region's reach, and rejects them.
    const std::span<Entity> other_births = std::ranges::partition(births, [&](const Entity& birth) {
      return source + 1 == batch.end || plan_->exchange.is_within_reach(source, birth);
    });
    route_source(source, {std::span(output.next).subspan(offset, count), removed_indices,
                          births.first(births.size() - other_births.size()), vehicles});
    births = other_births;
    offset += count;
  }
}

void TickComputation::route_source(size_t source, const SourceEntities& stepped) {
  BatchScratch& scratch = get_batch_scratch();
  const Region& region = plan_->sources->regions[source];
  RegionState& state = *plan_->sources->states[source];
  plan_->exchange.route_source(source, stepped, scratch.transfers, scratch.departed_indices);
  const uint32_t successor = plan_->exchange.get_successor(source);
  if (successor == kNoIndex) {
    state = {};
    return;
  }
  if (state.has_chain && plan_->targets->regions[successor].replica == region.replica &&
      !is_snapshot_due(region.key, tick_) && !is_retained()) {
    state.begin_delta(stepped.entities, scratch.departed_indices);
  }
  state.keep_entities(stepped.entities, scratch.departed_indices);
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
  stream.state->encode_set(entities, payload);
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
    parts[index] = route_received_entities(sender, entities);
  });
  apply_delta(reader, *stream.state);
  parts.push_back(route_received_entities(sender, *stream.state));
  stream.entity_count = moved_count + stream.state->size();
}

std::vector<EntityTransfer> TickComputation::route_received_entities(size_t sender,
                                                                     std::span<const Entity> entities) const {
  EntityTransferBuilder& builder = get_batch_scratch().transfers;
  builder.clear_transfers();
  plan_->exchange.route_received_entities(sender, entities, builder);
  return builder.take_transfers(plan_->exchange.get_producer(source_results_.size() + sender).link_count);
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
  if (context_.density_grid.is_sampled(tick_) && !state.entities.empty())
    records.push_back(
        {{key, RecordKind::kDensity},
         encode_density(context_.density_grid, context_.model.get_world().get_mesh(), state.entities)});
  return records;
}

ShardOutput TickComputation::take_output() {
  ShardOutput output = {.tick = tick_,
                        .region_count = static_cast<uint32_t>(target_results_.size()),
                        .sender_count = static_cast<uint32_t>(incoming_streams_.size())};
  if (is_load_due()) output.load = {context_.node, tick_};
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
  if (output.load) {
    output.load->entity_count = output.state.entity_count;
    output.load->received_ghost_count = output.received_ghost_count;
    output.load->peer_count = output.sender_count;
  }
  return output;
}

uint64_t TickComputation::get_cost() const {
  uint64_t cost = 0;
  for (const SourceBatchResult& result : source_results_) cost += result.cost;
  return cost;
}

EntityCounts TickComputation::count_entities() const {
  EntityCounts counts;
  for (size_t target = 0; target < target_results_.size(); ++target)
    counts.emplace_hint(counts.end(), plan_->targets->regions[target].key,
                        target_results_[target].summary.entity_count);
  return counts;
}

}  // namespace throng
