#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "protocol/common/file_cache.h"

namespace throng {

/// Where a node stores the files that its manifests name, in the layout of a FileCache.
std::filesystem::path get_input_directory(const std::filesystem::path& data_directory);

/// The runs with a directory in a node's `data_directory`.
std::vector<RunId> list_run_directories(FileSystem& file_system, const std::filesystem::path& data_directory);

/// Absent if the manifest is missing or damaged.
std::optional<wire::Manifest> read_manifest(FileSystem& file_system,
                                            const std::filesystem::path& data_directory, RunId run);

/// A node's manifests, and the world files and catalogs that these name. A file is removed only with the
/// node's last manifest that names it. Thread-safe; methods block on the disk.
class ManifestFiles {
 public:
  /// The first of `directories` is the node's own, and the others are retired.
  ManifestFiles(FileSystem& file_system, std::vector<std::filesystem::path> directories)
      : file_system_(file_system), directories_(std::move(directories)) {}

  /// An inferred `manifest` does not replace a stored definition. The result has no `missing_hashes`.
  wire::StoreManifestResponse store_manifest(const wire::Manifest& manifest);
  /// Also removes the files that only these manifests name. It works on a full disk.
  void remove_manifests(const std::set<RunId>& runs);

  /// Whether the file is durable and verifies. Unless `is_scrub`, it is read only once.
  bool has_file(const Hash128& hash, bool is_scrub);
  /// For a file that the manifest of `run` names.
  void store_file(RunId run, const Hash128& hash, ByteSpan bytes);

  /// Whether a file that was stored or verified has disappeared, shrunk or become unreadable since the
  /// previous call.
  bool detect_loss();

 private:
  /// The caller has locked the mutex.
  void remove_unnamed_files(const std::filesystem::path& directory);

  FileSystem& file_system_;
  const std::vector<std::filesystem::path> directories_;
  std::mutex mutex_;
  /// What this process has stored or verified, with the size of each file.
  std::map<std::filesystem::path, uint64_t> verified_paths_;
};

}  // namespace throng
