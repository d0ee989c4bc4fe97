#include "compiler/roads/road_ways.h"

#include <algorithm>
#include <numbers>
#include <ranges>
#include <set>
#include <utility>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// Whether a line that turns by the angle with this cosine runs back along itself.
bool is_doubling_back(double cosine) {
  return cosine < -0.87;
}

bool is_doubling_back(const Point2& before, const Point2& point, const Point2& after) {
  const FloatVector in = normalize_vector(compute_offset(before, point));
  return is_doubling_back(compute_dot(in, normalize_vector(compute_offset(point, after))));
}

int32_t get_elevation_mm(const Scenario& scenario, uint32_t road) {
  return scenario.levels[scenario.roads[road].level].elevation_mm;
}

/// Sets Way::center and WayPart::begin_mm.
void compute_center(const Scenario& scenario, Way& way) {
  std::vector<Point3> points;
  std::vector<double> begins_mm;
  double length_mm = 0;
  for (const Point2& point : way.points) {
    if (!points.empty()) length_mm += compute_distance_mm(points.back(), {point.x, point.y});
    if (begins_mm.size() < way.parts.size() && way.parts[begins_mm.size()].first_point == points.size())
      begins_mm.push_back(length_mm);
    points.push_back({point.x, point.y, get_elevation_mm(scenario, way.parts[begins_mm.size() - 1].road)});
  }
  std::vector<Point3> corners;
  for (const size_t index : list_corners(points)) corners.push_back(points[index]);
  way.center = make_path(corners);
  for (size_t part = 0; part < way.parts.size(); ++part)
    way.parts[part].begin_mm =
        static_cast<int32_t>(std::lrint(begins_mm[part] / length_mm * way.get_length_mm()));
}

/// Numbers the nodes in the order of the ways, and fills WayGraph::node_arcs.
void index_nodes(size_t node_count, WayGraph& graph) {
  std::vector<uint32_t> numbers(node_count, kNoIndex);
  graph.node_arcs.clear();
  for (uint32_t arc = 0; arc < 2 * graph.ways.size(); ++arc) {
    uint32_t& node = graph.ways[arc / 2].nodes[arc % 2];
    if (numbers[node] == kNoIndex) {
      numbers[node] = graph.node_arcs.size();
      graph.node_arcs.emplace_back();
    }
    node = numbers[node];
    graph.node_arcs[node].push_back(arc);
  }
}

struct RoadVertex {
  Point3 point;
  /// The number of line segments that end at it.
  uint32_t degree = 0;
  uint32_t node = kNoIndex;
};

class EdgeGraphBuilder {
 public:
  explicit EdgeGraphBuilder(const Scenario& scenario) : scenario_(scenario) {}

  WayGraph build_graph() && {
    list_vertices();
    assign_dead_end_nodes();
    for (uint32_t road = 0; road < scenario_.roads.size(); ++road) {
      for (const std::vector<Point2>& line : scenario_.roads[road].lines) add_edges(road, line);
    }
    index_nodes(node_count_, graph_);
    return std::move(graph_);
  }

 private:
  void list_vertices() {
    std::vector<RoadVertex> occurrences;
    for (uint32_t road = 0; road < scenario_.roads.size(); ++road) {
      for (const std::vector<Point2>& line : scenario_.roads[road].lines) {
        for (size_t index = 0; index < line.size(); ++index) {
          occurrences.push_back({{line[index].x, line[index].y, get_elevation_mm(scenario_, road)},
                                 index == 0 || index + 1 == line.size() ? 1U : 2U});
        }
      }
    }
    std::ranges::sort(occurrences, {}, &RoadVertex::point);
    for (const RoadVertex& occurrence : occurrences) {
      if (vertices_.empty() || vertices_.back().point != occurrence.point) {
        vertices_.push_back(occurrence);
      } else {
        vertices_.back().degree += occurrence.degree;
        ensure_node(vertices_.back());
      }
    }
  }

  uint32_t ensure_node(RoadVertex& vertex) {
    if (vertex.node == kNoIndex) vertex.node = node_count_++;
    return vertex.node;
  }

  /// A dead end joins the nearest vertex directly above or below it; other vertices join only on one level.
  void assign_dead_end_nodes() {
    for (RoadVertex& vertex : vertices_) {
      if (vertex.degree != 1 || vertex.node != kNoIndex) continue;
      const auto get_plan_point = [](const RoadVertex& other) {
        return Point2{other.point.x, other.point.y};
      };
      const auto stack = std::ranges::equal_range(vertices_, get_plan_point(vertex), {}, get_plan_point);
      RoadVertex& target = *std::ranges::min_element(stack, {}, [&](const RoadVertex& other) {
        return std::pair(&other == &vertex, std::abs(other.point.z - vertex.point.z));
      });
      vertex.node = ensure_node(target);
    }
  }

