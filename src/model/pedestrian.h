#pragma once

#include <cstdint>

#include "routing/router.h"
#include "world/entity.h"
#include "world/random.h"

// The meaning of the Entity fields that the pedestrian rules own: `timer`, `stall` and the high flags.

namespace throng {

/// Entity::timer is a door that the pedestrian may cross despite its flow limit. Without this flag,
/// Entity::timer is the tick at which pre-movement ends.
inline constexpr uint8_t kDoorPermitFlag = 0x10;
/// With kDoorPermitFlag: the pedestrian has crossed that door, was counted, and is still close to it.
inline constexpr uint8_t kDoorCrossedFlag = 0x20;

/// Entity::stall changes only in the steps from multiples of this many ticks, which keeps deltas small.
inline constexpr Tick kStallInterval = 5;
inline constexpr int kStallIncrement = 4;
/// From this Entity::stall on, a pedestrian has a rank and pushes past those who rank lower.
inline constexpr int kRankedStall = 16;
/// From this Entity::stall on, pedestrians who rank lower retreat from it.
inline constexpr int kDominantStall = 48;
inline constexpr int kMaxStall = 51;
/// The lowest rank of a pedestrian with kDominantStall.
inline constexpr int16_t kDominantRank = 1 << 14;

inline constexpr RandomPurpose kRankPurpose = offset_purpose(RandomPurpose::kPedestrianRules, 0);
inline constexpr RandomPurpose kNoisePurpose = offset_purpose(RandomPurpose::kPedestrianRules, 1);

/// Whether the pre-movement time of `pedestrian` is over in the step from `tick`.
inline bool has_started(const Entity& pedestrian, Tick tick) {
  return ((pedestrian.flags & kDoorPermitFlag) != 0) | (tick >= pedestrian.timer);
}

/// Whether `pedestrian` tries to walk along its heading in the step from `tick`.
inline bool is_under_way(const Entity& pedestrian, Tick tick) {
  // Without short-circuit evaluation, whose branches would be unpredictable.
  return static_cast<int>(is_walking(pedestrian)) & static_cast<int>(has_started(pedestrian, tick));
}

inline bool has_door_permit(const Entity& pedestrian, uint32_t door) {
  return (pedestrian.flags & kDoorPermitFlag) != 0 && pedestrian.timer == door;
}

inline Point2 get_plane_position(const Entity& entity) {
  return {entity.position.x, entity.position.y};
}

/// The priority that resolves a deadlock; zero for a pedestrian that is not stalled. Among dominant
/// pedestrians one walking direction has priority, and it alternates every 1,024 ticks.
inline int16_t compute_rank(const Entity& pedestrian, uint64_t seed, Tick tick) {
  if (pedestrian.stall < kRankedStall) [[likely]] {
    return 0;
  }
  const uint32_t period = tick >> 10;
  int rank = 1 << 12 | static_cast<int>(draw_random_bits(seed, pedestrian.id, kRankPurpose, period) >> 52);
  if (pedestrian.stall >= kDominantStall) {
    // The offset keeps the boundary between the two directions away from the axes and the diagonals.
    const auto rotated_heading = static_cast<uint8_t>(pedestrian.heading + 49 + period * 128);
    rank |= kDominantRank | (rotated_heading < 128 ? 1 << 13 : 0);
  }
  return static_cast<int16_t>(rank);
}

}  // namespace throng
