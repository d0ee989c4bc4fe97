#include "scenario/sections/section_parser.h"

#include <algorithm>

#include "scenario/text.h"

namespace throng {
namespace {

const std::string& parse_id(const YamlNode& node) {
  const std::string& id = parse_text(node);
  if (id.size() > kMaxScenarioIdSize) {
    throw LineError(node.line, "{} is longer than the limit of {} bytes", quote_text(id), kMaxScenarioIdSize);
  }
  if (std::ranges::any_of(id, [](unsigned char byte) { return byte < ' ' || byte == 0x7F; })) {
    throw LineError(node.line, "{} contains a line break or another control character", quote_text(id));
  }
  return id;
}

}  // namespace

void SectionParser::define_object(MappingReader& reader, const ObjectSection& section, uint32_t index,
                                  ObjectName& name) {
  if (!reader.read_required("id", [&](auto& value) { name.id = parse_id(value); })) return;
  reader.set_prefix(fmt::format("'{}': ", name.id));
  const auto [first, is_new] = definitions_.emplace(name.id, Definition{section, index, name.line});
  if (is_new) return;
  reader.add_error(fmt::format("duplicate ID; the {} on line {} has it too", first->second.section.noun,
                               first->second.line));
}

uint32_t SectionParser::resolve_reference(const YamlNode& node,
                                          const std::vector<ObjectSection>& sections) const {
  const auto is_accepted = [&](const Definition& definition) {
    return std::ranges::find(sections, definition.section) != sections.end();
  };
  const auto entry = definitions_.find(parse_text(node));
  if (entry != definitions_.end() && is_accepted(entry->second)) return entry->second.index;
  std::vector<std::string_view> nouns;
  for (const ObjectSection& section : sections) nouns.push_back(section.noun);
  std::vector<std::string_view> candidates;
  for (const auto& [id, definition] : definitions_) {
    if (is_accepted(definition)) candidates.push_back(id);
  }
  throw LineError(node.line, "no {} has the ID {}{}", fmt::join(nouns, " or "), node.describe_value(),
                  entry == definitions_.end() ? suggest_spelling(node.text, candidates)
                                              : fmt::format("; it names the {} on line {}",
                                                            entry->second.section.noun, entry->second.line));
}

void SectionParser::read_level_reference(MappingReader& reader, uint32_t& level) const {
  const auto resolve = [&](const YamlNode& value) {
    if (!scenario.levels.empty()) level = resolve_reference(value, {kLevelSection});
  };
  scenario.levels.size() > 1 ? reader.read_required("level", resolve)
                             : reader.read_optional("level", resolve);
}

void SectionParser::count_cohort(MappingReader& reader, uint32_t count) {
  if (++cohort_count_ == kMaxScenarioCohortCount + 1) {
    reader.add_error(fmt::format("groups, sources and vehicle flows together exceed the limit of {}",
                                 kMaxScenarioCohortCount));
    // Repairing the areas of the rest would only delay the refusal.
    errors.throw_if_any();
  }
  if (agent_count_ <= kMaxScenarioAgentCount && agent_count_ + count > kMaxScenarioAgentCount) {
    reader.add_error(fmt::format("the agents together exceed the limit of {}", kMaxScenarioAgentCount));
  }
  agent_count_ += count;
}

}  // namespace throng
