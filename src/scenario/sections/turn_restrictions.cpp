#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"

namespace throng {
namespace {

constexpr ObjectSection kTurnRestrictionSection = {"turn_restrictions", "turn restriction"};

void read_turn_restriction(SectionParser& parser, MappingReader& reader, TurnRestrictionSpec& restriction) {
  reader.read_required(
      "from", [&](auto& value) { restriction.from_road = parser.resolve_reference(value, {kRoadSection}); });
  read_road_list(parser, reader, "via", restriction.via_roads, kMaxScenarioViaCount);
  reader.read_required(
      "to", [&](auto& value) { restriction.to_road = parser.resolve_reference(value, {kRoadSection}); });
  reader.read_optional("at", [&](auto& value) { restriction.at = parser.geometry.read_point(value); });
  reader.read_optional("only", [&](auto& value) { restriction.is_only = parse_boolean(value); });
}

}  // namespace

void read_turn_restrictions(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kTurnRestrictionSection, parser.scenario.turn_restrictions,
                      read_turn_restriction);
}

}  // namespace throng
