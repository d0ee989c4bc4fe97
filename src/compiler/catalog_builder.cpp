#include "compiler/catalog_builder.h"

#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using Kind = Catalog::Shape::Kind;

/// Covers landings and snapped vertices, which lie slightly outside the scenario's geometry.
constexpr int32_t kMeshMarginMm = 20;
/// These cover the lanes beside a road's centre line, and the turns at its junctions.
constexpr int32_t kMarginPerLaneMm = 10500;
constexpr int32_t kTurnMarginMm = 5000;

void add_ring(const Scenario& scenario, uint32_t level, std::span<const Point2> points,
              Catalog::Shape& shape) {
  std::vector<Point3>& ring = shape.rings.emplace_back();
  ring.reserve(points.size());
  for (const Point2& point : points) ring.push_back({point.x, point.y, scenario.levels[level].elevation_mm});
}

Catalog::Shape make_area_shape(const Scenario& scenario, Kind kind, const ObjectName& name, uint32_t level,
                               const Area& area) {
  Catalog::Shape shape{kind, name.id, level};
  visit_rings(area, [&](std::span<const Point2> ring) { add_ring(scenario, level, ring, shape); });
  return shape;
}

Catalog::Shape make_connector_shape(const Scenario& scenario, const ConnectorSpec& connector) {
  const Point2(&from)[2] = connector.from.edge;
  const Point2(&to)[2] = connector.to.edge;
  const int32_t from_z = scenario.levels[connector.from.level].elevation_mm;
  const int32_t to_z = scenario.levels[connector.to.level].elevation_mm;
  std::vector<Point3> ring = {{from[0].x, from[0].y, from_z},
                              {from[1].x, from[1].y, from_z},
                              {to[1].x, to[1].y, to_z},
                              {to[0].x, to[0].y, to_z}};
  if (compute_orientation(from[0], from[1], to[1]) + compute_orientation(from[0], to[1], to[0]) < 0) {
    std::ranges::reverse(ring);
  }
  return {Kind::kConnector, connector.name.id, connector.from.level, {ring}};
}

/// Adds a shape on which entities move, up to `margin_mm` beside it.
void add_traversed_shape(Catalog::Shape shape, int32_t margin_mm, Catalog& catalog) {
  for (const std::vector<Point3>& ring : shape.rings) {
    for (const Point3& point : ring) {
      catalog.bounds =
          catalog.bounds.get_union({{point.x - margin_mm, point.y - margin_mm, point.z},
                                    {point.x + margin_mm + 1, point.y + margin_mm + 1, point.z + 1}});
    }
  }
  catalog.shapes.push_back(std::move(shape));
}

void add_households(const Scenario& scenario, const HouseholdPlan& plan, Catalog& catalog) {
  for (const HouseholdPlan::CohortPlan& planned : plan.get_cohorts()) {
    Catalog::Cohort& cohort = catalog.cohorts[planned.cohort];
    cohort.id = std::exchange(cohort, planned.counts).id;
  }
  catalog.household_rows = plan.list_household_rows();
  const uint32_t level = scenario.households.empty() ? 0 : scenario.households[0].level;
  for (const EvacuationZoneSpec& zone : scenario.evacuation_zones) {
    catalog.evacuation_zone_ids.push_back(zone.name.id);
    catalog.shapes.push_back(make_area_shape(scenario, Kind::kEvacuationZone, zone.name, level, zone.area));
  }
}

void add_trains(const Scenario& scenario, Catalog& catalog) {
  uint32_t startable = find_first_startable(scenario, kExitSection);
  for (const TrainSpec& train : scenario.trains) {
    catalog.services.push_back({.id = train.name.id,
                                .kind = ServiceKind::kTrain,
                                .index = train.exit,
                                .capacity = scenario.exits[train.exit].capacity.value_or(0),
                                .startable = startable++,
                                .closable = train.exit,
                                .headway_ticks = train.headway,
                                .dwell_ticks = train.dwell});
  }
}

Catalog::Shape make_shuttle_shape(const Scenario& scenario, const ShuttleSpec& shuttle) {
  Catalog::Shape shape{Kind::kShuttle, shuttle.name.id, scenario.zones[shuttle.stops.front()].level};
  for (uint32_t leg = 0; leg <= shuttle.stops.size(); ++leg) {
    const AreaSpec& zone = scenario.zones[shuttle.get_leg_zone(leg)];
    visit_rings(zone.area,
                [&](std::span<const Point2> ring) { add_ring(scenario, zone.level, ring, shape); });
  }
  return shape;
}

