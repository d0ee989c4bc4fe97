#include "compiler/households/walker_origins.h"

#include "compiler/households/site_search.h"

namespace throng {
namespace {

/// However sudden the departure, a row gets no more origins for its rate than one for this many persons.
constexpr uint32_t kMinPersonsPerOrigin = 50;

/// The sites do not depend on the share of the mode, so a household has the same in every variant.
std::vector<Point2> find_walker_sites(const OriginFinder& finder, const Population& population,
                                      uint32_t cohort, const PlannedRow& row, const SiteArea& area) {
  const uint32_t person_count = row.persons.person_count;
  const OriginRequest request = {
      .cohort_index = cohort,
      .radius_mm = static_cast<int32_t>(population.cohorts[cohort].max_radius_mm),
      .box = area.box,
      .locate =
          [&](std::span<const Point2> points) {
            std::vector<bool> is_inside(points.size());
            for (size_t index = 0; index < points.size(); ++index)
              is_inside[index] = area.contains(points[index]);
            return is_inside;
          },
      .min_count = std::min(count_required_origins(population, population.cohorts[cohort], person_count),
                            person_count / kMinPersonsPerOrigin + 1),
      .max_count = row.get_max_site_count(),
      .sample_key = row.persons.first_id,
      .first_id = row.persons.first_id};
  std::vector<Point2> points = finder.find_wall_origins(request).points;
  return points.empty() ? finder.find_open_origins(request).points : points;
}

}  // namespace

WalkerOrigins place_walker_origins(const Scenario& scenario, const HouseholdPlan& plan, const Mesh& mesh,
                                   const Population& population, std::span<const OriginFinder> finders,
                                   CompileErrors& errors, ThreadPool& pool) {
  WalkerOrigins result = {std::vector<std::vector<SpawnPoint>>(scenario.levels.size())};
  size_t origin_count = 0;
  for (const HouseholdsSpec& households : scenario.households) {
    const SiteSearch search(scenario, plan, households);
    for (uint32_t mode = 0; mode < households.modes.size(); ++mode) {
      const ModeSpec& spec = households.modes[mode];
      if (spec.is_vehicle || spec.share == 0) continue;
      const auto sites = search.find_sites<Point2>(
          [&](const PlannedRow& row, const SiteArea& area) {
            return find_walker_sites(finders[households.level], population, plan.find_cohort(row, spec), row,
                                     area);
          },
          fmt::format("walkable area of level '{}' with a route to an exit of '{}'",
                      scenario.levels[households.level].name.id, spec.id),
          {&mode, 1}, origin_count, errors, pool);
      for (uint32_t index = 0; index < sites.size(); ++index) {
        const PlannedRow& row = search.get_rows()[index];
        const auto site_count = static_cast<uint32_t>(sites[index].size());
        // Consecutive households are far apart.
        const uint64_t multiplier = find_scattering_multiplier(std::max(site_count, 1U));
        for (const OriginBirths& births :
             distribute_households(row, mode, site_count, result.agent_ids, errors)) {
          const Point2& site = sites[index][births.site * multiplier % site_count];
          result.points[households.level].push_back(
              {.position = {site.x, site.y, scenario.levels[households.level].elevation_mm},
               .cohort = plan.find_cohort(row, spec),
               .first_index = births.first_index,
               .birth_count = births.birth_count,
               .row = search.get_first_row() + index});
          ++origin_count;
        }
      }
    }
  }
  for (uint32_t level = 0; level < result.points.size(); ++level) {
    pool.run_loop(result.points[level].size(), [&](size_t index, size_t) {
      SpawnPoint& point = result.points[level][index];
      point.cell = mesh.find_cell(level, {point.position.x, point.position.y});
    });
  }
  return result;
}

}  // namespace throng
