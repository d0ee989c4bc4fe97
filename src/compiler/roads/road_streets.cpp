#include "compiler/roads/road_streets.h"

#include <algorithm>
#include <utility>

#include "compiler/roads/road_paths.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

constexpr int32_t kLaneChangeSpacingMm = 200'000;
constexpr int32_t kEndpointClearanceMm = 40'000;

struct RoadVertex {
  Point3 point;
  /// The number of line segments that end at it.
  uint32_t degree = 0;
  uint32_t node = kNoIndex;
};

class StreetBuilder {
 public:
  explicit StreetBuilder(const Scenario& scenario) : scenario_(scenario) {}

  StreetGraph build_graph() && {
    list_vertices();
    assign_nodes();
    for (uint32_t road = 0; road < scenario_.roads.size(); ++road) add_streets(road);
    return std::move(graph_);
  }

 private:
  Point3 get_point(const RoadSpec& road, const Point2& point) const {
    return {point.x, point.y, scenario_.levels[road.level].elevation_mm};
  }

  void list_vertices() {
    std::vector<RoadVertex> occurrences;
    for (const RoadSpec& road : scenario_.roads) {
      for (const std::vector<Point2>& line : road.lines) {
        for (size_t index = 0; index < line.size(); ++index) {
          occurrences.push_back(
              {get_point(road, line[index]), index == 0 || index + 1 == line.size() ? 1U : 2U});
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
    if (vertex.node == kNoIndex) vertex.node = graph_.node_count++;
    return vertex.node;
  }

  /// A dead end joins the nearest vertex directly above or below it; other vertices join only on one level.
  void assign_nodes() {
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

  void add_streets(uint32_t road_index) {
    const RoadSpec& road = scenario_.roads[road_index];
    for (const std::vector<Point2>& line : road.lines) {
      std::vector<Point3> points;
      uint32_t start_node = kNoIndex;
      for (const Point2& line_point : line) {
        const Point3 point = points.emplace_back(get_point(road, line_point));
        const uint32_t node = std::ranges::lower_bound(vertices_, point, {}, &RoadVertex::point)->node;
        if (node == kNoIndex) continue;
        if (start_node != kNoIndex)
          graph_.streets.push_back({make_path(points), road_index, {start_node, node}});
        start_node = node;
        points = {point};
      }
    }
  }

  const Scenario& scenario_;
  /// Sorted by point.
  std::vector<RoadVertex> vertices_;
  StreetGraph graph_;
};

/// By node: whether it is on a simple path between two terminals. A depth-first search from a terminal finds
/// the subtrees without one that a single node separates from the rest.
std::vector<bool> find_used_nodes(const StreetGraph& graph, const std::vector<bool>& is_terminal) {
  struct Visit {
    std::vector<uint32_t> pending_neighbors;
    uint32_t parent = kNoIndex;
    uint32_t depth = kNoIndex;
    /// The least depth that a street from its subtree reaches.
    uint32_t low_depth = kNoIndex;
    bool has_terminal = false;
  };
  std::vector<Visit> visits(graph.node_count);
  for (const Street& street : graph.streets) {
    visits[street.nodes[0]].pending_neighbors.push_back(street.nodes[1]);
    visits[street.nodes[1]].pending_neighbors.push_back(street.nodes[0]);
  }
  std::vector<uint32_t> preorder;
  const auto enter_node = [&](uint32_t node, uint32_t parent) {
    visits[node].parent = parent;
    visits[node].depth = parent == kNoIndex ? 0 : visits[parent].depth + 1;
    visits[node].has_terminal = is_terminal[node];
    return preorder.emplace_back(node);
  };
  for (uint32_t root = 0; root < graph.node_count; ++root) {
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
  std::vector<bool> is_used(graph.node_count);
  for (const uint32_t node : preorder) {
    const Visit& visit = visits[node];
    is_used[node] = visit.has_terminal || (is_used[visit.parent] && visit.low_depth + 1 < visit.depth);
  }
  return is_used;
}

/// A point of a centre line, and its overlap with a street that runs the other way.
struct OpposedPoint {
  const LaneSegment* segment = nullptr;
  Point3 point;
  int32_t overlap_mm = 0;
  /// How far that street is to the left.
  float lateral_mm = 0;
};

OpposedPoint find_opposing_street(const Scenario& scenario, const StreetGraph& graph,
                                  const SegmentIndex& index, const Street& street, OpposedPoint opposed) {
  constexpr float kMaxOpposingCosine = -0.94F;
  const LaneSegment& segment = *opposed.segment;
  const int32_t half_width_mm = get_half_width_mm(scenario.roads[street.road]);
  const Point2 center = {opposed.point.x, opposed.point.y};
  const Box2 box = Box2{center, center}.get_grown(half_width_mm + kMaxScenarioLaneCount * kLaneWidthMm / 2);
  index.visit_items(box, 0, [&](const SegmentIndex::Item& item) {
    const RoadSpec& road = scenario.roads[graph.streets[item.path].road];
    const LaneSegment& other = *item.segment;
    if (!road.is_oneway || std::abs(other.start.z - segment.start.z) >= kVehicleHeightMm ||
        segment.direction_x * other.direction_x + segment.direction_y * other.direction_y >
            kMaxOpposingCosine)
      return;
    const Projection nearest = project_onto_path({&other, 1}, opposed.point);
    const int32_t overlap_mm =
        half_width_mm + get_half_width_mm(road) - static_cast<int32_t>(nearest.distance_mm);
    if (overlap_mm <= opposed.overlap_mm) return;
    opposed.overlap_mm = overlap_mm;
    opposed.lateral_mm = segment.compute_lateral_mm(nearest.point);
  });
  return opposed;
}

}  // namespace

std::vector<LanePath> StreetGraph::list_centers() const {
  std::vector<LanePath> centers;
  for (const Street& street : streets) centers.emplace_back(street.center);
  return centers;
}

std::vector<uint32_t> StreetGraph::count_degrees() const {
  std::vector<uint32_t> degrees(node_count);
  for (const Street& street : streets) {
    for (const uint32_t node : street.nodes) ++degrees[node];
  }
  return degrees;
}

uint32_t count_lanes(const RoadSpec& road, uint32_t direction) {
  if (direction == 0) return road.lane_count;
  return road.is_oneway ? 0 : road.backward_lane_count.value_or(road.lane_count);
}

int32_t get_half_width_mm(const RoadSpec& road) {
  return static_cast<int32_t>(count_lanes(road, 0) + count_lanes(road, 1)) * kLaneWidthMm / 2;
}

double get_speed_limit(const Scenario& scenario, const Street& street) {
  double speed_limit = scenario.roads[street.road].speed_limit;
  for (const uint32_t road : street.joined_roads)
    speed_limit = std::min(speed_limit, scenario.roads[road].speed_limit);
  return speed_limit;
}

StreetGraph make_street_graph(const Scenario& scenario) {
  return StreetBuilder(scenario).build_graph();
}

void remove_unused_streets(std::span<const StreetPosition> endpoints, StreetGraph& graph) {
  std::vector<bool> is_terminal(graph.node_count);
  for (const StreetPosition& endpoint : endpoints) {
    for (const uint32_t node : graph.streets[endpoint.street].nodes) is_terminal[node] = true;
  }
  const std::vector<bool> is_used = find_used_nodes(graph, is_terminal);
  const std::vector<uint32_t> original_degrees = graph.count_degrees();
  std::erase_if(graph.streets,
                [&](const Street& street) { return !is_used[street.nodes[0]] || !is_used[street.nodes[1]]; });
  const std::vector<uint32_t> degrees = graph.count_degrees();
  for (Street& street : std::exchange(graph.streets, {})) {
    const uint32_t node = street.nodes[0];
    if (graph.streets.empty() || graph.streets.back().road != street.road ||
        graph.streets.back().nodes[1] != node || degrees[node] != 2 || original_degrees[node] == 2) {
      graph.streets.push_back(std::move(street));
    } else {
      append_path(street.center, 0, get_path_length_mm(street.center), graph.streets.back().center);
      graph.streets.back().nodes[1] = street.nodes[1];
    }
  }
}

void separate_opposing_streets(const Scenario& scenario, StreetGraph& graph) {
  constexpr int32_t kSampleSpacingMm = 15000;
  const StreetGraph original = graph;
  const SegmentIndex index(original.list_centers());
  for (Street& street : graph.streets) {
    if (!scenario.roads[street.road].is_oneway) continue;
    std::vector<OpposedPoint> samples;
    const auto add_sample = [&](const LaneSegment& segment, int32_t along_mm) {
      samples.push_back(
          find_opposing_street(scenario, original, index, street,
                               {&segment, segment.compute_point(segment.offset_mm + along_mm)}));
    };
    for (const LaneSegment& segment : street.center) {
      const int32_t sample_count = 1 + segment.length_mm / kSampleSpacingMm;
      for (int32_t sample = 0; sample < sample_count; ++sample)
        add_sample(segment, segment.length_mm * sample / sample_count);
    }
    add_sample(street.center.back(), street.center.back().length_mm);
    if (std::ranges::max(samples, {}, &OpposedPoint::overlap_mm).overlap_mm == 0) continue;
    // Where the two share a node, only the rest of the street shows which is on the right.
    float lateral_sum_mm = kLaneWidthMm / 10.0F;
    for (const OpposedPoint& sample : samples) lateral_sum_mm += sample.lateral_mm;
    std::vector<Point3> points;
    for (const OpposedPoint& sample : samples)
      points.push_back(
          shift_right(sample.point, *sample.segment, sample.overlap_mm * (lateral_sum_mm > 0 ? 0.5 : -0.5)));
    street.center = make_path(points, street.center.front());
  }
}

void add_lane_change_nodes(const Scenario& scenario, std::span<const StreetPosition> endpoints,
                           StreetGraph& graph) {
  std::vector<std::vector<int32_t>> endpoint_offsets_mm(graph.streets.size());
  for (const StreetPosition& endpoint : endpoints)
    endpoint_offsets_mm[endpoint.street].push_back(endpoint.offset_mm);
  graph.first_lane_change_node = graph.node_count;
  const std::vector<Street> streets = std::exchange(graph.streets, {});
  for (size_t index = 0; index < streets.size(); ++index) {
    const Street& street = streets[index];
    const RoadSpec& road = scenario.roads[street.road];
    const int32_t length_mm = get_path_length_mm(street.center);
    const bool has_parallel_lanes = std::max(count_lanes(road, 0), count_lanes(road, 1)) > 1;
    const int32_t part_count = 1 + (has_parallel_lanes ? length_mm / kLaneChangeSpacingMm : 0);
    int32_t begin_mm = 0;
    uint32_t start_node = street.nodes[0];
    for (int32_t part = 1; part <= part_count; ++part) {
      const bool is_last = part == part_count;
      const int32_t end_mm = is_last ? length_mm : length_mm / part_count * part;
      const auto is_near = [&](int32_t offset_mm) {
        return std::abs(offset_mm - end_mm) < kEndpointClearanceMm;
      };
      if (!is_last && std::ranges::any_of(endpoint_offsets_mm[index], is_near)) continue;
      const uint32_t end_node = is_last ? street.nodes[1] : graph.node_count++;
      graph.streets.push_back({{},
                               street.road,
                               {std::exchange(start_node, end_node), end_node},
                               street.joined_roads,
                               street.doors});
      if (begin_mm == 0) graph.streets.back().end_doors[0] = street.end_doors[0];
      if (is_last) graph.streets.back().end_doors[1] = street.end_doors[1];
      append_path(street.center, std::exchange(begin_mm, end_mm), end_mm, graph.streets.back().center);
    }
  }
}

}  // namespace throng
