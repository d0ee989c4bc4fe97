#include "model/doors/door_subsystem.h"

#include <algorithm>

#include "model/doors/flow_limits.h"
#include "model/doors/metered_queues.h"

namespace throng {
namespace {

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

}  // namespace

DoorSubsystem::DoorSubsystem(const RunRules& rules)
    : admission_(*rules.world, EntityClass::kFlowCounter),
      has_stated_limits_(std::ranges::any_of(admission_.get_tables().buckets, &TokenBucket::is_stated_limit)),
      exit_zones_(list_exit_zones(*rules.world)) {}

void DoorSubsystem::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  admission_.create_counters(box, entities);
}

void DoorSubsystem::prepare_step(const StepCall& step_call) const {
  const PedestrianCall call(step_call);
  Buffers& buffers = call.get_buffers<DoorSubsystem>();
  admission_.list_counters(call, buffers.counters);
  step_flow_counters(call, admission_, buffers.counters, buffers.waiting_slots);
  choose_leaves(call, admission_, buffers.counters, buffers.leaf_directions);
  if (has_stated_limits_ && is_metered_level_due(call.tick))
    update_metered_levels(call, buffers.waiting_slots);
}

}  // namespace throng
