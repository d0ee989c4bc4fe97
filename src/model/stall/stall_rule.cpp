#include "model/stall/stall_rule.h"

#include <algorithm>

#include "model/pedestrian/pedestrian.h"
#include "spatial/heading.h"
#include "world/gait.h"

namespace throng {
namespace {

constexpr uint64_t kMinTimeoutTicks = 900 * kTicksPerSecond;
/// The timeout also covers this many of the longest Subsystem::get_max_wait_ticks.
constexpr uint64_t kTimeoutWaitCount = 4;
/// Longer than a direction keeps its priority (get_priority_heading), so that streams which push each other
/// back and forth turn within every window. In single file the priority lasts longer, which can delay the
/// end.
constexpr Tick kWindowTicks = 210 * kTicksPerSecond;
static_assert(is_progress_sampled(kWindowTicks) && 4 * uint64_t{kWindowTicks} < kMinTimeoutTicks);
/// Of its free speed on its surface.
constexpr float kMinWalkingFraction = 0.1F;
/// Set in the Entity::flags of a pedestrian that was impeded in a sample of the current window.
constexpr uint8_t kImpededFlag = 0x20;
static_assert((kImpededFlag & (kDoorStateFlag | kRetreatingFlag | kPassingFlag)) == 0);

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

/// The x and y of `agent`, each with a weight from -1 to 1 that depends on its ID. Opposite movements, which
/// cancel in the sums of x and y, change the sum of these.
int64_t compute_weighted_position(const Entity& agent) {
  const uint64_t bits = mix_bits(agent.id);
  return (int64_t{static_cast<int16_t>(bits)} * agent.position.x +
          int64_t{static_cast<int16_t>(bits >> 16)} * agent.position.y) /
         INT16_MAX;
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
      sum = {sum[0] + entity.position.x, sum[1] + entity.position.y,
             sum[2] + entity.position.z + compute_weighted_position(entity)};
    }
  }
}

StallRule::StallRule(const RunRules& rules) {
  const Population& population = rules.world->get_population();
  const auto add_scheduled_tick = [&](Tick tick) {
    if (tick != kNoTick) last_scheduled_tick_ = std::max(last_scheduled_tick_, tick);
  };
  for (const Event& event : rules.definition.events) add_scheduled_tick(event.tick);
  for (const Cohort& cohort : population.cohorts) add_scheduled_tick(cohort.end);
  for (const Via& via : population.vias) add_scheduled_tick(via.until);
  uint64_t max_wait_ticks = 0;
  for (const auto& subsystem : rules.subsystems)
    max_wait_ticks = std::max(max_wait_ticks, subsystem->get_max_wait_ticks());
  timeout_ticks_ = kMinTimeoutTicks + kTimeoutWaitCount * max_wait_ticks;
}

}  // namespace throng
