#pragma once

#include "importer/osm/osm_exits.h"

namespace throng {

/// The ways of `map` that cars may use, cut at barriers. Where the compiler would not join roads on different
/// floors in their shared node, they end in short roads on one floor.
std::vector<OsmWay> list_roads(const OsmMap& map, ImportSummary& summary);

/// `road` without its ID and level.
RoadSpec make_road_spec(const OsmWay& road);

/// Flows of `vehicle_count` vehicles in all, without IDs, from points all over `roads` to any of `exits`.
/// Each has a route; the result is empty when no route exists.
std::vector<VehicleFlowSpec> plan_vehicle_flows(std::span<const OsmWay> roads,
                                                std::span<const ExitSite> exits, uint32_t vehicle_count);

/// Keeps the vehicle flows of `scenario` out of the exits for pedestrians that lie on a road, and moves the
/// vehicles of flows for which the compiler finds no route to the others. `exits` are those of `scenario`.
void assign_vehicle_routes(Scenario& scenario, std::span<const ExitSite> exits);

}  // namespace throng
