#include <fnmatch.h>

#include "scenario/sections/sections.h"
#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

/// The sections whose objects an event of `kind` can name.
std::vector<ObjectSection> list_target_sections(const Scenario& scenario, EventSpec::Kind kind) {
  std::vector<ObjectSection> sections;
  const auto add_section = [&](const ObjectSection& section, const auto&) {
    if (std::ranges::count(sections, section) == 0) sections.push_back(section);
  };
  kind == EventSpec::Kind::kStart ? visit_startable_sections(scenario, add_section)
                                  : visit_closable_sections(scenario, add_section);
  return sections;
}

/// The roads whose ID is `pattern`, or matches it.
std::vector<uint32_t> match_roads(const Scenario& scenario, const YamlNode& pattern) {
  const std::string& text = parse_text(pattern);
  std::vector<uint32_t> roads;
  std::vector<std::string_view> ids;
  for (uint32_t road = 0; road < scenario.roads.size(); ++road) {
    const std::string& id = scenario.roads[road].name.id;
    if (id == text) return {road};
    if (::fnmatch(text.c_str(), id.c_str(), 0) == 0) roads.push_back(road);
    ids.push_back(id);
  }
  if (!roads.empty()) return roads;
  throw LineError(pattern.line, "no road's ID matches {}{}", pattern.describe_value(),
                  suggest_spelling(text, ids));
}

void read_event(SectionParser& parser, MappingReader& reader, EventSpec& event) {
  reader.read_required("time", [&](auto& value) { event.tick = parse_time(value); });
  size_t key_count = 0;
  for (size_t index = 0; index < kEventKeys.size(); ++index) {
    key_count += reader.has_value(kEventKeys[index]) ? 1 : 0;
    reader.read_optional(kEventKeys[index], [&](const YamlNode& value) {
      event.kind = static_cast<EventSpec::Kind>(index);
      if (event.kind != EventSpec::Kind::kContraflow) {
        const std::vector<AreaSpec>& exits = parser.scenario.exits;
        const uint32_t index =
            parser.resolve_reference(value, list_target_sections(parser.scenario, event.kind));
        if (event.kind == EventSpec::Kind::kStart && index < exits.size() &&
            exits[index].name.id == value.text)
          parser.resolve_train(value);
      } else if (++parser.contraflow_count <= kMaxScenarioContraflowCount) {
        event.roads = match_roads(parser.scenario, value);
      } else if (parser.contraflow_count == kMaxScenarioContraflowCount + 1) {
        throw LineError(value.line, "the scenario and its variants exceed the limit of {} such events",
                        kMaxScenarioContraflowCount);
      }
      event.target_id = value.text;
    });
  }
  if (key_count != 1) reader.add_error("expected exactly one of 'close', 'open', 'start' and 'contraflow'");
  const auto read_target_point = [&](const YamlNode& value) {
    if (!reader.has_value("contraflow")) throw LineError(value.line, "only a 'contraflow' has this key");
    event.toward = parser.geometry.read_point(value);
  };
  reader.has_value("contraflow") ? reader.read_required("toward", read_target_point)
                                 : reader.read_optional("toward", read_target_point);
}

}  // namespace

void read_event_list(SectionParser& parser, const YamlNode& list, std::string_view prefix,
                     std::vector<EventSpec>& events) {
  std::unordered_map<std::string, uint32_t> start_lines;
  for (const YamlNode* item : parse_list(list, kMaxScenarioSectionSize)) {
    EventSpec& event = events.emplace_back();
    event.line = item->line;
    const auto read_fields = [&](MappingReader& reader) {
      read_event(parser, reader, event);
      if (event.kind != EventSpec::Kind::kStart || event.target_id.empty()) return;
      if (const auto [first, is_new] = start_lines.emplace(event.target_id, event.line); !is_new) {
        reader.add_error(fmt::format("the event on {} starts '{}' too",
                                     parser.errors.included_files.describe_line(first->second),
                                     event.target_id));
      }
    };
    MappingReader::read_mapping(parser.errors, *item,
                                fmt::format("{}event number {}: ", prefix, events.size()), read_fields);
  }
}

void read_events(SectionParser& parser, MappingReader& root) {
  root.read_optional("events",
                     [&](auto& list) { read_event_list(parser, list, "", parser.scenario.events); });
}

}  // namespace throng
