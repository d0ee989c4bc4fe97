#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "world/entity_class.h"
#include "world/world_file.h"

// An exit with a capacity is covered by connected square tiles. Each has a counter, which holds some of the
// exit's tickets (docs/model.md#exits-with-a-capacity).

namespace throng {

inline constexpr std::string_view kExitCountersSection = "exit_counters";

/// Counter i is the entity with this ID plus i.
inline constexpr EntityId kFirstExitCounterId = get_class_info(EntityClass::kExitCounter).first_id;

/// Any two points of adjacent tiles are within the interaction range.
inline constexpr int32_t kExitTileMm = 1500;

struct ExitCounter {
  /// In its tile, and in the bounding box of `cell`, which is on the exit's level.
  Point3 position;
  uint32_t cell = 0;
  uint32_t exit = 0;
  /// Its share of the capacity at tick 0.
  uint32_t initial_count = 0;
  /// The indices of the exit's counters in the adjacent tiles, or kNoIndex.
  std::array<uint32_t, 8> neighbors{};
};

/// Ordered by exit.
inline std::span<const ExitCounter> view_exit_counters(const WorldFile& file) {
  return file.get_section<ExitCounter>(kExitCountersSection);
}

/// The column and the row of the tile that contains `point`.
constexpr Point2 get_exit_tile(const Point2& point) {
  const auto divide = [](int32_t value) {
    return (value >= 0 ? value : value - kExitTileMm + 1) / kExitTileMm;
  };
  return {divide(point.x), divide(point.y)};
}

constexpr Box2 get_exit_tile_box(const Point2& tile) {
  return {{tile.x * kExitTileMm, tile.y * kExitTileMm},
          {(tile.x + 1) * kExitTileMm - 1, (tile.y + 1) * kExitTileMm - 1}};
}

}  // namespace throng