  void add_edges(uint32_t road_index, std::span<const Point2> line) {
    const RoadSpec& road = scenario_.roads[road_index];
    Way edge = {.lane_counts = {road.lane_count,
                                road.is_oneway ? 0 : road.backward_lane_count.value_or(road.lane_count)},
                .is_single_track = road.is_single_track && !road.is_oneway,
                .is_roundabout = road.is_roundabout};
    LaneSegment whole_line;
    for (size_t index = 0; index < line.size(); ++index) {
      const Point3 point = {line[index].x, line[index].y, get_elevation_mm(scenario_, road_index)};
      RoadVertex& vertex = *std::ranges::lower_bound(vertices_, point, {}, &RoadVertex::point);
      if (index > 0 && index + 1 < line.size() &&
          is_doubling_back(line[index - 1], line[index], line[index + 1]))
        ensure_node(vertex);
      edge.points.push_back(line[index]);
      if (vertex.node == kNoIndex) continue;
      edge.nodes = {edge.nodes[1], vertex.node};
      if (index == 0) continue;
      edge.parts = {{road_index, static_cast<uint32_t>(2 * graph_.ways.size())}};
      compute_center(scenario_, graph_.ways.emplace_back(edge));
      whole_line.length_mm += graph_.ways.back().get_length_mm();
      check_path_length({&whole_line, 1});
      edge.points = {line[index]};
    }
  }

  const Scenario& scenario_;
  /// Sorted by point.
  std::vector<RoadVertex> vertices_;
  uint32_t node_count_ = 0;
  WayGraph graph_;
};

/// Twice the signed area that `points` enclose together with `origin`.
double compute_swept_area(const Point2& origin, std::span<const Point2> points) {
  double area = 0;
  for (size_t index = 1; index < points.size(); ++index)
    area += static_cast<double>(compute_orientation(origin, points[index - 1], points[index]));
  return area;
}

class WayJoiner {
 public:
  WayJoiner(const WayGraph& graph, std::span<const std::vector<uint32_t>> edge_paths) : graph_(graph) {
    std::set<uint32_t> edges;
    for (const Way& way : graph.ways) {
      for (const WayPart& part : way.parts) edges.insert(part.edge_arc / 2);
    }
    for (const std::vector<uint32_t>& path : edge_paths) {
      if (std::ranges::all_of(path, [&](uint32_t arc) { return edges.contains(arc / 2); }))
        last_steps_.emplace(path[path.size() - 2], path.back());
    }
  }

  /// The results have no Way::center.
  std::vector<Way> list_joined_ways() const {
    std::vector<Way> ways;
    std::vector<bool> is_joined(graph_.ways.size());
    for (uint32_t way = 0; way < graph_.ways.size(); ++way) {
      if (is_joined[way]) continue;
      uint32_t first_arc = 2 * way;
      while (find_next_arc(first_arc ^ 1) != kNoIndex) {
        first_arc = find_next_arc(first_arc ^ 1) ^ 1;
        if (first_arc == 2 * way) break;
      }
      std::vector<uint32_t> arcs;
      for (uint32_t arc = first_arc; arc != kNoIndex && !is_joined[arc / 2]; arc = find_next_arc(arc)) {
        is_joined[arc / 2] = true;
        arcs.push_back(arc);
      }
      Way joined = concatenate_arcs(arcs);
      if (!joined.is_oneway() &&
          std::pair(joined.points.back(), compute_swept_area(joined.points[0], joined.points)) <
              std::pair(joined.points.front(), 0.0)) {
        std::ranges::reverse(arcs);
        for (uint32_t& arc : arcs) arc ^= 1;
        joined = concatenate_arcs(arcs);
      }
      ways.push_back(std::move(joined));
    }
    return ways;
  }

