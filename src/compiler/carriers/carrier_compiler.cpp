#include "compiler/carriers/carrier_compiler.h"

#include "base/units.h"
#include "compiler/population/cohort_tables.h"
#include "routing/carriageway.h"
#include "scenario/scenario_limits.h"
#include "spatial/plane_geometry.h"
#include "world/mesh_walk.h"
#include "world/stop_queue.h"

namespace throng {
namespace {

/// A pedestrian that stands this near its stop's zone is still an applicant.
constexpr int32_t kStopMarginMm = 500;
/// From a body that has alighted to the walls.
constexpr int32_t kAlightingGapMm = 50;
/// The alighting points of a shuttle are on a grid of this spacing, and this many spacings from its middle.
constexpr int32_t kAlightingSpacingMm = 1500;
constexpr int32_t kAlightingGridRadius = 5;

class CarrierBuilder {
 public:
  CarrierBuilder(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh, CompileErrors& errors)
      : scenario_(scenario), header_(header), mesh_(mesh), errors_(errors) {}

  void add_lift(uint32_t index) {
    const LiftSpec& spec = scenario_.lifts[index];
    CarrierService& lift = add_service(spec, index, Entity::kFirstCabinId + index, 1);
    lift.travel_seconds = spec.travel_seconds;
    lift.to_door = make_point(spec.to.level, spec.to.get_middle());
    add_stop(spec.landing_zone, spec.from.get_middle());
    constexpr int32_t kTrialSpacingMm = 100;
    for (int32_t depth_mm = get_clearance_mm(); depth_mm <= kLandingDepthMm && lift.point_count == 0;
         depth_mm += kTrialSpacingMm)
      try_add_point(spec.to.level, spec.to.shift_to_front(spec.to.get_middle(), depth_mm));
    if (lift.point_count > 0) return;
    errors_.add_error(spec.name, "a body of radius {} m has no room in front of the 'to' edge at {}",
                      convert_mm_to_metres(get_clearance_mm() - kAlightingGapMm),
                      describe_point(scenario_, spec.to.get_middle()));
  }

  void add_shuttle(uint32_t index) {
    const ShuttleSpec& spec = scenario_.shuttles[index];
    CarrierService& shuttle = add_service(spec, index, next_bus_id_, spec.count);
    next_bus_id_ += spec.count;
    shuttle.startable = find_first_startable(scenario_, kShuttleSection) + index;
    shuttle.first_leg_cohort =
        static_cast<uint32_t>(scenario_.groups.size() + scenario_.sources.size()) + spec.first_leg;
    for (const uint32_t zone : spec.stops) add_stop(zone, find_interior_point(scenario_.zones[zone].area));
    const AreaSpec& destination = scenario_.zones[spec.to];
    for (const Point2& point : list_grid_points(destination.area)) {
      if (shuttle.point_count < spec.count) try_add_point(destination.level, point);
    }
    if (shuttle.point_count > 0) return;
    errors_.add_error(spec.name,
                      "a body of radius {} m has no room near {}, the middle of the zone '{}' in 'to'",
                      convert_mm_to_metres(get_clearance_mm() - kAlightingGapMm),
                      describe_point(scenario_, find_interior_point(destination.area)), destination.name.id);
  }

  void write_sections(WorldFileWriter& writer) && {
    writer.add_section(Carriers::kServiceSection, std::move(services_));
    writer.add_section(Carriers::kStopSection, std::move(stops_));
    writer.add_section(Carriers::kPointSection, std::move(points_));
  }

 private:
  /// Those in `area`, nearest to its middle first.
  static std::vector<Point2> list_grid_points(const Area& area) {
    const Point2 middle = find_interior_point(area);
    std::vector<Point2> points;
    for (int32_t row = -kAlightingGridRadius; row <= kAlightingGridRadius; ++row) {
      for (int32_t column = -kAlightingGridRadius; column <= kAlightingGridRadius; ++column) {
        const Point2 point = {middle.x + column * kAlightingSpacingMm, middle.y + row * kAlightingSpacingMm};
        if (contains_point(area, point)) points.push_back(point);
      }
    }
    std::ranges::stable_sort(points, {},
                             [&](const Point2& point) { return compute_squared_distance(middle, point); });
    return points;
  }

  int32_t get_clearance_mm() const { return static_cast<int32_t>(header_.max_radius_mm) + kAlightingGapMm; }

  Point3 make_point(uint32_t level, const Point2& point) const {
    return {point.x, point.y, scenario_.levels[level].elevation_mm};
  }

  CarrierService& add_service(const CarrierSpec& spec, uint32_t index, EntityId first_id, uint32_t count) {
    return services_.emplace_back(
        CarrierService{.index = index,
                       .closable = header_.closables.get_carrier_closable(services_.size()),
                       .first_carrier_id = first_id,
                       .carrier_count = count,
                       .first_stop = static_cast<uint32_t>(stops_.size()),
                       .first_point = static_cast<uint32_t>(points_.size()),
                       .capacity = spec.capacity,
                       .boarding_seconds = spec.boarding_seconds,
                       .dwell_seconds = spec.dwell_seconds});
  }

