#include "spatial/noding.h"

#include "base/parallel.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Just above the square root of 2, the most by which rounding separates a point from a segment it was on.
constexpr double kSnapDistanceMm = 1.45;

/// The distinct `points` and end points of `segments`, along a Hilbert curve.
std::vector<Point2> list_vertices(std::span<const Segment> segments, std::vector<Point2> points,
                                  ThreadPool& pool) {
  for (const Segment& segment : segments) {
    if (points.empty() || points.back() != segment.start) points.push_back(segment.start);
    points.push_back(segment.end);
  }
  sort_in_parallel(pool, points);
  points.erase(std::unique(points.begin(), points.end()), points.end());
  std::vector<Point2> vertices;
  vertices.reserve(points.size());
  for (const uint32_t index : sort_along_curve(points, pool)) vertices.push_back(points[index]);
  return vertices;
}

/// Calls `visit(start, end)` for equal pieces of at most kMaxConstraintLengthMm; the direction of the segment
/// has no effect on the division points.
template <typename Visitor>
void visit_pieces(const Segment& segment, const Visitor& visit) {
  const auto [start, end] = std::minmax(segment.start, segment.end);
  const int piece_count = static_cast<int>(compute_distance(start, end) / (kMaxConstraintLengthMm - 10)) + 1;
  Point2 previous = start;
  for (int piece = 1; piece <= piece_count; ++piece) {
    const Point2 next = interpolate_point(start, end, static_cast<double>(piece) / piece_count);
    visit(previous, next);
    previous = next;
  }
}

class VertexIndex {
 public:
  explicit VertexIndex(std::span<const Point2> vertices)
      : vertices_(vertices),
        nodes_(BoxTree::build_nodes(make_point_boxes(vertices))),
        tree_(nodes_, vertices.size()) {}

  /// The smallest vertex within one grid step of the vertex `point`.
  Point2 find_representative(Point2 point) const {
    tree_.visit_items(Box2{point, point}.get_grown(1), 0, vertices_.size(),
                      [&](uint32_t vertex) { point = std::min(point, vertices_[vertex]); });
    return point;
  }

  /// The vertices within `margin` of the segment's box that satisfy `is_on_path`, from start to end.
  template <typename Predicate>
  std::span<const uint32_t> find_path(const Segment& segment, int32_t margin,
                                      const Predicate& is_on_path) const {
    thread_local std::vector<uint32_t> path;
    path.clear();
    visit_pieces(segment, [&](const Point2& start, const Point2& end) {
      tree_.visit_items(make_segment_box(start, end).get_grown(margin), 0, vertices_.size(),
                        [&](uint32_t vertex) {
                          if (is_on_path(vertices_[vertex])) path.push_back(vertex);
                        });
    });
    const auto [start, end] = std::minmax(segment.start, segment.end);
    const Point2 line[2] = {start, end};
    std::ranges::sort(path, {}, [&](uint32_t vertex) {
      return std::pair(compute_dot(line[0], line[1], vertices_[vertex]), vertex);
    });
    path.erase(std::unique(path.begin(), path.end()), path.end());
    if (segment.start != start) std::ranges::reverse(path);
    return path;
  }

 private:
  std::span<const Point2> vertices_;
  std::vector<Box2> nodes_;
  BoxTree tree_;
};

bool is_near_segment(const Segment& segment, const Point2& point) {
  if (point == segment.start || point == segment.end) return true;
  const auto cross = static_cast<double>(compute_orientation(segment.start, segment.end, point));
  const auto squared_length = static_cast<double>(compute_squared_distance(segment.start, segment.end));
  return cross * cross < kSnapDistanceMm * kSnapDistanceMm * squared_length &&
         compute_dot(segment.start, segment.end, point) > 0 &&
         compute_dot(segment.end, segment.start, point) > 0;
}

/// Whether the segment meets the pixel of the points that round to `center`, which is in the segment's box.
bool meets_pixel(const Segment& segment, const Point2& center) {
  const int64_t dx = segment.end.x - segment.start.x;
  const int64_t dy = segment.end.y - segment.start.y;
  const int64_t cross = 2 * compute_orientation(segment.start, segment.end, center);
  // Of its corners, the half-open pixel contains only the lower left one.
  return std::abs(cross) < std::abs(dx) + std::abs(dy) || cross == dx - dy;
}

