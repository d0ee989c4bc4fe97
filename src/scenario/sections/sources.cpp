#include <algorithm>
#include <numeric>

#include "scenario/distribution_reader.h"
#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr ObjectSection kSourceSection = {"sources", "source"};

void read_alighting_source(SectionParser& parser, MappingReader& reader, CohortSpec& source) {
  const auto refuse_key = [](const YamlNode& value) {
    throw LineError(value.line,
                    "a source with 'alight_from' appears in the doors of that train, at its arrivals");
  };
  reader.read_required("per_arrival", [&](auto& value) {
    source.per_arrival = parse_integer(value, 1, kMaxScenarioAgentCount);
  });
  for (const std::string_view key : {"level", "area"}) reader.read_optional(key, refuse_key);
  read_count(reader, source.count);
  for (const std::string_view key : {"start", "end", "departure"}) reader.read_optional(key, refuse_key);
  source.per_arrival = std::clamp(source.per_arrival, 1U, std::max(source.count, 1U));
  read_behavior(parser, reader, source);
  if (source.train == kNoIndex) return;
  const std::vector<AreaSpec>& exits = parser.scenario.exits;
  const uint32_t own_exit = parser.scenario.trains[source.train].exit;
  source.level = exits[own_exit].level;
  source.area = exits[own_exit].area;
  if (source.exits.empty()) {
    source.exits.resize(exits.size());
    std::iota(source.exits.begin(), source.exits.end(), 0);
    std::erase(source.exits, own_exit);
  }
  if (source.exits.empty() || std::ranges::binary_search(source.exits, own_exit)) {
    reader.add_error(fmt::format("those who alight from '{}' need 'exits' other than that train",
                                 exits[own_exit].name.id));
  }
}

void read_source(SectionParser& parser, MappingReader& reader, CohortSpec& source) {
  reader.read_optional("alight_from", [&](auto& value) { source.train = parser.resolve_train(value); });
  if (reader.has_value("alight_from")) return read_alighting_source(parser, reader, source);
  reader.read_optional("per_arrival", [](auto& value) {
    throw LineError(value.line, "only a source with 'alight_from' has this key");
  });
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
