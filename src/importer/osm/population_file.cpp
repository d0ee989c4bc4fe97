#include "importer/osm/population_file.h"

#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "importer/osm/geographic_rings.h"
#include "importer/osm/head_counts.h"
#include "scenario/geometry_formats.h"
#include "scenario/geometry_reader.h"
#include "scenario/geometry_text.h"
#include "scenario/input_file.h"
#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

/// Areas are cut off about 100 km from the map's centre, which is beyond any of its ways.
constexpr double kMaxLatitudeOffset = 0.9;

void append_features(const YamlNode& node, std::vector<const YamlNode*>& features) {
  const YamlNode* list = node.kind == YamlNode::Kind::kSequence ? &node : node.find_value("features");
  if (list == nullptr) return features.push_back(&node);
  for (const YamlNode* item : list->children) append_features(*item, features);
}

/// The properties of `feature` that have a value, by their names in lower case.
std::map<std::string, const YamlNode*> list_properties(const YamlNode& feature) {
  std::map<std::string, const YamlNode*> values;
  const YamlNode* properties = feature.find_value("properties");
  if (properties == nullptr || properties->kind != YamlNode::Kind::kMapping) return values;
  for (size_t i = 0; i < properties->children.size(); i += 2) {
    const YamlNode* value = properties->children[i + 1];
    if (!value->text.empty() && value->kind == YamlNode::Kind::kScalar)
      values[convert_to_lower_case(properties->children[i]->text)] = value;
  }
  return values;
}

std::string choose_property(std::span<const YamlNode* const> features, const std::string& requested) {
  std::set<std::string> names;
  std::set<std::string> numeric_names;
  for (const YamlNode* feature : features) {
    for (const auto& [name, value] : list_properties(*feature)) {
      names.insert(name);
      if (!numeric_names.contains(name) && is_numeric_text(value->text)) numeric_names.insert(name);
    }
  }
  const std::optional<std::string> name =
      requested.empty() ? find_head_count_name(names) : convert_to_lower_case(requested);
  if (name && names.contains(*name)) return *name;
  if (numeric_names.empty()) throw LineError(1, "no feature has a numeric property with a head count");
  throw LineError(1, "{}; choose one of the numeric properties [{}] with --population-property",
                  requested.empty() ? "cannot tell which property is the head count"
                                    : "no feature has the property " + quote_text(requested),
                  fmt::join(numeric_names, ", "));
}

VectorRing read_ring(const YamlNode& feature, const PointList& points) {
  VectorRing ring;
  for (const ScenarioPoint& point : points) {
    if (std::abs(point.x) > 360 || std::abs(point.y) > 90) {
      throw LineError(feature.line,
                      "({}, {}) is not in degrees; convert the file with 'ogr2ogr -t_srs EPSG:4326'", point.x,
                      point.y);
    }
    ring.push_back({point.x, point.y});
  }
  return ring;
}

/// `ring`, in degrees, without its parts far from the origin of `frame`.
VectorRing clip_to_frame(VectorRing ring, const CoordinateFrame& frame) {
  if (ring.empty()) return ring;
  const auto [west, east] = std::ranges::minmax(ring, {}, &Vector2::x);
  // Longitudes may run from 0 to 360.
  const Vector2 center = {
      frame.origin_longitude + 360 * std::round(((west.x + east.x) / 2 - frame.origin_longitude) / 360),
      frame.origin_latitude};
  const Vector2 reach = {kMaxLatitudeOffset / make_direction(center.y / 360).x, kMaxLatitudeOffset};
  for (const Vector2& normal : {Vector2{1, 0}, Vector2{-1, 0}, Vector2{0, 1}, Vector2{0, -1}})
    ring = clip_ring(ring, normal, center.dot(normal) + std::abs(reach.dot(normal)));
  return ring;
}

