// Prints the workload of a scenario over time, as CSV: the figures of docs/benchmark-city.md.

#include <fmt/os.h>

#include <CLI/CLI.hpp>

#include "compiler/compiler.h"
#include "reference/reference_simulation.h"
#include "routing/router.h"

namespace throng {
namespace {

struct Options {
  std::string scenario_path;
  Tick last_tick = kNoTick;
  Tick interval = 100;
  size_t thread_count = get_core_count();
  std::vector<std::string> closures;
  std::string positions_prefix;
};

struct Census {
  uint64_t vehicle_count = 0;
  uint64_t pedestrian_count = 0;
  /// Past the start delay and bound somewhere: walking or queueing.
  uint64_t walking_count = 0;
  /// Moved at 0.1 m/s or more in the last step.
  uint64_t moving_count = 0;
  uint64_t in_zone_count = 0;
};

Census take_census(const Model& model, const std::vector<Entity>& entities, Tick tick, size_t exit_count) {
  const Mesh& mesh = model.get_world().get_mesh();
  const Population& population = model.get_world().get_population();
  Census census;
  for (const Entity& entity : entities) {
    census.vehicle_count += entity.get_kind() == EntityKind::kVehicle ? 1 : 0;
    if (entity.get_kind() != EntityKind::kPedestrian) continue;
    const Tick delay = population.draw_start_delay(population.cohorts[entity.cohort],
                                                   model.get_definition().seed, entity.id);
    const std::span<const uint32_t> areas = mesh.get_areas(entity.location);
    ++census.pedestrian_count;
    census.walking_count += delay < tick && is_walking(entity) ? 1 : 0;
    census.moving_count += entity.vx * entity.vx + entity.vy * entity.vy >= 100 ? 1 : 0;
    census.in_zone_count +=
        std::ranges::any_of(areas, [&](uint32_t area) { return area >= exit_count; }) ? 1 : 0;
  }
  return census;
}

void write_positions(const std::string& path, const std::vector<Entity>& entities) {
  fmt::ostream file = fmt::output_file(path);
  file.print("id,kind,x,y,z,vx,vy,heading,cohort\n");
  for (const Entity& entity : entities) {
    if (!entity.is_agent()) continue;
    file.print("{},{},{},{},{},{},{},{},{}\n", entity.id,
               entity.get_kind() == EntityKind::kVehicle ? "vehicle" : "pedestrian", entity.position.x / 1e3,
               entity.position.y / 1e3, entity.position.z / 1e3, entity.vx / 1e2, entity.vy / 1e2,
               entity.heading, entity.cohort);
  }
}

void run_benchmark(const Options& options) {
  ThreadPool pool(options.thread_count);
  const Scenario scenario = load_scenario(options.scenario_path);
  const std::shared_ptr<const World> world = make_world(compile_world(scenario, pool));
  RunDefinition definition = make_run_definition(*world);
  definition.last_tick = std::min(definition.last_tick, options.last_tick);
  for (const std::string& id : options.closures) add_closure(definition, *world, id, 0);
  const Model model(world, definition);

  fmt::print("tick,births,pedestrians,vehicles,mean_neighbors,walking_share,moving_share,in_zones,trapped\n");
  ReferenceSimulation simulation(model, pool);
  StepTally total = simulation.get_summary().tally;
  uint64_t neighbor_count = 0;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    const TickSummary& summary = simulation.get_summary();
    if (is_neighbor_count_due(summary.tick - 1)) neighbor_count = summary.tally.neighbor_count;
    total += summary.tally;
    if (summary.tick % options.interval != 0 && !simulation.is_finished()) continue;
    const std::vector<Entity> entities = simulation.collect_entities();
    const Census census = take_census(model, entities, summary.tick, scenario.exits.size());
    const auto divide = [](uint64_t sum, uint64_t count) {
      return static_cast<double>(sum) / std::max<uint64_t>(count, 1);
    };
    fmt::print("{},{},{},{},{:.1f},{:.3f},{:.3f},{},{}\n", summary.tick, total.birth_count,
               census.pedestrian_count, census.vehicle_count,
               divide(neighbor_count, census.pedestrian_count + census.vehicle_count),
               divide(census.walking_count, census.pedestrian_count),
               divide(census.moving_count, census.pedestrian_count), census.in_zone_count,
               summary.tally.trapped_count);
    std::fflush(stdout);
    if (!options.positions_prefix.empty())
      write_positions(fmt::format("{}{}.csv", options.positions_prefix, summary.tick), entities);
  }
  std::vector<SparseCounts::Entry> exits(total.exit_counts.get_entries().begin(),
                                         total.exit_counts.get_entries().end());
  std::ranges::sort(exits, std::greater(), &SparseCounts::Entry::count);
  exits.resize(std::min<size_t>(exits.size(), 8));
  for (const auto& [exit, count] : exits) fmt::print("# {}: {}\n", scenario.exits[exit].name.id, count);
}

}  // namespace
}  // namespace throng

int main(int argument_count, char** arguments) try {
  throng::Options options;
  CLI::App app("Prints the workload of a scenario over time, then its busiest exits");
  app.add_option("SCENARIO", options.scenario_path)->required();
  app.add_option("--ticks", options.last_tick);
  app.add_option("--interval", options.interval, "Ticks between rows")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count);
  app.add_option("--close", options.closures);
  app.add_option("--positions", options.positions_prefix,
                 "Writes the agents of each row to PREFIX<tick>.csv, in world metres");
  CLI11_PARSE(app, argument_count, arguments);
  throng::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
