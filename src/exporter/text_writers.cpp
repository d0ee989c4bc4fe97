#include <fmt/os.h>

#include <map>
#include <nlohmann/json.hpp>

#include "exporter/agent_table.h"
#include "exporter/trajectory_writer.h"

namespace throng {
namespace {

std::string format_seconds(Tick tick) {
  return fmt::format("{}.{}", tick / kTicksPerSecond, tick % kTicksPerSecond);
}

class CsvWriter final : public TrajectoryWriter {
 public:
  CsvWriter(const std::filesystem::path& path, const Catalog& catalog)
      : file_(path.string(), "w"), table_(catalog) {
    file_.print("tick,time,{}\n", AgentTableWriter::kHeader);
  }

  void write_tick(Tick tick, std::span<const Entity> agents) override {
    table_.write_rows(file_.get(), agents, fmt::format("{},{},", tick, format_seconds(tick)));
  }

  void finish_file() override { file_.close(); }

 private:
  fmt::buffered_file file_;
  AgentTableWriter table_;
};

class GeoJsonWriter final : public TrajectoryWriter {
 public:
  GeoJsonWriter(const std::filesystem::path& path, const Catalog& catalog)
      : file_(path.string(), "w"), catalog_(catalog), converter_(catalog.frame) {
    file_.print("{}", R"({"type":"FeatureCollection","features":[)");
  }

  void write_tick(Tick tick, std::span<const Entity> agents) override {
    for (const Entity& agent : agents) {
      Trajectory& trajectory = trajectories_.try_emplace(agent.id, Trajectory{agent, tick}).first->second;
      trajectory.last_tick = tick;
      trajectory.positions.push_back(agent.position);
    }
    write_ended_trajectories(tick);
  }

  void finish_file() override {
    write_ended_trajectories(kNoTick);
    file_.print("\n]");
    // Without it, a GIS takes the coordinates for degrees.
    if (catalog_.projected_crs != 0) {
      file_.print(R"(,"crs":{{"type":"name","properties":{{"name":"urn:ogc:def:crs:EPSG::{}"}}}})",
                  catalog_.projected_crs);
    }
    file_.print("}}\n");
    file_.close();
  }

 private:
  struct Trajectory {
    Entity first_state;
    Tick first_tick = 0;
    Tick last_tick = 0;
    std::vector<Point3> positions;
  };

  void write_ended_trajectories(Tick tick) {
    std::erase_if(trajectories_, [&](const auto& entry) {
      if (entry.second.last_tick != tick) write_feature(entry.second);
      return entry.second.last_tick != tick;
    });
  }

  void write_feature(const Trajectory& trajectory) {
    std::string coordinates;
    for (const Point3& position : trajectory.positions) {
      std::array<char, 2 * kMaxPointTextSize> text;
      char* end = converter_.write_point(text.data(), {position.x, position.y});
      *end++ = ',';
      coordinates.append(coordinates.empty() ? "[" : ",[")
          .append(text.data(), write_millimetres(end, position.z))
          .push_back(']');
    }
    const Entity& agent = trajectory.first_state;
    const bool is_line = trajectory.positions.size() > 1;
    file_.print("{}\n", std::exchange(separator_, ","));
    file_.print(
        R"({{"type":"Feature","properties":{{"id":{},"kind":"{}","group":{},"start_time":{},"end_time":{}}},"geometry":{{"type":"{}","coordinates":{}}},"id":{}}})",
        agent.id, get_kind_name(agent), nlohmann::json(catalog_.cohorts.at(agent.cohort).id).dump(),
        format_seconds(trajectory.first_tick), format_seconds(trajectory.last_tick),
        is_line ? "LineString" : "Point", is_line ? "[" + coordinates + "]" : coordinates, feature_count_++);
  }

  fmt::buffered_file file_;
  const Catalog& catalog_;
  CoordinateConverter converter_;
  std::map<EntityId, Trajectory> trajectories_;
  const char* separator_ = "";
  /// GDAL would otherwise take the property `id`, which an agent's features share, as the feature's ID.
  uint64_t feature_count_ = 0;
};

}  // namespace

std::unique_ptr<TrajectoryWriter> make_csv_writer(const std::filesystem::path& path, const Catalog& catalog) {
  return std::make_unique<CsvWriter>(path, catalog);
}

std::unique_ptr<TrajectoryWriter> make_geojson_writer(const std::filesystem::path& path,
                                                      const Catalog& catalog) {
  return std::make_unique<GeoJsonWriter>(path, catalog);
}

}  // namespace throng
