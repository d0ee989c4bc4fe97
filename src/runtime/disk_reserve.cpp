#include "runtime/disk_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace throng {
namespace {

namespace fs = std::filesystem;

/// Each etcd member holds two log files of 64 MB, and allocates a third before it removes one. So on any disk
/// with space beyond the reserve, the reserve holds the third files, whatever the number of members.
constexpr uint64_t kCapacityPerReserve = 3;
constexpr uint64_t kMaxSmallFileBytes = 64 << 10;

fs::path find_existing_ancestor(const fs::path& path) {
  fs::path existing = fs::absolute(path);
  while (!fs::exists(existing)) existing = existing.parent_path();
  return existing;
}

/// Opens an unnamed file, which blocks on a frozen file system and leaves no trace in `directory`. Other
/// errors, such as a lack of space or of support for O_TMPFILE, do not show that the disk is read-only. A
/// directory that was removed meanwhile gives EPERM too, and then ENOENT for `access`.
void check_writable(const fs::path& directory) {
  const int descriptor = ::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (descriptor >= 0) {
    ::close(descriptor);
  } else if (errno == EROFS || errno == EACCES || errno == EIO ||
             (errno == EPERM && ::access(directory.c_str(), W_OK) != 0 && errno == EPERM)) {
    throw_system_error("cannot write in " + directory.string());
  }
}

/// The space at `path`, which need not exist, beyond the reserve.
uint64_t get_unreserved_bytes(const fs::path& path, uint64_t reserved_bytes) {
  const fs::space_info space = fs::space(find_existing_ancestor(path));
  return space.available - std::min({space.available, reserved_bytes, space.capacity / kCapacityPerReserve});
}

void check_space(const fs::path& path, uint64_t size, uint64_t reserved_bytes) {
  if (size <= get_unreserved_bytes(path, reserved_bytes)) return;
  throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                          fmt::format("cannot write {} without using the disk's reserve", path.string()));
}

class ReservingAppendFile final : public AppendFile {
 public:
  ReservingAppendFile(const fs::path& path, uint64_t reserved_bytes)
      : path_(path), reserved_bytes_(reserved_bytes), file_(get_system_file_system().create_file(path)) {}

  void append_bytes(ByteSpan bytes) override {
    check_space(path_, bytes.size(), reserved_bytes_);
    file_->append_bytes(bytes);
  }

  void sync_file() override { file_->sync_file(); }
  void truncate_file(uint64_t size) override { file_->truncate_file(size); }

 private:
  const fs::path path_;
  const uint64_t reserved_bytes_;
  const std::unique_ptr<AppendFile> file_;
};

class ReservingFileSystem final : public FileSystem {
 public:
  explicit ReservingFileSystem(uint64_t reserved_bytes) : reserved_bytes_(reserved_bytes) {}

  std::unique_ptr<AppendFile> create_file(const fs::path& path) override {
    check_space(path, 1, reserved_bytes_);
    return std::make_unique<ReservingAppendFile>(path, reserved_bytes_);
  }

  void replace_file(const fs::path& path, ByteSpan bytes) override {
    if (bytes.size() > kMaxSmallFileBytes) check_space(path, bytes.size(), reserved_bytes_);
    system_.replace_file(path, bytes);
  }

  uint64_t get_available_bytes(const fs::path& directory) override {
    check_writable(find_existing_ancestor(directory));
    return get_unreserved_bytes(directory, reserved_bytes_);
  }

  void sync_file(const fs::path& path) override { system_.sync_file(path); }
  void evict_cached_pages(const fs::path& path) override { system_.evict_cached_pages(path); }
  std::unique_ptr<ReadFile> open_file(const fs::path& path) override { return system_.open_file(path); }
  MappedBytes map_file(const fs::path& path) override { return system_.map_file(path); }
  MappedBytes map_file_copy(const fs::path& path) override { return system_.map_file_copy(path); }
  uint64_t get_file_size(const fs::path& path) override { return system_.get_file_size(path); }
  bool has_path(const fs::path& path) override { return system_.has_path(path); }
  void remove_path(const fs::path& path) override { system_.remove_path(path); }

  std::vector<std::string> list_directory(const fs::path& directory) override {
    return system_.list_directory(directory);
  }

 private:
  const uint64_t reserved_bytes_;
  FileSystem& system_ = get_system_file_system();
};

}  // namespace

std::unique_ptr<FileSystem> make_reserving_file_system(uint64_t reserved_bytes) {
  return std::make_unique<ReservingFileSystem>(reserved_bytes);
}

}  // namespace throng
