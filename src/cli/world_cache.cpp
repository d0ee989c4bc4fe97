#include "cli/world_cache.h"

#include <link.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <map>
#include <optional>

#include "compiler/compiler.h"
#include "storage/file_system.h"

// An entry is the world file, each warning after its size, and an EntryTrailer.

namespace throng {
namespace {

namespace fs = std::filesystem;

/// A smaller world compiles within a fraction of a second.
constexpr size_t kMinCachedWorldSize = 4 << 20;
/// The least recently used entries beyond this total are removed.
constexpr uint64_t kMaxWorldCacheSize = uint64_t{2} << 30;
/// An entry is written only if the disk has room for this many of its size, so that it takes no run's space.
constexpr uint64_t kMinAvailableEntryCount = 20;
/// The directory may also hold the user's files, and only those with this extension are entries.
constexpr std::string_view kEntryExtension = ".throng-cache";

struct EntryTrailer {
  uint64_t world_size = 0;
  uint64_t warnings_checksum = 0;
};

/// Absent if the cache is turned off, or the user has no home directory.
std::optional<fs::path> find_world_cache_directory() {
  if (const char* directory = std::getenv("THRONG_CACHE_DIR"))
    return *directory == 0 ? std::nullopt : std::optional(fs::path(directory) / "worlds");
  for (const auto& [name, suffix] :
       {std::pair("XDG_CACHE_HOME", "throng/worlds"), {"HOME", ".cache/throng/worlds"}}) {
    if (const char* directory = std::getenv(name); directory != nullptr && *directory == '/')
      return fs::path(directory) / suffix;
  }
  return std::nullopt;
}

/// The contents of this program, and the path, size and modification time of each library that it has loaded.
std::string describe_compiler_build() {
  std::vector<std::string> libraries;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* names) {
        if (object->dlpi_name[0] == '/')
          static_cast<std::vector<std::string>*>(names)->emplace_back(object->dlpi_name);
        return 0;
      },
      &libraries);
  std::string text = format_hash(hash_bytes(get_system_file_system().map_file("/proc/self/exe").bytes));
  for (const std::string& path : libraries)
    text += fmt::format("\n{} {} {}", path, fs::file_size(path),
                        fs::last_write_time(path).time_since_epoch().count());
  return text;
}

/// The path is part of the warnings, and its stem is the default name of the scenario.
std::string compute_entry_name(const Scenario& scenario) {
  const std::string key = fmt::format("{}\n{}\n{}", describe_compiler_build(),
                                      format_hash(scenario.input_hash), scenario.path.string());
  return format_hash(hash_bytes(view_as_bytes(key))).append(kEntryExtension);
}

/// Throws CorruptDataError or std::system_error.
std::shared_ptr<const World> read_cache_entry(const fs::path& path, std::vector<std::string>& warnings) {
  Bytes bytes = get_system_file_system().read_file(path);
  const size_t trailer_offset = bytes.size() - std::min(bytes.size(), sizeof(EntryTrailer));
  const auto trailer = ByteReader(ByteSpan(bytes).subspan(trailer_offset)).read_value<EntryTrailer>();
  ByteReader reader(ByteSpan(bytes).first(trailer_offset));
  reader.read_bytes(trailer.world_size);
  if (compute_checksum(reader.get_remaining()) != trailer.warnings_checksum)
    throw CorruptDataError("its warnings fail their checksum");
  warnings.clear();
  while (!reader.get_remaining().empty())
    warnings.emplace_back(view_as_text(reader.read_bytes(reader.read_varint())));
  bytes.resize(trailer.world_size);
  WorldFile(bytes, nullptr).verify_checksum();
  std::error_code error;
  fs::last_write_time(path, fs::file_time_type::clock::now(), error);
  return make_world(std::move(bytes));
}

/// Removes the least recently used entries, other than the newest.
void trim_world_cache(const fs::path& directory) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().extension() == kEntryExtension && entry.is_regular_file())
      paths.emplace(entry.last_write_time(), entry.path());
  }
  uint64_t total_size = 0;
  for (const auto& [time, path] : paths) {
    total_size += fs::file_size(path);
    if (total_size > kMaxWorldCacheSize && path != paths.begin()->second) fs::remove(path);
  }
}

/// Throws std::system_error.
void write_cache_entry(const fs::path& path, ByteSpan world, std::span<const std::string> warnings) {
  fs::create_directories(path.parent_path());
  FileSystem& file_system = get_system_file_system();
  if (file_system.get_available_bytes(path.parent_path()) < kMinAvailableEntryCount * world.size()) return;
  Bytes tail;
  for (const std::string& warning : warnings) {
    append_varint(tail, warning.size());
    append_bytes(tail, view_as_bytes(warning));
  }
  append_value(tail, EntryTrailer{world.size(), compute_checksum(tail)});
  // The checksums detect an incomplete entry, so it needs neither a temporary name nor a sync.
  file_system.remove_path(path);
  const std::unique_ptr<AppendFile> file = file_system.create_file(path);
  file->append_bytes(world);
  file->append_bytes(tail);
  trim_world_cache(path.parent_path());
}

}  // namespace

std::shared_ptr<const World> compile_cached_world(const Scenario& scenario, ThreadPool& pool,
                                                  std::vector<std::string>& warnings) {
  THRONG_CHECK(scenario.input_hash != Hash128{});
  std::optional<fs::path> path;
  try {
    if (const std::optional<fs::path> directory = find_world_cache_directory()) {
      path = *directory / compute_entry_name(scenario);
      if (fs::exists(*path)) return read_cache_entry(*path, warnings);
    }
  } catch (const std::exception& error) {
    spdlog::debug("compiling {} without its cached world: {}", scenario.path.string(), error.what());
  }
  std::shared_ptr<const World> world = make_world(compile_world(scenario, pool, warnings));
  try {
    const ByteSpan bytes = world->get_file().get_bytes();
    if (path && bytes.size() >= kMinCachedWorldSize) write_cache_entry(*path, bytes, warnings);
  } catch (const std::system_error& error) {
    spdlog::debug("the world of {} is not cached: {}", scenario.path.string(), error.what());
  }
  return world;
}

}  // namespace throng
