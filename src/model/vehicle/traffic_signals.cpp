#include "model/vehicle/traffic_signals.h"

#include <algorithm>

namespace throng {
namespace {

constexpr uint32_t kMinGreenSeconds = 5;
constexpr uint32_t kMaxGreenSeconds = 45;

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
                           uint32_t second, std::span<const SignalDemand> demands) {
  const auto get_priority = [&](const SignalDemand& demand, uint32_t phase) {
    return network.get_priority(network.turns[demand.turn], phase);
  };
  const auto is_protected = [&](const SignalDemand& demand) {
    return get_priority(demand, state.phase) >= kProtectedPriority;
  };
  const uint32_t age_seconds = second - state.start_second;
  if (age_seconds < kMinGreenSeconds ||
      (age_seconds < kMaxGreenSeconds && std::ranges::any_of(demands, is_protected))) {
    return state;
  }
  for (uint32_t distance = 1; distance < junction.phase_count; ++distance) {
    const uint32_t phase = (state.phase + distance) % junction.phase_count;
    const auto is_raised = [&](const SignalDemand& demand) {
      return get_priority(demand, phase) > get_priority(demand, state.phase);
    };
    if (std::ranges::any_of(demands, is_raised)) return {phase, second};
  }
  return state;
}

}  // namespace throng
