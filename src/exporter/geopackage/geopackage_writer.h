#pragma once

#include "exporter/sqlite_writer.h"
#include "query/series/time_series.h"
#include "scenario/coordinate_converter.h"

namespace throng {

/// The values are those of well-known binary.
enum class GeometryType : uint8_t { kAny = 0, kPoint = 1, kPolygon = 3, kMultiLine = 5, kMultiPolygon = 6 };

/// Writes the layers of a GeoPackage 1.2 one after the other, in the coordinates of the scenario.
class GeoPackageWriter {
 public:
  /// `path` is an empty file, which may grow to about `max_size` bytes.
  GeoPackageWriter(const std::filesystem::path& path, const Catalog& catalog, uint64_t max_size);

  /// `columns` follow `start_time` and `end_time`.
  void start_layer(std::string_view name, GeometryType type, std::span<const SeriesColumn> columns);

  /// Each adds a feature to the layer. They throw InputError once the file exceeds its size.
  void add_shape(const SeriesRow& row);
  void add_point(const Period& period, const Point2& point, std::span<const SeriesValue> values);
  void add_rectangle(const Period& period, const Box2& box, std::span<const SeriesValue> values);

  void finish_file();

 private:
  void start_geometry();
  void append_type(GeometryType type);
  void append_point(const Point2& point);
  void append_line(std::span<const Point3> points, bool is_closed, bool is_reversed);
  void add_feature(const Period& period, std::span<const SeriesValue> values);
  void finish_layer();

  SqliteWriter database_;
  SqliteWriter::Statement insert_feature_{nullptr, sqlite3_finalize};
  CoordinateConverter converter_;
  int32_t srs_id_;
  uint64_t max_size_;
  uint64_t estimated_size_ = 0;
  std::string layer_name_;
  /// Of the layer's features; absent without any.
  std::optional<std::pair<ScenarioPoint, ScenarioPoint>> extent_;
  Bytes geometry_;
};

}  // namespace throng
