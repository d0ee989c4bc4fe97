#include <algorithm>
#include <cmath>
#include <tuple>

#include "model/core/rules.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian.h"

namespace throng {
namespace {

/// Beyond the clearance that a birth needs, so that an evicted pedestrian is at rest there.
constexpr int32_t kEvictionMarginMm = 60;
/// The Entity::stall of a spawn point counts the intervals for which it has been blocked since its last
/// birth. At the maximum it evicts no trapped pedestrian: their shuffling would free it now and then for
/// hours, and each birth restarts the stall timeout.
constexpr Tick kBlockedIntervalTicks = 10 * kTicksPerSecond;
constexpr uint8_t kMaxBlockedIntervalCount = 3;

/// Bounds the length of the next step of `pedestrian`, which inertia limits.
float compute_step_bound(const Mesh& mesh, uint32_t surface, const Entity& pedestrian) {
  const float max_speed = std::max<uint32_t>(pedestrian.speed, mesh.surfaces[surface].belt_speed_mm_per_s);
  const float last_step =
      std::sqrt(static_cast<float>(pedestrian.vx * pedestrian.vx + pedestrian.vy * pedestrian.vy));
  return (1 - kRelaxation) * last_step + kRelaxation * max_speed / kTicksPerSecond + kStepRoundingMm;
}

/// Whether a pedestrian of `surface` might overlap `newborn` after this step.
bool is_space_taken(const StepCall& call, uint32_t surface, const Box2& box, const Entity& newborn,
                    int32_t radius_mm) {
  const BlockContext& context = call.buffers.context;
  const NeighborGrid& grid = context.grid;
  const int32_t range_mm = box.max.x - newborn.position.x;
  return grid.find_slot(surface, box, [&](uint32_t slot, const Point2& other_position) {
    const int32_t x = other_position.x - newborn.position.x;
    const int32_t y = other_position.y - newborn.position.y;
    if (x * x + y * y >= range_mm * range_mm) return false;
    const Entity& other = grid.get_entity(slot);
    const int32_t other_radius_mm = grid.get_radius_mm(slot);
    const float clearance = static_cast<float>(radius_mm + other_radius_mm) +
                            compute_step_bound(context.terrain->get_mesh(), surface, other);
    return static_cast<float>(x * x + y * y) < clearance * clearance &&
           context.terrain->can_bodies_touch(newborn, radius_mm, other, other_radius_mm);
  });
}

bool has_free_space(const StepCall& call, const Entity& newborn) {
  const RunRules& rules = call.rules;
  const Population& population = rules.world->get_population();
  const int32_t radius_mm =
      population.draw_radius_mm(population.cohorts[newborn.cohort], rules.definition.seed, newborn.id);
  const Point2 position = get_plane_position(newborn);
  const auto max_radius_mm = static_cast<int32_t>(rules.world->get_header().max_radius_mm);
  const Box2 box = Box2{position, position}.get_grown(radius_mm + max_radius_mm + rules.max_step_mm);
  const uint32_t surface = rules.world->get_mesh().cells[newborn.location].surface;
  if (is_space_taken(call, surface, box, newborn, radius_mm)) return false;
  if (rules.vehicles.has_lanes() && rules.vehicles.is_on_lanes(newborn.position) &&
      !call.buffers.vehicles.is_birth_allowed(newborn.position)) {
    return false;
  }
  thread_local std::vector<uint32_t> surfaces;
  surfaces.assign(1, surface);
  call.buffers.context.terrain->add_connected_surfaces(box.get_grown(Terrain::kDetourMm), 0, surfaces);
  return std::none_of(surfaces.begin() + 1, surfaces.end(), [&](uint32_t other_surface) {
    return is_space_taken(call, other_surface, box, newborn, radius_mm);
  });
}

}  // namespace

void initialize_pedestrian(const RunRules& rules, Tick tick, Entity& pedestrian) {
  const Population& population = rules.world->get_population();
  const Cohort& cohort = population.cohorts[pedestrian.cohort];
  const uint64_t seed = rules.definition.seed;
  pedestrian.speed = static_cast<uint16_t>(population.draw_speed_mm_per_s(cohort, seed, pedestrian.id));
  const Tick delay = population.draw_start_delay(cohort, seed, pedestrian.id);
  pedestrian.timer = delay == 0 ? 0 : tick + delay;
  if (rules.vehicles.has_lanes() && rules.vehicles.is_on_lanes(pedestrian.position)) {
    pedestrian.flags |= Entity::kWideFlag;
  }
}

void schedule_birth(const Population& population, Entity& spawn_point) {
  const SpawnPoint& point = population.get_spawn_point(spawn_point.id);
  spawn_point.timer =
      population.cohorts[point.cohort].get_due_tick(point.get_agent_index(spawn_point.progress));
}

void find_evictions(const StepCall& call) {
  const World& world = *call.rules.world;
  const Population& population = world.get_population();
  const BlockContext& context = call.buffers.context;
  const NeighborGrid& grid = context.grid;
  std::vector<Eviction>& evictions = call.buffers.evictions;
  evictions.clear();
  const auto max_radius_mm = static_cast<int32_t>(world.get_header().max_radius_mm);
  for (const Entity* entity : grid.get_spawn_points()) {
    if (entity->timer >= call.tick || is_exit_counter(*entity)) continue;
    const Cohort& cohort = population.cohorts[entity->cohort];
    const auto radius_mm = static_cast<int32_t>(cohort.max_radius_mm);
    const auto clearance_mm =
        radius_mm + kEvictionMarginMm + static_cast<int32_t>(kRelaxation * call.rules.max_step_mm);
    const Point2 position = get_plane_position(*entity);
    const Box2 box = Box2{position, position}.get_grown(clearance_mm + max_radius_mm);
    grid.find_slot(
        world.get_mesh().cells[entity->location].surface, box,
        [&](uint32_t slot, const Point2& other_position) {
          const Point2 offset = {other_position.x - position.x, other_position.y - position.y};
          const int32_t other_radius_mm = grid.get_radius_mm(slot);
          const int32_t range_mm = clearance_mm + other_radius_mm;
          if (entity->stall == kMaxBlockedIntervalCount && is_waiting_for_route(grid.get_entity(slot)))
            return false;
          if (offset.x * offset.x + offset.y * offset.y < range_mm * range_mm &&
              is_evictable(grid.get_entity(slot), call.tick) &&
              context.terrain->can_bodies_touch(*entity, radius_mm, grid.get_entity(slot), other_radius_mm)) {
            evictions.push_back({slot, offset});
          }
          return false;
        });
  }
  // A pedestrian between several points leaves the nearest.
  std::ranges::sort(evictions, {}, [](const Eviction& eviction) {
    const Point2& offset = eviction.offset;
    return std::tuple(eviction.slot, offset.x * offset.x + offset.y * offset.y, offset);
  });
}

void step_spawn_points(const StepCall& call) {
  const Population& population = call.rules.world->get_population();
  for (const uint32_t index : call.buffers.context.grid.get_other_indices()) {
    if (call.owned[index].get_kind() != EntityKind::kPedestrianSpawnPoint) continue;
    Entity& entity = call.output.next[index];
    if (is_exit_counter(entity)) continue;
    if (entity.timer <= call.tick + 1) {
      const SpawnPoint& point = population.get_spawn_point(entity.id);
      Entity newborn = {
          .id = population.cohorts[point.cohort].first_id + point.get_agent_index(entity.progress),
          .position = point.position,
          .location = point.cell,
          .cohort = entity.cohort};
      if (point.is_enabled(call.tick) && has_free_space(call, newborn)) {
        initialize_pedestrian(call.rules, call.tick + 1, newborn);
        call.output.births.push_back(newborn);
        if (++entity.progress == point.birth_count) {
          call.remove_entity(index);
          continue;
        }
        schedule_birth(population, entity);
        entity.stall = 0;
      } else if (call.tick % kBlockedIntervalTicks == 0 &&
                 call.tick >= entity.timer + kBlockedIntervalTicks &&
                 entity.stall < kMaxBlockedIntervalCount) {
        ++entity.stall;
      }
    }
    ++call.output.tally.active_count;
  }
}

}  // namespace throng
