#include "compiler/hazards/hazard_grids.h"

#include <map>
#include <set>

#include "compiler/catalog_builder.h"
#include "compiler/hazards/grid_overlap.h"
#include "scenario/features/geotiff.h"
#include "scenario/scenario_limits.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr uint32_t kTileWidth = Hazards::kTileWidth;

/// A half-open box around all arrivals of `spec`.
Box2 measure_hazard_extent(const HazardSpec& spec, const CoordinateConverter& converter) {
  Box2 extent;
  for (const HazardSpec::ArrivalArea& arrival : spec.areas) extent.add_box(compute_area_box(arrival.area));
  if (!spec.raster) return extent;
  ScenarioBox box = {INFINITY, INFINITY, 0, -INFINITY, -INFINITY, 1};
  for (const double column : {0U, spec.raster->column_count}) {
    for (const double row : {0U, spec.raster->row_count}) {
      const auto [x, y] = spec.raster->convert_to_scenario(column, row);
      box = {std::min(box[0], x), std::min(box[1], y), 0, std::max(box[3], x), std::max(box[4], y), 1};
    }
  }
  const Box3 world_box = converter.convert_box(box);
  return {{world_box.min.x, world_box.min.y}, {world_box.max.x, world_box.max.y}};
}

/// The cells are aligned with the pixels of a projected raster, and otherwise with the scenario's axes.
HazardGrid plan_hazard_grid(const Scenario& scenario, const HazardSpec& spec, const Box3& bounds,
                            const CoordinateConverter& converter) {
  HazardGrid grid = {.cell_size_mm = spec.cell_size_mm,
                     .is_blocking = spec.is_blocking ? 1U : 0U,
                     .is_catching = spec.is_catching ? 1U : 0U};
  const Box2 extent = measure_hazard_extent(spec, converter);
  const Box2 box = {{std::max(extent.min.x, bounds.min.x), std::max(extent.min.y, bounds.min.y)},
                    {std::min(extent.max.x, bounds.max.x), std::min(extent.max.y, bounds.max.y)}};
  if (box.min.x >= box.max.x || box.min.y >= box.max.y) return grid;
  const ScenarioPoint anchor =
      spec.raster && scenario.frame.is_geographic == 0 ? spec.raster->origin : ScenarioPoint{};
  const double size_mm = spec.cell_size_mm;
  const auto align_down = [&](int32_t coordinate, double anchor_m, int64_t frame_origin_mm) {
    const double line = std::fmod(std::round(anchor_m * kMillimetresPerMetre), size_mm) -
                        static_cast<double>(frame_origin_mm);
    return static_cast<int32_t>(line + std::floor((coordinate - line) / size_mm) * size_mm);
  };
  grid.origin = {align_down(box.min.x, anchor.x, scenario.frame.origin_x_mm),
                 align_down(box.min.y, anchor.y, scenario.frame.origin_y_mm)};
  const GridPosition last_cell = grid.find_cell({box.max.x - 1, box.max.y - 1});
  grid.column_count = last_cell.column + 1;
  grid.row_count = last_cell.row + 1;
  return grid;
}

void fill_area_delays(const HazardSpec::ArrivalArea& arrival, const HazardGrid& grid,
                      std::vector<Tick>& delays) {
  GridOverlap overlap(grid);
  visit_area_edges(arrival.area,
                   [&](const Point2& start, const Point2& end) { overlap.add_edge(start, end); });
  overlap.visit_runs([&](uint32_t row, uint32_t first_column, uint32_t end_column) {
    for (Tick& delay :
         std::span(delays).subspan(grid.get_cell_index({first_column, row}), end_column - first_column))
      delay = std::min(delay, arrival.delay);
  });
}

