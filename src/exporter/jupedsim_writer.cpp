#include <sqlite3.h>

#include <cmath>

#include "base/error.h"
#include "base/units.h"
#include "exporter/level_area.h"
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

// The file is written under a temporary name, so it needs no journal.
constexpr const char* kSchema = R"sql(
PRAGMA journal_mode = OFF;
BEGIN;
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
      : frame_(catalog.frame), interval_ticks_(interval_ticks) {
    sqlite3* database = nullptr;
    // SQLite takes a relative path that starts with "file:" for a URI.
    const int status = sqlite3_open(std::filesystem::absolute(path).c_str(), &database);
    database_.reset(database);
    check_status(status);
    for (const char* sql : {kSchema, kTrajectoryTableSchema, kTrajectoryIndexSchema})
      check_status(sqlite3_exec(database, sql, nullptr, nullptr, nullptr));
    insert_position_ = prepare_statement("INSERT INTO trajectory_data VALUES (?, ?, ?, ?, ?, ?)");
    write_geometry(catalog, level);
  }

  void write_tick(Tick tick, std::span<const Entity> agents) override {
    const Tick frame = tick / interval_ticks_;
    run_statement(prepare_statement("INSERT INTO frame_data VALUES (?, ?)"), frame, kGeometryHash);
    for (const Entity& agent : agents) {
      if (agent.get_kind() == EntityKind::kPedestrian) pending_rows_.emplace_back(frame, agent);
    }
    if (pending_rows_.size() >= kBatchRowCount) write_pending_rows();
  }

  void finish_file() override {
    write_pending_rows();
    if (!has_rows_)
      throw InputError("the selection holds no pedestrian, and PedPy loads no file without one");
    run_statement(prepare_statement("COMMIT"));
  }

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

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
      run_statement(insert_position_, frame, agent.id, x, y, agent.vx / speed, agent.vy / speed);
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
    run_statement(prepare_statement("INSERT INTO geometry VALUES (?, ?)"), kGeometryHash,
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
      run_statement(prepare_statement("INSERT INTO metadata VALUES (?, ?)"), std::string(key),
                    fmt::format("{}", value));
    }
  }

  void check_status(int status) const {
    if (status != SQLITE_OK && status != SQLITE_DONE)
      throw Error("cannot write the SQLite file: {}", sqlite3_errmsg(database_.get()));
  }

  Statement prepare_statement(const char* sql) const {
    sqlite3_stmt* statement = nullptr;
    check_status(sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr));
    return {statement, sqlite3_finalize};
  }

  template <typename... Values>
  void run_statement(const Statement& statement, const Values&... values) const {
    int index = 0;
    [[maybe_unused]] const auto bind_value = [&]<typename Value>(const Value& value) {
      if constexpr (std::is_integral_v<Value>) {
        return sqlite3_bind_int64(statement.get(), ++index, value);
      } else if constexpr (std::is_floating_point_v<Value>) {
        return sqlite3_bind_double(statement.get(), ++index, value);
      } else {
        return sqlite3_bind_text64(statement.get(), ++index, value.data(), value.size(), SQLITE_STATIC,
                                   SQLITE_UTF8);
      }
    };
    (check_status(bind_value(values)), ...);
    check_status(sqlite3_step(statement.get()));
    check_status(sqlite3_reset(statement.get()));
  }

  CoordinateFrame frame_;
  Tick interval_ticks_;
  Area interior_;
  bool has_rows_ = false;
  /// Frames and pedestrians.
  std::vector<std::pair<Tick, Entity>> pending_rows_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
  Statement insert_position_{nullptr, sqlite3_finalize};
};

}  // namespace

std::unique_ptr<TrajectoryWriter> make_jupedsim_writer(const std::filesystem::path& path,
                                                       const Catalog& catalog, uint32_t level,
                                                       Tick interval_ticks) {
  return std::make_unique<JupedsimWriter>(path, catalog, level, interval_ticks);
}

}  // namespace throng
