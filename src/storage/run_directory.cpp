#include "storage/run_directory.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "base/stop_signals.h"
#include "base/stream_hasher.h"
#include "storage/directory_lock.h"
#include "storage/stored_tick_count.h"
#include "world/sections.h"
#include "world/world.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

constexpr int kFormatVersion = 3;

fs::path get_manifest_path(const fs::path& directory) {
  return directory / "run.json";
}

/// Segments are append-only, so links stay right while the parent runs on. It may thin some meanwhile, after
/// its history says so; the history is therefore linked last, from a later listing.
void link_segments(const fs::path& source_directory, const fs::path& target_directory, uint64_t run) {
  FileSystem& file_system = get_system_file_system();
  for (const bool is_history : {false, true}) {
    for (const std::string& node : file_system.list_directory(get_nodes_directory(source_directory))) {
      const fs::path source = get_segment_directory(get_nodes_directory(source_directory) / node, run);
      const fs::path target = get_segment_directory(get_nodes_directory(target_directory) / node, run);
      for (const std::string& name : file_system.list_directory(source)) {
        try {
          if (name.starts_with("history-") == is_history) link_file(source / name, target / name);
        } catch (const std::system_error&) {
          if (is_history || file_system.has_path(source / name)) throw;
        }
      }
    }
  }
}

uint64_t read_run_id(const nlohmann::json& object) {
  return parse_hash(std::string(16, '0') + object.at("run").get<std::string>()).low;
}

std::string format_checksum(ByteSpan bytes) {
  return fmt::format("{:016x}", compute_checksum(bytes));
}

/// Both checksums are optional.
void verify_checksums(const fs::path& directory, nlohmann::json document) {
  const auto verify_file = [](const fs::path& path, const std::string& expected, ByteSpan bytes) {
    if (const std::string actual = format_checksum(bytes); !expected.empty() && actual != expected)
      throw CorruptDataError("{} is damaged: its checksum is {}, expected {}", path.string(), actual,
                             expected);
  };
  const std::string manifest_checksum = document.value("checksum", "");
  document.erase("checksum");
  verify_file(get_manifest_path(directory), manifest_checksum, view_as_bytes(document.dump()));
  verify_file(get_catalog_path(directory), document.value("catalog_checksum", ""),
              get_system_file_system().read_file(get_catalog_path(directory)));
}

/// Writes the files that follow the catalog, the manifest last.
void write_run_files(const fs::path& directory, const RunManifest& manifest, const WorldFile& world,
                     const fs::path& parent_directory) {
  const ByteSpan catalog = world.get_section_bytes(kCatalogSection);
  FileSystem& file_system = get_system_file_system();
  file_system.replace_file(get_world_path(directory), world.get_bytes());
  for (const Ancestor& ancestor : manifest.ancestors)
    link_segments(parent_directory, directory, ancestor.run);
  if (!manifest.is_reference) StoredTickCount::locate_committed_count(directory).raise_count(0);
  nlohmann::json document = {
      {"is_reference", manifest.is_reference},
      {"format_version", kFormatVersion},
      {"catalog_checksum", format_checksum(catalog)},
      {"run", format_run_id(manifest.run)},
      {"definition", nlohmann::json::parse(serialize_run_definition(manifest.definition))}};
  for (const Ancestor& ancestor : manifest.ancestors) {
    document["ancestors"].push_back(
        {{"run", format_run_id(ancestor.run)}, {"last_shared_tick", ancestor.last_shared_tick}});
  }
  if (manifest.retained_tick_count != 0) document["retained_tick_count"] = manifest.retained_tick_count;
  document["checksum"] = format_checksum(view_as_bytes(document.dump()));
  file_system.replace_file(get_manifest_path(directory), view_as_bytes(document.dump(2) + "\n"));
}

/// Whether each file below the nodes' directory of `directory` is a hard link to that of `parent_directory`.
bool has_only_linked_segments(const fs::path& directory, const fs::path& parent_directory) {
  return !parent_directory.empty() && fs::is_directory(fs::symlink_status(get_nodes_directory(directory))) &&
         std::ranges::all_of(
             fs::recursive_directory_iterator(get_nodes_directory(directory)),
             [&](const fs::directory_entry& entry) {
               std::error_code ignored;
               return entry.is_directory() ||
                      (entry.hard_link_count() > 1 &&
                       fs::equivalent(entry, parent_directory / entry.path().lexically_relative(directory),
                                      ignored));
             });
}

/// Whether `directory` has only what a killed create_run_directory of `world` leaves.
bool is_incomplete_run_directory(const fs::path& directory, const WorldFile& world,
                                 const fs::path& parent_directory) {
  const auto is_prefix = [](const fs::path& path, ByteSpan bytes) {
    return fs::is_regular_file(path) &&
           view_as_text(bytes).starts_with(view_as_text(get_system_file_system().read_file(path)));
  };
  if (!is_prefix(get_catalog_path(directory), world.get_section_bytes(kCatalogSection))) return false;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    const bool is_own_file =
        path == get_catalog_path(directory) || is_temporary_file(path) ||
        (path == get_world_path(directory) && is_prefix(path, world.get_bytes())) ||
        (path == get_nodes_directory(directory) && has_only_linked_segments(directory, parent_directory)) ||
        (path.filename() == "committed" && fs::is_directory(path) &&
         std::ranges::all_of(fs::directory_iterator(path), [](const fs::path& file) {
           return file.filename() == "0" && fs::is_empty(file);
         }));
    if (!is_own_file) return false;
  }
  return true;
}

