#pragma once

#include <map>
#include <optional>

#include "simulation/simulator/event_queue.h"

namespace throng {

/// A disk in memory, which knows which bytes are durable.
class SimulatedDisk final : public FileSystem {
 public:
  struct File {
    Bytes bytes;
    size_t synced_size = 0;
    /// If present, a read that includes it fails.
    std::optional<uint64_t> bad_offset = std::nullopt;
    /// If present, a sync has failed, and the bytes from this offset exist only in the page cache.
    std::optional<size_t> lost_offset = std::nullopt;

    /// Replaces the lost bytes by what the disk has: zeros.
    void evict_cached_pages();
  };
  using Files = std::map<std::string, File>;

  std::unique_ptr<AppendFile> create_file(const std::filesystem::path& path) override;
  void replace_file(const std::filesystem::path& path, ByteSpan bytes) override;
  void sync_file(const std::filesystem::path& path) override;
  void evict_cached_pages(const std::filesystem::path& path) override { get_file(path).evict_cached_pages(); }
  std::unique_ptr<ReadFile> open_file(const std::filesystem::path& path) override;
  MappedBytes map_file(const std::filesystem::path& path) override;
  MappedBytes map_file_copy(const std::filesystem::path& path) override { return map_file(path); }
  uint64_t get_file_size(const std::filesystem::path& path) override { return get_file(path).bytes.size(); }
  bool has_path(const std::filesystem::path& path) override;
  std::vector<std::string> list_directory(const std::filesystem::path& directory) override;
  void remove_path(const std::filesystem::path& path) override;
  uint64_t get_available_bytes(const std::filesystem::path& directory) override {
    check_writable(directory);
    return is_full ? 0 : uint64_t{1} << 40;
  }

  /// Keeps a random prefix of each file's unsynced bytes.
  void lose_power(Random& random);
  /// In a random file that is not empty, if there is one.
  void flip_bit(Random& random);
  void truncate_file(Random& random);

  Files files;
  /// Files that many disks map without a copy, as the processes of one machine do.
  std::map<std::string, MappedBytes> shared_files;
  /// Appends are cut short and fail.
  bool is_full = false;
  /// Appends fail, as at a limit of the file size, although a probe of the disk succeeds.
  bool has_append_errors = false;
  /// A sync of appended bytes fails and loses them. As on Linux, reads still return them, and a later sync
  /// succeeds without storing them.
  bool has_sync_errors = false;
  /// Truncations fail, or the process dies before them.
  bool has_truncation_errors = false;
  /// If present, every change of the disk fails with it, as EIO or EROFS do.
  std::optional<std::errc> write_error;
  /// If present, no path that contains it can be removed.
  std::optional<std::string> unremovable_name;
  /// Files cannot be opened or listed, although their sizes are known.
  bool has_read_errors = false;
  /// Files can be listed, but not opened.
  bool has_open_errors = false;
  /// If present, it is called before a file is opened, and may throw.
  std::function<void(const std::string&)> open_listener;
  /// The process is about to die, so that a sync does not happen.
  bool drops_syncs = false;
  /// Receives the appended bytes that each sync makes durable.
  std::function<void(ByteSpan)> sync_listener;

 private:
  class Appender;
  class Reader;
  void check_writable(const std::string& path) const;
  void check_readable(const std::string& path) const;
  File& get_file(const std::string& path);
  File* draw_file(Random& random);
};

}  // namespace throng
