#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr ObjectSection kSourceSection = {"sources", "source"};

void read_source(SectionParser& parser, MappingReader& reader, CohortSpec& source) {
  parser.read_level_reference(reader, source.level);
  read_population(parser, reader, source);
  read_period(reader, source.start, source.end);
  read_behavior(parser, reader, source);
}

}  // namespace

void read_sources(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kSourceSection, parser.scenario.sources, read_source);
}

}  // namespace throng
