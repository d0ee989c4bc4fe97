#pragma once

#include <map>
#include <optional>
#include <shared_mutex>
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

/// The surfaces of one cell whose pedestrians count together: they are within kHeadroomMm of each other, and
/// none lies above another.
struct SurfaceGroup {
  uint32_t layer = 0;
  /// Whether the levels of `layer` belong to the group.
  bool has_floor = false;
  /// Indices of Catalog::shapes.
  std::vector<uint32_t> connectors;
  /// The layers of connector ends whose level has no area in the cell, but can have pedestrians on its edge.
  std::vector<uint32_t> edge_layers;
  /// The walkable fraction of the cell.
  double fraction = 0;
};

/// Measures how much of each density cell is walkable. Thread-safe.
class WalkableCoverage {
 public:
  WalkableCoverage(const Catalog& catalog, const DensityGrid& grid);

  /// The groups of the connectors in `cell`, and of the floors within kHeadroomMm of them, in all layers. The
  /// result lives as long as this object.
  std::span<const SurfaceGroup> get_surface_groups(const DensityCell& cell) const;

  bool has_connectors() const { return !connector_rings_.empty(); }

  /// The index in Catalog::shapes of the connector on which a pedestrian at `position` stands. Absent at the
  /// elevation of a layer.
  std::optional<uint32_t> find_connector(const Point3& position) const;

  /// The layer in which the pedestrians of `cell`, of a sample without surface cells, are measured. A
  /// connector's part of a cell can span several layers, and is measured in one.
  uint32_t find_measured_layer(const DensityCell& cell) const;

  /// From 0 to 1. With kConnectorLayerFlag, only connectors count.
  double measure_fraction(const DensityCell& cell) const;

  /// measure_fraction for a record without kConnectorLayerFlag, in which a pedestrian on a connector counts
  /// with the floor of the nearest layer if the cell has that floor.
  double measure_unflagged_fraction(const DensityCell& cell) const;

  double measure_floor_fraction(const DensityCell& cell) const { return floor_area_.measure_fraction(cell); }

  /// The layer of the end of `connector`, an index of Catalog::shapes, that is nearer to `cell`. Throws
  /// CorruptDataError.
  uint32_t find_end_layer(uint32_t connector, const DensityCell& cell) const;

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
    uint32_t shape = 0;
  };
  /// Connector parts, and optionally the floor of a layer.
  struct PartGroup {
    std::optional<uint32_t> floor_layer;
    std::vector<const ConnectorPart*> parts;
    std::vector<std::vector<Point3>> rings;
  };

  /// Whether one of `rings` lies above or below the floor of `cell`.
  bool overlaps_floor(const DensityCell& cell, std::span<const std::vector<Point3>> rings) const;
  bool can_join_groups(const DensityCell& cell, const PartGroup& first, const PartGroup& second) const;
  /// Divides the `parts` of `cell` and the floors near them into groups, joining the vertically nearest
  /// first.
  std::vector<PartGroup> group_parts(const DensityCell& cell, std::span<const ConnectorPart> parts) const;

  std::vector<SurfaceGroup> group_surfaces(const DensityCell& cell,
                                           std::span<const ConnectorPart> parts) const;

  /// These two ignore the layer of `cell`.
  std::vector<ConnectorPart> clip_connectors(const DensityCell& cell) const;
  std::vector<ConnectorPart> list_connector_parts(const DensityCell& cell) const;
  /// Of the parts that are measured in the layer of `cell`.
  std::vector<std::vector<Point3>> list_connector_rings(const DensityCell& cell) const;

  DensityGrid grid_;
  FloorArea floor_area_;
  std::vector<std::vector<Point3>> connector_rings_;
  /// The index in Catalog::shapes of each ring.
  std::vector<uint32_t> connector_shapes_;
  /// The BoxTree of `connector_rings_`.
  std::vector<Box2> connector_nodes_;
  /// By row and column: the cells with connectors that get_surface_groups has measured.
  mutable std::map<std::pair<int32_t, int32_t>, std::vector<SurfaceGroup>> surface_groups_;
  mutable std::shared_mutex surface_groups_mutex_;
};

}  // namespace throng
