#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.h"
#include "model/vehicle/vehicle_paths.h"
#include "spatial/heading.h"
#include "world/narrow_sections.h"

// Vehicles do not reverse, and nobody can step aside in a narrow section, so a section holds either
// pedestrians or vehicles:
// - at its decisions, a vehicle has a stop line before a section that holds a pedestrian, and yields to one
//   that is about to enter;
// - a pedestrian does not enter a section that a vehicle is in, or can no longer stop before;
// - in the vehicles' phase, no vehicle yields, and no pedestrian enters a section that a vehicle is near.
// The crossings of a section are exempt while vehicles occupy it: pedestrians walk across there, and no
// further.

namespace throng {

/// The nearest point on the axes of a section.
struct NarrowProjection {
  /// Null when the position is far from the section.
  const LaneSegment* axis = nullptr;
  /// From that point, ahead of and to the left of `axis`.
  FloatVector offset_mm;
  float distance_mm = kLaneWidthMm;

  bool is_inside() const { return distance_mm <= kNarrowRadiusMm; }
};

NarrowProjection project_on_section(const NarrowSections& sections, uint32_t section, const Point3& position);

/// The axis of a crossing of `section` that `position` is beside, within `range_mm`; or null.
const LaneSegment* find_crossing(const NarrowSections& sections, uint32_t section, const Point3& position,
                                 float range_mm = kNarrowRadiusMm);

/// Whether vehicles have priority in `section`. The sides alternate, in phases in which it can empty.
bool is_vehicle_phase(const NarrowSection& section, Tick tick);

/// Calls `visit(section, distance_mm)` for each section on `sweeps` of one path, with the distance that the
/// vehicle drives to its first span.
template <typename Visitor>
void visit_narrow_entries(const RoadNetwork& network, const NarrowSections& sections,
                          std::span<const Sweep> sweeps, Visitor&& visit) {
  if (sections.spans.empty()) return;
  uint32_t last_section = kNoIndex;
  for (const Sweep& sweep : sweeps) {
    const auto segment = static_cast<uint32_t>(sweep.segment - network.segments.data());
    for (const NarrowSpan& span :
         std::ranges::equal_range(sections.spans, segment, {}, &NarrowSpan::segment)) {
      if (span.begin_mm > sweep.end_mm || span.end_mm < sweep.begin_mm || span.section == last_section)
        continue;
      last_section = span.section;
      visit(span.section, sweep.distance_mm + std::max(span.begin_mm - sweep.begin_mm, 0));
    }
  }
}

/// The narrow sections that vehicles take from pedestrians in one tick.
class NarrowSectionClaims {
 public:
  /// Removes all claims. `sections` must stay valid until the next call.
  void reset_claims(const NarrowSections& sections);

  /// No pedestrian enters `section`, unless it is occupied too.
  void close_section(uint32_t section) { add_section(closed_sections_, section); }
  /// Pedestrians enter `section` only to walk across it at a crossing.
  void occupy_section(uint32_t section) {
    close_section(section);
    add_section(occupied_sections_, section);
  }
  /// Standing pedestrians leave `section`.
  void clear_section(uint32_t section) { add_section(cleared_sections_, section); }

  bool has_closed_section() const { return !closed_sections_.empty(); }

  /// Calls `visit(box)` for each closed or cleared section.
  void visit_boxes(const auto& visit) const {
    for (const std::vector<uint32_t>* sections : {&closed_sections_, &cleared_sections_}) {
      for (const uint32_t section : *sections) visit(sections_->sections[section].box);
    }
  }

  /// If the step enters a closed part of a section: the unit vector out of that part. `direction` is that of
  /// the pedestrian's route.
  std::optional<FloatVector> find_closed_boundary(const Point3& from, const Point3& to,
                                                  FloatVector direction) const;

  /// At a crossing of an occupied section: the direction out of the lane if `direction` does not lead across
  /// it, or away from a corner before the lane if it does.
  std::optional<FloatVector> steer_at_crossing(const Point3& position, FloatVector direction) const;

  /// If `position` is in a cleared section: the direction in which a standing pedestrian looks for a way out.
  std::optional<FloatVector> find_escape_direction(const Point3& position, Tick tick) const;

 private:
  static void add_section(std::vector<uint32_t>& sections, uint32_t section);

  const NarrowSections* sections_ = nullptr;
  /// Ascending.
  std::vector<uint32_t> closed_sections_;
  std::vector<uint32_t> occupied_sections_;
  std::vector<uint32_t> cleared_sections_;
};

}  // namespace throng
