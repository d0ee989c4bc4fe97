#pragma once

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "compiler/index_sets.h"
#include "spatial/noding.h"
#include "world/closures.h"
#include "world/mesh.h"

namespace throng {

/// The arrays of a Mesh.
struct MeshArrays {
  std::vector<Surface> surfaces;
  std::vector<Cell> cells;
  std::vector<Edge> edges;
  std::vector<Box2> cell_tree_nodes;
  IndexSets area_sets;

  Mesh get_view() const;
};

/// `constraints` is empty, or has for each level the lines that must be portals. The mesh is well-formed even
/// if errors are reported.
MeshArrays build_mesh(const Scenario& scenario, const ClosableLayout& closables,
                      std::span<const std::vector<Segment>> constraints, CompileErrors& errors,
                      ThreadPool& pool);

/// Adds the sections that view_mesh reads.
void add_mesh_sections(MeshArrays arrays, WorldFileWriter& writer);

}  // namespace throng
