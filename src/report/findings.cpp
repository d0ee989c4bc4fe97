#include "report/findings.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"
#include "query/run_outcome.h"
#include "report/district_statistics.h"
#include "report/location_names.h"
#include "report/measures.h"
#include "report/table.h"
#include "report/traffic_results.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kNamedPassageCount = 4;
/// Stuck agents are counted in squares of this side.
constexpr double kStuckSquareSideMm = 20'000;

/// Those who do not get out outweigh any time.
std::string describe_outcome_change(const Json& comparison, bool is_partial, bool is_of_persons) {
  const auto get_change = [&](const char* key) { return comparison[key]["difference"].get<int64_t>(); };
  const char* noun = is_of_persons ? "persons" : "agents";
  if (const int64_t change = is_of_persons ? get_change("person_count") - get_change("exited_count")
                                           : get_change("not_evacuated_count");
      change != 0) {
    const char* side = change > 0 ? "B" : "A";
    const std::string count = format_value(std::abs(change));
    if (is_partial)
      return fmt::format("By then, {} has {} more {} who are not evacuated.", side, count, noun);
    return fmt::format("{} is worse, whatever its times and densities: {} more {} are not evacuated.", side,
                       count, noun);
  }
  std::vector<std::string> changes;
  using Shares = std::array<std::pair<Measure, const char*>, 3>;
  for (const auto& [measure, share] : is_of_persons ? Shares{{{kClearanceTimes[0], "50% cleared"},
                                                              {kClearanceTimes[1], "90% cleared"},
                                                              {kClearanceTimes[3], "100% cleared"}}}
                                                    : Shares{{{kEvacuationTime50, "50% evacuated"},
                                                              {kEvacuationTime95, "95% evacuated"},
                                                              {kEvacuationTime, "100% evacuated"}}}) {
    const Json& change = comparison[measure.key]["difference"];
    if (change.is_number() && change != 0)
      changes.push_back(
          fmt::format("{} {} s {}", share, std::abs(change.get<double>()), change > 0 ? "later" : "sooner"));
  }
  return changes.empty() ? "" : fmt::format("B has {} than A.", fmt::join(changes, ", "));
}

std::vector<std::string> list_cut_off_sides(const RunComparison& comparison) {
  std::vector<std::string> sides;
  for (const auto& [side, key] : {std::pair(0, "a"), {1, "b"}}) {
    const RunAnalysis& run = comparison.runs[side];
    if (comparison.document["ticks"][key] == comparison.document["compared_ticks"] &&
        is_cut_off(run.evacuation, run.definition))
      sides.emplace_back(side == 0 ? "A" : "B");
  }
  return sides;
}

std::string describe_worst_congestion(std::string_view subject, const RunAnalysis& analysis) {
  if (analysis.hot_spots.empty()) return {};
  const Json& spot = analysis.document["hot_spots"][0];
  return fmt::format("{} is {}: {} persons/m² at {} s.", subject, describe_location(spot),
                     spot["peak_density"].dump(), spot["peak_time"].dump());
}

std::string describe_added_crowding(const Json& location) {
  return fmt::format("B adds the most crowding {}, where it {}.", describe_location(location),
                     location["peak_time"].is_null()
                         ? "lasts longer, without a higher peak"
                         : fmt::format("peaks at {} s", location["peak_time"].dump()));
}

std::string describe_stuck_agents(std::string_view run_suffix, const RunAnalysis& analysis) {
  if (analysis.stuck_positions.empty()) return {};
  const DensityGrid& grid = analysis.density->grid;
  std::map<std::tuple<uint32_t, double, double>, std::vector<Point3>> squares;
  for (const Point3& position : analysis.stuck_positions) {
    squares[{grid.find_layer(position.z), std::floor(position.x / kStuckSquareSideMm),
             std::floor(position.y / kStuckSquareSideMm)}]
        .push_back(position);
  }
  const std::vector<Point3>& positions =
      std::ranges::max_element(squares, {}, [](const auto& square) { return square.second.size(); })->second;
  return fmt::format("Trapped or stalled at the end{}: {}, with the largest cluster {}.", run_suffix,
                     format_value(analysis.stuck_positions.size()),
                     describe_position(analysis.catalog, grid, positions[positions.size() / 2]));
}

