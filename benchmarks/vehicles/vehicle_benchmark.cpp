// Usage: vehicle_benchmark SCENARIO [TICKS]
// Compiles the roads of a scenario and runs its vehicles, without its pedestrians, on one thread.

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <string>

#include "compiler/compiler.h"
#include "compiler/roads/road_compiler.h"
#include "model/congestion_feedback.h"
#include "world/road_network.h"

namespace throng {
namespace {

double get_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

void measure_compilation(const Scenario& scenario, ThreadPool& pool) {
  WorldFileWriter writer;
  const double start_seconds = get_cpu_seconds();
  CompileErrors errors(scenario);
  add_road_sections(scenario, errors, pool, writer);
  const double cpu_seconds = get_cpu_seconds() - start_seconds;
  const RoadNetwork network = view_road_network(writer.get_view());
  fmt::print(
      "{} roads, {} flows: {} lanes, {} junctions, {} turns, {:.1f} MB, range {:.0f} m, {:.2f} CPU s\n",
      scenario.roads.size(), network.flows.size(), network.lanes.size(), network.junctions.size(),
      network.turns.size(), writer.serialize().size() / 1e6, network.header.wide_range_mm / 1e3, cpu_seconds);
}

/// The time includes solving the routes.
void measure_steps(const std::shared_ptr<const World>& world, Tick tick_limit) {
  const Model model(world, make_run_definition(*world));
  CongestionFeedback feedback(model);
  std::vector<Entity> entities = model.create_initial_entities(kEverywhere);
  StepWorkspace workspace;
  StepOutput output;
  uint64_t step_count = 0;
  size_t peak_count = 0;
  size_t max_table_size = 0;
  double cpu_seconds = 0;
  double worst_tick_seconds = 0;
  Tick tick = 0;
  for (output.tally = tally_initial_entities(entities);
       tick < tick_limit && !model.is_finished(tick, output.tally); ++tick) {
    const double start_seconds = get_cpu_seconds();
    model.step_entities(tick, *feedback.load_table(tick), entities, {}, workspace, output);
    max_table_size = std::max(max_table_size, feedback.add_step(tick, output.congestion_sums).size());
    const double tick_seconds = get_cpu_seconds() - start_seconds;
    cpu_seconds += tick_seconds;
    worst_tick_seconds = std::max(worst_tick_seconds, tick_seconds);
    const size_t vehicle_count = std::ranges::count_if(entities, &Entity::is_agent);
    step_count += vehicle_count;
    peak_count = std::max(peak_count, vehicle_count);
    entities.clear();
    for (uint32_t index = 0; index < output.next.size(); ++index) {
      if (!std::ranges::binary_search(output.removed_indices, index)) entities.push_back(output.next[index]);
    }
    entities.insert(entities.end(), output.births.begin(), output.births.end());
  }
  fmt::print(
      "{} ticks, {} active entities left, at most {} vehicles, {:.0f} ns per vehicle-step, worst tick {:.1f} "
      "ms, "
      "largest table {} bytes\n",
      tick, output.tally.active_count, peak_count, cpu_seconds * 1e9 / step_count, worst_tick_seconds * 1e3,
      max_table_size);
}

}  // namespace
}  // namespace throng

int main(int argument_count, char** arguments) try {
  using namespace throng;
  if (argument_count < 2) throw std::invalid_argument("usage: vehicle_benchmark SCENARIO [TICKS]");
  Scenario scenario = load_scenario(arguments[1]);
  scenario.groups.clear();
  scenario.sources.clear();
  ThreadPool pool(get_core_count());
  measure_compilation(scenario, pool);
  measure_steps(make_world(compile_world(scenario, pool)),
                argument_count > 2 ? std::stoul(arguments[2]) : scenario.duration);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
