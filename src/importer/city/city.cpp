#include "importer/city/city.h"

#include "base/error.h"
#include "importer/city/town.h"
#include "importer/city/traffic.h"
#include "importer/city/venues.h"

namespace throng {
namespace {

constexpr GridIndex kMinGridSize = {8, 5};
/// A town with fewer pedestrians has smaller blocks.
constexpr double kFullScalePedestrianCount = 400'000;
/// No cell holds more on average, so the search for the town's size may start from this estimate.
constexpr double kMaxPedestriansPerCell = 11'000;

void check_options(const CityOptions& options) {
  if (options.agent_count < kMinCityAgentCount || options.agent_count > kMaxCityAgentCount) {
    throw InputError("--agents {} is outside the range {} to {}", options.agent_count, kMinCityAgentCount,
                     kMaxCityAgentCount);
  }
  if (options.surge_count > options.agent_count) {
    throw InputError("--surge {} exceeds --agents {}, which includes the surge", options.surge_count,
                     options.agent_count);
  }
}

/// Builds the smallest town that has the capacity for `pedestrian_count`, and returns its grid.
StreetGrid build_fitting_town(CityBuilder& builder, const CityOptions& options, uint32_t pedestrian_count) {
  const double scale = std::clamp(std::sqrt(pedestrian_count / kFullScalePedestrianCount), 0.5, 1.0);
  const double shelter_count = std::min(0.18 * std::sqrt(options.agent_count), 800.0);
  for (GridIndex size = kMinGridSize;; ++(size.row + 2 < size.column ? size.row : size.column)) {
    if (size.column * size.row * kMaxPedestriansPerCell < pedestrian_count) continue;
    const StreetGrid grid(options.seed, size, scale);
    builder = CityBuilder(options.seed);
    build_town(builder, grid, shelter_count);
    if (builder.get_pending_capacity() >= pedestrian_count) return grid;
  }
}

/// Builds the arena beside the middle of the town's eastern boundary; returns the circle that contains it.
std::pair<Vector2, double> attach_arena(CityBuilder& builder, const StreetGrid& grid, uint32_t surge_count) {
  const GridIndex size = grid.get_size();
  double max_x = 0;
  for (int row = 0; row <= size.row; ++row) max_x = std::max(max_x, grid.get_position({size.column, row}).x);
  const int row = size.row / 2 / StreetGrid::kDistrictSize * StreetGrid::kDistrictSize + 1;
  return build_arena(builder, surge_count,
                     {grid.get_position({size.column, row}), grid.get_position({size.column, row + 1})},
                     max_x);
}

}  // namespace

Scenario generate_city(const CityOptions& options) {
  check_options(options);
  const uint32_t town_count = options.agent_count - options.surge_count;
  const uint32_t vehicle_count = std::min(options.agent_count / 100, town_count);

  CityBuilder builder(options.seed);
  const StreetGrid grid = build_fitting_town(builder, options, town_count - vehicle_count);
  builder.assign_population(town_count - vehicle_count);
  std::pair<Vector2, double> arena_circle;
  if (options.surge_count > 0) arena_circle = attach_arena(builder, grid, options.surge_count);
  build_traffic(builder, grid, vehicle_count, arena_circle);

  Scenario& scenario = builder.get_scenario();
  scenario.name = fmt::format("city-{}", options.agent_count);
  scenario.duration = 2 * (7200 + options.agent_count / 250) * kTicksPerSecond;
  return std::move(scenario);
}

}  // namespace throng
