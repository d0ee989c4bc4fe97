#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "spatial/geometry.h"
#include "world/road_geometry.h"
#include "world/world_file.h"

namespace throng {

/// The space in which a pedestrian can affect a vehicle: capsules, indexed by a uniform grid.
class RoadFootprint {
 public:
  /// The points within `radius_mm` of `axis` horizontally, and less than kVehicleHeightMm from it vertically.
  struct Capsule {
    LaneSegment axis;
    int32_t radius_mm = 0;
  };

  /// `capsules` may be empty.
  static void add_sections(const std::vector<Capsule>& capsules, WorldFileWriter& writer);

  explicit RoadFootprint(const WorldFile& file);

  /// Whether the grid and the indices fit their sections, and no length is negative.
  bool has_valid_indices() const;

  const Capsule& get_capsule(uint32_t index) const { return capsules_[index]; }

  bool contains(const Point3& point) const;

  /// Overwrites `capsules` with the distinct indices of those that make `intersects(box)` true.
  void list_capsules(const Box3& box, std::vector<uint32_t>& capsules) const;

  /// Whether one of `capsules` contains `point`.
  bool contains(const Point3& point, std::span<const uint32_t> capsules) const;

  /// True if `box` contains a point of the footprint; false if it is clear of every capsule's rectangle.
  bool intersects(const Box3& box) const;

  /// The bounding boxes of the capsules that meet `box`. They contain every vehicle and spawn point in `box`.
  std::vector<Box3> list_boxes(const Box3& box) const;

 private:
  struct Grid {
    Box3 bounds = kEmptyBox;
    int32_t cell_bits = 14;

    int32_t get_column(int32_t x) const { return (x - bounds.min.x) >> cell_bits; }
    int32_t get_row(int32_t y) const { return (y - bounds.min.y) >> cell_bits; }
    size_t get_cell(int32_t column, int32_t row) const {
      return size_t{1} * row * (get_column(bounds.max.x) + 1) + column;
    }
    size_t get_cell_count() const { return get_cell(0, get_row(bounds.max.y) + 1); }
  };

  /// The capsule indices of the cells from `first_cell` to `last_cell`, inclusive.
  std::span<const uint32_t> get_members(size_t first_cell, size_t last_cell) const {
    return members_.subspan(offsets_[first_cell], offsets_[last_cell + 1] - offsets_[first_cell]);
  }

  /// The capsule indices of the cell of `point`; none outside the grid.
  std::span<const uint32_t> find_members(const Point3& point) const;

  /// Whether `predicate(index)` holds for a capsule that meets `box`; it may see an index repeatedly.
  template <typename Predicate>
  bool find_capsule(const Box3& box, Predicate&& predicate) const;

  Grid grid_;
  std::span<const Capsule> capsules_;
  /// By capsule.
  std::span<const Box3> boxes_;
  std::span<const uint32_t> offsets_;
  std::span<const uint32_t> members_;
};

}  // namespace throng
