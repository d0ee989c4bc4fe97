#include "model/model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "entity/simd_target.h"
#include "model/core/rules.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian.h"
#include "world/initial_state.h"

namespace throng {
namespace {

/// The kernel's repulsion ends where the squared distance exceeds the squared contact distance by this.
constexpr double kRepulsionSquareMm2 = 4096 * 128;

bool is_event_due(const RunDefinition& definition, Tick tick) {
  return !definition.events.empty() && definition.events.back().tick >= tick;
}

void tally_remaining_entity(const Entity& entity, StepTally& tally) {
  if (!entity.is_trapped()) {
    ++tally.active_count;
  } else if (entity.is_agent()) {
    ++tally.trapped_count;
  } else {
    ++tally.trapped_spawn_point_count;
  }
}

std::set<std::pair<uint32_t, uint32_t>> list_exit_zones(const World& world) {
  const Mesh& mesh = world.get_mesh();
  const uint32_t exit_count = world.get_closables().exit_count;
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  for (size_t set = 1; set < mesh.area_set_offsets.size(); ++set) {
    const auto areas =
        mesh.area_set_members.first(mesh.area_set_offsets[set]).subspan(mesh.area_set_offsets[set - 1]);
    const auto first_zone = std::ranges::lower_bound(areas, exit_count);
    for (const uint32_t exit : std::span(areas.begin(), first_zone)) {
      for (const uint32_t area : std::span(first_zone, areas.end())) pairs.emplace(exit, area - exit_count);
    }
  }
  return pairs;
}

/// Steps the vehicles and their spawn points, and tallies them but not their births.
void step_vehicles(const StepCall& call, std::span<const Entity> halo) {
  StepOutput& output = call.output;
  call.buffers.vehicles.load_entities(call.rules.vehicles, *call.table.vehicle_routes, call.tick, call.owned,
                                      halo, call.buffers.context.grid.get_wide_sources());
  for (const uint32_t source : call.buffers.context.grid.get_wide_sources()) {
    const Entity& entity = source < call.owned.size() ? call.owned[source] : halo[source - call.owned.size()];
    if (entity.get_kind() != EntityKind::kPedestrian) output.vehicle_positions.push_back(entity.position);
  }
  call.buffers.vehicles.step_vehicles(output);
  const std::vector<uint32_t> removed_indices = std::exchange(output.removed_indices, {});
  for (const uint32_t index : call.buffers.context.grid.get_other_indices()) {
    if (call.owned[index].get_kind() == EntityKind::kPedestrianSpawnPoint) continue;
    if (std::ranges::binary_search(removed_indices, index)) {
      call.remove_entity(index);
    } else {
      tally_remaining_entity(output.next[index], output.tally);
    }
  }
}

}  // namespace

RunRules::RunRules(std::shared_ptr<const World> compiled_world, RunDefinition run_definition)
    : world(std::move(compiled_world)),
      definition(std::move(run_definition)),
      closures(definition),
      barriers(world->get_file()),
      doors(world->get_file()),
      permit_pools(doors),
      exit_zones(list_exit_zones(*world)),
      grid_tables(*world),
      router(std::make_shared<const Router>(world, definition)),
      exit_capacities(*world),
      vehicles(*world, definition),
      stall_rule(*world, definition) {
  uint32_t max_speed_mm_per_s = world->get_header().max_speed_mm_per_s;
  for (const Surface& surface : world->get_mesh().surfaces) {
    max_speed_mm_per_s = std::max(max_speed_mm_per_s, surface.belt_speed_mm_per_s);
  }
  const auto max_radius_mm = static_cast<int32_t>(world->get_header().max_radius_mm);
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
}

void StepCall::remove_entity(uint32_t index) const {
  const Entity& entity = owned[index];
  output.removed_indices.push_back(index);
  output.tally.id_hash_change -= hash_entity_id(entity.id);
  if (!entity.is_agent()) return;
  ++output.tally.removal_count;
  output.tally.cohort_removal_counts.add_count(entity.cohort);
}

void StepCall::remove_pedestrian(uint32_t index, uint32_t exit) const {
  output.tally.exit_counts.add_count(exit);
  remove_entity(index);
  const Entity& pedestrian = output.next[index];
  if (pedestrian.is_trapped()) --output.tally.trapped_count;
  if (!pedestrian.is_trapped() || is_visiting_zone(pedestrian)) --output.tally.active_count;
}

uint32_t StepCall::find_reached_exit(Entity pedestrian, const MeshWalk& walk) const {
  for (uint32_t index = 0; index < walk.exit_cell_count; ++index) {
    const Entity entered =
        make_moved_pedestrian(pedestrian, walk.exit_cells[index], walk.exit_entries[index]);
    if (const uint32_t exit = table.router->find_reached_exit(tick, entered); exit != kNoIndex) return exit;
  }
  return table.router->find_reached_exit(tick, pedestrian);
}

StepWorkspace::StepWorkspace() : buffers_(std::make_unique<Buffers>()) {}
StepWorkspace::StepWorkspace(StepWorkspace&&) noexcept = default;
StepWorkspace::~StepWorkspace() = default;

Model::Model(std::shared_ptr<const World> world, RunDefinition definition)
    : rules_(std::make_unique<const RunRules>(std::move(world), std::move(definition))) {
  apply_simd_environment();
  ThreadPool pool(1);
  auto table = std::make_shared<CongestionTable>(*load_congestion_table(0, {}, nullptr, pool));
  table->queues = rules_->router->predict_initial_table([&] { return create_initial_entities(kEverywhere); });
  initial_table_ = std::move(table);
}

Model::~Model() = default;

const World& Model::get_world() const {
  return *rules_->world;
}

const RunDefinition& Model::get_definition() const {
  return rules_->definition;
}

Reach Model::get_reach() const {
  const int32_t displacement_mm = std::max(rules_->max_step_mm, kMaxClimbMm);
  return {displacement_mm, std::max(displacement_mm, rules_->vehicles.get_max_displacement_mm()),
          std::max(kInteractionRangeMm, rules_->vehicles.get_wide_range_mm()),
          std::max(kInteractionRangeMm, rules_->vehicles.get_pedestrian_range_mm())};
}

bool Model::is_near_lanes(const Box3& box) const {
  return rules_->vehicles.has_lanes() && rules_->vehicles.is_near_lanes(box);
}

std::vector<Entity> Model::create_initial_entities(const Box3& box) const {
  std::vector<Entity> entities = place_initial_entities(*rules_->world, rules_->definition.seed, box);
  for (Entity& entity : entities) {
    if (entity.get_kind() == EntityKind::kPedestrian) {
      initialize_pedestrian(*rules_, 0, entity);
    } else {
      schedule_birth(rules_->world->get_population(), entity);
    }
  }
  if (rules_->vehicles.has_lanes()) rules_->vehicles.create_spawn_points(box, entities);
  rules_->exit_capacities.create_counters(box, entities);
  return entities;
}

void Model::step_entities(Tick tick, const CongestionTable& table, std::span<const Entity> owned,
                          std::span<const Entity> halo, StepWorkspace& workspace, StepOutput& output) const {
  output.next.assign(owned.begin(), owned.end());
  output.removed_indices.clear();
  output.births.clear();
  output.vehicle_positions.clear();
  output.tally = {};
  output.congestion_sums.clear();
  output.candidate_count = 0;

  StepWorkspace::Buffers& buffers = workspace.get_buffers();
  const StepCall call = {*rules_, tick, table, owned, buffers, output};
  const Terrain terrain(*rules_->world, rules_->barriers, rules_->doors,
                        table.router->get_closure_state(tick));
  buffers.context.terrain = &terrain;
  table.router->steer_agents(tick, table.queues, output.next, buffers.routes);
  if (is_congestion_sample_due(tick)) {
    static_assert(make_congestion_key(CongestionSection::kPedestrians, 0) == 0, "the router adds plain keys");
    table.router->sample_queues(tick, output.next, buffers.routes, output.congestion_sums);
  }
  buffers.context.grid.load_entities(
      {*rules_->world, rules_->grid_tables, rules_->definition.seed, tick, owned, output.next, halo});
  if (rules_->vehicles.has_lanes()) step_vehicles(call, halo);
  find_evictions(call);
  rules_->exit_capacities.step_counters(call, buffers.admissions);
  step_pedestrians(call);
  for (const auto& [index, exit] : buffers.admissions) call.remove_pedestrian(index, exit);
  step_spawn_points(call);
  buffers.context.terrain = nullptr;

  std::ranges::sort(output.removed_indices);
  output.congestion_sums.combine_terms();
  for (const Entity& birth : output.births) {
    ++output.tally.birth_count;
    output.tally.id_hash_change += hash_entity_id(birth.id);
    tally_remaining_entity(birth, output.tally);
  }
  if (is_progress_sampled(tick + 1)) sample_progress(rules_->world->get_mesh(), tick, output);
}

bool Model::is_finished(Tick tick, const StepTally& tally,
                        const std::optional<ProgressMark>& progress) const {
  const RunDefinition& definition = rules_->definition;
  return tick >= definition.last_tick || (progress && rules_->stall_rule.is_stalled(tick, *progress)) ||
         (tally.active_count == 0 &&
          (tally.trapped_count + tally.trapped_spawn_point_count == 0 || !is_event_due(definition, tick)));
}

}  // namespace throng
