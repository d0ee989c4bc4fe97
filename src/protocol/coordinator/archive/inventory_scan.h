#pragma once

#include "protocol/coordinator/archive/history_log.h"
#include "protocol/coordinator/archive/record_catalog.h"

namespace throng {

inline constexpr Duration kInventoryTimeout = std::chrono::seconds(60);

/// What the nodes that answered hold of a run.
struct InventoryScan {
  std::shared_ptr<const RecordCatalog> catalog;
  /// As in AuditInputs.
  std::shared_ptr<const RecordCatalog> repair_copies;
  std::shared_ptr<const RecordCatalog> own_copies;
  std::shared_ptr<AssembledHistory> assembled;
  /// The copies on the nodes that have any batch of `assembled`.
  HistoryLog::Copies copies;
  /// The highest generation of all records and batches.
  Generation max_generation{};
  /// The incarnation of each node that answered.
  std::map<NodeId, int64_t> incarnations;
  /// The nodes whose records do not count as copies.
  std::set<NodeId> failed_disk_nodes;
  /// The same, for a fork in a cluster; see Inventory.lacks_reference.
  std::set<NodeId> unreferenced_nodes;
  /// Inventory.reference_checksum of each node that answered.
  std::map<NodeId, uint64_t> reference_checksums;
  /// The nodes that have verified their records.
  std::set<NodeId> verified_nodes;
  /// A node may be about to remove records that it has listed.
  bool has_pending_removal = false;
  /// Every node that was asked has answered.
  bool is_complete = true;
};

/// Calls its argument when a run may call all nodes, which may be at once.
using BroadcastAdmission = std::function<void(std::function<void()>)>;

/// Calls its argument when a scan may fetch its history batches.
using FetchAdmission = std::function<void(std::function<void()>)>;

/// Asks every node that can serve reads for its inventory. The scan's history is that of
/// `request.history_run`; it includes `known_history`, which may be null and is modified. `scheduler` must
/// outlive `callback`, which it guards. A null `admit_fetch` delays nothing.
void scan_nodes(const NodeClient& node_client, const Scheduler& scheduler,
                const wire::InventoryRequest& request, std::shared_ptr<AssembledHistory> known_history,
                std::function<void(TaskResult<InventoryScan>&)> callback,
                FetchAdmission admit_fetch = nullptr);

}  // namespace throng
