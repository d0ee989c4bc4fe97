#include "importer/city/traffic.h"

#include <fmt/format.h>

#include <set>

namespace throng {
namespace {

constexpr int kStep = StreetGrid::kDistrictSize;
/// The suburbs provide this much lane for each vehicle, in metres.
constexpr double kLaneLengthPerVehicle = 30;
constexpr uint32_t kVehiclesPerFlow = 50;
constexpr uint32_t kMinFlowCount = 6;
constexpr uint32_t kMaxFlowCount = 3000;
constexpr int kDepartureEndS = 150;
/// At least this share of the flows starts in town.
constexpr double kTownShare = 0.2;

/// The candidates for the ends of vehicle routes.
struct RoadPoints {
  std::vector<Vector2> origins;
  std::vector<Vector2> town_origins;
  std::vector<Vector2> rim;
};

/// The corners of the road network; its outermost lines carry no road, so the others end at them.
std::pair<GridIndex, GridIndex> choose_extent(const StreetGrid& grid, uint32_t vehicle_count) {
  const double lane_length_per_district = 4.0 * grid.get_lane_count() * kStep * grid.get_pitch();
  const double side = std::sqrt(vehicle_count * kLaneLengthPerVehicle / lane_length_per_district);
  const GridIndex town = {(grid.get_size().column + kStep - 1) / kStep,
                          (grid.get_size().row + kStep - 1) / kStep};
  const int margin = std::max(1, static_cast<int>(std::ceil((side - town.column) / 2)));
  return {{-margin * kStep, -margin * kStep}, {(town.column + margin) * kStep, (town.row + margin) * kStep}};
}

/// Adds the roads that are connected to the town's first junction.
RoadPoints build_roads(CityBuilder& builder, const StreetGrid& grid, GridIndex min, GridIndex max,
                       const std::pair<Vector2, double>& excluded_circle) {
  const auto is_on_rim = [&](GridIndex node) {
    return node.column == min.column || node.column == max.column || node.row == min.row ||
           node.row == max.row;
  };
  RoadPoints points;
  std::vector<GridIndex> junctions = {{kStep, kStep}};
  std::set<GridIndex> reached = {junctions[0]};
  std::set<GridIndex> expanded;
  for (size_t next = 0; next < junctions.size(); ++next) {
    const GridIndex from = junctions[next];
    if (is_on_rim(from)) {
      points.rim.push_back(grid.get_position(from));
      continue;
    }
    expanded.insert(from);
    for (const GridIndex step : {GridIndex{1, 0}, {0, 1}, {-1, 0}, {0, -1}}) {
      std::vector<GridIndex> nodes = {from};
      while (nodes.size() <= kStep) nodes.push_back(nodes.back() + step);
      const GridIndex to = nodes.back();
      const VectorRing line = grid.get_positions(nodes);
      const double distance = compute_segment_distance(excluded_circle.first, line.front(), line.back());
      const bool is_excluded =
          excluded_circle.second > 0 && distance < excluded_circle.second + grid.get_pitch() / 3;
      const bool is_in_town = nodes[2].column > 0 && nodes[2].column <= grid.get_size().column &&
                              nodes[2].row > 0 && nodes[2].row <= grid.get_size().row;
      const bool is_western = std::max(from, to).column < grid.get_size().column;
      if (expanded.contains(to) || !grid.is_avenue(from, to) || (is_excluded && !is_western)) continue;
      if (reached.insert(to).second) junctions.push_back(to);
      auto& roads = builder.get_scenario().roads;
      RoadSpec& road = roads.emplace_back();
      road.name.id = fmt::format("road-{}", roads.size());
      road.lines = {builder.convert_points(line)};
      road.lane_count = grid.get_lane_count();
      road.speed_limit = is_in_town ? 8.3 : 13.9;
      for (int i = 0; i < kStep && !is_on_rim(to); ++i) {
        points.origins.push_back(interpolate_points(line[i], line[i + 1], 0.5));
        if (is_in_town) points.town_origins.push_back(points.origins.back());
      }
    }
  }
  return points;
}

}  // namespace

void build_traffic(CityBuilder& builder, const StreetGrid& grid, uint32_t vehicle_count,
                   const std::pair<Vector2, double>& excluded_circle) {
  const auto [min, max] = choose_extent(grid, vehicle_count);
  const RoadPoints points = build_roads(builder, grid, min, max, excluded_circle);
  const Vector2 center = interpolate_points(grid.get_position(min), grid.get_position(max), 0.5);
  const double reach = (grid.get_position(max) - center).get_length();

  const uint32_t flow_count = std::clamp(vehicle_count / kVehiclesPerFlow, kMinFlowCount, kMaxFlowCount);
  RandomStream random = builder.make_random({kVehicleKey});
  auto& flows = builder.get_scenario().vehicles;
  for (const uint32_t count : apportion_count(vehicle_count, std::vector<double>(flow_count, 1))) {
    if (count == 0) continue;
    const auto& origins = flows.size() < kTownShare * flow_count ? points.town_origins : points.origins;
    const Vector2 from = origins[random.draw_index(origins.size())];
    // Roughly away from the centre, so that routes turn, merge and cross.
    const Pose outward = {from, (from - center).get_unit()};
    const Vector2 turn = make_direction(random.draw_uniform(-0.1, 0.1));
    const Vector2 direction = outward.transform_point(turn.x, turn.y) - from;
    const Vector2 to = std::ranges::min(points.rim, {}, [&](const Vector2& end) {
      return compute_segment_distance(end, from, from + direction * (2 * reach));
    });
    VehicleFlowSpec& flow = flows.emplace_back();
    flow.name.id = fmt::format("cars-{}", flows.size());
    flow.count = count;
    flow.from = builder.convert_point(from);
    flow.to = builder.convert_point(to);
    flow.end = kDepartureEndS * kTicksPerSecond;
  }
}

}  // namespace throng
