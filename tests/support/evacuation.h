#pragma once

#include <gtest/gtest.h>

#include "reference/reference_simulation.h"
#include "support/compiled_world.h"

namespace throng {

/// Runs `scenario` to its end, with `closed_id` closed from the start unless it is empty, and expects that
/// `agent_count` agents are born and removed. Returns the last tick.
inline Tick expect_complete_evacuation(const Scenario& scenario, uint64_t agent_count,
                                       const std::string& closed_id = "") {
  const std::shared_ptr<const World> world = compile_test_world(scenario);
  RunDefinition definition = make_run_definition(*world);
  if (!closed_id.empty()) add_closure(definition, *world, closed_id, 0);
  const Model model(world, definition);
  ThreadPool pool(1);
  ReferenceSimulation simulation(model, pool);
  uint64_t removal_count = 0;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    removal_count += simulation.get_summary().tally.removal_count;
  }
  EXPECT_EQ(removal_count, agent_count);
  return simulation.get_summary().tick;
}

}  // namespace throng
