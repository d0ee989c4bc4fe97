#pragma once

#include <string>
#include <vector>

#include "query/closure_intervals.h"
#include "report/hot_spots.h"
#include "report/map_labels.h"

namespace throng {

/// A range of values that a map draws in one colour.
struct ColorClass {
  /// The class covers the values above the previous class's bound, up to this one.
  double upper_bound;
  const char* color;
  const char* label;
};

/// What a map draws over its values.
struct MapOverlay {
  const Catalog& catalog;
  std::vector<ClosureInterval> closures;
  /// Numbered from 1.
  std::span<const HotSpot> hot_spots;
  std::span<const Point3> stuck_positions;
};

/// Draws values of density cells, which are sorted by cell, over the floor plan of one layer.
class LayerMap {
 public:
  /// The map covers the plans of both catalogs. `catalog` and `grid` must outlive it.
  LayerMap(const Catalog& catalog, const Catalog& other_catalog, const DensityGrid& grid, uint32_t layer);

  /// The IDs of the layer's levels, and its elevation.
  std::string describe_layer() const;

  /// In scenario coordinates.
  std::string describe_center() const;

  /// Maps with a pixel for each cell, around up to `max_count` separate cells whose `values` have the largest
  /// magnitudes. None if this map is as detailed.
  std::vector<LayerMap> make_detail_maps(std::span<const MapValue> values, size_t max_count) const;

  /// An SVG figure of those `values` that are in the layer. When cells are smaller than a pixel, each pixel
  /// shows the value of the largest magnitude.
  std::string render_values(std::string_view caption, std::span<const MapValue> values,
                            std::span<const ColorClass> classes, const MapOverlay& overlay) const;

 private:
  void set_bounds(const Box2& bounds);
  /// In pixels.
  std::pair<double, double> project_point(const Point2& point) const;
  /// Path data for the visible edges of those `shapes` that are in the layer, without detail below a pixel.
  std::string trace_shapes(std::span<const Catalog::Shape* const> shapes) const;
  /// These return SVG elements, and append to the HTML `legend`.
  std::string render_cells(std::span<const MapValue> values, std::span<const ColorClass> classes,
                           std::string& legend) const;
  std::string render_plan(const MapOverlay& overlay, std::string& legend) const;
  void add_labels(const MapOverlay& overlay, MapLabels& labels) const;

  const Catalog& catalog_;
  const DensityGrid& grid_;
  uint32_t layer_;
  Box2 bounds_;
  /// The top left corner of pixel (0, 0); a corner of a cell.
  Point2 origin_;
  int32_t pixel_size_mm_ = 0;
  int32_t column_count_ = 0;
  int32_t row_count_ = 0;
};

}  // namespace throng
