#include "exporter/geopackage/geopackage_writer.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/units.h"
#include "exporter/geopackage/result_layers.h"
#include "scenario/crs.h"

namespace throng {
namespace {

constexpr int32_t kUndefinedCartesianSrsId = -1;
constexpr auto kWkbLine = GeometryType{2};

/// The standard's tables, and the three systems that it requires. The application ID is "GPKG".
constexpr const char* kGeoPackageSchema = R"sql(
PRAGMA application_id = 1196444487;
PRAGMA user_version = 10200;
CREATE TABLE gpkg_spatial_ref_sys ({}
  srs_name TEXT NOT NULL, srs_id INTEGER NOT NULL PRIMARY KEY, organization TEXT NOT NULL,
  organization_coordsys_id INTEGER NOT NULL, definition TEXT NOT NULL, description TEXT);
CREATE TABLE gpkg_contents (
  table_name TEXT NOT NULL PRIMARY KEY, data_type TEXT NOT NULL, identifier TEXT UNIQUE,
  description TEXT DEFAULT '', last_change DATETIME NOT NULL DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ','now')),
  min_x DOUBLE, min_y DOUBLE, max_x DOUBLE, max_y DOUBLE, srs_id INTEGER,
  CONSTRAINT fk_gc_r_srs_id FOREIGN KEY (srs_id) REFERENCES gpkg_spatial_ref_sys(srs_id));
CREATE TABLE gpkg_geometry_columns (
  table_name TEXT NOT NULL, column_name TEXT NOT NULL, geometry_type_name TEXT NOT NULL,
  srs_id INTEGER NOT NULL, z TINYINT NOT NULL, m TINYINT NOT NULL,
  CONSTRAINT pk_geom_cols PRIMARY KEY (table_name, column_name), CONSTRAINT uk_gc_table_name UNIQUE (table_name),
  CONSTRAINT fk_gc_tn FOREIGN KEY (table_name) REFERENCES gpkg_contents(table_name),
  CONSTRAINT fk_gc_srs FOREIGN KEY (srs_id) REFERENCES gpkg_spatial_ref_sys (srs_id));
INSERT INTO gpkg_spatial_ref_sys VALUES
  ('Undefined Cartesian SRS', -1, 'NONE', -1, 'undefined', NULL),
  ('Undefined geographic SRS', 0, 'NONE', 0, 'undefined', NULL),
  ('WGS 84', 4326, 'EPSG', 4326,
   'GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],PRIMEM["Greenwich",0],' ||
   'UNIT["degree",0.0174532925199433],AUTHORITY["EPSG","4326"]]', NULL);
)sql";

int32_t choose_srs_id(const Catalog& catalog) {
  if (catalog.frame.is_geographic != 0) return kGeographicCrs;
  return catalog.projected_crs != kUndeclaredCrs ? static_cast<int32_t>(catalog.projected_crs)
                                                 : kUndefinedCartesianSrsId;
}

std::string_view get_geometry_type_name(GeometryType type) {
  constexpr std::array kNames = {"GEOMETRY",   "POINT",           "LINESTRING",  "POLYGON",
                                 "MULTIPOINT", "MULTILINESTRING", "MULTIPOLYGON"};
  return kNames.at(static_cast<size_t>(type));
}

bool is_shell(std::span<const Point3> ring) {
  double doubled_area = 0;
  for (size_t index = 2; index < ring.size(); ++index) {
    doubled_area += static_cast<double>(compute_orientation(
        {ring[0].x, ring[0].y}, {ring[index - 1].x, ring[index - 1].y}, {ring[index].x, ring[index].y}));
  }
  return doubled_area > 0;
}

}  // namespace

GeoPackageWriter::GeoPackageWriter(const std::filesystem::path& path, const Catalog& catalog,
                                   uint64_t max_size)
    : database_(path), converter_(catalog.frame), srs_id_(choose_srs_id(catalog)), max_size_(max_size) {
  database_.run_script(fmt::format(kGeoPackageSchema, kGeoPackageMarker));
  // Readers look the definition up by its code.
  database_.run_script(fmt::format(
      "INSERT OR IGNORE INTO gpkg_spatial_ref_sys VALUES ('EPSG:{0}', {0}, 'EPSG', {0}, 'undefined', NULL)",
      srs_id_));
}

void GeoPackageWriter::start_layer(std::string_view name, GeometryType type,
                                   std::span<const SeriesColumn> columns) {
  finish_layer();
  layer_name_ = name;
  std::string definitions;
  std::string parameters;
  for (const SeriesColumn& column : columns) {
    constexpr std::array kTypeNames = {"INTEGER", "REAL", "TEXT"};
    definitions += fmt::format(R"(, "{}" {})", column.name, kTypeNames.at(static_cast<size_t>(column.type)));
    parameters += ", ?";
  }
  database_.run_script(fmt::format(R"sql(
CREATE TABLE "{0}" (fid INTEGER PRIMARY KEY NOT NULL, geom {1}, start_time REAL, end_time REAL{2});
INSERT INTO gpkg_contents (table_name, data_type, identifier, srs_id) VALUES ('{0}', 'features', '{0}', {3});
INSERT INTO gpkg_geometry_columns VALUES ('{0}', 'geom', '{1}', {3}, 0, 0);)sql",
                                   name, get_geometry_type_name(type), definitions, srs_id_));
  insert_feature_ = database_.prepare_statement(
      fmt::format(R"(INSERT INTO "{}" VALUES (NULL, ?, ?, ?{}))", name, parameters));
}

