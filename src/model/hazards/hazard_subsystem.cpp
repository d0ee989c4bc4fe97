#include "model/hazards/hazard_subsystem.h"

#include <algorithm>

namespace throng {
namespace {

/// Removes owned[index], which its own subsystem has stepped and tallied as remaining.
void catch_entity(const StepCall& call, uint32_t index, uint32_t site) {
  const Entity& entity = call.output.next[index];
  call.output.tally.add_count(TallyKind::kCaughtAtSite, make_hazard_tally_index(site, entity.cohort),
                              call.get_population().count_persons(entity));
  call.tally_caught_entity(entity);
  call.remove_tallied_entity(index);
}

}  // namespace

HazardSubsystem::HazardSubsystem(const RunRules& rules) : rules_(rules), hazards_(rules.world->get_file()) {
  for (const Hazard& hazard : hazards_.records) {
    const Tick start_tick = rules.definition.find_start_tick(hazard.grid.startable, kNoTick);
    has_catching_ = has_catching_ || hazard.grid.is_catching != 0;
    last_arrival_tick_ =
        std::max(last_arrival_tick_.value_or(0), compute_arrival_tick(start_tick, hazard.grid.last_delay));
  }
}

uint32_t HazardSubsystem::find_reached_site(const Hazard& hazard, Tick start_tick, const Entity& entity,
                                            Tick tick) const {
  const Point2 position = {entity.position.x, entity.position.y};
  const GridPosition cell = hazard.grid.find_cell(position);
  if (compute_arrival_tick(start_tick, hazards_.get_delay(hazard, cell)) > tick ||
      rules_.world->get_population().count_persons(entity) == 0)
    return kNoIndex;
  const Mesh& mesh = rules_.world->get_mesh();
  const EntityKind kind = entity.get_kind();
  const uint32_t level_index =
      kind == EntityKind::kVehicle || kind == EntityKind::kVehicleSpawnPoint
          ? hazards_.find_road_level_index(hazard, entity.position.z)
          : hazards_.find_surface_level_index(hazard, mesh.surfaces[mesh.cells[entity.location].surface],
                                              position);
  if (level_index == kNoIndex) return kNoIndex;
  return hazard.grid.first_site + level_index * hazard.grid.count_cells() + hazard.grid.get_cell_index(cell);
}

void HazardSubsystem::step_entities(const StepCall& call) const {
  if (call.tick % kHazardIntervalTicks == 0) expose_entities(call);
  if (has_catching_) tally_pending_catches(call);
}

void HazardSubsystem::tally_pending_catches(const StepCall& call) const {
  const auto is_pending = [&](const Entity& entity) {
    return entity.is_trapped() && std::ranges::any_of(hazards_.records, [&](const Hazard& hazard) {
             const Tick start_tick = rules_.definition.find_start_tick(hazard.grid.startable, call.tick);
             return hazard.grid.is_catching != 0 &&
                    find_reached_site(hazard, start_tick, entity, call.tick) != kNoIndex;
           });
  };
  StepOutput& output = call.output;
  output.tally.active_count += std::ranges::count_if(output.births, is_pending);
  if (output.tally.trapped_count == 0) return;
  std::ranges::sort(output.removed_indices);
  for (uint32_t index = 0; index < output.next.size(); ++index) {
    const Entity& entity = output.next[index];
    if (entity.is_trapped() && entity.is_agent() &&
        !std::ranges::binary_search(output.removed_indices, index) && is_pending(entity))
      ++output.tally.active_count;
  }
}

void HazardSubsystem::expose_entities(const StepCall& call) const {
  std::vector<uint32_t>& removed_indices = call.output.removed_indices;
  for (uint32_t hazard_index = 0; hazard_index < hazards_.records.size(); ++hazard_index) {
    const Hazard& hazard = hazards_.records[hazard_index];
    const Tick start_tick = rules_.definition.find_start_tick(hazard.grid.startable, call.tick);
    if (start_tick == kNoTick) continue;
    // Whoever has left in this step, or an earlier hazard has caught, is not caught again.
    std::ranges::sort(removed_indices);
    const size_t removed_count = removed_indices.size();
    for (uint32_t index = 0; index < call.owned.size(); ++index) {
      const Entity& entity = call.owned[index];
      const uint32_t site = find_reached_site(hazard, start_tick, entity, call.tick);
      if (site == kNoIndex) continue;
      const bool is_caught =
          hazard.grid.is_catching != 0 &&
          !std::ranges::binary_search(std::span(removed_indices).first(removed_count), index);
      // With `catches`, this step's births count when they are caught themselves, and not with their spawn
      // point.
      if (hazard.grid.is_catching != 0 && !is_caught && !entity.is_agent()) continue;
      call.output.tally.add_count(
          TallyKind::kExposure, make_hazard_tally_index(hazard_index, entity.cohort),
          call.get_population().count_persons(is_caught ? call.output.next[index] : entity));
      if (is_caught) catch_entity(call, index, site);
    }
  }
}

}  // namespace throng
