#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

void read_exit(SectionParser& parser, MappingReader& reader, AreaSpec& exit) {
  read_area(parser, reader, exit);
  read_flow_limit(reader, exit.flow_limit);
  reader.read_optional("capacity",
                       [&](auto& value) { exit.capacity = parse_integer(value, 1, kMaxScenarioAgentCount); });
}

}  // namespace

void read_exits(SectionParser& parser, MappingReader& root) {
  if (parser.read_section(root, kExitSection, parser.scenario.exits, read_exit) &&
      parser.scenario.exits.empty())
    root.add_error("'exits' is required, with at least one exit");
}

}  // namespace throng
