#include "importer/osm/osm_roads.h"

#include <fmt/format.h>

#include <set>
#include <unordered_set>

#include "compiler/roads/road_compiler.h"
#include "compiler/roads/road_endpoints.h"
#include "importer/planar.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// A road ends this far from a barrier, so that a car can turn without reaching the other side.
constexpr double kBarrierGapMm = 6000;
constexpr double kStubLengthMm = 1000;
constexpr double kStubLengthFactor = 0.8;
/// The IDs of the points at which roads are cut count up from here.
constexpr int64_t kFirstRoadCutId = int64_t{1} << 62;

constexpr uint32_t kVehiclesPerFlow = 10;
constexpr uint32_t kMaxFlowCount = 1000;
constexpr Tick kDepartureEnd = 300 * kTicksPerSecond;
/// Routes start in the middle of a segment at least this long, clear of junctions.
constexpr double kMinSegmentLengthMm = 20'000;
constexpr double kMinTripLengthMm = 30'000;

/// Splits `way` at the inner nodes for which `is_split(node_id)`.
template <typename Predicate>
void split_way(const OsmWay& way, const Predicate& is_split, std::vector<OsmWay>& output) {
  for (size_t first = 0, last = 1; last < way.points.size(); ++last) {
    if (last + 1 < way.points.size() && !is_split(way.node_ids[last])) continue;
    output.push_back({way.id,
                      way.properties,
                      {way.points.begin() + first, way.points.begin() + last + 1},
                      {way.node_ids.begin() + first, way.node_ids.begin() + last + 1}});
    first = last;
  }
}

/// Moves an end of `road` by `length_mm` along its last segment, or by a third of it, and gives it the ID
/// `node_id`. Returns the part that is cut off.
OsmWay shorten_road(OsmWay& road, int end, double length_mm, int64_t node_id) {
  const size_t tip = end == 0 ? 0 : road.points.size() - 1;
  const Point2& neighbor = road.points[end == 0 ? 1 : tip - 1];
  const double fraction = std::min(length_mm / compute_distance(road.points[tip], neighbor), 1.0 / 3);
  OsmWay rest = {road.id,
                 road.properties,
                 {road.points[tip], road.points[tip]},
                 {road.node_ids[tip], road.node_ids[tip]}};
  rest.points[1 - end] = road.points[tip] = interpolate_point(road.points[tip], neighbor, fraction);
  rest.node_ids[1 - end] = road.node_ids[tip] = node_id;
  return rest;
}

/// For each node in which the compiler would not join the roads, the floor that most of them are on. It joins
/// two floors where one of them has a dead end.
std::unordered_map<int64_t, Floor> find_unjoined_nodes(std::span<const OsmWay> roads) {
  std::unordered_map<int64_t, std::map<Floor, int>> degrees;
  for (const OsmWay& road : roads) {
    for (size_t i = 1; i < road.points.size(); ++i) {
      for (const size_t index : {i - 1, i}) ++degrees[road.node_ids[index]][road.properties.floors.min];
    }
  }
  std::unordered_map<int64_t, Floor> floors;
  for (const auto& [id, node] : degrees) {
    const auto [min, max] =
        std::ranges::minmax_element(node, {}, [](const auto& entry) { return entry.second; });
    if (node.size() > 2 || (node.size() == 2 && min->second > 1)) floors[id] = max->first;
  }
  return floors;
}

/// The nodes from which a route leads to one of `exits`.
std::unordered_set<int64_t> find_nodes_with_route(std::span<const OsmWay> roads,
                                                  std::span<const ExitSite> exits) {
  std::unordered_map<int64_t, std::vector<int64_t>> predecessors;
  for (const OsmWay& road : roads) {
    for (size_t i = 1; i < road.points.size(); ++i) {
      if (road.properties.road->lane_counts[0] > 0)
        predecessors[road.node_ids[i]].push_back(road.node_ids[i - 1]);
      if (road.properties.road->lane_counts[1] > 0)
        predecessors[road.node_ids[i - 1]].push_back(road.node_ids[i]);
    }
  }
  std::vector<int64_t> pending;
  for (const ExitSite& exit : exits)
    pending.insert(pending.end(), exit.road_node_ids.begin(), exit.road_node_ids.end());
  std::unordered_set<int64_t> nodes;
  while (!pending.empty()) {
    const int64_t node = pending.back();
    pending.pop_back();
    if (nodes.insert(node).second)
      pending.insert(pending.end(), predecessors[node].begin(), predecessors[node].end());
  }
  return nodes;
}

}  // namespace

