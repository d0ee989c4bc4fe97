#include "model/vehicle/vehicle_narrow_sections.h"

#include <cmath>

#include "world/crossing_parameters.h"

namespace throng {
namespace {

int32_t get_section_extent_mm(const NarrowSection& section) {
  const Box3& box = section.box;
  return std::max({box.max.x - box.min.x, box.max.y - box.min.y, box.max.z - box.min.z});
}

/// Whether the line from `position` in `direction` leaves the lane within the crossing that has `axis`.
bool is_heading_across(const LaneSegment& axis, const Point3& position, FloatVector direction) {
  // The axis of a crossing can end this far before the walls of its path.
  constexpr float kToleranceMm = 250;
  const FloatVector heading = convert_to_lane(axis, direction);
  if (heading.y == 0) return false;
  const float edge_mm = heading.y > 0 ? kNarrowRadiusMm : -kNarrowRadiusMm;
  const float along_mm =
      axis.compute_along_mm(position) +
      std::max((edge_mm - axis.compute_lateral_mm(position)) / heading.y, 0.0F) * heading.x;
  return along_mm >= -kToleranceMm && along_mm <= static_cast<float>(axis.length_mm) + kToleranceMm;
}

/// Whether `position` is near an end of the crossing that has `axis`. A pedestrian that walks round the
/// corner into the section heads across the lane there, too.
bool is_near_corner(const LaneSegment& axis, const Point3& position) {
  constexpr float kCornerRangeMm = 600;
  const float half_length_mm = static_cast<float>(axis.length_mm) / 2;
  return std::abs(axis.compute_along_mm(position) - half_length_mm) >
         std::max(half_length_mm - kCornerRangeMm, half_length_mm / 3);
}

}  // namespace

NarrowProjection project_on_section(const NarrowSections& sections, uint32_t section,
                                    const Point3& position) {
  const NarrowSection& record = sections.sections[section];
  NarrowProjection nearest;
  if (!record.box.contains(position)) return nearest;
  for (const LaneSegment& axis : sections.axes.subspan(record.first_axis, record.axis_count)) {
    if (std::abs(position.z - axis.start.z) >= kVehicleHeightMm) continue;
    const FloatVector offset_mm = {axis.compute_excess_mm(position) * (1 + axis.stretch),
                                   axis.compute_lateral_mm(position)};
    const float distance_mm = compute_length(offset_mm);
    if (distance_mm < nearest.distance_mm) nearest = {&axis, offset_mm, distance_mm};
  }
  return nearest;
}

const LaneSegment* find_crossing(const NarrowSections& sections, uint32_t section, const Point3& position,
                                 float range_mm) {
  for (const NarrowCrossing& crossing :
       std::ranges::equal_range(sections.crossings, section, {}, &NarrowCrossing::section)) {
    const LaneSegment& axis = crossing.axis;
    if (std::abs(position.z - axis.start.z) < kVehicleHeightMm && axis.compute_excess_mm(position) == 0 &&
        std::abs(axis.compute_lateral_mm(position)) <= range_mm)
      return &axis;
  }
  return nullptr;
}

bool is_vehicle_phase(const NarrowSection& section, Tick tick) {
  constexpr Tick kMinPhaseTicks = 500;
  constexpr int32_t kCrowdStepMm = 50;
  const Tick passage_ticks = get_section_extent_mm(section) / kCrowdStepMm;
  return tick / (kMinPhaseTicks * (1 + passage_ticks / kMinPhaseTicks)) % 2 == 1;
}

void NarrowSectionClaims::reset_claims(const NarrowSections& sections) {
  sections_ = &sections;
  closed_sections_.clear();
  occupied_sections_.clear();
  cleared_sections_.clear();
}

void NarrowSectionClaims::add_section(std::vector<uint32_t>& sections, uint32_t section) {
  const auto found = std::ranges::lower_bound(sections, section);
  if (found == sections.end() || *found != section) sections.insert(found, section);
}

std::optional<FloatVector> NarrowSectionClaims::find_closed_boundary(const Point3& from, const Point3& to,
                                                                     FloatVector direction) const {
  for (const uint32_t section : closed_sections_) {
    const NarrowProjection target = project_on_section(*sections_, section, to);
    if (!target.is_inside()) continue;
    if (std::ranges::binary_search(occupied_sections_, section)) {
      if (const LaneSegment* axis = find_crossing(*sections_, section, to)) {
        if (is_heading_across(*axis, from, direction) && !is_near_corner(*axis, to)) continue;
      } else if (const LaneSegment* left_axis = find_crossing(*sections_, section, from)) {
        return convert_from_lane(*left_axis, {left_axis->compute_excess_mm(to) > 0 ? -1.0F : 1.0F, 0});
      }
    }
    if (!project_on_section(*sections_, section, from).is_inside())
      return convert_from_lane(*target.axis, target.offset_mm * (1 / std::max(target.distance_mm, 1.0F)));
  }
  return std::nullopt;
}

std::optional<FloatVector> NarrowSectionClaims::steer_at_crossing(const Point3& position,
                                                                  FloatVector direction) const {
  for (const uint32_t section : occupied_sections_) {
    const LaneSegment* axis = find_crossing(*sections_, section, position, kMaxPathHalfWidthMm);
    if (axis == nullptr) continue;
    const float lateral_mm = axis->compute_lateral_mm(position);
    const float middle_sign =
        2 * axis->compute_along_mm(position) < static_cast<float>(axis->length_mm) ? 1 : -1;
    const bool is_across = is_heading_across(*axis, position, direction);
    if (std::abs(lateral_mm) <= kNarrowRadiusMm) {
      // Also towards the middle, since it may be behind the end of a wall.
      if (!is_across) return convert_from_lane(*axis, {0.6F * middle_sign, lateral_mm > 0 ? 0.8F : -0.8F});
    } else if (is_across && is_near_corner(*axis, position) &&
               lateral_mm * convert_to_lane(*axis, direction).y < 0) {
      return convert_from_lane(*axis, {middle_sign, 0});
    }
  }
  return std::nullopt;
}

std::optional<FloatVector> NarrowSectionClaims::find_escape_direction(const Point3& position,
                                                                      Tick tick) const {
  // The way out may be at either end and on either side, so it tries each for the time of a slow passage.
  constexpr int32_t kSlowStepMm = 20;
  for (const uint32_t section : cleared_sections_) {
    const NarrowProjection projection = project_on_section(*sections_, section, position);
    if (!projection.is_inside()) continue;
    const Tick attempt = tick / (get_section_extent_mm(sections_->sections[section]) / kSlowStepMm);
    const bool is_leftward = (projection.offset_mm.y > 0) == (attempt % 3 != 2);
    return convert_from_lane(*projection.axis, {attempt % 2 == 0 ? -0.8F : 0.8F, is_leftward ? 0.6F : -0.6F});
  }
  return std::nullopt;
}

}  // namespace throng
