#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {

void read_zones(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kZoneSection, parser.scenario.zones, read_area);
}

}  // namespace throng
