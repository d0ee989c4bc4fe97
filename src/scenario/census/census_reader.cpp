#include "scenario/census/census_reader.h"

#include <cmath>

#include "base/units.h"
#include "scenario/census/csv_table.h"
#include "scenario/census/head_counts.h"
#include "scenario/geometry_text.h"
#include "scenario/input_file.h"
#include "scenario/text.h"
#include "spatial/area_index.h"
#include "spatial/box_index.h"

namespace throng {
namespace {

/// The keys of `census`.
struct CensusKeys {
  const YamlNode* file = nullptr;
  std::string layer;
  std::string count;
  std::string x;
  std::string y;
};

/// The rows of a census file, each with its count as its only value.
struct CensusFile {
  std::vector<Feature> rows;
  /// Feature::number is then a line.
  bool is_table = false;
};

double parse_coordinate(const CsvRow& row, size_t column, const std::string& name) {
  const std::optional<double> value = try_parse_local_number(row.values[column]);
  if (value) return *value;
  throw LineError(row.line, "expected a coordinate in the column '{}', found {}", name,
                  quote_text(row.values[column]));
}

RawGeometry parse_row_geometry(const CsvRow& row, const CensusKeys& keys) {
  if (row.is_total || (row.values[1].empty() && row.values.back().empty())) return {};
  if (!keys.x.empty()) return {{{parse_coordinate(row, 1, keys.x), parse_coordinate(row, 2, keys.y)}}};
  try {
    return parse_wkt(row.values[1]);
  } catch (const LineError& error) {
    throw LineError(row.line, "{}", error.what());
  }
}

std::vector<Feature> parse_census_table(std::string_view text, const CensusKeys& keys) {
  std::vector<std::vector<std::string>> columns = {{keys.count}, {keys.x}, {keys.y}};
  if (keys.x.empty()) columns = {{keys.count}, {"WKT", "geometry", "geom", "the_geom"}};
  std::vector<CsvRow> rows;
  try {
    rows = read_csv_columns(text, columns, kMaxCensusRowCount);
  } catch (const LineError& error) {
    const bool lacks_geometry = keys.x.empty() && std::string_view(error.what()).starts_with("no column");
    throw LineError(error.get_line(), "{}{}", error.what(),
                    lacks_geometry ? "; 'x' and 'y' name the columns of a table of points" : "");
  }
  std::vector<Feature> features;
  features.reserve(rows.size());
  for (const CsvRow& row : rows)
    features.push_back({parse_row_geometry(row, keys), {row.values[0]}, row.line});
  return features;
}

/// Throws InputError, or LineError with a line of the census file.
CensusFile load_census_file(GeometryReader& geometry, const CensusKeys& keys) {
  const std::filesystem::path path = geometry.locate_file(*keys.file);
  std::optional<std::string> text;
  if (!is_binary_feature_file(path)) text = decode_geometry_text(read_input_file(path));
  if (text && !starts_with_json(*text)) {
    geometry.add_file(hash_bytes(view_as_bytes(*text)), kUndeclaredCrs, 1);
    return {parse_census_table(*text, keys), true};
  }
  if (!keys.x.empty()) throw InputError("'x' and 'y' are for a CSV table; {} has geometries", path.string());
  try {
    return {geometry.read_features(*keys.file, {keys.layer, {keys.count}, kMaxCensusRowCount}).features};
  } catch (const LineError& error) {
    throw InputError("{}", error.what());
  }
}

/// The centroid of the polygons of `geometry`, or else its point; absent if it is empty.
std::optional<ScenarioPoint> find_row_center(const RawGeometry& geometry, uint32_t number) {
  if (geometry.polygons.empty()) {
    if (!geometry.lines.empty() || geometry.points.size() > 1) {
      throw LineError(number, "expected polygons or one point, found {} points and {} lines",
                      geometry.points.size(), geometry.lines.size());
    }
    return geometry.points.empty() ? std::nullopt : std::optional(geometry.points[0]);
  }
  std::optional<ScenarioPoint> first;
  double size = 0;
  ScenarioPoint moment;
  for (const std::vector<PointList>& rings : geometry.polygons) {
    for (const PointList& ring : rings) {
      double ring_size = 0;
      ScenarioPoint ring_moment;
      for (size_t index = 0; index < ring.size(); ++index) {
        if (!first) first = ring[index];
        const ScenarioPoint& next = ring[(index + 1) % ring.size()];
        const ScenarioPoint start = {ring[index].x - first->x, ring[index].y - first->y};
        const ScenarioPoint end = {next.x - first->x, next.y - first->y};
        const double cross = start.x * end.y - end.x * start.y;
        ring_size += cross;
        ring_moment = {ring_moment.x + (start.x + end.x) * cross, ring_moment.y + (start.y + end.y) * cross};
      }
      const double sign = (ring_size > 0) == (&ring == rings.data()) ? 1 : -1;
      size += sign * ring_size;
      moment = {moment.x + sign * ring_moment.x, moment.y + sign * ring_moment.y};
    }
  }
  if (!first || size <= 0) return first;
  return ScenarioPoint{first->x + moment.x / (3 * size), first->y + moment.y / (3 * size)};
}

class ZoneLocator {
 public:
  explicit ZoneLocator(std::span<const EvacuationZoneSpec> zones) {
    std::vector<Box2> boxes;
    for (const EvacuationZoneSpec& zone : zones) boxes.push_back(areas_.emplace_back(zone.area).get_box());
    ThreadPool pool(1);
    index_ = std::make_unique<BoxIndex>(boxes, pool);
  }

