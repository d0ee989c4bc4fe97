#include "compiler/routes/routing_patches.h"

#include <algorithm>

#include "base/parallel.h"
#include "compiler/disjoint_sets.h"
#include "routing/carriageway.h"
#include "routing/route_graph.h"
#include "routing/usual_destinations.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// Bounds on a patch of a level (journal/routing.md). A single cell may exceed them.
constexpr uint32_t kMaxPatchEdgeCount = 160;
/// A portal up to this long between two sharp corners is a doorway.
constexpr float kMaxDoorwayMm = 3100;
/// The angles of a cross-section with the walls at its ends exceed 60 degrees.
constexpr float kMaxCrossSectionCosine = 0.5F;
/// The obstacles at those ends have a perimeter of this many times its length, or of kLargePerimeterMm.
constexpr float kMinPerimeterRatio = 3;
constexpr float kLargePerimeterMm = 40000;
constexpr size_t kCellsPerTask = 4096;

struct Resolution {
  int32_t max_patch_extent_mm = 0;
  int32_t max_room_extent_mm = 0;
  float max_cross_section_mm = 0;
};

constexpr Resolution kFineResolution = {128000, 160000, 15000};
/// For a world in which the fine one gives more than kMaxGateSideCount sides of gates, or more than
/// kMaxSolvedCostCount in the costs to all destinations.
constexpr Resolution kCoarseResolution = {2000000, 2500000, kMaxDoorwayMm};
constexpr size_t kMaxGateSideCount = 2000000;
constexpr size_t kMaxSolvedCostCount = size_t{512} << 20;

/// Whether the portal `side` meets `wall`, which starts where it starts, as a cross-section does.
bool is_cross_section_end(const Mesh& mesh, CellEdge side, CellEdge wall) {
  const FloatVector offset = compute_offset(mesh.edges[side.edge].start, mesh.edges[side.edge].end);
  const float length_mm = compute_length(offset);
  const WallCorner corner = measure_wall_corner(mesh, wall);
  const float min_perimeter_mm = std::min(kMinPerimeterRatio * length_mm, kLargePerimeterMm);
  return std::max(compute_dot(offset, corner.outgoing), -compute_dot(offset, corner.incoming)) <
             kMaxCrossSectionCosine * length_mm &&
         measure_perimeter(mesh, wall, min_perimeter_mm) >= min_perimeter_mm;
}

void classify_portal(const World& world, CellEdge side, Resolution resolution, MeshPartition& partition) {
  const Mesh& mesh = world.get_mesh();
  const Edge& edge = mesh.edges[side.edge];
  const uint32_t surface = mesh.cells[side.cell].surface;
  const bool is_surface_change = surface != mesh.cells[edge.neighbor_cell].surface;
  if (!is_surface_change && mesh.surfaces[surface].kind != Surface::Kind::kLevel) return;
  bool is_barrier = is_surface_change || edge.flow_limit_milli != 0 || edge.opposes_door != 0 ||
                    mesh.edges[edge.twin_edge].opposes_door != 0;
  const float length_mm = compute_length(compute_offset(edge.start, edge.end));
  if (length_mm <= resolution.max_cross_section_mm) {
    const CellEdge twin = get_twin_edge(mesh, side);
    const CellEdge start_wall = find_outgoing_wall(mesh, side);
    const CellEdge end_wall = find_outgoing_wall(mesh, twin);
    const bool has_walls = start_wall.edge != kNoIndex && end_wall.edge != kNoIndex;
    if (has_walls && length_mm <= kMaxDoorwayMm) {
      partition.gaps_mm[side.edge] = static_cast<uint16_t>(length_mm);
      is_barrier = is_barrier || (measure_wall_corner(mesh, start_wall).is_sharp() &&
                                  measure_wall_corner(mesh, end_wall).is_sharp());
    }
    const uint32_t max_gap_mm = compute_min_gap_mm(world.get_header().max_radius_mm);
    if (const uint32_t gap_mm = measure_portal_gap(mesh, side, max_gap_mm); gap_mm < max_gap_mm) {
      partition.gaps_mm[side.edge] = static_cast<uint16_t>(gap_mm);
      is_barrier = true;
    }
    if (!is_barrier && has_walls && is_cross_section_end(mesh, side, start_wall) &&
        is_cross_section_end(mesh, twin, end_wall)) {
      partition.is_cross_section[side.edge] = 1;
      is_barrier = true;
    }
  }
  partition.is_barrier[side.edge] = is_barrier ? 1 : 0;
}

