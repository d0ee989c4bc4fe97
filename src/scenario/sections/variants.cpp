#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr ObjectSection kVariantSection = {"variants", "variant"};

void read_variant(SectionParser& parser, MappingReader& reader, VariantSpec& variant) {
  variant.has_patch = reader.has_value("patch") || reader.has_value("remove");
  // A patch can add what the events name, so all three are read when the variant is selected.
  reader.read_optional("events", [&](const YamlNode& list) {
    if (!variant.has_patch)
      read_event_list(parser, list, fmt::format("'{}': ", variant.name.id), variant.events);
  });
  reader.read_optional("patch", [](const YamlNode&) {});
  reader.read_optional("remove", [](const YamlNode&) {});
}

}  // namespace

void read_variants(SectionParser& parser, MappingReader& root) {
  root.read_optional(kVariantSection.key, [&](const YamlNode& list) {
    parse_list(list, kMaxScenarioVariantCount);
    parser.read_objects(list, kVariantSection, parser.scenario.variants, read_variant);
  });
}

}  // namespace throng
