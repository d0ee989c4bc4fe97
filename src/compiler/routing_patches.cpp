#include "compiler/routing_patches.h"

#include <algorithm>

#include "base/parallel.h"
#include "compiler/disjoint_sets.h"
#include "routing/mesh_walk.h"
#include "routing/route_graph.h"

namespace throng {
namespace {

/// Bounds on a patch of a level (journal/routing.md). A single cell may exceed them.
constexpr uint32_t kMaxPatchEdgeCount = 160;
constexpr int32_t kMaxPatchExtentMm = 2000000;
/// A portal up to this long between two sharp corners is a doorway.
constexpr float kMaxDoorwayMm = 3100;
constexpr size_t kCellsPerTask = 4096;

void classify_portal(const World& world, CellEdge side, MeshPartition& partition) {
  const Mesh& mesh = world.get_mesh();
  const Edge& edge = mesh.edges[side.edge];
  const uint32_t surface = mesh.cells[side.cell].surface;
  const bool is_surface_change = surface != mesh.cells[edge.neighbor_cell].surface;
  if (!is_surface_change && mesh.surfaces[surface].kind != Surface::Kind::kLevel) return;
  bool is_barrier = is_surface_change || edge.door != kNoIndex || mesh.edges[edge.twin_edge].door != kNoIndex;
  const float length_mm = compute_length(compute_offset(edge.start, edge.end));
  if (length_mm <= kMaxDoorwayMm) {
    const CellEdge start_wall = find_outgoing_wall(mesh, side);
    const CellEdge end_wall = find_outgoing_wall(mesh, get_twin_edge(mesh, side));
    if (start_wall.edge != kNoIndex && end_wall.edge != kNoIndex) {
      const auto gap_mm = static_cast<uint16_t>(length_mm);
      partition.gaps_mm[side.edge] = gap_mm;
      is_barrier = is_barrier || gap_mm < compute_min_gap_mm(world.get_header().max_radius_mm) ||
                   (measure_wall_corner(mesh, start_wall).is_sharp() &&
                    measure_wall_corner(mesh, end_wall).is_sharp());
    }
  }
  partition.is_barrier[side.edge] = is_barrier ? 1 : 0;
}

struct CellLink {
  /// Negated, so that the longest is first.
  float length_mm = 0;
  uint32_t cell = 0;
  uint32_t other_cell = 0;

  auto operator<=>(const CellLink&) const = default;
};

/// Merges cells across the longest portals first, so that patches meet at short gates, which need few ports.
std::vector<uint32_t> merge_cells(const Mesh& mesh, std::vector<CellLink> links, ThreadPool& pool) {
  sort_in_parallel(pool, links);
  DisjointSets patches(mesh.cells.size());
  std::vector<uint32_t> edge_counts;
  std::vector<Box2> boxes;
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    edge_counts.push_back(mesh.cells[cell].edge_count);
    boxes.push_back(mesh.cell_tree.get_item_box(cell));
  }
  for (const CellLink& link : links) {
    const auto [low, high] = std::minmax({patches.find_root(link.cell), patches.find_root(link.other_cell)});
    Box2 box = boxes[low];
    box.add_box(boxes[high]);
    const uint32_t edge_count = edge_counts[low] + edge_counts[high];
    const bool is_small = edge_count <= kMaxPatchEdgeCount &&
                          std::max(box.max.x - box.min.x, box.max.y - box.min.y) <= kMaxPatchExtentMm;
    // A connector is one patch, so that each of its gates is at one of its ends.
    if (low == high || (!is_small && mesh.surfaces[mesh.cells[low].surface].kind == Surface::Kind::kLevel))
      continue;
    patches.unite_sets(low, high);
    edge_counts[low] = edge_count;
    boxes[low] = box;
  }
  return patches.number_sets();
}

}  // namespace

bool is_exit_cell(const World& world, uint32_t cell) {
  return std::ranges::any_of(world.get_mesh().get_areas(cell),
                             [&](uint32_t area) { return area < world.get_closables().exit_count; });
}

MeshPartition partition_mesh(const World& world, ThreadPool& pool) {
  const Mesh& mesh = world.get_mesh();
  const auto visit_portals = [&](size_t first_cell, size_t end_cell, auto&& visit) {
    for (uint32_t cell = first_cell; cell < std::min(end_cell, mesh.cells.size()); ++cell) {
      const Cell& record = mesh.cells[cell];
      for (uint32_t edge = record.first_edge; edge < record.first_edge + record.edge_count; ++edge) {
        if (!mesh.edges[edge].is_wall()) visit(CellEdge{cell, edge});
      }
    }
  };
  MeshPartition partition;
  partition.is_barrier.resize(mesh.edges.size());
  partition.gaps_mm.resize(mesh.edges.size(), Port::kUnlimitedGap);
  pool.run_loop(mesh.cells.size() / kCellsPerTask + 1, [&](size_t task, size_t) {
    visit_portals(task * kCellsPerTask, (task + 1) * kCellsPerTask,
                  [&](CellEdge side) { classify_portal(world, side, partition); });
  });

  DisjointSets rooms(mesh.cells.size());
  std::vector<CellLink> links;
  visit_portals(0, mesh.cells.size(), [&](CellEdge side) {
    const Edge& edge = mesh.edges[side.edge];
    if (side.cell > edge.neighbor_cell || partition.is_barrier[side.edge] != 0) return;
    if (mesh.cells[side.cell].area_set == mesh.cells[edge.neighbor_cell].area_set) {
      links.push_back({-compute_length(compute_offset(edge.start, edge.end)), side.cell, edge.neighbor_cell});
    } else if (is_exit_cell(world, side.cell) != is_exit_cell(world, edge.neighbor_cell)) {
      return;
    }
    rooms.unite_sets(side.cell, edge.neighbor_cell);
  });
  partition.cell_rooms = rooms.number_sets();
  partition.cell_patches = merge_cells(mesh, std::move(links), pool);
  partition.patch_count = mesh.cells.empty() ? 0 : std::ranges::max(partition.cell_patches) + 1;
  return partition;
}

}  // namespace throng
