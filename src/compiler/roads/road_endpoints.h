#pragma once

#include <cstdint>
#include <vector>

#include "compiler/roads/road_ways.h"

// Where the vehicle flows begin and end on the ways.

namespace throng {

/// A road is in an exit where its centre line is this near the exit's area.
inline constexpr int32_t kExitMarginMm = kLaneWidthMm / 2;

/// The targets of which a vehicle reaches one: the road point nearest to `to`, or those at some exits.
struct TargetSet {
  std::vector<uint32_t> targets;
  /// For a `to` in an exit: that exit.
  uint32_t exit = kNoIndex;
  /// For a `to` in an exit, and for some exits: the set of all exits.
  uint32_t fallback = kNoIndex;
};

struct RoadEndpoints {
  /// The elements of each of these three are distinct.
  std::vector<WayPosition> origins;
  std::vector<WayPosition> targets;
  std::vector<TargetSet> destinations;
  /// By vehicle flow.
  std::vector<uint32_t> flow_origins;
  std::vector<uint32_t> flow_destinations;

  /// The origins and the targets.
  std::vector<WayPosition> list_positions() const;
};

/// `graph` has at least one way.
RoadEndpoints locate_endpoints(const Scenario& scenario, const WayGraph& graph);

/// By exit: whether a road of `scenario` enters it.
std::vector<bool> find_road_exits(const Scenario& scenario);

}  // namespace throng
