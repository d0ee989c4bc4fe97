// Times the reference simulation or the shards of a cluster on one core, with deltas and digests, from states
// that are spread evenly over a whole run (docs/performance.md). The states are stored, so that other builds
// can time the same ticks.

#include <CLI/CLI.hpp>

#include "compiler/compiler.h"
#include "reference/reference_simulation.h"
#include "storage/file_system.h"
#include "support/box_domain.h"
#include "support/shard_cluster.h"

namespace throng {
namespace {

constexpr std::string_view kWorldName = "world";
constexpr std::string_view kStatePrefix = "tick-";

Bytes encode_state(const ReferenceSimulation& simulation, const EncodedTables& tables) {
  const Tick tick = simulation.get_summary().tick;
  Bytes bytes;
  append_value(bytes, tick);
  for (uint32_t index = get_first_needed_table(tick); index < count_stored_tables(tick); ++index) {
    append_varint(bytes, tables.at(index).size());
    append_bytes(bytes, tables.at(index));
  }
  const std::vector<Entity> entities = simulation.collect_entities();
  append_bytes(bytes, view_array_bytes(std::span(entities)));
  return bytes;
}

ReferenceSimulation::Start decode_state(ByteSpan bytes) {
  ByteReader reader(bytes);
  ReferenceSimulation::Start start;
  const Tick tick = start.summary.tick = reader.read_value<Tick>();
  for (uint32_t index = get_first_needed_table(tick); index < count_stored_tables(tick); ++index)
    start.tables[index] = copy_array<uint8_t>(reader.read_bytes(reader.read_varint()));
  start.entities = copy_array<Entity>(reader.get_remaining());
  return start;
}

/// Runs `model` to its end, and stores the state in the middle of each interval.
void store_states(const Model& model, const std::filesystem::path& directory, Tick interval_ticks,
                  ThreadPool& pool) {
  FileSystem& files = get_system_file_system();
  EncodedTables tables;
  for (ReferenceSimulation simulation(model, pool); !simulation.is_finished();) {
    simulation.advance_tick();
    const TickSummary& summary = simulation.get_summary();
    if (is_congestion_sample_due(summary.tick - 1)) {
      tables[count_stored_tables(summary.tick) - 1] = summary.congestion_table;
      tables.erase(tables.begin(), tables.lower_bound(get_first_needed_table(summary.tick)));
    }
    if (summary.tick % interval_ticks != interval_ticks / 2) continue;
    files.replace_file(directory / fmt::format("{}{:07}", kStatePrefix, summary.tick),
                       encode_state(simulation, tables));
  }
}

struct WindowCost {
  double time_ns = 0;
  uint64_t agent_step_count = 0;
  uint64_t delta_byte_count = 0;
  uint64_t halo_step_count = 0;
  Hash128 digest;

  void add_cost(const WindowCost& other) {
    time_ns += other.time_ns;
    agent_step_count += other.agent_step_count;
    delta_byte_count += other.delta_byte_count;
    halo_step_count += other.halo_step_count;
    digest += other.digest;
  }

  void print_cost(std::string_view name) const {
    const auto count = static_cast<double>(std::max<uint64_t>(agent_step_count, 1));
    fmt::print("{}: {} agent-steps of {:.1f} ns, {:.3f} bytes and {:.2f} halo steps, digest {}\n", name,
               agent_step_count, time_ns / count, static_cast<double>(delta_byte_count) / count,
               static_cast<double>(halo_step_count) / count, format_hash(digest));
  }

