#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "world/catalog.h"
#include "world/entity.h"

namespace throng {

/// Writes trajectories to a new file, one tick at a time. The catalog must outlive it.
class TrajectoryWriter {
 public:
  virtual ~TrajectoryWriter() = default;
  /// `tick` ascends from call to call, and `agents` are sorted by ID.
  virtual void write_tick(Tick tick, std::span<const Entity> agents) = 0;
  /// Completes the file.
  virtual void finish_file() = 0;
};

/// The columns of `read`, after the tick and the time.
std::unique_ptr<TrajectoryWriter> make_csv_writer(const std::filesystem::path& path, const Catalog& catalog);

/// A feature for each uninterrupted appearance of an agent.
std::unique_ptr<TrajectoryWriter> make_geojson_writer(const std::filesystem::path& path,
                                                      const Catalog& catalog);

/// SQLite stores this text, which tells an export from other databases.
inline constexpr const char* kTrajectoryTableSchema =
    R"sql(CREATE TABLE trajectory_data (frame INTEGER NOT NULL, id INTEGER NOT NULL, pos_x REAL NOT NULL, pos_y REAL NOT NULL,
                              ori_x REAL NOT NULL, ori_y REAL NOT NULL))sql";

/// JuPedSim's SQLite format, version 2: pedestrians only, in metres, without elevation. The geometry is
/// compute_level_area of `level`, with its parts joined; positions outside its interior are omitted. Each
/// tick is a multiple of `interval_ticks`. finish_file throws InputError if no position remains.
std::unique_ptr<TrajectoryWriter> make_jupedsim_writer(const std::filesystem::path& path,
                                                       const Catalog& catalog, uint32_t level,
                                                       Tick interval_ticks);

}  // namespace throng