/// Removes what create_run_directory writes. The catalog is last, because it identifies the other files.
void remove_run_files(const fs::path& directory) {
  std::error_code ignored;
  for (const fs::path& path :
       {get_manifest_path(directory), get_nodes_directory(directory), directory / "committed",
        get_world_path(directory), get_catalog_path(directory)})
    fs::remove_all(path, ignored);
}

}  // namespace

std::string format_run_id(uint64_t run) {
  return fmt::format("{:016x}", run);
}

fs::path get_world_path(const fs::path& run_directory) {
  return run_directory / "world.bin";
}

fs::path get_catalog_path(const fs::path& run_directory) {
  return run_directory / "catalog.bin";
}

fs::path get_nodes_directory(const fs::path& run_directory) {
  return run_directory / "nodes";
}

fs::path get_segment_directory(const fs::path& data_directory, uint64_t run) {
  return data_directory / "runs" / format_run_id(run);
}

fs::path get_run_lock_path(const fs::path& run_directory) {
  return run_directory / "run.lock";
}

fs::path get_finished_marker_path(const fs::path& run_directory) {
  return run_directory / "finished";
}

std::shared_ptr<const World> open_directory_world(const fs::path& directory,
                                                  const RunDefinition& definition) {
  std::shared_ptr<const World> world = open_world(get_world_path(directory));
  if (!has_file_hash(world->get_file().get_bytes(), definition.world_hash))
    throw CorruptDataError("{} does not have the hash in run.json", get_world_path(directory).string());
  return world;
}

bool is_run_file(const fs::path& path) {
  const fs::path directory = path.parent_path();
  const std::array files = {get_manifest_path(directory), get_catalog_path(directory),
                            get_world_path(directory), get_finished_marker_path(directory),
                            directory / "options.json"};
  return path.extension() == ".segment" ||
         (fs::exists(get_catalog_path(directory)) && std::ranges::count(files, path) != 0);
}

uint64_t generate_run_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

bool has_run_manifest(const fs::path& directory) {
  return fs::exists(get_manifest_path(directory));
}

void check_output_directory(const fs::path& directory) {
  if (directory.empty()) throw InputError("the output directory has an empty name");
  // A path such as "absent/../project" resolves to an existing directory once its parents are created.
  fs::path target;
  std::set<fs::path> traversed_paths;
  for (const fs::path& component : fs::absolute(directory)) {
    target = fs::weakly_canonical(target / component);
    traversed_paths.insert(target);
    if (fs::is_symlink(target)) {
      throw InputError("output directory {} leads through the broken symbolic link {}", directory.string(),
                       target.string());
    }
  }
  if (!fs::exists(target)) return;
  if (has_run_manifest(target)) {
    throw InputError("output directory {} already holds a run; choose another one", directory.string());
  }
  // Creating "output/child/.." leaves the directory "child" in the target.
  const auto is_traversed = [&](const fs::directory_entry& entry) {
    return entry.is_directory() && traversed_paths.contains(entry.path());
  };
  if (!fs::is_directory(target) ||
      !std::ranges::all_of(fs::recursive_directory_iterator(target), is_traversed)) {
    throw InputError("output directory {} exists and is not an empty directory", directory.string());
  }
}

void check_run_output_directory(const fs::path& directory) {
  if (directory.empty() || has_run_manifest(directory) || !fs::exists(get_catalog_path(directory)))
    check_output_directory(directory);
}

void create_run_directory(const fs::path& directory, const RunManifest& manifest, const World& world,
                          const fs::path& parent_directory) {
  create_run_directory(directory, manifest, world.get_file(), parent_directory);
}

void create_run_directory(const fs::path& directory, const RunManifest& manifest, const WorldFile& world,
                          const fs::path& parent_directory) {
  check_run_output_directory(directory);
  // The lock tells another call that this one is alive. Its previous holder may have added files.
  const FileDescriptor lock = lock_directory(directory);
  if (is_incomplete_run_directory(directory, world, parent_directory)) {
    remove_abandoned_temporary_files(directory);
    remove_run_files(directory);
  }
  check_output_directory(directory);
  const ByteSpan catalog = world.get_section_bytes(kCatalogSection);
  FileSystem& file_system = get_system_file_system();
  // A directory without its manifest could be neither resumed nor used again.
  const DeferredSignals signals;
  // Exclusive creation also excludes a process of another machine, which may not see the lock.
  const auto catalog_file = file_system.create_file(get_catalog_path(directory));
  try {
    catalog_file->append_bytes(catalog);
    catalog_file->sync_file();
    write_run_files(directory, manifest, world, parent_directory);
  } catch (const std::exception&) {
    // The directory was empty, and the repeated command needs it so.
    remove_run_files(directory);
    throw;
  }
}

RunManifest read_run_manifest(const fs::path& directory) {
  const fs::path path = get_manifest_path(directory);
  if (!fs::exists(path))
    throw InputError("{} is not a run's output directory: it has no run.json", directory.string());
  try {
    const auto document = nlohmann::json::parse(get_system_file_system().read_file(path));
    if (const int version = document.at("format_version"); version != kFormatVersion) {
      throw InputError("{} has format_version {}; this program reads {}", path.string(), version,
                       kFormatVersion);
    }
    verify_checksums(directory, document);
    RunManifest manifest{read_run_id(document), parse_run_definition(document.at("definition").dump())};
    for (const nlohmann::json& ancestor : document.value("ancestors", nlohmann::json::array())) {
      manifest.ancestors.push_back({read_run_id(ancestor), ancestor.at("last_shared_tick")});
    }
    manifest.is_reference = document.at("is_reference");
    manifest.retained_tick_count = document.value("retained_tick_count", Tick{0});
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw CorruptDataError("{} is damaged: {}", path.string(), error.what());
  }
}

}  // namespace throng
