#pragma once

#include <string>
#include <vector>

#include "query/closure_intervals.h"
#include "report/hot_spots.h"
#include "report/map_labels.h"
#include "report/map_outline.h"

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
  std::vector<Point3> markers;
  std::span<const Point3> stuck_positions;
  std::vector<Point3> caught_positions;
};

struct RoadValue {
  const Catalog::Shape* shape = nullptr;
  double value = 0;
};

Box2 measure_shape(const Catalog::Shape& shape);

/// Draws values of density cells or of roads over the floor plan of one layer, or of all.
class LayerMap {
 public:
  /// The map covers the plans of both catalogs. `catalog` and `grid` must outlive it.
  LayerMap(const Catalog& catalog, const Catalog& other_catalog, const DensityGrid& grid, uint32_t layer);
  /// A map of all layers within `bounds`.
  LayerMap(const Catalog& catalog, const DensityGrid& grid, const Box2& bounds);

  /// The IDs of the layer's levels, and its elevation.
  std::string describe_layer() const;

  /// As describe_position. The map is of one layer.
  std::string describe_center() const;

  /// Maps with a pixel for each cell, around up to `max_count` separate cells whose `values` have the largest
  /// magnitudes. None if this map is as detailed.
  std::vector<LayerMap> make_detail_maps(std::span<const MapValue> values, size_t max_count) const;

  /// An SVG figure of those `values` that are in the layer. When cells are smaller than a pixel, each pixel
  /// shows the value of the largest magnitude.
  std::string render_values(std::string_view caption, std::span<const MapValue> values,
                            std::span<const ColorClass> classes, const MapOverlay& overlay) const;

  /// An SVG figure of `values`. Those of greater magnitude are on top.
  std::string render_roads(std::string_view caption, std::span<const RoadValue> values,
                           std::span<const ColorClass> classes, const MapOverlay& overlay) const;

 private:
  bool has_shape(const Catalog::Shape& shape) const;
  bool has_position(const Point3& position) const;
  void set_bounds(const Box2& bounds);
  /// In pixels.
  std::pair<double, double> project_point(const Point2& point) const;
  /// Of those `shapes` that are in the layer.
  OutlinePath trace_shapes(std::span<const Catalog::Shape* const> shapes) const;
  /// Draws `values_svg` with the plan, the axes and the legend, and adds the labels to `labels`, which knows
  /// where the values are.
  std::string render_figure(std::string_view caption, const std::string& values_svg, MapLabels& labels,
                            std::span<const ColorClass> classes, const MapOverlay& overlay) const;
  /// These return SVG elements. The second appends to the HTML `legend`.
  std::string render_cells(std::span<const MapValue> values, std::span<const ColorClass> classes,
                           MapLabels& labels) const;
  std::string render_plan(const MapOverlay& overlay, std::string& legend) const;
  void add_labels(const MapOverlay& overlay, MapLabels& labels) const;

  const Catalog& catalog_;
  const DensityGrid& grid_;
  /// kNoIndex for all.
  uint32_t layer_;
  Box2 bounds_;
  /// The top left corner of pixel (0, 0); a corner of a cell.
  Point2 origin_;
  int32_t pixel_size_mm_ = 0;
  int32_t column_count_ = 0;
  int32_t row_count_ = 0;
};

}  // namespace throng
