#include "model/vehicle/vehicle_subsystem.h"

#include <algorithm>

#include "model/core/step_call.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/vehicle/vehicle_tables.h"

namespace throng {

VehicleSubsystem::VehicleSubsystem(const RunRules& rules)
    : vehicles_(*rules.world, rules.definition, rules.get_subsystem<PedestrianSubsystem>().max_step_mm) {}

Reach VehicleSubsystem::get_reach() const {
  return vehicles_.get_reach();
}

bool VehicleSubsystem::has_wide_reads(const Box3& box) const {
  return vehicles_.has_lanes() && vehicles_.is_near_lanes(box);
}

uint64_t VehicleSubsystem::get_max_wait_ticks() const {
  const std::span<const uint32_t> end_seconds = vehicles_.get_tables().network.phase_end_seconds;
  return end_seconds.empty() ? 0 : uint64_t{std::ranges::max(end_seconds)} * kTicksPerSecond;
}

void VehicleSubsystem::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  if (vehicles_.has_lanes()) vehicles_.create_entities(box, entities);
}

void VehicleSubsystem::prepare_step(const StepCall& call) const {
  if (!vehicles_.has_lanes()) return;
  call.get_buffers<VehicleSubsystem>().load_entities(vehicles_, call);
  // Vehicles read pedestrians only at a decision.
  if (!is_decision_tick(call.tick + 1)) return;
  const std::span<const Entity> owned = call.owned;
  for (const uint32_t index : call.workspace.traffic_indices) {
    const Entity& entity = index < owned.size() ? owned[index] : call.halo[index - owned.size()];
    if (is_vehicle_or_its_spawn_point(entity)) call.output.vehicle_positions.push_back(entity.position);
  }
}

void VehicleSubsystem::step_entities(const StepCall& call) const {
  if (!vehicles_.has_lanes()) return;
  call.get_buffers<VehicleSubsystem>().step_vehicles(call, call.table.get_section<VehicleSubsystem>());
}

Bytes VehicleSubsystem::encode_section(const SectionEncodeCall& call) const {
  return vehicles_.encode_congestion(call.table_index, call.sums, call.previous_bytes);
}

std::shared_ptr<const void> VehicleSubsystem::load_section(const SectionLoadCall& call) const {
  std::shared_ptr<const Table> recent_routes;
  if (call.recent_table != nullptr)
    recent_routes = std::static_pointer_cast<const Table>(call.recent_table->sections.get(kId));
  return vehicles_.load_routes(call.table.first_tick, call.bytes, recent_routes, call.pool);
}

}  // namespace throng
