#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "protocol/common/messenger.h"
#include "protocol/coordinator.h"

namespace throng {

/// A disk with less space counts as full.
inline constexpr uint64_t kMinAvailableBytes = 4 << 20;

/// Throws CorruptDataError.
std::shared_ptr<const World> view_world(const SharedFile& file);

/// The catalog within a world file of any model version. Throws CorruptDataError.
ByteSpan view_catalog(const SharedFile& world_file);

/// World files and catalogs by hash. A file is used only after its hash is verified, and is fetched again
/// otherwise. Any process that shares the cache's directory may remove any file from it.
class FileCache {
 public:
  using FileResult = TaskResult<SharedFile>;
  using FileHandler = std::function<void(const FileResult&)>;

  /// The first of `directories` is the cache's; it only reads the others. While it fetches a file, the cache
  /// forwards its chunks to hosts other than `host`. Processes on `host` wait instead, because they may share
  /// the directory.
  FileCache(Environment& environment, Messenger& messenger, std::vector<std::filesystem::path> directories,
            std::string host = {});

  /// Maps the cached file, or fetches it from the first of `sources` that has it. If
  /// `waits_for_first_source`, that source may be fetching the file itself. A later call's sources are asked
  /// before those of a load in progress. The cache serves the file for as long as the result is held.
  void load_file(const Hash128& hash, std::vector<Address> sources, bool waits_for_first_source,
                 FileHandler handler);

  /// Adds the catalog of `world_file` to the cache, and passes it on with its hash.
  void extract_catalog(SharedFile world_file, std::function<void(const Hash128&, const FileResult&)> handler);

  /// Also applies to the file that a load in progress will store.
  void evict_file(const Hash128& hash);

  const std::filesystem::path& get_directory() const { return directories_.front(); }

  /// Throws CorruptDataError.
  void serve_chunk(const wire::Envelope& request);

 private:
  struct Load {
    std::vector<Address> sources;
    /// Until then, a first source without the file is asked again.
    Time first_source_deadline;
    /// The first chunks, each a block of storage/compression.h, as they are forwarded.
    std::vector<SharedBytes> chunks;
    uint64_t file_size = 0;
    std::string last_error = "no reachable process has it";
    std::vector<FileHandler> handlers;
    bool is_evicted = false;
    bool has_forwarded_chunks = false;
  };

  /// The compressed chunks of a verified file that other processes are fetching.
  struct ServedFile {
    uint64_t file_size = 0;
    /// By offset; null while a task compresses it.
    std::map<uint64_t, SharedBytes> chunks;
    std::multimap<uint64_t, Messenger::Responder> waiting_requests;
  };

  SharedFile find_open_file(const Hash128& hash);
  void open_cached_file(const Hash128& hash);
  void request_chunk(const Hash128& hash);
  void receive_chunk(const Hash128& hash, const Address& source, const Reply& reply);
  void drop_source(const Hash128& hash, const Address& source, const std::string& error);
  void finish_load(const Hash128& hash, const FileResult& result);
  /// Creates the entry if there is none, and drops it once the requests have ceased.
  std::shared_ptr<ServedFile> ensure_served_file(const Hash128& hash, uint64_t file_size);
  void ensure_served_chunk(const std::shared_ptr<ServedFile>& served, const SharedFile& file,
                           uint64_t offset);

  FileSystem& file_system_;
  Messenger& messenger_;
  const std::vector<std::filesystem::path> directories_;
  const std::string host_;
  std::map<Hash128, std::weak_ptr<const MappedBytes>> open_files_;
  std::map<Hash128, Load> loads_;
  std::map<Hash128, std::weak_ptr<ServedFile>> served_files_;
  Scheduler scheduler_;
};

/// The hashes of the files in `directory`, which has the layout of a cache.
std::vector<Hash128> list_cached_files(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace throng
