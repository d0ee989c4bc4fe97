#include "report/run_analysis.h"

#include <algorithm>
#include <cmath>
#include <future>

#include "base/units.h"
#include "model/model.h"
#include "query/closure_intervals.h"
#include "query/comparison.h"
#include "query/csv.h"
#include "query/run_outcome.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxListedTrappedCount = 1000;
constexpr size_t kHotSpotCount = 10;

/// The first `max_count` of `agents`.
Json convert_agents(const Catalog& catalog, std::span<const Entity> agents, size_t max_count) {
  const CoordinateConverter converter(catalog.frame);
  Json list = Json::array();
  for (const Entity& agent : agents.first(std::min(agents.size(), max_count))) {
    Json& item = list.emplace_back(Json{{"id", agent.id}, {"group", catalog.cohorts.at(agent.cohort).id}});
    item.update(convert_position(converter, agent.position));
  }
  return list;
}

/// Adds the highest density of the cell of `spot`, and when it occurs.
Json add_peak(Json location, const DensitySummary& density, const HotSpot& spot) {
  const CellHistory& history = density.get_history(spot.cell);
  location["peak_density"] = std::round(history.get_peak_density() * 100) / 100;
  location["peak_time"] = convert_to_seconds(history.peak_tick);
  location["congested_time"] = convert_to_seconds(history.congested_ticks);
  return location;
}

void analyze_density(RunReader& reader, Tick min_interval_ticks, bool is_by_layer,
                     std::span<const Entity> stuck_agents, Tick compared_tick, RunAnalysis& analysis) {
  const WalkableCoverage coverage(analysis.catalog, choose_density_grid(analysis.catalog));
  const Tick last_tick = analysis.evacuation.last_tick;
  DensitySummary& density = analysis.density.emplace(
      summarize_density(reader, coverage, last_tick, min_interval_ticks, is_by_layer));
  const Tick interval_ticks = density.grid.interval_ticks;
  const Tick next_sample = last_tick / interval_ticks + 1;
  if (const Tick end_sample = compared_tick / interval_ticks + 1; next_sample < end_sample) {
    add_repeated_sample(density,
                        summarize_remaining_crowd(coverage, density.grid, next_sample * interval_ticks,
                                                  stuck_agents, is_by_layer),
                        end_sample - next_sample);
  }
  analysis.hot_spots = find_hot_spots(collect_values(density, &CellHistory::get_peak_density), kHotSpotCount);
  Json hot_spots = Json::array();
  for (const HotSpot& spot : analysis.hot_spots)
    hot_spots.push_back(add_peak(locate_cell(analysis.catalog, density.grid, spot.cell), density, spot));
  Json& document = analysis.document;
  document["peak_density"] = hot_spots.empty() ? Json(0.0) : hot_spots[0]["peak_density"];
  document["congested_time"] = convert_to_seconds(density.congested_ticks);
  document["congested_person_seconds"] = density.congested_person_ticks / kTicksPerSecond;
  document["density_cell_size"] = convert_mm_to_metres(density.grid.cell_size_mm);
  document["density_interval"] = convert_to_seconds(density.grid.interval_ticks);
  document["hot_spots"] = hot_spots;
}

/// Absent if they cannot be read.
std::optional<std::vector<Entity>> read_stuck_agents(RunReader& reader, const RunAnalysis& analysis) {
  const bool is_stalled = find_end_reason(analysis.evacuation, analysis.definition) == EndReason::kStalled;
  std::vector<Entity> agents;
  if (is_stalled || analysis.evacuation.trapped_count > 0) {
    if (!has_stored_state(reader, analysis.evacuation.last_tick) &&
        analysis.definition.model_version != kModelVersion)
      return std::nullopt;
    agents = reader.read_entities(analysis.evacuation.last_tick, kEverywhere);
  }
  std::erase_if(agents, [&](const Entity& entity) {
    return !entity.is_agent() || !(is_stalled || entity.is_trapped());
  });
  return agents;
}

