#include "model/trains/train_doors.h"

#include <algorithm>

#include "model/doors/door_queries.h"
#include "model/pedestrian/pedestrian.h"
#include "model/trains/alighting.h"
#include "world/mesh_walk.h"

namespace throng {

bool is_train_door_occupied(const PedestrianCall& call, const AdmissionRule& rule,
                            const TokenCounter& counter) {
  const TokenCounters& tables = rule.get_tables();
  const TokenBucket& bucket = rule.get_bucket(counter);
  if (bucket.train == kNoIndex || !tables.is_serving(bucket, call.rules.definition, call.tick)) return false;
  const NeighborGrid& grid = call.buffers.context.grid;
  const Terrain& terrain = *call.buffers.context.terrain;
  const Point2 center = {counter.position.x, counter.position.y};
  bool is_occupied = std::ranges::any_of(grid.get_spawn_points(), [&](const Entity* point) {
    return compute_squared_distance(get_plane_position(*point), center) <
               int64_t{TokenCounter::kRangeMm} * TokenCounter::kRangeMm &&
           is_birth_point(get_entity_class(*point)) &&
           call.get_population().cohorts[point->cohort].train == bucket.train &&
           has_train_arrived(*point, call.tick);
  });
  const uint32_t exit = tables.trains[bucket.train].exit;
  const auto is_in_train = [&](uint32_t cell) {
    return cell != kNoIndex && is_in_area(terrain.get_mesh(), cell, exit);
  };
  visit_pedestrians_near(
      grid, tables, counter, TokenCounter::kRangeMm, [&](uint32_t, const Entity& pedestrian) {
        if (is_occupied || !is_in_train(pedestrian.location)) return;
        const Point2 origin = {pedestrian.position.x - pedestrian.vx, pedestrian.position.y - pedestrian.vy};
        is_occupied = call.table.router->find_reached_exit(call.tick, pedestrian) == exit &&
                      is_in_train(terrain.walk_mesh(pedestrian, origin).cell);
      });
  return is_occupied;
}

}  // namespace throng
