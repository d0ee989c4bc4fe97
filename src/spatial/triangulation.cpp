#include "spatial/triangulation.h"

#include "base/error.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Whether `point` is strictly inside the circle through the counter-clockwise `a`, `b` and `c`.
bool is_in_circle(const Point2& a, const Point2& b, const Point2& c, const Point2& point) {
  return __int128_t{compute_squared_distance(point, a)} * compute_orientation(point, b, c) +
             __int128_t{compute_squared_distance(point, b)} * compute_orientation(point, c, a) +
             __int128_t{compute_squared_distance(point, c)} * compute_orientation(point, a, b) >
         0;
}

}  // namespace

Triangulation::Triangulation(std::vector<Point2> vertices)
    : vertices_(std::move(vertices)), first_corner_(vertices_.size()) {
  Box2 box;
  for (const Point2& vertex : vertices_) box.add_point(vertex);
  box = (vertices_.empty() ? Box2{{}, {}} : box).get_grown(kMillimetresPerMetre);
  vertices_.insert(vertices_.end(), {box.min, {box.max.x, box.min.y}, box.max, {box.min.x, box.max.y}});
  const uint32_t corner = first_corner_;
  edges_.reserve(6 * vertices_.size());
  edges_.insert(edges_.end(),
                {{corner}, {corner + 1}, {corner + 2, 3}, {corner, 2}, {corner + 2}, {corner + 3}});
  vertex_edges_.resize(first_corner_);
  vertex_edges_.insert(vertex_edges_.end(), {0, 1, 2, 5});

  // Ever denser samples keep the number of flips linear, and each sample's order keeps the walks short.
  constexpr uint32_t kSampleRatio = 8;
  uint32_t first_stride = 1;
  while (first_stride * kSampleRatio < first_corner_) first_stride *= kSampleRatio;
  uint32_t last_vertex = first_corner_;
  for (uint32_t stride = first_stride; stride > 0; stride /= kSampleRatio) {
    for (uint32_t vertex = 0; vertex < first_corner_; vertex += stride) {
      if (stride != first_stride && vertex % (stride * kSampleRatio) == 0) continue;
      split_triangle(walk_to_point(vertex_edges_[last_vertex], vertices_[vertex]), vertex);
      last_vertex = vertex;
    }
  }
}

uint32_t Triangulation::walk_to_point(uint32_t edge, const Point2& point) const {
  // Only constraints can make the walk cycle; it then ends after visiting more triangles than there are.
  uint32_t remaining_sides = 3;
  for (size_t step = 0; step < edges_.size();) {
    if (compute_orientation(get_start(edge), get_end(edge), point) >= 0) {
      if (--remaining_sides == 0) return edge;
    } else {
      if (get_label(edge) != kNoIndex || get_twin(edge) == kNoIndex) break;
      edge = get_twin(edge);
      remaining_sides = 2;
      ++step;
    }
    edge = get_next(edge);
  }
  return kNoIndex;
}

void Triangulation::attach_edge(uint32_t edge, uint32_t origin, const HalfEdge& source) {
  edges_[edge] = {origin, source.twin, source.label};
  if (source.twin != kNoIndex) edges_[source.twin].twin = edge;
  vertex_edges_[origin] = edge;
}

// A vertex on an edge makes one triangle degenerate; the first flip removes it.
void Triangulation::split_triangle(uint32_t edge, uint32_t vertex) {
  const uint32_t base = edge - edge % 3;
  const uint32_t bases[3] = {base, get_edge_count(), get_edge_count() + 3};
  const HalfEdge sides[3] = {edges_[base], edges_[base + 1], edges_[base + 2]};
  edges_.resize(edges_.size() + 6);
  for (int side = 0; side < 3; ++side) {
    attach_edge(bases[side], sides[side].origin, sides[side]);
    edges_[bases[side] + 1] = {sides[(side + 1) % 3].origin, bases[(side + 1) % 3] + 2};
    edges_[bases[side] + 2] = {vertex, bases[(side + 2) % 3] + 1};
    pending_edges_.push_back(bases[side]);
  }
  vertex_edges_[vertex] = base + 2;
  restore_delaunay(vertex);
}

