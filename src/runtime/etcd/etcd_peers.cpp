#include "runtime/etcd/etcd_peers.h"

#include <spdlog/spdlog.h>

#include "runtime/etcd/etcd_address.h"

namespace throng {
namespace {

using nlohmann::json;

constexpr auto kProbeTimeout = std::chrono::milliseconds(500);
constexpr auto kElectionTimeout = std::chrono::seconds(5);
constexpr auto kMembershipTimeout = std::chrono::seconds(3);

std::vector<std::string> list_other_urls(const EtcdMemberConfig& config) {
  std::vector<std::string> urls = config.member_urls;
  urls.erase(urls.begin() + static_cast<ptrdiff_t>(config.index));
  return urls;
}

httplib::Result request_member_list(const EtcdMemberConfig& config, const std::string& peer_url) {
  const auto client = make_http_client(get_peer_http_url(config, peer_url), config.credentials);
  set_http_timeout(*client, kProbeTimeout);
  return client->Get("/members");
}

/// The member list of the member at `peer_url`, which serves it even without a quorum.
std::optional<json> fetch_member_list(const EtcdMemberConfig& config, const std::string& peer_url) {
  const httplib::Result result = request_member_list(config, peer_url);
  json members = json::parse(result ? result->body : "", nullptr, false);
  return members.is_array() ? std::optional(std::move(members)) : std::nullopt;
}

std::optional<json> fetch_member_list(const EtcdMemberConfig& config, size_t index) {
  return fetch_member_list(config, get_advertised_urls(config, index).peer);
}

/// Whether every other member that responds lists the member with the decimal `id`.
bool is_member_listed_by_all(const EtcdMemberConfig& config, const std::string& id) {
  const auto has_id = [&](const json& member) { return member.at("id").dump() == id; };
  for (size_t index = 0; index < config.member_urls.size(); ++index) {
    if (index == config.index) continue;
    const std::optional<json> members = fetch_member_list(config, index);
    if (members && std::ranges::none_of(*members, has_id)) return false;
  }
  return true;
}

}  // namespace

std::optional<std::string> find_running_stored_peer(const EtcdMemberConfig& config, const EtcdData& data) {
  const std::string own_url = get_advertised_urls(config, config.index).peer;
  const std::string scheme = own_url.substr(0, own_url.find('/'));
  for (const auto& [id, peer_url] : data.database.peer_urls) {
    if (peer_url != own_url && peer_url.starts_with(scheme) && fetch_member_list(config, peer_url))
      return peer_url;
  }
  return std::nullopt;
}

EtcdPeers::EtcdPeers(const EtcdMemberConfig& config)
    : config_(config), client_(list_other_urls(config), config.credentials) {}

std::vector<size_t> EtcdPeers::list_running_members() const {
  std::vector<size_t> indices;
  for (size_t index = 0; index < config_.member_urls.size(); ++index) {
    if (index != config_.index && fetch_member_list(config_, index)) indices.push_back(index);
  }
  return indices;
}

bool EtcdPeers::is_own_member_running() const {
  return static_cast<bool>(request_member_list(config_, get_advertised_urls(config_, config_.index).peer));
}

bool EtcdPeers::is_leader_reachable() {
  const std::optional<json> status = fetch_status();
  const std::optional<json> list = status ? call_membership("list", json::object()) : std::nullopt;
  return list && std::ranges::any_of(list->at("members"), [&](const json& member) {
           return member.at("ID") == status->value("leader", "") &&
                  fetch_member_list(config_, get_member_index(member));
         });
}

std::optional<InitialCluster> EtcdPeers::fetch_current_cluster() const {
  for (const size_t index : list_running_members()) {
    InitialCluster cluster =
        make_initial_cluster(fetch_member_list(config_, index).value_or(json::array()), true);
    if (std::ranges::count(cluster.members, config_.index) > 0) return cluster;
  }
  return std::nullopt;
}

bool EtcdPeers::commit_barrier() {
  const auto commit_write = [&] { return client_.probe_write(); };
  const size_t running_count = list_running_members().size();
  // A majority may still be electing the successor of this member.
  if (2 * running_count > config_.member_urls.size()) return wait_until(commit_write, kElectionTimeout);
  // Fewer are a quorum while a recovered cluster grows. Each attempt after a failure goes to another member.
  for (size_t attempt = 0; attempt < running_count; ++attempt) {
    if (commit_write()) return true;
  }
  return false;
}

bool EtcdPeers::is_data_ahead(const EtcdData& data) {
  const std::optional<json> status = fetch_status();
  if (!status) return false;
  const uint64_t term = std::stoull(status->value("raftTerm", "0"));
  // The barrier follows every committed entry, and every entry of its own term that this member can have.
  const uint64_t index = data.log.last_term == term ? data.log.last_index : data.database.applied_index;
  return data.log.last_term > term || index >= std::stoull(status->value("raftIndex", "0"));
}

std::optional<bool> EtcdPeers::is_listed_by_member(size_t index, const EtcdData& data) const {
  const std::optional<json> members = fetch_member_list(config_, index);
  if (!members) return std::nullopt;
  return std::ranges::any_of(*members, [&](const json& member) {
    return member.at("id").get<uint64_t>() == data.log.metadata.member_id();
  });
}

bool EtcdPeers::is_listed_by_any_member(const EtcdData& data) const {
  for (size_t index = 0; index < config_.member_urls.size(); ++index) {
    if (index != config_.index && is_listed_by_member(index, data).value_or(false)) return true;
  }
  return false;
}

bool EtcdPeers::is_listed_by_all_members(const EtcdData& data) const {
  return is_member_listed_by_all(config_, std::to_string(data.log.metadata.member_id()));
}

bool EtcdPeers::is_id_removed(const EtcdData& data) {
  const std::optional<json> list = call_membership("list", json::object());
  return list && std::ranges::none_of(list->at("members"), [&](const json& member) {
           return member.at("ID") == std::to_string(data.log.metadata.member_id());
         });
}

bool EtcdPeers::is_data_foreign(const EtcdData& data) {
  const std::optional<json> status = fetch_status();
  return status &&
         status->at("header").value("cluster_id", "") != std::to_string(data.log.metadata.cluster_id());
}

std::optional<InitialCluster> EtcdPeers::find_unused_registration() {
  for (const size_t index : list_running_members()) {
    const json members = fetch_member_list(config_, index).value_or(json::array());
    const auto own = std::ranges::find(members, config_.index,
                                       [&](const json& member) { return get_member_index(member); });
    if (own == members.end() || own->contains("clientURLs")) return std::nullopt;
    // Only the members of a bootstrap have a name before their first start.
    if (own->contains("name") && config_.is_bootstrap) return make_initial_cluster(members, false);
    // Of two members, the other has every write, and no quorum without this one.
    // Of more, several interrupted joins may have left them without a quorum too.
    if (!own->contains("name") && (members.size() == 2 || is_etcd_join_pending(config_.data_directory)))
      return make_initial_cluster(members, true);
  }
  return std::nullopt;
}

std::optional<InitialCluster> EtcdPeers::replace_member(const std::function<void()>& discard_data) {
  const std::optional<json> list = call_membership("list", json::object());
  if (!list) return std::nullopt;
  std::optional<json> old_id;
  for (const json& member : list->at("members")) {
    if (get_member_index(member) == config_.index) old_id = member.at("ID");
  }
  verify_own_url(config_);
  if (old_id && !call_membership("remove", {{"ID", *old_id}})) return std::nullopt;
  discard_data();
  set_etcd_join_pending(config_.data_directory, true);
  const std::optional<json> added =
      call_membership("add", {{"peerURLs", json::array({get_advertised_urls(config_, config_.index).peer})}});
  if (!added) return std::nullopt;
  // etcd exits at its start if the first peer that it asks has not applied the addition yet.
  const std::string id = added->at("member").at("ID");
  if (!wait_until([&] { return is_member_listed_by_all(config_, id); }, kMembershipTimeout))
    spdlog::warn("a running etcd member does not list the new ID of member {} yet", config_.index);
  return make_initial_cluster(added->at("members"), true);
}

std::optional<json> EtcdPeers::fetch_status() {
  return client_.call_method("maintenance/status", json::object(), Clock::now() + kMembershipTimeout);
}

std::optional<json> EtcdPeers::call_membership(const std::string& method, const json& request) {
  return client_.call_method("cluster/member/" + method, request, Clock::now() + kMembershipTimeout);
}

size_t EtcdPeers::get_member_index(const json& member) const {
  const std::string url = member.at("peerURLs").at(0);
  for (size_t index = 0; index < config_.member_urls.size(); ++index) {
    if (get_advertised_urls(config_, index).peer == url) return index;
  }
  throw InputError(
      "the etcd cluster has a member with peer URL {}, which --members lacks; correct --members, or use "
      "--recover to give members new names",
      url);
}

InitialCluster EtcdPeers::make_initial_cluster(const json& members, bool is_existing) const {
  InitialCluster cluster{.is_existing = is_existing};
  for (const json& member : members) cluster.members.push_back(get_member_index(member));
  return cluster;
}

}  // namespace throng
