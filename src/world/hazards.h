#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "world/hazard_grid.h"
#include "world/mesh.h"

// The compiled hazards (docs/hazards.md). A delay is the time from a hazard's start to its arrival, in ticks
// and in whole seconds; kNoTick stands for no arrival.

namespace throng {

/// Blocking hazards change the routes at most once in this time.
inline constexpr Tick kHazardRerouteTicks = 60 * kTicksPerSecond;

/// A pedestrian's centre stays this far from a reached cell, so that it never rests on a contour of the mesh.
inline constexpr int32_t kHazardMarginMm = 20;

struct Hazard {
  HazardGrid grid;
  /// Its range of Hazards::levels, which ascends.
  uint32_t first_level = 0;
  uint32_t level_count = 0;
  /// In Hazards::tile_offsets, followed by its other tiles, row by row.
  uint32_t first_tile = 0;
};

/// A level that has roads.
struct RoadLevel {
  int32_t elevation_mm = 0;
  uint32_t level = 0;
};

/// Closables that follow those of the scenario, and that the first blocking hazard to arrive closes. Their
/// section holds `first_closable`, and then `delays`.
struct HazardClosables {
  uint32_t first_closable = 0;
  uint32_t closable_count = 0;
  /// By closable, then by hazard.
  std::span<const Tick> delays;

  uint32_t get_end_closable() const { return first_closable + closable_count; }
};

/// Views of the sections of the hazards, which a world without any does not have.
struct Hazards {
  static constexpr uint32_t kTileWidth = 16;
  static constexpr uint32_t kTileCellCount = kTileWidth * kTileWidth;
  static constexpr std::string_view kRecordSection = "hazard.records";
  static constexpr std::string_view kLevelSection = "hazard.levels";
  static constexpr std::string_view kRoadLevelSection = "hazard.road_levels";
  static constexpr std::string_view kTileSection = "hazard.tile_offsets";
  static constexpr std::string_view kDelaySection = "hazard.delays";
  static constexpr std::string_view kRoadClosableSection = "hazard.road_closables";
  static constexpr std::string_view kPatchClosableSection = "hazard.patch_closables";

  static constexpr uint32_t count_tiles(uint32_t cell_count) {
    return cell_count / kTileWidth + (cell_count % kTileWidth == 0 ? 0 : 1);
  }

  explicit Hazards(const WorldFile& file);

  bool has_blocking() const {
    return std::ranges::any_of(records, [](const Hazard& hazard) { return hazard.grid.is_blocking != 0; });
  }

  std::span<const uint32_t> get_levels(const Hazard& hazard) const {
    return levels.subspan(hazard.first_level, hazard.level_count);
  }

  /// `cell` need not be in the grid.
  Tick get_delay(const Hazard& hazard, GridPosition cell) const {
    if (!hazard.grid.contains(cell)) return kNoTick;
    const uint32_t tile =
        cell.row / kTileWidth * count_tiles(hazard.grid.column_count) + cell.column / kTileWidth;
    return delays[tile_offsets[hazard.first_tile + tile] + cell.row % kTileWidth * kTileWidth +
                  cell.column % kTileWidth];
  }

  Tick find_delay(const Hazard& hazard, const Point2& point) const {
    return get_delay(hazard, hazard.grid.find_cell(point));
  }

  // These return an index in get_levels, or kNoIndex if `hazard` does not cover that level.

  uint32_t find_level_index(const Hazard& hazard, uint32_t level) const;
  /// Each half of a connector counts as the level at its end.
  uint32_t find_surface_level_index(const Hazard& hazard, const Surface& surface, const Point2& point) const;
  /// A vehicle is on the level with roads whose elevation is nearest.
  uint32_t find_road_level_index(const Hazard& hazard, int32_t elevation_mm) const;

  std::span<const Hazard> records;
  std::span<const uint32_t> levels;
  std::span<const RoadLevel> road_levels;
  /// The index in `delays` of each tile's first cell. Tiles with one delay throughout share their cells.
  std::span<const uint32_t> tile_offsets;
  std::span<const Tick> delays;
  /// Of stop lines and movements, and of routing patches; empty unless a hazard blocks.
  HazardClosables road_closables;
  HazardClosables patch_closables;
};

}  // namespace throng
