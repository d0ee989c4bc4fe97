#include "model/stall/stall_rule.h"

#include <algorithm>

#include "model/pedestrian/pedestrian.h"
#include "spatial/heading.h"
#include "world/doors.h"
#include "world/exit_counters.h"
#include "world/gait.h"

namespace throng {
namespace {

constexpr uint64_t kMinTimeoutTicks = 900 * kTicksPerSecond;
/// The timeout also covers this many passages through the slowest door.
constexpr uint64_t kTimeoutPassageCount = 4;
/// Longer than a direction keeps its priority (get_priority_heading), so that streams which push each other
/// back and forth turn within every window. In single file the priority lasts longer, which can delay the
/// end.
constexpr Tick kWindowTicks = 210 * kTicksPerSecond;
static_assert(is_progress_sampled(kWindowTicks) && 4 * uint64_t{kWindowTicks} < kMinTimeoutTicks);
/// Of its free speed on its surface.
constexpr float kMinWalkingFraction = 0.1F;
/// Set in the Entity::flags of a pedestrian that was impeded in a sample of the current window.
constexpr uint8_t kImpededFlag = 0x20;
static_assert((kImpededFlag & (kDoorMemoryFlag | kRetreatingFlag | kPassingFlag)) == 0);

/// Whether `agent` counts for StepTally::active_count.
bool is_active(const Entity& agent) {
  return !agent.is_trapped() || (agent.get_kind() == EntityKind::kPedestrian && is_visiting_zone(agent));
}

/// Updates kImpededFlag, and returns whether `agent` counts for StepTally::advancing_count.
bool update_advance(const Mesh& mesh, Entity& agent, Tick tick) {
  if (agent.get_kind() == EntityKind::kVehicle) return agent.vx != 0 || agent.vy != 0;
  if (!has_started(agent, tick)) return true;
  const FloatVector heading = get_heading_vector(agent.heading);
  const float step_mm = heading.x * static_cast<float>(agent.vx) + heading.y * static_cast<float>(agent.vy);
  if (is_retreating(agent) || agent.stall >= kRankedStall ||
      (step_mm <= 0 && get_route_state(agent).crowding != 0)) {
    agent.flags |= kImpededFlag;
    return false;
  }
  if ((tick + 1) % kWindowTicks != 0) return false;
  const bool was_impeded = (agent.flags & kImpededFlag) != 0;
  agent.flags &= ~kImpededFlag;
  const Gait gait = compute_gait(mesh.surfaces[mesh.cells[agent.location].surface]);
  return !was_impeded && step_mm > 0 &&
         step_mm >= kMinWalkingFraction * gait.compute_free_step(agent.speed, heading);
}

}  // namespace

void sample_progress(const Mesh& mesh, Tick tick, StepOutput& output) {
  PositionSum& sum = output.tally.position_sum;
  auto next_removed = output.removed_indices.begin();
  for (uint32_t index = 0; index < output.next.size(); ++index) {
    Entity& entity = output.next[index];
    if (next_removed != output.removed_indices.end() && *next_removed == index) {
      ++next_removed;
    } else if (entity.is_agent() && is_active(entity)) {
      output.tally.advancing_count += update_advance(mesh, entity, tick) ? 1 : 0;
      sum = {sum[0] + entity.position.x, sum[1] + entity.position.y, sum[2] + entity.position.z};
    }
  }
}

StallRule::StallRule(const World& world, const RunDefinition& definition) {
  const auto add_scheduled_tick = [&](Tick tick) {
    if (tick != kNoTick) last_scheduled_tick_ = std::max(last_scheduled_tick_, tick);
  };
  for (const Event& event : definition.events) add_scheduled_tick(event.tick);
  for (const Cohort& cohort : world.get_population().cohorts) add_scheduled_tick(cohort.end);
  for (const Via& via : world.get_population().vias) add_scheduled_tick(via.until);
  uint64_t max_passage_ticks = 0;
  for (const DoorSegment& segment : Doors(world.get_file()).segments) {
    if (segment.max_flow == 0) continue;
    // A segment that is narrower than a body shares its permits with those beside it.
    const double length_mm = compute_distance(segment.permit_line[0], segment.permit_line[1]);
    const double flow = segment.max_flow * std::max(1.0, 2 * world.get_header().min_radius_mm / length_mm);
    max_passage_ticks = std::max(max_passage_ticks, static_cast<uint64_t>(kTicksPerSecond / flow));
  }
  // A ticket of an exit passes one counter per tick.
  max_passage_ticks = std::max<uint64_t>(max_passage_ticks, view_exit_counters(world.get_file()).size());
  timeout_ticks_ = kMinTimeoutTicks + kTimeoutPassageCount * max_passage_ticks;
}

}  // namespace throng
