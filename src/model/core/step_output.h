#pragma once

#include <cstdint>
#include <vector>

#include "entity/keyed_sums.h"
#include "entity/tally.h"
#include "routing/router.h"
#include "world/entity.h"

namespace throng {

/// Whether the step from `tick` counts the neighbours of everyone who is not dormant. Other steps skip the
/// pedestrians that cannot move.
constexpr bool is_neighbor_count_due(Tick tick) {
  return Router::is_crowding_due(tick);
}

/// The owned entities of a step that cost much less or more than the others of their kind.
struct StepCounts {
  /// Pedestrians at rest, and spawn points that are not due.
  uint32_t skipped_agent_count = 0;
  uint32_t skipped_spawn_point_count = 0;
  /// Pedestrians in mixed blocks.
  uint32_t thin_agent_count = 0;
};

struct StepOutput {
  /// The next state of each owned entity, at the same index; unspecified at `removed_indices`.
  std::vector<Entity> next;
  /// Ascending.
  std::vector<uint32_t> removed_indices;
  std::vector<Entity> births;
  StepTally tally;
  /// Empty unless is_congestion_sample_due.
  KeyedSums congestion_sums;
  /// Neighbour pairs examined: a cost measure, which depends on how the entities were grouped.
  uint64_t candidate_count = 0;
  /// Further cost measures.
  StepCounts counts;
  /// Before the step, of the vehicles and their spawn points in both spans.
  std::vector<Point3> vehicle_positions;
};

}  // namespace throng
