#include "scenario/geometry_reader.h"

#include <cmath>

#include "scenario/geometry_text.h"
#include "scenario/input_file.h"
#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

/// Projected scenarios whose levels are within this distance of zero keep zero as their origin.
constexpr double kZeroOriginDistanceM = 60'000;
constexpr double kMaxExtentM = 200'000;
/// An extent below both is too small to be metres, and is what a city measures in degrees.
constexpr double kMaxWidthOfDegrees = 1.5;
constexpr double kMaxHeightOfDegrees = 0.6;
/// A ring outside a level's outline is a wall or a pillar up to this width; a wider one may be meant as a
/// room.
constexpr double kMaxObstacleWidthMm = 1000;

bool is_valid_in_degrees(const ScenarioPoint& point) {
  return std::abs(point.x) <= 360 && std::abs(point.y) <= 90;
}

std::string describe_raw_point(const ScenarioPoint& point) {
  return fmt::format("({}, {})", point.x, point.y);
}

ScenarioPoint parse_scenario_point(const YamlNode& node) {
  const auto [x, y] = parse_pair(node, "a point [x, y]");
  return {x, y};
}

PointList parse_point_list(const YamlNode& node) {
  PointList points;
  for (const YamlNode* item : parse_list(node, kMaxScenarioVertexCount)) {
    points.push_back(parse_scenario_point(*item));
  }
  return points;
}

std::string describe_contents(const RawGeometry& geometry) {
  return fmt::format("{} polygons, {} lines and {} points", geometry.polygons.size(), geometry.lines.size(),
                     geometry.points.size());
}

/// The rings of the polygons of `geometry`. A lone closed line, which is how CAD tools write an outline,
/// counts as a polygon. Any other line is refused: it may be meant as a wall, so it cannot be ignored.
std::span<const std::vector<PointList>> get_polygons(const RawGeometry& geometry, uint32_t line) {
  const auto& lines = geometry.lines;
  if (geometry.polygons.empty() && lines.size() == 1 && lines[0].size() > 3 &&
      lines[0].front() == lines[0].back()) {
    return {&lines, 1};
  }
  for (const PointList& points : lines) {
    if (points.empty()) continue;
    throw LineError(line,
                    "expected polygons, found a line that starts at {}; write obstacles and walls as holes",
                    describe_raw_point(points[0]));
  }
  if (geometry.polygons.empty())
    throw LineError(line, "expected polygons, found {}", describe_contents(geometry));
  return geometry.polygons;
}

}  // namespace

void check_vertex_limit(size_t vertex_count, uint32_t line) {
  if (vertex_count <= kMaxScenarioVertexCount) return;
  throw LineError(line, "the scenario's geometry exceeds the limit of {} vertices", kMaxScenarioVertexCount);
}

void check_holes(const Polygon& polygon, const CoordinateConverter& converter, uint32_t line,
                 double ignored_width_mm) {
  const std::optional<Point2> vertex = find_misplaced_hole(polygon, ignored_width_mm);
  if (!vertex) return;
  throw LineError(
      line,
      "the ring at {} is outside the first ring of its polygon, so it is no hole; put the outline "
      "first, and write separate areas as a MULTIPOLYGON",
      converter.describe_point(*vertex));
}

void GeometryReader::read_crs(const YamlNode& node) {
  crs_ = parse_crs(parse_text(node), node.line);
  is_geographic_ = crs_ == kGeographicCrs;
}

size_t GeometryReader::count_vertices(const YamlNode& geometry) {
  if (const YamlNode* name = geometry.find_value("file")) {
    const auto [entry, is_new] = file_vertex_counts_.emplace(directory_ / name->text, 0);
    // A pipe can be read only once.
    std::error_code error;
    if (!is_new || !std::filesystem::is_regular_file(entry->first, error)) return entry->second;
    try {
      return entry->second = count_text_vertices(decode_geometry_text(read_input_file(entry->first)));
    } catch (const InputError&) {
      // load_file reports it, with the object's ID.
      return 0;
    }
  }
  if (geometry.kind == YamlNode::Kind::kScalar) return count_text_vertices(geometry.text);
  if (geometry.kind == YamlNode::Kind::kSequence && !geometry.children.empty() &&
      geometry.children[0]->kind == YamlNode::Kind::kScalar) {
    return 1;
  }
  size_t vertex_count = 0;
  for (const YamlNode* child : geometry.children) vertex_count += count_vertices(*child);
  return vertex_count;
}

void GeometryReader::check_vertex_count(const YamlNode& root) {
  size_t vertex_count = 0;
  for (const YamlNode* section : root.children) {
    for (const YamlNode* object : section->children) {
      for (const char* key : {"walkable", "area", "line", "positions"}) {
        const YamlNode* geometry = object->find_value(key);
        if (geometry != nullptr)
          check_vertex_limit(vertex_count += count_vertices(*geometry), geometry->line);
      }
    }
  }
}

