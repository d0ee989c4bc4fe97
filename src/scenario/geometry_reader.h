#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "scenario/area.h"
#include "scenario/geometry_formats.h"

namespace throng {

/// Turns the GEOMETRY values of one scenario into repaired geometry in world millimetres. Methods throw
/// LineError. Until choose_frame succeeds, the read methods only check the syntax, and return placeholders.
class GeometryReader {
 public:
  /// `directory` locates the files that the scenario references.
  explicit GeometryReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void set_geographic() { is_geographic_ = true; }

  /// Includes the GEOMETRY `node` in the extent that choose_frame centres.
  void extend_frame(const YamlNode& node);

  /// Returns the frame of the geometry that extend_frame has seen. `line` locates an error.
  CoordinateFrame choose_frame(uint32_t line);

  /// The union of the polygons of `node`; not empty.
  Area read_area(const YamlNode& node);

  /// Polylines, each with two or more vertices of which consecutive ones differ.
  std::vector<std::vector<Point2>> read_lines(const YamlNode& node);

  /// Two different points.
  void read_segment(const YamlNode& node, std::span<Point2, 2> segment);

  /// A list of "[x, y]", or a GEOMETRY of points.
  std::vector<Point2> read_points(const YamlNode& node);

  /// "[x, y]".
  Point2 read_point(const YamlNode& node);

 private:
  std::shared_ptr<const RawGeometry> load_geometry(const YamlNode& node);
  std::shared_ptr<const RawGeometry> load_file(const YamlNode& name);
  void check_point(const ScenarioPoint& point, uint32_t line) const;
  std::vector<Point2> convert_points(const PointList& points, uint32_t line);

  std::filesystem::path directory_;
  bool is_geographic_ = false;
  /// The corners of the extent; longitudes are unwrapped across the antimeridian.
  std::optional<std::pair<ScenarioPoint, ScenarioPoint>> extent_;
  std::optional<CoordinateConverter> converter_;
  std::map<std::filesystem::path, std::shared_ptr<const RawGeometry>> files_;
  /// What extend_frame has parsed, so that read_area does not parse it again.
  std::map<const YamlNode*, std::shared_ptr<const RawGeometry>> level_geometries_;
  size_t vertex_count_ = 0;
};

}  // namespace throng
