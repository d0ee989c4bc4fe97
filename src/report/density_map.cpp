#include "report/density_map.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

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
/// Where a layer has more shapes of a kind, only those that span kMinLabelledFraction of the map get labels.
constexpr size_t kMaxRareKindCount = 20;
constexpr double kMinLabelledFraction = 0.025;
constexpr const char* kWallColor = "#39424e";
constexpr const char* kClosedColor = "#e0001b";
constexpr const char* kStuckColor = "#d000d0";

struct ShapeStyle {
  Kind kind;
  const char* color;
  double width_px;
  const char* label;
};

/// In descending order of the priority of their labels.
constexpr std::array<ShapeStyle, 3> kLabelledStyles = {
    {{Kind::kExit, "#007a3d", 3, "exit"},
     {Kind::kConnector, "#7a5200", 1.2, "stairs, escalator or ramp"},
     {Kind::kDoor, "#5b2be2", 2, "door"}}};

std::vector<const Catalog::Shape*> select_shapes(const Catalog& catalog, Kind kind) {
  std::vector<const Catalog::Shape*> shapes;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind == kind) shapes.push_back(&shape);
  }
  return shapes;
}

Box2 measure_shape(const Catalog::Shape& shape) {
  Box2 box;
  for (const auto& ring : shape.rings) {
    for (const Point3& point : ring) box.add_point({point.x, point.y});
  }
  return box;
}

std::string describe_closure(const ClosureInterval& closure) {
  const char* state = closure.is_full ? "full" : "closed";
  const double start = convert_ticks_to_seconds(closure.first_tick);
  if (closure.end_tick != kNoTick)
    return fmt::format("{} {}-{} s", state, start, convert_ticks_to_seconds(closure.end_tick));
  return closure.first_tick == 0 ? state : fmt::format("{} from {} s", state, start);
}

/// `descriptions` are those of one shape's closures. Of more than three, the middle ones are only counted.
std::string join_closure_descriptions(const std::vector<std::string>& descriptions) {
  if (descriptions.size() <= 3) return fmt::to_string(fmt::join(descriptions, ", "));
  return fmt::format("{}, {} more times, {}", descriptions.front(), descriptions.size() - 2,
                     descriptions.back());
}

}  // namespace

