#pragma once

#include <gtest/gtest.h>

#include "support/crowd_simulation.h"

namespace throng {

/// Runs one model up to `last_tick`, and repeats each step with a new model, workspace and congestion table.
/// The new model knows no event after the step, so a rule that reads one differs too.
inline void check_steps_with_new_models(const std::shared_ptr<const World>& world,
                                        const RunDefinition& definition, Tick last_tick) {
  const Model model(world, definition);
  CongestionFeedback feedback(model);
  EncodedTables tables;
  StepWorkspace workspace;
  std::vector<Entity> entities = model.create_initial_entities(kEverywhere);
  for (Tick tick = 0; tick < last_tick; ++tick) {
    StepOutput expected;
    model.step_entities(tick, *feedback.load_table(tick), entities, {}, workspace, expected);
    std::vector<Entity> expected_entities;
    append_stepped_entities(expected, expected_entities);

    RunDefinition truncated = definition;
    std::erase_if(truncated.events, [&](const Event& event) { return event.tick > tick; });
    const Model new_model(world, truncated);
    CongestionFeedback new_feedback(new_model, tables);
    StepWorkspace new_workspace;
    StepOutput actual;
    new_model.step_entities(tick, *new_feedback.load_table(tick), entities, {}, new_workspace, actual);
    entities.clear();
    append_stepped_entities(actual, entities);

    ASSERT_TRUE(entities == expected_entities) << "the entities differ after the step from tick " << tick;
    ASSERT_TRUE(actual.tally == expected.tally) << "the tallies differ after the step from tick " << tick;
    const Bytes table = feedback.add_step(tick, expected.congestion_sums);
    ASSERT_EQ(new_feedback.add_step(tick, actual.congestion_sums), table) << "tick " << tick;
    if (is_congestion_sample_due(tick)) tables[tick / kCongestionIntervalTicks] = table;
  }
}

}  // namespace throng
