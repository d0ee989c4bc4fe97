#pragma once

#include "protocol/conversion/manifest_inference.h"
#include "protocol/coordinator/term/run_queue.h"

namespace throng {

/// Lists the runs whose manifests the nodes hold and of which no node has a tombstone. It does so by itself;
/// only Coordinator::recover_runs also infers manifests for the runs of the first release.
class RunListRestorer {
 public:
  /// `queue` must outlive the restorer.
  RunListRestorer(Environment& environment, const NodeClient& node_client, RunTable& run_table,
                  FileCache& files, RunQueue& queue)
      : file_system_(environment.get_file_system()),
        node_client_(node_client),
        run_table_(run_table),
        files_(files),
        queue_(queue),
        scheduler_(environment) {}

  void start_recovery(std::map<RunId, Hash128> world_hashes, Callback<RunRecovery> callback);
  /// Starts a recovery without inference if the nodes have something that the store lacks. Call it
  /// periodically.
  void list_lost_runs();
  /// Whether a reachable node has the manifest of an unlisted run that no recovery has examined.
  bool has_lost_runs() const;

 private:
  struct Recovery;

  void start_listing(InferenceRequest inference, bool infers_manifests, Callback<RunRecovery> callback);

  FileSystem& file_system_;
  const NodeClient& node_client_;
  RunTable& run_table_;
  FileCache& files_;
  RunQueue& queue_;
  /// The ID and the definition's checksum of each manifest that a recovery has left unlisted.
  std::set<std::pair<RunId, uint64_t>> skipped_manifests_;
  Time next_listing_time_{};
  Scheduler scheduler_;
};

}  // namespace throng
