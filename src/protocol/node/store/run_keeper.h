#pragma once

#include "protocol/node.h"
#include "protocol/node/store/record_stores.h"
#include "protocol/node/store/run_files.h"

namespace throng {

/// The node's own data directory, and then the retired ones.
std::vector<std::filesystem::path> list_data_directories(const NodeConfig& config);

/// Serves the requests that add and remove the files of runs. Methods throw CorruptDataError.
class RunKeeper {
 public:
  RunKeeper(const NodeConfig& config, Environment& environment, FileCache& cache,
            std::shared_ptr<RecordStores> stores);

  void keep_run(const wire::KeepRequest& request, const Messenger::Responder& responder);
  void sweep_runs(const wire::SweepRequest& request, const Messenger::Responder& responder);
  void thin_run(const wire::ThinRequest& request);

  /// A task for the disk executor, which returns whether the node has lost a file that it has acknowledged or
  /// listed. It also repeats the removals that have failed.
  std::function<bool()> make_loss_check() const;

 private:
  struct Keep;
  class Remover;
  void keep_next_file(const std::shared_ptr<Keep>& keep);
  void fetch_file(const std::shared_ptr<Keep>& keep, const Hash128& hash);

  FileSystem& file_system_;
  const std::filesystem::path cache_directory_;
  FileCache& cache_;
  const std::shared_ptr<RecordStores> stores_;
  const std::shared_ptr<RunFiles> files_;
  const std::shared_ptr<Remover> remover_;
  Scheduler scheduler_;
};

}  // namespace throng
