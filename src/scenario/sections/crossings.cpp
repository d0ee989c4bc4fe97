#include "scenario/sections/sections.h"

namespace throng {
namespace {

constexpr ObjectSection kCrossingSection = {"crossings", "crossing"};

void read_crossing(SectionParser& parser, MappingReader& reader, CrossingSpec& crossing) {
  parser.read_level_reference(reader, crossing.level);
  reader.read_required("at", [&](auto& value) { crossing.at = parser.geometry.read_point(value); });
}

}  // namespace

void read_crossings(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kCrossingSection, parser.scenario.crossings, read_crossing);
}

}  // namespace throng
