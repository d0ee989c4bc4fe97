#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

void read_event_list(SectionParser& parser, const YamlNode& list) {
  std::vector<ObjectSection> closable_sections;
  visit_closable_sections(parser.scenario, [&](const ObjectSection& section, const auto&) {
    closable_sections.push_back(section);
  });
  for (const YamlNode* item : parse_list(list, kMaxScenarioSectionSize)) {
    EventSpec& event = parser.scenario.events.emplace_back();
    event.line = item->line;
    const std::string prefix = fmt::format("event number {}: ", parser.scenario.events.size());
    MappingReader::read_mapping(parser.errors, *item, prefix, [&](MappingReader& reader) {
      const auto read_target = [&](const YamlNode& value) {
        parser.resolve_reference(value, closable_sections);
        event.target_id = value.text;
      };
      reader.read_required("time", [&](auto& value) { event.tick = parse_time(value); });
      reader.read_optional("close", read_target);
      reader.read_optional("open", read_target);
      event.is_close = reader.has_value("close");
      if (event.is_close == reader.has_value("open"))
        reader.add_error("expected exactly one of 'close' and 'open'");
    });
  }
}

}  // namespace

void read_events(SectionParser& parser, MappingReader& root) {
  root.read_optional("events", [&](auto& list) { read_event_list(parser, list); });
}

}  // namespace throng