// Afterwards `edge` and its former twin are outer sides, and the edges before them are the new diagonal.
void Triangulation::flip_edge(uint32_t edge) {
  const uint32_t twin = get_twin(edge);
  const uint32_t before = get_previous(edge);
  const uint32_t before_twin = get_previous(twin);
  const HalfEdge moved = edges_[before];
  const HalfEdge moved_twin = edges_[before_twin];
  vertex_edges_[get_origin(edge)] = get_next(twin);
  vertex_edges_[get_origin(twin)] = get_next(edge);
  attach_edge(edge, moved_twin.origin, moved_twin);
  attach_edge(twin, moved.origin, moved);
  edges_[before] = {moved.origin, before_twin};
  edges_[before_twin] = {moved_twin.origin, before};
}

void Triangulation::restore_delaunay(uint32_t new_vertex) {
  while (!pending_edges_.empty()) {
    const uint32_t edge = pending_edges_.back();
    pending_edges_.pop_back();
    const uint32_t twin = get_twin(edge);
    if (twin == kNoIndex || get_label(edge) != kNoIndex ||
        !is_in_circle(get_start(edge), get_end(edge), get_start(get_previous(edge)),
                      get_start(get_previous(twin)))) {
      continue;
    }
    flip_edge(edge);
    pending_edges_.push_back(edge);
    pending_edges_.push_back(get_next(twin));
    if (get_origin(twin) != new_vertex) pending_edges_.insert(pending_edges_.end(), {twin, get_next(edge)});
  }
}

uint32_t Triangulation::find_edge(uint32_t first, uint32_t second) const {
  // The triangles around a corner do not form a cycle.
  if (first >= first_corner_) std::swap(first, second);
  uint32_t edge = vertex_edges_[first];
  do {
    if (get_origin(get_next(edge)) == second) return edge;
    edge = get_twin(get_previous(edge));
  } while (edge != vertex_edges_[first]);
  return kNoIndex;
}

std::vector<std::pair<uint32_t, uint32_t>> Triangulation::list_crossed_edges(uint32_t from,
                                                                             uint32_t to) const {
  const auto get_side = [&](const Point2& point) {
    return compute_orientation(vertices_[from], vertices_[to], point);
  };
  uint32_t edge = vertex_edges_[from];
  while (get_side(get_end(edge)) >= 0 || get_side(get_start(get_previous(edge))) <= 0) {
    edge = get_twin(get_previous(edge));
    THRONG_CHECK(edge != vertex_edges_[from]);
  }
  // Each crossed half-edge runs from the right of the constraint to its left.
  std::vector<std::pair<uint32_t, uint32_t>> crossed_edges;
  for (edge = get_next(edge);;) {
    THRONG_CHECK(get_label(edge) == kNoIndex);
    crossed_edges.emplace_back(get_origin(edge), get_origin(get_next(edge)));
    const uint32_t apex_edge = get_previous(get_twin(edge));
    if (get_origin(apex_edge) == to) return crossed_edges;
    const int64_t side = get_side(get_start(apex_edge));
    THRONG_CHECK(side != 0);
    edge = side < 0 ? apex_edge : get_previous(apex_edge);
  }
}