 private:
  /// The arc that continues `arc` within a way, or kNoIndex.
  uint32_t find_next_arc(uint32_t arc) const {
    const std::vector<uint32_t>& arcs = graph_.node_arcs[graph_.get_end_node(arc)];
    if (arcs.size() != 2) return kNoIndex;
    const uint32_t back = arc ^ 1;
    const uint32_t next = arcs[arcs[0] == back ? 1 : 0];
    const bool is_joinable =
        graph_.get_lane_count(arc) == graph_.get_lane_count(next) &&
        graph_.get_lane_count(back) == graph_.get_lane_count(next ^ 1) &&
        graph_.get_way(arc).is_single_track == graph_.get_way(next).is_single_track &&
        graph_.get_way(arc).is_roundabout == graph_.get_way(next).is_roundabout &&
        !is_doubling_back(
            -compute_cosine(graph_.make_start_segment(back), graph_.make_start_segment(next))) &&
        !last_steps_.contains({graph_.get_first_edge_arc(back) ^ 1, graph_.get_first_edge_arc(next)}) &&
        !last_steps_.contains({graph_.get_first_edge_arc(next) ^ 1, graph_.get_first_edge_arc(back)});
    return is_joinable ? next : kNoIndex;
  }

  Way concatenate_arcs(std::span<const uint32_t> arcs) const {
    const Way& first = graph_.get_way(arcs.front());
    Way way = {.nodes = {graph_.get_start_node(arcs.front()), graph_.get_end_node(arcs.back())},
               .lane_counts = {graph_.get_lane_count(arcs.front()), graph_.get_lane_count(arcs.front() ^ 1)},
               .is_single_track = first.is_single_track,
               .is_roundabout = first.is_roundabout};
    for (const uint32_t arc : arcs) {
      if (!way.points.empty()) way.points.pop_back();
      for (WayPart part : graph_.list_parts(arc)) {
        part.first_point += way.points.size();
        way.parts.push_back(part);
      }
      const std::vector<Point2>& points = graph_.get_way(arc).points;
      if (arc % 2 == 0) {
        way.points.insert(way.points.end(), points.begin(), points.end());
      } else {
        way.points.insert(way.points.end(), points.rbegin(), points.rend());
      }
    }
    return way;
  }

  const WayGraph& graph_;
  /// Pairs of consecutive arcs of edges.
  std::set<std::pair<uint32_t, uint32_t>> last_steps_;
};

/// By node: whether it is on a simple path between two terminals. A depth-first search from a terminal finds
/// the subtrees without one that a single node separates from the rest.
std::vector<bool> find_used_nodes(const WayGraph& graph, const std::vector<bool>& is_terminal) {
  struct Visit {
    std::vector<uint32_t> pending_neighbors;
    uint32_t parent = kNoIndex;
    uint32_t depth = kNoIndex;
    /// The least depth that a way from its subtree reaches.
    uint32_t low_depth = kNoIndex;
    bool has_terminal = false;
  };
  std::vector<Visit> visits(graph.node_arcs.size());
  for (const Way& way : graph.ways) {
    visits[way.nodes[0]].pending_neighbors.push_back(way.nodes[1]);
    visits[way.nodes[1]].pending_neighbors.push_back(way.nodes[0]);
  }
  std::vector<uint32_t> preorder;
  const auto enter_node = [&](uint32_t node, uint32_t parent) {
    visits[node].parent = parent;
    visits[node].depth = parent == kNoIndex ? 0 : visits[parent].depth + 1;
    visits[node].has_terminal = is_terminal[node];
    return preorder.emplace_back(node);
  };
  for (uint32_t root = 0; root < graph.node_arcs.size(); ++root) {
    if (!is_terminal[root] || visits[root].depth != kNoIndex) continue;
    for (uint32_t node = enter_node(root, kNoIndex);;) {
      Visit& visit = visits[node];
      if (!visit.pending_neighbors.empty()) {
        const uint32_t neighbor = visit.pending_neighbors.back();
        visit.pending_neighbors.pop_back();
        visit.low_depth = std::min(visit.low_depth, visits[neighbor].depth);
        if (visits[neighbor].depth == kNoIndex) node = enter_node(neighbor, node);
      } else {
        node = visit.parent;
        if (node == kNoIndex) break;
        visits[node].low_depth = std::min(visits[node].low_depth, visit.low_depth);
        visits[node].has_terminal |= visit.has_terminal;
      }
    }
  }
  std::vector<bool> is_used(graph.node_arcs.size());
  for (const uint32_t node : preorder) {
    const Visit& visit = visits[node];
    is_used[node] = visit.has_terminal || (is_used[visit.parent] && visit.low_depth + 1 < visit.depth);
  }
  return is_used;
}

/// The one-way arc after `arc` that turns farthest to the left (`sign` 1) or to the right (-1), or kNoIndex.
uint32_t find_outermost_successor(const WayGraph& graph, uint32_t arc, int sign) {
  uint32_t successor = kNoIndex;
  Angle max_angle = -2 * kQuarterTurn;
  for (const uint32_t next : graph.node_arcs[graph.get_end_node(arc)]) {
    if (next % 2 != 0 || !graph.get_way(next).is_oneway()) continue;
    const Angle angle =
        sign * compute_turn_angle(graph.get_way(arc).center.back(), graph.get_way(next).center[0]);
    if (angle <= max_angle) continue;
    max_angle = angle;
    successor = next;
  }
  return successor;
}