void locate_stuck_agents(std::vector<Entity> agents, RunAnalysis& analysis) {
  for (const Entity& agent : agents) analysis.stuck_positions.push_back(agent.position);
  std::erase_if(agents, std::not_fn(&Entity::is_trapped));
  std::vector<uint64_t> trapped_counts(analysis.catalog.cohorts.size());
  for (const Entity& agent : agents) ++trapped_counts.at(agent.cohort);
  for (auto count = trapped_counts.begin(); Json & group : analysis.document["groups"])
    group["trapped_count"] = *count++;
  analysis.document["trapped"] = convert_agents(analysis.catalog, agents, kMaxListedTrappedCount);
}

void compare_densities(RunComparison& comparison) {
  const auto& [a, b] = comparison.runs;
  comparison.document["hot_spots"] = {{"a", a.document.value("hot_spots", Json())},
                                      {"b", b.document.value("hot_spots", Json())}};
  Json& locations = comparison.document["worsened_locations"];
  if (have_different_cell_sizes(a, b)) {
    for (const char* key : {"peak_density", "congested_time", "congested_person_seconds"})
      comparison.document[key]["difference"] = nullptr;
  }
  if (!have_comparable_densities(a, b)) return;
  comparison.worsened_locations = find_worsened_locations(subtract_crowding(*b.density, *a.density));
  locations = Json::array();
  for (const HotSpot& spot : comparison.worsened_locations)
    locations.push_back(
        add_peak(convert_worsened_location(b.catalog, b.density->grid, spot), *b.density, spot));
}

/// How many agents of `run_a` at `tick` differ from those of `run_b` or are absent there, and where they are.
Json locate_difference(RunReader& run_a, RunReader& run_b, Tick tick) {
  const EntityDifference difference = run_a.find_difference(run_b, tick);
  Json location = {{"time", convert_to_seconds(tick)}, {"agent_count", difference.agent_count}};
  if (difference.agent_count == 0) return location;
  const CoordinateConverter converter(run_a.get_catalog().frame);
  location["min"] = convert_position(converter, difference.bounds.min);
  location["max"] = convert_position(converter, difference.bounds.max);
  location["agents"] =
      convert_agents(run_a.get_catalog(), difference.first_agents, EntityDifference::kMaxListedCount);
  return location;
}

}  // namespace

RunAnalysis analyze_run(RunReader& reader, EvacuationReport evacuation, Tick min_density_interval_ticks,
                        bool is_density_by_layer, Tick compared_tick) {
  RunAnalysis analysis{reader.get_catalog(), reader.get_definition(), std::move(evacuation)};
  analysis.document = convert_report_to_json(analysis.evacuation, analysis.catalog, analysis.definition);
  if (!has_stored_state(reader, 0)) return analysis;
  std::optional<std::vector<Entity>> stuck_agents = read_stuck_agents(reader, analysis);
  analyze_density(reader, min_density_interval_ticks, is_density_by_layer,
                  stuck_agents ? std::span(*stuck_agents) : std::span<Entity>(), compared_tick, analysis);
  if (stuck_agents) locate_stuck_agents(std::move(*stuck_agents), analysis);
  return analysis;
}

