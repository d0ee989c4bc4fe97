#include "compiler/roads/road_layout.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <tuple>
#include <utility>

namespace throng {
namespace {

/// Also sets `forbidden_paths`, which refer to the edges.
WayGraph make_way_graph(const Scenario& scenario, CompileErrors& errors, ForbiddenPaths& forbidden_paths) {
  WayGraph graph = make_edge_graph(scenario);
  forbidden_paths = list_forbidden_paths(scenario, graph, errors);
  errors.throw_if_any();
  join_ways(scenario, forbidden_paths.paths, graph);
  remove_unused_ways(locate_endpoints(scenario, graph).list_positions(), graph);
  join_ways(scenario, forbidden_paths.paths, graph);
  mark_roundabouts(graph);
  return graph;
}

}  // namespace

int32_t JunctionPath::measure_length_mm() const {
  int64_t length_mm = 0;
  for (const ArcSpan& span : spans) length_mm += span.end_mm - span.begin_mm;
  return static_cast<int32_t>(std::min<int64_t>(length_mm, INT32_MAX));
}

RoadMap::RoadMap(const Scenario& scenario, CompileErrors& errors, ThreadPool& pool)
    : scenario(scenario),
      graph(make_way_graph(scenario, errors, forbidden_paths)),
      endpoints(locate_endpoints(scenario, graph)),
      closables(
          scenario,
          {static_cast<uint32_t>(scenario.exits.size()), static_cast<uint32_t>(scenario.doors.size()),
           static_cast<uint32_t>(scenario.connectors.size()), static_cast<uint32_t>(scenario.roads.size())},
          graph),
      lanes(make_arc_lanes(graph, scenario.driving_side, pool)) {}

RoadLayout::RoadLayout(const RoadMap& map, JunctionZones zones, ThreadPool& pool)
    : map_(&map),
      zones_(std::move(zones)),
      first_entries_(zones_.junction_count + 1),
      arc_streets_(map.lanes.size()) {
  for (uint32_t way = 0; way < map.graph.ways.size(); ++way) {
    const std::vector<JunctionZone>& way_zones = zones_.way_zones[way];
    const int32_t length_mm = map.graph.ways[way].get_length_mm();
    for (size_t index = 1; index < way_zones.size(); ++index) {
      const JunctionZone& before = way_zones[index - 1];
      const JunctionZone& after = way_zones[index];
      streets_.push_back({{2 * way, before.end_mm, after.begin_mm}, before.junction, after.junction});
      if (map.graph.ways[way].is_oneway()) continue;
      streets_.push_back({{2 * way + 1, length_mm - after.begin_mm, length_mm - before.end_mm},
                          after.junction,
                          before.junction});
    }
  }
  std::ranges::stable_sort(streets_, {}, &StreetPlan::end_junction);
  for (uint32_t street = 0; street < streets_.size(); ++street) {
    ++first_entries_[streets_[street].end_junction + 1];
    arc_streets_[streets_[street].span.arc].push_back(street);
  }
  std::partial_sum(first_entries_.begin(), first_entries_.end(), first_entries_.begin());
  for (std::vector<uint32_t>& streets : arc_streets_)
    std::ranges::sort(streets, {}, [&](uint32_t street) { return streets_[street].span.begin_mm; });
  pool.run_loop(streets_.size(), [&](size_t index, size_t) {
    StreetPlan& street = streets_[index];
    const LaneBundle& lanes = map.lanes[street.span.arc];
    street.lanes = lanes.cut_bundle(street.span.begin_mm, street.span.end_mm, kMinStreetLengthMm);
    street.is_compressed = lanes.convert_to_lane_offset_mm(street.span.end_mm) -
                               lanes.convert_to_lane_offset_mm(street.span.begin_mm) <
                           2 * kVehicleHalfLengthMm;
  });
}

uint32_t RoadLayout::find_next_street(uint32_t arc, int32_t offset_mm) const {
  const auto next = std::ranges::lower_bound(arc_streets_[arc], offset_mm, {},
                                             [&](uint32_t street) { return streets_[street].span.begin_mm; });
  return next == arc_streets_[arc].end() ? kNoIndex : *next;
}

bool RoadLayout::is_forbidden(std::span<const ArcSpan> spans, uint32_t next_arc) const {
  if (map_->forbidden_paths.paths.empty()) return false;
  const uint32_t next_edge_arc = map_->graph.get_first_edge_arc(next_arc);
  if (map_->forbidden_paths.find_paths(next_edge_arc).count == 0) return false;
  std::vector<uint32_t> edge_arcs;
  for (const ArcSpan& span : spans) map_->graph.append_edge_arcs(span.arc, edge_arcs);
  edge_arcs.push_back(next_edge_arc);
  return map_->forbidden_paths.has_suffix_of(edge_arcs);
}

// Dijkstra's search over arcs.
std::vector<JunctionPath> RoadLayout::list_paths(uint32_t first_arc, int32_t offset_mm,
                                                 uint32_t excluded_way) const {
  std::set<uint32_t> settled_arcs;
  return search_paths(first_arc, offset_mm, [&](const JunctionPath& path) {
    const uint32_t arc = path.spans.back().arc;
    return path.spans.size() == 1 || (arc / 2 != excluded_way && settled_arcs.insert(arc).second);
  });
}

std::vector<JunctionPath> RoadLayout::list_all_paths(uint32_t first_arc, int32_t offset_mm,
                                                     size_t max_count) const {
  size_t count = 0;
  return search_paths(first_arc, offset_mm, [&](const JunctionPath&) { return count++ < max_count; });
}

// A path passes no node twice, and makes a U-turn only at its first node.
std::vector<JunctionPath> RoadLayout::search_paths(
    uint32_t first_arc, int32_t offset_mm, const std::function<bool(const JunctionPath&)>& accept) const {
  const WayGraph& graph = map_->graph;
  const uint32_t street = find_next_street(first_arc, offset_mm);
  const int32_t end_mm =
      street == kNoIndex ? graph.get_way(first_arc).get_length_mm() : streets_[street].span.begin_mm;
  std::vector<JunctionPath> paths;
  std::multimap<int32_t, JunctionPath> queue = {{0, {{{first_arc, offset_mm, end_mm}}, street}}};
  while (!queue.empty()) {
    JunctionPath path = std::move(queue.extract(queue.begin()).mapped());
    const uint32_t arc = path.spans.back().arc;
    if (!accept(path)) continue;
    paths.push_back(path);
    if (path.to_street != kNoIndex) continue;
    for (const uint32_t next : graph.node_arcs[graph.get_end_node(arc)]) {
      if (graph.get_lane_count(next) == 0 || is_forbidden(path.spans, next)) continue;
      JunctionPath longer = {path.spans, find_next_street(next, 0)};
      const auto ends_at_next_node = [&](const ArcSpan& span) {
        return graph.get_end_node(span.arc) == graph.get_end_node(next);
      };
      const bool is_inner = longer.to_street == kNoIndex;
      if (is_inner && std::ranges::any_of(path.spans, ends_at_next_node)) continue;
      longer.spans.push_back(
          {next, 0,
           is_inner ? graph.get_way(next).get_length_mm() : streets_[longer.to_street].span.begin_mm});
      const int32_t length_mm = longer.measure_length_mm();
      queue.emplace(length_mm, std::move(longer));
    }
  }
  return paths;
}

void check_layout(const RoadLayout& layout, std::span<const WayOverlap> overlaps, CompileErrors& errors) {
  const RoadMap& map = layout.get_map();
  const auto add_overlap_warning = [&](const Way& way) {
    errors.add_warning(map.scenario.roads[way.parts[0].road].name,
                       "its junctions leave no room for a car between them, and are too large to be one "
                       "junction; cars can overlap there");
  };
  for (const WayOverlap& overlap : overlaps) add_overlap_warning(map.graph.ways[overlap.way]);
  for (const StreetPlan& street : layout.get_streets()) {
    const Way& way = map.graph.get_way(street.span.arc);
    if (street.is_compressed && !map.graph.is_dead_end(way.nodes[0]) && !map.graph.is_dead_end(way.nodes[1]))
      add_overlap_warning(way);
  }
}

}  // namespace throng
