#include "cli/viewer_hazards.h"

#include <nlohmann/json.hpp>

#include "runtime/open_run.h"
#include "world/hazards.h"

namespace throng {
namespace {

/// Every browser with WebGL takes a texture of this size.
constexpr uint32_t kMaxHazardImageSide = 2048;

/// A hazard's grid, with squares of `stride` by `stride` cells merged.
struct HazardImage {
  explicit HazardImage(const HazardGrid& grid)
      : stride(std::max(grid.column_count, grid.row_count) / kMaxHazardImageSide + 1),
        column_count((grid.column_count + stride - 1) / stride),
        row_count((grid.row_count + stride - 1) / stride) {}

  uint32_t stride;
  uint32_t column_count;
  uint32_t row_count;
};

}  // namespace

nlohmann::json list_hazard_images(const Catalog& catalog) {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [id, grid, levels] : catalog.hazards) {
    const HazardImage image(grid);
    std::vector<int32_t> elevations_mm;
    for (const uint32_t level : levels) elevations_mm.push_back(catalog.levels[level].elevation_mm);
    list.push_back({{"id", id},
                    {"elevations_mm", elevations_mm},
                    {"origin", {grid.origin.x, grid.origin.y}},
                    {"cell_size_mm", int64_t{grid.cell_size_mm} * image.stride},
                    {"column_count", image.column_count},
                    {"row_count", image.row_count}});
  }
  return list;
}

std::vector<uint32_t> read_hazard_arrivals(ServedRun& run) {
  const RunDefinition definition = run.get_reader()->get_definition();
  if (definition.is_inferred())
    throw InputError("the run's definition was lost, and with it their start times");
  const std::shared_ptr<const World> world = open_run_world(run.get_location(), definition);
  const Hazards hazards(world->get_file());
  std::vector<uint32_t> arrivals;
  for (const Hazard& hazard : hazards.records) {
    const HazardImage image(hazard.grid);
    const size_t offset = arrivals.size();
    arrivals.resize(offset + size_t{image.column_count} * image.row_count, UINT32_MAX);
    const Tick start_tick = definition.start_ticks.at(hazard.grid.startable);
    for (uint32_t row = 0; row < hazard.grid.row_count; ++row) {
      for (uint32_t column = 0; column < hazard.grid.column_count; ++column) {
        const Tick tick = compute_arrival_tick(start_tick, hazards.get_delay(hazard, {column, row}));
        uint32_t& seconds =
            arrivals[offset + size_t{row / image.stride} * image.column_count + column / image.stride];
        if (tick != kNoTick) seconds = std::min<uint32_t>(seconds, tick / kTicksPerSecond);
      }
    }
  }
  return arrivals;
}

}  // namespace throng
