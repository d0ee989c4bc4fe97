#include "scenario/sections/sections.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Zones that were drawn side by side may overlap in slivers of up to this share of the smaller one.
constexpr double kMaxZoneOverlapShare = 0.001;

void check_disjoint_zones(SectionParser& parser) {
  const std::vector<EvacuationZoneSpec>& zones = parser.scenario.evacuation_zones;
  std::vector<Box2> boxes;
  for (const EvacuationZoneSpec& zone : zones) {
    const Box2 box = boxes.emplace_back(compute_area_box(zone.area));
    for (size_t index = 0; index + 1 < boxes.size(); ++index) {
      if (!box.intersects(boxes[index])) continue;
      const Area overlap = intersect_areas(zone.area, zones[index].area);
      const double size_m2 = measure_area(overlap);
      if (size_m2 <=
          kMaxZoneOverlapShare * std::min(measure_area(zone.area), measure_area(zones[index].area)))
        continue;
      parser.errors.add_error(
          zone.name.line,
          fmt::format("'{}': the zone overlaps '{}' by {:.0f} m2 at {}; evacuation zones must be disjoint",
                      zone.name.id, zones[index].name.id, size_m2,
                      describe_point(parser.scenario, find_interior_point(overlap))));
      break;
    }
  }
}

void read_evacuation_zone(SectionParser& parser, MappingReader& reader, EvacuationZoneSpec& zone) {
  reader.read_required("area", [&](auto& value) { zone.area = parser.geometry.read_area(value); });
  reader.read_optional("start", [&](auto& value) { zone.start = parse_time(value); });
}

}  // namespace

void read_evacuation_zones(SectionParser& parser, MappingReader& root) {
  root.read_optional(kEvacuationZoneSection.key, [&](auto& list) {
    parse_list(list, kMaxEvacuationZoneCount);
    parser.read_objects(list, kEvacuationZoneSection, parser.scenario.evacuation_zones, read_evacuation_zone);
    check_disjoint_zones(parser);
  });
}

}  // namespace throng
