#include "world/hazards.h"

#include <cstdlib>

namespace throng {
namespace {

HazardClosables view_closables(const WorldFile& file, std::string_view section, size_t hazard_count) {
  if (!file.has_section(section)) return {};
  const std::span<const uint32_t> values = file.get_section<uint32_t>(section);
  if (values.empty() || hazard_count == 0) return {};
  return {values[0], static_cast<uint32_t>((values.size() - 1) / hazard_count), values.subspan(1)};
}

}  // namespace

Hazards::Hazards(const WorldFile& file) {
  if (!file.has_section(kRecordSection)) return;
  records = file.get_section<Hazard>(kRecordSection);
  levels = file.get_section<uint32_t>(kLevelSection);
  road_levels = file.get_section<RoadLevel>(kRoadLevelSection);
  tile_offsets = file.get_section<uint32_t>(kTileSection);
  delays = file.get_section<Tick>(kDelaySection);
  road_closables = view_closables(file, kRoadClosableSection, records.size());
  patch_closables = view_closables(file, kPatchClosableSection, records.size());
}

uint32_t Hazards::find_level_index(const Hazard& hazard, uint32_t level) const {
  const std::span<const uint32_t> covered_levels = get_levels(hazard);
  const auto found = std::ranges::lower_bound(covered_levels, level);
  return found != covered_levels.end() && *found == level ? found - covered_levels.begin() : kNoIndex;
}

uint32_t Hazards::find_surface_level_index(const Hazard& hazard, const Surface& surface,
                                           const Point2& point) const {
  const bool is_at_start =
      surface.kind == Surface::Kind::kLevel || compute_connector_fraction(surface, point) < 0.5;
  return find_level_index(hazard, is_at_start ? surface.from_level : surface.to_level);
}

uint32_t Hazards::find_road_level_index(const Hazard& hazard, int32_t elevation_mm) const {
  // Of equally near levels, one that the hazard covers wins.
  std::pair<int64_t, uint32_t> nearest = {INT64_MAX, kNoIndex};
  for (const RoadLevel& road_level : road_levels) {
    nearest = std::min(nearest, {std::abs(int64_t{road_level.elevation_mm} - elevation_mm),
                                 find_level_index(hazard, road_level.level)});
  }
  return nearest.second;
}

}  // namespace throng
