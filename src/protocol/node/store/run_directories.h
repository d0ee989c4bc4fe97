#pragma once

#include <spdlog/common.h>

#include "protocol/node.h"
#include "protocol/node/store/lifecycle_file.h"
#include "protocol/node/store/manifest_files.h"
#include "protocol/node/store/record_removal.h"
#include "protocol/node/store/record_stores.h"

namespace throng {

/// The node's own data directory, and then the retired ones.
std::vector<std::filesystem::path> list_data_directories(const NodeConfig& config);

/// Applies the runs' lifecycles to their directories on one node. A deleted run never gets a manifest again,
/// so the order of requests does not matter. For the disk executor.
class RunDirectories {
 public:
  RunDirectories(FileSystem& file_system, const NodeConfig& config, std::shared_ptr<ManifestFiles> files,
                 std::shared_ptr<RecordStores> stores);

  /// The result has no `missing_hashes`.
  wire::StoreManifestResponse store_manifest(const wire::Manifest& manifest);
  wire::RunInventory list_runs(const wire::RunInventoryRequest& request);
  /// A write or a removal that fails delays no other, and is not an error.
  wire::SweepResponse sweep_runs(const wire::SweepRequest& request);

  /// Whether the node has lost a file that it has acknowledged or listed. It also repeats the writes and the
  /// removals that have failed.
  bool detect_loss();

 private:
  /// Loads the file at the first call.
  LifecycleFile& get_lifecycle_file();
  void write_lifecycles();
  std::set<RunId> list_stored_runs() const;
  /// Removes the manifests of `deleted_runs_`, and what decide_removals allows for `pending_runs_`.
  void remove_files(spdlog::level::level_enum error_level);
  void remove_records(RunId run, const RecordRemoval& removal);

  FileSystem& file_system_;
  const std::vector<std::filesystem::path> directories_;
  const std::filesystem::path cache_directory_;
  const std::vector<NodeId> retired_nodes_;
  const std::shared_ptr<ManifestFiles> files_;
  const std::shared_ptr<RecordStores> stores_;
  std::optional<LifecycleFile> lifecycle_file_;
  /// These are from the last sweep.
  bool may_remove_records_ = false;
  std::map<RunId, Tick> thinned_tick_counts_;
  /// The deleted runs whose manifests may remain.
  std::set<RunId> deleted_runs_;
  /// The runs whose removal of records is undecided, or has failed.
  std::set<RunId> pending_runs_;
  /// The last thinning of each run, which need not be repeated.
  std::map<RunId, RecordRemoval> applied_thinnings_;
};

}  // namespace throng
