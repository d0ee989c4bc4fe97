#include "shard/shard.h"

#include <algorithm>
#include <utility>

#include "shard/batch.h"
#include "shard/region_state.h"
#include "storage/chain.h"
#include "storage/density.h"

namespace throng {
namespace {

/// Masks are chosen again at each new map, and after this time. The first costs are known at tick 2.
constexpr Tick kMaskLifetimeTicks = 50;

/// One thread's scratch memory, which outlasts the shards that use it.
struct Scratch {
  StepWorkspace workspace;
  StepOutput output;
  std::vector<uint32_t> departed_indices;
  std::vector<Entity> owned;
  std::vector<Entity> halo;
  StepOutput interior_output;
  std::vector<uint32_t> counts;
  std::vector<uint32_t> removed_indices;
};

Scratch& get_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

/// One thread's totals for the current tick.
struct alignas(64) Worker {
  StepTally tally;
  uint64_t candidate_count = 0;
  uint64_t cost = 0;

  void add_output(const StepOutput& output) {
    tally += output.tally;
    candidate_count += output.candidate_count;
  }
};

std::vector<RegionState> make_region_states(const RegionMap& map, NodeId node) {
  std::vector<RegionState> states;
  for (const Region& region : map.get_regions()) {
    if (region.owner == node) states.push_back({region});
  }
  return states;
}

std::span<const Entity> concatenate_entities(std::span<const RegionState> regions,
                                             std::vector<Entity>& buffer) {
  if (regions.size() == 1) return regions.front().entities;
  buffer.clear();
  size_t entity_count = 0;
  for (const RegionState& region : regions) entity_count += region.entities.size();
  buffer.reserve(entity_count);
  for (const RegionState& region : regions)
    buffer.insert(buffer.end(), region.entities.begin(), region.entities.end());
  return buffer;
}

void append_record(std::vector<ReplicaRecords>& frames, NodeId replica, Record record) {
  auto frame = std::ranges::find(frames, replica, &ReplicaRecords::replica);
  if (frame == frames.end()) frame = frames.insert(frame, {replica});
  frame->records.push_back(std::move(record));
}

}  // namespace

struct Shard::State {
  const Model& model;
  ThreadPool& pool;
  NodeId node;
  Tick retention_interval_ticks;
  EntityExchange exchange{node, model.get_reach()};
  DensityGrid density_grid = choose_density_grid(parse_catalog_header(model.get_world().get_catalog_bytes()));
  std::vector<Worker> workers{pool.get_thread_count()};

  Tick tick = 0;
  bool is_restored = false;
  bool is_tick_open = false;
  /// The map of `tick`, and whether the exchange is set to lead from it to itself.
  RegionMapPointer map;
  bool is_exchange_steady = false;
  /// The exchange's sources while a tick is open, and its targets otherwise.
  std::vector<RegionState> regions;
  /// Of `regions`.
  std::vector<Batch> batches;
  /// Of the exchange's targets.
  std::vector<BatchRange> target_batches;
  /// The batches whose border is stepped, and whose interior is not.
  std::vector<uint32_t> masked_batches;
  bool needs_masks = false;
  uint64_t sent_entity_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t completed_cost = 0;
  /// These occupy the threads that have no work that peers wait for: with early steps from the end of a tick
  /// to the beginning of the next, and then with the batches without receivers. They are the last members,
  /// because they use the others until they are destroyed.
  std::optional<ThreadPool::Loop> early_loop;
  std::optional<ThreadPool::Loop> interior_loop;

  bool is_tick_retained() const {
    return retention_interval_ticks != 0 && tick % retention_interval_ticks == 0;
  }

  void set_maps(const RegionMap& source_map, RegionMapPointer target_map) {
    const bool is_steady = &source_map == target_map.get();
    if (!is_steady || !is_exchange_steady) {
      target_batches = divide_into_batches(*target_map, node, regions, workers.size());
      exchange.set_maps(source_map, *target_map, target_batches);
      needs_masks = true;
    }
    is_exchange_steady = is_steady;
    for (RegionState& state : regions) {
      const Region* target = is_steady ? &state.region : target_map->find_region(state.region.key);
      if (target == nullptr || target->replica != state.region.replica) state.has_chain = false;
    }
    map = std::move(target_map);
  }