std::string describe_worst_catch(std::string_view run_suffix, const Json& document) {
  const Json locations = document.value("caught_locations", Json::array());
  if (locations.empty()) return {};
  return fmt::format("Persons caught{}: {}, most often by {} {}, from {} s.", run_suffix,
                     format_value(document["caught_count"]), locations[0]["hazard"].get<std::string>(),
                     describe_location(locations[0]), locations[0]["first_caught_time"].dump());
}

/// `items` are the exits of a report; empty for fewer than two.
std::string describe_exit_use(const Json& items) {
  const auto find_largest = [&](const char* key) {
    auto largest = items.begin();
    for (auto item = items.begin(); item != items.end(); ++item) {
      if (item->at(key) > largest->at(key)) largest = item;
    }
    return largest;
  };
  if (items.size() < 2 || find_largest("count")->at("count") == 0) return {};
  const auto busiest = find_largest("count");
  const auto last = find_largest("last_time");
  return fmt::format("The busiest exit is {}, with {} agents. The last agent to leave takes {}, at {} s.",
                     busiest.key(), format_value(busiest->at("count")), last.key(),
                     last->at("last_time").dump());
}

/// `items` are the exits or doors of a comparison. One that a run lacks has no agents there.
std::string describe_passage_changes(std::string_view noun, const Json& items) {
  std::multimap<int64_t, std::string, std::greater<>> changes;
  for (const auto& [id, item] : items.items()) {
    const auto get_count = [&count = item["count"]](const char* side) {
      return count[side].is_null() ? 0 : count[side].get<int64_t>();
    };
    const int64_t a = get_count("a");
    const int64_t b = get_count("b");
    if (a != b)
      changes.emplace(std::abs(b - a), fmt::format("{} {} → {}", id, format_value(a), format_value(b)));
  }
  if (changes.empty()) return {};
  return fmt::format("The {} whose use changes most, in agents from A to B: {}.", noun,
                     fmt::join(changes | std::views::values | std::views::take(kNamedPassageCount), "; "));
}

}  // namespace

std::string describe_answer(const RunAnalysis& analysis) {
  const Json& document = analysis.document;
  const bool is_of_persons = is_district(analysis.catalog);
  const char* noun = is_of_persons ? "persons" : "agents";
  const uint64_t count = document[is_of_persons ? "person_count" : "agent_count"];
  const uint64_t left_count = document[is_of_persons ? "exited_count" : "removal_count"];
  const Json& time = document[is_of_persons ? kClearanceTimes[3].key : kEvacuationTime.key];
  const Json& time_95 = document[is_of_persons ? kClearanceTimes[2].key : kEvacuationTime95.key];
  if (time.is_number()) {
    return fmt::format("All {} {} have left after {} s, and 95% after {} s.", format_value(count), noun,
                       format_value(time), format_value(time_95));
  }
  return fmt::format(
      "{} of {} {} {}.", format_value(count - left_count), format_value(count), noun,
      is_cut_off(analysis.evacuation, analysis.definition)
          ? fmt::format("have not left by {} s", convert_ticks_to_seconds(analysis.evacuation.last_tick))
          : "do not get out");
}

std::string describe_answer(const RunComparison& comparison) {
  if (!list_cut_off_sides(comparison).empty()) return {};
  const std::string change = describe_outcome_change(comparison.document, false, comparison.is_of_persons());
  return change.empty() ? "A and B evacuate equally many, and do not differ in the times that both reach."
                        : change;
}

