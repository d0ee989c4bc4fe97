#include "report/density_map.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/units.h"
#include "report/html.h"
#include "report/location_names.h"
#include "report/map_axes.h"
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
/// With more solid pixels, the streets would only be a grey area.
constexpr double kMaxSolidStreetShare = 0.7;
/// Where a layer has more shapes of a kind, only those that span kMinLabelledFraction of the map get labels.
constexpr size_t kMaxRareKindCount = 20;
constexpr double kMinLabelledFraction = 0.025;
/// Of a stuck or caught agent, for MapLabels::add_data.
constexpr double kPositionWeight = 50;
constexpr const char* kWallColor = "#39424e";
constexpr const char* kStreetColor = "#b4bbc4";
constexpr const char* kClosedColor = "#e0001b";
constexpr const char* kCaughtColor = "#0030d0";
constexpr const char* kStuckColor = "#d000d0";

struct ShapeStyle {
  Kind kind;
  const char* color;
  double width_px;
  const char* label;
};

/// In descending order of the priority of their labels.
constexpr std::array<ShapeStyle, 7> kLabelledStyles = {
    {{Kind::kExit, "#007a3d", 3, "exit"},
     {Kind::kConnector, "#7a5200", 1.2, "stairs, escalator or ramp"},
     {Kind::kLift, "#00897b", 2, "lift"},
     {Kind::kDoor, "#5b2be2", 2, "door"},
     {Kind::kEvacuationZone, "#0b5cad", 1.2, "evacuation zone"},
     {Kind::kMeasuredLine, "#007c89", 2, "measured line"},
     {Kind::kMeasuredArea, "#007c89", 1, "measured area"}}};

size_t find_color_class(std::span<const ColorClass> classes, double value) {
  return std::ranges::lower_bound(classes, value, {}, &ColorClass::upper_bound) - classes.begin();
}

/// How much a label should avoid a value of the class `index`.
double get_class_weight(std::span<const ColorClass> classes, size_t index) {
  const double distance = static_cast<double>(index) - static_cast<double>(find_color_class(classes, 0));
  return 1 + distance * distance;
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

/// The centre of a road's bounding box need not be on the road, nor that of a shuttle's at a stop.
Point2 find_label_anchor(const Catalog::Shape& shape) {
  if (shape.kind == Kind::kShuttle) return get_box_center(measure_shape({.rings = {shape.rings.front()}}));
  if (shape.kind != Kind::kRoad) return get_box_center(measure_shape(shape));
  const std::vector<Point3>& line = shape.rings[shape.rings.size() / 2];
  const Point3& start = line[(line.size() - 1) / 2];
  const Point3& end = line[line.size() / 2];
  return interpolate_point({start.x, start.y}, {end.x, end.y}, 0.5);
}

}  // namespace

Box2 measure_shape(const Catalog::Shape& shape) {
  Box2 box;
  for (const auto& ring : shape.rings) {
    for (const Point3& point : ring) box.add_point({point.x, point.y});
  }
  return box;
}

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

LayerMap::LayerMap(const Catalog& catalog, const DensityGrid& grid, const Box2& bounds)
    : catalog_(catalog), grid_(grid), layer_(kNoIndex) {
  set_bounds(bounds);
}

bool LayerMap::has_shape(const Catalog::Shape& shape) const {
  return layer_ == kNoIndex || is_in_layer(grid_, shape, layer_);
}

bool LayerMap::has_position(const Point3& position) const {
  return layer_ == kNoIndex || grid_.find_layer(position.z) == layer_;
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
  const auto [x, y] = get_box_center(bounds_);
  return describe_position(catalog_, grid_, {x, y, grid_.layer_elevations_mm[layer_]});
}

