#pragma once

#include <bit>
#include <cstdint>

#include "world/entity.h"

namespace throng {

/// Bounds on RouteState::interval_exponent. Every heading is revised when get_own_tick is a multiple of the
/// longest interval.
inline constexpr int kMinIntervalExponent = 1;
inline constexpr int kMaxIntervalExponent = 7;
/// From this Entity::stall on, a pedestrian counts as stalled, and is revised more often.
inline constexpr uint8_t kRevisionStall = 8;

/// When a pedestrian searches for a walk along the sidewalks.
enum SidewalkMode : uint8_t {
  /// Only if its route meets a carriageway.
  kSearchAtKerb,
  /// Always, since its walk leads away from its route, such as towards a crossing.
  kSearchOffRoute,
  /// Likewise; the walk has also turned it round in this period.
  kSearchAfterReversal,
  /// Not in this period, in which walks have turned it round twice.
  kSearchNever,
};

/// The fields of a pedestrian's Entity::progress.
struct RouteState {
  uint32_t is_walking : 1;
  /// Entity::stage is a pending zone.
  uint32_t has_zone : 1;
  /// It has entered that zone, and waits there or walks to its position.
  uint32_t is_in_zone : 1;
  /// None of its own exits is reachable, so it takes any.
  uint32_t is_fallback : 1;
  /// At its free speed, its heading is revised every 2^interval_exponent ticks. Zero only before
  /// its first revision.
  uint32_t interval_exponent : 3;
  /// From 0 for a lone walker to kMaxCrowding in a dense crowd.
  uint32_t crowding : 2;
  /// It is inside a dense queue, not at its edge.
  uint32_t is_enclosed : 1;
  /// Its next passage is not that of its fastest route without queues.
  uint32_t is_diverted : 1;
  /// It does not know distant queues, and has taken a detour to avoid a queue in its room.
  uint32_t has_left_queue : 1;
  /// A SidewalkMode.
  uint32_t sidewalk_mode : 2;
  /// One more than its next passage modulo kOptionCount or, in a zone, than its candidate position; 0 for
  /// none.
  uint32_t option : 18;

  static constexpr uint32_t kMaxCrowding = 3;
  static constexpr uint32_t kOptionCount = (1U << 18) - 1;

  bool is_initialized() const { return interval_exponent != 0; }
  uint32_t get_option() const { return option - 1U; }
  /// kNoIndex clears it.
  void set_option(uint32_t index) { option = index == kNoIndex ? 0 : index % kOptionCount + 1; }
};

/// RouteState::is_walking, and RouteState::has_zone with is_in_zone, as masks of Entity::progress. A trapped
/// pedestrian in its last zone has only `is_in_zone`.
inline constexpr uint32_t kWalkingBit = 1;
inline constexpr uint32_t kZoneBits = 6;
inline constexpr uint32_t kInZoneBit = 4;
/// The positions of RouteState::interval_exponent and RouteState::option in Entity::progress.
inline constexpr int kIntervalExponentShift = 4;
inline constexpr int kOptionShift = 14;

/// Whether `agent` walks along get_heading_vector(agent.heading). False while it is trapped, and while it
/// waits at its position in a zone.
inline bool is_walking(const Entity& agent) {
  return (agent.progress & kWalkingBit) != 0;
}

/// Whether `pedestrian` walks to a zone or waits in one. It keeps its run going even if it is trapped.
inline bool is_visiting_zone(const Entity& pedestrian) {
  const uint32_t zone_bits = pedestrian.progress & kZoneBits;
  return zone_bits == kZoneBits || (is_walking(pedestrian) && zone_bits != 0);
}

/// Set in Entity::flags while Entity::timer is not the tick at which pre-movement ends, which is then over.
inline constexpr uint8_t kTimerReusedFlag = 0x10;
/// Without that flag, the tick is in these low bits of Entity::timer. They hold the longest `start_delay`.
inline constexpr int kStartTickBitCount = 27;
inline constexpr uint32_t kStartTickMask = (1U << kStartTickBitCount) - 1;

/// Whether the pre-movement of `agent` is over in the step from `tick`.
inline bool has_started(const Entity& agent, Tick tick) {
  return ((agent.flags & kTimerReusedFlag) != 0) | (tick >= (agent.timer & kStartTickMask));
}

/// A pedestrian is dormant until this long before its pre-movement ends.
inline constexpr Tick kWakingLeadTicks = 450;

/// Whether `pedestrian` is dormant in the step from `tick`. Only events revise its route then, and it does
/// not count its neighbours.
inline bool is_dormant(const Entity& pedestrian, Tick tick) {
  return !has_started(pedestrian, tick + kWakingLeadTicks);
}

inline RouteState get_route_state(const Entity& agent) {
  return std::bit_cast<RouteState>(agent.progress);
}

/// Whether `pedestrian` is in its pending zone, before Via::until. Its Entity::kTrappedFlag then has no
/// effect on any movement. One that is in an earlier zone, for lack of any route, has
/// RouteState::is_fallback.
inline bool is_waiting_in_zone(const Entity& pedestrian) {
  return (pedestrian.progress & kZoneBits) == kZoneBits && get_route_state(pedestrian).is_fallback == 0;
}

/// Whether the Entity::kTrappedFlag of `pedestrian` is set and affects its movement.
inline bool is_waiting_for_route(const Entity& pedestrian) {
  return pedestrian.is_trapped() && !is_waiting_in_zone(pedestrian);
}

inline int32_t compute_squared_speed(const Entity& agent) {
  return agent.vx * agent.vx + agent.vy * agent.vy;
}

/// Whether the last step of `agent` was at most `speed_percent` of its free one.
inline bool is_slower_than(const Entity& agent, int32_t speed_percent) {
  const int32_t step_mm = agent.speed * speed_percent / (100 * kTicksPerSecond);
  return compute_squared_speed(agent) <= step_mm * step_mm;
}

inline void set_route_state(Entity& agent, RouteState state) {
  agent.progress = std::bit_cast<uint32_t>(state);
}

}  // namespace throng
