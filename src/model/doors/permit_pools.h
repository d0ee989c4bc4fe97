#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "entity/keyed_sums.h"
#include "world/doors.h"

namespace throng {

/// The number of points along `segment` at which its permits are issued.
uint64_t count_permit_points(const DoorSegment& segment);

Point2 compute_permit_point(const DoorSegment& segment, uint64_t index);

/// A pseudo-random number from 0 to 1 for `permit`. Multiples of the golden ratio spread evenly.
double compute_permit_fraction(uint64_t permit);

/// The permits of the segments with one DoorSegment::pool.
struct PermitPool {
  struct Point {
    uint32_t segment = 0;
    Point2 position;
    /// The permits per second of this point and of all before it.
    double cumulative_flow = 0;
    /// The permits per second that pedestrians can use on its part of the border.
    double max_flow = 0;
  };

  double get_flow() const { return points.back().cumulative_flow; }
  const Point& select_point(uint64_t permit) const;

  /// Not empty.
  std::vector<Point> points;
};

/// Moves the permits of a border to where pedestrians wait, so that it passes its flow from whichever side
/// they come. A border can be longer than the interaction range, so the demand comes from the congestion
/// table.
class PermitPools {
 public:
  /// By index: the pools at which pedestrians wait.
  using Table = std::map<uint32_t, PermitPool>;

  explicit PermitPools(const Doors& doors);

  const PermitPool& get_pool(const Table& table, uint32_t index) const;

  /// The key under which the pedestrians who wait at PermitPool::points[`point`] are counted.
  static uint64_t make_key(uint32_t pool, size_t point) { return uint64_t{pool} << kPointBitCount | point; }

  static Bytes encode_table(std::span<const KeyedSums::Entry> sums);
  /// Throws CorruptDataError.
  Table load_table(ByteSpan bytes) const;

 private:
  static constexpr int kPointBitCount = 24;

  /// With the flow spread along the border.
  std::vector<PermitPool> pools_;
};

}  // namespace throng
