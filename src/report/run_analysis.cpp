#include "report/run_analysis.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "query/comparison.h"
#include "query/csv.h"
#include "scenario/coordinate_converter.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxListedTrappedCount = 1000;
constexpr size_t kMaxListedDifferenceCount = 10;
constexpr size_t kHotSpotCount = 10;
/// Cells within this many cells of a hot spot belong to it.
constexpr int32_t kHotSpotRadius = 5;

bool has_stored_state(RunReader& reader, Tick tick) {
  try {
    reader.get_layout(tick);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

Json convert_position(const CoordinateConverter& converter, const Point3& position) {
  const ScenarioPoint point = converter.convert_to_scenario({position.x, position.y});
  return {{"x", point.x}, {"y", point.y}, {"z", convert_mm_to_metres(position.z)}};
}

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

Json list_hot_spots(const Catalog& catalog, const DensitySummary& density) {
  const CoordinateConverter converter(catalog.frame);
  const int32_t size_mm = density.grid.cell_size_mm;
  std::vector<CellHistory> candidates = density.cells;
  Json list = Json::array();
  while (!candidates.empty() && list.size() < kHotSpotCount) {
    const CellHistory peak = std::ranges::max(candidates, {}, &CellHistory::get_peak_density);
    Json& item = list.emplace_back(convert_position(
        converter, {peak.cell.column * size_mm + size_mm / 2, peak.cell.row * size_mm + size_mm / 2,
                    density.grid.layer_elevations_mm[peak.cell.layer]}));
    item["peak_density"] = std::round(peak.get_peak_density() * 100) / 100;
    item["peak_time"] = convert_to_seconds(peak.peak_tick);
    item["congested_time"] = convert_to_seconds(peak.congested_ticks);
    std::erase_if(candidates, [&](const CellHistory& other) {
      return other.cell.layer == peak.cell.layer &&
             std::abs(other.cell.row - peak.cell.row) <= kHotSpotRadius &&
             std::abs(other.cell.column - peak.cell.column) <= kHotSpotRadius;
    });
  }
  return list;
}

/// How many agents of `run_a` at `tick` differ from those of `run_b` or are absent there, and where they are.
Json locate_difference(RunReader& run_a, RunReader& run_b, Tick tick) {
  const std::vector<Entity> a = run_a.read_entities(tick, kEverywhere);
  const std::vector<Entity> b = run_b.read_entities(tick, kEverywhere);
  std::vector<Entity> different;
  auto other = b.begin();
  for (const Entity& entity : a) {
    while (other != b.end() && other->id < entity.id) ++other;
    if (entity.is_agent() && (other == b.end() || *other != entity)) different.push_back(entity);
  }
  Json location = {{"time", convert_to_seconds(tick)}, {"agent_count", different.size()}};
  if (different.empty()) return location;
  Box3 bounds = kEmptyBox;
  for (const Entity& entity : different) bounds = bounds.get_union({entity.position, entity.position});
  const CoordinateConverter converter(run_a.get_catalog().frame);
  location["min"] = convert_position(converter, bounds.min);
  location["max"] = convert_position(converter, bounds.max);
  location["agents"] = convert_agents(run_a.get_catalog(), different, kMaxListedDifferenceCount);
  return location;
}

}  // namespace

RunAnalysis analyze_run(RunReader& reader, Tick min_density_interval_ticks) {
  RunAnalysis analysis{reader.get_catalog(), build_evacuation_report(reader)};
  Json& document = analysis.document =
      convert_report_to_json(analysis.evacuation, analysis.catalog, reader.get_definition());
  if (!has_stored_state(reader, 0)) return analysis;

  const DensitySummary& density = analysis.density.emplace(
      summarize_density(reader, analysis.evacuation.last_tick, min_density_interval_ticks));
  const Json hot_spots = list_hot_spots(analysis.catalog, density);
  document["peak_density"] = hot_spots.empty() ? Json(0.0) : hot_spots[0]["peak_density"];
  document["congested_time"] = convert_to_seconds(density.congested_ticks);
  document["congested_person_seconds"] = density.congested_person_ticks / kTicksPerSecond;
  document["density_cell_size"] = convert_mm_to_metres(density.grid.cell_size_mm);
  document["density_interval"] = convert_to_seconds(density.grid.interval_ticks);
  document["hot_spots"] = hot_spots;

  std::vector<Entity> trapped;
  if (analysis.evacuation.trapped_count > 0)
    trapped = reader.read_entities(analysis.evacuation.last_tick, kEverywhere);
  std::erase_if(trapped, [](const Entity& entity) { return !entity.is_agent() || !entity.is_trapped(); });
  std::vector<uint64_t> trapped_counts(analysis.catalog.cohorts.size());
  for (const Entity& agent : trapped) ++trapped_counts.at(agent.cohort);
  for (auto count = trapped_counts.begin(); Json & group : document["groups"])
    group["trapped_count"] = *count++;
  document["trapped"] = convert_agents(analysis.catalog, trapped, kMaxListedTrappedCount);
  return analysis;
}

Json compare_runs(RunReader& run_a, const RunAnalysis& a, RunReader& run_b, const RunAnalysis& b) {
  const std::optional<Tick> first_tick = find_first_different_tick(run_a, run_b);
  Json comparison = compare_reports(a.document, b.document, first_tick);
  const bool can_locate =
      first_tick && has_stored_state(run_a, *first_tick) && has_stored_state(run_b, *first_tick);
  comparison["first_difference"] = can_locate ? locate_difference(run_a, run_b, *first_tick) : Json();
  return comparison;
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
  for (const char* section : {"exits", "doors", "groups"}) {
    for (const auto& [id, measures] : document[section].items()) add_rows(section, id, measures);
  }
  return text;
}

}  // namespace throng
