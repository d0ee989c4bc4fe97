// Times the router on one thread, on the states of a reference run.
// With FIRST_TICK 0, it times only the start.
// Usage: routing_benchmark SCENARIO FIRST_TICK [CLOSABLE_ID]

#include <malloc.h>

#include "compiler/compiler.h"
#include "compiler/routes/routing_compiler.h"
#include "reference/reference_simulation.h"
#include "routing/queue_table.h"
#include "routing/route_search.h"
#include "routing/router.h"

namespace throng {
namespace {

constexpr Tick kMeasuredTickCount = 128;
constexpr size_t kSimulationThreadCount = 4;

template <typename Function>
double measure_cpu_seconds(Function&& function) {
  const auto start = get_thread_cpu_time(::pthread_self());
  function();
  return std::chrono::duration<double>(get_thread_cpu_time(::pthread_self()) - start).count();
}

double measure_heap_megabytes() {
  const struct mallinfo2 usage = mallinfo2();
  return static_cast<double>(usage.uordblks + usage.hblkhd) / 1e6;
}

void print_compile_time(const World& world) {
  ThreadPool pool(1);
  WorldFileWriter writer;
  const double seconds = measure_cpu_seconds([&] { add_routing_sections(world, writer, pool); });
  const RouteGraph graph = read_route_graph(writer.get_view());
  fmt::print("compile: {:.3f} s; {} cells, {} patches, {} ports, {} passages, {:.1f} MB\n", seconds,
             world.get_mesh().cells.size(), graph.patches.size(), graph.ports.size(), graph.passages.size(),
             static_cast<double>(writer.serialize().size()) / 1e6);
  const uint32_t exit_set_count = std::min<size_t>(world.get_population().exit_set_offsets.size() - 1, 20);
  ClosedDoors::PatchStore store;
  const ClosedDoors no_doors(world, graph, {}, store);
  const double solve_seconds = measure_cpu_seconds([&] {
    for (uint32_t index = 0; index < exit_set_count; ++index)
      solve_entry_costs(world, {graph, {.index = index, .min_gap_mm = 1}, {}, no_doors, {}});
  });
  fmt::print("solve: {:.2f} ms per destination; {} anchors, {} costs\n", 1e3 * solve_seconds / exit_set_count,
             graph.anchors.size(), graph.anchor_costs.size());
}

/// Steers every tile of `simulation`; counts the changes of heading and of route choice.
struct SteeringRun {
  double seconds = 0;
  double agent_count = 0;
  double heading_change_count = 0;
  double choice_change_count = 0;

  void steer_tiles(const Router& router, const ReferenceSimulation& simulation, RouteWorkspace& workspace) {
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
      const std::vector<Entity>& before = tile.entities;
      std::vector<Entity> after = before;
      seconds += measure_cpu_seconds(
          [&] { router.steer_agents(simulation.get_summary().tick, {}, after, workspace); });
      agent_count += static_cast<double>(after.size());
      for (size_t index = 0; index < after.size(); ++index) {
        heading_change_count += after[index].heading != before[index].heading ? 1 : 0;
        choice_change_count += after[index].progress != before[index].progress ? 1 : 0;
      }
    }
  }
};

void run_benchmark(const std::filesystem::path& path, Tick first_tick, std::string_view closable_id) {
  ThreadPool pool(kSimulationThreadCount);
  const auto world = make_world(compile_world(load_scenario(path), pool));
  print_compile_time(*world);
  RunDefinition definition = make_run_definition(*world);
  const Model model(world, definition);
  if (!closable_id.empty()) add_closure(definition, *world, closable_id, first_tick + kMeasuredTickCount + 1);
  const Router router(world, definition);
  RouteWorkspace workspace;
  ReferenceSimulation simulation(model, pool);
  const auto measure_ticks = [&](Tick tick_count) {
    SteeringRun run;
    for (Tick count = 0; count < tick_count; ++count) {
      simulation.advance_tick();
      run.steer_tiles(router, simulation, workspace);
    }
    return run;
  };
  while (simulation.get_summary().tick < first_tick) simulation.advance_tick();
  const double initial_megabytes = measure_heap_megabytes();
  SteeringRun cold;
  cold.steer_tiles(router, simulation, workspace);
  fmt::print("tick {} with empty caches: {:.3f} s and {:.1f} MB for {} entities\n", first_tick, cold.seconds,
             measure_heap_megabytes() - initial_megabytes, cold.agent_count);
  if (first_tick == 0) return;
  const SteeringRun warm = measure_ticks(kMeasuredTickCount);
  fmt::print("steady: {:.1f} ns per agent-step; {:.2f}% change heading, {:.2f}% change route choice\n",
             warm.seconds / warm.agent_count * 1e9, 100 * warm.heading_change_count / warm.agent_count,
             100 * warm.choice_change_count / warm.agent_count);
  if (!closable_id.empty()) fmt::print("closing {}: {:.3f} s\n", closable_id, measure_ticks(1).seconds);
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) {
  try {
    if (argc < 3) throw throng::InputError("usage: routing_benchmark SCENARIO FIRST_TICK [CLOSABLE_ID]");
    throng::run_benchmark(argv[1], std::stoul(argv[2]), argc > 3 ? argv[3] : "");
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
