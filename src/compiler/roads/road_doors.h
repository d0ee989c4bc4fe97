#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_endpoints.h"

namespace throng {

/// Vehicles arrive kExitMarginMm before an exit, so a door this near an arrival may be before the exit.
inline constexpr int32_t kDoorArrivalRangeMm = kExitMarginMm + 500;

/// Where a door crosses the centre line of a street.
struct DoorCrossing {
  uint32_t door = 0;
  StreetPosition position;
  /// Whether add_door_streets has received it.
  bool is_dividing = false;
};

/// Sorted by street and offset. `drawn_graph` is `graph` before separate_opposing_streets.
std::vector<DoorCrossing> find_door_crossings(const Scenario& scenario, const StreetGraph& drawn_graph,
                                              const StreetGraph& graph);

/// For crossings that have no room for a DoorStop. Makes the part of a street at each of `crossings` a street
/// of its own, with Street::doors set. Vehicles can then wait or turn round before a closed door. A door near
/// a node becomes one of Street::end_doors instead, since a short street would lower the capacity.
void add_door_streets(const Scenario& scenario, std::span<const DoorCrossing> crossings, StreetGraph& graph);

/// Converts the positions of `crossings` from `whole_graph` to `graph`, which has its streets in the same
/// order, but may divide them.
void relocate_door_crossings(const StreetGraph& whole_graph, const StreetGraph& graph,
                             std::span<DoorCrossing> crossings);

}  // namespace throng
