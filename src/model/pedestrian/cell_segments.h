#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "routing/lazy_pointer.h"
#include "world/barriers.h"
#include "world/road_footprint.h"
#include "world/world.h"

namespace throng {

/// The segments that can affect the step of a pedestrian in one cell of a level. Three tables of floats
/// follow this header, each stored field by field. Their positions are relative to `origin`, and exact.
struct CellRecord {
  /// Bounds each count, so that a set of segments fits in a word.
  static constexpr size_t kMaxSegmentCount = 64;
  /// A field may be read this far past its last element.
  static constexpr size_t kPaddingCount = 16;

  /// The barriers within sight of the cell: first the walls in the order of the barrier index, then the doors
  /// and the portals to other surfaces.
  enum BarrierField : uint8_t { kStartX, kStartY, kEdgeX, kEdgeY, kBarrierFieldCount };
  /// The edges of the cell. A point is inside if its product with each normal exceeds the limit.
  enum SideField : uint8_t { kNormalX, kNormalY, kLimit, kSideFieldCount };
  /// The capsules of the road footprint that a step from the cell can reach.
  enum CapsuleField : uint8_t {
    kAxisX,
    kAxisY,
    kDirectionX,
    kDirectionY,
    kLength,
    kRadius,
    kCapsuleFieldCount
  };

  const float* get_field(BarrierField field) const {
    return reinterpret_cast<const float*>(this + 1) + size_t{field} * barrier_count;
  }
  const float* get_field(SideField field) const {
    return get_field(kBarrierFieldCount) + size_t{field} * side_count;
  }
  const float* get_field(CapsuleField field) const {
    return get_field(kSideFieldCount) + size_t{field} * capsule_count;
  }

  Point2 origin;
  uint8_t wall_count = 0;
  uint8_t barrier_count = 0;
  /// Zero if the cell is too large or has too many segments. It has no tables then.
  uint8_t side_count = 0;
  uint8_t capsule_count = 0;
  bool is_in_exit = false;
};

/// The CellRecord of each cell, built on first use, so that a node holds only those of its own area.
/// Thread-safe.
class CellSegments {
 public:
  /// A barrier further from a pedestrian has no effect on it. The margin covers the rounding of floats.
  static constexpr float kSightRangeMm = 3003;

  /// `max_step_mm` bounds the length of every step.
  CellSegments(const World& world, int32_t max_step_mm);

  const CellRecord& ensure_record(uint32_t cell) const {
    return *reinterpret_cast<const CellRecord*>(
        records_[cell].ensure_value([&] { return build_record(cell); }));
  }

 private:
  std::unique_ptr<std::byte[]> build_record(uint32_t cell) const;

  const World& world_;
  BarrierIndex barriers_;
  RoadFootprint footprint_;
  bool has_lanes_;
  int32_t max_step_mm_;
  std::vector<LazyPointer<std::byte[]>> records_;
};

}  // namespace throng