std::shared_ptr<const RawGeometry> GeometryReader::load_file(const YamlNode& name) {
  const std::filesystem::path path = directory_ / parse_text(name);
  std::shared_ptr<const RawGeometry>& geometry = files_[path];
  try {
    if (geometry) return geometry;
    const std::string text = read_input_file(path);
    file_hashes_.push_back(hash_bytes(view_as_bytes(text)));
    geometry = std::make_shared<RawGeometry>(parse_geometry_text(text));
  } catch (const LineError& error) {
    throw LineError(name.line, "{}:{}: {}", path.string(), error.get_line(), error.what());
  } catch (const InputError& error) {
    throw LineError(name.line, "{}", error.what());
  }
  return geometry;
}

std::shared_ptr<const RawGeometry> GeometryReader::load_geometry(const YamlNode& node) {
  if (auto entry = level_geometries_.extract(&node)) return entry.mapped();
  std::shared_ptr<const RawGeometry> geometry = parse_geometry(node);
  if (geometry->crs == kGeographicCrs && !is_geographic_) {
    throw LineError(node.line,
                    "the geometry declares degrees; add 'crs: EPSG:4326' to the scenario, or remove "
                    "the geometry's declaration if it is in metres");
  }
  merge_crs(crs_, geometry->crs, node.line);
  return geometry;
}

std::shared_ptr<const RawGeometry> GeometryReader::parse_geometry(const YamlNode& node) {
  if (node.kind == YamlNode::Kind::kSequence) {
    return std::make_shared<RawGeometry>(RawGeometry{.lines = {parse_point_list(node)}});
  }
  if (node.kind == YamlNode::Kind::kScalar) {
    try {
      return std::make_shared<RawGeometry>(parse_geometry_text(node.text));
    } catch (const LineError& error) {
      const std::string text = convert_to_lower_case(node.text);
      const bool is_path = text.ends_with(".wkt") || text.ends_with(".csv") || text.ends_with("json");
      throw LineError(node.line, "{}{}", error.what(), is_path ? "; a file is written as {file: PATH}" : "");
    }
  }
  if (node.find_value("type") != nullptr) return std::make_shared<RawGeometry>(parse_geojson(node));
  for (size_t i = 0; i < node.children.size(); i += 2) {
    const YamlNode& key = *node.children[i];
    if (i == 0 && key.text == "file") continue;
    throw LineError(key.line, "expected only the key 'file', found {}", key.describe_value());
  }
  if (node.children.empty()) throw LineError(node.line, "expected WKT or {{file: PATH}}");
  return load_file(*node.children[1]);
}

void GeometryReader::check_point(const ScenarioPoint& point, uint32_t line) const {
  if (is_geographic_ && !is_valid_in_degrees(point)) {
    throw LineError(line, "{} is not a longitude and a latitude in degrees; remove 'crs' if it is in metres",
                    describe_raw_point(point));
  }
  if (std::max(std::abs(point.x), std::abs(point.y)) > kCoordinateRange.max) {
    throw LineError(line, "{} is outside the range {} to {} m", describe_raw_point(point),
                    kCoordinateRange.min, kCoordinateRange.max);
  }
}

void GeometryReader::extend_frame(const YamlNode& node) {
  const std::shared_ptr<const RawGeometry> geometry = load_geometry(node);
  for (const auto& rings : get_polygons(*geometry, node.line)) {
    if (rings.empty()) continue;
    for (ScenarioPoint point : rings[0]) {
      check_point(point, node.line);
      if (!extent_) extent_ = {point, point};
      auto& [min, max] = *extent_;
      if (is_geographic_) point.x -= 360 * std::round((point.x - min.x) / 360);
      min = {std::min(min.x, point.x), std::min(min.y, point.y)};
      max = {std::max(max.x, point.x), std::max(max.y, point.y)};
    }
  }
  level_geometries_[&node] = geometry;
}

CoordinateFrame GeometryReader::choose_frame(uint32_t line) {
  if (!extent_) throw LineError(line, "no level has a walkable area");
  const auto [min, max] = *extent_;
  const ScenarioPoint center = {(min.x + max.x) / 2, (min.y + max.y) / 2};
  const ScenarioPoint size = {max.x - min.x, max.y - min.y};
  const std::string extent = fmt::format("spans {} to {}", describe_raw_point(min), describe_raw_point(max));
  check_crs_scale(crs_, center, line);
  CoordinateFrame frame;
  if (is_geographic_) {
    frame.is_geographic = 1;
    frame.origin_longitude = std::round(std::remainder(center.x, 360) * 1000) / 1000;
    frame.origin_latitude = std::round(center.y * 1000) / 1000;
    const std::optional<Point2> corner = CoordinateConverter(frame).convert_to_world(max);
    if (!corner ||
        std::max(std::abs(corner->x), std::abs(corner->y)) > kMaxExtentM * kMillimetresPerMetre / 2) {
      throw LineError(line,
                      "the geometry {} in degrees, beyond the limit of {} m; remove 'crs' if it is in metres",
                      extent, kMaxExtentM);
    }
  } else if (size.x < kMaxWidthOfDegrees && size.y < kMaxHeightOfDegrees && is_valid_in_degrees(center)) {
    throw LineError(line, "the geometry {}, too small for metres; add 'crs: EPSG:4326' if it is in degrees",
                    extent);
  } else if (std::max(size.x, size.y) > kMaxExtentM) {
    throw LineError(line, "the geometry {}, beyond the limit of {} m; coordinates are in metres", extent,
                    kMaxExtentM);
  } else if (std::max({-min.x, -min.y, max.x, max.y}) > kZeroOriginDistanceM) {
    frame.origin_x_mm = std::llround(center.x / 1000) * 1000 * kMillimetresPerMetre;
    frame.origin_y_mm = std::llround(center.y / 1000) * 1000 * kMillimetresPerMetre;
  }
  converter_.emplace(frame);
  return frame;
}

