#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "world/catalog.h"
#include "world/entity.h"

namespace throng {

/// How a run samples pedestrian density: finer for smaller scenarios.
struct DensityGrid {
  int32_t cell_size_mm = 0;
  Tick interval_ticks = 0;
  /// The distinct level elevations, ascending. A pedestrian counts in the layer with the nearest elevation.
  std::vector<int32_t> layer_elevations_mm;

  bool is_sampled(Tick tick) const { return tick % interval_ticks == 0; }
  uint32_t find_layer(int32_t elevation_mm) const;
  bool operator==(const DensityGrid&) const = default;
};

/// Set in the layer of a cell that counts the pedestrians between two level elevations: on connectors.
inline constexpr uint32_t kConnectorLayerFlag = 1U << 31;

/// The pedestrians in the square from (column, row) * cell_size_mm.
struct DensityCell {
  uint32_t layer = 0;
  int32_t row = 0;
  int32_t column = 0;
  uint32_t count = 0;

  auto operator<=>(const DensityCell&) const = default;
};

/// The order of merged cells.
inline auto get_cell_key(const DensityCell& cell) {
  return std::tuple(cell.layer, cell.row, cell.column);
}

DensityGrid choose_density_grid(const Catalog& catalog);

/// The merged cells of the pedestrians in `entities`.
std::vector<DensityCell> count_density(const DensityGrid& grid, std::span<const Entity> entities);

/// The payload that holds the merged `cells`.
Bytes encode_density_cells(std::span<const DensityCell> cells);

/// The payload of the kDensity record of `entities`, which each non-empty region stores at every sampled
/// tick.
Bytes encode_density(const DensityGrid& grid, std::span<const Entity> entities);

/// Appends the cells of a payload to `cells`. Throws CorruptDataError.
void decode_density(ByteSpan payload, std::vector<DensityCell>& cells);

/// Sorts `cells`, and adds up those that several regions share.
void merge_density_cells(std::vector<DensityCell>& cells);

/// Adds each cell with kConnectorLayerFlag to the same cell without it. The result is merged.
std::vector<DensityCell> merge_connector_cells(std::vector<DensityCell> cells);

}  // namespace throng
