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

}  // namespace

Catalog build_catalog(const Scenario& scenario) {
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
    if (exit.capacity) {
      catalog.exit_capacities.resize(scenario.exits.size());
      catalog.exit_capacities[catalog.exit_ids.size()] = *exit.capacity;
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
  const auto add_cohorts = [&](const auto& specs) {
    for (const auto& spec : specs) catalog.cohorts.push_back({spec.name.id, spec.count});
  };
  add_cohorts(scenario.groups);
  add_cohorts(scenario.sources);
  add_cohorts(scenario.vehicles);
  return catalog;
}

}  // namespace throng
