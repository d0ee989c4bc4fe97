#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "world/catalog.h"
#include "world/entity.h"
#include "world/mesh.h"

namespace throng {

struct DensityCell;

/// How a run samples pedestrian density: finer for smaller scenarios.
struct DensityGrid {
  int32_t cell_size_mm = 0;
  Tick interval_ticks = 0;
  /// The distinct level elevations, ascending. A pedestrian counts in the layer with the nearest elevation.
  std::vector<int32_t> layer_elevations_mm;

  bool is_sampled(Tick tick) const { return tick % interval_ticks == 0; }
  uint32_t find_layer(int32_t elevation_mm) const;
  /// With a count of 0.
  DensityCell find_cell(uint32_t layer, const Point3& position) const;
  bool operator==(const DensityGrid&) const = default;
};

/// Set in the layer of a cell that counts the pedestrians between two level elevations: on connectors.
inline constexpr uint32_t kConnectorLayerFlag = 1U << 31;
/// Surface cells count the pedestrians on connectors a second time, by connector. Their layer is this plus
/// the connector's index in Catalog::shapes.
inline constexpr uint32_t kFirstSurfaceLayer = 3U << 30;
/// The last surface cell, at (0, 0), counts all the pedestrians of the records that have surface cells.
inline constexpr uint32_t kSurfaceTotalLayer = UINT32_MAX;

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

/// The merged cells of the pedestrians in `entities`; with surface cells if `mesh` has a connector.
std::vector<DensityCell> count_density(const DensityGrid& grid, const Mesh& mesh,
                                       std::span<const Entity> entities);

/// The payload of the kDensity record of `entities`, which each non-empty region stores at every sampled
/// tick.
Bytes encode_density(const DensityGrid& grid, const Mesh& mesh, std::span<const Entity> entities);

/// Appends the cells of a payload to `cells`. Throws CorruptDataError.
void decode_density(ByteSpan payload, std::vector<DensityCell>& cells);

/// Sorts `cells`, and adds up those that several regions share.
void merge_density_cells(std::vector<DensityCell>& cells);

/// The merged `cells` without their surface cells.
std::vector<DensityCell> remove_surface_cells(std::vector<DensityCell> cells);

/// Whether every record that was merged into `cells` has surface cells. Those of earlier releases have none.
bool has_surface_cells(std::span<const DensityCell> cells);

/// Adds each cell with kConnectorLayerFlag to the same cell without it. The result is merged, and has no
/// surface cells.
std::vector<DensityCell> merge_connector_cells(std::vector<DensityCell> cells);

}  // namespace throng
