#include "scenario/sections/common_keys.h"

#include <algorithm>

#include "base/units.h"

namespace throng {
namespace {

void read_via(SectionParser& parser, MappingReader& reader, const YamlNode& node, ViaSpec& via) {
  const auto resolve_zone = [&](const YamlNode& value) {
    via.zone = parser.resolve_reference(value, {kZoneSection});
  };
  if (node.kind == YamlNode::Kind::kScalar) return resolve_zone(node);
  reader.read_nested(node, [&](MappingReader& via_reader) {
    via_reader.read_required("zone", resolve_zone);
    via_reader.read_optional("until", [&](auto& value) { via.until = parse_time(value); });
  });
}

}  // namespace

void read_flow_limit(MappingReader& reader, std::optional<double>& limit) {
  reader.read_optional("flow_limit", [&](auto& value) { limit = parse_number(value, kFlowLimitRange); });
}

void read_area(SectionParser& parser, MappingReader& reader, AreaSpec& spec) {
  parser.read_level_reference(reader, spec.level);
  reader.read_required("area", [&](auto& value) { spec.area = parser.geometry.read_area(value); });
}

void read_count(MappingReader& reader, uint32_t& count) {
  reader.read_required("count",
                       [&](auto& value) { count = parse_integer(value, 0, kMaxScenarioAgentCount); });
}

void read_period(MappingReader& reader, Tick& start, Tick& end) {
  reader.read_optional("start", [&](auto& value) { end = start = parse_time(value); });
  reader.read_optional("end", [&](auto& value) {
    end = parse_time(value);
    if (end < start) {
      throw LineError(value.line, "{} s is before start, {} s", value.text, convert_ticks_to_seconds(start));
    }
  });
}

void read_behavior(SectionParser& parser, MappingReader& reader, CohortSpec& cohort) {
  cohort.profile = parser.default_profile;
  reader.read_optional("profile", [&](auto& value) {
    if (value.text != kDefaultProfileId) cohort.profile = parser.resolve_reference(value, {kProfileSection});
  });
  reader.read_optional("via", [&](auto& list) {
    visit_items(list, kMaxScenarioViaCount,
                [&](auto& item) { read_via(parser, reader, item, cohort.via.emplace_back()); });
  });
  read_exit_set(parser, reader, cohort.exits);
  parser.count_cohort(reader, cohort.count);
}

void read_exit_set(SectionParser& parser, MappingReader& reader, std::vector<uint32_t>& exits) {
  reader.read_optional("exits", [&](auto& list) {
    visit_items(list, kMaxScenarioSectionSize,
                [&](auto& item) { exits.push_back(parser.resolve_reference(item, {kExitSection})); });
    if (exits.empty()) throw LineError(list.line, "the list is empty; omit the key to allow all exits");
    std::ranges::sort(exits);
    exits.erase(std::unique(exits.begin(), exits.end()), exits.end());
  });
}

void read_road_list(SectionParser& parser, MappingReader& reader, std::string_view key,
                    std::vector<uint32_t>& roads, size_t max_size) {
  reader.read_optional(key, [&](auto& list) {
    visit_items(list, max_size,
                [&](auto& item) { roads.push_back(parser.resolve_reference(item, {kRoadSection})); });
  });
}

void read_population(SectionParser& parser, MappingReader& reader, CohortSpec& cohort) {
  reader.read_required("area", [&](auto& value) { cohort.area = parser.geometry.read_area(value); });
  read_count(reader, cohort.count);
}

}  // namespace throng
