#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "scenario/geometry_reader.h"
#include "scenario/mapping_reader.h"
#include "scenario/scenario.h"
#include "scenario/value_parsers.h"

namespace throng {

/// Calls `visit` for each item of a list, or for a value that stands for a list of one.
template <typename Visitor>
void visit_items(const YamlNode& node, size_t max_size, const Visitor& visit) {
  if (node.kind != YamlNode::Kind::kSequence) return visit(node);
  for (const YamlNode* item : parse_list(node, max_size)) visit(*item);
}

/// The state that the readers of all sections of one file share.
class SectionParser {
 public:
  explicit SectionParser(const std::filesystem::path& path) : errors(path), geometry(path.parent_path()) {}

  /// Appends a Spec for each item of `list`, a faulty one too, so that references to it cause no more errors.
  /// `read_fields(parser, reader, spec)` reads the keys other than `id`.
  template <typename Spec, typename FieldReader>
  void read_objects(const YamlNode& list, const ObjectSection& section, std::vector<Spec>& specs,
                    const FieldReader& read_fields) {
    for (const YamlNode* item : parse_list(list, kMaxScenarioSectionSize)) {
      const auto index = static_cast<uint32_t>(specs.size());
      Spec& spec = specs.emplace_back();
      spec.name.line = item->line;
      const std::string prefix = fmt::format("{} number {}: ", section.noun, index + 1);
      MappingReader::read_mapping(errors, *item, prefix, [&](MappingReader& reader) {
        define_object(reader, section, index, spec.name);
        read_fields(*this, reader, spec);
      });
    }
  }

  /// As read_objects, for an optional section. Returns whether the section is absent or has no fault.
  template <typename Spec, typename FieldReader>
  bool read_section(MappingReader& root, const ObjectSection& section, std::vector<Spec>& specs,
                    const FieldReader& read_fields) {
    return root.read_optional(section.key, [&](auto& list) {
      read_objects(list, section, specs, read_fields);
    }) || !root.has_value(section.key);
  }

  /// The index of the object of one of `sections` that `node` names. Throws LineError.
  uint32_t resolve_reference(const YamlNode& node, const std::vector<ObjectSection>& sections) const;

  /// Reads `level`, which may be omitted when the scenario has only one.
  void read_level_reference(MappingReader& reader, uint32_t& level) const;

  /// Adds one cohort of `count` agents to the totals; each limit is reported once.
  void count_cohort(MappingReader& reader, uint32_t count);

  uint64_t get_agent_count() const { return agent_count_; }

  ErrorList errors;
  GeometryReader geometry;
  Scenario scenario;
  /// The index of the profile `adult`; valid after the section `profiles`.
  uint32_t default_profile = 0;

 private:
  struct Definition {
    ObjectSection section;
    uint32_t index = 0;
    uint32_t line = 0;
  };

  /// Reads `id` into `name`, and registers it.
  void define_object(MappingReader& reader, const ObjectSection& section, uint32_t index, ObjectName& name);

  std::unordered_map<std::string, Definition> definitions_;
  size_t cohort_count_ = 0;
  uint64_t agent_count_ = 0;
};

}  // namespace throng