/// The arcs of the round cycle that turns as `sign` says and starts with the one-way `first_arc`, if any.
std::vector<uint32_t> find_round_cycle(const WayGraph& graph, uint32_t first_arc, int sign) {
  constexpr double kMaxLengthMm = 320'000;
  // The area over that of a circle with the same perimeter; 0.79 for a square, and 0.91 for a hexagon.
  constexpr double kMinRoundness = 0.88;
  std::vector<uint32_t> arcs;
  double length_mm = 0;
  double double_area = 0;
  for (uint32_t arc = first_arc; arcs.empty() || arc != first_arc;
       arc = find_outermost_successor(graph, arc, sign)) {
    if (arc == kNoIndex) return {};
    length_mm += graph.get_way(arc).get_length_mm();
    if (length_mm > kMaxLengthMm) return {};
    arcs.push_back(arc);
    double_area += compute_swept_area(graph.get_way(first_arc).points[0], graph.get_way(arc).points);
  }
  if (2 * std::numbers::pi * sign * double_area < kMinRoundness * length_mm * length_mm) return {};
  return arcs;
}

}  // namespace

LaneSegment WayGraph::make_start_segment(uint32_t arc) const {
  if (arc % 2 == 0) return get_way(arc).center.front();
  const LaneSegment& last = get_way(arc).center.back();
  return {compute_end_point(last), -last.direction_x, -last.direction_y, 0, last.length_mm};
}

std::vector<WayPart> WayGraph::list_parts(uint32_t arc) const {
  const Way& way = get_way(arc);
  if (arc % 2 == 0) return way.parts;
  std::vector<WayPart> parts;
  WayPart next = {};
  for (const WayPart& part : way.parts | std::views::reverse) {
    parts.push_back({part.road, part.edge_arc ^ 1, next.first_point, next.begin_mm});
    next.first_point = way.points.size() - 1 - part.first_point;
    next.begin_mm = way.get_length_mm() - part.begin_mm;
  }
  return parts;
}

std::vector<LanePath> WayGraph::list_centers() const {
  std::vector<LanePath> centers;
  for (const Way& way : ways) centers.emplace_back(way.center);
  return centers;
}

int32_t convert_speed_limit(const RoadSpec& road) {
  return static_cast<int32_t>(std::lround(road.speed_limit * kMillimetresPerMetre)) / kTicksPerSecond;
}

WayGraph make_edge_graph(const Scenario& scenario) {
  return EdgeGraphBuilder(scenario).build_graph();
}

void join_ways(const Scenario& scenario, std::span<const std::vector<uint32_t>> edge_paths, WayGraph& graph) {
  graph.ways = WayJoiner(graph, edge_paths).list_joined_ways();
  for (Way& way : graph.ways) compute_center(scenario, way);
  std::ranges::stable_sort(graph.ways, [](const Way& first, const Way& second) {
    const auto get_key = [](const LaneSegment& segment) {
      return std::pair(segment.start, compute_end_point(segment));
    };
    return std::ranges::lexicographical_compare(first.center, second.center, {}, get_key, get_key);
  });
  index_nodes(graph.node_arcs.size(), graph);
}

void remove_unused_ways(std::span<const WayPosition> endpoints, WayGraph& graph) {
  std::vector<bool> is_terminal(graph.node_arcs.size());
  for (const WayPosition& endpoint : endpoints) {
    for (const uint32_t node : graph.ways[endpoint.way].nodes) is_terminal[node] = true;
  }
  const std::vector<bool> is_used = find_used_nodes(graph, is_terminal);
  std::erase_if(graph.ways, [&](const Way& way) { return !is_used[way.nodes[0]] || !is_used[way.nodes[1]]; });
  index_nodes(graph.node_arcs.size(), graph);
}

void mark_roundabouts(WayGraph& graph) {
  for (uint32_t way = 0; way < graph.ways.size(); ++way) {
    if (!graph.ways[way].is_oneway() || graph.ways[way].is_roundabout) continue;
    for (const int sign : {1, -1}) {
      for (const uint32_t arc : find_round_cycle(graph, 2 * way, sign))
        graph.ways[arc / 2].is_roundabout = true;
    }
  }
}

}  // namespace throng
