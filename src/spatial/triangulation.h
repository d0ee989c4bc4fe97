#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"
#include "spatial/geometry.h"

namespace throng {

/// A constrained Delaunay triangulation with exact predicates. Triangle t has the counter-clockwise
/// half-edges 3t, 3t + 1 and 3t + 2. Four corners of an enclosing box follow the given vertices.
class Triangulation {
 public:
  /// `vertices` are distinct; construction is fast when consecutive ones are close.
  explicit Triangulation(std::vector<Point2> vertices);

  /// Makes `from`-`to` an edge, whose half-edges get the labels 2 * `constraint` (from `from`) and
  /// 2 * `constraint` + 1. It must not cross another constraint, nor pass through a vertex.
  void insert_constraint(uint32_t from, uint32_t to, uint32_t constraint);

  /// Splits each triangle whose circumradius exceeds `max_radius_mm`, if it is thin or the radius exceeds 2
  /// km. New vertices are far from any constraint. `regions` has a value for each triangle and is extended;
  /// triangles with kNoIndex are left alone.
  void refine_triangles(double max_radius_mm, std::vector<uint32_t>& regions);

  static uint32_t get_next(uint32_t edge) { return edge % 3 == 2 ? edge - 2 : edge + 1; }
  static uint32_t get_previous(uint32_t edge) { return edge % 3 == 0 ? edge + 2 : edge - 1; }

  uint32_t get_edge_count() const { return edges_.size(); }
  uint32_t get_origin(uint32_t edge) const { return edges_[edge].origin; }
  const Point2& get_start(uint32_t edge) const { return vertices_[edges_[edge].origin]; }
  const Point2& get_end(uint32_t edge) const { return get_start(get_next(edge)); }

  void prefetch_edge(uint32_t edge) const { __builtin_prefetch(&edges_[edge]); }

  /// kNoIndex on the enclosing box.
  uint32_t get_twin(uint32_t edge) const { return edges_[edge].twin; }

  /// kNoIndex unless the edge is a constraint.
  uint32_t get_label(uint32_t edge) const { return edges_[edge].label; }

  /// A triangle outside all constraints.
  uint32_t get_outer_triangle() const { return vertex_edges_[first_corner_] / 3; }

 private:
  struct HalfEdge {
    uint32_t origin = 0;
    uint32_t twin = kNoIndex;
    uint32_t label = kNoIndex;
  };

  /// A half-edge of the triangle that contains `point`, or kNoIndex when constraints block the walk to it.
  uint32_t walk_to_point(uint32_t edge, const Point2& point) const;
  void split_triangle(uint32_t edge, uint32_t vertex);
  void attach_edge(uint32_t edge, uint32_t origin, const HalfEdge& source);
  void flip_edge(uint32_t edge);
  /// Flips until the pending edges are locally Delaunay; edges at `new_vertex` are known to be.
  void restore_delaunay(uint32_t new_vertex);
  /// A half-edge between the two vertices, in either direction, or kNoIndex.
  uint32_t find_edge(uint32_t first, uint32_t second) const;
  std::vector<std::pair<uint32_t, uint32_t>> list_crossed_edges(uint32_t from, uint32_t to) const;
  bool insert_circumcenter(uint32_t triangle, double max_radius_mm);

  std::vector<Point2> vertices_;
  uint32_t first_corner_ = 0;
  std::vector<HalfEdge> edges_;
  /// A half-edge that starts at each vertex.
  std::vector<uint32_t> vertex_edges_;
  std::vector<uint32_t> pending_edges_;
};

}  // namespace throng
