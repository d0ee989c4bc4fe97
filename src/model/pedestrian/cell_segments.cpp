#include "model/pedestrian/cell_segments.h"

#include <algorithm>
#include <array>

#include "model/core/reach.h"
#include "model/pedestrian/terrain.h"
#include "spatial/plane.h"
#include "world/road_network.h"

namespace throng {
namespace {

static_assert(CellSegments::kSightRangeMm > kInteractionRangeMm + 2);

/// In a cell up to this extent, the rounding error of a distance is far below kCellToleranceMm.
constexpr int32_t kMaxCellExtentMm = 1 << 19;
constexpr float kCellToleranceMm = 1;
/// Floats hold the coordinates of a capsule up to this length exactly.
constexpr int32_t kMaxCapsuleLengthMm = 1 << 23;

template <size_t kFieldCount>
using SegmentTable = std::vector<std::array<float, kFieldCount>>;

/// Whether the segment from `start` to `end` is within `range_mm` of `cell`.
bool is_segment_near_cell(const Mesh& mesh, uint32_t cell, const Point2& start, const Point2& end,
                          double range_mm) {
  const auto is_near_edge = [&](const Edge& edge) {
    return std::min({compute_squared_segment_distance(edge.start, start, end),
                     compute_squared_segment_distance(start, edge.start, edge.end),
                     compute_squared_segment_distance(end, edge.start, edge.end)}) <= range_mm * range_mm ||
           ((compute_orientation(start, end, edge.start) < 0) !=
                (compute_orientation(start, end, edge.end) < 0) &&
            (compute_orientation(edge.start, edge.end, start) < 0) !=
                (compute_orientation(edge.start, edge.end, end) < 0));
  };
  return std::ranges::any_of(mesh.get_edges(cell), is_near_edge) || mesh.contains_point(cell, start);
}

SegmentTable<CellRecord::kSideFieldCount> list_cell_sides(const Mesh& mesh, uint32_t cell,
                                                          const Point2& origin) {
  SegmentTable<CellRecord::kSideFieldCount> sides;
  for (const Edge& edge : mesh.get_edges(cell)) {
    const FloatVector normal = rotate_left(normalize_vector(compute_offset(edge.start, edge.end)));
    sides.push_back(
        {normal.x, normal.y, compute_dot(normal, compute_offset(origin, edge.start)) + kCellToleranceMm});
  }
  return sides;
}

/// The segments without effect.
constexpr float kDistantMm = 1e9F;
constexpr std::array<float, CellRecord::kBarrierFieldCount> kNoBarrier = {kDistantMm, kDistantMm, 1, 0};
constexpr std::array<float, CellRecord::kSideFieldCount> kNoSide = {0, 0, -1};
constexpr std::array<float, CellRecord::kCapsuleFieldCount> kNoCapsule = {kDistantMm, kDistantMm, 1, 0, 0, 0};

template <size_t kFieldCount>
std::vector<CellRecord::Group<kFieldCount>> group_segments(const SegmentTable<kFieldCount>& table,
                                                           const std::array<float, kFieldCount>& filler) {
  constexpr size_t kSize = CellRecord::kGroupSize;
  std::vector<CellRecord::Group<kFieldCount>> groups((std::max<size_t>(table.size(), 1) + kSize - 1) / kSize);
  for (size_t index = 0; index < groups.size() * kSize; ++index) {
    for (size_t field = 0; field < kFieldCount; ++field)
      groups[index / kSize][field][index % kSize] = (index < table.size() ? table[index] : filler)[field];
  }
  return groups;
}

/// `header` lacks the pointers and the counts of the groups.
std::unique_ptr<CacheLine[]> allocate_cell_record(
    CellRecord header, const SegmentTable<CellRecord::kBarrierFieldCount>& barriers = {},
    const SegmentTable<CellRecord::kSideFieldCount>& sides = {},
    const SegmentTable<CellRecord::kCapsuleFieldCount>& capsules = {}) {
  const auto barrier_groups = group_segments(barriers, kNoBarrier);
  const auto side_groups = group_segments(sides, kNoSide);
  const auto capsule_groups = group_segments(capsules, kNoCapsule);
  const size_t size = sizeof(header) + std::span(barrier_groups).size_bytes() +
                      std::span(side_groups).size_bytes() +
                      (capsules.empty() ? 0 : std::span(capsule_groups).size_bytes());
  auto lines = std::make_unique<CacheLine[]>((size + sizeof(CacheLine) - 1) / sizeof(CacheLine));
  std::byte* end = reinterpret_cast<std::byte*>(lines.get()) + sizeof(header);
  const auto append_groups = [&]<typename Group>(const std::vector<Group>& groups) {
    auto* const first = reinterpret_cast<Group*>(end);
    end = reinterpret_cast<std::byte*>(std::uninitialized_copy(groups.begin(), groups.end(), first));
    return first;
  };
  append_groups(barrier_groups);
  header.sides = append_groups(side_groups);
  // The cells without capsules share a group, which stays in the cache.
  static const CellRecord::CapsuleGroup kNoCapsules = group_segments({}, kNoCapsule).front();
  header.capsules = capsules.empty() ? &kNoCapsules : append_groups(capsule_groups);
  header.barrier_group_count = static_cast<uint8_t>(barrier_groups.size());
  header.side_group_count = static_cast<uint8_t>(side_groups.size());
  header.capsule_group_count = static_cast<uint8_t>(capsule_groups.size());
  new (lines.get()) CellRecord(header);
  return lines;
}

std::unique_ptr<CacheLine[]> allocate_excluded_record() {
  return allocate_cell_record({.is_excluded = true});
}

}  // namespace

CellSegments::CellSegments(const World& world, int32_t max_step_mm)
    : world_(world),
      barriers_(world.get_file()),
      footprint_(world.get_file()),
      has_lanes_(!view_road_network(world.get_file()).flows.empty()),
      max_step_mm_(max_step_mm),
      excluded_record_(allocate_excluded_record()),
      records_(world.get_mesh().cells.size()) {}

std::unique_ptr<CacheLine[]> CellSegments::build_record(uint32_t cell) const {
  const Mesh& mesh = world_.get_mesh();
  const Box2 box = mesh.cell_tree.get_item_box(cell);
  if (std::max(box.max.x - box.min.x, box.max.y - box.min.y) > kMaxCellExtentMm)
    return allocate_excluded_record();

  SegmentTable<CellRecord::kBarrierFieldCount> barriers;
  SegmentTable<CellRecord::kBarrierFieldCount> openings;
  constexpr auto kQueryRangeMm = static_cast<int32_t>(kSightRangeMm + kCellToleranceMm);
  barriers_.visit_barriers(
      mesh.cells[cell].surface, box.get_grown(kQueryRangeMm), [&](const Barrier& barrier) {
        if (!is_segment_near_cell(mesh, cell, barrier.start, barrier.end, kQueryRangeMm)) return;
        const FloatVector start = compute_offset(box.min, barrier.start);
        const FloatVector edge = compute_offset(barrier.start, barrier.end);
        const bool is_wall = barrier.portal_edge == kNoIndex && barrier.door_segment == kNoIndex;
        (is_wall ? barriers : openings).push_back({start.x, start.y, edge.x, edge.y});
      });
  const size_t wall_count = barriers.size();
  barriers.insert(barriers.end(), openings.begin(), openings.end());

  const auto sides = list_cell_sides(mesh, cell, box.min);

  SegmentTable<CellRecord::kCapsuleFieldCount> capsules;
  const Box3 cell_box = mesh.get_cell_box(cell);
  std::vector<uint32_t> capsule_indices;
  if (has_lanes_) footprint_.list_capsules(cell_box.get_grown(max_step_mm_), capsule_indices);
  for (const uint32_t index : capsule_indices) {
    const auto& [axis, radius_mm] = footprint_.get_capsule(index);
    if (axis.length_mm > kMaxCapsuleLengthMm) return allocate_excluded_record();
    const Point2 start = {axis.start.x, axis.start.y};
    const Point3 end = axis.compute_point(axis.get_end_offset_mm());
    // Covers the rounding of `end`.
    constexpr int32_t kEndToleranceMm = 8;
    if (std::abs(cell_box.min.z - axis.start.z) >= kVehicleHeightMm ||
        !is_segment_near_cell(mesh, cell, start, {end.x, end.y}, radius_mm + max_step_mm_ + kEndToleranceMm))
      continue;
    const FloatVector offset = compute_offset(box.min, start);
    capsules.push_back({offset.x, offset.y, axis.direction_x, axis.direction_y,
                        static_cast<float>(axis.length_mm), static_cast<float>(radius_mm)});
  }

  if (std::max({barriers.size(), sides.size(), capsules.size()}) > CellRecord::kMaxSegmentCount)
    return allocate_excluded_record();
  return allocate_cell_record({.origin = box.min,
                               .wall_count = static_cast<uint8_t>(wall_count),
                               .is_in_exit = mesh.is_in_exit(cell, world_.get_closables().exit_count)},
                              barriers, sides, capsules);
}

}  // namespace throng
