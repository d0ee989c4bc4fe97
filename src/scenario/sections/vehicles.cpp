#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr ObjectSection kVehicleSection = {"vehicles", "vehicle flow"};

void read_vehicle_flow(SectionParser& parser, MappingReader& reader, VehicleFlowSpec& flow) {
  if (parser.scenario.roads.empty()) reader.add_error("vehicles need at least one entry in 'roads'");
  read_count(reader, flow.count);
  reader.read_required("from", [&](auto& value) { flow.from = parser.geometry.read_point(value); });
  reader.read_optional("to", [&](auto& value) { flow.to = parser.geometry.read_point(value); });
  read_exit_set(parser, reader, flow.exits);
  if (reader.has_value("to") && reader.has_value("exits"))
    reader.add_error("expected at most one of 'to' and 'exits'");
  read_period(reader, flow.start, flow.end);
  parser.count_cohort(reader, flow.count);
}

}  // namespace

void read_vehicles(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kVehicleSection, parser.scenario.vehicles, read_vehicle_flow);
}

}  // namespace throng
