#pragma once

#include <cstdint>

#include "base/types.h"
#include "spatial/geometry.h"

namespace throng {

/// Hazards advance, and act on those whom they have reached, in the steps from multiples of this.
inline constexpr Tick kHazardIntervalTicks = kTicksPerSecond;

/// The first tick whose step finds a cell with `delay` reached, for a hazard that starts at `start_tick`.
/// kNoTick stands for never.
constexpr Tick compute_arrival_tick(Tick start_tick, Tick delay) {
  const uint64_t tick = uint64_t{start_tick} + delay + kHazardIntervalTicks - 1;
  return tick >= kNoTick ? kNoTick : static_cast<Tick>(tick - tick % kHazardIntervalTicks);
}

struct GridPosition {
  uint32_t column = kNoIndex;
  uint32_t row = kNoIndex;
};

/// What readers of a run know of a hazard; a stored format. Its cells are half-open squares. A site is one
/// cell on one level, and the sites of all hazards are numbered together.
struct HazardGrid {
  /// The least corner of the first cell.
  Point2 origin;
  int32_t cell_size_mm = 1;
  uint32_t column_count = 0;
  uint32_t row_count = 0;
  /// The sites are ordered by level, row and column.
  uint32_t first_site = 0;
  /// The index of its start in RunDefinition::start_ticks.
  uint32_t startable = 0;
  /// The greatest delay from the start to the arrival at a cell.
  Tick last_delay = 0;
  uint32_t is_blocking = 0;
  uint32_t is_catching = 0;

  uint64_t count_cells() const { return uint64_t{column_count} * row_count; }
  uint64_t get_cell_index(GridPosition cell) const { return uint64_t{cell.row} * column_count + cell.column; }
  bool contains(GridPosition cell) const { return cell.column < column_count && cell.row < row_count; }

  /// For one from outside, on `level_count` levels: whether its coordinates and sites are in range.
  bool is_valid(uint64_t level_count) const {
    const auto is_in_world = [&](int64_t start, int64_t count) {
      return start > -kMaxCoordinateMm && start + count * cell_size_mm < kMaxCoordinateMm;
    };
    return cell_size_mm > 0 && is_in_world(origin.x, column_count) && is_in_world(origin.y, row_count) &&
           count_cells() < kNoIndex && level_count < kNoIndex &&
           first_site + count_cells() * level_count < kNoIndex;
  }

  /// It need not be in the grid.
  GridPosition find_cell(const Point2& point) const {
    const int64_t x = int64_t{point.x} - origin.x;
    const int64_t y = int64_t{point.y} - origin.y;
    if (x < 0 || y < 0) return {};
    return {static_cast<uint32_t>(x) / cell_size_mm, static_cast<uint32_t>(y) / cell_size_mm};
  }

  /// The least corner of `cell`, which may be one beyond the last.
  Point2 get_corner(GridPosition cell) const {
    return {static_cast<int32_t>(origin.x + int64_t{cell.column} * cell_size_mm),
            static_cast<int32_t>(origin.y + int64_t{cell.row} * cell_size_mm)};
  }
};

/// The index of a hazard's tally (TallyKind) for `cohort` and a site or a hazard.
constexpr uint64_t make_hazard_tally_index(uint32_t subject, uint16_t cohort) {
  return uint64_t{subject} << 16 | cohort;
}

}  // namespace throng
