#include "runtime/etcd/etcd_peers.h"

#include <spdlog/spdlog.h>

#include "runtime/etcd/etcd_address.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_values.h"

namespace throng {
namespace {

using nlohmann::json;

constexpr auto kPeerProbeTimeout = std::chrono::milliseconds(500);
constexpr auto kElectionTimeout = std::chrono::seconds(5);
constexpr auto kMembershipTimeout = std::chrono::seconds(3);
/// The longest that the join of one member delays that of another.
constexpr auto kJoinTurnTimeout = std::chrono::seconds(20);

std::optional<EtcdMemberView> request_view(const EtcdMemberConfig& config, const std::string& peer_url) {
  const auto client = make_http_client(get_peer_http_url(config, peer_url), config.credentials);
  set_http_timeout(*client, kPeerProbeTimeout);
  const httplib::Result result = client->Get("/members");
  if (!result) return std::nullopt;
  // A member that has applied no entry lists `null`.
  const json members = json::parse(result->body, nullptr, false);
  return EtcdMemberView{0, result->get_header_value("X-Etcd-Cluster-ID"),
                        members.is_array() ? members : json::array()};
}

const json* find_member(const json& members, const std::string& peer_url) {
  const auto member = std::ranges::find_if(
      members, [&](const json& entry) { return entry.at("peerURLs").at(0) == peer_url; });
  return member == members.end() ? nullptr : &*member;
}

/// The entry of `peer_url` in `view`; null if any of `views` has seen it start in that store.
const json* find_unstarted_member(const EtcdMemberView& view, const std::vector<EtcdMemberView>& views,
                                  const std::string& peer_url) {
  const auto has_seen_start = [&](const EtcdMemberView& other) {
    const json* const member = find_member(other.members, peer_url);
    return other.store_id == view.store_id && member != nullptr && member->contains("clientURLs");
  };
  return std::ranges::any_of(views, has_seen_start) ? nullptr : find_member(view.members, peer_url);
}

}  // namespace

bool is_etcd_peer_running(const EtcdMemberConfig& config, const std::string& peer_url) {
  const std::string& own_url = config.member_urls[config.index];
  return peer_url.starts_with(own_url.substr(0, own_url.find('/'))) && request_view(config, peer_url);
}

EtcdPeers::EtcdPeers(const EtcdMemberConfig& config) : config_(config) {
  for (const std::string& url : config.member_urls)
    clients_.push_back(std::make_unique<EtcdClient>(std::vector{url}, config.credentials));
}

std::optional<EtcdMemberView> EtcdPeers::fetch_view(size_t index) const {
  std::optional<EtcdMemberView> view = request_view(config_, get_advertised_urls(config_, index).peer);
  if (view) view->index = index;
  return view;
}

std::vector<EtcdMemberView> EtcdPeers::list_running_members() const {
  std::vector<EtcdMemberView> views;
  for (size_t index = 0; index < config_.member_urls.size(); ++index) {
    if (index == config_.index) continue;
    if (std::optional<EtcdMemberView> view = fetch_view(index)) views.push_back(std::move(*view));
  }
  std::ranges::sort(views, &EtcdMemberView::outranks);
  return views;
}

std::optional<EtcdMemberView> EtcdPeers::commit_barrier() {
  std::optional<EtcdMemberView> serving_member;
  const auto is_decided = [&] {
    const std::vector<EtcdMemberView> views = list_running_members();
    bool may_be_electing = false;
    for (const EtcdMemberView& view : views) {
      if (get_client(view.index).probe_write()) return serving_member = view, true;
      const size_t running_count = std::ranges::count(views, view.store_id, &EtcdMemberView::store_id);
      may_be_electing |= 2 * running_count > view.members.size();
    }
    return !may_be_electing;
  };
  wait_until(is_decided, kElectionTimeout);
  return serving_member;
}

bool EtcdPeers::is_leader_reachable(const EtcdMemberView& member) {
  const std::optional<json> status = call_method(member, "maintenance/status");
  return status && std::ranges::any_of(member.members, [&](const json& entry) {
           return entry.at("id").dump() == status->value("leader", "") && fetch_view(get_member_index(entry));
         });
}

std::optional<InitialCluster> EtcdPeers::fetch_current_cluster() const {
  for (const EtcdMemberView& view : list_running_members()) {
    const json* const own = find_member(view.members, get_advertised_urls(config_, config_.index).peer);
    if (own != nullptr && !own->contains("clientURLs")) return make_initial_cluster(view.members);
  }
  return std::nullopt;
}

std::optional<InitialCluster> EtcdPeers::find_unused_registration(
    const std::optional<std::string>& bootstrap_token) {
  const std::string own_url = get_advertised_urls(config_, config_.index).peer;
  const std::vector<EtcdMemberView> views = list_running_members();
  for (const EtcdMemberView& view : views) {
    const json* const own = find_unstarted_member(view, views, own_url);
    if (own == nullptr) continue;
    // Only the members of a bootstrap have a name before their first start.
    if (own->contains("name") && bootstrap_token)
      return InitialCluster{make_initial_cluster(view.members).members, bootstrap_token};
    // Of two members, the other has every write, and no quorum without this one.
    // Of more, several interrupted joins may have left them without a quorum too.
    if (!own->contains("name") && (view.members.size() == 2 || is_etcd_join_pending(config_.data_directory)))
      return make_initial_cluster(view.members);
  }
  return std::nullopt;
}

std::optional<std::string> EtcdPeers::find_published_token(const std::string& prefix) const {
  const std::string own_url = get_advertised_urls(config_, config_.index).peer;
  const std::vector<EtcdMemberView> views = list_running_members();
  std::optional<std::string> least_token;
  for (const EtcdMemberView& view : views) {
    const json* const own = find_unstarted_member(view, views, own_url);
    const std::string name = own != nullptr ? own->value("name", "") : "";
    const size_t offset = name.find(prefix);
    if (offset == std::string::npos) continue;
    std::string token = name.substr(offset);
    const size_t running_count = std::ranges::count(views, view.store_id, &EtcdMemberView::store_id);
    if (2 * running_count > config_.member_urls.size()) return token;
    least_token = std::min(least_token.value_or(token), token);
  }
  return least_token;
}

std::optional<InitialCluster> EtcdPeers::replace_member(const EtcdMemberView& member) {
  const std::optional<json> list = call_method(member, "cluster/member/list");
  if (!list) return std::nullopt;
  std::optional<json> old_id;
  for (const json& entry : list->at("members")) {
    if (get_member_index(entry) == config_.index) old_id = entry.at("ID");
  }
  verify_own_url(config_);
  if (old_id && !call_method(member, "cluster/member/remove", {{"ID", *old_id}})) return std::nullopt;
  move_etcd_data_aside(config_.data_directory);
  if (!wait_until([&] { return claim_addition(member); }, kJoinTurnTimeout))
    spdlog::warn("another etcd member has not completed its join; member {} joins beside it", config_.index);
  set_etcd_join_pending(config_.data_directory, true);
  const std::string own_url = get_advertised_urls(config_, config_.index).peer;
  const auto added = call_method(member, "cluster/member/add", {{"peerURLs", json::array({own_url})}});
  if (!added) return std::nullopt;
  // etcd exits at its start if the first peer that it asks has not applied the addition yet.
  const auto lacks_new_id = [&](const EtcdMemberView& view) {
    const json* const own = find_member(view.members, own_url);
    return view.store_id == member.store_id &&
           (own == nullptr || own->at("id").dump() != added->at("member").value("ID", ""));
  };
  if (!wait_until([&] { return std::ranges::none_of(list_running_members(), lacks_new_id); },
                  kMembershipTimeout))
    spdlog::warn("a running etcd member does not list the new ID of member {} yet", config_.index);
  return make_initial_cluster(added->at("members"));
}

bool EtcdPeers::claim_addition(const EtcdMemberView& member) {
  const std::optional<json> list = call_method(member, "cluster/member/list");
  const auto has_started = [](const json& entry) { return entry.contains("name"); };
  if (!list || !std::ranges::all_of(list->at("members"), has_started)) return false;
  // The addition changes the members, so the claim needs no release.
  std::string key = "join";
  for (const json& entry : list->at("members")) key += "-" + entry.at("ID").get<std::string>();
  const std::optional<json> lease = call_method(member, "lease/grant", {{"TTL", kJoinTurnTimeout.count()}});
  if (!lease) return false;
  json request = make_swap_request(key, std::nullopt, std::to_string(config_.index));
  for (json& operation : request.at("success")) operation["request_put"]["lease"] = lease->at("ID");
  call_method(member, "kv/txn", request);
  const auto holder = get_client(member.index).read_value(key, Clock::now() + kMembershipTimeout);
  return holder && *holder == std::to_string(config_.index);
}

std::optional<json> EtcdPeers::call_method(const EtcdMemberView& member, const std::string& method,
                                           const json& request) {
  return get_client(member.index).call_method(method, request, Clock::now() + kMembershipTimeout);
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

InitialCluster EtcdPeers::make_initial_cluster(const json& members) const {
  InitialCluster cluster;
  for (const json& member : members) cluster.members.push_back(get_member_index(member));
  return cluster;
}

}  // namespace throng
