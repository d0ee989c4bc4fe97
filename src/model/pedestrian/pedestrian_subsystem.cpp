#include "model/pedestrian/pedestrian_subsystem.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian.h"
#include "model/vehicle/vehicle_subsystem.h"
#include "world/initial_state.h"

namespace throng {
namespace {

/// The kernel's repulsion ends where the squared distance exceeds the squared contact distance by this.
constexpr double kRepulsionSquareMm2 = 4096 * 128;

}  // namespace

PedestrianSubsystem::PedestrianSubsystem(const RunRules& rules) : rules_(rules), grid_tables_(*rules.world) {
  const World& world = *rules.world;
  uint32_t max_speed_mm_per_s = world.get_header().max_speed_mm_per_s;
  for (const Surface& surface : world.get_mesh().surfaces) {
    max_speed_mm_per_s = std::max(max_speed_mm_per_s, surface.belt_speed_mm_per_s);
  }
  const auto max_radius_mm = static_cast<int32_t>(world.get_header().max_radius_mm);
  if (max_speed_mm_per_s > kMaxStepMm * kTicksPerSecond || max_radius_mm > kMaxRadiusMm) {
    throw InputError("speed {} mm/s or radius {} mm exceeds the supported {} mm/s and {} mm",
                     max_speed_mm_per_s, max_radius_mm, kMaxStepMm * kTicksPerSecond, kMaxRadiusMm);
  }
  max_step_mm =
      static_cast<int32_t>(static_cast<float>(max_speed_mm_per_s) / kTicksPerSecond + kStepRoundingMm) + 2;
  const auto repulsion_range_mm =
      static_cast<int32_t>(std::sqrt(4.0 * max_radius_mm * max_radius_mm + kRepulsionSquareMm2));
  near_range_mm = std::max(repulsion_range_mm, 2 * (max_radius_mm + max_step_mm) + 10);
  give_way_range_mm = static_cast<int32_t>(std::sqrt(4.0 * max_radius_mm * max_radius_mm +
                                                     kGiveWayRangeMm * kGiveWayRangeMm)) +
                      10;
  obstacle_range_mm = max_radius_mm + std::max(static_cast<int32_t>(kWallRepulsionRangeMm), max_step_mm) + 5;
  cell_segments_ = std::make_unique<const CellSegments>(world, max_step_mm);
}

Reach PedestrianSubsystem::get_reach() const {
  const int32_t displacement_mm = std::max(max_step_mm, kMaxClimbMm);
  return {.max_displacement_mm = displacement_mm, .max_wide_displacement_mm = displacement_mm};
}

void PedestrianSubsystem::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  static_assert(kId == SubsystemId{0}, "no earlier subsystem has appended to `entities`");
  entities = place_initial_entities(*rules_.world, rules_.definition.seed, box);
  for (Entity& entity : entities) {
    if (entity.get_kind() == EntityKind::kPedestrian) initialize_pedestrian(rules_, 0, entity);
  }
}

void PedestrianSubsystem::prepare_step(const StepCall& call) const {
  Buffers& buffers = call.get_buffers<PedestrianSubsystem>();
  const Router& router = *call.table.router;
  StepOutput& output = call.output;
  buffers.context.terrain = &buffers.terrain.emplace(*rules_.world, rules_.barriers, rules_.doors,
                                                     router.get_closure_state(call.tick));
  router.steer_agents(call.tick, call.table.get_section<PedestrianSubsystem>(), output.next, buffers.routes);
  if (is_congestion_sample_due(call.tick)) {
    static_assert(make_congestion_key(kId, 0) == 0, "the router adds plain keys");
    router.sample_queues(call.tick, output.next, buffers.routes, output.congestion_sums);
  }
  NeighborGrid& grid = buffers.context.grid;
  grid.load_entities(
      {*rules_.world, grid_tables_, rules_.definition.seed, call.tick, call.owned, output.next, call.halo});
  std::ranges::copy(grid.get_class_indices(), call.workspace.class_indices.begin());
  call.workspace.wide_indices = grid.get_wide_sources();
  call.workspace.traffic_indices = grid.get_traffic_sources();
}

void PedestrianSubsystem::step_entities(const StepCall& call) const {
  step_pedestrians(PedestrianCall(call));
}

Bytes PedestrianSubsystem::encode_section(const SectionEncodeCall& call) const {
  return call.previous_router.encode_table(call.table_index, call.sums, call.previous_bytes);
}

std::shared_ptr<const void> PedestrianSubsystem::load_section(const SectionLoadCall& call) const {
  return std::make_shared<const Table>(
      call.table.router->load_table(call.table.first_tick, call.bytes, call.pool));
}

void PedestrianCall::remove_pedestrian(uint32_t index, uint32_t exit) const {
  output.tally.exit_counts.add_count(exit);
  remove_entity(index);
  const Entity& pedestrian = output.next[index];
  if (pedestrian.is_trapped()) --output.tally.trapped_count;
  if (!pedestrian.is_trapped() || is_visiting_zone(pedestrian)) --output.tally.active_count;
}

uint32_t PedestrianCall::find_reached_exit(Entity pedestrian, const MeshWalk& walk) const {
  for (uint32_t index = 0; index < walk.exit_cell_count; ++index) {
    const Entity entered =
        make_moved_pedestrian(pedestrian, walk.exit_cells[index], walk.exit_entries[index]);
    if (const uint32_t exit = table.router->find_reached_exit(tick, entered); exit != kNoIndex) return exit;
  }
  return table.router->find_reached_exit(tick, pedestrian);
}

void initialize_pedestrian(const RunRules& rules, Tick tick, Entity& pedestrian) {
  const Population& population = rules.world->get_population();
  const Cohort& cohort = population.cohorts[pedestrian.cohort];
  const uint64_t seed = rules.definition.seed;
  pedestrian.speed = static_cast<uint16_t>(population.draw_speed_mm_per_s(cohort, seed, pedestrian.id));
  const Tick delay = population.draw_start_delay(cohort, seed, pedestrian.id);
  pedestrian.timer = delay == 0 ? 0 : std::min(tick + delay, kStartTickMask);
  const VehicleRules& vehicles = get_vehicle_rules(rules);
  if (vehicles.has_lanes() && vehicles.is_on_lanes(pedestrian.position)) {
    pedestrian.flags |= Entity::kWideFlag;
  }
}

}  // namespace throng
