#include "report/density_map.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/units.h"
#include "report/html.h"
#include "report/walkable_coverage.h"
#include "scenario/coordinate_converter.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using Kind = Catalog::Shape::Kind;

constexpr int32_t kMaxPixelsPerSide = 360;
/// From the centre of a detail map to its sides.
constexpr int32_t kDetailRadiusCells = 50;
constexpr size_t kMaxNamedLevelCount = 4;
/// Outlines omit steps below this fraction of the map's longer side.
constexpr double kOutlineTolerance = 1.0 / 700;
/// More outline edges than this would hide the values.
constexpr size_t kMaxOutlineEdgeCount = 20'000;

}  // namespace

LayerMap::LayerMap(const Catalog& catalog, const DensityGrid& grid, uint32_t layer)
    : catalog_(catalog), grid_(grid), layer_(layer) {
  Box2 bounds;
  for (const Catalog::Shape& shape : catalog.shapes) {
    const auto [first_layer, last_layer] = find_layer_range(grid, shape);
    if (layer < first_layer || layer > last_layer) continue;
    shapes_.push_back(&shape);
    if (shape.kind != Kind::kLevel && shape.kind != Kind::kConnector) continue;
    for (const auto& ring : shape.rings) {
      for (const Point3& point : ring) bounds.add_point({point.x, point.y});
    }
  }
  set_bounds(bounds);
}

void LayerMap::set_bounds(const Box2& bounds) {
  bounds_ = bounds;
  const int32_t cell_mm = grid_.cell_size_mm;
  origin_ = {(bounds.min.x / cell_mm - 1) * cell_mm, (bounds.max.y / cell_mm + 1) * cell_mm};
  const int32_t width_mm = bounds.max.x + cell_mm - origin_.x;
  const int32_t height_mm = origin_.y - bounds.min.y + cell_mm;
  pixel_size_mm_ = (std::max(width_mm, height_mm) / cell_mm / kMaxPixelsPerSide + 1) * cell_mm;
  column_count_ = width_mm / pixel_size_mm_ + 1;
  row_count_ = height_mm / pixel_size_mm_ + 1;
}

std::string LayerMap::describe_layer() const {
  const int32_t elevation_mm = grid_.layer_elevations_mm[layer_];
  std::vector<std::string> ids;
  for (const Catalog::Level& level : catalog_.levels) {
    if (level.elevation_mm == elevation_mm) ids.push_back(level.id);
  }
  if (ids.size() > kMaxNamedLevelCount) {
    ids[kMaxNamedLevelCount - 1] = fmt::format("and {} more", ids.size() - kMaxNamedLevelCount + 1);
    ids.resize(kMaxNamedLevelCount);
  }
  return fmt::format("{} (elevation {} m)", fmt::join(ids, ", "), convert_mm_to_metres(elevation_mm));
}

std::string LayerMap::describe_center() const {
  return CoordinateConverter(catalog_.frame)
      .describe_point(
          {std::midpoint(bounds_.min.x, bounds_.max.x), std::midpoint(bounds_.min.y, bounds_.max.y)});
}

std::vector<LayerMap> LayerMap::make_detail_maps(std::span<const MapValue> values, size_t max_count) const {
  const int32_t cell_mm = grid_.cell_size_mm;
  std::vector<LayerMap> maps;
  while (pixel_size_mm_ > cell_mm && maps.size() < max_count) {
    double max_magnitude = 0;
    Box2 bounds;
    for (const auto& [cell, value] : values) {
      if (cell.layer != layer_ || std::abs(value) <= max_magnitude) continue;
      const Point2 center = {cell.column * cell_mm + cell_mm / 2, cell.row * cell_mm + cell_mm / 2};
      const Box2 candidate = Box2{center, center}.get_grown(kDetailRadiusCells * cell_mm);
      if (std::ranges::any_of(maps, [&](const LayerMap& map) { return map.bounds_.intersects(candidate); }))
        continue;
      max_magnitude = std::abs(value);
      bounds = candidate;
    }
    if (max_magnitude == 0) break;
    maps.emplace_back(*this).set_bounds(bounds);
  }
  return maps;
}