/// Gives each cell of the tile that starts at `first` the least delay of evenly spaced samples, at least one
/// per pixel. The projection is linear within a tile.
void fill_raster_tile(const ArrivalRaster& raster, const HazardGrid& grid, GridPosition first,
                      const CoordinateConverter& converter, std::vector<Tick>& delays) {
  constexpr double kMaxSampleCount = 400;
  const auto find_pixel = [&](uint32_t column, uint32_t row) {
    return raster.convert_to_pixel(
        converter.convert_to_scenario(grid.get_corner({first.column + column, first.row + row})));
  };
  const ScenarioPoint origin = find_pixel(0, 0);
  const auto measure_step = [&](const ScenarioPoint& end) {
    return ScenarioPoint{(end.x - origin.x) / kTileWidth, (end.y - origin.y) / kTileWidth};
  };
  const ScenarioPoint x_step = measure_step(find_pixel(kTileWidth, 0));
  const ScenarioPoint y_step = measure_step(find_pixel(0, kTileWidth));
  const double pixel_count = std::fmax(std::hypot(x_step.x, x_step.y), std::hypot(y_step.x, y_step.y));
  const auto sample_count =
      static_cast<uint32_t>(std::fmax(std::fmin(std::ceil(pixel_count - 0.01), kMaxSampleCount), 1));
  const uint32_t column_count = std::min(kTileWidth, grid.column_count - first.column);
  const uint32_t row_count = std::min(kTileWidth, grid.row_count - first.row);
  for (uint32_t y_index = 0; y_index < row_count * sample_count; ++y_index) {
    const double y = (y_index + 0.5) / sample_count;
    for (uint32_t x_index = 0; x_index < column_count * sample_count; ++x_index) {
      const double x = (x_index + 0.5) / sample_count;
      const double column = origin.x + x * x_step.x + y * y_step.x;
      const double row = origin.y + x * x_step.y + y * y_step.y;
      if (!(column >= 0 && column < raster.column_count && row >= 0 && row < raster.row_count)) continue;
      Tick& delay = delays[grid.get_cell_index(
          {first.column + static_cast<uint32_t>(x), first.row + static_cast<uint32_t>(y)})];
      delay = std::min(
          delay, raster.delays[static_cast<size_t>(row) * raster.column_count + static_cast<size_t>(column)]);
    }
  }
}

/// Row by row.
std::vector<Tick> compute_cell_delays(const HazardSpec& spec, const HazardGrid& grid,
                                      const CoordinateConverter& converter, ThreadPool& pool) {
  std::vector<Tick> delays(grid.count_cells(), kNoTick);
  for (const HazardSpec::ArrivalArea& arrival : spec.areas) fill_area_delays(arrival, grid, delays);
  if (!spec.raster) return delays;
  pool.run_loop(Hazards::count_tiles(grid.row_count), [&](size_t tile_row, size_t) {
    for (uint32_t column = 0; column < grid.column_count; column += kTileWidth)
      fill_raster_tile(*spec.raster, grid, {column, static_cast<uint32_t>(tile_row) * kTileWidth}, converter,
                       delays);
  });
  return delays;
}

struct HazardTiles {
  std::vector<uint32_t> offsets;
  std::vector<Tick> delays;
  /// The offset of the tile that has one delay throughout, by that delay.
  std::map<Tick, uint32_t> uniform_offsets;

  void add_grid(const HazardGrid& grid, std::span<const Tick> cell_delays) {
    for (uint32_t row = 0; row < grid.row_count; row += kTileWidth) {
      for (uint32_t column = 0; column < grid.column_count; column += kTileWidth) {
        std::array<Tick, Hazards::kTileCellCount> tile;
        for (uint32_t index = 0; index < tile.size(); ++index) {
          tile[index] =
              cell_delays[grid.get_cell_index({std::min(column + index % kTileWidth, grid.column_count - 1),
                                               std::min(row + index / kTileWidth, grid.row_count - 1)})];
        }
        const auto new_offset = static_cast<uint32_t>(delays.size());
        const bool is_uniform = std::ranges::count(tile, tile[0]) == Hazards::kTileCellCount;
        offsets.push_back(is_uniform ? uniform_offsets.emplace(tile[0], new_offset).first->second
                                     : new_offset);
        if (offsets.back() == new_offset) delays.insert(delays.end(), tile.begin(), tile.end());
      }
    }
  }
};

