#pragma once

#include <set>

#include "protocol/common/file_cache.h"
#include "protocol/coordinator/cluster/node_client.h"

namespace throng {

struct InferenceRequest {
  /// The runs with records and without a stored definition.
  std::vector<RunId> runs;
  /// What earlier recoveries have inferred for them, perhaps from other nodes. The result extends these.
  std::map<RunId, wire::Manifest> earlier_manifests;
  /// Those with records and a tombstone, which may be their ancestors.
  std::set<RunId> deleted_runs;
  /// The hashes of the files in the nodes' caches.
  std::set<std::string> cached_hashes;
  /// The worlds that the user has named.
  std::map<RunId, Hash128> world_hashes;
};

struct Inference {
  std::vector<wire::Manifest> manifests;
  /// One for each run.
  std::vector<std::string> warnings;
};

/// The nodes of the first release stored no definitions. This finds each run's world as the only cached one
/// whose catalog fits its history, and its ancestors as the runs that hold its records. The seed and the
/// events stay unknown, so the run can be read but not computed. `scheduler` must outlive `callback`, which
/// it guards.
void infer_manifests(FileSystem& file_system, const NodeClient& node_client, FileCache& files,
                     const Scheduler& scheduler, InferenceRequest request,
                     std::function<void(Inference&)> callback);

}  // namespace throng
