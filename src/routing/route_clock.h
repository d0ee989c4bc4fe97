#pragma once

#include "routing/route_state.h"
#include "world/world.h"

// When the periodic work of a pedestrian is due.

namespace throng {

/// A pedestrian notices within this many ticks that it has crossed its passage.
inline constexpr Tick kPassageCheckTicks = 16;
/// The IDs of a block differ only in so many low bits.
inline constexpr int kClockBlockBits = 9;

inline constexpr uint32_t kMinLargeAgentCount = 25000;
inline constexpr size_t kMinLargeCellCount = 1000;

/// Whether the routes of `world` exceed the processor's caches, so that its rules must save cache misses.
inline bool is_large_world(const World& world) {
  return world.get_population().agent_count >= kMinLargeAgentCount &&
         world.get_mesh().cells.size() >= kMinLargeCellCount;
}

/// The clock of the periodic work of `agent`. Its offset spreads that work over the even ticks. A block of
/// IDs shares one. In a large world, all who walk to one passage do instead, since they read the same routes;
/// so a change of passage needs a revision there.
inline Tick get_own_tick(const World& world, const Entity& agent, Tick tick) {
  const RouteState state = get_route_state(agent);
  const bool has_passage_clock = is_large_world(world) && state.option != 0 && state.is_in_zone == 0;
  return tick + 2 * (has_passage_clock ? state.option : agent.id >> kClockBlockBits);
}

}  // namespace throng