/// Sets `area` and `area_share` of `population`.
void read_feature_area(const YamlNode& feature, const CoordinateFrame& frame,
                       const CoordinateConverter& converter, PopulationArea& population) {
  const RawGeometry geometry = parse_geojson(feature);
  if (geometry.polygons.empty()) {
    throw LineError(feature.line, "expected a feature with polygons, found {} points and {} lines",
                    geometry.points.size(), geometry.lines.size());
  }
  Area polygons;
  double size = 0;
  double clipped_size = 0;
  for (const std::vector<PointList>& rings : geometry.polygons) {
    Polygon& polygon = polygons.emplace_back();
    for (const PointList& points : rings) {
      const bool is_shell = &points == rings.data();
      const VectorRing ring = read_ring(feature, points);
      const VectorRing clipped = clip_to_frame(ring, frame);
      size += (is_shell ? 1 : -1) * measure_spherical_ring(ring);
      clipped_size += (is_shell ? 1 : -1) * measure_spherical_ring(clipped);
      (is_shell ? polygon.shell : polygon.holes.emplace_back()) =
          project_ring(clipped, converter).value_or(std::vector<Point2>());
    }
    check_holes(polygon, converter, feature.line);
  }
  population.area = unite_polygons(polygons);
  if (clipped_size >= 0 && clipped_size < size) population.area_share = clipped_size / size;
}

/// From a value of OpenStreetMap's `level`, or the ID of an imported level, such as "level-minus-1".
std::optional<Floor> parse_floor(std::string_view text) {
  std::string number = convert_to_lower_case(text);
  if (number == "ground") return 0;
  for (const auto& [prefix, sign] :
       {std::pair<std::string_view, const char*>("level-minus-", "-"), {"level-", ""}}) {
    if (number.starts_with(prefix)) number.replace(0, prefix.size(), sign);
  }
  const std::optional<double> level = try_parse_number(number);
  return level && std::abs(*level) < kElevationRange.max ? std::optional(convert_level_to_floor(*level))
                                                         : std::nullopt;
}

std::vector<PopulationArea> parse_population(const YamlNode& root, const std::string& requested_property,
                                             const CoordinateFrame& frame, ImportSummary& summary) {
  uint32_t crs = kGeographicCrs;
  merge_crs(crs, parse_geojson(root).crs, 1);
  std::vector<const YamlNode*> features;
  append_features(root, features);
  if (features.empty()) throw LineError(1, "the file has no features");
  const std::string property = choose_property(features, requested_property);
  if (requested_property.empty())
    summary.add_note("assumed: the property with the head count", quote_text(property));
  const CoordinateConverter converter(frame);
  std::vector<PopulationArea> areas;
  for (size_t number = 1; const YamlNode* feature : features) {
    std::map<std::string, const YamlNode*> properties = list_properties(*feature);
    PopulationArea area = {std::to_string(number++)};
    for (const char* key : {"fid", "id", "geoid", "name"}) {
      if (properties.contains(key)) area.name = properties[key]->text;
    }
    if (!properties.contains(property)) {
      summary.add_note("left out: population areas without a head count", quote_text(area.name));
      continue;
    }
    area.count = parse_head_count(*properties[property]);
    if (const YamlNode* geometry = feature->find_value("geometry");
        geometry != nullptr && geometry->kind == YamlNode::Kind::kNull) {
      summary.add_note("left out: population features without a geometry",
                       fmt::format("{} with {} persons", quote_text(area.name), area.count));
      continue;
    }
    if (properties.contains("level")) {
      area.floor = parse_floor(properties["level"]->text);
      if (!area.floor) {
        summary.add_note(
            "ignored: values of a population area's 'level' that name no floor",
            fmt::format("{} in {}", quote_text(properties["level"]->text), quote_text(area.name)));
      }
    }
    read_feature_area(*feature, frame, converter, area);
    areas.push_back(std::move(area));
  }
  return areas;
}

}  // namespace

std::vector<PopulationArea> read_population_file(const std::filesystem::path& path,
                                                 const std::string& property, const CoordinateFrame& frame,
                                                 ImportSummary& summary) {
  try {
    std::string text = decode_geometry_text(read_input_file(path));
    if (!starts_with_json(text)) {
      throw LineError(1, "expected GeoJSON, found {}; convert a table or WKT, for example with ogr2ogr",
                      text.empty() ? "an empty file" : quote_text(text));
    }
    return parse_population(parse_json_sequence(std::move(text))->get_root(), property, frame, summary);
  } catch (const LineError& error) {
    throw InputError("{}:{}: {}", path.string(), error.get_line(), error.what());
  }
}

}  // namespace throng
