#include "query/comparison.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

/// The table lists this many exits, doors and groups, those with the largest change.
constexpr size_t kMaxTableRows = 12;

Json compare_values(const Json& a, const Json& b) {
  Json difference;
  if (a.is_number_integer() && b.is_number_integer()) {
    difference = b.get<int64_t>() - a.get<int64_t>();
  } else if (a.is_number() && b.is_number()) {
    difference = std::round((b.get<double>() - a.get<double>()) * 1000) / 1000;
  }
  return {{"a", a}, {"b", b}, {"difference", difference}};
}

/// Compares two {ID: {measure: value}} objects; an ID that one run lacks has null values there.
Json compare_objects(const Json& a, const Json& b) {
  std::map<std::string, std::array<Json, 2>> pairs;
  for (const auto& [id, measures] : a.items()) pairs[id][0] = measures;
  for (const auto& [id, measures] : b.items()) pairs[id][1] = measures;
  Json::object_t objects;
  for (auto& [id, pair] : pairs) {
    const Json measures = pair[0].is_null() ? pair[1] : pair[0];
    Json object;
    for (const auto& item : measures.items())
      object[item.key()] = compare_values(pair[0][item.key()], pair[1][item.key()]);
    objects.emplace_back(id, std::move(object));
  }
  return objects;
}

std::string format_row(std::string_view label, const Json& measure) {
  const auto format_value = [](const Json& value) { return value.is_null() ? "-" : value.dump(); };
  const Json& difference = measure["difference"];
  return fmt::format("{:<34} {:>11} {:>11} {:>11}\n", label, format_value(measure["a"]),
                     format_value(measure["b"]),
                     (difference.is_number() && difference > 0 ? "+" : "") + format_value(difference));
}

std::string format_largest_changes(std::string_view title, const Json& objects, const char* measure_name) {
  std::vector<std::pair<double, std::string>> rows;
  for (const auto& [id, object] : objects.items()) {
    const Json& measure = object[measure_name];
    if (measure["a"] == measure["b"]) continue;
    const double change =
        measure["difference"].is_null() ? INFINITY : std::abs(measure["difference"].get<double>());
    rows.emplace_back(-change, format_row("  " + id, measure));
  }
  if (rows.empty()) return {};
  std::ranges::sort(rows);
  std::string text = fmt::format("{}\n", title);
  for (size_t index = 0; index < std::min(rows.size(), kMaxTableRows); ++index) text += rows[index].second;
  if (rows.size() > kMaxTableRows)
    text += fmt::format("  and {} more (see --json)\n", rows.size() - kMaxTableRows);
  return text;
}

}  // namespace

std::optional<Tick> find_first_different_tick(RunReader& run_a, RunReader& run_b) {
  const Tick tick_count =
      std::min(run_a.get_progress().committed_tick_count, run_b.get_progress().committed_tick_count);
  std::vector<Hash128> digests;
  visit_summaries(run_a, tick_count,
                  [&](const TickSummary& summary) { digests.push_back(summary.state.digest); });
  std::optional<Tick> first_tick;
  visit_summaries(run_b, tick_count, [&](const TickSummary& summary) {
    if (!first_tick && summary.state.digest != digests[summary.tick]) first_tick = summary.tick;
  });
  return first_tick;
}

Json compare_reports(const Json& a, const Json& b, std::optional<Tick> first_tick) {
  Json comparison = {{"first_different_tick", first_tick ? Json(*first_tick) : Json()}};
  for (const char* key : {"name", "seed", "closures", "finished"})
    comparison[key] = {{"a", a[key]}, {"b", b[key]}};
  for (const char* key :
       {"ticks", "evacuation_time", "evacuation_time_50", "evacuation_time_95", "removal_count",
        "remaining_count", "trapped_count", "peak_density", "congested_time", "congested_person_seconds"}) {
    comparison[key] = compare_values(a.value(key, Json()), b.value(key, Json()));
  }
  for (const char* key : {"exits", "doors", "groups"}) comparison[key] = compare_objects(a[key], b[key]);
  return comparison;
}

std::string format_comparison(const Json& comparison) {
  std::string text;
  for (const auto& [label, side] : {std::pair("A", "a"), std::pair("B", "b")}) {
    const auto closures = comparison["closures"][side].get<std::vector<std::string>>();
    text += fmt::format("{}: {}, seed {}{}{}{}\n", label, comparison["name"][side].get<std::string>(),
                        comparison["seed"][side].dump(),
                        closures.empty() ? "" : ", closed: ", fmt::join(closures, ", "),
                        comparison["finished"][side].get<bool>() ? "" : " (not finished)");
  }
  const Json& first_tick = comparison["first_different_tick"];
  text += first_tick.is_null() ? "The runs are identical in every tick that both have.\n"
                               : fmt::format("The runs first differ at tick {}.\n", first_tick.dump());
  text += fmt::format("\n{:<34} {:>11} {:>11} {:>11}\n", "", "A", "B", "B - A");
  for (const auto& [label, key] :
       {std::pair("Evacuation time (s)", "evacuation_time"),
        std::pair("95% evacuated (s)", "evacuation_time_95"),
        std::pair("50% evacuated (s)", "evacuation_time_50"),
        std::pair("Peak density (1/m2)", "peak_density"), std::pair("Time above 4/m2 (s)", "congested_time"),
        std::pair("Agents remaining", "remaining_count"), std::pair("Agents trapped", "trapped_count"),
        std::pair("Ticks", "ticks")}) {
    text += format_row(label, comparison[key]);
  }
  return text + format_largest_changes("Agents per exit", comparison["exits"], "count") +
         format_largest_changes("Crossings per door", comparison["doors"], "count") +
         format_largest_changes("Evacuation time per group (s)", comparison["groups"], "evacuation_time");
}

}  // namespace throng
