#include <algorithm>

#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"

namespace throng {
namespace {

constexpr ObjectSection kJunctionSection = {"junctions", "junction"};

void read_signal_phases(SectionParser& parser, MappingReader& reader, const YamlNode& list,
                        std::vector<SignalPhaseSpec>& phases) {
  for (const YamlNode* item : parse_list(list, kMaxScenarioPhaseCount)) {
    SignalPhaseSpec& phase = phases.emplace_back();
    reader.read_nested(*item, [&](MappingReader& phase_reader) {
      read_road_list(parser, phase_reader, "roads", phase.roads);
      phase_reader.read_required("duration", [&](auto& value) {
        phase.duration_seconds = parse_integer(value, 1, kMaxScenarioPhaseSeconds);
      });
    });
  }
  if (phases.empty()) throw LineError(list.line, "the list is empty; omit the key for an actuated signal");
}

void read_junction(SectionParser& parser, MappingReader& reader, JunctionSpec& junction) {
  using Control = JunctionSpec::Control;
  constexpr std::string_view kControlNames[] = {"signal", "priority", "zipper"};
  parser.read_level_reference(reader, junction.level);
  reader.read_required("at", [&](auto& value) { junction.at = parser.geometry.read_point(value); });
  const bool has_control = reader.read_required("control", [&](auto& value) {
    junction.control = static_cast<Control>(parse_choice(value, kControlNames));
  });
  read_road_list(parser, reader, "major", junction.major_roads);
  read_road_list(parser, reader, "minor", junction.minor_roads);
  reader.read_optional("phases",
                       [&](auto& list) { read_signal_phases(parser, reader, list, junction.phases); });
  reader.read_optional("offset", [&](auto& value) {
    junction.offset_seconds = parse_integer(value, 0, kMaxScenarioPhaseCount * kMaxScenarioPhaseSeconds);
  });
  if (!has_control) return;
  if (junction.control != Control::kPriority && (reader.has_value("major") || reader.has_value("minor")))
    reader.add_error("'major' and 'minor' need 'control: priority'");
  if (junction.control != Control::kSignal && reader.has_value("phases"))
    reader.add_error("'phases' need 'control: signal'");
  if (reader.has_value("offset") && !reader.has_value("phases")) reader.add_error("'offset' needs 'phases'");
  const auto both = std::ranges::find_first_of(junction.major_roads, junction.minor_roads);
  if (both != junction.major_roads.end())
    reader.add_error(
        fmt::format("road '{}' is in both 'major' and 'minor'", parser.scenario.roads[*both].name.id));
}

}  // namespace

void read_junctions(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kJunctionSection, parser.scenario.junctions, read_junction);
}

}  // namespace throng
