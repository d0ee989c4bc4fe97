#include "world/road_footprint.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace throng {
namespace {

constexpr size_t kMaxCellCount = size_t{1} << 22;
/// Covers the rounding errors of the floating-point tests.
constexpr int32_t kToleranceMm = 64;

Box3 compute_box(const RoadFootprint::Capsule& capsule) {
  return capsule.axis.compute_box(capsule.radius_mm + kToleranceMm);
}

/// `capsule_box` is compute_box(capsule).
inline bool intersects_capsule(const RoadFootprint::Capsule& capsule, const Box3& capsule_box,
                               const Box3& box) {
  const Box3 common = capsule_box.get_intersection(box);
  if (common.is_empty()) return false;
  const Point3 center = {std::midpoint(common.min.x, common.max.x),
                         std::midpoint(common.min.y, common.max.y)};
  const float extent = std::abs(capsule.axis.direction_y) * static_cast<float>(common.max.x - center.x) +
                       std::abs(capsule.axis.direction_x) * static_cast<float>(common.max.y - center.y);
  return std::abs(capsule.axis.compute_lateral_mm(center)) <=
         extent + static_cast<float>(capsule.radius_mm + kToleranceMm);
}

}  // namespace

void RoadFootprint::add_sections(const std::vector<Capsule>& capsules, WorldFileWriter& writer) {
  Grid grid;
  std::vector<Box3> boxes;
  for (const Capsule& capsule : capsules)
    grid.bounds = grid.bounds.get_union(boxes.emplace_back(compute_box(capsule)));
  if (capsules.empty()) grid.bounds = {};
  while (grid.get_cell_count() > kMaxCellCount) ++grid.cell_bits;

  std::vector<std::pair<uint32_t, uint32_t>> entries;
  for (uint32_t index = 0; index < capsules.size(); ++index) {
    const Box3& box = boxes[index];
    for (int32_t row = grid.get_row(box.min.y); row <= grid.get_row(box.max.y); ++row) {
      for (int32_t column = grid.get_column(box.min.x); column <= grid.get_column(box.max.x); ++column) {
        const int32_t x = grid.bounds.min.x + (column << grid.cell_bits);
        const int32_t y = grid.bounds.min.y + (row << grid.cell_bits);
        const Box3 cell = {{x, y, box.min.z},
                           {x + (1 << grid.cell_bits), y + (1 << grid.cell_bits), box.max.z}};
        if (intersects_capsule(capsules[index], box, cell))
          entries.emplace_back(grid.get_cell(column, row), index);
      }
    }
  }
  std::ranges::sort(entries);
  std::vector<uint32_t> offsets(grid.get_cell_count() + 1);
  std::vector<uint32_t> members;
  for (const auto& [cell, capsule] : entries) {
    ++offsets[cell + 1];
    members.push_back(capsule);
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  writer.add_section("road.footprint.grid", std::vector{grid});
  writer.add_section("road.footprint.capsules", capsules);
  writer.add_section("road.footprint.boxes", boxes);
  writer.add_section("road.footprint.offsets", offsets);
  writer.add_section("road.footprint.members", members);
}

RoadFootprint::RoadFootprint(const WorldFile& file)
    : grid_(ByteReader(file.get_section_bytes("road.footprint.grid")).read_value<Grid>()),
      capsules_(file.get_section<Capsule>("road.footprint.capsules")),
      boxes_(file.get_section<Box3>("road.footprint.boxes")),
      offsets_(file.get_section<uint32_t>("road.footprint.offsets")),
      members_(file.get_section<uint32_t>("road.footprint.members")) {}

bool RoadFootprint::has_valid_indices() const {
  const auto is_extent = [](int64_t min, int64_t max) { return min <= max && max - min < INT32_MAX; };
  const auto& [min, max] = grid_.bounds;
  return is_extent(min.x, max.x) && is_extent(min.y, max.y) && grid_.cell_bits >= 0 && grid_.cell_bits < 32 &&
         offsets_.size() == grid_.get_cell_count() + 1 && std::ranges::is_sorted(offsets_) &&
         offsets_.back() == members_.size() && boxes_.size() == capsules_.size() &&
         std::ranges::all_of(
             capsules_, [](const Capsule& capsule) { return capsule.axis.length_mm >= 0; }) &&
         std::ranges::all_of(members_, [this](uint32_t index) { return index < capsules_.size(); });
}

std::span<const uint32_t> RoadFootprint::find_members(const Point3& point) const {
  if (!grid_.bounds.contains(point)) return {};
  const size_t cell = grid_.get_cell(grid_.get_column(point.x), grid_.get_row(point.y));
  return get_members(cell, cell);
}

bool RoadFootprint::contains(const Point3& point) const {
  return contains(point, find_members(point));
}

bool RoadFootprint::contains(const Point3& point, std::span<const uint32_t> capsules) const {
  return std::ranges::any_of(capsules, [&](uint32_t index) {
    const auto& [axis, radius_mm] = capsules_[index];
    const float excess = axis.compute_excess_mm(point);
    const float lateral = axis.compute_lateral_mm(point);
    const auto radius = static_cast<float>(radius_mm);
    return excess * excess + lateral * lateral <= radius * radius &&
           std::abs(point.z - axis.start.z) < kVehicleHeightMm;
  });
}

template <typename Predicate>
bool RoadFootprint::find_capsule(const Box3& box, Predicate&& predicate) const {
  const Box3 common = grid_.bounds.get_intersection(box);
  if (common.is_empty()) return false;
  const int32_t first_column = grid_.get_column(common.min.x);
  const int32_t last_column = grid_.get_column(common.max.x - 1);
  for (int32_t row = grid_.get_row(common.min.y); row <= grid_.get_row(common.max.y - 1); ++row) {
    for (const uint32_t index :
         get_members(grid_.get_cell(first_column, row), grid_.get_cell(last_column, row))) {
      if (intersects_capsule(capsules_[index], boxes_[index], common) && predicate(index)) return true;
    }
  }
  return false;
}

bool RoadFootprint::intersects(const Box3& box) const {
  return find_capsule(box, [](uint32_t) { return true; });
}

void RoadFootprint::list_capsules(const Box3& box, std::vector<uint32_t>& capsules) const {
  capsules.clear();
  find_capsule(box, [&](uint32_t index) {
    capsules.push_back(index);
    return false;
  });
  std::ranges::sort(capsules);
  capsules.erase(std::ranges::unique(capsules).begin(), capsules.end());
}

std::vector<Box3> RoadFootprint::list_boxes(const Box3& box) const {
  std::vector<uint32_t> indices;
  list_capsules(box, indices);
  std::vector<Box3> boxes;
  for (const uint32_t index : indices) boxes.push_back(boxes_[index]);
  return boxes;
}

}  // namespace throng