  void time_call(const auto& call) {
    const auto start_time = get_thread_cpu_time(::pthread_self());
    call();
    time_ns += static_cast<double>((get_thread_cpu_time(::pthread_self()) - start_time).count());
  }
};

struct WindowOptions {
  Tick tick_count = 60;
  /// 0 selects the reference simulation.
  uint32_t node_count = 0;
  Tick round_ticks = 10;
};

/// Of `tick_count` ticks from `start`, without loading their tables.
WindowCost measure_reference(const Model& model, const ReferenceSimulation::Start& start, Tick tick_count) {
  ThreadPool pool(1);
  ReferenceSimulation simulation(model, pool, true, start);
  WindowCost cost;
  for (Tick tick = 0; tick < tick_count; ++tick) {
    simulation.load_table();
    cost.agent_step_count += simulation.get_summary().state.agent_count;
    cost.time_call([&] { simulation.advance_tick(); });
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles())
      cost.delta_byte_count += tile.delta.size();
  }
  cost.digest = simulation.get_summary().state.digest;
  return cost;
}

/// The `entities` in the regions of `map`, by owner.
std::vector<std::vector<LoadedRegion>> distribute_entities(std::span<const Entity> entities,
                                                           const RegionMap& map, size_t node_count) {
  std::vector<std::vector<Entity>> by_region(map.get_regions().size());
  std::vector<uint32_t> indices;
  for (const Entity& entity : entities) {
    indices.clear();
    map.find_intersecting_regions(make_point_box(entity.position), indices);
    by_region[indices.at(0)].push_back(entity);
  }
  std::vector<std::vector<LoadedRegion>> by_owner(node_count);
  for (size_t index = 0; index < by_region.size(); ++index) {
    const Region& region = map.get_regions()[index];
    by_owner[region.owner].push_back({region.key, std::move(by_region[index])});
  }
  return by_owner;
}

/// Of shards whose planner has adapted the map for kAdaptationTicks from `start`, without loading tables.
WindowCost measure_shards(const Model& model, const ReferenceSimulation::Start& start,
                          const WindowOptions& window) {
  constexpr Tick kAdaptationTicks = 60;
  // The planner's default for two threads and 80,000 agents per node.
  constexpr uint32_t kSplitThreshold = 10000;
  const ShardCluster::Options options = {
      .planner = {.split_threshold = kSplitThreshold, .round_ticks = window.round_ticks},
      .nodes = make_planner_nodes(window.node_count)};
  const RegionMapPointer map = Planner(make_domain(model), options.planner).plan_initial_map(options.nodes);
  ThreadPool pool(1);
  ShardCluster cluster(model, pool, options, start.tables);
  cluster.restore_run(start.summary.tick, map, distribute_entities(start.entities, *map, window.node_count));
  for (Tick tick = 0; tick < kAdaptationTicks; ++tick) cluster.advance_tick();
  cluster.keep_map();
  WindowCost cost;
  for (Tick tick = 0; tick < window.tick_count; ++tick) {
    cluster.load_table();
    cost.agent_step_count += cluster.sum_states().agent_count;
    cost.time_call([&] { cluster.advance_tick(); });
    for (const ShardCluster::Node& node : cluster.get_nodes()) {
      cost.halo_step_count += node.output.halo_step_count;
      for (const ReplicaRecords& frame : node.output.frames) {
        for (const Record& record : frame.records) cost.delta_byte_count += record.payload.size();
      }
    }
  }
  cost.digest = cluster.sum_states().digest;
  return cost;
}

WindowCost measure_window(const Model& model, const ReferenceSimulation::Start& start,
                          const WindowOptions& window) {
  return window.node_count == 0 ? measure_reference(model, start, window.tick_count)
                                : measure_shards(model, start, window);
}

/// Times the states whose name contains `filter`. The first pass over each fills the caches of its routes.
void measure_states(const Model& model, const std::filesystem::path& directory, const std::string& filter,
                    const WindowOptions& window, int repeat_count) {
  FileSystem& files = get_system_file_system();
  WindowCost total;
  for (const std::string& name : files.list_directory(directory)) {
    if (!name.starts_with(kStatePrefix) || name.find(filter) == std::string::npos) continue;
    const ReferenceSimulation::Start start = decode_state(files.read_file(directory / name));
    WindowCost fastest = measure_window(model, start, window);
    for (int repeat = 1; repeat < repeat_count; ++repeat)
      fastest.time_ns = std::min(fastest.time_ns, measure_window(model, start, window).time_ns);
    fastest.print_cost(name);
    total.add_cost(fastest);
  }
  total.print_cost("all");
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) try {
  using namespace throng;
  std::string directory;
  std::string scenario_path;
  std::string filter;
  Tick interval_ticks = 0;
  WindowOptions window;
  int repeat_count = 2;
  size_t thread_count = get_core_count();
  CLI::App app("Times the step on one core over a whole run");
  app.add_option("directory", directory, "Of the stored states")->required();
  app.add_option("--scenario", scenario_path, "First compile this, and store its world");
  app.add_option("--interval", interval_ticks, "First run the world, and store a state per so many ticks");
  app.add_option("--threads", thread_count, "Threads that compute the states")->check(CLI::PositiveNumber);
  app.add_option("--filter", filter, "Time only the states whose file name contains this");
  app.add_option("--ticks", window.tick_count, "Steps from each state")->check(CLI::PositiveNumber);
  app.add_option("--nodes", window.node_count, "Time this many shards instead of the reference simulation");
  app.add_option("--round-ticks", window.round_ticks, "Of the shards")->capture_default_str();
  app.add_option("--repeats", repeat_count, "The fastest pass counts")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  ThreadPool pool(thread_count);
  const std::filesystem::path world_path = std::filesystem::path(directory) / kWorldName;
  if (!scenario_path.empty())
    get_system_file_system().replace_file(world_path, compile_world(load_scenario(scenario_path), pool));
  const std::shared_ptr<const World> world = open_world(world_path);
  const RunDefinition definition = make_run_definition(*world);
  if (interval_ticks != 0) store_states(Model(world, definition), directory, interval_ticks, pool);
  measure_states(Model(world, definition), directory, filter, window, repeat_count);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
