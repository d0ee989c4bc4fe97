#include "base/units.h"
#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

/// In persons per metre and second.
constexpr double kDefaultTrainFlowLimit = 1;

Tick parse_timetable_interval(const YamlNode& node) {
  parse_number(node, kTimetableRange);
  return parse_time(node);
}

void read_timetable(MappingReader& reader, TrainSpec& train) {
  reader.read_optional("start", [&](auto& value) { train.start = parse_time(value); });
  reader.read_required("headway", [&](auto& value) { train.headway = parse_timetable_interval(value); });
  reader.read_required("dwell", [&](auto& value) {
    train.dwell = parse_timetable_interval(value);
    if (train.headway != 0 && train.dwell > train.headway) {
      throw LineError(value.line, "{} s exceeds the headway, {} s", value.text,
                      convert_ticks_to_seconds(train.headway));
    }
  });
}

void read_exit(SectionParser& parser, MappingReader& reader, AreaSpec& exit) {
  read_area(parser, reader, exit);
  read_flow_limit(reader, exit.flow_limit);
  reader.read_optional("capacity",
                       [&](auto& value) { exit.capacity = parse_integer(value, 1, kMaxScenarioAgentCount); });
  reader.read_optional("parking",
                       [&](auto& value) { exit.parking = parse_integer(value, 1, kMaxScenarioAgentCount); });
  reader.read_optional("timetable", [&](auto& value) {
    Scenario& scenario = parser.scenario;
    exit.train = static_cast<uint32_t>(scenario.trains.size());
    exit.flow_limit = exit.flow_limit.value_or(kDefaultTrainFlowLimit);
    scenario.trains.push_back({exit.name, static_cast<uint32_t>(&exit - scenario.exits.data())});
    if (exit.parking) throw LineError(value.line, "an exit has either 'timetable' or 'parking'");
    reader.read_nested(value, [&](MappingReader& nested) { read_timetable(nested, scenario.trains.back()); });
  });
}

}  // namespace

void read_exits(SectionParser& parser, MappingReader& root) {
  if (parser.read_section(root, kExitSection, parser.scenario.exits, read_exit) &&
      parser.scenario.exits.empty())
    root.add_error("'exits' is required, with at least one exit");
}

}  // namespace throng
