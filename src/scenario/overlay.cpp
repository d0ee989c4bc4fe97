#include "scenario/area.h"
#include "spatial/noding.h"
#include "spatial/plane_geometry.h"
#include "spatial/triangulation.h"

// Overlays any number of rings in O(n log n): node all edges, triangulate, flood the triangles from outside
// to find those that are covered, and trace their boundary. See journal/polygon-repair.md.

namespace throng {
namespace {

/// Smaller inputs are not worth starting threads for.
constexpr size_t kMinParallelSegmentCount = 100'000;

/// Tracks which polygons contain a point that moves across their rings.
class Coverage {
 public:
  /// Adds the rings of `polygons` as operand 0 or 1, and appends their edges, tagged with the ring's index.
  void add_operand(std::span<const Polygon> polygons, uint32_t operand, std::vector<Segment>& segments) {
    for (const Polygon& polygon : polygons) {
      const auto add_ring = [&](std::span<const Point2> ring, bool is_shell) {
        const SegmentTag tag = {.index = static_cast<uint32_t>(rings_.size())};
        rings_.push_back({static_cast<uint32_t>(polygons_.size()), is_shell});
        visit_ring_edges(
            ring, [&](const Point2& start, const Point2& end) { segments.push_back({start, end, tag}); });
      };
      add_ring(polygon.shell, true);
      for (const auto& hole : polygon.holes) add_ring(hole, false);
      polygons_.push_back({operand});
    }
  }

  void cross_ring(uint32_t index) {
    Ring& ring = rings_[index];
    PolygonState& polygon = polygons_[ring.polygon];
    ring.is_inside = !ring.is_inside;
    cover_counts_[polygon.operand] -= polygon.exclusion_count == 0 ? 1 : 0;
    polygon.exclusion_count += ring.is_inside == ring.is_shell ? -1 : 1;
    cover_counts_[polygon.operand] += polygon.exclusion_count == 0 ? 1 : 0;
  }

  bool is_in_operand(uint32_t operand) const { return cover_counts_[operand] > 0; }

 private:
  struct Ring {
    uint32_t polygon = 0;
    bool is_shell = false;
    bool is_inside = false;
  };
  struct PolygonState {
    uint32_t operand = 0;
    /// The holes that contain the point, plus 1 when the shell does not.
    int exclusion_count = 1;
  };

  std::vector<Ring> rings_;
  std::vector<PolygonState> polygons_;
  int cover_counts_[2] = {};
};

/// The difference or the intersection of two unions of polygons.
class Overlay {
 public:
  Overlay(const PlanarGraph& graph, std::vector<Point2> input_vertices)
      : graph_(graph),
        input_vertices_(std::move(input_vertices)),
        triangulation_(graph.vertices),
        degrees_(graph.vertices.size()) {
    for (uint32_t index = 0; index < graph.fragments.size(); ++index) {
      if (index > 0 && is_coincident(index - 1, index)) continue;
      const PlanarGraph::Fragment& fragment = graph.fragments[index];
      triangulation_.insert_constraint(fragment.from, fragment.to, index);
      ++degrees_[fragment.from];
      ++degrees_[fragment.to];
    }
  }

  /// Marks the triangles that are in operand 0, and whose being in operand 1 equals `is_intersection`.
  void mark_triangles(Coverage& coverage, bool is_intersection) {
    const auto cross_edge = [&](uint32_t edge) {
      const uint32_t label = triangulation_.get_label(edge);
      for (uint32_t index = label / 2;
           label != kNoIndex && index < graph_.fragments.size() && is_coincident(label / 2, index); ++index) {
        coverage.cross_ring(graph_.fragments[index].tag.index);
      }
    };
    is_inside_.assign(triangulation_.get_edge_count() / 3, false);
    std::vector<bool> is_visited(is_inside_.size());
    // A depth-first search; each entry is a half-edge of a triangle on the path, and how many were tried.
    std::vector<std::pair<uint32_t, int>> path = {{3 * triangulation_.get_outer_triangle(), 0}};
    is_visited[triangulation_.get_outer_triangle()] = true;
    while (!path.empty()) {
      auto& [edge, tried_count] = path.back();
      if (tried_count++ == 3) {
        cross_edge(edge);
        path.pop_back();
        continue;
      }
      edge = Triangulation::get_next(edge);
      const uint32_t twin = triangulation_.get_twin(edge);
      if (twin == kNoIndex || is_visited[twin / 3]) continue;
      cross_edge(twin);
      is_visited[twin / 3] = true;
      is_inside_[twin / 3] = coverage.is_in_operand(0) && coverage.is_in_operand(1) == is_intersection;
      path.emplace_back(twin, 0);
    }
  }