/// Whether `cell` is on carriageways, without room for a sidewalk at any of its edges.
bool is_carriageway_cell(const Mesh& mesh, const Carriageways& carriageways, uint32_t cell) {
  constexpr int32_t kMaxVergeMm = 600;
  const uint32_t surface = mesh.cells[cell].surface;
  const auto is_covered = [&](const Point2& point) {
    bool is_near = false;
    carriageways.visit_items(surface, Box2{point, point}.get_grown(kMaxVergeMm),
                             [&](const Carriageway& carriageway) {
                               is_near = is_near || carriageway.measure_depth(point) > -kMaxVergeMm;
                             });
    return is_near;
  };
  // The mitre at the outside of a bend reaches beyond the kerb, but is no sidewalk.
  const auto is_mitre = [&](const Edge& edge) {
    const CellEdge wall = find_outgoing_wall(mesh, {cell, static_cast<uint32_t>(&edge - mesh.edges.data())});
    return wall.edge != kNoIndex && measure_wall_corner(mesh, wall).angle < 3 * kQuarterTurn / 2;
  };
  return std::ranges::all_of(mesh.get_edges(cell), [&](const Edge& edge) {
    return is_covered(interpolate_point(edge.start, edge.end, 0.5)) &&
           (is_covered(edge.start) || is_mitre(edge));
  });
}

struct CellLink {
  /// Negated, so that the longest is first.
  float length_mm = 0;
  uint32_t cell = 0;
  uint32_t other_cell = 0;

  auto operator<=>(const CellLink&) const = default;
};

int32_t measure_box_extent(const Box2& box) {
  return std::max(box.max.x - box.min.x, box.max.y - box.min.y);
}

/// Merges cells across the longest portals first, so that patches meet at short gates, which need few ports.
std::vector<uint32_t> merge_cells(const Mesh& mesh, std::vector<CellLink> links, Resolution resolution,
                                  ThreadPool& pool) {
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
    const bool is_small =
        edge_count <= kMaxPatchEdgeCount && measure_box_extent(box) <= resolution.max_patch_extent_mm;
    // A connector is one patch, so that each of its gates is at one of its ends.
    if (low == high || (!is_small && mesh.surfaces[mesh.cells[low].surface].kind == Surface::Kind::kLevel))
      continue;
    patches.unite_sets(low, high);
    edge_counts[low] = edge_count;
    boxes[low] = box;
  }
  return patches.number_sets();
}

/// Merges the patches at the gates `links` into rooms of up to `max_extent_mm`, and returns the room of each
/// cell. A larger patch is a room by itself. The bound keeps a pedestrian's choice of a passage local
/// (journal/distributed-routes.md).
std::vector<uint32_t> merge_patches(const Mesh& mesh, const MeshPartition& partition,
                                    std::vector<CellLink> links, int32_t max_extent_mm) {
  std::ranges::sort(links);
  // The border of an exit or a zone counts only for the routes that end there, unless it is a barrier.
  std::ranges::stable_partition(links, [&](const CellLink& link) {
    return mesh.cells[link.cell].area_set != mesh.cells[link.other_cell].area_set;
  });
  std::vector<Box2> boxes(partition.patch_count);
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell)
    boxes[partition.cell_patches[cell]].add_box(mesh.cell_tree.get_item_box(cell));
  DisjointSets rooms(partition.patch_count);
  for (const CellLink& link : links) {
    const uint32_t first = rooms.find_root(partition.cell_patches[link.cell]);
    const uint32_t second = rooms.find_root(partition.cell_patches[link.other_cell]);
    Box2 box = boxes[first];
    box.add_box(boxes[second]);
    if (first != second && measure_box_extent(box) <= max_extent_mm)
      boxes[rooms.unite_sets(first, second)] = box;
  }
  const std::vector<uint32_t> patch_rooms = rooms.number_sets();
  std::vector<uint32_t> cell_rooms;
  for (const uint32_t patch : partition.cell_patches) cell_rooms.push_back(patch_rooms[patch]);
  return cell_rooms;
}