/// `numerator` / `denominator`, rounded half up; `denominator` is positive.
int32_t divide_rounding(__int128_t numerator, __int128_t denominator) {
  const __int128_t shifted = 2 * numerator + denominator;
  return static_cast<int32_t>(shifted / (2 * denominator) - (shifted % (2 * denominator) < 0 ? 1 : 0));
}

Point2 round_intersection(const Segment& first, const Segment& second) {
  const __int128_t start_weight = std::abs(compute_orientation(second.start, second.end, first.end));
  const __int128_t end_weight = std::abs(compute_orientation(second.start, second.end, first.start));
  return {
      divide_rounding(start_weight * first.start.x + end_weight * first.end.x, start_weight + end_weight),
      divide_rounding(start_weight * first.start.y + end_weight * first.end.y, start_weight + end_weight)};
}

std::vector<Point2> find_crossings(std::span<const Segment> segments, ThreadPool& pool) {
  const std::vector<Box2> boxes = make_segment_boxes(segments);
  const BoxIndex index(boxes, pool);
  return collect_in_parallel<Point2>(pool, segments.size(), [&](size_t rank, auto& output) {
    const uint32_t first_index = index.get_curve_order()[rank];
    const Segment& first = segments[first_index];
    index.visit_boxes(boxes[first_index], [&](uint32_t second_index) {
      const Segment& second = segments[second_index];
      if (first_index < second_index && separates_points(first.start, first.end, second.start, second.end) &&
          separates_points(second.start, second.end, first.start, first.end)) {
        output.push_back(round_intersection(first, second));
      }
    });
  });
}

}  // namespace

std::vector<Box2> make_segment_boxes(std::span<const Segment> segments) {
  std::vector<Box2> boxes;
  boxes.reserve(segments.size());
  for (const Segment& segment : segments) boxes.push_back(make_segment_box(segment.start, segment.end));
  return boxes;
}

std::vector<Segment> snap_segments(std::vector<Segment> segments, std::span<const Point2> extra_vertices,
                                   ThreadPool& pool) {
  std::vector<Point2> vertices =
      list_vertices(segments, {extra_vertices.begin(), extra_vertices.end()}, pool);
  const VertexIndex original_index(vertices);
  segments = collect_in_parallel<Segment>(pool, segments.size(), [&](size_t item, auto& output) {
    const Segment merged{original_index.find_representative(segments[item].start),
                         original_index.find_representative(segments[item].end), segments[item].tag};
    if (merged.start != merged.end) output.push_back(merged);
  });
  auto merged_vertices = collect_in_parallel<Point2>(pool, vertices.size(), [&](size_t item, auto& output) {
    output.push_back(original_index.find_representative(vertices[item]));
  });
  const VertexIndex index(merged_vertices);
  return collect_in_parallel<Segment>(pool, segments.size(), [&](size_t item, auto& output) {
    const Segment& segment = segments[item];
    const auto path =
        index.find_path(segment, 2, [&](const Point2& point) { return is_near_segment(segment, point); });
    for (size_t step = 1; step < path.size(); ++step) {
      const Segment piece{merged_vertices[path[step - 1]], merged_vertices[path[step]], segment.tag};
      if (piece.start != piece.end) output.push_back(piece);
    }
  });
}

PlanarGraph node_segments(std::span<const Segment> segments, ThreadPool& pool) {
  const auto pieces = collect_in_parallel<Segment>(pool, segments.size(), [&](size_t item, auto& output) {
    visit_pieces(segments[item], [&](const Point2& start, const Point2& end) {
      if (start != end) output.push_back({start, end, segments[item].tag});
    });
  });
  PlanarGraph graph;
  graph.vertices = list_vertices(pieces, find_crossings(pieces, pool), pool);
  const VertexIndex index(graph.vertices);
  graph.fragments =
      collect_in_parallel<PlanarGraph::Fragment>(pool, pieces.size(), [&](size_t item, auto& output) {
        const Segment& piece = pieces[item];
        const auto path =
            index.find_path(piece, 0, [&](const Point2& point) { return meets_pixel(piece, point); });
        for (size_t step = 1; step < path.size(); ++step) {
          output.push_back(
              {std::min(path[step - 1], path[step]), std::max(path[step - 1], path[step]), piece.tag});
        }
      });
  sort_in_parallel(pool, graph.fragments);
  return graph;
}

}  // namespace throng
