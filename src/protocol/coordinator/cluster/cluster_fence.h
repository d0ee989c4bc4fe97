#pragma once

#include "protocol/common/identity_file.h"
#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// Determines the cluster's ID, stores it on the coordinator's disk, and decides which nodes may register
/// (docs/protocol.md#cluster-id).
class ClusterFence {
 public:
  /// For the leader: the Unix time of a run's first commit, in microseconds. Zero if the loaded history has
  /// no commit, and absent until the run is loaded.
  using FirstCommitTimeFinder = std::function<std::optional<int64_t>(RunId)>;

  /// The references must outlive the fence.
  ClusterFence(Environment& environment, const CoordinatorConfig& config, Messenger& messenger,
               Leadership& leadership, RunTable& run_table, FirstCommitTimeFinder find_first_commit_time);

  /// Whether the sender of a heartbeat may register.
  bool admit_node(const wire::Envelope& envelope);
  /// For the leader: admits the nodes that were refused for data without an ID. Returns whether there are
  /// any.
  bool admit_unidentified_nodes();
  /// Whether nodes that belong to a cluster wait for this one to adopt an ID.
  bool has_waiting_nodes() const;
  /// Whether this leader has no ID, and nodes that have one may not have had the time to report it.
  bool is_registration_pending() const;
  /// Call it periodically. `is_run_list_complete` says that the list has the runs of the reachable nodes.
  void update_identity(bool is_run_list_complete);

 private:
  /// For the leader of a cluster without an ID: adopts the ID that most nodes with data have, or else
  /// `followed_cluster_id_`, or offers them the proposed one.
  void choose_cluster_id(bool is_run_list_complete);
  /// A hash of the first run, so that the cluster gets the same ID again if the metadata store loses it.
  /// Without such a run it is the random proposal. Absent while the first run may not be known yet.
  std::optional<uint64_t> derive_cluster_id(bool is_run_list_complete) const;
  void adopt_cluster_id(uint64_t cluster_id);
  void store_identity(uint64_t cluster_id);

  Environment& environment_;
  const bool is_transient_;
  Messenger& messenger_;
  Leadership& leadership_;
  RunTable& run_table_;
  const FirstCommitTimeFinder find_first_commit_time_;
  IdentityFile file_;
  /// While the cluster has no ID: that of each node with an ID or with data, the IDs of all nodes, and when
  /// the last new one of those came or the term began.
  std::map<NodeId, uint64_t> reported_ids_;
  std::set<uint64_t> seen_ids_;
  Time last_arrival_time_{};
  Time election_time_{};
  /// The last term of the metadata store that a node has reported, and the store's ID in such a term. That
  /// ID is this cluster's, also if no node has shown it to this process.
  Term followed_term_{};
  uint64_t followed_cluster_id_ = 0;
  std::set<NodeId> refused_nodes_;
  bool has_logged_tie_ = false;
};

}  // namespace throng