MeshPartition partition_at_resolution(const World& world, Resolution resolution, ThreadPool& pool) {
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
  partition.is_cross_section.resize(mesh.edges.size());
  partition.gaps_mm.resize(mesh.edges.size(), Anchor::kUnlimitedGap);
  partition.is_carriageway.resize(mesh.cells.size());
  const Carriageways carriageways(world.get_file());
  pool.run_loop(mesh.cells.size() / kCellsPerTask + 1, [&](size_t task, size_t) {
    for (size_t cell = task * kCellsPerTask; cell < std::min((task + 1) * kCellsPerTask, mesh.cells.size());
         ++cell)
      partition.is_carriageway[cell] = is_carriageway_cell(mesh, carriageways, cell) ? 1 : 0;
    visit_portals(task * kCellsPerTask, (task + 1) * kCellsPerTask,
                  [&](CellEdge side) { classify_portal(world, side, resolution, partition); });
  });

  // The portals that are no barriers and whose two cells satisfy `is_linked`.
  const auto list_links = [&](auto&& is_linked) {
    std::vector<CellLink> links;
    visit_portals(0, mesh.cells.size(), [&](CellEdge side) {
      const Edge& edge = mesh.edges[side.edge];
      if (side.cell < edge.neighbor_cell && partition.is_barrier[side.edge] == 0 &&
          is_linked(side.cell, edge.neighbor_cell))
        links.push_back(
            {-compute_length(compute_offset(edge.start, edge.end)), side.cell, edge.neighbor_cell});
    });
    return links;
  };
  const auto is_alike = [&](uint32_t cell, uint32_t other) {
    return mesh.cells[cell].area_set == mesh.cells[other].area_set &&
           partition.is_carriageway[cell] == partition.is_carriageway[other];
  };
  partition.cell_patches = merge_cells(mesh, list_links(is_alike), resolution, pool);
  partition.patch_count = mesh.cells.empty() ? 0 : std::ranges::max(partition.cell_patches) + 1;
  const auto is_gate = [&](uint32_t cell, uint32_t other) {
    return partition.cell_patches[cell] != partition.cell_patches[other];
  };
  partition.cell_rooms = merge_patches(mesh, partition, list_links(is_gate), resolution.max_room_extent_mm);
  visit_portals(0, mesh.cells.size(), [&](CellEdge side) {
    if (partition.cell_rooms[side.cell] != partition.cell_rooms[mesh.edges[side.edge].neighbor_cell])
      partition.is_barrier[side.edge] = 1;
  });
  partition.room_count = mesh.cells.empty() ? 0 : std::ranges::max(partition.cell_rooms) + 1;
  return partition;
}

}  // namespace

MeshPartition partition_mesh(const World& world, ThreadPool& pool) {
  const Mesh& mesh = world.get_mesh();
  MeshPartition partition = partition_at_resolution(world, kFineResolution, pool);
  size_t side_count = 0;
  for (uint32_t index = 0; index < mesh.edges.size(); ++index) {
    const Edge& edge = mesh.edges[index];
    if (edge.is_wall()) continue;
    const bool is_gate = partition.is_barrier[index] != 0 ||
                         partition.cell_patches[edge.neighbor_cell] !=
                             partition.cell_patches[mesh.edges[edge.twin_edge].neighbor_cell];
    side_count += is_gate ? 1 : 0;
  }
  if (side_count <= kMaxGateSideCount &&
      sum_area_counts(world, list_usual_destinations(world), side_count) <= kMaxSolvedCostCount)
    return partition;
  return partition_at_resolution(world, kCoarseResolution, pool);
}

}  // namespace throng
