#include <cmath>

#include "scenario/census/census_reader.h"
#include "scenario/distribution_reader.h"
#include "scenario/sections/common_keys.h"
#include "scenario/sections/sections.h"

namespace throng {
namespace {

constexpr ObjectSection kHouseholdSection = {"households", "households entry"};
/// Shares that were rounded to whole percents, such as three of 0.33, add up to 1 within this.
constexpr double kShareSumTolerance = 0.0101;
constexpr std::string_view kDefaultModeId = "walk";

/// The level with the largest walkable area, which is the ground of an imported map.
uint32_t find_largest_level(const Scenario& scenario) {
  std::vector<double> sizes_m2;
  for (const LevelSpec& level : scenario.levels) sizes_m2.push_back(measure_area(level.walkable));
  return std::ranges::max_element(sizes_m2) - sizes_m2.begin();
}

CohortSpec make_walker_spec(const SectionParser& parser, const HouseholdsSpec& households) {
  CohortSpec spec;
  spec.level = households.level;
  spec.profile = parser.default_profile;
  spec.departure = households.departure;
  return spec;
}

/// Appends a copy of `spec` to `specs` for each evacuation zone, or one if there are none.
template <typename Spec>
void add_mode_cohorts(SectionParser& parser, MappingReader& reader, HouseholdsSpec& households, Spec spec,
                      std::vector<Spec>& specs) {
  const std::vector<EvacuationZoneSpec>& zones = parser.scenario.evacuation_zones;
  ModeSpec& mode = households.modes.back();
  mode.first_spec = static_cast<uint32_t>(specs.size());
  spec.is_households = true;
  for (size_t zone = 0; zone < std::max<size_t>(zones.size(), 1); ++zone) {
    spec.name = {households.name.id + "/" + mode.id + (zones.empty() ? "" : "/" + zones[zone].name.id),
                 reader.get_line()};
    specs.push_back(spec);
    // The caller has counted the first.
    if (zone > 0) parser.count_cohort(reader, 0);
  }
}

void read_mode(SectionParser& parser, MappingReader& reader, HouseholdsSpec& households) {
  ModeSpec& mode = households.modes.emplace_back();
  reader.read_required("id", [&](auto& value) {
    const std::string& id = parse_id(value);
    if (std::ranges::count(households.modes, id, &ModeSpec::id) > 0)
      throw LineError(value.line, "another mode has the ID '{}'", id);
    mode.id = id;
  });
  reader.read_required("share", [&](auto& value) { mode.share = parse_number(value, kShareRange); });
  reader.read_optional("kind", [&](auto& value) {
    constexpr std::array<std::string_view, 2> kKinds = {"pedestrian", "vehicle"};
    mode.is_vehicle = parse_choice(value, kKinds) == 1;
  });
  Scenario& scenario = parser.scenario;
  if (!mode.is_vehicle) {
    CohortSpec source = make_walker_spec(parser, households);
    read_behavior(parser, reader, source);
    return add_mode_cohorts(parser, reader, households, std::move(source), scenario.sources);
  }
  VehicleFlowSpec flow;
  if (scenario.roads.empty()) {
    reader.add_error("a mode of the kind 'vehicle' needs at least one entry in 'roads'");
  } else if (const auto& lines = scenario.roads[0].lines; !lines.empty() && !lines[0].empty()) {
    flow.from = lines[0][0];
  }
  read_exit_set(parser, reader, flow.exits);
  parser.count_cohort(reader, 0);
  add_mode_cohorts(parser, reader, households, std::move(flow), scenario.vehicles);
}

void read_modes(SectionParser& parser, MappingReader& reader, const YamlNode& list,
                HouseholdsSpec& households) {
  bool is_valid = true;
  for (const YamlNode* item : parse_list(list, kMaxHouseholdModeCount)) {
    is_valid &= reader.read_nested(
        *item, [&](MappingReader& mode_reader) { read_mode(parser, mode_reader, households); });
  }
  double sum = 0;
  for (const ModeSpec& mode : households.modes) sum += mode.share;
  if (is_valid && std::abs(sum - 1) > kShareSumTolerance)
    throw LineError(list.line, "the shares add up to {:.4g}; expected 1", sum);
  for (ModeSpec& mode : households.modes) mode.share /= sum;
}

void read_households_entry(SectionParser& parser, MappingReader& reader, HouseholdsSpec& households) {
  if (!reader.has_value("level")) households.level = find_largest_level(parser.scenario);
  reader.read_optional(
      "level", [&](auto& value) { households.level = parser.resolve_reference(value, {kLevelSection}); });
  reader.read_optional("size",
                       [&](auto& value) { households.size = parse_number(value, kHouseholdSizeRange); });
  reader.read_required(
      "departure", [&](auto& value) { households.departure = read_distribution(reader, value, kTimeRange); });
  reader.read_optional("modes", [&](auto& list) { read_modes(parser, reader, list, households); });
  if (!reader.has_value("modes")) {
    households.modes.push_back({std::string(kDefaultModeId), 1});
    parser.count_cohort(reader, 0);
    add_mode_cohorts(parser, reader, households, make_walker_spec(parser, households),
                     parser.scenario.sources);
  }
  read_census(parser, reader, households.census);
  uint32_t person_count = 0;
  for (const CensusRow& row : households.census.rows) person_count += row.person_count;
  parser.count_agents(reader, person_count);
}

}  // namespace

void read_households(SectionParser& parser, MappingReader& root) {
  parser.read_section(root, kHouseholdSection, parser.scenario.households, read_households_entry);
}

}  // namespace throng
