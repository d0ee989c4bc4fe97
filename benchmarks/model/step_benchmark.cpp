// Times Model::step_entities on one core, on the tiles of a reference run at one tick (docs/model.md).

#include <CLI/CLI.hpp>
#include <ctime>

#include "compiler/compiler.h"
#include "reference/reference_simulation.h"

namespace throng {
namespace {

double get_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

/// Steps the current state as if it were that of each of `tick_count` ticks, to cover the periodic rules.
void time_steps(const Model& model, const ReferenceSimulation& simulation, Tick tick_count) {
  StepWorkspace workspace;
  StepOutput output;
  double entity_count = 0;
  double halo_count = 0;
  double neighbor_count = 0;
  double candidate_count = 0;
  const double start_seconds = get_thread_seconds();
  for (Tick offset = 0; offset < tick_count; ++offset) {
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
      model.step_entities(simulation.get_summary().tick + offset, tile.entities, tile.halo, workspace,
                          output);
      entity_count += static_cast<double>(tile.entities.size());
      halo_count += static_cast<double>(tile.halo.size());
      neighbor_count += static_cast<double>(output.tally.neighbor_count);
      candidate_count += static_cast<double>(output.candidate_count);
    }
  }
  const double seconds = get_thread_seconds() - start_seconds;
  const auto step_count = static_cast<double>(simulation.get_summary().state.agent_count * tick_count);
  fmt::print(
      "{:.1f} ns per agent-step; per agent: {:.1f} neighbours, {:.1f} candidates, {:.2f} entities, {:.2f} in "
      "halos\n",
      seconds * 1e9 / step_count, neighbor_count / step_count, candidate_count / step_count,
      entity_count / step_count, halo_count / step_count);
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) try {
  using namespace throng;
  std::string scenario_path;
  Tick tick = 200;
  Tick tick_count = 16;
  int repeat_count = 3;
  size_t thread_count = get_core_count();
  CLI::App app("Times the step on one core; THRONG_SIMD selects the SIMD target");
  app.add_option("scenario", scenario_path)->required();
  app.add_option("--tick", tick, "The state to time");
  app.add_option("--ticks", tick_count, "Steps per measurement")->check(CLI::PositiveNumber);
  app.add_option("--repeats", repeat_count, "Measurements");
  app.add_option("--threads", thread_count, "Threads that compute the state")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  ThreadPool pool(thread_count);
  const std::shared_ptr<const World> world = make_world(compile_world(load_scenario(scenario_path), pool));
  const Model model(world, make_run_definition(*world));
  ReferenceSimulation simulation(model, pool);
  while (simulation.get_summary().tick < tick) simulation.advance_tick();
  fmt::print("tick {}: {} agents, digest {}\n", tick, simulation.get_summary().state.agent_count,
             format_hash(simulation.get_summary().state.digest));
  for (int repeat = 0; repeat < repeat_count; ++repeat) time_steps(model, simulation, tick_count);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
