#include "model/vehicle/traffic_signals.h"

#include <algorithm>

namespace throng {
namespace {

constexpr uint32_t kMinGreenSeconds = 5;
constexpr uint32_t kMaxGreenSeconds = 45;
/// A phase ends earlier if a street that waits would overflow, at this length of queue per second, but not
/// before kShortStreetGreenSeconds.
constexpr uint32_t kQueueGrowthMm = kVehicleSpacingMm / 2;
constexpr uint32_t kShortStreetGreenSeconds = 15;

}  // namespace

void create_signals(const RoadNetwork& network, const Box3& box, std::vector<Entity>& entities) {
  for (uint32_t index = 0; index < network.junctions.size(); ++index) {
    const Junction& junction = network.junctions[index];
    if (junction.control != JunctionControl::kActuatedSignal || junction.lanes.count == 0) continue;
    // A stop line is always within the road footprint, and the junction's centre is not.
    const LaneSegment& segment = network.get_path(network.lanes[junction.lanes.first]).back();
    const Point3 position = segment.compute_point(segment.get_end_offset_mm());
    if (!box.contains(position)) continue;
    entities.push_back({.id = kFirstSignalId + index,
                        .position = position,
                        .flags = static_cast<uint8_t>(EntityKind::kVehicleSpawnPoint) | Entity::kWideFlag});
  }
}

SignalState advance_signal(const RoadNetwork& network, const Junction& junction, const SignalState& state,
                           uint32_t second, std::span<const uint32_t> demands) {
  const auto get_priority = [&](uint32_t turn, uint32_t phase) {
    return network.get_priority(network.turns[turn], phase);
  };
  const auto is_protected = [&](uint32_t turn) {
    return get_priority(turn, state.phase) >= kProtectedPriority;
  };
  const uint32_t age_seconds = second - state.start_second;
  if (age_seconds < kMinGreenSeconds) return state;
  uint32_t max_green_seconds = kMaxGreenSeconds;
  for (const uint32_t turn : demands) {
    if (is_protected(turn)) continue;
    const auto length_mm = static_cast<uint32_t>(network.lanes[network.turns[turn].from_lane].length_mm);
    max_green_seconds =
        std::min(max_green_seconds, std::max(length_mm / kQueueGrowthMm, kShortStreetGreenSeconds));
  }
  if (age_seconds < max_green_seconds && std::ranges::any_of(demands, is_protected)) return state;
  for (uint32_t distance = 1; distance < junction.phase_count; ++distance) {
    const uint32_t phase = (state.phase + distance) % junction.phase_count;
    const auto is_raised = [&](uint32_t turn) {
      return get_priority(turn, phase) > get_priority(turn, state.phase);
    };
    if (std::ranges::any_of(demands, is_raised)) return {phase, second};
  }
  return state;
}

}  // namespace throng