  /// Routes the entities of a region of the first tick, which no step produced.
  void route_unstepped_region(size_t source) {
    RegionState& state = regions[source];
    std::vector<uint32_t>& departed_indices = get_scratch().departed_indices;
    exchange.route_source(source, {state.entities}, departed_indices);
    state.keep_entities(state.entities, departed_indices);
  }

  std::span<RegionState> get_regions(const Batch& batch) { return batch.select_regions(std::span(regions)); }

  void step_entities(Tick from_tick, std::span<const Entity> owned, std::span<const Entity> halo,
                     StepOutput& output) const {
    if (owned.empty()) {
      output = {};
    } else {
      model.step_entities(from_tick, owned, halo, get_scratch().workspace, output);
    }
  }

  void step_whole_batch(Tick from_tick, const Batch& batch, StepOutput& output) {
    step_entities(from_tick, concatenate_entities(get_regions(batch), get_scratch().owned), batch.ghosts,
                  output);
  }

  /// Leaves the number of stepped entities of each region in Scratch::counts.
  void step_part(Batch& batch, BorderMask::Part part, Worker& worker, StepOutput& output) {
    Scratch& scratch = get_scratch();
    scratch.owned.clear();
    scratch.halo.clear();
    scratch.counts.clear();
    for (const RegionState& state : get_regions(batch)) {
      const size_t offset = scratch.owned.size();
      batch.mask->select_entities(part, state.entities, &scratch.owned, scratch.halo);
      scratch.counts.push_back(scratch.owned.size() - offset);
    }
    batch.mask->select_entities(part, batch.ghosts, nullptr, scratch.halo);
    step_entities(tick - 1, scratch.owned, scratch.halo, output);
    worker.add_output(output);
  }

  /// Calls `route` with each source of `batch` and its part of `output`, whose size is in Scratch::counts.
  template <typename Route>
  void route_output(const Batch& batch, StepOutput& output, Route route) {
    Scratch& scratch = get_scratch();
    std::span<Entity> births = output.births;
    for (uint32_t source = batch.range.begin, offset = 0; source < batch.range.end; ++source) {
      const uint32_t count = scratch.counts[source - batch.range.begin];
      scratch.removed_indices.clear();
      for (const uint32_t index : output.removed_indices) {
        if (index >= offset && index - offset < count) scratch.removed_indices.push_back(index - offset);
      }
      // The last region takes the births that are within no region's reach, and rejects them.
      const std::span<Entity> other_births = std::ranges::partition(births, [&](const Entity& birth) {
        return source + 1 == batch.range.end || exchange.is_within_reach(source, birth);
      });
      route(source, SourceEntities{std::span(output.next).subspan(offset, count), scratch.removed_indices,
                                   births.first(births.size() - other_births.size())});
      births = other_births;
      offset += count;
    }
  }

  /// Fills the batch's outboxes to peers. step_batch fills all outboxes again.
  void step_border(Batch& batch, Worker& worker) {
    step_part(batch, BorderMask::kBorder, worker, batch.border_output);
    route_output(batch, batch.border_output, [&](size_t source, const SourceEntities& stepped) {
      exchange.route_source(source, stepped, get_scratch().departed_indices);
    });
  }

