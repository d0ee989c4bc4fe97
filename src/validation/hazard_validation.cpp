#include "validation/hazard_validation.h"

#include "validation/requirements.h"
#include "world/hazards.h"

namespace throng {

size_t validate_hazards(const World& world, size_t closable_count) {
  const Hazards hazards(world.get_file());
  THRONG_REQUIRE(are_indices(hazards.levels, world.get_header().level_count));
  for (const uint32_t offset : hazards.tile_offsets)
    THRONG_REQUIRE(is_range(offset, Hazards::kTileCellCount, hazards.delays.size()));
  for (const Hazard& hazard : hazards.records) {
    const HazardGrid& grid = hazard.grid;
    THRONG_REQUIRE(grid.is_valid(hazard.level_count) && grid.startable < world.get_start_ticks().size());
    THRONG_REQUIRE(is_range(hazard.first_level, hazard.level_count, hazards.levels.size()));
    THRONG_REQUIRE(std::ranges::is_sorted(hazards.get_levels(hazard)));
    const uint64_t tile_count =
        uint64_t{Hazards::count_tiles(grid.column_count)} * Hazards::count_tiles(grid.row_count);
    THRONG_REQUIRE(is_range(hazard.first_tile, tile_count, hazards.tile_offsets.size()));
  }
  for (const HazardClosables& closables : {hazards.road_closables, hazards.patch_closables}) {
    THRONG_REQUIRE(closables.closable_count == 0 || closables.first_closable == closable_count);
    closable_count += closables.closable_count;
  }
  return closable_count;
}

}  // namespace throng
