#include "storage/file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/file_descriptor.h"
#include "base/stop_signals.h"
#include "storage/directory_lock.h"
#include "storage/memory_copy.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// A descriptor whose errors name its path.
class OpenFile {
 public:
  OpenFile(fs::path path, int flags)
      : path_(std::move(path)),
        descriptor_(static_cast<int>(check_result(::open(path_.c_str(), flags | O_CLOEXEC, 0666), "open")),
                    {}) {}

  int get() const { return descriptor_.get(); }

  /// Returns `result`, or throws if it reports the failure of a system call.
  size_t check_result(ssize_t result, std::string_view operation) const {
    if (result < 0) throw_system_error(fmt::format("cannot {} {}", operation, path_.string()));
    return result;
  }

 private:
  fs::path path_;
  FileDescriptor descriptor_;
};

void sync_directory(const fs::path& directory) {
  const OpenFile file(directory, O_RDONLY | O_DIRECTORY);
  file.check_result(::fsync(file.get()), "sync");
}

/// Creates the missing directories above the absolute `path`, durably.
void create_parent_directories(const fs::path& path) {
  const fs::path parent = path.parent_path();
  if (fs::exists(parent)) return;
  create_parent_directories(parent);
  fs::create_directory(parent);
  sync_directory(parent.parent_path());
}

class SystemAppendFile final : public AppendFile {
 public:
  SystemAppendFile(const fs::path& path, int flags)
      : file_(path, O_WRONLY | O_CREAT | flags), directory_(path.parent_path()) {}

  void append_bytes(ByteSpan bytes) override {
    while (!bytes.empty()) {
      bytes = bytes.subspan(file_.check_result(::write(file_.get(), bytes.data(), bytes.size()), "write"));
    }
  }

  void sync_data() { file_.check_result(::fdatasync(file_.get()), "sync"); }

  void sync_file() override {
    sync_data();
    if (!is_name_durable_) sync_directory(directory_);
    is_name_durable_ = true;
  }

  void truncate_file(uint64_t size) override {
    if (file_.check_result(::lseek(file_.get(), 0, SEEK_END), "seek in") > size)
      file_.check_result(::ftruncate(file_.get(), static_cast<off_t>(size)), "truncate");
  }

 private:
  OpenFile file_;
  fs::path directory_;
  bool is_name_durable_ = false;
};

std::atomic<uint64_t> pending_read_count;
std::atomic<uint64_t> finished_read_count;
std::atomic<uint64_t> read_byte_count;

class SystemReadFile final : public ReadFile {
 public:
  explicit SystemReadFile(const fs::path& path) : file_(path, O_RDONLY) {}

  Bytes read_range(uint64_t offset, uint64_t size) override {
    Bytes bytes(size);
    size_t filled = 0;
    while (filled < size) {
      ++pending_read_count;
      const ssize_t result = ::pread(file_.get(), &bytes[filled], size - filled, offset + filled);
      --pending_read_count;
      // has_readable_file reads one cached byte after each sync, which says nothing about the disk's speed.
      if (size > 1) ++finished_read_count;
      const size_t count = file_.check_result(result, "read");
      read_byte_count += count;
      if (count == 0) break;
      filled += count;
    }
    bytes.resize(filled);
    return bytes;
  }

 private:
  OpenFile file_;
};

class SystemFileSystem final : public FileSystem {
 public:
  std::unique_ptr<AppendFile> create_file(const fs::path& path) override {
    create_parent_directories(fs::absolute(path));
    // Without O_APPEND, a write after a truncation would restore the size, and leave a hole.
    return std::make_unique<SystemAppendFile>(fs::absolute(path), O_EXCL | O_APPEND);
  }

  void replace_file(const fs::path& path, ByteSpan bytes) override {
    const fs::path target = fs::absolute(path);
    create_parent_directories(target);
    const TemporaryFile temporary(target);
    SystemAppendFile file(temporary.get_path(), O_TRUNC);
    file.append_bytes(bytes);
    file.sync_data();
    temporary.replace_target();
    sync_directory(target.parent_path());
  }

