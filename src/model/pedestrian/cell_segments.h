#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "routing/lazy_pointer.h"
#include "world/barriers.h"
#include "world/road_footprint.h"
#include "world/world.h"

namespace throng {

/// The segments that can affect the step of a pedestrian in one cell of a level, in three tables. A table is
/// at least one group of segments, which is completed by segments without effect. Positions are relative to
/// `origin`, and exact.
struct alignas(32) CellRecord {
  static constexpr size_t kGroupSize = 8;
  /// Bounds the segments of a table, so that a set of them fits in a word.
  static constexpr size_t kMaxSegmentCount = 7 * kGroupSize;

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

  /// By field, and then by segment.
  template <size_t kFieldCount>
  struct alignas(32) Group : std::array<std::array<float, kGroupSize>, kFieldCount> {};
  using BarrierGroup = Group<kBarrierFieldCount>;
  using SideGroup = Group<kSideFieldCount>;
  using CapsuleGroup = Group<kCapsuleFieldCount>;

  /// They follow this header.
  const BarrierGroup* get_barriers() const { return reinterpret_cast<const BarrierGroup*>(this + 1); }

  float get_barrier_field(size_t barrier, BarrierField field) const {
    return get_barriers()[barrier / kGroupSize][field][barrier % kGroupSize];
  }

  Point2 origin;
  const SideGroup* sides = nullptr;
  const CapsuleGroup* capsules = nullptr;
  uint8_t wall_count = 0;
  uint8_t barrier_group_count = 0;
  uint8_t side_group_count = 0;
  uint8_t capsule_group_count = 0;
  bool is_in_exit = false;
  /// Whether the cell is too large or has too many segments. Its tables are empty then.
  bool is_excluded = false;
};

struct alignas(64) CacheLine {
  std::byte bytes[64];
};

/// The CellRecord of each cell, built on first use, so that a node holds only those of its own area.
/// Thread-safe.
class CellSegments {
 public:
  /// A barrier further from a pedestrian has no effect on it. The margin covers the rounding of floats.
  static constexpr float kSightRangeMm = 3003;

  /// `max_step_mm` bounds the length of every step.
  CellSegments(const World& world, int32_t max_step_mm);

  /// A record with CellRecord::is_excluded.
  const CellRecord& get_excluded_record() const {
    return *reinterpret_cast<const CellRecord*>(excluded_record_.get());
  }

  /// Prefetches what ensure_record reads, but not the record.
  void prefetch_pointer(uint32_t cell) const { __builtin_prefetch(&records_[cell]); }

  const CellRecord& ensure_record(uint32_t cell) const {
    return *reinterpret_cast<const CellRecord*>(
        records_[cell].ensure_value([&] { return build_record(cell); }));
  }

 private:
  std::unique_ptr<CacheLine[]> build_record(uint32_t cell) const;

  const World& world_;
  BarrierIndex barriers_;
  RoadFootprint footprint_;
  bool has_lanes_;
  int32_t max_step_mm_;
  std::unique_ptr<CacheLine[]> excluded_record_;
  std::vector<LazyPointer<CacheLine[]>> records_;
};

}  // namespace throng