void GeoPackageWriter::add_shape(const SeriesRow& row) {
  const std::vector<std::vector<Point3>>& rings = row.shape->rings;
  start_geometry();
  if (row.shape->is_line()) {
    append_type(GeometryType::kMultiLine);
    append_value(geometry_, static_cast<uint32_t>(rings.size()));
    for (const std::vector<Point3>& line : rings) {
      append_type(kWkbLine);
      append_line(line, false, row.is_backward);
    }
  } else {
    append_type(GeometryType::kMultiPolygon);
    append_value(geometry_, static_cast<uint32_t>(std::ranges::count_if(rings, is_shell)));
    for (auto ring = std::ranges::find_if(rings, is_shell); ring != rings.end();) {
      const auto next_shell = std::find_if(ring + 1, rings.end(), is_shell);
      append_type(GeometryType::kPolygon);
      append_value(geometry_, static_cast<uint32_t>(next_shell - ring));
      for (; ring != next_shell; ++ring) append_line(*ring, true, false);
    }
  }
  add_feature(row.period, row.values);
}

void GeoPackageWriter::add_point(const Period& period, const Point2& point,
                                 std::span<const SeriesValue> values) {
  start_geometry();
  append_type(GeometryType::kPoint);
  append_point(point);
  add_feature(period, values);
}

void GeoPackageWriter::add_rectangle(const Period& period, const Box2& box,
                                     std::span<const SeriesValue> values) {
  start_geometry();
  append_type(GeometryType::kPolygon);
  append_value(geometry_, uint32_t{1});
  const Point3 corners[] = {
      {box.min.x, box.min.y}, {box.max.x, box.min.y}, {box.max.x, box.max.y}, {box.min.x, box.max.y}};
  append_line(corners, true, false);
  add_feature(period, values);
}

void GeoPackageWriter::finish_file() {
  finish_layer();
  database_.commit_transaction();
}

void GeoPackageWriter::start_geometry() {
  // Version 1, little-endian, without an envelope.
  geometry_ = {'G', 'P', 0, 1};
  append_value(geometry_, srs_id_);
}

void GeoPackageWriter::append_type(GeometryType type) {
  constexpr uint8_t kLittleEndian = 1;
  geometry_.push_back(kLittleEndian);
  append_value(geometry_, static_cast<uint32_t>(type));
}

void GeoPackageWriter::append_point(const Point2& point) {
  const ScenarioPoint converted = converter_.convert_to_scenario(point);
  append_value(geometry_, converted);
  if (!extent_) extent_ = {converted, converted};
  auto& [min, max] = *extent_;
  min = {std::min(min.x, converted.x), std::min(min.y, converted.y)};
  max = {std::max(max.x, converted.x), std::max(max.y, converted.y)};
}

void GeoPackageWriter::append_line(std::span<const Point3> points, bool is_closed, bool is_reversed) {
  append_value(geometry_, static_cast<uint32_t>(points.size() + (is_closed ? 1 : 0)));
  const size_t first_offset = geometry_.size();
  for (size_t index = 0; index < points.size(); ++index) {
    const Point3& point = points[is_reversed ? points.size() - 1 - index : index];
    append_point({point.x, point.y});
  }
  if (is_closed)
    append_value(geometry_,
                 ByteReader(ByteSpan(geometry_).subspan(first_offset)).read_value<ScenarioPoint>());
}

void GeoPackageWriter::add_feature(const Period& period, std::span<const SeriesValue> values) {
  constexpr size_t kMaxRowOverhead = 32;
  estimated_size_ += kMaxRowOverhead + geometry_.size();
  int index = 3;
  for (const SeriesValue& value : values) {
    std::visit([&](const auto& field) { database_.bind_value(insert_feature_, ++index, field); }, value);
    const auto* text = std::get_if<std::string_view>(&value);
    estimated_size_ += 2 + (text != nullptr ? text->size() : sizeof(double));
  }
  if (estimated_size_ > max_size_) {
    throw InputError(
        "by {} s of the layer '{}', the export may take over half of the free space; select less with "
        "--layers, --interval, --from or --to",
        convert_ticks_to_seconds(period.first_tick), layer_name_);
  }
  database_.run_statement(insert_feature_, geometry_, convert_ticks_to_seconds(period.first_tick),
                          convert_ticks_to_seconds(period.last_tick));
}

void GeoPackageWriter::finish_layer() {
  if (!extent_) return;
  const auto [min, max] = *std::exchange(extent_, std::nullopt);
  database_.run_statement(
      database_.prepare_statement(
          "UPDATE gpkg_contents SET min_x = ?, min_y = ?, max_x = ?, max_y = ? WHERE table_name = ?"),
      min.x, min.y, max.x, max.y, layer_name_);
}

}  // namespace throng
