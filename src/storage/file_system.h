#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <system_error>
#include <vector>

#include "base/bytes.h"

namespace throng {

class AppendFile {
 public:
  virtual ~AppendFile() = default;
  virtual void append_bytes(ByteSpan bytes) = 0;
  /// Makes the appended bytes durable, and the file's name too.
  virtual void sync_file() = 0;
  /// Removes the bytes beyond `size`, if there are any.
  virtual void truncate_file(uint64_t size) = 0;
};

class ReadFile {
 public:
  virtual ~ReadFile() = default;
  /// Returns fewer than `size` bytes at the end of the file.
  virtual Bytes read_range(uint64_t offset, uint64_t size) = 0;
};

/// Bytes that stay valid while `owner` exists.
struct MappedBytes {
  ByteSpan bytes;
  std::shared_ptr<const void> owner;
};

/// The disk operations that Throng uses, so that tests can substitute a simulated disk.
/// Methods are thread-safe and blocking, and throw std::system_error.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  /// Creates a new file and its missing parent directories; fails if the file exists.
  virtual std::unique_ptr<AppendFile> create_file(const std::filesystem::path& path) = 0;
  /// Atomically and durably creates or replaces a file, and creates its missing parent directories.
  virtual void replace_file(const std::filesystem::path& path, ByteSpan bytes) = 0;
  /// Makes an existing file and its name durable.
  virtual void sync_file(const std::filesystem::path& path) = 0;
  /// Makes later reads of a synced file return what the disk has. After a failed write-back, Linux keeps the
  /// lost bytes in its page cache as if they were stored, and reports the error to only one sync.
  virtual void evict_cached_pages(const std::filesystem::path& path) = 0;
  virtual std::unique_ptr<ReadFile> open_file(const std::filesystem::path& path) = 0;
  virtual MappedBytes map_file(const std::filesystem::path& path) = 0;
  /// As map_memory_copy.
  virtual MappedBytes map_file_copy(const std::filesystem::path& path) = 0;
  virtual uint64_t get_file_size(const std::filesystem::path& path) = 0;
  virtual bool has_path(const std::filesystem::path& path) = 0;
  /// The sorted names in `directory`; empty when it does not exist.
  virtual std::vector<std::string> list_directory(const std::filesystem::path& directory) = 0;
  /// Removes a file or a directory tree, if it exists.
  virtual void remove_path(const std::filesystem::path& path) = 0;
  virtual uint64_t get_available_bytes(const std::filesystem::path& directory) = 0;

  Bytes read_file(const std::filesystem::path& path) {
    return open_file(path)->read_range(0, get_file_size(path));
  }

  /// False if `path` is missing, has fewer than `min_size` bytes, or is on a failed disk. It reads a byte,
  /// because the kernel's caches answer for the size. It does not throw, and `min_size` is positive.
  bool has_readable_file(const std::filesystem::path& path, uint64_t min_size);
};

/// Whether `error` is a shortage or an interruption of the process, which says nothing about a file.
bool is_transient_error(const std::exception& error);

/// Whether `error` shows that a disk is broken or read-only, as opposed to full, or that a file is missing.
bool is_disk_failure(const std::system_error& error);

/// Durably creates `target` and its missing parent directories, as a hard link to `source`, or as a copy
/// where the file systems allow no link.
void link_file(const std::filesystem::path& source, const std::filesystem::path& target);

/// The operating system's file system.
FileSystem& get_system_file_system();

/// Counts of the calls of ReadFile::read_range.
struct ReadActivity {
  uint64_t pending_count = 0;
  uint64_t finished_count = 0;
  uint64_t byte_count = 0;
};

/// Of that file system, since the process started.
ReadActivity get_system_read_activity();

}  // namespace throng