  /// Adds it to the last service.
  void add_stop(uint32_t zone, const Point2& point) {
    const AreaSpec& spec = scenario_.zones[zone];
    const Box2 box = compute_area_box(spec.area).get_grown(
        kStopMarginMm + (services_.back().is_lift() ? 0 : kStopQueueMarginMm));
    stops_.push_back({static_cast<uint32_t>(services_.size() - 1), zone, make_point(spec.level, point),
                      make_point_box(make_point(spec.level, box.min))
                          .get_union(make_point_box(make_point(spec.level, box.max)))});
    ++services_.back().stop_count;
  }

  /// Adds an alighting point to the last service, if every body has room at `point`.
  void try_add_point(uint32_t level, const Point2& point) {
    const uint32_t cell = mesh_.find_cell(level, point);
    const auto clearance_mm = static_cast<float>(get_clearance_mm());
    if (cell == kNoIndex || measure_wall_distance(mesh_, cell, point, clearance_mm) < clearance_mm) return;
    points_.push_back({make_point(level, point), cell});
    ++services_.back().point_count;
  }

  const Scenario& scenario_;
  const WorldHeader& header_;
  const Mesh& mesh_;
  CompileErrors& errors_;
  std::vector<CarrierService> services_;
  std::vector<CarrierStop> stops_;
  std::vector<AlightingPoint> points_;
  EntityId next_bus_id_ = Entity::kFirstBusId;
};

void check_stop_carriageways(const Scenario& scenario, const Carriageways& carriageways,
                             CompileErrors& errors) {
  for (const ShuttleSpec& shuttle : scenario.shuttles) {
    for (const uint32_t stop : shuttle.stops) {
      const AreaSpec& zone = scenario.zones[stop];
      const Point2 middle = find_interior_point(zone.area);
      if (carriageways.find_carriageway(zone.level, middle) == nullptr) continue;
      errors.add_warning(shuttle.name,
                         "the stop '{}' at {} has no room beside the carriageway, so those who wait there "
                         "can delay the buses",
                         zone.name.id, describe_point(scenario, middle));
    }
  }
}

}  // namespace

uint32_t find_first_stop(const Scenario& scenario, uint32_t shuttle) {
  size_t first_stop = scenario.lifts.size();
  for (const ShuttleSpec& earlier : std::span(scenario.shuttles).first(shuttle))
    first_stop += earlier.stops.size();
  return static_cast<uint32_t>(first_stop);
}

void add_carrier_sections(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                          WorldFileWriter& writer, CompileErrors& errors) {
  if (header.closables.carrier_service_count == 0) return;
  CarrierBuilder builder(scenario, header, mesh, errors);
  for (uint32_t lift = 0; lift < scenario.lifts.size(); ++lift) builder.add_lift(lift);
  for (uint32_t shuttle = 0; shuttle < scenario.shuttles.size(); ++shuttle) builder.add_shuttle(shuttle);
  std::move(builder).write_sections(writer);
  check_stop_carriageways(scenario, Carriageways(writer.get_view()), errors);
}

void check_shuttle_exits(const Scenario& scenario, const Carriers& carriers, const Reachability& reachability,
                         CompileErrors& errors) {
  for (uint32_t cohort = 0; cohort < scenario.groups.size() + scenario.sources.size(); ++cohort) {
    const CohortSpec& spec = get_cohort_spec(scenario, cohort);
    if (spec.shuttle == kNoIndex) continue;
    for (const AlightingPoint& point : carriers.get_points(carriers.get_shuttles()[spec.shuttle])) {
      if (reachability.reaches_exit(point.cell, cohort)) continue;
      errors.add_error(spec.name, "there is no route to its exits from {}, where the shuttle '{}' unloads",
                       describe_point(scenario, {point.position.x, point.position.y}),
                       scenario.shuttles[spec.shuttle].name.id);
      break;
    }
  }
}

void check_shuttle_roads(const Scenario& scenario, const RoadNetwork& network, CompileErrors& errors) {
  for (const ShuttleSpec& shuttle : scenario.shuttles) {
    const auto leg_count = static_cast<uint32_t>(shuttle.stops.size() + 1);
    for (uint32_t leg = 0; leg < leg_count; ++leg) {
      // Each leg starts where the one before ends.
      const uint32_t next_flow = shuttle.first_leg + (leg + 1) % leg_count;
      const Point2& middle = scenario.vehicles[next_flow].from;
      const Point3& road_point = network.flows[next_flow].position;
      const double distance_mm = compute_distance(middle, {road_point.x, road_point.y});
      if (distance_mm <= kMaxStopRoadDistanceMm) continue;
      errors.add_error(
          shuttle.name,
          "{}, the middle of the zone '{}', is {:.0f} m from the nearest road; the limit is {} m",
          describe_point(scenario, middle), scenario.zones[shuttle.get_leg_zone(leg)].name.id,
          distance_mm / kMillimetresPerMetre, convert_mm_to_metres(kMaxStopRoadDistanceMm));
    }
  }
}

}  // namespace throng
