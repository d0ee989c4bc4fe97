#include "report/density_map.h"

#include <algorithm>
#include <cmath>

#include "report/html.h"
#include "report/walkable_coverage.h"
#include "spatial/box_tree.h"

namespace throng {
namespace {

using Kind = Catalog::Shape::Kind;

constexpr int32_t kMaxPixelsPerSide = 360;
constexpr size_t kMaxNamedLevelCount = 4;
/// Outlines omit steps below this fraction of the map's longer side.
constexpr double kOutlineTolerance = 1.0 / 700;
/// More outline vertices than this would hide the values.
constexpr size_t kMaxOutlineVertexCount = 20'000;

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
  const int32_t cell_mm = grid.cell_size_mm;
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
  return fmt::format("{} (elevation {} m)", fmt::join(ids, ", "),
                     static_cast<double>(elevation_mm) / kMillimetresPerMetre);
}

std::string LayerMap::trace_shapes(Kind kind) const {
  const double tolerance_mm = kOutlineTolerance * std::max(column_count_, row_count_) * pixel_size_mm_;
  std::string path;
  size_t vertex_count = 0;
  for (const Catalog::Shape* shape : shapes_) {
    if (shape->kind != kind) continue;
    for (const auto& ring : shape->rings) {
      const Point3* previous = nullptr;
      for (const Point3& point : ring) {
        if (previous != nullptr && std::hypot(point.x - previous->x, point.y - previous->y) < tolerance_mm)
          continue;
        path += fmt::format("{}{:.2f} {:.2f}", previous == nullptr ? 'M' : 'L',
                            static_cast<double>(point.x - origin_.x) / pixel_size_mm_,
                            static_cast<double>(origin_.y - point.y) / pixel_size_mm_);
        previous = &point;
        if (++vertex_count > kMaxOutlineVertexCount) return {};
      }
      path += 'z';
    }
  }
  return path;
}

std::string LayerMap::render_values(std::string_view caption, std::span<const MapValue> values,
                                    std::span<const ColorClass> classes) const {
  std::vector<double> pixels(static_cast<size_t>(column_count_) * row_count_);
  for (const auto& [cell, value] : values) {
    const int32_t column = (cell.column * grid_.cell_size_mm - origin_.x) / pixel_size_mm_;
    const int32_t row = (origin_.y - (cell.row + 1) * grid_.cell_size_mm) / pixel_size_mm_;
    if (cell.layer != layer_ || column < 0 || column >= column_count_ || row < 0 || row >= row_count_)
      continue;
    double& pixel = pixels[row * column_count_ + column];
    if (std::abs(value) > std::abs(pixel)) pixel = value;
  }
  std::vector<std::string> paths(classes.size());
  for (int32_t row = 0; row < row_count_; ++row) {
    const auto find_class = [&](int32_t column) {
      return std::ranges::lower_bound(classes, pixels[row * column_count_ + column], {},
                                      &ColorClass::upper_bound) -
             classes.begin();
    };
    for (int32_t start = 0, end = 0; start < column_count_; start = end) {
      while (end < column_count_ && find_class(end) == find_class(start)) ++end;
      paths[find_class(start)] += fmt::format("M{} {}.5H{}", start, row, end);
    }
  }
  std::string svg;
  std::string legend;
  for (size_t index = 0; index < classes.size(); ++index) {
    if (classes[index].color == nullptr) continue;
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
  const double pixel_size_m = static_cast<double>(pixel_size_mm_) / kMillimetresPerMetre;
  return fmt::format(
      R"(<figure><figcaption>{}</figcaption><svg role="img" viewBox="0 0 {} {}">{}</svg>{}<div class="note">{} × {} m, north up; exits are outlined in green, doors in violet</div></figure>)",
      escape_html(caption), column_count_, row_count_, svg, legend, column_count_ * pixel_size_m,
      row_count_ * pixel_size_m);
}

}  // namespace throng