/// Throws InputError past the limits.
std::vector<Hazard> plan_hazards(const Scenario& scenario, const CoordinateConverter& converter,
                                 CompileErrors& errors) {
  const Box3 bounds = build_catalog(scenario).bounds;
  std::vector<Hazard> hazards;
  uint64_t cell_count = 0;
  uint64_t site_count = 0;
  for (const HazardSpec& spec : scenario.hazards) {
    HazardGrid grid = plan_hazard_grid(scenario, spec, bounds, converter);
    grid.first_site = site_count;
    grid.startable = find_first_startable(scenario, kHazardSection) + hazards.size();
    hazards.push_back({grid});
    cell_count += grid.count_cells();
    site_count += grid.count_cells() * spec.levels.size();
    if (cell_count > kMaxHazardCellCount) {
      errors.add_error(spec.name,
                       "with its {} by {} cells, the hazards exceed the limit of {} cells; raise 'cell_size'",
                       grid.column_count, grid.row_count, kMaxHazardCellCount);
    } else if (site_count > kMaxHazardSiteCount) {
      errors.add_error(
          spec.name,
          "with its {} cells on each of {} levels, the hazards exceed the limit of {} cells on all "
          "levels; raise 'cell_size', or list fewer 'levels'",
          grid.count_cells(), spec.levels.size(), kMaxHazardSiteCount);
    }
    errors.throw_if_any();
  }
  return hazards;
}

std::vector<RoadLevel> list_road_levels(const Scenario& scenario) {
  std::set<uint32_t> levels;
  for (const RoadSpec& road : scenario.roads) levels.insert(road.level);
  std::vector<RoadLevel> road_levels;
  for (const uint32_t level : levels) road_levels.push_back({scenario.levels[level].elevation_mm, level});
  return road_levels;
}

}  // namespace

void add_hazard_sections(const Scenario& scenario, WorldFileWriter& writer, CompileErrors& errors,
                         ThreadPool& pool) {
  if (scenario.hazards.empty()) return;
  const CoordinateConverter converter(scenario.frame);
  std::vector<Hazard> hazards = plan_hazards(scenario, converter, errors);
  std::vector<uint32_t> levels;
  HazardTiles tiles;
  for (size_t index = 0; index < hazards.size(); ++index) {
    const HazardSpec& spec = scenario.hazards[index];
    Hazard& hazard = hazards[index];
    hazard.first_level = levels.size();
    hazard.level_count = spec.levels.size();
    hazard.first_tile = tiles.offsets.size();
    levels.insert(levels.end(), spec.levels.begin(), spec.levels.end());
    const std::vector<Tick> delays = compute_cell_delays(spec, hazard.grid, converter, pool);
    tiles.add_grid(hazard.grid, delays);
    bool has_arrival = false;
    for (const Tick delay : delays) {
      if (delay == kNoTick) continue;
      has_arrival = true;
      hazard.grid.last_delay = std::max(hazard.grid.last_delay, delay);
    }
    if (has_arrival) continue;
    errors.add_warning(spec.name,
                       "'arrival' has no time within the levels and roads, so the hazard has no effect; "
                       "check its coordinates");
  }
  writer.add_section(Hazards::kRecordSection, std::move(hazards));
  writer.add_section(Hazards::kLevelSection, std::move(levels));
  writer.add_section(Hazards::kRoadLevelSection, list_road_levels(scenario));
  writer.add_section(Hazards::kTileSection, std::move(tiles.offsets));
  writer.add_section(Hazards::kDelaySection, std::move(tiles.delays));
}

std::vector<Catalog::Hazard> list_catalog_hazards(const Scenario& scenario, const Hazards& hazards) {
  std::vector<Catalog::Hazard> entries;
  for (const HazardSpec& spec : scenario.hazards)
    entries.push_back({spec.name.id, hazards.records[entries.size()].grid, spec.levels});
  return entries;
}

}  // namespace throng
