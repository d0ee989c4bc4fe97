#include "compiler/roads/road_compiler.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>

#include "compiler/roads/road_bypasses.h"
#include "compiler/roads/road_control.h"
#include "compiler/roads/road_cycles.h"
#include "compiler/roads/road_dissection.h"
#include "compiler/roads/road_flows.h"
#include "compiler/roads/road_paths.h"
#include "compiler/roads/road_route_nodes.h"
#include "compiler/roads/road_sweeps.h"
#include "world/road_footprint.h"
#include "world/road_ranges.h"
#include "world/road_routes.h"

namespace throng {
namespace {

/// How far the footprint extends to the side of a lane's centre, and along it beyond a vehicle's centre.
constexpr int32_t kFootprintHalfWidthMm = 2000;
constexpr int32_t kFootprintHalfLengthMm = kVehicleHalfLengthMm + 600;

RoadFootprint::Capsule make_lane_capsule(const LaneSegment& segment) {
  const auto length_mm = static_cast<int32_t>(compute_distance_mm(segment.start, compute_end_point(segment)));
  return {{shift_ahead(segment.start, segment, -kFootprintHalfLengthMm), segment.direction_x,
           segment.direction_y, 0, length_mm + 2 * kFootprintHalfLengthMm},
          kFootprintHalfWidthMm};
}

/// Appends a disc for each level of `junction`, or the capsules of its turns where a disc would be large.
void append_junction_capsules(const RoadNetwork& network, const Junction& junction,
                              std::vector<RoadFootprint::Capsule>& capsules) {
  constexpr double kMaxDiscRadiusMm = 25000;
  std::map<int32_t, std::vector<RoadFootprint::Capsule>> levels;
  for (const Turn& turn : junction.turns.select_from(network.turns)) {
    for (const LaneSegment& segment : network.get_path(turn))
      levels[segment.start.z].push_back(make_lane_capsule(segment));
  }
  for (const auto& [elevation_mm, turn_capsules] : levels) {
    std::vector<Point3> points;
    for (const RoadFootprint::Capsule& capsule : turn_capsules)
      points.insert(points.end(), {capsule.axis.start, compute_end_point(capsule.axis)});
    Box3 box = kEmptyBox;
    for (const Point3& point : points) box = box.get_union(make_point_box(point));
    const Point3 center = {std::midpoint(box.min.x, box.max.x), std::midpoint(box.min.y, box.max.y),
                           elevation_mm};
    double radius_mm = 0;
    for (const Point3& point : points) radius_mm = std::max(radius_mm, compute_distance_mm(center, point));
    if (radius_mm <= kMaxDiscRadiusMm) {
      capsules.push_back({{center}, static_cast<int32_t>(radius_mm) + kFootprintHalfWidthMm});
    } else {
      capsules.insert(capsules.end(), turn_capsules.begin(), turn_capsules.end());
    }
  }
}

std::vector<RoadFootprint::Capsule> list_capsules(const RoadNetwork& network) {
  std::vector<RoadFootprint::Capsule> capsules;
  for (const Lane& lane : network.lanes)
    std::ranges::transform(network.get_path(lane), std::back_inserter(capsules), make_lane_capsule);
  for (const Junction& junction : network.junctions) append_junction_capsules(network, junction, capsules);
  for (const VehicleFlow& flow : network.flows) capsules.push_back({{flow.position}, 1});
  return capsules;
}

/// The passing places whose ends must be separate junctions, ascending. The phases of a fixed-time signal
/// name the roads of one end, and a trip within one junction would pass no stop line.
std::vector<uint32_t> list_split_ways(const RoadMap& map) {
  // Exceeds the range of a fixed-time signal plus the extent of a junction around a node.
  constexpr double kMaxSignalDistanceMm = 30000;
  std::vector<uint32_t> split_ways;
  for (uint32_t way = 0; way < map.graph.ways.size(); ++way) {
    if (!map.graph.ways[way].is_passing_place()) continue;
    const auto is_near_fixed_signal = [&](const JunctionSpec& spec) {
      return !spec.phases.empty() &&
             project_onto_path(map.graph.ways[way].center, {spec.at.x, spec.at.y}).distance_mm <
                 kMaxSignalDistanceMm;
    };
    const auto is_on_way = [&](const WayPosition& position) { return position.way == way; };
    if (std::ranges::any_of(map.scenario.junctions, is_near_fixed_signal) ||
        (std::ranges::any_of(map.endpoints.origins, is_on_way) &&
         std::ranges::any_of(map.endpoints.targets, is_on_way)))
      split_ways.push_back(way);
  }
  return split_ways;
}

/// A turn cuts corners, so it can sweep a street that the lanes as drawn leave clear. Its junction then
/// grows, which changes its turns, so this repeats until the junctions are stable.
RoadArrays compile_roads(const RoadMap& map, CompileErrors& errors, ThreadPool& pool) {
  constexpr int kMaxRoundCount = 8;
  std::vector<WayOverlap> overlaps = list_lane_overlaps(map.graph, map.lanes, pool);
  append_slice(overlaps, list_tight_bends(map, pool));
  const std::vector<uint32_t> split_ways = list_split_ways(map);
  RoadLayout layout(map, find_junction_zones(map.graph, map.lanes, overlaps, split_ways), pool);
  std::vector<std::vector<MovementPlan>> movements = plan_movements(layout, pool);
  std::vector<WayOverlap> swept_overlaps = list_swept_overlaps(layout, movements, pool);
  for (int round = 1; round < kMaxRoundCount; ++round) {
    append_slice(overlaps, swept_overlaps);
    append_slice(overlaps, locate_junction_specs(layout).missing_junctions);
    JunctionZones zones = find_junction_zones(map.graph, map.lanes, overlaps, split_ways);
    if (zones == layout.get_zones()) break;
    layout = RoadLayout(map, std::move(zones), pool);
    movements = plan_movements(layout, pool);
    swept_overlaps = list_swept_overlaps(layout, movements, pool);
  }
  check_layout(layout, swept_overlaps, errors);
  check_bypasses(layout, movements, errors);
  RoadArrays arrays;
  ConditionBuilder conditions(layout, arrays);
  add_street_network(layout, movements, conditions, pool, arrays);
  add_restricted_nodes(layout, movements, arrays);
  mark_feeders(movements, pool, arrays);
  add_small_rings(layout, arrays);
  add_junction_controls(layout, movements, locate_junction_specs(layout).junctions, errors, arrays);
  add_vehicle_flows(layout, conditions, arrays);
  return arrays;
}

/// By route node: whether a path leads from it to `destination`.
std::vector<bool> find_routed_nodes(const RoadNetwork& network, const RoadRouteGraph& graph,
                                    uint32_t destination) {
  std::vector<bool> has_route(graph.get_node_count());
  std::vector<uint32_t> pending;
  const auto add_node = [&](uint32_t node) {
    if (has_route[node]) return;
    has_route[node] = true;
    pending.push_back(node);
  };
  for (const Arrival& arrival : network.get_arrivals(destination))
    visit_street_nodes(network, arrival.street, add_node);
  while (!pending.empty()) {
    const RoadSlice edges = graph.get_incoming_edges(pending.back());
    pending.pop_back();
    for (const RouteEdge& edge : edges.select_from(graph.get_edges())) add_node(edge.from_node);
  }
  return has_route;
}

/// By flow: whether it has a route while everything is open.
std::vector<bool> find_routed_flows(const RoadNetwork& network, ThreadPool& pool) {
  const RoadRouteGraph graph(network);
  std::vector<std::vector<uint32_t>> destination_flows(network.destinations.size());
  for (uint32_t flow = 0; flow < network.flows.size(); ++flow)
    destination_flows[network.flows[flow].destination].push_back(flow);
  std::vector<uint8_t> has_route(network.flows.size());
  pool.run_loop(destination_flows.size(), [&](size_t destination, size_t) {
    if (destination_flows[destination].empty()) return;
    const std::vector<bool> is_node_routed = find_routed_nodes(network, graph, destination);
    const auto is_routed = [&](const VehicleOrigin& origin) {
      return find_open_arrival(network, {}, destination, origin.street, origin.offset_mm, origin.offset_mm) !=
                 nullptr ||
             std::ranges::any_of(network.streets[origin.street].movements.select_from(network.movements),
                                 [&](const Movement& movement) { return is_node_routed[movement.to_node]; });
    };
    for (const uint32_t flow : destination_flows[destination])
      has_route[flow] = std::ranges::any_of(network.get_origins(network.flows[flow]), is_routed) ? 1 : 0;
  });
  return {has_route.begin(), has_route.end()};
}

void check_routes(const RoadMap& map, const RoadNetwork& network, CompileErrors& errors, ThreadPool& pool) {
  const Scenario& scenario = map.scenario;
  const std::vector<bool> has_route = find_routed_flows(network, pool);
  for (size_t index = 0; index < network.flows.size(); ++index) {
    for (const uint32_t exit : scenario.vehicles[index].exits) {
      if (!scenario.exits[exit].capacity) continue;
      errors.add_error(scenario.vehicles[index].name, "exit '{}' has a capacity, and admits only pedestrians",
                       scenario.exits[exit].name.id);
    }
    if (has_route[index]) continue;
    const VehicleFlow& flow = network.flows[index];
    const std::string start = describe_point(scenario, {flow.position.x, flow.position.y});
    std::string ends = start + ", the road point nearest to 'from', into one of its exits";
    if (std::ranges::any_of(scenario.exits, [](const auto& exit) { return exit.capacity.has_value(); }))
      ends += " (one with a 'capacity' admits only pedestrians)";
    if (scenario.vehicles[index].to) {
      const Point3& end =
          map.endpoints.targets[map.endpoints.destinations[flow.destination].targets.front()].point;
      ends = fmt::format("{} to {}, the road points nearest to 'from' and 'to'", start,
                         describe_point(scenario, {end.x, end.y}));
    }
    errors.add_error(
        scenario.vehicles[index].name,
        "no road leads from {}; roads join only where they share a vertex, and a one-way road runs in the "
        "direction of its line{}",
        ends, scenario.turn_restrictions.empty() ? "" : "; 'turn_restrictions' apply too");
  }
}

}  // namespace

std::vector<bool> find_flows_with_route(const Scenario& scenario, ThreadPool& pool) {
  if (scenario.vehicles.empty()) return {};
  CompileErrors errors(scenario);
  const RoadArrays arrays = compile_roads(RoadMap(scenario, errors, pool), errors, pool);
  return find_routed_flows(arrays.get_view(), pool);
}

void add_road_sections(const Scenario& scenario, CompileErrors& errors, ThreadPool& pool,
                       WorldFileWriter& writer) {
  RoadArrays arrays;
  RoadHeader header;
  if (!scenario.vehicles.empty()) {
    const RoadMap map(scenario, errors, pool);
    arrays = compile_roads(map, errors, pool);
    check_routes(map, arrays.get_view(), errors, pool);
    errors.throw_if_any();
    if (arrays.destinations.size() > kMaxSearchedDestinationCount)
      add_dissection(RoadRouteGraph(arrays.get_view()), arrays);
    header = compute_road_header(arrays.get_view());
    header.is_left_hand = scenario.driving_side == DrivingSide::kLeft ? 1 : 0;
  }
  writer.add_section(kRoadHeaderSection, std::vector{header});
  visit_road_sections([&](std::string_view name, const auto& values) { writer.add_section(name, values); },
                      arrays);
  RoadFootprint::add_sections(list_capsules(arrays.get_view()), writer);
}

}  // namespace throng
