#pragma once

#include <algorithm>
#include <cstdint>

namespace throng {

/// An entity without Entity::kWideFlag is read only by entities at most this far away along every axis. A
/// pedestrian reads one on another surface only if that one is also this near a connector that it is on, or
/// that ends on its level.
inline constexpr int32_t kInteractionRangeMm = 3000;

/// Bounds on how far entities read and move, along every axis.
struct Reach {
  /// Per tick, for a pedestrian; also bounds a birth's distance from its spawn point.
  int32_t max_displacement_mm = 0;
  /// The same, for a vehicle.
  int32_t max_wide_displacement_mm = 0;
  /// Beyond kInteractionRangeMm and up to this range, a wide entity is read only by entities near lanes.
  int32_t wide_range_mm = 0;
  /// At most `wide_range_mm`, and replaces it where the reader or the wide entity is a pedestrian or its
  /// spawn point. Only vehicles and their spawn points read a pedestrian beyond kInteractionRangeMm.
  int32_t wide_pedestrian_range_mm = 0;

  /// The part of `max_wide_displacement_mm` that applies to only one of the steps from a multiple of 10 ticks
  /// to the next, as for a birth or a lane change.
  int32_t wide_jump_mm = 0;

  /// Bounds a vehicle's displacement in each of the other steps.
  constexpr int32_t get_wide_step_mm() const { return max_wide_displacement_mm - wide_jump_mm; }

  /// Raises each bound to at least that of `other`.
  void add_reach(const Reach& other) {
    const int32_t wide_step_mm = std::max(get_wide_step_mm(), other.get_wide_step_mm());
    max_displacement_mm = std::max(max_displacement_mm, other.max_displacement_mm);
    max_wide_displacement_mm = std::max(max_wide_displacement_mm, other.max_wide_displacement_mm);
    wide_jump_mm = max_wide_displacement_mm - wide_step_mm;
    wide_range_mm = std::max(wide_range_mm, other.wide_range_mm);
    wide_pedestrian_range_mm = std::max(wide_pedestrian_range_mm, other.wide_pedestrian_range_mm);
  }
};

}  // namespace throng
