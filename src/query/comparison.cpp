#include "query/comparison.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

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

}  // namespace

std::optional<Tick> find_first_different_tick(RunReader& run_a, RunReader& run_b) {
  const Tick tick_count =
      std::min(run_a.get_progress().committed_tick_count, run_b.get_progress().committed_tick_count);
  constexpr Tick kPageSize = 4096;
  for (Tick page_tick = 0; page_tick < tick_count; page_tick += kPageSize) {
    const Tick end_tick = std::min(page_tick + kPageSize, tick_count);
    std::vector<Hash128> digests;
    visit_summaries(
        run_a, end_tick, [&](const TickSummary& summary) { digests.push_back(summary.state.digest); },
        page_tick);
    std::optional<Tick> first_tick;
    visit_summaries(
        run_b, end_tick,
        [&](const TickSummary& summary) {
          if (!first_tick && summary.state.digest != digests[summary.tick - page_tick])
            first_tick = summary.tick;
        },
        page_tick);
    if (first_tick) return first_tick;
  }
  return std::nullopt;
}

Json compare_reports(const Json& a, const Json& b, std::optional<Tick> first_tick) {
  Json comparison = {{"first_different_tick", first_tick ? Json(*first_tick) : Json()}};
  for (const char* key : {"name", "seed", "closures", "openings", "finished", "state", "end_reason"})
    comparison[key] = {{"a", a[key]}, {"b", b[key]}};
  for (const char* key :
       {"ticks", "evacuation_time", "evacuation_time_50", "evacuation_time_95", "agent_count",
        "removal_count", "not_evacuated_count", "unborn_count", "remaining_count", "trapped_count",
        "peak_density", "congested_time", "congested_person_seconds"}) {
    comparison[key] = compare_values(a.value(key, Json()), b.value(key, Json()));
  }
  for (const char* key : {"exits", "doors", "groups"}) comparison[key] = compare_objects(a[key], b[key]);
  return comparison;
}

}  // namespace throng