  void sync_file(const fs::path& path) override {
    const OpenFile file(path, O_RDONLY);
    file.check_result(::fdatasync(file.get()), "sync");
    sync_directory(fs::absolute(path).parent_path());
  }

  void evict_cached_pages(const fs::path& path) override {
    const OpenFile file(path, O_RDONLY);
    errno = ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    file.check_result(errno == 0 ? 0 : -1, "evict the cached pages of");
  }

  std::unique_ptr<ReadFile> open_file(const fs::path& path) override {
    return std::make_unique<SystemReadFile>(path);
  }

  MappedBytes map_file(const fs::path& path) override {
    const OpenFile file(path, O_RDONLY);
    const size_t size = file.check_result(::lseek(file.get(), 0, SEEK_END), "seek in");
    if (size == 0) return {};
    void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
    file.check_result(address == MAP_FAILED ? -1 : 0, "map");
    return {{static_cast<const uint8_t*>(address), size},
            std::shared_ptr<void>(address, [size](void* mapping) { ::munmap(mapping, size); })};
  }

  MappedBytes map_file_copy(const fs::path& path) override { return map_memory_copy(path); }

  uint64_t get_file_size(const fs::path& path) override { return fs::file_size(path); }

  bool has_path(const fs::path& path) override { return fs::exists(path); }

  std::vector<std::string> list_directory(const fs::path& directory) override {
    std::vector<std::string> names;
    if (!fs::is_directory(directory)) return names;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory))
      names.push_back(entry.path().filename());
    std::ranges::sort(names);
    return names;
  }

  void remove_path(const fs::path& path) override { fs::remove_all(path); }

  uint64_t get_available_bytes(const fs::path& directory) override {
    fs::path existing = fs::absolute(directory);
    while (!fs::exists(existing)) existing = existing.parent_path();
    return fs::space(existing).available;
  }
};

}  // namespace

bool is_transient_error(const std::exception& error) {
  constexpr std::array kTransientCodes = {EMFILE, ENFILE, ENOMEM, ENOBUFS, EAGAIN, EINTR};
  const auto* const system_error = dynamic_cast<const std::system_error*>(&error);
  return system_error != nullptr && std::ranges::count(kTransientCodes, system_error->code().value()) != 0;
}

bool is_disk_failure(const std::system_error& error) {
  constexpr std::array kOtherCodes = {ENOSPC, EDQUOT, EFBIG, ENOENT, EEXIST};
  return !is_transient_error(error) && std::ranges::count(kOtherCodes, error.code().value()) == 0;
}

bool FileSystem::has_readable_file(const fs::path& path, uint64_t min_size) {
  try {
    return !open_file(path)->read_range(min_size - 1, 1).empty();
  } catch (const std::system_error& error) {
    return !is_disk_failure(error) && error.code() != std::errc::no_such_file_or_directory;
  }
}

void link_file(const fs::path& source, const fs::path& target) {
  create_parent_directories(fs::absolute(target));
  if (::link(source.c_str(), target.c_str()) == 0) return sync_directory(fs::absolute(target).parent_path());
  get_system_file_system().replace_file(target, get_system_file_system().map_file(source).bytes);
}

FileDescriptor lock_directory(const fs::path& directory) {
  create_parent_directories(fs::absolute(directory) / ".");
  FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                      "cannot open " + directory.string());
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) throw_system_error("cannot lock " + directory.string());
  throw InputError("directory {} is locked by another process, which is still running", directory.string());
}

FileSystem& get_system_file_system() {
  static SystemFileSystem file_system;
  return file_system;
}

ReadActivity get_system_read_activity() {
  return {pending_read_count, finished_read_count, read_byte_count};
}

}  // namespace throng
