#pragma once

#include "runtime/etcd/etcd_client.h"
#include "runtime/etcd/etcd_process.h"

namespace throng {

/// What a running member reports on its peer port, with or without a quorum.
struct EtcdMemberView {
  /// In --members.
  size_t index = 0;
  /// etcd's cluster ID. Members with different ones exchange no entries.
  std::string store_id;
  /// etcd's list of the members of that store.
  nlohmann::json members;

  /// Of two stores that serve, the one with more members prevails, and then the one with the lowest index.
  bool outranks(const EtcdMemberView& other) const {
    return std::pair(members.size(), other.index) > std::pair(other.members.size(), index);
  }
};

/// Whether an etcd answers at the advertised `peer_url`, which `config` need not list.
bool is_etcd_peer_running(const EtcdMemberConfig& config, const std::string& peer_url);

/// The other members of --members, as one member sees them.
class EtcdPeers {
 public:
  /// `config` outlives this object.
  explicit EtcdPeers(const EtcdMemberConfig& config);

  /// Absent unless the etcd of member `index`, which may be this one, answers.
  std::optional<EtcdMemberView> fetch_view(size_t index) const;
  /// The other members whose etcd answers, the highest rank first.
  std::vector<EtcdMemberView> list_running_members() const;
  EtcdClient& get_client(size_t index) { return *clients_[index]; }

  /// Commits an empty write through another member, and returns that member. If this one is not running,
  /// every later quorum then includes a member with all earlier writes, whatever this one has forgotten.
  /// Absent when the others have no quorum.
  std::optional<EtcdMemberView> commit_barrier();

  /// Whether the peer port of the leader of `member` answers. A member receives its entries from that port.
  bool is_leader_reachable(const EtcdMemberView& member);

  /// The current members, for a start that another member's addition has outdated.
  std::optional<InitialCluster> fetch_current_cluster() const;

  /// How this member starts if its ID is registered and has never been used, so that it has forgotten
  /// nothing. The registration of a bootstrap counts only with `bootstrap_token`.
  std::optional<InitialCluster> find_unused_registration(const std::optional<std::string>& bootstrap_token);

  /// A published token that starts with `prefix`, of a store in which this member has never started: that of
  /// a store with most members running, or else the least.
  std::optional<std::string> find_published_token(const std::string& prefix) const;

  /// Removes this member's ID from the store of `member`, moves its data aside and registers a new ID. Empty
  /// when a request fails. Throws InputError when the options do not describe this member and cluster.
  std::optional<InitialCluster> replace_member(const EtcdMemberView& member);

 private:
  /// Whether it is this member's turn to be added. An addition raises the quorum before the new member runs,
  /// so it waits until the earlier ones have started.
  bool claim_addition(const EtcdMemberView& member);
  std::optional<nlohmann::json> call_method(const EtcdMemberView& member, const std::string& method,
                                            const nlohmann::json& request = nlohmann::json::object());
  /// The index in --members of an entry of etcd's member list.
  size_t get_member_index(const nlohmann::json& member) const;
  InitialCluster make_initial_cluster(const nlohmann::json& members) const;

  const EtcdMemberConfig& config_;
  /// By member index.
  std::vector<std::unique_ptr<EtcdClient>> clients_;
};

}  // namespace throng
