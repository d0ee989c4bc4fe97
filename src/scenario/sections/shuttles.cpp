#include "base/units.h"
#include "scenario/carriageway_width.h"
#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

void read_stop(SectionParser& parser, const YamlNode& node, ShuttleSpec& shuttle) {
  const uint32_t zone = parser.resolve_reference(node, {kZoneSection});
  if (std::ranges::count(shuttle.stops, zone) > 0)
    throw LineError(node.line, "the zone {} is listed twice", node.describe_value());
  const Box2 box = compute_area_box(parser.scenario.zones[zone].area);
  if (const int32_t side_mm = std::max(box.max.x - box.min.x, box.max.y - box.min.y);
      side_mm > kMaxStopSideMm) {
    throw LineError(node.line, "the zone {} is {} m across; the limit for a stop is {} m",
                    node.describe_value(), convert_mm_to_metres(side_mm),
                    convert_mm_to_metres(kMaxStopSideMm));
  }
  shuttle.stops.push_back(zone);
}

void read_shuttle(SectionParser& parser, MappingReader& reader, ShuttleSpec& shuttle) {
  reader.read_required("count",
                       [&](auto& value) { shuttle.count = parse_integer(value, 1, kMaxCarrierCount); });
  read_carrier_keys(parser, reader, shuttle.count, shuttle);
  reader.read_required("from", [&](auto& value) { shuttle.from = parser.geometry.read_point(value); });
  reader.read_required("stops", [&](auto& list) {
    visit_items(list, kMaxShuttleStopCount, [&](auto& item) { read_stop(parser, item, shuttle); });
    if (shuttle.stops.empty()) throw LineError(list.line, "the list is empty; expected at least one zone");
  });
  reader.read_required("to", [&](auto& value) {
    shuttle.to = parser.resolve_reference(value, {kZoneSection});
    if (std::ranges::count(shuttle.stops, shuttle.to) > 0)
      throw LineError(value.line, "the zone {} is also in 'stops'", value.describe_value());
  });
  reader.read_optional("start", [&](auto& value) { shuttle.start = parse_time(value); });
  for (size_t leg = 0; leg < shuttle.stops.size() + 2; ++leg) parser.count_cohort(reader, 0);
}

/// Removes the carriageways from the zone of a stop, if that leaves room. People who wait on one can block
/// the bus that they wait for.
void remove_carriageways(const Scenario& scenario, AreaSpec& zone) {
  constexpr int32_t kHalfLaneMm = 1750;
  constexpr int32_t kKerbGapMm = 300;
  /// What remains must have a walkable point this far from its outline.
  constexpr double kMinInsetMm = 500;
  const Box2 zone_box = compute_area_box(zone.area);
  Area remainder = zone.area;
  for (const RoadSpec& road : scenario.roads) {
    if (road.level != zone.level) continue;
    const int32_t distance_mm =
        static_cast<int32_t>(count_carriageway_lanes(road)) * kHalfLaneMm + kKerbGapMm;
    for (const std::span<const Point2> line : road.lines) {
      for (size_t start = 0; start + 1 < line.size() && !remainder.empty(); ++start) {
        if (make_segment_box(line[start], line[start + 1]).get_grown(2 * distance_mm).intersects(zone_box))
          remainder = subtract_areas(remainder, buffer_line(line.subspan(start, 2), distance_mm, true));
      }
    }
  }
  if (remainder.empty()) return;
  const Area core = buffer_area(remainder, -kMinInsetMm);
  if (!core.empty() && contains_point(scenario.levels[zone.level].walkable, find_interior_point(core)))
    zone.area = std::move(remainder);
}

}  // namespace

void read_shuttles(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kShuttleSection, parser.scenario.shuttles, read_shuttle);
}

void add_shuttle_legs(SectionParser& parser, MappingReader&) {
  Scenario& scenario = parser.scenario;
  for (ShuttleSpec& shuttle : scenario.shuttles) {
    if (scenario.roads.empty()) {
      parser.errors.add_error(
          shuttle.name.line,
          fmt::format("'{}': a shuttle needs at least one entry in 'roads'", shuttle.name.id));
    }
    if (parser.errors.get_error_count() > 0) continue;
    for (const uint32_t zone : shuttle.stops) remove_carriageways(scenario, scenario.zones[zone]);
  }
  if (parser.errors.get_error_count() > 0) return;
  for (ShuttleSpec& shuttle : scenario.shuttles) {
    const auto find_point = [&](uint32_t zone) { return find_interior_point(scenario.zones[zone].area); };
    const auto add_leg = [&](const std::string& id, const Point2& from, uint32_t zone) {
      scenario.vehicles.push_back(
          {.name = {id, shuttle.name.line}, .from = from, .to = find_point(zone), .is_shuttle_leg = true});
    };
    shuttle.first_leg = static_cast<uint32_t>(scenario.vehicles.size());
    for (uint32_t leg = 0, previous_zone = shuttle.to; leg <= shuttle.stops.size(); ++leg) {
      const uint32_t zone = shuttle.get_leg_zone(leg);
      add_leg(shuttle.name.id + "/" + scenario.zones[zone].name.id, find_point(previous_zone), zone);
      previous_zone = zone;
    }
    add_leg(shuttle.name.id, shuttle.from, shuttle.stops.front());
  }
}

}  // namespace throng