std::vector<Point2> GeometryReader::convert_points(const PointList& points, uint32_t line) {
  check_vertex_limit(vertex_count_ += points.size(), line);
  if (!points.empty()) check_crs_scale(crs_, points[0], line);
  std::vector<Point2> result;
  result.reserve(points.size());
  for (const ScenarioPoint& point : points) {
    const std::optional<Point2> converted = converter_->convert_to_world(point);
    if (!converted || std::max(std::abs(converted->x), std::abs(converted->y)) > kMaxOriginDistanceMm) {
      check_point(point, line);
      throw LineError(
          line, "{} is more than {} km from the origin {} of the levels; all geometry must be in {}",
          describe_raw_point(point), kMaxOriginDistanceMm / 1'000'000, converter_->describe_point({}),
          is_geographic_ ? "degrees, longitude first" : "metres, in one projection");
    }
    result.push_back(*converted);
  }
  return result;
}

Area GeometryReader::read_area(const YamlNode& node, LevelSpec* level) {
  const std::shared_ptr<const RawGeometry> geometry = load_geometry(node);
  const auto raw_polygons = get_polygons(*geometry, node.line);
  if (!converter_) return {};
  std::vector<Polygon> polygons;
  for (const auto& rings : raw_polygons) {
    Polygon polygon;
    for (const PointList& ring : rings) {
      (&ring == rings.data() ? polygon.shell : polygon.holes.emplace_back()) =
          convert_points(ring, node.line);
    }
    if (const std::optional<Point2> vertex = find_misplaced_hole(polygon)) {
      check_holes(polygon, *converter_, node.line, level == nullptr ? 0 : kMaxObstacleWidthMm);
      if (level != nullptr) level->outer_obstacle = vertex;
    }
    if (!polygon.shell.empty()) polygons.push_back(std::move(polygon));
  }
  if (polygons.empty()) throw LineError(node.line, "the geometry is empty");
  Area area = unite_polygons(polygons);
  if (area.empty()) {
    throw LineError(node.line, "the polygon at {} encloses no area at the resolution of 1 mm",
                    converter_->describe_point(polygons[0].shell[0]));
  }
  if (level != nullptr) level->covered_polygon = find_covered_polygon(polygons);
  return area;
}

std::vector<std::vector<Point2>> GeometryReader::read_lines(const YamlNode& node) {
  const std::shared_ptr<const RawGeometry> geometry = load_geometry(node);
  if (!geometry->polygons.empty() || std::ranges::all_of(geometry->lines, &PointList::empty)) {
    throw LineError(node.line, "expected lines that are not empty, found {}", describe_contents(*geometry));
  }
  if (!converter_) return {{Point2{0, 0}, Point2{1, 0}}};
  std::vector<std::vector<Point2>> lines;
  std::optional<Point2> degenerate_line;
  for (const PointList& raw_line : geometry->lines) {
    std::vector<Point2> points = convert_points(raw_line, node.line);
    points.erase(std::unique(points.begin(), points.end()), points.end());
    if (points.size() == 1) degenerate_line = points[0];
    if (points.size() > 1) lines.push_back(std::move(points));
  }
  if (lines.empty()) {
    throw LineError(node.line, "the line at {} has no length", converter_->describe_point(*degenerate_line));
  }
  return lines;
}

void GeometryReader::read_segment(const YamlNode& node, std::span<Point2, 2> segment) {
  const std::vector<std::vector<Point2>> lines = read_lines(node);
  if (lines.size() != 1 || lines[0].size() != 2) {
    throw LineError(node.line,
                    "expected two points [[x, y], [x, y]], found more in the line that starts at {}",
                    converter_->describe_point(lines[0][0]));
  }
  std::ranges::copy(lines[0], segment.begin());
}

std::vector<Point2> GeometryReader::read_points(const YamlNode& node) {
  const std::shared_ptr<const RawGeometry> geometry = load_geometry(node);
  const bool is_list = node.kind == YamlNode::Kind::kSequence;
  if (!is_list && !(geometry->lines.empty() && geometry->polygons.empty())) {
    throw LineError(node.line, "expected points, found {}", describe_contents(*geometry));
  }
  const PointList& points = is_list ? geometry->lines[0] : geometry->points;
  return converter_ ? convert_points(points, node.line) : std::vector<Point2>(points.size());
}

Point2 GeometryReader::read_point(const YamlNode& node) {
  const ScenarioPoint point = parse_scenario_point(node);
  return converter_ ? convert_points({point}, node.line)[0] : Point2{};
}

}  // namespace throng