  /// With a mask, requires step_border.
  void step_batch(size_t batch_index, size_t worker_index) {
    Batch& batch = batches[batch_index];
    Worker& worker = workers[worker_index];
    Scratch& scratch = get_scratch();
    std::optional<StepOutput> early_output =
        batch.early_step ? batch.early_step->take_output() : std::nullopt;
    StepOutput& output = early_output ? *early_output : scratch.output;
    if (batch.mask) {
      step_part(batch, BorderMask::kInterior, worker, scratch.interior_output);
      batch.mask->merge_outputs(get_regions(batch), scratch.interior_output, batch.border_output, output);
    } else {
      if (!early_output) step_whole_batch(tick - 1, batch, output);
      worker.add_output(output);
    }
    scratch.counts.clear();
    for (RegionState& state : get_regions(batch)) {
      const size_t count = scratch.counts.emplace_back(state.entities.size());
      const auto get_part = [&](uint64_t total) {
        return count == 0 ? 0 : total * count / output.next.size();
      };
      state.ghost_count = get_part(batch.ghosts.size());
      const uint64_t agent_count = state.summary.agent_count;
      state.cost =
          StepWork{agent_count, count - agent_count, state.ghost_count, get_part(output.candidate_count)}
              .get_cost();
      worker.cost += state.cost;
    }
    route_output(batch, output, [&](size_t source, const SourceEntities& stepped) {
      route_stepped_region(source, stepped);
    });
  }

  void route_stepped_region(size_t source, const SourceEntities& stepped) {
    RegionState& state = regions[source];
    Scratch& scratch = get_scratch();
    exchange.route_source(source, stepped, scratch.departed_indices);
    if (exchange.get_successor(source) == kNoIndex) {
      state = {};
      return;
    }
    if (state.has_chain && !is_snapshot_due(state.region.key, tick) && !is_tick_retained())
      state.delta.emplace();
    state.keep_entities(stepped.entities, scratch.departed_indices);
  }

  /// Starting the costliest first lets the threads finish together.
  void sort_by_cost(std::vector<uint32_t>& indices) const {
    if (workers.size() == 1) return;
    std::ranges::sort(indices, std::greater(), [&](uint32_t index) { return batches[index].cost; });
  }

  Exchange open_exchange() {
    is_tick_open = true;
    Peers peers = exchange.list_peers();
    Exchange result = {tick, std::vector<PeerMessage>(peers.receivers.size()), std::move(peers.senders)};
    pool.run_loop(peers.receivers.size(), [&](size_t index, size_t) {
      result.outgoing[index] = {peers.receivers[index], exchange.encode_message(peers.receivers[index])};
    });
    sent_entity_count = exchange.count_sent_entities();
    sent_bytes = 0;
    for (const PeerMessage& message : result.outgoing) sent_bytes += message.payload.size();
    return result;
  }

  void replace_sources_by_targets() {
    early_loop.reset();
    if (!is_exchange_steady) move_regions_to_targets();
    batches.resize(target_batches.size());
    for (size_t index = 0; index < batches.size(); ++index) {
      needs_masks |= std::exchange(batches[index].range, target_batches[index]) != target_batches[index];
      batches[index].early_step.reset();
      batches[index].cost = 0;
      for (const RegionState& state : get_regions(batches[index])) batches[index].cost += state.cost;
    }
  }

  void move_regions_to_targets() {
    std::vector<RegionState> targets = make_region_states(*map, node);
    for (size_t source = 0; source < regions.size(); ++source) {
      const uint32_t successor = exchange.get_successor(source);
      if (successor == kNoIndex) continue;
      regions[source].region = targets[successor].region;
      targets[successor] = std::move(regions[source]);
    }
    regions = std::move(targets);
  }

  void finish_batch(size_t batch_index, std::span<std::vector<Record>> records) {
    Batch& batch = batches[batch_index];
    std::vector<Entity> all_arrivals;
    exchange.collect_batch(batch_index, all_arrivals, batch.ghosts);
    std::span<Entity> arrivals = all_arrivals;
    for (uint32_t target = batch.range.begin; target < batch.range.end; ++target) {
      RegionState& state = regions[target];
      const std::span<Entity> others = std::ranges::partition(
          arrivals, [&](const Entity& entity) { return state.region.bounds.contains(entity.position); });
      state.add_arrivals(arrivals.first(arrivals.size() - others.size()));
      arrivals = others;
      if (!is_restored) records[target] = take_records(state);
    }
  }

  std::vector<Record> take_records(RegionState& state) const {
    std::vector<Record> records;
    records.push_back(state.take_record());
    if (is_tick_retained()) records.push_back({{state.region.key, RecordKind::kRetained}});
    if (density_grid.is_sampled(tick) && !state.entities.empty()) {
      records.push_back(
          {{state.region.key, RecordKind::kDensity}, encode_density(density_grid, state.entities)});
    }
    return records;
  }

