#pragma once

#include <fstream>
#include <string>

#include "query/person_report.h"
#include "support/crowd_simulation.h"
#include "support/temporary_directory.h"

namespace throng {

inline constexpr std::string_view kCensusKeys = "census: {file: census.csv, count: population, x: x, y: y";
inline constexpr std::string_view kDepartureCurve =
    "{cumulative: [[0, 0], [900, 0.15], [1800, 0.5], [2700, 0.85], [3600, 1]]}";

/// Parses `yaml` beside a file census.csv with the contents `census`.
inline Scenario parse_district(const std::string& yaml, std::string_view census) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "census.csv") << census;
  return parse_scenario(yaml, directory.get_path() / "scenario.yaml");
}

inline std::shared_ptr<const World> compile_district(const std::string& yaml, std::string_view census) {
  return compile_test_world(parse_district(yaml, census));
}

/// A straight street of `length_m` along the x axis, with sidewalks and the exit `end`.
inline std::string make_street(double length_m, std::string_view other_exits = "") {
  return fmt::format(
      "levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: end, area: {}}}{}]\n"
      "roads: [{{id: street, line: [[0, 0], [{}, 0]], speed_limit: 10}}]\n",
      format_rectangle(0, -6, length_m, 6), format_rectangle(length_m - 3, -6, length_m, 6), other_exits,
      length_m);
}

/// A simulation that also reduces its tallies, as the readers of a run do.
class DistrictRun {
 public:
  explicit DistrictRun(const std::shared_ptr<const World>& world)
      : simulation(world, 1), catalog(parse_catalog(world->get_catalog_bytes())), report(catalog) {
    report.add_summary({.tally = simulation.get_output().tally});
  }

  void advance_tick() {
    simulation.advance_tick();
    report.add_summary({.tick = simulation.get_tick(), .tally = simulation.get_output().tally});
  }

  void advance_to_end() {
    while (!simulation.is_finished()) advance_tick();
  }

  PersonCounts count_persons() const { return report.sum_counts(select_cohorts(catalog)); }

  CrowdSimulation simulation;
  Catalog catalog;
  PersonReport report;
};

}  // namespace throng
