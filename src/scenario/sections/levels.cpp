#include <cmath>

#include "base/units.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

/// The frame depends on all levels, so their geometry is converted in a second pass.
void read_level_list(SectionParser& parser, const YamlNode& list) {
  std::vector<std::pair<const YamlNode*, std::string>> walkables;
  const auto read_level = [&](SectionParser&, MappingReader& reader, LevelSpec& level) {
    reader.read_optional("elevation", [&](auto& value) {
      level.elevation_mm = std::lround(parse_number(value, kElevationRange) * kMillimetresPerMetre);
    });
    reader.read_required("walkable", [&](auto& value) {
      parser.geometry.extend_frame(value);
      walkables.emplace_back(&value, reader.get_value_prefix());
    });
  };
  parser.read_objects(list, kLevelSection, parser.scenario.levels, read_level);
  if (walkables.size() != parser.scenario.levels.size()) return;
  if (walkables.empty()) throw LineError(list.line, "expected at least one level");
  for (size_t index = 0; const auto& [node, prefix] : walkables) {
    try {
      if (index == 0) parser.scenario.frame = parser.geometry.choose_frame(node->line);
      parser.scenario.levels[index].walkable =
          parser.geometry.read_area(*node, &parser.scenario.levels[index]);
    } catch (const LineError& error) {
      parser.errors.add_error(error.get_line(), prefix + error.what());
    }
    ++index;
  }
}

}  // namespace

void read_levels(SectionParser& parser, MappingReader& root) {
  root.read_required(kLevelSection.key, [&](auto& list) { read_level_list(parser, list); });
}

}  // namespace throng
