#pragma once

#include <filesystem>

#include "storage/file_system.h"
#include "world/run_definition.h"

// The layout of a run's output directory (docs/formats.md):
//   run.json, catalog.bin, world.bin    written once, by create_run_directory
//   nodes/*/runs/<run as 16 hex digits>/    one SegmentStore each

namespace throng {

class World;
class WorldFile;

/// A run whose states equal this run's up to `last_shared_tick`, and whose segments are linked into its
/// directory.
struct Ancestor {
  uint64_t run = 0;
  Tick last_shared_tick = 0;
};

struct RunManifest {
  /// FrameHeader::run.
  uint64_t run = 0;
  RunDefinition definition;
  /// Of a fork: its parent first.
  std::vector<Ancestor> ancestors;
  /// Whether the single-machine engine wrote it, whose regions a cluster cannot continue.
  bool is_reference = false;
  /// RunOptions::retained_tick_count, for a start that finds no history.
  Tick retained_tick_count = 0;
};

/// 16 hexadecimal digits.
std::string format_run_id(uint64_t run);

/// A random value for RunManifest::run.
uint64_t generate_run_id();

/// Creates `directory` with the manifest, catalog and world file. Throws InputError unless it is absent or
/// empty, or has only the files of a call with this world that was killed.
/// For a fork, it hard-links the segments of `parent_directory`, so that either directory may be deleted.
void create_run_directory(const std::filesystem::path& directory, const RunManifest& manifest,
                          const World& world, const std::filesystem::path& parent_directory = {});
/// `world` may be of any model version.
void create_run_directory(const std::filesystem::path& directory, const RunManifest& manifest,
                          const WorldFile& world, const std::filesystem::path& parent_directory = {});

/// As check_output_directory, but it leaves a directory whose creation may have been killed to
/// create_run_directory, which replaces such files of its own world.
void check_run_output_directory(const std::filesystem::path& directory);

bool has_run_manifest(const std::filesystem::path& directory);

/// Throws InputError unless `directory` is absent or empty.
void check_output_directory(const std::filesystem::path& directory);

/// Throws InputError when `directory` holds no run, and CorruptDataError when its manifest or catalog is
/// damaged.
RunManifest read_run_manifest(const std::filesystem::path& directory);

/// The world file of the run with `definition`. Throws CorruptDataError unless it has that hash.
std::shared_ptr<const World> open_directory_world(const std::filesystem::path& directory,
                                                  const RunDefinition& definition);

/// Whether `path` is one of the files in which a run is stored.
bool is_run_file(const std::filesystem::path& path);

std::filesystem::path get_world_path(const std::filesystem::path& run_directory);
std::filesystem::path get_catalog_path(const std::filesystem::path& run_directory);

/// An empty file that exists once the run has finished, so that a damaged history is not taken for a shorter
/// run.
std::filesystem::path get_finished_marker_path(const std::filesystem::path& run_directory);

/// The file that the process which computes the run keeps locked.
std::filesystem::path get_run_lock_path(const std::filesystem::path& run_directory);

/// The parent of the nodes' data directories.
std::filesystem::path get_nodes_directory(const std::filesystem::path& run_directory);

/// The directory of the SegmentStore of `run` within a node's data directory.
std::filesystem::path get_segment_directory(const std::filesystem::path& data_directory, uint64_t run);

}  // namespace throng
