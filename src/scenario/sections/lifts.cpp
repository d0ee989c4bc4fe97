#include "scenario/sections/lifts.h"

#include "base/units.h"
#include "scenario/sections/common_keys.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// An edge may be 1 cm off its level, so the level is probed further from it.
constexpr int32_t kDoorProbeMm = 50;

/// Turns `door` so that its level is on its left. Returns false after an error.
bool orient_door(const Scenario& scenario, MappingReader& reader, std::string_view key,
                 LiftSpec::Door& door) {
  if (const double width_mm = compute_distance(door.edge[0], door.edge[1]); width_mm > kMaxLiftDoorWidthMm) {
    reader.add_error(fmt::format("{}: the edge is {:.1f} m long; the limit for a lift is {} m", key,
                                 width_mm / kMillimetresPerMetre, convert_mm_to_metres(kMaxLiftDoorWidthMm)));
    return false;
  }
  const LevelSpec& level = scenario.levels[door.level];
  for (int side = 0; side < 2; ++side) {
    if (contains_point(level.walkable, door.shift_to_front(door.get_middle(), kDoorProbeMm))) return true;
    std::swap(door.edge[0], door.edge[1]);
  }
  reader.add_error(fmt::format("{}: the level '{}' has no walkable area on either side of the edge's middle",
                               key, level.name.id));
  return false;
}

void check_lift_length(const Scenario& scenario, MappingReader& reader, const LiftSpec& lift) {
  const double length_mm =
      std::hypot(compute_distance(lift.from.get_middle(), lift.to.get_middle()),
                 scenario.levels[lift.to.level].elevation_mm - scenario.levels[lift.from.level].elevation_mm);
  if (length_mm <= kMaxLiftLengthMm) return;
  reader.add_error(fmt::format("the doors are {:.0f} m apart; the limit is {} m",
                               length_mm / kMillimetresPerMetre, convert_mm_to_metres(kMaxLiftLengthMm)));
}

AreaSpec make_landing(const LiftSpec& lift) {
  const LiftSpec::Door& door = lift.from;
  const std::array polygons = {
      Polygon{{door.edge[0], door.edge[1], door.shift_to_front(door.edge[1], kLandingDepthMm),
               door.shift_to_front(door.edge[0], kLandingDepthMm)}}};
  return {{lift.name.id + "/landing", lift.name.line}, door.level, unite_polygons(polygons)};
}

}  // namespace

void read_lift(SectionParser& parser, MappingReader& reader, const ConnectorSpec& connector,
               bool has_valid_ends) {
  Scenario& scenario = parser.scenario;
  LiftSpec& lift = scenario.lifts.emplace_back();
  lift.name = connector.name;
  lift.from = {connector.from};
  lift.to = {connector.to};
  read_carrier_keys(parser, reader, 1, lift);
  read_carrier_seconds(reader, "travel_time", lift.travel_seconds);
  if (!has_valid_ends || scenario.levels.empty() || !orient_door(scenario, reader, "from", lift.from) ||
      !orient_door(scenario, reader, "to", lift.to))
    return;
  check_lift_length(scenario, reader, lift);
  lift.landing_zone = static_cast<uint32_t>(scenario.zones.size());
  scenario.zones.push_back(make_landing(lift));
}

}  // namespace throng
