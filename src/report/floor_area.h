#pragma once

#include <span>
#include <vector>

#include "spatial/geometry.h"
#include "storage/density.h"

namespace throng {

/// Measures the area that the levels of a layer have in a density cell.
class FloorArea {
 public:
  FloorArea(const Catalog& catalog, const DensityGrid& grid);

  /// The fraction of `cell` that its layer's levels or `rings` cover. `rings` are counter-clockwise, and lie
  /// within the cell. With kConnectorLayerFlag, no level counts.
  double measure_fraction(const DensityCell& cell, std::span<const std::vector<Point3>> rings = {}) const;

 private:
  struct Edge {
    uint32_t layer;
    Point2 from;
    Point2 to;
  };
  /// Where an edge crosses the line just south of a row.
  struct RowCrossing {
    uint32_t layer;
    int32_t row;
    double x;
    /// East of `x`.
    int32_t winding_number;

    auto operator<=>(const RowCrossing&) const = default;
  };

  /// By layer, and then along a curve, which keeps the boxes of the tree small.
  void sort_edges();
  /// Just outside the south-west corner of `cell`.
  int32_t find_winding_number(const DensityCell& cell) const;

  int32_t cell_size_mm_;
  /// Whether some levels have the same elevation, and so may overlap.
  bool has_shared_layer_;
  /// Sorted by layer.
  std::vector<Edge> edges_;
  /// The BoxTree of `edges_`.
  std::vector<Box2> edge_nodes_;
  /// Sorted.
  std::vector<RowCrossing> row_crossings_;
};

}  // namespace throng