RunComparison compare_runs(const std::array<RunReader*, 2>& readers,
                           std::array<EvacuationReport, 2> reports) {
  Tick last_tick = std::max(reports[0].last_tick, reports[1].last_tick);
  Tick density_interval_ticks = 0;
  std::array<std::string, 2> descriptions;
  std::array<Json, 2> whole_runs;
  for (const size_t side : {0, 1}) {
    RunReader& reader = *readers[side];
    if (is_cut_off(reports[side], reader.get_definition()))
      last_tick = std::min(last_tick, reports[side].last_tick);
    density_interval_ticks = std::max(density_interval_ticks, get_stored_density_grid(reader).interval_ticks);
    descriptions[side] = describe_run(reader.get_catalog(), reader.get_definition(), reports[side]);
    whole_runs[side] = convert_report_to_json(reports[side], reader.get_catalog(), reader.get_definition());
  }
  // Densities by surface and by layer differ for the same crowd.
  const bool is_density_by_layer = is_stored_by_layer(*readers[0], reports[0].last_tick) ||
                                   is_stored_by_layer(*readers[1], reports[1].last_tick);
  const auto analyze_side = [&](size_t side) {
    const bool is_longer = reports[side].last_tick > last_tick;
    return analyze_run(
        *readers[side],
        is_longer ? build_evacuation_report(*readers[side], last_tick) : std::move(reports[side]),
        density_interval_ticks, is_density_by_layer, last_tick);
  };
  std::future<RunAnalysis> future_b = std::async(std::launch::async, analyze_side, 1);
  RunComparison comparison{descriptions, {analyze_side(0), future_b.get()}};

  const std::optional<Tick> first_tick = find_first_different_tick(*readers[0], *readers[1]);
  Json& document = comparison.document =
      compare_reports(comparison.runs[0].document, comparison.runs[1].document, first_tick);
  const Json whole = compare_reports(whole_runs[0], whole_runs[1], first_tick);
  for (const char* key : {"finished", "state", "end_reason", "ticks", "evacuation_time", "evacuation_time_50",
                          "evacuation_time_95"})
    document[key] = whole[key];
  document["compared_ticks"] = last_tick;
  for (const auto& [side, key] : {std::pair(0, "a"), {1, "b"}}) {
    const RunDefinition& definition = readers[side]->get_definition();
    document["model_version"][key] = definition.is_inferred() ? Json() : Json(definition.model_version);
    document["world_hash"][key] = format_hash(definition.world_hash);
  }
  const bool can_locate =
      first_tick && has_stored_state(*readers[0], *first_tick) && has_stored_state(*readers[1], *first_tick);
  document["first_difference"] =
      can_locate ? locate_difference(*readers[0], *readers[1], *first_tick) : Json();
  compare_densities(comparison);
  return comparison;
}

bool have_different_cell_sizes(const RunAnalysis& a, const RunAnalysis& b) {
  return a.density && b.density && a.density->grid.cell_size_mm != b.density->grid.cell_size_mm;
}

bool have_comparable_densities(const RunAnalysis& a, const RunAnalysis& b) {
  return a.density && b.density && a.density->grid == b.density->grid && a.catalog.frame == b.catalog.frame;
}

std::string describe_run(const Catalog& catalog, const RunDefinition& definition,
                         const EvacuationReport& report) {
  const std::string events =
      describe_added_events(definition, report.is_finished ? report.last_tick : kNoTick);
  return fmt::format("{}, seed {}{}{}; {}", catalog.name,
                     definition.is_inferred() ? "unknown" : std::to_string(definition.seed),
                     events.empty() ? "" : ", ", events, describe_outcome(report, definition));
}

std::string convert_to_csv(const Json& document, bool is_comparison) {
  std::string text = is_comparison ? "section,id,measure,a,b,difference\n" : "section,id,measure,value\n";
  const auto add_rows = [&](std::string_view section, std::string_view id, const Json& measures) {
    for (const auto& [measure, value] : measures.items()) {
      if (is_comparison ? !value.contains("difference") : value.is_structured()) continue;
      text += fmt::format("{},{},{}", section, escape_csv_field(id), measure);
      for (const Json& field : is_comparison ? value : Json::array({value}))
        text += "," + format_csv_value(field);
      text += '\n';
    }
  };
  add_rows("run", "", document);
  if (is_comparison) {
    for (const char* key : {"state", "end_reason", "model_version", "world_hash"})
      text += fmt::format("run,,{},{},{},\n", key, format_csv_value(document[key]["a"]),
                          format_csv_value(document[key]["b"]));
    text += fmt::format("run,,compared_ticks,{0},{0},0\n", document["compared_ticks"].dump());
  }
  for (const char* section : {"exits", "doors", "groups"}) {
    for (const auto& [id, measures] : document[section].items()) add_rows(section, id, measures);
  }
  return text;
}

}  // namespace throng