std::vector<OsmWay> list_roads(const OsmMap& map, ImportSummary& summary) {
  const auto is_barrier = [&](int64_t id) { return map.get_node_properties(id).blocks_vehicles; };
  int64_t next_id = kFirstRoadCutId;
  std::vector<OsmWay> open_roads;
  for (const OsmWay& way : map.ways) {
    if (way.properties.road) split_way(way, is_barrier, open_roads);
  }
  for (OsmWay& road : open_roads) {
    for (const int end : {0, 1}) {
      const int64_t id = end == 0 ? road.node_ids.front() : road.node_ids.back();
      if (!is_barrier(id)) continue;
      summary.add_note("assumed: bollards and locked or private barriers stay closed to cars",
                       fmt::format("node {}", id));
      shorten_road(road, end, kBarrierGapMm, next_id++);
    }
  }

  const std::unordered_map<int64_t, Floor> unjoined_nodes = find_unjoined_nodes(open_roads);
  std::vector<OsmWay> roads;
  std::set<Point2> stub_ends;
  for (const OsmWay& road : open_roads) {
    const auto needs_stub = [&](int64_t id) {
      return unjoined_nodes.contains(id) && unjoined_nodes.at(id) != road.properties.floors.min;
    };
    std::vector<OsmWay> parts;
    split_way(road, needs_stub, parts);
    for (OsmWay& part : parts) {
      const size_t index = roads.size();
      roads.push_back(std::move(part));
      for (const int end : {0, 1}) {
        const int64_t id = end == 0 ? roads[index].node_ids.front() : roads[index].node_ids.back();
        if (!needs_stub(id)) continue;
        OsmWay stub = shorten_road(roads[index], end, kStubLengthMm, next_id++);
        // Stubs on a segment that is mapped twice differ in length, so that each has a dead end.
        std::vector<Point2>& points = roads[index].points;
        for (Point2& tip = end == 0 ? points.front() : points.back();
             !stub_ends.insert(tip).second && compute_distance(tip, stub.points[end]) > kStubLengthMm / 100;)
          stub.points[1 - end] = tip = interpolate_point(stub.points[end], tip, kStubLengthFactor);
        stub.properties.floors.min = unjoined_nodes.at(id);
        if (stub.points[0] != stub.points[1]) roads.push_back(std::move(stub));
      }
    }
  }
  return roads;
}

RoadSpec make_road_spec(const OsmWay& road) {
  const RoadProperties& properties = *road.properties.road;
  const auto [forward_count, backward_count] = properties.lane_counts;
  RoadSpec spec = {.lines = {road.points}};
  if (forward_count == 0) std::ranges::reverse(spec.lines[0]);
  spec.lane_count = forward_count == 0 ? backward_count : forward_count;
  spec.is_oneway = forward_count == 0 || backward_count == 0;
  if (!spec.is_oneway && backward_count != forward_count) spec.backward_lane_count = backward_count;
  spec.is_single_track = properties.is_single_track;
  spec.speed_limit = properties.speed_limit;
  spec.priority = properties.priority;
  spec.is_roundabout = properties.is_roundabout;
  return spec;
}

std::vector<VehicleFlowSpec> plan_vehicle_flows(std::span<const OsmWay> roads,
                                                std::span<const ExitSite> exits, uint32_t vehicle_count) {
  const std::unordered_set<int64_t> nodes = find_nodes_with_route(roads, exits);
  std::vector<Point2> origins;
  for (const OsmWay& road : roads) {
    for (size_t i = 1; i < road.points.size(); ++i) {
      const Point2 middle = interpolate_point(road.points[i - 1], road.points[i], 0.5);
      const auto is_near = [&](const ExitSite& exit) {
        return compute_distance(exit.center.point, middle) < kMinTripLengthMm;
      };
      const bool has_route =
          nodes.contains(road.node_ids[road.properties.road->lane_counts[0] > 0 ? i : i - 1]);
      if (has_route && compute_distance(road.points[i - 1], road.points[i]) >= kMinSegmentLengthMm &&
          std::ranges::none_of(exits, is_near))
        origins.push_back(middle);
    }
  }
  if (origins.empty() || vehicle_count == 0) return {};

  const size_t flow_count = std::clamp<size_t>(vehicle_count / kVehiclesPerFlow, 1,
                                               std::min<size_t>(kMaxFlowCount, origins.size()));
  std::vector<VehicleFlowSpec> flows;
  for (const uint32_t count : apportion_count(vehicle_count, std::vector<double>(flow_count, 1))) {
    const Point2& origin = origins[(2 * flows.size() + 1) * origins.size() / (2 * flow_count)];
    flows.push_back({.count = count, .from = origin, .end = kDepartureEnd});
  }
  return flows;
}

void assign_vehicle_routes(Scenario& scenario, std::span<const ExitSite> exits) {
  if (scenario.vehicles.empty()) return;
  const std::vector<bool> is_on_road = find_road_exits(scenario);
  std::vector<uint32_t> road_exits;
  for (uint32_t exit = 0; exit < exits.size(); ++exit) {
    if (is_on_road[exit] && !exits[exit].road_node_ids.empty()) road_exits.push_back(exit);
  }
  if (road_exits.empty()) return scenario.vehicles.clear();
  uint32_t vehicle_count = 0;
  for (VehicleFlowSpec& flow : scenario.vehicles) {
    vehicle_count += flow.count;
    if (std::ssize(road_exits) < std::ranges::count(is_on_road, true)) flow.exits = road_exits;
  }
  // The origins are part of the compiler's road graph, so it is checked again after each removal.
  ThreadPool pool(get_core_count());
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    const std::vector<bool> has_route = find_flows_with_route(scenario, pool);
    for (size_t index = 0; VehicleFlowSpec & flow : std::exchange(scenario.vehicles, {})) {
      has_changed |= !has_route[index];
      if (has_route[index++]) scenario.vehicles.push_back(std::move(flow));
    }
  }
  for (size_t index = 0; const uint32_t count :
                         apportion_count(vehicle_count, std::vector<double>(scenario.vehicles.size(), 1)))
    scenario.vehicles[index++].count = count;
}

}  // namespace throng
