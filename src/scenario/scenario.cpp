#include "scenario/scenario.h"

#include "scenario/input_file.h"
#include "scenario/scenario_document.h"
#include "scenario/sections/sections.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

void read_settings(SectionParser& parser, MappingReader& root) {
  root.read_optional("$schema", parse_text);
  root.read_optional("version", [](auto& value) {
    if (parse_number(value) != 1) throw LineError(value.line, "{} is not supported; expected 1", value.text);
  });
  // ScenarioDocument has merged a base.
  root.read_optional("base", parse_text);
  root.read_optional("remove",
                     [](auto& value) { throw LineError(value.line, "the scenario has no 'base'"); });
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
  if (const uint32_t crs = parser.geometry.get_crs(); crs != kGeographicCrs && !is_codeless_crs(crs))
    parser.scenario.projected_crs = crs;
  if (parser.errors.get_error_count() == 0 && parser.get_agent_count() == 0)
    root.add_error(
        "the scenario has no agents; add 'households', or 'groups', 'sources' or 'vehicles' with a count "
        "above 0");
}

/// The entry `id` of the `variants` of `root`.
const YamlNode& find_variant_node(const YamlNode& root, std::string_view id) {
  if (const YamlNode* variants = root.find_value("variants")) {
    for (const YamlNode* variant : variants->children) {
      if (const YamlNode* name = variant->find_value("id"); name != nullptr && name->text == id)
        return *variant;
    }
  }
  throw LineError(root.line, "the 'base' has changed, and no longer has the variant '{}'", id);
}

/// `variant_id` is empty for the baseline.
Scenario parse_scenario_text(const std::string& text, const std::filesystem::path& path,
                             std::string_view variant_id) {
  SectionParser parser(path);
  parser.scenario.path = path;
  parser.scenario.name = replace_invalid_utf8(path.stem().string());
  parser.scenario.duration = kDefaultScenarioDuration;
  ScenarioDocument document(parser.errors.included_files);
  try {
    const YamlNode* root = &document.load_root(text, path);
    if (!variant_id.empty()) root = &document.apply_patch(*root, find_variant_node(*root, variant_id));
    parser.geometry.check_vertex_count(*root);
    MappingReader::read_mapping(parser.errors, *root, "",
                                [&](MappingReader& reader) { read_root(parser, reader); });
  } catch (const LineError& error) {
    parser.errors.add_error(error.get_line(), error.what());
  }
  parser.errors.throw_if_any();
  parser.scenario.included_files = parser.errors.included_files;
  std::vector<Hash128> hashes = parser.geometry.get_file_hashes();
  std::ranges::copy(document.get_file_hashes(), std::back_inserter(hashes));
  hashes.push_back(hash_bytes(view_as_bytes(variant_id)));
  parser.scenario.input_hash = hash_bytes(view_array_bytes(std::span(hashes)));
  return std::move(parser.scenario);
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_input_file(path), path);
}

Scenario parse_scenario(const std::string& text, const std::filesystem::path& path) {
  Scenario scenario = parse_scenario_text(text, path, {});
  if (std::ranges::any_of(scenario.variants, &VariantSpec::has_patch)) scenario.text = text;
  return scenario;
}

Scenario parse_patched_scenario(const Scenario& baseline, const VariantSpec& variant) {
  Scenario scenario = parse_scenario_text(baseline.text, baseline.path, variant.name.id);
  scenario.baseline_cohorts = list_cohort_sizes(baseline);
  // The baseline can read files that the patch replaces.
  scenario.input_hash = hash_bytes(
      view_array_bytes(std::span<const Hash128>(std::array{baseline.input_hash, scenario.input_hash})));
  return scenario;
}

Point2 LiftSpec::Door::get_middle() const {
  return interpolate_point(edge[0], edge[1], 0.5);
}

Point2 LiftSpec::Door::shift_to_front(const Point2& point, int32_t distance_mm) const {
  const double scale = distance_mm / compute_distance(edge[0], edge[1]);
  return round_to_point(point.x - scale * (edge[1].y - edge[0].y), point.y + scale * (edge[1].x - edge[0].x));
}

std::vector<CohortSize> list_cohort_sizes(const Scenario& scenario) {
  std::vector<CohortSize> sizes;
  const auto add_sizes = [&](const auto& specs) {
    for (const auto& spec : specs) {
      if (!spec.is_households) sizes.push_back({spec.name.id, spec.count});
    }
  };
  add_sizes(scenario.groups);
  add_sizes(scenario.sources);
  add_sizes(scenario.vehicles);
  return sizes;
}

uint32_t find_first_startable(const Scenario& scenario, const ObjectSection& section) {
  uint32_t first_startable = 0;
  uint32_t startable_count = 0;
  visit_startable_sections(scenario, [&](const ObjectSection& visited, const auto& specs) {
    if (visited == section) first_startable = startable_count;
    startable_count += static_cast<uint32_t>(specs.size());
  });
  return first_startable;
}

std::string describe_object(const Scenario& scenario, const ObjectName& name) {
  return fmt::format("{}: '{}'", scenario.included_files.locate_line(scenario.path, name.line), name.id);
}

std::string describe_point(const Scenario& scenario, const Point2& point) {
  return CoordinateConverter(scenario.frame).describe_point(point);
}

}  // namespace throng
