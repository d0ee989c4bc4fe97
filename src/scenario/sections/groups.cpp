#include "scenario/distribution_reader.h"
#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr ObjectSection kGroupSection = {"groups", "group"};

void read_group(SectionParser& parser, MappingReader& reader, CohortSpec& group) {
  parser.read_level_reference(reader, group.level);
  reader.read_optional("positions", [&](auto& value) {
    group.positions = parser.geometry.read_points(value);
    group.count = group.positions.size();
  });
  if (reader.has_value("positions")) {
    for (const std::string_view key : {"area", "count"}) {
      reader.read_optional(key, [](auto& value) {
        throw LineError(value.line, "a group has either 'positions', or 'area' and 'count'");
      });
    }
  } else {
    read_population(parser, reader, group);
  }
  reader.read_optional(
      "start_delay", [&](auto& value) { group.start_delay = read_distribution(reader, value, kTimeRange); });
  read_behavior(parser, reader, group);
}

}  // namespace

void read_groups(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kGroupSection, parser.scenario.groups, read_group);
}

}  // namespace throng
