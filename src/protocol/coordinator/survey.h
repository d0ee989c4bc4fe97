#pragma once

#include "protocol/coordinator/history_log.h"
#include "protocol/coordinator/record_catalog.h"

namespace throng {

inline constexpr Duration kInventoryTimeout = std::chrono::seconds(60);

/// What the nodes that answered hold of a run.
struct Survey {
  std::shared_ptr<const RecordCatalog> catalog;
  /// Distinct and in order. A batch is omitted when an earlier one of its generation is missing, because its
  /// ticks may depend on a layout in that one.
  std::vector<StoredBatch> batches;
  History history;
  /// Of all records and batches.
  Generation max_generation = 0;
  /// The incarnation of each node that answered.
  std::map<NodeId, int64_t> incarnations;
  /// Every node that was asked has answered.
  bool is_complete = true;
};

/// Absent if the call failed.
std::optional<wire::Inventory> parse_inventory(const Reply& reply);

/// Asks every node that can serve reads for its inventory. The survey's history is that of
/// `request.history_run`. `scheduler` must outlive `callback`, which it guards.
void survey_nodes(const LeaderContext& context, const Scheduler& scheduler,
                  const wire::InventoryRequest& request, std::function<void(TaskResult<Survey>&)> callback);

}  // namespace throng