std::vector<LayerMap> LayerMap::make_detail_maps(std::span<const MapValue> values, size_t max_count) const {
  const int32_t cell_mm = grid_.cell_size_mm;
  std::vector<LayerMap> maps;
  while (pixel_size_mm_ > cell_mm && maps.size() < max_count) {
    double max_magnitude = 0;
    Box2 bounds;
    for (const auto& [cell, value] : values) {
      if (cell.layer != layer_ || std::abs(value) <= max_magnitude) continue;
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

OutlinePath LayerMap::trace_shapes(std::span<const Catalog::Shape* const> shapes) const {
  OutlinePath path(column_count_, row_count_);
  std::vector<OutlinePath::Vertex> vertices;
  for (const Catalog::Shape* shape : shapes) {
    if (!has_shape(*shape)) continue;
    for (const auto& ring : shape->rings) {
      vertices.clear();
      for (const Point3& point : ring) {
        const auto [x, y] = project_point({point.x, point.y});
        vertices.push_back({x, y});
      }
      if (!shape->is_line() && !vertices.empty()) vertices.push_back(vertices.front());
      path.add_line(vertices);
    }
  }
  return path;
}

std::string LayerMap::render_cells(std::span<const MapValue> values, std::span<const ColorClass> classes,
                                   MapLabels& labels) const {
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
      return pixel ? find_color_class(classes, *pixel) : classes.size();
    };
    for (int32_t start = 0, end = 0; start < column_count_; start = end) {
      while (end < column_count_ && find_class(end) == find_class(start)) ++end;
      const size_t index = find_class(start);
      if (index == classes.size()) continue;
      paths[index] += fmt::format("M{} {}.5H{}", start, row, end);
      labels.add_data({start + 0.5, row + 0.5}, {end - 0.5, row + 0.5}, get_class_weight(classes, index));
    }
  }
  std::string svg;
  for (size_t index = 0; index < classes.size(); ++index) {
    svg += fmt::format(R"(<path shape-rendering="crispEdges" stroke="{}" d="{}"/>)", classes[index].color,
                       paths[index]);
  }
  return svg;
}

std::string LayerMap::render_plan(const MapOverlay& overlay, std::string& legend) const {
  std::string svg;
  const auto add_path = [&](const OutlinePath& path, const char* color, double width_px, const char* label) {
    const std::string element = path.render_svg(color, width_px);
    svg += element;
    if (label != nullptr && !element.empty()) legend += render_legend_entry(color, label);
  };
  for (const auto& [kind, color, width_px, label] : kLabelledStyles)
    add_path(trace_shapes(list_shapes(overlay.catalog, kind)), color, width_px, label);
  std::vector<const Catalog::Shape*> closed_shapes;
  for (const ClosureInterval& closure : overlay.closures)
    closed_shapes.push_back(&overlay.catalog.shapes[closure.shape]);
  add_path(trace_shapes(closed_shapes), "#fff", 6, nullptr);
  add_path(trace_shapes(closed_shapes), kClosedColor, 3.5, "closed or full");
  const auto trace_positions = [&](std::span<const Point3> positions) {
    std::set<std::pair<int32_t, int32_t>> pixels;
    OutlinePath dots(column_count_, row_count_);
    for (const Point3& position : positions) {
      const auto [x, y] = project_point({position.x, position.y});
      if (has_position(position) && pixels.emplace(static_cast<int32_t>(x), static_cast<int32_t>(y)).second)
        dots.add_line({{x, y}, {x, y}});
    }
    return dots;
  };
  add_path(trace_positions(overlay.caught_positions), kCaughtColor, 3, "caught by a hazard");
  add_path(trace_positions(overlay.stuck_positions), kStuckColor, 3.5, "trapped or stalled at the end");
  return svg;
}

void LayerMap::add_labels(const MapOverlay& overlay, MapLabels& labels) const {
  for (const std::span<const Point3> positions :
       {overlay.stuck_positions, std::span(overlay.caught_positions)}) {
    for (const Point3& position : positions) {
      const auto [x, y] = project_point({position.x, position.y});
      if (has_position(position)) labels.add_data({x, y}, {x, y}, kPositionWeight);
    }
  }
  for (size_t index = 0; index < overlay.markers.size(); ++index) {
    const Point3& position = overlay.markers[index];
    const auto [x, y] = project_point({position.x, position.y});
    if (has_position(position)) labels.add_marker({x, y}, index + 1);
  }
  std::set<const Catalog::Shape*> labelled_shapes;
  const auto add_label = [&](const Catalog::Shape& shape, const std::string& text, const char* color) {
    if (!has_shape(shape) || !labelled_shapes.insert(&shape).second) return;
    const auto [x, y] = project_point(find_label_anchor(shape));
    labels.add_label({x, y}, text, color);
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
    std::vector<const Catalog::Shape*> shapes = list_shapes(overlay.catalog, style.kind);
    std::erase_if(shapes, [&](const Catalog::Shape* shape) {
      return !has_shape(*shape) || !bounds_.intersects(measure_shape(*shape));
    });
    for (const Catalog::Shape* shape : shapes) {
      const Box2 box = measure_shape(*shape);
      // The map cannot tell apart small shapes that are this near to each other.
      const auto is_neighbor = [&](const Catalog::Shape* other) {
        return other != shape &&
               box.get_grown(static_cast<int32_t>(min_size_mm / 2)).intersects(measure_shape(*other));
      };
      if (compute_distance(box.min, box.max) >= min_size_mm ||
          (shapes.size() <= kMaxRareKindCount && std::ranges::none_of(shapes, is_neighbor)))
        add_label(*shape, shape->id, style.color);
    }
  }
}

std::string LayerMap::render_values(std::string_view caption, std::span<const MapValue> values,
                                    std::span<const ColorClass> classes, const MapOverlay& overlay) const {
  MapLabels labels(column_count_, row_count_);
  return render_figure(caption, render_cells(values, classes, labels), labels, classes, overlay);
}

std::string LayerMap::render_roads(std::string_view caption, std::span<const RoadValue> values,
                                   std::span<const ColorClass> classes, const MapOverlay& overlay) const {
  std::vector<std::vector<const Catalog::Shape*>> shapes(classes.size());
  for (const auto& [shape, value] : values) shapes[find_color_class(classes, value)].push_back(shape);
  const size_t neutral_class = find_color_class(classes, 0);
  MapLabels labels(column_count_, row_count_);
  std::string svg;
  for (size_t distance = 0; distance < classes.size(); ++distance) {
    for (size_t index = 0; index < classes.size(); ++index) {
      if (index + distance != neutral_class && index != neutral_class + distance) continue;
      const OutlinePath path = trace_shapes(shapes[index]);
      svg += path.render_svg(classes[index].color, 1 + 0.6 * static_cast<double>(distance));
      for (const auto& [start, end] : path.get_edges())
        labels.add_data(start, end, get_class_weight(classes, index));
    }
  }
  return render_figure(caption, svg, labels, classes, overlay);
}

std::string LayerMap::render_figure(std::string_view caption, const std::string& values_svg,
                                    MapLabels& labels, std::span<const ColorClass> classes,
                                    const MapOverlay& overlay) const {
  std::string legend;
  for (const ColorClass& color_class : classes)
    legend += render_legend_entry(color_class.color, color_class.label);
  legend += "<br>";
  const std::string roads = trace_shapes(list_shapes(overlay.catalog, Kind::kRoad))
                                .render_svg(kStreetColor, 0.7, kMaxSolidStreetShare);
  if (!roads.empty()) legend += render_legend_entry(kStreetColor, "road");
  // Outlines over the values would hide them at the scale of a district, and those of roads at any scale.
  const OutlinePath walls = trace_shapes(list_shapes(overlay.catalog, Kind::kLevel));
  std::string svg = walls.is_dense() || layer_ == kNoIndex
                        ? roads + walls.render_svg(kStreetColor, 0.4, kMaxSolidStreetShare) + values_svg
                        : values_svg + roads + walls.render_svg(kWallColor, 0.6);
  svg += render_plan(overlay, legend);
  add_labels(overlay, labels);
  const CoordinateConverter converter(catalog_.frame);
  const Point2 far_corner = {origin_.x + column_count_ * pixel_size_mm_,
                             origin_.y - row_count_ * pixel_size_mm_};
  const MapAxes axes = {converter.convert_to_scenario(origin_),
                        converter.convert_to_scenario(far_corner),
                        static_cast<double>(column_count_),
                        static_cast<double>(row_count_),
                        labels.get_margin(),
                        labels.get_font_size()};
  const double pixel_size_m = convert_mm_to_metres(pixel_size_mm_);
  return fmt::format(
      R"(<figure><figcaption>{}</figcaption><svg role="img" viewBox="{}">{}<svg width="{}" height="{}">{}</svg>{}</svg><div>{}</div>{}<div class="note">{} × {} m, north up</div></figure>)",
      escape_html(caption), axes.format_view_box(), axes.render_svg(), column_count_, row_count_, svg,
      labels.get_svg(), labels.get_key_html(), legend, column_count_ * pixel_size_m,
      row_count_ * pixel_size_m);
}

}  // namespace throng
