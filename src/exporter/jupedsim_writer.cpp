#include <cmath>

#include "base/error.h"
#include "base/units.h"
#include "exporter/level_area.h"
#include "exporter/sqlite_writer.h"
#include "exporter/trajectory_writer.h"
#include "scenario/area.h"
#include "scenario/coordinate_converter.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr int kGeometryHash = 1;
/// Each batch indexes the area again.
constexpr size_t kBatchRowCount = 1 << 20;
constexpr double kBoundaryMarginMm = 2;

constexpr const char* kSchema = R"sql(
CREATE TABLE metadata (key TEXT NOT NULL UNIQUE PRIMARY KEY, value TEXT NOT NULL);
CREATE TABLE geometry (hash INTEGER NOT NULL, wkt TEXT NOT NULL);
CREATE TABLE frame_data (frame INTEGER NOT NULL, geometry_hash INTEGER NOT NULL);
CREATE UNIQUE INDEX geometry_hash ON geometry (hash);
)sql";
constexpr const char* kTrajectoryIndexSchema = "CREATE INDEX frame_id_idx ON trajectory_data (frame, id)";

class JupedsimWriter final : public TrajectoryWriter {
 public:
  JupedsimWriter(const std::filesystem::path& path, const Catalog& catalog, uint32_t level,
                 Tick interval_ticks)
      : frame_(catalog.frame), interval_ticks_(interval_ticks), database_(path) {
    for (const char* sql : {kSchema, kTrajectoryTableSchema, kTrajectoryIndexSchema})
      database_.run_script(sql);
    insert_position_ = database_.prepare_statement("INSERT INTO trajectory_data VALUES (?, ?, ?, ?, ?, ?)");
    write_geometry(catalog, level);
  }

  void write_tick(Tick tick, std::span<const Entity> agents) override {
    const Tick frame = tick / interval_ticks_;
    database_.run_statement(database_.prepare_statement("INSERT INTO frame_data VALUES (?, ?)"), frame,
                            kGeometryHash);
    for (const Entity& agent : agents) {
      if (agent.get_kind() == EntityKind::kPedestrian) pending_rows_.emplace_back(frame, agent);
    }
    if (pending_rows_.size() >= kBatchRowCount) write_pending_rows();
  }

  void finish_file() override {
    write_pending_rows();
    if (!has_rows_)
      throw InputError("the selection holds no pedestrian, and PedPy loads no file without one");
    database_.commit_transaction();
  }

 private:
  /// PedPy rejects a point on or outside the boundary. A pedestrian is there on the first millimetres of a
  /// slope, which have the level's elevation.
  void write_pending_rows() {
    std::vector<Point2> points;
    for (const auto& [frame, agent] : pending_rows_) points.push_back({agent.position.x, agent.position.y});
    const std::vector<bool> is_inside = locate_points(interior_, points);
    for (size_t index = 0; index < points.size(); ++index) {
      if (!is_inside[index]) continue;
      const auto& [frame, agent] = pending_rows_[index];
      const auto [x, y] = convert_to_metres(points[index]);
      const double speed = std::max(std::hypot(agent.vx, agent.vy), 1.0);
      database_.run_statement(insert_position_, frame, agent.id, x, y, agent.vx / speed, agent.vy / speed);
      has_rows_ = true;
    }
    pending_rows_.clear();
  }

  /// The origin is zero for a scenario in degrees, which leaves its local projection.
  ScenarioPoint convert_to_metres(const Point2& point) const {
    return {convert_mm_to_metres(frame_.origin_x_mm + point.x),
            convert_mm_to_metres(frame_.origin_y_mm + point.y)};
  }

  std::string format_ring(const std::vector<Point2>& ring) const {
    std::string text = "(";
    for (size_t index = 0; index <= ring.size(); ++index) {
      const auto [x, y] = convert_to_metres(ring[index % ring.size()]);
      text += fmt::format("{:.3f} {:.3f}{}", x, y, index < ring.size() ? ", " : ")");
    }
    return text;
  }

  void write_geometry(const Catalog& catalog, uint32_t level) {
    const Area area = compute_level_area(catalog, level);
    interior_ = buffer_area(area, -kBoundaryMarginMm);
    // PedPy loads only a connected area.
    const Polygon polygon = join_area_parts(area);
    std::string rings = format_ring(polygon.shell);
    for (const std::vector<Point2>& hole : polygon.holes) rings += ", " + format_ring(hole);
    database_.run_statement(database_.prepare_statement("INSERT INTO geometry VALUES (?, ?)"), kGeometryHash,
                            fmt::format("GEOMETRYCOLLECTION (POLYGON ({}))", rings));
    const Box2 bounds = compute_area_box(Area{polygon});
    const ScenarioPoint min = convert_to_metres(bounds.min);
    const ScenarioPoint max = convert_to_metres(bounds.max);
    for (const auto& [key, value] : {std::pair("version", 2.0),
                                     {"fps", static_cast<double>(kTicksPerSecond) / interval_ticks_},
                                     {"xmin", min.x},
                                     {"xmax", max.x},
                                     {"ymin", min.y},
                                     {"ymax", max.y}}) {
      database_.run_statement(database_.prepare_statement("INSERT INTO metadata VALUES (?, ?)"),
                              std::string(key), fmt::format("{}", value));
    }
  }

  CoordinateFrame frame_;
  Tick interval_ticks_;
  Area interior_;
  bool has_rows_ = false;
  /// Frames and pedestrians.
  std::vector<std::pair<Tick, Entity>> pending_rows_;
  SqliteWriter database_;
  SqliteWriter::Statement insert_position_{nullptr, sqlite3_finalize};
};

}  // namespace

std::unique_ptr<TrajectoryWriter> make_jupedsim_writer(const std::filesystem::path& path,
                                                       const Catalog& catalog, uint32_t level,
                                                       Tick interval_ticks) {
  return std::make_unique<JupedsimWriter>(path, catalog, level, interval_ticks);
}

}  // namespace throng
