#include "model/births/birth_subsystem.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/vehicle/vehicle_subsystem.h"

namespace throng {
namespace {

/// Beyond the clearance that a birth needs, so that an evicted pedestrian is at rest there.
constexpr int32_t kClearanceMarginMm = 60;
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
bool is_space_taken(const PedestrianCall& call, uint32_t surface, const Box2& box, const Entity& newborn,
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

bool has_free_space(const PedestrianCall& call, const Entity& newborn) {
  const RunRules& rules = call.rules;
  const Population& population = rules.world->get_population();
  const int32_t radius_mm =
      population.draw_radius_mm(population.cohorts[newborn.cohort], rules.definition.seed, newborn.id);
  const Point2 position = get_plane_position(newborn);
  const auto max_radius_mm = static_cast<int32_t>(rules.world->get_header().max_radius_mm);
  const Box2 box =
      Box2{position, position}.get_grown(radius_mm + max_radius_mm + call.pedestrians.max_step_mm);
  const uint32_t surface = rules.world->get_mesh().cells[newborn.location].surface;
  if (is_space_taken(call, surface, box, newborn, radius_mm)) return false;
  const VehicleRules& vehicles = get_vehicle_rules(rules);
  if (vehicles.has_lanes() && vehicles.is_on_lanes(newborn.position) &&
      !call.get_buffers<VehicleSubsystem>().is_birth_allowed(newborn.position)) {
    return false;
  }
  thread_local std::vector<uint32_t> surfaces;
  surfaces.assign(1, surface);
  call.buffers.context.terrain->add_connected_surfaces(box.get_grown(Terrain::kDetourMm), 0, surfaces);
  return std::none_of(surfaces.begin() + 1, surfaces.end(), [&](uint32_t other_surface) {
    return is_space_taken(call, other_surface, box, newborn, radius_mm);
  });
}

/// Sets the Entity::timer of a spawn point to the due tick of its next birth, and the remaining persons of an
/// origin.
void schedule_birth(const RunRules& rules, Entity& spawn_point) {
  const Population& population = rules.world->get_population();
  const SpawnPoint& point = population.get_spawn_point(spawn_point.id);
  spawn_point.timer = population.draw_due_tick(point, spawn_point.progress, rules.definition.seed);
  if (point.is_origin()) spawn_point.speed = static_cast<uint16_t>(point.birth_count - spawn_point.progress);
}

void find_clearances(const PedestrianCall& call) {
  const World& world = *call.rules.world;
  const Population& population = world.get_population();
  const BlockContext& context = call.buffers.context;
  const NeighborGrid& grid = context.grid;
  std::vector<SpawnClearance>& clearances = call.buffers.clearances;
  clearances.clear();
  const auto max_radius_mm = static_cast<int32_t>(world.get_header().max_radius_mm);
  for (const Entity* entity : grid.get_spawn_points()) {
    if (entity->timer >= call.tick || !is_birth_point(get_entity_class(*entity))) continue;
    const Cohort& cohort = population.cohorts[entity->cohort];
    const auto radius_mm = static_cast<int32_t>(cohort.max_radius_mm);
    const auto clearance_mm =
        radius_mm + kClearanceMarginMm + static_cast<int32_t>(kRelaxation * call.pedestrians.max_step_mm);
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
            clearances.push_back({slot, offset});
          }
          return false;
        });
  }
  // A pedestrian between several points leaves the nearest.
  std::ranges::sort(clearances, {}, [](const SpawnClearance& clearance) {
    const Point2& offset = clearance.offset;
    return std::tuple(clearance.slot, offset.x * offset.x + offset.y * offset.y, offset);
  });
}

void step_due_spawn_point(const PedestrianCall& call, uint32_t index) {
  const Population& population = call.rules.world->get_population();
  Entity& entity = call.output.next[index];
  const SpawnPoint& point = population.get_spawn_point(entity.id);
  Entity newborn = {.id = population.get_newborn_id(point, entity.progress),
                    .position = point.position,
                    .location = point.cell,
                    .cohort = entity.cohort};
  if (point.is_enabled(call.tick) && has_free_space(call, newborn)) {
    initialize_pedestrian(call.rules, call.tick + 1, newborn);
    call.output.births.push_back(newborn);
    if (++entity.progress == point.birth_count) {
      call.remove_entity(index);
      return;
    }
    schedule_birth(call.rules, entity);
    entity.stall = 0;
  } else if (call.tick % kBlockedIntervalTicks == 0 && call.tick >= entity.timer + kBlockedIntervalTicks &&
             entity.stall < kMaxBlockedIntervalCount) {
    ++entity.stall;
  }
  ++call.output.tally.active_count;
}

}  // namespace

void BirthSubsystem::create_entities(const Box3&, std::vector<Entity>& entities) const {
  for (Entity& entity : entities) {
    if (is_birth_point(get_entity_class(entity))) schedule_birth(rules_, entity);
  }
}

void BirthSubsystem::prepare_step(const StepCall& call) const {
  find_clearances(PedestrianCall(call));
}

void BirthSubsystem::step_entities(const StepCall& step_call) const {
  const PedestrianCall call(step_call);
  call.output.counts.skipped_spawn_point_count = call.buffers.context.grid.get_waiting_spawn_point_count();
  call.output.tally.active_count += call.output.counts.skipped_spawn_point_count;
  for (const EntityClass entity_class : {EntityClass::kPedestrianSpawnPoint, EntityClass::kOrigin})
    call.visit_owned(entity_class, [&](uint32_t index) { step_due_spawn_point(call, index); });
}

}  // namespace throng