std::string LayerMap::trace_shapes(Kind kind) const {
  const double tolerance_mm = kOutlineTolerance * std::max(column_count_, row_count_) * pixel_size_mm_;
  const Box2 visible = bounds_.get_grown(2 * pixel_size_mm_);
  std::string path;
  size_t edge_count = 0;
  const auto add_vertex = [&](char command, const Point2& point) {
    path += fmt::format("{}{:.2f} {:.2f}", command, static_cast<double>(point.x - origin_.x) / pixel_size_mm_,
                        static_cast<double>(origin_.y - point.y) / pixel_size_mm_);
  };
  for (const Catalog::Shape* shape : shapes_) {
    if (shape->kind != kind) continue;
    for (const auto& ring : shape->rings) {
      if (ring.empty()) continue;
      Point2 start = {ring.back().x, ring.back().y};
      bool is_joined = false;
      for (const Point3& vertex : ring) {
        const Point2 end = {vertex.x, vertex.y};
        if (&vertex != &ring.back() && std::hypot(end.x - start.x, end.y - start.y) < tolerance_mm) continue;
        const bool is_visible = visible.intersects(make_segment_box(start, end));
        if (is_visible && ++edge_count > kMaxOutlineEdgeCount) return {};
        if (is_visible && !is_joined) add_vertex('M', start);
        if (is_visible) add_vertex('L', end);
        is_joined = is_visible;
        start = end;
      }
    }
  }
  return path;
}

std::string LayerMap::render_values(std::string_view caption, std::span<const MapValue> values,
                                    std::span<const ColorClass> classes) const {
  std::vector<std::optional<double>> pixels(static_cast<size_t>(column_count_) * row_count_);
  for (const auto& [cell, value] : values) {
    const int32_t column = (cell.column * grid_.cell_size_mm - origin_.x) / pixel_size_mm_;
    const int32_t row = (origin_.y - (cell.row + 1) * grid_.cell_size_mm) / pixel_size_mm_;
    if (cell.layer != layer_ || column < 0 || column >= column_count_ || row < 0 || row >= row_count_)
      continue;
    std::optional<double>& pixel = pixels[row * column_count_ + column];
    if (!pixel || std::abs(value) > std::abs(*pixel)) pixel = value;
  }
  std::vector<std::string> paths(classes.size());
  for (int32_t row = 0; row < row_count_; ++row) {
    const auto find_class = [&](int32_t column) -> size_t {
      const std::optional<double>& pixel = pixels[row * column_count_ + column];
      if (!pixel) return classes.size();
      return std::ranges::lower_bound(classes, *pixel, {}, &ColorClass::upper_bound) - classes.begin();
    };
    for (int32_t start = 0, end = 0; start < column_count_; start = end) {
      while (end < column_count_ && find_class(end) == find_class(start)) ++end;
      if (find_class(start) < classes.size())
        paths[find_class(start)] += fmt::format("M{} {}.5H{}", start, row, end);
    }
  }
  std::string svg;
  std::string legend;
  for (size_t index = 0; index < classes.size(); ++index) {
    svg += fmt::format(R"(<path shape-rendering="crispEdges" stroke="{}" d="{}"/>)", classes[index].color,
                       paths[index]);
    legend += render_legend_entry(classes[index].color, classes[index].label);
  }
  for (const auto& [kind, color, width] : {std::tuple(Kind::kLevel, "#39424e", 0.6),
                                           {Kind::kConnector, "#39424e", 0.6},
                                           {Kind::kDoor, "#8a2be2", 2},
                                           {Kind::kExit, "#007a3d", 3}}) {
    svg += fmt::format(
        R"(<path fill="none" vector-effect="non-scaling-stroke" stroke-linejoin="round" stroke-linecap="round" stroke="{}" stroke-width="{}" d="{}"/>)",
        color, width, trace_shapes(kind));
  }
  const double pixel_size_m = convert_mm_to_metres(pixel_size_mm_);
  return fmt::format(
      R"(<figure><figcaption>{0}</figcaption><svg role="img" viewBox="0 0 {1} {2}"><g style="clip-path: polygon(0 0, {1}px 0, {1}px {2}px, 0 {2}px) view-box">{3}</g></svg>{4}<div class="note">{5} × {6} m, north up; exits are outlined in green, doors in violet</div></figure>)",
      escape_html(caption), column_count_, row_count_, svg, legend, column_count_ * pixel_size_m,
      row_count_ * pixel_size_m);
}

}  // namespace throng