std::vector<std::string> list_findings(const RunAnalysis& analysis) {
  std::vector<std::string> sentences = {describe_stuck_agents("", analysis),
                                        describe_worst_catch("", analysis.document),
                                        describe_exit_use(analysis.document["exits"]),
                                        describe_worst_congestion("The worst congestion", analysis),
                                        describe_worst_bottleneck("The worst bottleneck", analysis.document)};
  std::erase(sentences, "");
  return sentences;
}

std::vector<std::string> list_findings(const RunComparison& comparison) {
  const Json& document = comparison.document;
  const Tick last_tick = document["compared_ticks"];
  const std::vector<std::string> cut_off_sides = list_cut_off_sides(comparison);
  std::vector<std::string> sentences;
  const RunDefinition& a = comparison.runs[0].definition;
  const RunDefinition& b = comparison.runs[1].definition;
  if (a.is_inferred() || b.is_inferred()) {
    sentences.emplace_back(
        "A run's seed, closures and model version are unknown, so a difference need not come from a "
        "closure.");
  } else if (a.model_version != b.model_version) {
    sentences.emplace_back(
        "A and B were computed with different model versions, which changes results without any closure; "
        "compute both with one build.");
  } else if (a.world_hash != b.world_hash) {
    sentences.emplace_back(
        a.variant == b.variant
            ? "A and B have different scenarios, so a difference need not come from a closure."
            : "A and B have different worlds, because of a patch or of other scenarios, and are matched by "
              "IDs.");
  } else if (a.seed != b.seed) {
    sentences.emplace_back("A and B have different seeds, so a difference need not come from a closure.");
  }
  if (!cut_off_sides.empty()) {
    sentences.push_back(
        fmt::format("{0} {1} cut off at {2} s, so the counts, flows and densities of both runs cover only "
                    "the first {2} s.",
                    fmt::join(cut_off_sides, " and "), cut_off_sides.size() == 1 ? "was" : "were",
                    convert_ticks_to_seconds(last_tick)));
  }
  if (const int64_t change = document["trapped_count"]["difference"]; change != 0 && !cut_off_sides.empty()) {
    sentences.push_back(fmt::format("By then, {} has {} more agents who are trapped.", change > 0 ? "B" : "A",
                                    format_value(std::abs(change))));
  }
  if (!cut_off_sides.empty())
    sentences.push_back(describe_outcome_change(document, true, comparison.is_of_persons()));
  sentences.push_back(describe_stuck_agents(" in A", comparison.runs[0]));
  sentences.push_back(describe_stuck_agents(" in B", comparison.runs[1]));
  sentences.push_back(describe_worst_catch(" in A", comparison.runs[0].document));
  sentences.push_back(describe_worst_catch(" in B", comparison.runs[1].document));
  sentences.push_back(describe_passage_changes("exits", document["exits"]));
  sentences.push_back(describe_passage_changes("doors", document["doors"]));
  if (have_different_cell_sizes(comparison.runs[0], comparison.runs[1])) {
    sentences.push_back(
        fmt::format("The densities are not comparable: A has cells of {} m and B of {} m, and larger cells "
                    "give lower peaks.",
                    comparison.runs[0].document["density_cell_size"].get<double>(),
                    comparison.runs[1].document["density_cell_size"].get<double>()));
  }
  sentences.push_back(describe_worst_congestion("The worst congestion of A", comparison.runs[0]));
  sentences.push_back(describe_worst_congestion("The worst congestion of B", comparison.runs[1]));
  sentences.push_back(describe_worst_bottleneck("The worst bottleneck of A", comparison.runs[0].document));
  sentences.push_back(describe_worst_bottleneck("The worst bottleneck of B", comparison.runs[1].document));
  if (!comparison.worsened_locations.empty())
    sentences.push_back(describe_added_crowding(document["worsened_locations"][0]));
  std::erase(sentences, "");
  return sentences;
}

}  // namespace throng
