#include "compiler/roads/road_compiler.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "compiler/compile_errors.h"
#include "compiler/roads/road_cycles.h"
#include "compiler/roads/road_door_stops.h"
#include "compiler/roads/road_paths.h"
#include "compiler/roads/road_short_links.h"
#include "compiler/roads/road_turns.h"
#include "world/road_footprint.h"
#include "world/road_ranges.h"
#include "world/road_routes.h"

namespace throng {
namespace {

/// How far the footprint extends to the side of a lane's centre, and along it beyond a vehicle's centre.
constexpr int32_t kFootprintHalfWidthMm = 2000;
constexpr int32_t kFootprintHalfLengthMm = kVehicleHalfLengthMm + 600;

/// A capsule for each segment of a lane, and a disc for each spawn point and each level of a node.
std::vector<RoadFootprint::Capsule> list_capsules(const RoadLayout& layout) {
  std::vector<RoadFootprint::Capsule> capsules;
  std::map<std::pair<uint32_t, int32_t>, std::vector<Point3>> node_points;
  for (const Track& track : layout.tracks) {
    for (LaneSegment segment : track.path) {
      if (track.is_lane()) {
        segment.start = segment.compute_point(segment.offset_mm - kFootprintHalfLengthMm);
        segment.length_mm += 2 * kFootprintHalfLengthMm;
        capsules.push_back({segment, kFootprintHalfWidthMm});
      } else {
        std::vector<Point3>& points = node_points[{track.node, segment.start.z}];
        points.push_back(segment.compute_point(segment.offset_mm - kFootprintHalfLengthMm));
        points.push_back(segment.compute_point(segment.get_end_offset_mm() + kFootprintHalfLengthMm));
      }
    }
  }
  for (const auto& [key, points] : node_points) {
    Box3 box = kEmptyBox;
    for (const Point3& point : points) box = box.get_union(make_point_box(point));
    const Point3 center = {std::midpoint(box.min.x, box.max.x), std::midpoint(box.min.y, box.max.y),
                           key.second};
    double radius_mm = 0;
    for (const Point3& point : points) radius_mm = std::max(radius_mm, compute_distance_mm(center, point));
    capsules.push_back({{center}, static_cast<int32_t>(radius_mm) + kFootprintHalfWidthMm});
  }
  for (const RoadEndpoint& origin : layout.origins) capsules.push_back({{origin.point}, 1});
  return capsules;
}

RoadArrays compile_layout(const RoadLayout& layout, RoadGraph& graph, ThreadPool& pool) {
  graph = make_road_graph(layout, {}, pool);
  RoadArrays arrays = make_road_arrays(layout, graph, pool);
  const std::vector<uint32_t> limiting_links = list_limiting_links(arrays.get_view());
  if (limiting_links.empty()) return arrays;
  std::vector<Arc> junction_arcs;
  std::ranges::copy_if(graph.arcs, std::back_inserter(junction_arcs),
                       [&](const Arc& arc) { return std::ranges::binary_search(limiting_links, arc.link); });
  graph = make_road_graph(layout, junction_arcs, pool);
  return make_road_arrays(layout, graph, pool);
}

/// A door changes the layout only if it has no room for its stops, which can take the room of other doors.
RoadArrays compile_roads(const Scenario& scenario, RoadLayout& layout, ThreadPool& pool) {
  std::set<uint32_t> dividing_crossings;
  for (;;) {
    layout = make_road_layout(scenario, dividing_crossings);
    RoadGraph graph;
    RoadArrays arrays = compile_layout(layout, graph, pool);
    const size_t previous_count = dividing_crossings.size();
    dividing_crossings.merge(add_door_stops(scenario, graph, layout, arrays));
    if (dividing_crossings.size() == previous_count) return arrays;
  }
}

void add_routes(ThreadPool& pool, RoadArrays& arrays) {
  const RoadNetwork network = arrays.get_view();
  std::vector<std::vector<uint32_t>> origin_links(arrays.destinations.size());
  for (const VehicleFlow& flow : arrays.flows) origin_links[flow.destination].push_back(flow.origin_link);
  std::vector<std::vector<RouteChoice>> routes(arrays.destinations.size());
  pool.run_loop(routes.size(), [&](size_t destination, size_t) {
    routes[destination] = RouteCosts(network, destination, {}, {}).list_choices(origin_links[destination]);
  });
  for (size_t destination = 0; destination < routes.size(); ++destination) {
    arrays.destinations[destination].first_choice = arrays.route_choices.size();
    arrays.destinations[destination].choice_count = routes[destination].size();
    arrays.route_choices.insert(arrays.route_choices.end(), routes[destination].begin(),
                                routes[destination].end());
  }
  const std::vector<uint32_t> components = find_link_components(network, {});
  for (size_t link = 0; link < components.size(); ++link) arrays.links[link].component = components[link];
}

bool has_route(const RoadNetwork& network, const VehicleFlow& flow) {
  return network.find_open_route(flow.destination, flow.origin_link)->turn_mask != 0;
}

void check_routes(const Scenario& scenario, const RoadLayout& layout, const RoadNetwork& network) {
  CompileErrors errors(scenario);
  for (size_t index = 0; index < network.flows.size(); ++index) {
    for (const uint32_t exit : scenario.vehicles[index].exits) {
      if (!scenario.exits[exit].capacity) continue;
      errors.add_error(scenario.vehicles[index].name, "exit '{}' has a capacity, and admits only pedestrians",
                       scenario.exits[exit].name.id);
    }
    const VehicleFlow& flow = network.flows[index];
    if (has_route(network, flow)) continue;
    const std::string start = describe_point(scenario, {flow.position.x, flow.position.y});
    const std::vector<uint32_t>& targets = layout.endpoints.destinations[flow.destination].targets;
    std::string ends = start + ", the road point nearest to 'from', into one of its exits";
    if (std::ranges::any_of(scenario.exits, [](const auto& exit) { return exit.capacity.has_value(); }))
      ends += " (one with a 'capacity' admits only pedestrians)";
    if (scenario.vehicles[index].to) {
      const Point3& end = layout.targets[targets.front()].point;
      ends = fmt::format("{} to {}, the road points nearest to 'from' and 'to'", start,
                         describe_point(scenario, {end.x, end.y}));
    }
    errors.add_error(
        scenario.vehicles[index].name,
        "no road leads from {}; roads join only where they share a vertex, and a one-way road runs in the "
        "direction of its line",
        ends);
  }
  errors.throw_if_any();
}

}  // namespace

std::vector<bool> find_flows_with_route(const Scenario& scenario, ThreadPool& pool) {
  if (scenario.vehicles.empty()) return {};
  RoadLayout layout;
  RoadArrays arrays = compile_roads(scenario, layout, pool);
  add_routes(pool, arrays);
  std::vector<bool> results;
  for (const VehicleFlow& flow : arrays.flows) results.push_back(has_route(arrays.get_view(), flow));
  return results;
}

void add_road_sections(const Scenario& scenario, ThreadPool& pool, WorldFileWriter& writer) {
  RoadLayout layout;
  RoadArrays arrays;
  if (!scenario.vehicles.empty()) {
    arrays = compile_roads(scenario, layout, pool);
    add_routes(pool, arrays);
    mark_cycle_entries(pool, arrays);
    check_routes(scenario, layout, arrays.get_view());
  }
  writer.add_section(
      kRoadHeaderSection,
      std::vector{scenario.vehicles.empty() ? RoadHeader{} : compute_road_header(arrays.get_view())});
  visit_road_sections(arrays,
                      [&](std::string_view name, const auto& values) { writer.add_section(name, values); });
  visit_optional_road_sections(arrays, [&](std::string_view name, const auto& values) {
    if (!values.empty()) writer.add_section(name, values);
  });
  RoadFootprint::add_sections(list_capsules(layout), writer);
}

}  // namespace throng
