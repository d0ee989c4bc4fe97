#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

void read_door(SectionParser& parser, MappingReader& reader, DoorSpec& door) {
  parser.read_level_reference(reader, door.level);
  reader.read_required("line", [&](auto& value) { parser.geometry.read_segment(value, door.line); });
  reader.read_optional("oneway", [&](auto& value) { door.is_oneway = parse_boolean(value); });
  read_flow_limit(reader, door.flow_limit);
}

}  // namespace

void read_doors(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kDoorSection, parser.scenario.doors, read_door);
}

}  // namespace throng
