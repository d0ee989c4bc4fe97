#include "scenario/distribution_reader.h"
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
  reader.read_optional("departure", [&](auto& value) {
    if (reader.has_value("start") || reader.has_value("end"))
      throw LineError(value.line, "a source has either 'departure', or 'start' and 'end'");
    source.departure = read_distribution(reader, value, kTimeRange);
  });
  read_behavior(parser, reader, source);
}

}  // namespace

void read_sources(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kSourceSection, parser.scenario.sources, read_source);
}

}  // namespace throng
