#pragma once

#include <cstdint>
#include <vector>

#include "compiler/space/outline.h"
#include "world/mesh.h"

namespace throng {

/// A passage narrower than this has a portal across its narrowest point, so that routing sees its width.
/// The widest body fits through any other.
inline constexpr int32_t kNarrowPassageMm = 1100;

/// The cells of one surface. Cell, edge and area set indices are local to it.
struct SurfaceCells {
  std::vector<Cell> cells;
  std::vector<Edge> edges;
  /// The edges on the end of a connector; they are walls until the surfaces are stitched.
  std::vector<uint32_t> mouth_edges;
  std::vector<std::vector<uint32_t>> area_sets;
};

/// Triangulates the walkable regions of `outline`, and merges the triangles into convex cells.
SurfaceCells build_convex_cells(const Outline& outline, ThreadPool& pool);

}  // namespace throng
