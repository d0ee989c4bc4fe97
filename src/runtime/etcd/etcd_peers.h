#pragma once

#include "runtime/etcd/etcd_client.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_process.h"

namespace throng {

/// The peer URL of another member that `data` names and that answers, whether or not `config` lists it.
std::optional<std::string> find_running_stored_peer(const EtcdMemberConfig& config, const EtcdData& data);

/// The other members of an etcd cluster, as a member that is not running yet sees them.
class EtcdPeers {
 public:
  /// `config` has several members, and outlives this object.
  explicit EtcdPeers(const EtcdMemberConfig& config);

  /// The other members whose etcd answers, with or without a quorum.
  std::vector<size_t> list_running_members() const;

  /// Whether this member's own etcd answers, with or without a quorum.
  bool is_own_member_running() const;

  /// Whether the peer port of the others' leader answers. A member receives its entries from that port.
  bool is_leader_reachable();

  /// The current members, for a start that another member's addition has outdated.
  std::optional<InitialCluster> fetch_current_cluster() const;

  /// Commits an empty write without this member. Every later quorum then includes a member that has all
  /// earlier writes, whatever this one has forgotten. False when the others have no quorum.
  bool commit_barrier();

  /// After commit_barrier: whether `data` has entries that the others have lost, as when their backups are
  /// older. Such a member could depose their leader, and no write would commit any more.
  bool is_data_ahead(const EtcdData& data);

  /// Whether member `index` lists the ID of `data`; absent if it does not answer.
  std::optional<bool> is_listed_by_member(size_t index, const EtcdData& data) const;

  /// Whether a running member, with or without a quorum, lists the ID of `data`.
  bool is_listed_by_any_member(const EtcdData& data) const;

  /// Whether every running member does.
  bool is_listed_by_all_members(const EtcdData& data) const;

  /// After commit_barrier: whether the cluster has no member with the ID of `data`.
  bool is_id_removed(const EtcdData& data);

  /// Whether `data` has another cluster ID than the others.
  bool is_data_foreign(const EtcdData& data);

  /// How this member starts if its ID is registered and has never been used, so that it has forgotten
  /// nothing.
  std::optional<InitialCluster> find_unused_registration();

  /// Removes this member's ID, calls `discard_data` and registers a new ID. Empty when a request fails.
  /// Throws InputError when the options do not describe this member and cluster.
  std::optional<InitialCluster> replace_member(const std::function<void()>& discard_data);

 private:
  std::optional<nlohmann::json> fetch_status();
  std::optional<nlohmann::json> call_membership(const std::string& method, const nlohmann::json& request);
  /// The index in --members of an entry of etcd's member list.
  size_t get_member_index(const nlohmann::json& member) const;
  InitialCluster make_initial_cluster(const nlohmann::json& members, bool is_existing) const;

  const EtcdMemberConfig& config_;
  EtcdClient client_;
};

}  // namespace throng