  /// Returns the records of each region. Those without senders finish while the messages are decoded.
  std::vector<std::vector<Record>> finish_regions(std::span<const PeerMessage> incoming) {
    std::vector<NodeId> senders;
    for (const PeerMessage& message : incoming) senders.push_back(message.peer);
    std::ranges::sort(senders);
    THRONG_CHECK(senders == exchange.list_peers().senders);
    replace_sources_by_targets();
    std::vector<uint32_t> inner_indices;
    std::vector<uint32_t> border_indices;
    for (uint32_t index = 0; index < batches.size(); ++index)
      (exchange.has_senders(index) ? border_indices : inner_indices).push_back(index);
    sort_by_cost(inner_indices);
    const std::vector<uint32_t> early_indices =
        tick < model.get_definition().last_tick
            ? choose_early_batches(batches, regions, inner_indices, workers.size())
            : std::vector<uint32_t>();
    // Snapshots take longest.
    for (std::vector<uint32_t>* indices : {&inner_indices, &border_indices})
      std::ranges::partition(*indices,
                             [&](uint32_t index) { return batches[index].needs_snapshot(regions); });

    std::vector<std::vector<Record>> records(regions.size());
    pool.run_loop(early_indices.size(),
                  [&](size_t item, size_t) { finish_batch(early_indices[item], records); });
    ThreadPool::Loop inner_loop(pool, incoming.size() + inner_indices.size(), [&](size_t item, size_t) {
      item < incoming.size() ? exchange.decode_message(incoming[item])
                             : finish_batch(inner_indices[item - incoming.size()], records);
    });
    early_loop.emplace(
        pool, early_indices.size(),
        [this, early_indices, from_tick = tick](size_t item, size_t) {
          const Batch& batch = batches[early_indices[item]];
          batch.early_step->compute_output(
              [&](StepOutput& output) { step_whole_batch(from_tick, batch, output); });
        },
        ThreadPool::Priority::kBackground);
    inner_loop.finish_items();
    pool.run_loop(border_indices.size(),
                  [&](size_t item, size_t) { finish_batch(border_indices[item], records); });
    return records;
  }
};

Shard::Shard(const Model& model, ThreadPool& pool, NodeId node, Tick retention_interval_ticks)
    : state_(new State{model, pool, node, retention_interval_ticks}) {}

Shard::~Shard() = default;

Exchange Shard::begin_initial_tick(RegionMapPointer map) {
  State& state = *state_;
  THRONG_CHECK(state.map == nullptr);
  const RegionMap& source_map = *map;
  state.regions = make_region_states(source_map, state.node);
  state.pool.run_loop(state.regions.size(), [&](size_t source, size_t worker_index) {
    RegionState& region = state.regions[source];
    region.entities = state.model.create_initial_entities(region.region.bounds);
    state.workers[worker_index].tally += tally_initial_entities(region.entities);
  });
  state.set_maps(source_map, std::move(map));
  state.pool.run_loop(state.regions.size(),
                      [&](size_t source, size_t) { state.route_unstepped_region(source); });
  return state.open_exchange();
}

Exchange Shard::begin_restored_tick(Tick tick, const RegionMap& loaded_map, std::vector<LoadedRegion> regions,
                                    RegionMapPointer map) {
  State& state = *state_;
  THRONG_CHECK(state.map == nullptr);
  state.tick = tick;
  state.is_restored = true;
  state.regions = make_region_states(loaded_map, state.node);
  std::ranges::sort(regions, {}, &LoadedRegion::key);
  THRONG_CHECK(regions.size() == state.regions.size());
  for (size_t source = 0; source < regions.size(); ++source) {
    THRONG_CHECK(regions[source].key == state.regions[source].region.key);
    state.regions[source].entities = std::move(regions[source].entities);
  }
  state.set_maps(loaded_map, std::move(map));
  state.pool.run_loop(regions.size(), [&](size_t source, size_t) { state.route_unstepped_region(source); });
  return state.open_exchange();
}

Exchange Shard::begin_next_tick(RegionMapPointer map) {
  State& state = *state_;
  THRONG_CHECK(state.map != nullptr && !state.is_tick_open);
  ++state.tick;
  state.is_restored = false;
  state.set_maps(*state.map, std::move(map));
  if (std::exchange(state.needs_masks, false) || state.tick % kMaskLifetimeTicks == 2)
    choose_masks(state.batches, state.regions, state.exchange, *state.map, state.model.get_reach(),
                 state.pool);
  std::vector<uint32_t> border_batches;
  std::vector<uint32_t> interior_batches;
  for (uint32_t index = 0; index < state.batches.size(); ++index) {
    (state.batches[index].has_receivers(state.exchange) ? border_batches : interior_batches).push_back(index);
  }
  state.sort_by_cost(border_batches);
  state.sort_by_cost(interior_batches);
  if (state.early_loop) state.early_loop->skip_items();
  // After an early step only the routing is left, which is brief and lets the threads finish together.
  std::ranges::stable_partition(interior_batches, [&](uint32_t index) {
    return !state.batches[index].early_step || !state.batches[index].early_step->has_started();
  });
  ThreadPool::Loop border_loop(state.pool, border_batches.size(), [&](size_t index, size_t worker_index) {
    Batch& batch = state.batches[border_batches[index]];
    batch.mask ? state.step_border(batch, state.workers[worker_index])
               : state.step_batch(border_batches[index], worker_index);
  });
  state.interior_loop.emplace(
      state.pool, interior_batches.size(),
      [&state, interior_batches](size_t index, size_t worker_index) {
        state.step_batch(interior_batches[index], worker_index);
      },
      ThreadPool::Priority::kBackground);
  border_loop.finish_items();
  std::erase_if(border_batches, [&](uint32_t index) { return !state.batches[index].mask; });
  state.masked_batches = std::move(border_batches);
  return state.open_exchange();
}

void Shard::step_interior_regions() {
  const std::vector<uint32_t> indices = std::exchange(state_->masked_batches, {});
  state_->pool.run_loop(indices.size(), [&](size_t index, size_t worker_index) {
    state_->step_batch(indices[index], worker_index);
  });
  if (state_->interior_loop) state_->interior_loop->finish_items();
}

ShardOutput Shard::finish_tick(std::span<const PeerMessage> incoming) {
  State& state = *state_;
  THRONG_CHECK(std::exchange(state.is_tick_open, false));
  step_interior_regions();
  // No entity of an interior reaches a peer.
  THRONG_CHECK(state.exchange.count_sent_entities() == state.sent_entity_count);
  std::vector<std::vector<Record>> records = state.finish_regions(incoming);

  ShardOutput output = {.tick = state.tick,
                        .region_count = static_cast<uint32_t>(records.size()),
                        .ghost_count = state.sent_entity_count,
                        .ghost_bytes = state.sent_bytes,
                        .received_ghost_count = state.exchange.count_received_entities()};
  for (size_t target = 0; target < records.size(); ++target) {
    const RegionState& region = state.regions[target];
    output.region_key_hash += mix_bits(region.region.key);
    output.state += region.summary;
    for (Record& record : records[target])
      append_record(output.frames, region.region.replica, std::move(record));
  }
  for (Worker& worker : state.workers) {
    output.tally += std::exchange(worker.tally, {});
    output.candidate_count += std::exchange(worker.candidate_count, 0);
    state.completed_cost += std::exchange(worker.cost, 0);
  }
  return output;
}

LoadReport Shard::take_load_report(uint64_t busy_time_us) {
  State& state = *state_;
  THRONG_CHECK(state.map != nullptr && !state.is_tick_open);
  LoadReport report = {state.node, state.tick, std::exchange(state.completed_cost, 0), busy_time_us};
  for (const RegionState& region : state.regions) report.regions.push_back(region.describe_load(*state.map));
  return report;
}

}  // namespace throng
