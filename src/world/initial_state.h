#pragma once

#include <cstdint>
#include <vector>

#include "world/entity.h"
#include "world/world.h"

namespace throng {

/// Approximately `count` entities of tick 0 lie in `box`.
struct PopulationBlock {
  Box3 box;
  uint32_t count = 0;
};

/// The pedestrians and pedestrian spawn points of tick 0 whose position is in `box`, in time proportional to
/// their number. Sets `id`, `position`, `location` (the cell), `cohort` and the kind; other fields are zero.
/// No two bodies overlap. No body touches a wall or a door unless `positions` in the scenario says so.
std::vector<Entity> place_initial_entities(const World& world, uint64_t seed, const Box3& box);

/// Blocks whose counts add up to the number of entities that place_initial_entities gives for all space.
std::vector<PopulationBlock> list_population_blocks(const World& world);

}  // namespace throng
