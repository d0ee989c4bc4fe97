#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "scenario/area.h"
#include "scenario/geometry_formats.h"
#include "scenario/scenario.h"

namespace throng {

/// Throws LineError with `line` if `vertex_count` exceeds kMaxScenarioVertexCount.
void check_vertex_limit(size_t vertex_count, uint32_t line);

/// Throws LineError if find_misplaced_hole finds a hole in `polygon`.
void check_holes(const Polygon& polygon, const CoordinateConverter& converter, uint32_t line,
                 double ignored_width_mm = 0);

/// Turns the GEOMETRY values of one scenario into repaired geometry in world millimetres. Methods throw
/// LineError. Until choose_frame succeeds, the read methods only check the syntax, and return placeholders.
class GeometryReader {
 public:
  /// `directory` locates the files that the scenario references.
  explicit GeometryReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Reads the scenario's `crs`, which all geometry must then be in.
  void read_crs(const YamlNode& node);

  /// What the scenario and the geometry read so far declare.
  uint32_t get_crs() const { return crs_; }

  /// Of the contents of each file that was parsed, in that order.
  const std::vector<Hash128>& get_file_hashes() const { return file_hashes_; }

  /// Counts the vertices of all GEOMETRY values below `root` without parsing them, so that a scenario past
  /// kMaxScenarioVertexCount is refused at once.
  void check_vertex_count(const YamlNode& root);

  /// Includes the GEOMETRY `node` in the extent that choose_frame centres.
  void extend_frame(const YamlNode& node);

  /// Returns the frame of the geometry that extend_frame has seen. `line` locates an error.
  CoordinateFrame choose_frame(uint32_t line);

  /// The union of the polygons of `node`; not empty.
  /// For the walkable area of `level`, it sets the members that locate likely mistakes.
  Area read_area(const YamlNode& node, LevelSpec* level = nullptr);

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
  std::shared_ptr<const RawGeometry> parse_geometry(const YamlNode& node);
  size_t count_vertices(const YamlNode& geometry);
  std::shared_ptr<const RawGeometry> load_file(const YamlNode& name);
  void check_point(const ScenarioPoint& point, uint32_t line) const;
  std::vector<Point2> convert_points(const PointList& points, uint32_t line);

  std::filesystem::path directory_;
  bool is_geographic_ = false;
  /// What the scenario or any geometry so far declares.
  uint32_t crs_ = kUndeclaredCrs;
  /// The corners of the extent; longitudes are unwrapped across the antimeridian.
  std::optional<std::pair<ScenarioPoint, ScenarioPoint>> extent_;
  std::optional<CoordinateConverter> converter_;
  std::map<std::filesystem::path, std::shared_ptr<const RawGeometry>> files_;
  std::vector<Hash128> file_hashes_;
  /// What extend_frame has parsed, so that read_area does not parse it again.
  std::map<const YamlNode*, std::shared_ptr<const RawGeometry>> level_geometries_;
  std::map<std::filesystem::path, size_t> file_vertex_counts_;
  size_t vertex_count_ = 0;
};

}  // namespace throng
