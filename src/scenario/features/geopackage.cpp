#include <sqlite3.h>

#include <array>
#include <memory>

#include "scenario/features/feature_formats.h"
#include "scenario/text.h"

namespace throng {
namespace {

class SqliteReader {
 public:
  explicit SqliteReader(const std::filesystem::path& path) {
    sqlite3* database = nullptr;
    // SQLite takes a relative path that starts with "file:" for a URI.
    const int status =
        sqlite3_open_v2(std::filesystem::absolute(path).c_str(), &database, SQLITE_OPEN_READONLY, nullptr);
    database_.reset(database);
    check_status(status);
    // A missing column in quotes would otherwise be a string.
    check_status(sqlite3_db_config(database, SQLITE_DBCONFIG_DQS_DML, 0, nullptr));
  }

  /// Calls `visit(statement)` for each row of the result of `sql`.
  template <typename Visitor>
  void visit_rows(const std::string& sql, const Visitor& visit) const {
    sqlite3_stmt* statement = nullptr;
    check_status(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &statement, nullptr));
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> owner(statement, sqlite3_finalize);
    int status = SQLITE_OK;
    while ((status = sqlite3_step(statement)) == SQLITE_ROW) visit(statement);
    check_status(status);
  }

 private:
  void check_status(int status) const {
    if (status != SQLITE_OK && status != SQLITE_DONE)
      throw InputError("cannot read it as a GeoPackage: {}", sqlite3_errmsg(database_.get()));
  }

  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
};

ByteSpan get_column_bytes(sqlite3_stmt* row, int column) {
  const auto* data = static_cast<const uint8_t*>(sqlite3_column_blob(row, column));
  return {data, static_cast<size_t>(sqlite3_column_bytes(row, column))};
}

std::string get_column_text(sqlite3_stmt* row, int column) {
  // SQLite's own conversion keeps only 15 digits.
  if (sqlite3_column_type(row, column) == SQLITE_FLOAT)
    return fmt::to_string(sqlite3_column_double(row, column));
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(row, column));
  return text == nullptr ? "" : text;
}

std::string quote_identifier(std::string_view name) {
  std::string result = "\"";
  for (const char character : name) result.append(character == '"' ? 2 : 1, character);
  return result + '"';
}

struct GeoPackageLayer {
  std::string table;
  std::string geometry_column;
  /// Whether `crs_name` is set: the standard reserves the IDs 0 and -1 for undefined systems.
  bool has_crs = false;
  /// "EPSG:CODE", or empty.
  std::string crs_name;
  std::string crs_definition;
};

GeoPackageLayer select_layer(const SqliteReader& database, const std::string& name) {
  std::vector<GeoPackageLayer> layers;
  std::vector<std::string> names;
  database.visit_rows(
      "SELECT table_name, column_name, srs_id > 0, CASE upper(organization) WHEN 'EPSG' THEN 'EPSG:' || "
      "organization_coordsys_id END, definition FROM gpkg_geometry_columns LEFT JOIN gpkg_spatial_ref_sys "
      "USING (srs_id) ORDER BY table_name",
      [&](sqlite3_stmt* row) {
        layers.push_back({get_column_text(row, 0), get_column_text(row, 1), sqlite3_column_int(row, 2) != 0,
                          get_column_text(row, 3), get_column_text(row, 4)});
        names.push_back(layers.back().table);
      });
  if (layers.empty()) throw InputError("the GeoPackage has no layer of features");
  return layers[name.empty() && layers.size() == 1 ? 0 : find_name_index(names, name, "layer")];
}

/// The WKB of a GeoPackageBinary value, which follows a header and an optional envelope.
ByteSpan skip_geometry_header(ByteSpan value) {
  constexpr size_t kHeaderSize = 8;
  constexpr std::array<size_t, 5> kEnvelopeSizes = {0, 32, 48, 48, 64};
  if (value.size() >= kHeaderSize && view_as_text(value).starts_with("GP")) {
    const size_t envelope_kind = value[3] >> 1 & 7;
    if (envelope_kind < kEnvelopeSizes.size() && kHeaderSize + kEnvelopeSizes[envelope_kind] <= value.size())
      return value.subspan(kHeaderSize + kEnvelopeSizes[envelope_kind]);
  }
  throw InputError("the geometry has no valid GeoPackage header");
}

}  // namespace

FeatureFile read_geopackage(const std::filesystem::path& path, const FeatureRequest& request) {
  const SqliteReader database(path);
  const GeoPackageLayer layer = select_layer(database, request.layer);
  const std::string table = quote_identifier(layer.table);
  FeatureFile file;
  if (layer.has_crs)
    file.crs =
        layer.crs_name.empty() ? parse_crs_definition(layer.crs_definition) : parse_crs(layer.crs_name, 1);

  std::vector<std::string> columns;
  std::string order;
  database.visit_rows(fmt::format("PRAGMA table_info({})", table), [&](sqlite3_stmt* row) {
    const std::string name = get_column_text(row, 1);
    if (name != layer.geometry_column) columns.push_back(name);
    if (sqlite3_column_int(row, 5) == 1) order = "ORDER BY " + quote_identifier(name);
  });
  std::string selection = quote_identifier(layer.geometry_column);
  for (const std::string& name : request.attributes)
    selection += ", " + quote_identifier(columns[find_name_index(columns, name, "attribute")]);
  database.visit_rows(
      fmt::format("SELECT count(*) FROM (SELECT 1 FROM {} LIMIT {})", table, request.max_feature_count + 1),
      [&](sqlite3_stmt* row) { check_feature_count(sqlite3_column_int64(row, 0), request); });

  size_t vertex_count = 0;
  database.visit_rows(fmt::format("SELECT {} FROM {} {}", selection, table, order), [&](sqlite3_stmt* row) {
    Feature& feature = file.features.emplace_back();
    feature.number = file.features.size();
    for (int column = 1; column < sqlite3_column_count(row); ++column)
      feature.values.push_back(get_column_text(row, column));
    if (sqlite3_column_type(row, 0) == SQLITE_NULL) return;
    try {
      append_wkb(feature.geometry, skip_geometry_header(get_column_bytes(row, 0)));
      count_feature_vertices(feature.geometry, vertex_count);
    } catch (const InputError& error) {
      throw InputError("feature {}: {}", feature.number, error.what());
    }
  });
  return file;
}

}  // namespace throng
