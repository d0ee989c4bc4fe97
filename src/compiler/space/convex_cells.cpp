#include "compiler/space/convex_cells.h"

#include <utility>

#include "base/parallel.h"
#include "compiler/disjoint_sets.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"
#include "spatial/triangulation.h"

namespace throng {
namespace {

constexpr uint32_t kMaxCellEdgeCount = 12;
/// Merging stops at this side of a cell's bounding box, or in open space at a multiple of the removed edge.
constexpr double kMaxCellSideMm = 48000;
constexpr double kMaxSideToEdgeRatio = 1.25;

/// The region of each triangle, or kNoIndex.
std::vector<uint32_t> fill_regions(const Triangulation& triangulation, const Outline& outline) {
  std::vector<uint32_t> regions(triangulation.get_edge_count() / 3, kNoIndex);
  std::vector<uint32_t> stack;
  for (uint32_t seed = 0; seed < triangulation.get_edge_count(); ++seed) {
    const uint32_t label = triangulation.get_label(seed);
    if (label == kNoIndex) continue;
    const uint32_t region = outline.edges[label / 2].regions[label % 2];
    if (region != kNoIndex) stack.push_back(seed / 3);
    while (!stack.empty()) {
      const uint32_t triangle = stack.back();
      stack.pop_back();
      if (std::exchange(regions[triangle], region) != kNoIndex) continue;
      for (uint32_t edge = 3 * triangle; edge < 3 * triangle + 3; ++edge) {
        if (triangulation.get_label(edge) == kNoIndex) stack.push_back(triangulation.get_twin(edge) / 3);
      }
    }
  }
  return regions;
}

enum class VertexKind : uint8_t { kFree, kWall, kProtrudingWall };

std::vector<VertexKind> classify_vertices(const Outline& outline) {
  std::vector<VertexKind> kinds(outline.vertices.size(), VertexKind::kFree);
  std::vector<uint32_t> predecessors(outline.vertices.size(), kNoIndex);
  for (const Outline::Edge& edge : outline.edges) {
    if (!edge.is_wall()) continue;
    kinds[edge.from] = kinds[edge.to] = VertexKind::kProtrudingWall;
    predecessors[edge.to] = edge.from;
  }
  for (const Outline::Edge& edge : outline.edges) {
    if (edge.is_wall() && predecessors[edge.from] != kNoIndex &&
        compute_orientation(outline.vertices[predecessors[edge.from]], outline.vertices[edge.from],
                            outline.vertices[edge.to]) >= 0) {
      kinds[edge.from] = VertexKind::kWall;
    }
  }
  return kinds;
}

/// Removes edges between triangles, longest first, while the polygons stay convex (Hertel and Mehlhorn).
class CellMerger {
 public:
  CellMerger(const Triangulation& triangulation, const Outline& outline, std::vector<uint32_t> regions)
      : triangulation_(triangulation),
        outline_(outline),
        regions_(std::move(regions)),
        links_(triangulation.get_edge_count()),
        polygons_(regions_.size()),
        sets_(regions_.size()) {
    for (uint32_t edge = 0; edge < links_.size(); ++edge) {
      links_[edge] = {Triangulation::get_previous(edge), Triangulation::get_next(edge)};
      polygons_[edge / 3].box.add_point(triangulation.get_start(edge));
      polygons_[edge / 3].any_edge = edge;
    }
  }

  void merge_triangles(ThreadPool& pool) {
    const std::vector<VertexKind> kinds = classify_vertices(outline_);
    auto keys = collect_in_parallel<uint64_t>(pool, links_.size(), [&](uint32_t edge, auto& output) {
      const uint32_t twin = triangulation_.get_twin(edge);
      if (regions_[edge / 3] == kNoIndex || twin < edge || triangulation_.get_label(edge) != kNoIndex) return;
      const auto length = static_cast<uint32_t>(measure_edge(edge));
      const auto [first, second] =
          std::minmax({triangulation_.get_origin(edge), triangulation_.get_origin(twin)});
      const bool is_narrow_passage = length < kNarrowPassageMm && second < kinds.size() &&
                                     std::min(kinds[first], kinds[second]) != VertexKind::kFree &&
                                     std::max(kinds[first], kinds[second]) == VertexKind::kProtrudingWall;
      if (!is_narrow_passage) output.push_back(uint64_t{~length} << 32 | edge);
    });
    sort_in_parallel(pool, keys);
    constexpr size_t kBatchSize = 64;
    for (size_t first = 0; first < keys.size(); first += kBatchSize)
      try_remove_edges(std::span(keys).subspan(first, std::min(kBatchSize, keys.size() - first)));
  }

