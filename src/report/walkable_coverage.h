#pragma once

#include <vector>

#include "report/floor_area.h"
#include "storage/density.h"

namespace throng {

/// The layers in which the pedestrians on `shape`, a level or a connector, are counted.
std::pair<uint32_t, uint32_t> find_layer_range(const DensityGrid& grid, const Catalog::Shape& shape);

inline bool is_in_layer(const DensityGrid& grid, const Catalog::Shape& shape, uint32_t layer) {
  const auto [first_layer, last_layer] = find_layer_range(grid, shape);
  return layer >= first_layer && layer <= last_layer;
}

/// Measures how much of each density cell is walkable.
class WalkableCoverage {
 public:
  WalkableCoverage(const Catalog& catalog, const DensityGrid& grid);

  /// The layer in which the pedestrians of the stored `cell` are measured. A connector's part of a cell can
  /// span several layers, and is measured in one.
  uint32_t find_measured_layer(const DensityCell& cell) const;

  /// From 0 to 1. With kConnectorLayerFlag, only connectors count.
  double measure_fraction(const DensityCell& cell) const;

  /// Whether a connector of the cell's layer lies above or below its floor.
  bool has_overlap(const DensityCell& cell) const;

 private:
  /// What a cell contains of one connector.
  struct ConnectorPart {
    std::vector<Point3> ring;
    /// The range of stored layers whose pedestrians are measured in `layer`.
    uint32_t first_layer = 0;
    uint32_t last_layer = 0;
    uint32_t layer = 0;
  };

  /// These two ignore the layer of `cell`.
  std::vector<ConnectorPart> clip_connectors(const DensityCell& cell) const;
  std::vector<ConnectorPart> list_connector_parts(const DensityCell& cell) const;
  /// Of the parts that are measured in the layer of `cell`.
  std::vector<std::vector<Point3>> list_connector_rings(const DensityCell& cell) const;

  DensityGrid grid_;
  FloorArea floor_area_;
  std::vector<std::vector<Point3>> connector_rings_;
  /// The BoxTree of `connector_rings_`.
  std::vector<Box2> connector_nodes_;
};

}  // namespace throng
