// Runs the scenario on standard input to its end on one thread, and writes a Sample of each pedestrian at
// every INTERVAL-th tick to standard output. Usage: record_trajectories INTERVAL

#include <iostream>
#include <iterator>

#include "compiler/compiler.h"
#include "reference/reference_simulation.h"

namespace throng {
namespace {

/// Positions are millimetres in the coordinates of the scenario.
struct Sample {
  uint32_t tick = 0;
  uint32_t id = 0;
  uint32_t cohort = 0;
  Point3 position;
};

void record_trajectories(Tick interval) {
  ThreadPool pool(1);
  const Scenario scenario = parse_scenario(std::string(std::istreambuf_iterator(std::cin), {}));
  const auto world = make_world(compile_world(scenario, pool));
  const Model model(world, make_run_definition(*world));
  for (ReferenceSimulation simulation(model, pool);; simulation.advance_tick()) {
    const Tick tick = simulation.get_summary().tick;
    Bytes output;
    for (const Entity& agent : tick % interval == 0 ? simulation.collect_entities() : std::vector<Entity>()) {
      if (agent.get_kind() != EntityKind::kPedestrian) continue;
      const Point3 position = {static_cast<int32_t>(agent.position.x + scenario.frame.origin_x_mm),
                               static_cast<int32_t>(agent.position.y + scenario.frame.origin_y_mm),
                               agent.position.z};
      append_value(output, Sample{tick, agent.id, agent.cohort, position});
    }
    std::cout << view_as_text(output);
    if (simulation.is_finished()) return;
  }
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) {
  try {
    if (argc != 2) throw throng::InputError("usage: record_trajectories INTERVAL < SCENARIO > SAMPLES");
    throng::record_trajectories(std::max(std::stoul(argv[1]), 1UL));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
