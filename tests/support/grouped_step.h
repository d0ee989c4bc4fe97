#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "support/crowd_simulation.h"
#include "support/entity_order.h"
#include "support/sum_difference.h"

namespace throng {

/// Repeats the last step of `simulation` on shuffled groups, each with the smallest halo that is allowed.
inline void check_grouped_step(const CrowdSimulation& simulation, int32_t group_size_mm,
                               std::mt19937& random) {
  std::vector<Entity> entities = simulation.get_previous_entities();
  std::ranges::shuffle(entities, random);
  std::map<Point3, std::vector<Entity>> groups;
  for (const Entity& entity : entities) {
    const Point3& position = entity.position;
    groups[{position.x / group_size_mm, position.y / group_size_mm, position.z / group_size_mm}].push_back(
        entity);
  }
  StepWorkspace workspace;
  StepOutput output;
  StepTally tally;
  KeyedSums sums;
  std::vector<Entity> stepped;
  for (const auto& [key, owned] : groups) {
    std::vector<Entity> halo;
    for (const Entity& entity : entities) {
      const Box3 range = make_point_box(entity.position).get_grown(kInteractionRangeMm);
      const auto is_in_range = [&](const Entity& reader) { return range.contains(reader.position); };
      if (std::ranges::any_of(owned, is_in_range) && std::ranges::count(owned, entity.id, &Entity::id) == 0) {
        halo.push_back(entity);
      }
    }
    simulation.get_model().step_entities(simulation.get_tick() - 1, simulation.get_previous_table(), owned,
                                         halo, workspace, output);
    append_stepped_entities(output, stepped);
    tally += output.tally;
    sums += output.congestion_sums;
  }
  ASSERT_TRUE(sort_by_id(stepped) == sort_by_id(simulation.get_entities()));
  ASSERT_TRUE(tally == simulation.get_output().tally);
  ASSERT_EQ(describe_sum_difference(sums, simulation.get_output().congestion_sums), "");
}

}  // namespace throng