  /// A polygon for each set of marked triangles that are connected across edges.
  Area trace_polygons() {
    Area area;
    std::vector<bool> is_reached(is_inside_.size());
    is_traced_.assign(triangulation_.get_edge_count(), false);
    ring_positions_.assign(graph_.vertices.size(), kNoIndex);
    for (uint32_t seed = 0; seed < is_inside_.size(); ++seed) {
      if (!is_inside_[seed] || is_reached[seed]) continue;
      Polygon polygon;
      is_reached[seed] = true;
      for (std::vector<uint32_t> pending = {seed}; !pending.empty();) {
        const uint32_t triangle = pending.back();
        pending.pop_back();
        for (uint32_t edge = 3 * triangle; edge < 3 * triangle + 3; ++edge) {
          const uint32_t neighbor = triangulation_.get_twin(edge) / 3;
          if (!is_inside_[neighbor] && !is_traced_[edge]) trace_boundary(edge, polygon);
          if (!is_inside_[neighbor] || is_reached[neighbor]) continue;
          is_reached[neighbor] = true;
          pending.push_back(neighbor);
        }
      }
      std::ranges::sort(polygon.holes);
      if (!polygon.shell.empty()) area.push_back(std::move(polygon));
    }
    std::ranges::sort(area, {}, &Polygon::shell);
    return area;
  }

 private:
  bool is_coincident(uint32_t first, uint32_t second) const {
    const auto& fragments = graph_.fragments;
    return fragments[first].from == fragments[second].from && fragments[first].to == fragments[second].to;
  }

  /// Follows the boundary from the half-edge `edge`; where it touches itself, it splits off a ring.
  void trace_boundary(uint32_t edge, Polygon& polygon) {
    std::vector<uint32_t> vertices;
    while (true) {
      const bool is_closed = is_traced_[edge];
      is_traced_[edge] = true;
      const uint32_t vertex = triangulation_.get_origin(edge);
      if (const uint32_t position = ring_positions_[vertex]; position != kNoIndex) {
        add_ring(std::span(vertices).subspan(position), polygon);
        for (; vertices.size() > position; vertices.pop_back()) ring_positions_[vertices.back()] = kNoIndex;
      }
      if (is_closed) break;
      ring_positions_[vertex] = vertices.size();
      vertices.push_back(vertex);
      edge = Triangulation::get_next(edge);
      while (is_inside_[triangulation_.get_twin(edge) / 3])
        edge = Triangulation::get_next(triangulation_.get_twin(edge));
    }
  }

  /// Omits the points at which noding divided long edges, and starts the ring at its least vertex.
  void add_ring(std::span<const uint32_t> vertices, Polygon& polygon) const {
    std::vector<Point2> ring;
    for (const uint32_t vertex : vertices) {
      const Point2& point = graph_.vertices[vertex];
      if (degrees_[vertex] > 2 || std::ranges::binary_search(input_vertices_, point)) ring.push_back(point);
    }
    const double size = measure_ring(ring);
    if (size == 0) return;
    std::ranges::rotate(ring, std::ranges::min_element(ring));
    if (size < 0) {
      polygon.holes.push_back(std::move(ring));
    } else if (size > measure_ring(polygon.shell)) {
      polygon.shell = std::move(ring);
    }
  }

  const PlanarGraph& graph_;
  /// Sorted.
  std::vector<Point2> input_vertices_;
  Triangulation triangulation_;
  std::vector<uint32_t> degrees_;
  std::vector<bool> is_inside_;
  std::vector<bool> is_traced_;
  /// For each vertex, its index in the boundary that is being traced.
  std::vector<uint32_t> ring_positions_;
};

Area overlay_polygons(std::span<const Polygon> first, std::span<const Polygon> second, bool is_intersection) {
  Coverage coverage;
  std::vector<Segment> segments;
  coverage.add_operand(first, 0, segments);
  coverage.add_operand(second, 1, segments);
  std::erase_if(segments, [](const Segment& segment) { return segment.start == segment.end; });
  ThreadPool pool(segments.size() < kMinParallelSegmentCount ? 1 : get_core_count());

  if (segments.empty()) return {};
  std::vector<Point2> input_vertices;
  for (const Segment& segment : segments) input_vertices.push_back(segment.start);
  std::ranges::sort(input_vertices);
  const PlanarGraph graph = node_segments(segments, pool);
  Overlay overlay(graph, std::move(input_vertices));
  overlay.mark_triangles(coverage, is_intersection);
  return overlay.trace_polygons();
}

}  // namespace

Area unite_polygons(std::span<const Polygon> polygons) {
  return overlay_polygons(polygons, {}, false);
}

Area intersect_areas(const Area& first, const Area& second) {
  return overlay_polygons(first, second, true);
}

Area subtract_areas(const Area& minuend, const Area& subtrahend) {
  return overlay_polygons(minuend, subtrahend, false);
}

}  // namespace throng
