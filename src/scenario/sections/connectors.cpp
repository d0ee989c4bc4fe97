#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

void read_connector(SectionParser& parser, MappingReader& reader, ConnectorSpec& connector) {
  constexpr std::string_view kKinds[] = {"stairs", "ramp", "escalator"};
  const auto read_end = [&](const YamlNode& node, ConnectorSpec::End& end) {
    reader.read_nested(node, [&](MappingReader& end_reader) {
      parser.read_level_reference(end_reader, end.level);
      end_reader.read_required("edge", [&](auto& value) { parser.geometry.read_segment(value, end.edge); });
    });
  };
  const bool has_kind = reader.read_optional("kind", [&](auto& value) {
    connector.kind = static_cast<ConnectorSpec::Kind>(parse_choice(value, kKinds));
  });
  reader.read_required("from", [&](auto& value) { read_end(value, connector.from); });
  reader.read_required("to", [&](auto& value) { read_end(value, connector.to); });
  reader.read_optional("speed", [&](auto& value) {
    if (connector.kind != ConnectorSpec::Kind::kEscalator && has_kind == reader.has_value("kind")) {
      throw LineError(value.line, "only 'kind: escalator' has a belt speed");
    }
    connector.speed = parse_number(value, kBeltSpeedRange);
  });
  reader.read_optional("incline", [&](auto& value) {
    static constexpr std::string_view kInclines[] = {"up", "down"};
    connector.incline = parse_choice(value, kInclines) == 0 ? 1 : -1;
  });
  read_flow_limit(reader, connector.flow_limit);
}

}  // namespace

void read_connectors(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kConnectorSection, parser.scenario.connectors, read_connector);
}

}  // namespace throng