  SurfaceCells list_cells(ThreadPool& pool) {
    std::vector<uint32_t> roots;
    std::vector<Point2> centers;
    for (uint32_t triangle = 0; triangle < regions_.size(); ++triangle) {
      if (regions_[triangle] == kNoIndex || sets_.find_root(triangle) != triangle) continue;
      roots.push_back(triangle);
      centers.push_back(get_box_center(polygons_[triangle].box));
    }
    SurfaceCells result{.area_sets = outline_.area_sets};
    std::vector<uint32_t> half_edges;
    // For each remaining half-edge, its cell and its index in the result.
    std::vector<std::pair<uint32_t, uint32_t>> indices(links_.size(), {kNoIndex, kNoIndex});
    for (const uint32_t rank : sort_along_curve(centers, pool)) {
      const Polygon& polygon = polygons_[roots[rank]];
      const auto first_edge = static_cast<uint32_t>(half_edges.size());
      for (uint32_t count = 0, edge = polygon.any_edge; count < polygon.edge_count; ++count) {
        indices[edge] = {result.cells.size(), half_edges.size()};
        half_edges.push_back(std::exchange(edge, links_[edge].next));
      }
      result.cells.push_back({first_edge, polygon.edge_count, 0, regions_[roots[rank]]});
    }
    result.edges.reserve(half_edges.size());
    for (const uint32_t edge : half_edges) {
      const auto [neighbor_cell, twin_edge] = indices[triangulation_.get_twin(edge)];
      const uint32_t label = triangulation_.get_label(edge);
      if (label != kNoIndex && outline_.edges[label / 2].is_mouth)
        result.mouth_edges.push_back(result.edges.size());
      result.edges.push_back(
          {triangulation_.get_start(edge), triangulation_.get_end(edge), neighbor_cell, twin_edge});
    }
    return result;
  }

 private:
  struct Link {
    uint32_t previous = 0;
    uint32_t next = 0;
  };
  struct Polygon {
    Box2 box;
    uint32_t edge_count = 3;
    uint32_t any_edge = 0;
  };

  double measure_edge(uint32_t edge) const {
    return compute_distance(triangulation_.get_start(edge), triangulation_.get_end(edge));
  }

  /// Calls try_remove_edge for each of the few `keys`. They are far apart, so it first prefetches what that
  /// reads; each loop needs only what the earlier ones have requested.
  void try_remove_edges(std::span<const uint64_t> keys) {
    std::vector<uint32_t> sides(keys.begin(), keys.end());
    for (const uint64_t key : keys) sides.push_back(triangulation_.get_twin(static_cast<uint32_t>(key)));
    for (const uint32_t edge : sides) {
      triangulation_.prefetch_edge(edge);
      __builtin_prefetch(&links_[edge]);
      __builtin_prefetch(&sets_.get_parent(edge / 3));
    }
    for (const uint32_t edge : sides) {
      for (const uint32_t neighbor : {links_[edge].previous, links_[edge].next}) {
        triangulation_.prefetch_edge(neighbor);
        __builtin_prefetch(&links_[neighbor]);
      }
      __builtin_prefetch(&polygons_[sets_.get_parent(edge / 3)]);
      __builtin_prefetch(&sets_.get_parent(sets_.get_parent(edge / 3)));
    }
    for (const uint32_t edge : sides) {
      __builtin_prefetch(&triangulation_.get_start(edge));
      __builtin_prefetch(&triangulation_.get_start(links_[edge].previous));
      __builtin_prefetch(&triangulation_.get_end(links_[edge].next));
    }
    for (const uint64_t key : keys) try_remove_edge(static_cast<uint32_t>(key));
  }

  /// Whether the corner at the start of `edge` stays convex without the edge.
  bool is_convex_without(uint32_t edge, uint32_t twin) const {
    const Point2& before = triangulation_.get_start(links_[edge].previous);
    const Point2& corner = triangulation_.get_start(edge);
    const Point2& after = triangulation_.get_end(links_[twin].next);
    const int64_t turn = compute_orientation(before, corner, after);
    return turn > 0 || (turn == 0 && compute_dot(corner, before, after) < 0);
  }

  void try_remove_edge(uint32_t edge) {
    const uint32_t twin = triangulation_.get_twin(edge);
    if (!is_convex_without(edge, twin) || !is_convex_without(twin, edge)) return;
    Polygon merged = polygons_[sets_.find_root(edge / 3)];
    const Polygon& other = polygons_[sets_.find_root(twin / 3)];
    merged.box.add_box(other.box);
    merged.edge_count += other.edge_count - 2;
    merged.any_edge = links_[edge].next;
    const int32_t side = std::max(merged.box.max.x - merged.box.min.x, merged.box.max.y - merged.box.min.y);
    if (merged.edge_count > kMaxCellEdgeCount ||
        side > std::max(kMaxCellSideMm, kMaxSideToEdgeRatio * measure_edge(edge))) {
      return;
    }
    polygons_[sets_.unite_sets(edge / 3, twin / 3)] = merged;
    for (const auto& [first, second] : {std::pair(edge, twin), std::pair(twin, edge)}) {
      links_[links_[first].previous].next = links_[second].next;
      links_[links_[second].next].previous = links_[first].previous;
    }
  }

  const Triangulation& triangulation_;
  const Outline& outline_;
  std::vector<uint32_t> regions_;
  std::vector<Link> links_;
  /// Valid for the root triangle of each set.
  std::vector<Polygon> polygons_;
  DisjointSets sets_;
};

}  // namespace

SurfaceCells build_convex_cells(const Outline& outline, ThreadPool& pool) {
  Triangulation triangulation(outline.vertices);
  for (uint32_t index = 0; index < outline.edges.size(); ++index) {
    triangulation.insert_constraint(outline.edges[index].from, outline.edges[index].to, index);
  }
  std::vector<uint32_t> regions = fill_regions(triangulation, outline);
  triangulation.refine_triangles(kMaxConstraintLengthMm, regions);
  CellMerger merger(triangulation, outline, std::move(regions));
  merger.merge_triangles(pool);
  return merger.list_cells(pool);
}

}  // namespace throng