void add_carrier_services(const Scenario& scenario, Catalog& catalog) {
  auto closable = static_cast<uint32_t>(scenario.exits.size() + scenario.doors.size() +
                                        scenario.connectors.size() + scenario.roads.size());
  for (uint32_t index = 0; index < scenario.lifts.size(); ++index) {
    const LiftSpec& lift = scenario.lifts[index];
    catalog.shapes.push_back(make_area_shape(scenario, Kind::kLift, lift.name, lift.from.level,
                                             scenario.zones[lift.landing_zone].area));
    catalog.services.push_back({.id = lift.name.id,
                                .kind = ServiceKind::kLift,
                                .index = index,
                                .capacity = lift.capacity,
                                .closable = closable++,
                                .first_carrier_id = Entity::kFirstCabinId + index,
                                .carrier_count = 1});
  }
  EntityId next_bus_id = Entity::kFirstBusId;
  for (uint32_t index = 0; index < scenario.shuttles.size(); ++index) {
    const ShuttleSpec& shuttle = scenario.shuttles[index];
    catalog.shapes.push_back(make_shuttle_shape(scenario, shuttle));
    catalog.services.push_back({.id = shuttle.name.id,
                                .kind = ServiceKind::kShuttle,
                                .index = index,
                                .capacity = shuttle.capacity,
                                .startable = find_first_startable(scenario, kShuttleSection) + index,
                                .closable = closable++,
                                .first_carrier_id = std::exchange(next_bus_id, next_bus_id + shuttle.count),
                                .carrier_count = shuttle.count});
  }
}

}  // namespace

Catalog build_catalog(const Scenario& scenario, const HouseholdPlan& plan) {
  Catalog catalog{.name = scenario.name,
                  .frame = scenario.frame,
                  .bounds = kEmptyBox,
                  .projected_crs = scenario.projected_crs};
  for (uint32_t index = 0; index < scenario.levels.size(); ++index) {
    const LevelSpec& level = scenario.levels[index];
    catalog.levels.push_back({level.name.id, level.elevation_mm});
    add_traversed_shape(make_area_shape(scenario, Kind::kLevel, level.name, index, level.walkable),
                        kMeshMarginMm, catalog);
  }
  for (const ConnectorSpec& connector : scenario.connectors) {
    add_traversed_shape(make_connector_shape(scenario, connector), kMeshMarginMm, catalog);
  }
  for (const AreaSpec& exit : scenario.exits) {
    if (exit.capacity && exit.train == kNoIndex) {
      catalog.exit_capacities.resize(scenario.exits.size());
      catalog.exit_capacities[catalog.exit_ids.size()] = *exit.capacity;
    }
    if (exit.parking) {
      catalog.exit_parking_counts.resize(scenario.exits.size());
      catalog.exit_parking_counts[catalog.exit_ids.size()] = *exit.parking;
    }
    catalog.exit_ids.push_back(exit.name.id);
    catalog.shapes.push_back(make_area_shape(scenario, Kind::kExit, exit.name, exit.level, exit.area));
  }
  for (const AreaSpec& zone : scenario.zones) {
    catalog.shapes.push_back(make_area_shape(scenario, Kind::kZone, zone.name, zone.level, zone.area));
  }
  for (const DoorSpec& door : scenario.doors) {
    catalog.door_ids.push_back(door.name.id);
    catalog.shapes.push_back({Kind::kDoor, door.name.id, door.level});
    add_ring(scenario, door.level, door.line, catalog.shapes.back());
  }
  for (const RoadSpec& road : scenario.roads) {
    Catalog::Shape shape{Kind::kRoad, road.name.id, road.level};
    for (const std::vector<Point2>& line : road.lines) add_ring(scenario, road.level, line, shape);
    const auto lane_count =
        static_cast<int32_t>(std::max(road.lane_count, road.backward_lane_count.value_or(0)));
    add_traversed_shape(std::move(shape), lane_count * kMarginPerLaneMm + kTurnMarginMm, catalog);
  }
  for (const MeasurementSpec& spec : scenario.measurements) {
    Catalog::Shape& shape = catalog.shapes.emplace_back(
        make_area_shape(scenario, spec.lines.empty() ? Kind::kMeasuredArea : Kind::kMeasuredLine, spec.name,
                        spec.level, spec.area));
    for (const std::vector<Point2>& line : spec.lines) add_ring(scenario, spec.level, line, shape);
  }
  const auto add_cohorts = [&](const auto& specs) {
    for (const auto& spec : specs) catalog.cohorts.push_back({spec.name.id, spec.count});
  };
  add_cohorts(scenario.groups);
  add_cohorts(scenario.sources);
  // The legs of shuttles are last, and have no agents.
  add_cohorts(std::span(scenario.vehicles.begin(),
                        std::ranges::find_if(scenario.vehicles, &VehicleFlowSpec::is_shuttle_leg)));
  add_households(scenario, plan, catalog);
  add_trains(scenario, catalog);
  add_carrier_services(scenario, catalog);
  return catalog;
}

}  // namespace throng
