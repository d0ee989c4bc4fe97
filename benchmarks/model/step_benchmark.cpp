// Times Model::step_entities on one core, on the tiles of a reference run at one tick (docs/model.md).

#include <CLI/CLI.hpp>
#include <ctime>
#include <numeric>

#include "compiler/compiler.h"
#include "reference/reference_simulation.h"

namespace throng {
namespace {

double get_thread_time_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

/// Steps the current state as if it were that of each of `tick_count` ticks, to cover the periodic rules.
/// The least time of each call over the repeats shows the cost without interference from other processes.
void time_steps(const Model& model, const ReferenceSimulation& simulation, Tick tick_count,
                int repeat_count) {
  StepWorkspace workspace;
  StepOutput output;
  std::vector<double> least_times_ns(tick_count * simulation.get_tiles().size(), 1e18);
  double total_time_ns = 0;
  double candidate_count = 0;
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    auto least_time_ns = least_times_ns.begin();
    for (Tick offset = 0; offset < tick_count; ++offset) {
      for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
        const double start_ns = get_thread_time_ns();
        model.step_entities(simulation.get_summary().tick + offset, tile.entities, tile.halo, workspace,
                            output);
        const double time_ns = get_thread_time_ns() - start_ns;
        total_time_ns += time_ns;
        *least_time_ns = std::min(*least_time_ns, time_ns);
        ++least_time_ns;
        candidate_count += static_cast<double>(output.candidate_count);
      }
    }
  }
  double neighbor_count = 0;
  for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
    Tick tick = simulation.get_summary().tick;
    while (!is_neighbor_count_due(tick)) ++tick;
    model.step_entities(tick, tile.entities, tile.halo, workspace, output);
    neighbor_count += static_cast<double>(output.tally.neighbor_count);
  }
  const auto step_count = static_cast<double>(simulation.get_summary().state.agent_count * tick_count);
  const double total_step_count = step_count * repeat_count;
  fmt::print("{:.1f} neighbours, {:.1f} candidates; ns per agent-step: mean {:.1f}, least {:.1f}\n",
             neighbor_count / static_cast<double>(simulation.get_summary().state.agent_count),
             candidate_count / total_step_count, total_time_ns / total_step_count,
             std::accumulate(least_times_ns.begin(), least_times_ns.end(), 0.0) / step_count);
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) try {
  using namespace throng;
  std::string scenario_path;
  Tick tick = 200;
  Tick tick_count = 16;
  int repeat_count = 5;
  size_t thread_count = get_core_count();
  CLI::App app("Times the step on one core; THRONG_SIMD selects the SIMD target");
  app.add_option("scenario", scenario_path)->required();
  app.add_option("--tick", tick, "The state to time");
  app.add_option("--ticks", tick_count, "Steps per measurement")->check(CLI::PositiveNumber);
  app.add_option("--repeats", repeat_count, "Measurements")->check(CLI::PositiveNumber);
  app.add_option("--threads", thread_count, "Threads that compute the state")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  ThreadPool pool(thread_count);
  const std::shared_ptr<const World> world = make_world(compile_world(load_scenario(scenario_path), pool));
  const Model model(world, make_run_definition(*world));
  ReferenceSimulation simulation(model, pool);
  while (simulation.get_summary().tick < tick) simulation.advance_tick();
  fmt::print("tick {}: {} agents, digest {}\n", tick, simulation.get_summary().state.agent_count,
             format_hash(simulation.get_summary().state.digest));
  time_steps(model, simulation, tick_count, repeat_count);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