LayerMap::LayerMap(const Catalog& catalog, const Catalog& other_catalog, const DensityGrid& grid,
                   uint32_t layer)
    : catalog_(catalog), grid_(grid), layer_(layer) {
  Box2 bounds;
  for (const Catalog* plan : {&catalog, &other_catalog}) {
    for (const Catalog::Shape& shape : plan->shapes) {
      if ((shape.kind == Kind::kLevel || shape.kind == Kind::kConnector) && is_in_layer(grid, shape, layer))
        bounds.add_box(measure_shape(shape));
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
    for (const auto& [cell, value] : select_rows(values, layer_, INT32_MIN, INT32_MAX)) {
      if (std::abs(value) <= max_magnitude) continue;
      const Box2 candidate = make_point_box(get_cell_center(grid_, cell))
                                 .get_footprint()
                                 .get_grown(kDetailRadiusCells * cell_mm);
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

std::pair<double, double> LayerMap::project_point(const Point2& point) const {
  return {static_cast<double>(point.x - origin_.x) / pixel_size_mm_,
          static_cast<double>(origin_.y - point.y) / pixel_size_mm_};
}

std::string LayerMap::trace_shapes(std::span<const Catalog::Shape* const> shapes) const {
  const double tolerance_mm = kOutlineTolerance * std::max(column_count_, row_count_) * pixel_size_mm_;
  const Box2 visible = bounds_.get_grown(2 * pixel_size_mm_);
  std::string path;
  size_t edge_count = 0;
  const auto add_vertex = [&](char command, const Point2& point) {
    const auto [x, y] = project_point(point);
    path += fmt::format("{}{:.2f} {:.2f}", command, x, y);
  };
  for (const Catalog::Shape* shape : shapes) {
    if (!is_in_layer(grid_, *shape, layer_)) continue;
    for (const auto& ring : shape->rings) {
      if (ring.empty()) continue;
      const Point3& first = shape->kind == Kind::kRoad ? ring.front() : ring.back();
      Point2 start = {first.x, first.y};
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

std::string LayerMap::render_cells(std::span<const MapValue> values, std::span<const ColorClass> classes,
                                   std::string& legend) const {
  std::vector<std::optional<double>> pixels(static_cast<size_t>(column_count_) * row_count_);
  const int32_t top_row = origin_.y / grid_.cell_size_mm;
  const int32_t rows_per_pixel = pixel_size_mm_ / grid_.cell_size_mm;
  for (const auto& [cell, value] :
       select_rows(values, layer_, top_row - row_count_ * rows_per_pixel, top_row + rows_per_pixel)) {
    const int32_t column = (cell.column * grid_.cell_size_mm - origin_.x) / pixel_size_mm_;
    const int32_t row = (origin_.y - (cell.row + 1) * grid_.cell_size_mm) / pixel_size_mm_;
    if (column < 0 || column >= column_count_ || row < 0 || row >= row_count_) continue;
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
  for (size_t index = 0; index < classes.size(); ++index) {
    svg += fmt::format(R"(<path shape-rendering="crispEdges" stroke="{}" d="{}"/>)", classes[index].color,
                       paths[index]);
    legend += render_legend_entry(classes[index].color, classes[index].label);
  }
  return svg;
}

std::string LayerMap::render_plan(const MapOverlay& overlay, std::string& legend) const {
  std::string svg;
  const auto add_path = [&](const std::string& path, const char* color, double width_px, const char* label) {
    if (path.empty()) return;
    svg += fmt::format(
        R"(<path fill="none" vector-effect="non-scaling-stroke" stroke-linejoin="round" stroke-linecap="round" stroke="{}" stroke-width="{}" d="{}"/>)",
        color, width_px, path);
    if (label != nullptr) legend += render_legend_entry(color, label);
  };
  add_path(trace_shapes(select_shapes(overlay.catalog, Kind::kLevel)), kWallColor, 0.6, nullptr);
  for (const auto& [kind, color, width_px, label] : kLabelledStyles)
    add_path(trace_shapes(select_shapes(overlay.catalog, kind)), color, width_px, label);
  std::vector<const Catalog::Shape*> closed_shapes;
  for (const ClosureInterval& closure : overlay.closures)
    closed_shapes.push_back(&overlay.catalog.shapes[closure.shape]);
  add_path(trace_shapes(closed_shapes), "#fff", 6, nullptr);
  add_path(trace_shapes(closed_shapes), kClosedColor, 3.5, "closed or full");
  std::set<std::pair<int32_t, int32_t>> stuck_pixels;
  std::string dots;
  for (const Point3& position : overlay.stuck_positions) {
    const auto [x, y] = project_point({position.x, position.y});
    if (grid_.find_layer(position.z) == layer_ && x >= 0 && x < column_count_ && y >= 0 && y < row_count_ &&
        stuck_pixels.emplace(static_cast<int32_t>(x), static_cast<int32_t>(y)).second) {
      dots += fmt::format("M{:.2f} {:.2f}h0", x, y);
    }
  }
  add_path(dots, kStuckColor, 3.5, "trapped or stalled at the end");
  return svg;
}

void LayerMap::add_labels(const MapOverlay& overlay, MapLabels& labels) const {
  for (size_t index = 0; index < overlay.hot_spots.size(); ++index) {
    const DensityCell& cell = overlay.hot_spots[index].cell;
    const Point3 center = get_cell_center(grid_, cell);
    const auto [x, y] = project_point({center.x, center.y});
    if (cell.layer == layer_) labels.add_marker(x, y, index + 1);
  }
  std::set<const Catalog::Shape*> labelled_shapes;
  const auto add_label = [&](const Catalog::Shape& shape, const std::string& text, const char* color) {
    if (!is_in_layer(grid_, shape, layer_) || !labelled_shapes.insert(&shape).second) return;
    const auto [x, y] = project_point(get_box_center(measure_shape(shape)));
    labels.add_label(x, y, text, color);
  };
  std::map<uint32_t, std::vector<std::string>> descriptions;
  for (const ClosureInterval& closure : overlay.closures)
    descriptions[closure.shape].push_back(describe_closure(closure));
  for (const ClosureInterval& closure : overlay.closures) {
    const Catalog::Shape& shape = overlay.catalog.shapes[closure.shape];
    add_label(shape, shape.id + " " + join_closure_descriptions(descriptions[closure.shape]), kClosedColor);
  }
  const double min_size_mm = kMinLabelledFraction * std::max(column_count_, row_count_) * pixel_size_mm_;
  for (const ShapeStyle& style : kLabelledStyles) {
    std::vector<const Catalog::Shape*> shapes = select_shapes(overlay.catalog, style.kind);
    std::erase_if(shapes, [&](const Catalog::Shape* shape) {
      return !is_in_layer(grid_, *shape, layer_) || !bounds_.intersects(measure_shape(*shape));
    });
    for (const Catalog::Shape* shape : shapes) {
      const Box2 box = measure_shape(*shape);
      if (shapes.size() <= kMaxRareKindCount || compute_distance(box.min, box.max) >= min_size_mm)
        add_label(*shape, shape->id, style.color);
    }
  }
}

std::string LayerMap::render_values(std::string_view caption, std::span<const MapValue> values,
                                    std::span<const ColorClass> classes, const MapOverlay& overlay) const {
  std::string legend;
  std::string svg = render_cells(values, classes, legend);
  legend += "<br>";
  svg += render_plan(overlay, legend);
  MapLabels labels(column_count_, row_count_);
  add_labels(overlay, labels);
  const double margin = labels.get_margin();
  const double pixel_size_m = convert_mm_to_metres(pixel_size_mm_);
  return fmt::format(
      R"(<figure><figcaption>{0}</figcaption><svg role="img" viewBox="{1:.2f} {1:.2f} {2:.2f} {3:.2f}"><svg width="{4}" height="{5}">{6}</svg>{7}</svg>{8}<div class="note">{9} × {10} m, north up</div></figure>)",
      escape_html(caption), -margin, column_count_ + 2 * margin, row_count_ + 2 * margin, column_count_,
      row_count_, svg, labels.get_svg(), legend, column_count_ * pixel_size_m, row_count_ * pixel_size_m);
}

}  // namespace throng
