#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/road_network.h"

namespace throng {

/// Ascending road indices.
using ClosedRoads = std::span<const uint32_t>;

bool is_turn_open(const RoadNetwork& network, uint32_t turn, ClosedRoads closed_roads);

/// The choices on `start_links` and on every link that they lead to, sorted by link. A choice is the turn of
/// the fastest route to `destination`, with the turns to parallel lanes that are nearly as fast. It does not
/// depend on `start_links`, but the search is directed at the last of them.
std::vector<RouteChoice> find_routes(const RoadNetwork& network, uint32_t destination,
                                     ClosedRoads closed_roads, std::span<const uint32_t> start_links);

/// For each link, the time from its end to `destination` while all roads are open, capped at 2^30.
std::vector<int32_t> compute_travel_times_ms(const RoadNetwork& network, uint32_t destination);

/// For each link, an identifier of its strongly connected component; kNoIndex for a link on no cycle.
std::vector<uint32_t> find_link_components(const RoadNetwork& network, ClosedRoads closed_roads);

}  // namespace throng
