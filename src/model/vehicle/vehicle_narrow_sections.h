#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.h"
#include "spatial/heading.h"
#include "world/narrow_sections.h"

// Vehicles do not reverse, and nobody can step aside in a narrow section, so a section holds either
// pedestrians or vehicles. Both sides decide from the same state:
// - a vehicle stops before a section that holds a pedestrian, and yields to one that is about to enter;
// - a pedestrian does not enter a section that a vehicle is in, or can no longer stop before;
// - in the vehicles' phase, no vehicle yields, and no pedestrian enters a section that a vehicle is near.

namespace throng {

/// The use in one tick of the narrow sections that are on the path of a vehicle.
class NarrowSectionStates {
 public:
  struct State {
    uint32_t section = 0;
    /// To pedestrians.
    bool is_closed = false;
    /// A vehicle has waited for so long that standing pedestrians leave.
    bool is_claimed = false;
    bool has_pedestrian = false;
    /// A pedestrian walks just outside it.
    bool has_waiting_pedestrian = false;
  };

  /// Removes all states. `sections` must stay valid until the next call.
  void reset_states(const NarrowSections& sections);

  bool is_empty() const { return states_.empty(); }

  /// Adds the state if it is absent, which invalidates earlier results.
  State& ensure_state(uint32_t section);

  float measure_axis_distance(uint32_t section, const Point3& position) const {
    return project_position(section, position).distance_mm;
  }
  bool contains(uint32_t section, const Point3& position) const {
    return project_position(section, position).distance_mm <= kNarrowRadiusMm;
  }

  /// Whether vehicles have priority in `section`. The sides alternate, in phases in which it can empty.
  bool is_vehicle_phase(uint32_t section, Tick tick) const;

  void add_pedestrian(const Point3& position, bool is_walking);

  /// If the step enters a closed section: the unit vector from the section's axis towards `to`.
  std::optional<FloatVector> find_closed_boundary(const Point3& from, const Point3& to) const;

  /// If `position` is in a claimed section: the direction in which a standing pedestrian looks for a way out.
  std::optional<FloatVector> find_escape_direction(const Point3& position, Tick tick) const;

 private:
  /// The nearest point on the axes of a section.
  struct Projection {
    /// Null when the position is far from the section.
    const LaneSegment* axis = nullptr;
    /// From that point, ahead of and to the left of `axis`.
    FloatVector offset_mm;
    float distance_mm = kLaneWidthMm;
  };

  Projection project_position(uint32_t section, const Point3& position) const;

  const NarrowSections* sections_ = nullptr;
  /// Sorted by section.
  std::vector<State> states_;
};

/// The longest side of any section's box.
int32_t compute_narrow_extent_mm(const NarrowSections& sections);

}  // namespace throng
