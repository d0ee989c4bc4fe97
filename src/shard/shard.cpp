#include "shard/shard.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "shard/region_state.h"
#include "storage/chain.h"
#include "storage/density.h"

namespace throng {
namespace {

/// One thread's scratch memory, which outlasts the shards that use it.
struct Scratch {
  StepWorkspace workspace;
  StepOutput output;
  std::vector<uint32_t> departed_indices;
  std::vector<Entity> arrivals;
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
};

std::vector<RegionState> make_region_states(const RegionMap& map, NodeId node) {
  std::vector<RegionState> states;
  for (const Region& region : map.get_regions()) {
    if (region.owner == node) states.push_back({region});
  }
  return states;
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
  /// The sources without receivers that are still to be stepped, costliest first.
  std::vector<uint32_t> interior_sources;
  uint64_t sent_bytes = 0;
  uint64_t completed_cost = 0;

  bool is_tick_retained() const {
    return retention_interval_ticks != 0 && tick % retention_interval_ticks == 0;
  }

  void set_maps(const RegionMap& source_map, RegionMapPointer target_map) {
    const bool is_steady = &source_map == target_map.get();
    if (!is_steady || !is_exchange_steady) exchange.set_maps(source_map, *target_map);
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

  void step_region(size_t source, size_t worker_index) {
    RegionState& state = regions[source];
    Worker& worker = workers[worker_index];
    Scratch& scratch = get_scratch();
    StepOutput& output = scratch.output;
    SourceEntities stepped;
    StepWork work;
    if (!state.entities.empty()) {
      model.step_entities(tick - 1, state.entities, state.ghosts, scratch.workspace, output);
      stepped = {std::span(output.next).first(state.entities.size()), output.removed_indices, output.births};
      const uint64_t agent_count = state.summary.agent_count;
      work = {agent_count, state.entities.size() - agent_count, state.ghosts.size(), output.candidate_count};
      worker.tally += output.tally;
      worker.candidate_count += output.candidate_count;
    }
    state.cost = work.get_cost();
    worker.cost += state.cost;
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
  void sort_by_cost(std::vector<uint32_t>& sources) const {
    if (workers.size() == 1) return;
    std::ranges::sort(sources, std::greater(), [&](uint32_t source) { return regions[source].cost; });
  }

  /// Runs a loop that peers wait for. Threads that it leaves idle step the cheapest interior sources.
  void run_urgent_loop(size_t item_count, const ThreadPool::LoopBody& body) {
    const size_t filler_count = item_count > 0 ? std::min(workers.size() - 1, interior_sources.size()) : 0;
    std::atomic<size_t> pending_count = item_count;
    std::atomic<size_t> taken_count = 0;
    pool.run_loop(item_count + filler_count, [&](size_t index, size_t worker_index) {
      if (index < item_count) {
        body(index, worker_index);
        --pending_count;
        return;
      }
      for (size_t rank = 0; pending_count > 0 && (rank = taken_count++) < interior_sources.size();) {
        step_region(interior_sources.rbegin()[rank], worker_index);
      }
    });
    interior_sources.resize(interior_sources.size() - std::min<size_t>(taken_count, interior_sources.size()));
  }

  Exchange open_exchange() {
    is_tick_open = true;
    Peers peers = exchange.list_peers();
    Exchange result = {tick, std::vector<PeerMessage>(peers.receivers.size()), std::move(peers.senders)};
    run_urgent_loop(peers.receivers.size(), [&](size_t index, size_t) {
      result.outgoing[index] = {peers.receivers[index], exchange.encode_message(peers.receivers[index])};
    });
    sent_bytes = 0;
    for (const PeerMessage& message : result.outgoing) sent_bytes += message.payload.size();
    return result;
  }

  void replace_sources_by_targets() {
    if (is_exchange_steady) return;
    std::vector<RegionState> targets = make_region_states(*map, node);
    for (size_t source = 0; source < regions.size(); ++source) {
      const uint32_t successor = exchange.get_successor(source);
      if (successor == kNoIndex) continue;
      regions[source].region = targets[successor].region;
      targets[successor] = std::move(regions[source]);
    }
    regions = std::move(targets);
  }

  /// Returns the region's records.
  std::vector<Record> finish_region(size_t target) {
    RegionState& state = regions[target];
    std::vector<Entity>& arrivals = get_scratch().arrivals;
    exchange.collect_target(target, arrivals, state.ghosts);
    state.add_arrivals(arrivals);
    std::vector<Record> records;
    if (is_restored) return records;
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
    std::vector<std::vector<Record>> records(regions.size());
    for (const bool has_senders : {false, true}) {
      std::vector<uint32_t> targets;
      for (uint32_t target = 0; target < regions.size(); ++target) {
        if (exchange.has_senders(target) == has_senders) targets.push_back(target);
      }
      // Snapshots take longest.
      std::ranges::partition(targets, [&](uint32_t target) { return !regions[target].delta; });
      const size_t message_count = has_senders ? 0 : incoming.size();
      pool.run_loop(message_count + targets.size(), [&](size_t index, size_t) {
        if (index < message_count) return exchange.decode_message(incoming[index]);
        records[targets[index - message_count]] = finish_region(targets[index - message_count]);
      });
    }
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
  state.set_maps(source_map, std::move(map));
  state.pool.run_loop(state.regions.size(), [&](size_t source, size_t worker_index) {
    RegionState& region = state.regions[source];
    region.entities = state.model.create_initial_entities(region.region.bounds);
    state.workers[worker_index].tally += tally_initial_entities(region.entities);
    state.route_unstepped_region(source);
  });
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
  std::vector<uint32_t> border_sources;
  for (uint32_t source = 0; source < state.regions.size(); ++source) {
    (state.exchange.has_receivers(source) ? border_sources : state.interior_sources).push_back(source);
  }
  state.sort_by_cost(border_sources);
  state.sort_by_cost(state.interior_sources);
  state.run_urgent_loop(border_sources.size(), [&](size_t index, size_t worker_index) {
    state.step_region(border_sources[index], worker_index);
  });
  return state.open_exchange();
}

void Shard::step_interior_regions() {
  const std::vector<uint32_t> sources = std::exchange(state_->interior_sources, {});
  state_->pool.run_loop(sources.size(), [&](size_t index, size_t worker_index) {
    state_->step_region(sources[index], worker_index);
  });
}

ShardOutput Shard::finish_tick(std::span<const PeerMessage> incoming) {
  State& state = *state_;
  THRONG_CHECK(std::exchange(state.is_tick_open, false));
  step_interior_regions();
  std::vector<std::vector<Record>> records = state.finish_regions(incoming);

  ShardOutput output = {.tick = state.tick,
                        .region_count = static_cast<uint32_t>(records.size()),
                        .ghost_count = state.exchange.count_sent_entities(),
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
  const OctreeCell root = make_root_cell(state.map->get_world_bounds());
  const SplitRule& rule = state.map->get_split_rule();
  for (const RegionState& region : state.regions) {
    const uint64_t agent_count = region.summary.agent_count;
    RegionLoad load = {region.region.key,
                       rule.compute_weight(agent_count, region.entities.size() - agent_count),
                       static_cast<uint32_t>(region.ghosts.size()), region.cost};
    if (const OctreeCell cell = root.get_descendant(load.key); rule.should_split(cell, load.weight)) {
      std::vector<Point3> positions = region.sample_positions(load.weight);
      load.proposed_cells = propose_split(cell, rule, positions);
    }
    report.regions.push_back(std::move(load));
  }
  return report;
}

}  // namespace throng
