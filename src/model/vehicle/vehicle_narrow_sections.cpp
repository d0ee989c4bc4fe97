#include "model/vehicle/vehicle_narrow_sections.h"

#include <cmath>

namespace throng {
namespace {

int32_t get_section_extent_mm(const NarrowSection& section) {
  const Box3& box = section.box;
  return std::max({box.max.x - box.min.x, box.max.y - box.min.y, box.max.z - box.min.z});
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

bool is_vehicle_phase(const NarrowSection& section, Tick tick) {
  constexpr Tick kMinPhaseTicks = 500;
  constexpr int32_t kCrowdStepMm = 50;
  const Tick passage_ticks = get_section_extent_mm(section) / kCrowdStepMm;
  return tick / (kMinPhaseTicks * (1 + passage_ticks / kMinPhaseTicks)) % 2 == 1;
}

void NarrowSectionClaims::reset_claims(const NarrowSections& sections) {
  sections_ = &sections;
  closed_sections_.clear();
  cleared_sections_.clear();
}

void NarrowSectionClaims::add_section(std::vector<uint32_t>& sections, uint32_t section) {
  const auto found = std::ranges::lower_bound(sections, section);
  if (found == sections.end() || *found != section) sections.insert(found, section);
}

std::optional<FloatVector> NarrowSectionClaims::find_closed_boundary(const Point3& from,
                                                                     const Point3& to) const {
  for (const uint32_t section : closed_sections_) {
    const NarrowProjection target = project_on_section(*sections_, section, to);
    if (target.is_inside() && !project_on_section(*sections_, section, from).is_inside())
      return convert_from_lane(*target.axis, target.offset_mm * (1 / std::max(target.distance_mm, 1.0F)));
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
