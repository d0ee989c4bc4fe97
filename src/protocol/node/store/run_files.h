#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "protocol/common/file_cache.h"

namespace throng {

/// Where a node keeps the files that its manifests name, in the layout of a FileCache.
std::filesystem::path get_kept_directory(const std::filesystem::path& data_directory);

/// What a node stores of runs besides their records: manifests, the world files and catalogs that these name,
/// tombstones, and the IDs of all other runs and nodes. A file is removed only with the node's last
/// manifest that names it, and a deleted run never gets a manifest again, so the order of requests does not
/// matter. Thread-safe; methods block on the disk.
class RunFiles {
 public:
  /// The first of `directories` is the node's own, and the others are retired. `retired_nodes` is as in
  /// NodeConfig.
  RunFiles(FileSystem& file_system, std::vector<std::filesystem::path> directories,
           const std::vector<NodeId>& retired_nodes = {})
      : file_system_(file_system),
        directories_(std::move(directories)),
        retired_nodes_(retired_nodes.begin(), retired_nodes.end()) {}

  /// Stores nothing if the run has a tombstone. Keeps a manifest that has what the metadata store has lost: a
  /// cancellation, or a definition that `manifest` only infers. The result has no `missing_hashes`.
  wire::Kept store_manifest(const wire::Manifest& manifest);

  /// Whether the file is durable and verifies. Unless `is_scrub`, it is read only once.
  bool has_file(const Hash128& hash, bool is_scrub);
  /// For a file that the manifest of `run` names.
  void store_file(RunId run, const Hash128& hash, ByteSpan bytes);

  /// Remembers the nodes and inherited runs of `request`, and its announced and cancelled runs until they are
  /// deleted.
  void store_announcements(const wire::SweepRequest& request);
  /// Adds tombstones, and removes the runs' manifests and files. It works on a full disk.
  void delete_runs(std::span<const RunId> runs);

  /// Without `cached_hashes`.
  wire::Holdings list_holdings(const wire::SweepRequest& request);

  /// Whether a file that was stored or verified has disappeared, shrunk or become unreadable since the
  /// previous call. It also writes the tombstones that are not on the disk.
  bool detect_loss();

 private:
  /// The mutex is locked in these.
  std::set<RunId>& get_tombstones();
  void write_tombstones();
  /// Whether the cancellation is new, or `tick_count` is above the stored count.
  bool add_cancellation(RunId run, Tick tick_count);
  void remove_unnamed_files(const std::filesystem::path& directory);

  FileSystem& file_system_;
  const std::vector<std::filesystem::path> directories_;
  std::mutex mutex_;
  /// Absent before the first use.
  std::optional<std::set<RunId>> tombstones_;
  /// Loaded and written with the tombstones.
  std::set<RunId> announced_runs_;
  std::map<RunId, Tick> cancelled_runs_;
  std::set<RunId> inherited_runs_;
  std::set<uint32_t> known_nodes_;
  std::map<uint32_t, uint32_t> host_checksums_;
  wire::DrainList drain_list_;
  /// The writers of the own directory and of the retired ones.
  std::optional<uint32_t> own_node_;
  std::set<uint32_t> retired_nodes_;
  bool has_unwritten_tombstones_ = false;
  /// Of their file in the own directory; zero without an intact one.
  uint64_t tombstones_size_ = 0;
  /// What this process has stored or verified, with the size of each file.
  std::map<std::filesystem::path, uint64_t> verified_paths_;
};

}  // namespace throng
