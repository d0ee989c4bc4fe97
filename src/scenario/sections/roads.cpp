#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

void read_road(SectionParser& parser, MappingReader& reader, RoadSpec& road) {
  parser.read_level_reference(reader, road.level);
  reader.read_required("line", [&](auto& value) { road.lines = parser.geometry.read_lines(value); });
  reader.read_optional(
      "lanes", [&](auto& value) { road.lane_count = parse_integer(value, 1, kMaxScenarioLaneCount); });
  reader.read_optional("speed_limit",
                       [&](auto& value) { road.speed_limit = parse_number(value, kSpeedLimitRange); });
  reader.read_optional("priority", [&](auto& value) {
    const double priority = parse_number(value, kRoadPriorityRange);
    road.priority = static_cast<int32_t>(priority);
    if (road.priority != priority) throw LineError(value.line, "{} is not an integer", value.text);
  });
  reader.read_optional("roundabout",
                       [&](auto& value) { road.is_oneway = road.is_roundabout = parse_boolean(value); });
  reader.read_optional("oneway", [&](auto& value) { road.is_oneway = parse_boolean(value); });
  reader.read_optional("lanes_backward", [&](auto& value) {
    road.backward_lane_count = parse_integer(value, 1, kMaxScenarioLaneCount);
  });
  reader.read_optional("single_track", [&](auto& value) { road.is_single_track = parse_boolean(value); });
  if (road.is_roundabout && !road.is_oneway) reader.add_error("a 'roundabout' is one-way; omit 'oneway'");
  if (road.is_oneway && road.backward_lane_count) reader.add_error("a one-way road has no 'lanes_backward'");
  if (road.is_single_track && std::max(road.lane_count, road.backward_lane_count.value_or(1)) > 1)
    reader.add_error("a 'single_track' road has one lane; omit 'lanes' and 'lanes_backward'");
}

}  // namespace

void read_roads(SectionParser& parser, MappingReader& root) {
  root.read_optional("driving_side", [&](auto& value) {
    constexpr std::string_view kSideNames[] = {"right", "left"};
    parser.scenario.driving_side = static_cast<DrivingSide>(parse_choice(value, kSideNames));
  });
  parser.read_section(root, kRoadSection, parser.scenario.roads, read_road);
}

}  // namespace throng
