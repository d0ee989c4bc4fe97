#include "importer/metro/metro_traffic.h"

#include <fmt/format.h>

// All lengths are in metres.

namespace throng {
namespace {

constexpr int kAvenueSpacingCells = StreetGrid::kDistrictSize;
constexpr uint32_t kAvenueLaneCount = 2;
/// A motorway runs under the town from south to north after about this many cells.
constexpr double kMotorwaySpacingCells = 48;
constexpr double kRampHalfLength = 20;
/// In cars per second: the saturation flow of a lane that has green for half of the time.
constexpr double kLaneFlow = 900.0 / 3600;

void add_road(CityBuilder& builder, const VectorRing& line, bool is_avenue) {
  std::vector<RoadSpec>& roads = builder.get_scenario().roads;
  RoadSpec& road = roads.emplace_back();
  road.name.id = fmt::format("{}-{}", is_avenue ? "avenue" : "collector", roads.size());
  road.lines = {builder.convert_points(line)};
  road.lane_count = is_avenue ? kAvenueLaneCount : 1;
  road.speed_limit = is_avenue ? 13.9 : 8.3;
  road.priority = is_avenue ? 1 : 0;
}

class RoadNetworkBuilder {
 public:
  RoadNetworkBuilder(CityBuilder& builder, const StreetGrid& grid) : builder_(builder), grid_(grid) {}

  /// The avenue that runs from the boundary node `start` along `step` for `cell_count` cells. It leaves the
  /// town at both ends.
  void build_avenue(GridIndex start, GridIndex step, int cell_count) {
    build_highway(start, {-step.column, -step.row});
    GridIndex node = start;
    for (int cell = 0; cell < cell_count; cell += kAvenueSpacingCells) {
      std::vector<GridIndex> nodes = {node};
      while (nodes.size() <= kAvenueSpacingCells) nodes.push_back(node = node + step);
      add_road(builder_, grid_.get_positions(nodes), true);
    }
    build_highway(node, step);
  }

  /// A motorway's ramp in the carriageway east of `node`. Cars enter it from both sides, and pedestrians
  /// cannot.
  void build_ramp(GridIndex node) {
    constexpr double kHalfWidth = MetroPlan::kAvenueCarriagewayWidth / 2;
    const Pose pose = get_middle_pose(node, {1, 0});
    builder_.add_obstacle(CityBuilder::kGroundLevel,
                          pose.make_rectangle(-kRampHalfLength, -kHalfWidth, kRampHalfLength, kHalfWidth));
    add_exit("ramp", pose, 2);
  }

  const ExitCapacity& get_capacity() const { return capacity_; }

 private:
  Pose get_middle_pose(GridIndex node, GridIndex step) const {
    const Vector2 from = grid_.get_position(node);
    const Vector2 to = grid_.get_position(node + step);
    return {interpolate_points(from, to, 0.5), (to - from).get_unit()};
  }

  void build_highway(GridIndex node, GridIndex step) {
    add_road(builder_, grid_.get_positions({node, node + step}), true);
    add_exit("highway", get_middle_pose(node, step), 1);
  }

  void add_exit(std::string_view kind, const Pose& pose, uint32_t direction_count) {
    builder_.get_scenario().exits.push_back(
        builder_.make_area(fmt::format("{}-{}", kind, ++capacity_.exit_count), CityBuilder::kGroundLevel,
                           pose.make_rectangle(-5, -5, 5, 5)));
    capacity_.agents_per_second += direction_count * kAvenueLaneCount * kLaneFlow;
  }

  CityBuilder& builder_;
  const StreetGrid& grid_;
  ExitCapacity capacity_ = {"road exits"};
};

/// Adds each district's collector, and the cars that start on it.
void add_district_cars(CityBuilder& builder, const MetroPlan& plan, uint32_t car_count) {
  std::vector<double> densities;
  for (const District& district : plan.get_districts()) densities.push_back(district.density);
  RandomStream random = builder.make_random({kVehicleKey});
  for (size_t index = 0; const uint32_t count : apportion_count(car_count, densities)) {
    const District& district = plan.get_districts()[index++];
    const VectorRing line = plan.get_grid().get_positions(district.collector_nodes);
    add_road(builder, line, false);
    VehicleFlowSpec& flow = builder.get_scenario().vehicles.emplace_back();
    flow.name.id = fmt::format("cars-{}", index);
    flow.count = count;
    const size_t segment = (line.size() - 1) / 2;
    flow.from = builder.convert_point(interpolate_points(line[segment], line[segment + 1], 0.6));
    flow.start = static_cast<Tick>(random.draw_uniform(0, 600)) * kTicksPerSecond;
    flow.end = static_cast<Tick>(random.draw_uniform(2700, 3600)) * kTicksPerSecond;
  }
}

}  // namespace

ExitCapacity build_metro_traffic(CityBuilder& builder, const MetroPlan& plan, uint32_t car_count) {
  const GridIndex size = plan.get_grid().get_size();
  RoadNetworkBuilder network(builder, plan.get_grid());
  const auto strip_count = static_cast<int>(std::lround(size.column / kMotorwaySpacingCells));
  for (int row = kAvenueSpacingCells; row < size.row; row += kAvenueSpacingCells) {
    network.build_avenue({0, row}, {1, 0}, size.column);
    for (int strip = 1; strip < strip_count; ++strip)
      network.build_ramp(
          {size.column / kAvenueSpacingCells * strip / strip_count * kAvenueSpacingCells, row});
  }
  for (int column = kAvenueSpacingCells; column < size.column; column += kAvenueSpacingCells)
    network.build_avenue({column, 0}, {0, 1}, size.row);
  add_district_cars(builder, plan, car_count);
  ExitCapacity capacity = network.get_capacity();
  capacity.agent_count = car_count;
  return capacity;
}

}  // namespace throng