  /// The first zone that contains `point`, or kNoIndex.
  uint32_t find_zone(const Point2& point) const {
    uint32_t first = kNoIndex;
    index_->visit_boxes({point, point}, [&](uint32_t zone) {
      if (zone < first && areas_[zone].contains(point)) first = zone;
    });
    return first;
  }

 private:
  std::vector<AreaIndex> areas_;
  std::unique_ptr<BoxIndex> index_;
};

/// Throws LineError with the Feature::number of a row.
void convert_census_rows(SectionParser& parser, const CensusFile& file, CensusSpec& census) {
  const std::vector<EvacuationZoneSpec>& zones = parser.scenario.evacuation_zones;
  const ZoneLocator locator(zones);
  HeadCountColumn counts(!file.is_table);
  for (const Feature& feature : file.rows) counts.inspect_text(feature.values[0]);
  // A gridded estimate has fractions, whose rounding is carried forward.
  double total_count = 0;
  for (const Feature& feature : file.rows) {
    const std::optional<ScenarioPoint> center = find_row_center(feature.geometry, feature.number);
    if (!center || feature.values[0].empty()) {
      (center ? census.rows_without_count : census.rows_without_geometry).push_back(feature.number);
      continue;
    }
    const int64_t first_person = std::llround(total_count);
    total_count += counts.parse_text(feature.values[0], feature.number);
    if (total_count > kMaxScenarioAgentCount)
      throw LineError(feature.number, "the persons exceed the limit of {}", kMaxScenarioAgentCount);
    CensusRow row = {feature.number, static_cast<uint32_t>(std::llround(total_count) - first_person)};
    if (row.person_count == 0) continue;
    if (zones.empty()) {
      row.center = parser.geometry.convert_points({*center}, feature.number)[0];
    } else if (const std::optional<Point2> point =
                   parser.geometry.get_converter()->convert_to_world(*center)) {
      row.center = *point;
      row.zone = locator.find_zone(*point);
    }
    row.is_included = zones.empty() || row.zone != kNoIndex;
    if (row.is_included && !feature.geometry.polygons.empty())
      row.area = parser.geometry.convert_area({.polygons = feature.geometry.polygons}, feature.number);
    census.rows.push_back(std::move(row));
  }
}

void check_included_rows(const Scenario& scenario, const CensusFile& file, const CensusSpec& census) {
  if (std::ranges::any_of(census.rows, &CensusRow::is_included)) return;
  if (census.rows.empty()) throw InputError("{} has no row with persons", census.path);
  const Feature& first = *std::ranges::find(file.rows, census.rows[0].number, &Feature::number);
  const ScenarioPoint center = find_row_center(first.geometry, first.number).value_or(ScenarioPoint());
  const EvacuationZoneSpec& zone = scenario.evacuation_zones[0];
  throw InputError(
      "no row of {} with persons lies in an evacuation zone: the first is at ({}, {}), and '{}' is at {}; "
      "check "
      "the coordinate system, and the order of x and y",
      census.path, center.x, center.y, zone.name.id,
      describe_point(scenario, find_interior_point(zone.area)));
}

/// Throws InputError.
void load_census(SectionParser& parser, const CensusKeys& keys, CensusSpec& census) {
  census.path = parser.geometry.locate_file(*keys.file).string();
  census.is_table = true;
  try {
    const CensusFile file = load_census_file(parser.geometry, keys);
    census.is_table = file.is_table;
    // Faults in the levels or the zones are reported already.
    const auto lacks_area = [](const EvacuationZoneSpec& zone) { return zone.area.empty(); };
    if (parser.geometry.get_converter() == nullptr ||
        std::ranges::any_of(parser.scenario.evacuation_zones, lacks_area))
      return;
    convert_census_rows(parser, file, census);
    check_included_rows(parser.scenario, file, census);
  } catch (const LineError& error) {
    throw InputError("{}: {}", census.describe_row(error.get_line()), error.what());
  }
}

}  // namespace

std::string CensusSpec::describe_row(uint32_t number) const {
  return fmt::format("{}{}{}", path, is_table ? ":" : ", feature ", number);
}

void read_census(SectionParser& parser, MappingReader& reader, CensusSpec& census) {
  reader.read_required("census", [&](const YamlNode& node) {
    CensusKeys keys;
    const bool is_valid = reader.read_nested(node, [&](MappingReader& key_reader) {
      key_reader.read_required("file", [&](auto& value) {
        parse_text(value);
        keys.file = &value;
      });
      key_reader.read_optional("layer", [&](auto& value) { keys.layer = parse_text(value); });
      key_reader.read_required("count", [&](auto& value) { keys.count = parse_text(value); });
      key_reader.read_optional("x", [&](auto& value) { keys.x = parse_text(value); });
      key_reader.read_optional("y", [&](auto& value) { keys.y = parse_text(value); });
      key_reader.read_optional("radius", [&](auto& value) {
        census.radius_mm = std::lround(parse_number(value, kCensusRadiusRange) * kMillimetresPerMetre);
      });
      if (key_reader.has_value("x") != key_reader.has_value("y"))
        key_reader.add_error("expected both 'x' and 'y', or neither");
    });
    if (!is_valid) return;
    try {
      load_census(parser, keys, census);
    } catch (const InputError& error) {
      throw LineError(node.line, "{}", error.what());
    }
  });
}

}  // namespace throng
