#pragma once

#include <cstdint>

#include "routing/route_state.h"
#include "world/entity_class.h"
#include "world/random.h"

// The meaning of the Entity fields that the pedestrian rules own: `timer`, `stall` and the high flags.

namespace throng {

/// Entity::timer holds a DoorState. Without this flag, it holds the tick at which pre-movement ends, and
/// above that the state of at most one door.
inline constexpr uint8_t kDoorStateFlag = kTimerReusedFlag;

inline bool has_door_state(const Entity& pedestrian) {
  return (pedestrian.flags & kDoorStateFlag) != 0 || pedestrian.timer > kStartTickMask;
}

/// The pedestrian steps backwards to let an opposed stream pass.
inline constexpr uint8_t kRetreatingFlag = 0x40;
/// The pedestrian meets an opposed stream in a narrow passage, and follows the rules of passing.h.
inline constexpr uint8_t kPassingFlag = 0x80;

/// Entity::stall changes only in the steps from multiples of this many ticks, which keeps deltas small.
inline constexpr Tick kStallInterval = 5;
inline constexpr int kStallIncrement = 4;
/// From this Entity::stall on, a pedestrian has a rank and pushes past those who rank lower.
inline constexpr int kRankedStall = 16;
/// From this Entity::stall on, a pedestrian is dominant: those who stand give way to it, and if it faces an
/// opposed pedestrian, one of the two retreats.
inline constexpr int kDominantStall = 48;
inline constexpr int kMaxStall = 51;
// A greater Entity::stall counts down the time for which a cornered pedestrian has the right of way.
/// The lowest rank of a pedestrian with kDominantStall.
inline constexpr int16_t kDominantRank = 1 << 14;

/// The bits of a rank that show kRetreatingFlag and kPassingFlag. A ranked pedestrian has higher bits too.
inline constexpr int16_t kRetreatingRank = 1;
inline constexpr int16_t kPassingRank = 2;
inline constexpr int16_t kFlagRanks = kRetreatingRank | kPassingRank;

inline constexpr RandomPurpose kRankPurpose = offset_purpose(RandomPurpose::kPedestrianRules, 0);
inline constexpr RandomPurpose kNoisePurpose = offset_purpose(RandomPurpose::kPedestrianRules, 1);
inline constexpr RandomPurpose kBackOffPurpose = offset_purpose(RandomPurpose::kPedestrianRules, 2);

/// Whether `pedestrian` tries to walk along its heading in the step from `tick`.
inline bool is_under_way(const Entity& pedestrian, Tick tick) {
  // Without short-circuit evaluation, whose branches would be unpredictable.
  return static_cast<int>(is_walking(pedestrian)) & static_cast<int>(has_started(pedestrian, tick));
}

/// Whether `pedestrian` steps aside for a birth: it stands, or only looks for a position in its zone.
inline bool is_evictable(const Entity& pedestrian, Tick tick) {
  return !is_under_way(pedestrian, tick) || get_route_state(pedestrian).is_in_zone != 0;
}

/// Whether the entities of `entity_class` give birth to pedestrians; counters have the same kind. The
/// Entity::timer of such an entity is the first tick whose state may contain its next birth.
constexpr bool is_birth_point(EntityClass entity_class) {
  return entity_class == EntityClass::kPedestrianSpawnPoint || entity_class == EntityClass::kOrigin;
}

inline bool is_retreating(const Entity& pedestrian) {
  return (pedestrian.flags & kRetreatingFlag) != 0;
}

/// The middle of the half of the headings that has priority in the step from `tick`. Streams along the
/// boundary of that half have no clear winner, so it turns by 225 degrees every 1,024 ticks, and starts away
/// from the axes and the diagonals.
constexpr uint8_t get_priority_heading(Tick tick) {
  return static_cast<uint8_t>(144 - (tick >> 10) * 160);
}

/// `pedestrian` as if it were at `position` in `cell`.
inline Entity make_moved_pedestrian(Entity pedestrian, uint32_t cell, const Point2& position) {
  pedestrian.position.x = position.x;
  pedestrian.position.y = position.y;
  pedestrian.location = cell;
  return pedestrian;
}

inline Point2 get_plane_position(const Entity& entity) {
  return {entity.position.x, entity.position.y};
}

}  // namespace throng
