#include "scenario/scenario.h"

#include "scenario/geometry_text.h"
#include "scenario/input_file.h"
#include "scenario/sections/sections.h"
#include "scenario/text.h"

namespace throng {
namespace {

void read_settings(SectionParser& parser, MappingReader& root) {
  root.read_optional("$schema", parse_text);
  root.read_optional("version", [](auto& value) {
    if (parse_number(value) != 1) throw LineError(value.line, "{} is not supported; expected 1", value.text);
  });
  root.read_optional("name", [&](auto& value) {
    if (value.kind != YamlNode::Kind::kScalar || !value.text.empty())
      parser.scenario.name = parse_text(value);
  });
  root.read_optional("seed",
                     [&](auto& value) { parser.scenario.seed = parse_integer(value, 0, UINT64_MAX); });
  root.read_optional("duration", [&](auto& value) { parser.scenario.duration = parse_time(value); });
  root.read_optional("crs", [&](auto& value) { parser.geometry.read_crs(value); });
}

void read_root(SectionParser& parser, MappingReader& root) {
  read_settings(parser, root);
  for (const auto& read_section : kSectionReaders) read_section(parser, root);
  if (parser.geometry.get_crs() != kGeographicCrs) parser.scenario.projected_crs = parser.geometry.get_crs();
  if (parser.errors.get_error_count() == 0 && parser.get_agent_count() == 0)
    root.add_error("the scenario has no agents; add 'groups', 'sources' or 'vehicles' with a count above 0");
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_input_file(path), path);
}

Scenario parse_scenario(const std::string& text, const std::filesystem::path& path) {
  SectionParser parser(path);
  parser.scenario.path = path;
  parser.scenario.name = replace_invalid_utf8(path.stem().string());
  parser.scenario.duration = kDefaultScenarioDuration;
  try {
    check_vertex_limit(count_text_vertices(text), 1);
    const YamlDocument document(text);
    parser.geometry.check_vertex_count(document.get_root());
    if (document.get_root().kind == YamlNode::Kind::kNull) throw LineError(1, "the scenario is empty");
    MappingReader::read_mapping(parser.errors, document.get_root(), "",
                                [&](MappingReader& root) { read_root(parser, root); });
  } catch (const LineError& error) {
    parser.errors.add_error(error.get_line(), error.what());
  }
  parser.errors.throw_if_any();
  std::vector<Hash128> hashes = parser.geometry.get_file_hashes();
  hashes.push_back(hash_bytes(view_as_bytes(text)));
  parser.scenario.input_hash = hash_bytes(view_array_bytes(std::span(hashes)));
  return std::move(parser.scenario);
}

std::string describe_object(const Scenario& scenario, const ObjectName& name) {
  return fmt::format("{}:{}: '{}'", scenario.path.string(), name.line, name.id);
}

std::string describe_point(const Scenario& scenario, const Point2& point) {
  return CoordinateConverter(scenario.frame).describe_point(point);
}

}  // namespace throng
