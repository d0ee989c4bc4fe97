#pragma once

#include "protocol/node/store/run_directories.h"

namespace throng {

/// Serves the requests that add, list and remove the files of runs. Methods throw CorruptDataError.
class ManifestStore {
 public:
  ManifestStore(const NodeConfig& config, Environment& environment, FileCache& cache,
                std::shared_ptr<RecordStores> stores);

  void store_manifest(const wire::StoreManifestRequest& request, const Messenger::Responder& responder);
  void list_runs(const wire::RunInventoryRequest& request, const Messenger::Responder& responder);
  void sweep_runs(const wire::SweepRequest& request, const Messenger::Responder& responder);

  /// RunDirectories::detect_loss, as a task for the disk executor.
  std::function<bool()> make_loss_check() const;

 private:
  struct StoreCall;
  void store_next_file(const std::shared_ptr<StoreCall>& call);
  void fetch_file(const std::shared_ptr<StoreCall>& call, const Hash128& hash);

  FileCache& cache_;
  const std::shared_ptr<ManifestFiles> files_;
  const std::shared_ptr<RunDirectories> directories_;
  /// SweepRequest.evicted_hashes of the last sweep.
  std::set<std::string> evicted_hashes_;
  Scheduler scheduler_;
};

}  // namespace throng