void Triangulation::insert_constraint(uint32_t from, uint32_t to, uint32_t constraint) {
  std::vector<std::pair<uint32_t, uint32_t>> new_edges;
  uint32_t edge = find_edge(from, to);
  if (edge == kNoIndex) {
    // Among the crossed edges, there is always one whose two triangles form a convex quadrilateral.
    std::vector<std::pair<uint32_t, uint32_t>> queue = list_crossed_edges(from, to);
    for (size_t head = 0; head < queue.size(); ++head) {
      const uint32_t crossed = find_edge(queue[head].first, queue[head].second);
      const uint32_t left = get_origin(get_previous(crossed));
      const uint32_t right = get_origin(get_previous(get_twin(crossed)));
      if (!separates_points(vertices_[left], vertices_[right], get_start(crossed), get_end(crossed))) {
        queue.push_back(std::pair(queue[head]));
        continue;
      }
      flip_edge(crossed);
      const bool is_crossed =
          separates_points(vertices_[from], vertices_[to], vertices_[left], vertices_[right]);
      (is_crossed ? queue : new_edges).emplace_back(left, right);
    }
    edge = find_edge(from, to);
  }
  edges_[edge].label = 2 * constraint;
  edges_[get_twin(edge)].label = 2 * constraint + 1;
  for (const auto& [first, second] : new_edges) {
    const uint32_t new_edge = find_edge(first, second);
    for (const uint32_t side : {new_edge, get_twin(new_edge)}) {
      pending_edges_.insert(pending_edges_.end(), {side, get_next(side), get_previous(side)});
    }
  }
  restore_delaunay(kNoIndex);
}

bool Triangulation::insert_circumcenter(uint32_t triangle, double max_radius_mm) {
  // Refinement to a ratio of at least 1 between circumradius and shortest edge terminates.
  constexpr double kMaxRadiusToEdgeRatio = 1.1;
  constexpr double kMaxOpenRadiusMm = 2e6;
  const Point2 a = get_start(3 * triangle);
  const Point2 b = get_start(3 * triangle + 1);
  const Point2 c = get_start(3 * triangle + 2);
  const auto ab = static_cast<double>(compute_squared_distance(a, b));
  const auto ac = static_cast<double>(compute_squared_distance(a, c));
  const auto bc = static_cast<double>(compute_squared_distance(b, c));
  const double scale = 0.5 / static_cast<double>(compute_orientation(a, b, c));
  const double dx = ((c.y - a.y) * ab - (b.y - a.y) * ac) * scale;
  const double dy = ((b.x - a.x) * ac - (c.x - a.x) * ab) * scale;
  const double radius = std::sqrt(dx * dx + dy * dy);
  const double shape_limit = kMaxRadiusToEdgeRatio * std::sqrt(std::min({ab, ac, bc}));
  if (radius <= std::clamp(shape_limit, max_radius_mm, kMaxOpenRadiusMm) ||
      std::max(std::abs(a.x + dx), std::abs(a.y + dy)) > kMaxCoordinateMm) {
    return false;
  }
  const Point2 center = round_to_point(a.x + dx, a.y + dy);
  const uint32_t edge = walk_to_point(3 * triangle, center);
  if (edge == kNoIndex) return false;
  for (const uint32_t side : {edge, get_next(edge), get_previous(edge)}) {
    const Point2 nearest = get_label(side) == kNoIndex
                               ? get_start(side)
                               : find_nearest_point(get_start(side), get_end(side), center);
    if (compute_distance(nearest, center) < max_radius_mm / 2) return false;
  }
  vertices_.push_back(center);
  vertex_edges_.emplace_back();
  split_triangle(edge, vertices_.size() - 1);
  return true;
}

void Triangulation::refine_triangles(double max_radius_mm, std::vector<uint32_t>& regions) {
  std::vector<uint32_t> triangles(regions.size());
  for (uint32_t triangle = 0; triangle < triangles.size(); ++triangle) triangles[triangle] = triangle;
  for (size_t head = 0; head < triangles.size(); ++head) {
    const uint32_t region = regions[triangles[head]];
    if (region == kNoIndex || !insert_circumcenter(triangles[head], max_radius_mm)) continue;
    regions.resize(regions.size() + 2, region);
    uint32_t edge = vertex_edges_.back();
    do {
      triangles.push_back(edge / 3);
      edge = get_twin(get_previous(edge));
    } while (edge != vertex_edges_.back());
  }
}

}  // namespace throng
