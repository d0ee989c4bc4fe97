#include "protocol/common/unclaimed_files.h"

#include "base/number_text.h"
#include "protocol/coordinator.h"

namespace throng {
namespace {

constexpr std::string_view kUnclaimedMarkerExtension = ".throng-unclaimed";
constexpr Duration kUnclaimedFileTimeout = std::chrono::minutes(30);
/// While the disk has no space for the largest world file.
constexpr Duration kLowSpaceUnclaimedFileTimeout = std::chrono::seconds(30);
constexpr uint64_t kLowSpaceBytes = uint64_t{4} << 30;

}  // namespace

void mark_unclaimed_file(FileSystem& file_system, const std::filesystem::path& directory, const Hash128& hash,
                         int64_t unix_time_us) {
  const std::filesystem::path path = get_cached_world_path(directory, hash);
  const auto marker_path = std::filesystem::path(path).replace_extension(kUnclaimedMarkerExtension);
  if (!file_system.has_path(path) || file_system.has_path(marker_path))
    file_system.replace_file(marker_path, view_as_bytes(std::to_string(unix_time_us)));
}

void remove_unclaimed_files(FileSystem& file_system, const std::filesystem::path& directory,
                            const std::set<std::string>& claimed_hashes, int64_t unix_time_us,
                            uint64_t available_bytes) {
  const int64_t timeout_us =
      (available_bytes < kLowSpaceBytes ? kLowSpaceUnclaimedFileTimeout : kUnclaimedFileTimeout) /
      std::chrono::microseconds(1);
  for (const std::string& name : file_system.list_directory(directory)) {
    if (!name.ends_with(kUnclaimedMarkerExtension)) continue;
    const std::filesystem::path marker_path = directory / name;
    if (!claimed_hashes.contains(marker_path.stem())) {
      const int64_t time_us =
          convert_to_number<int64_t>(view_as_text(file_system.read_file(marker_path))).value_or(0);
      // The clock may have been set back.
      if (time_us > unix_time_us - timeout_us && time_us < unix_time_us + timeout_us) continue;
      file_system.remove_path(std::filesystem::path(marker_path).replace_extension(".bin"));
    }
    file_system.remove_path(marker_path);
  }
}

}  // namespace throng
