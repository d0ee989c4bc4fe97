#include "query/hazard_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "query/evacuation_report.h"

namespace throng {
namespace {

static_assert(kHazardIntervalTicks == kTicksPerSecond, "each sample of the exposure stands for a second");

struct HazardTotals {
  uint64_t caught_count = 0;
  uint64_t exposure = 0;
  std::optional<Tick> first_tick;
  std::optional<Tick> last_tick;

  void add_catch(const Catch& caught) {
    caught_count += caught.person_count;
    first_tick = first_tick.value_or(caught.tick);
    last_tick = caught.tick;
  }

  nlohmann::ordered_json convert_to_json() const {
    return {{"caught_count", caught_count},
            {"exposure", exposure},
            {"first_caught_time", convert_to_seconds(first_tick)},
            {"last_caught_time", convert_to_seconds(last_tick)}};
  }
};

}  // namespace

HazardSite locate_hazard_site(const Catalog& catalog, uint32_t site) {
  for (uint32_t index = 0; index < catalog.hazards.size(); ++index) {
    const Catalog::Hazard& hazard = catalog.hazards[index];
    const HazardGrid& grid = hazard.grid;
    const uint32_t offset = site - grid.first_site;
    if (site < grid.first_site || offset >= grid.count_cells() * hazard.levels.size()) continue;
    const uint32_t column = offset % grid.column_count;
    const uint32_t row = offset / grid.column_count % grid.row_count;
    return {index,
            hazard.levels[offset / grid.count_cells()],
            {grid.get_corner({column, row}), grid.get_corner({column + 1, row + 1})}};
  }
  throw CorruptDataError("the history has persons caught at site {}, which no hazard has", site);
}

HazardReport::HazardReport(const Catalog& catalog)
    : cohort_count_(catalog.cohorts.size()), exposures_(catalog.hazards.size() * cohort_count_) {
  for (const Catalog::Hazard& hazard : catalog.hazards) grids_.push_back(hazard.grid);
}

void HazardReport::add_summary(const TickSummary& summary) {
  const auto split_index = [&](uint64_t index) {
    const auto cohort = static_cast<uint16_t>(index);
    if (cohort >= cohort_count_) throw CorruptDataError("a hazard's tally has the unknown cohort {}", cohort);
    return std::pair(static_cast<uint32_t>(index >> 16), cohort);
  };
  for (const auto [index, count] : summary.tally.get_counts(TallyKind::kExposure)) {
    const auto [hazard, cohort] = split_index(index);
    exposures_.at(hazard * cohort_count_ + cohort) += count;
  }
  for (const auto [index, count] : summary.tally.get_counts(TallyKind::kCaughtAtSite)) {
    const auto [site, cohort] = split_index(index);
    catches.push_back({summary.tick - 1, site, cohort, static_cast<uint32_t>(count)});
  }
}

bool HazardReport::is_arrival_due(const RunDefinition& definition, Tick tick) const {
  return std::ranges::any_of(grids_, [&](const HazardGrid& grid) {
    return grid.startable < definition.start_ticks.size() &&
           compute_arrival_tick(definition.start_ticks[grid.startable], grid.last_delay) >= tick;
  });
}

nlohmann::ordered_json convert_hazards_to_json(const HazardReport& report, const Catalog& catalog,
                                               const RunDefinition& definition) {
  using Json = nlohmann::ordered_json;
  if (catalog.hazards.empty()) return Json::object();
  std::vector<HazardTotals> totals(catalog.hazards.size());
  std::vector cohort_totals(totals.size(), std::vector<HazardTotals>(catalog.cohorts.size()));
  for (const Catch& caught : report.catches) {
    const uint32_t hazard = locate_hazard_site(catalog, caught.site).hazard;
    totals[hazard].add_catch(caught);
    cohort_totals[hazard][caught.cohort].add_catch(caught);
  }
  uint64_t exposure = 0;
  Json::object_t hazards;
  for (uint32_t hazard = 0; hazard < totals.size(); ++hazard) {
    Json::object_t groups;
    for (uint32_t cohort = 0; cohort < catalog.cohorts.size(); ++cohort) {
      HazardTotals& group = cohort_totals[hazard][cohort];
      group.exposure = report.get_exposure(hazard, cohort);
      totals[hazard].exposure += group.exposure;
      if (group.exposure > 0) groups.emplace_back(catalog.cohorts[cohort].id, group.convert_to_json());
    }
    exposure += totals[hazard].exposure;
    const uint32_t startable = catalog.hazards[hazard].grid.startable;
    Json entry = totals[hazard].convert_to_json();
    entry["start_time"] = startable < definition.start_ticks.size()
                              ? convert_to_seconds(definition.start_ticks[startable])
                              : Json();
    entry["groups"] = std::move(groups);
    hazards.emplace_back(catalog.hazards[hazard].id, std::move(entry));
  }
  return {{"exposure", exposure}, {"hazards", std::move(hazards)}};
}

}  // namespace throng
