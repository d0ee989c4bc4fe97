#include "protocol/coordinator/archive/manifest_replicator.h"

#include <algorithm>

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStoreManifestTimeout = 2min;
constexpr Duration kHolderRetryDelay = 2s;
/// Each search for a file asks all nodes.
constexpr Duration kSearchInterval = 5s;
constexpr size_t kProvisionalHostCount = 3;

}  // namespace

ManifestReplicator::ManifestReplicator(Environment& environment, const NodeClient& node_client,
                                       wire::Manifest manifest,
                                       std::function<void(const wire::StoreManifestResponse&)> handle_answer)
    : environment_(environment),
      node_client_(node_client),
      manifest_(std::move(manifest)),
      handle_answer_(std::move(handle_answer)),
      seed_(compute_checksum(view_as_bytes(manifest_.entry().world_hash()))),
      scheduler_(environment) {}

void ManifestReplicator::set_manifest(wire::Manifest manifest) {
  const bool has_same_files = manifest.entry().catalog_hash() == manifest_.entry().catalog_hash();
  manifest_ = std::move(manifest);
  for (auto& [node, holder] : holders_) {
    holder.is_confirmed &= has_same_files;
    holder.is_updating = true;
    send_request(node);
  }
}

void ManifestReplicator::update_holders() {
  const auto get_rank = [this](NodeId node) { return mix_bits(seed_ + node); };
  for (const Member* const member : replace_holders(node_client_.get_membership(), holders_, get_rank))
    send_request(member->id);
  // Only the first release stored no submission time.
  if (holders_.empty() && manifest_.spec().submit_unix_time_us() == 0) send_provisional_copies();
}

void ManifestReplicator::send_provisional_copies() {
  const Membership& membership = node_client_.get_membership();
  std::set<std::string> hosts;
  for (const NodeId node : provisional_nodes_) hosts.insert(membership.find_member(node)->host);
  for (const auto& [id, member] : membership.get_members()) {
    if (hosts.size() >= kProvisionalHostCount) return;
    if (!member.can_compute() || member.is_draining || hosts.contains(member.host)) continue;
    if (const auto entry = provisional_sessions_.find(id);
        entry != provisional_sessions_.end() && entry->second == member.session)
      continue;
    provisional_sessions_[id] = member.session;
    provisional_nodes_.insert(id);
    hosts.insert(member.host);
    wire::Envelope envelope;
    *envelope.mutable_store_manifest_request()->mutable_manifest() = manifest_;
    envelope.mutable_store_manifest_request()->set_omits_files(true);
    node_client_.start_call(id, Channel::kControl, std::move(envelope), nullptr, kStoreManifestTimeout,
                            scheduler_.guard_callback([this, node = id](const Reply& reply) {
                              if (!reply.is_failed()) return;
                              provisional_nodes_.erase(node);
                              scheduler_.start_timer(kHolderRetryDelay, [this] { update_holders(); });
                            }));
  }
}

void ManifestReplicator::scrub_copies(NodeId node) {
  if (holders_.contains(node)) send_request(node, true);
}

void ManifestReplicator::repeat_requests() {
  for (const auto& [node, holder] : holders_) {
    if (holder.is_lacking_files) send_request(node);
  }
}

void ManifestReplicator::send_request(NodeId node, bool is_scrub) {
  Holder& holder = holders_.at(node);
  holder.is_lacking_files = false;
  holder.scheduler = std::make_unique<Scheduler>(environment_);
  wire::Envelope envelope;
  wire::StoreManifestRequest& request = *envelope.mutable_store_manifest_request();
  *request.mutable_manifest() = manifest_;
  request.set_is_scrub(is_scrub);
  request.add_sources(node_client_.get_own_address());
  for (Address& source : node_client_.list_file_sources()) request.add_sources(std::move(source));
  if (!manifest_.spec().world_source().empty()) request.add_sources(manifest_.spec().world_source());
  node_client_.start_call(
      node, Channel::kControl, std::move(envelope), nullptr, kStoreManifestTimeout,
      holder.scheduler->guard_callback([this, node](const Reply& reply) { accept_reply(node, reply); }));
}

void ManifestReplicator::accept_reply(NodeId node, const Reply& reply) {
  const auto answer = parse_reply<wire::StoreManifestResponse>(reply);
  if (!answer) {
    holders_.erase(node);
    ++seed_;
    return scheduler_.start_timer(kHolderRetryDelay, [this] { update_holders(); });
  }
  Holder& holder = holders_.at(node);
  holder.is_updating = false;
  holder.is_lacking_files = !answer->missing_hashes().empty();
  holder.is_confirmed = !holder.is_lacking_files && !answer->is_deleted();
  if (!holder.is_confirmed)
    holder.scheduler->start_timer(kSearchInterval, [this, node] { send_request(node); });
  handle_answer_(*answer);
}

bool ManifestReplicator::is_updating() const {
  return std::ranges::any_of(holders_, [](const auto& entry) { return entry.second.is_updating; });
}

bool ManifestReplicator::is_handed_over() const {
  return do_staying_holders_have_copies(node_client_.get_membership(), holders_,
                                        [this](NodeId node) { return holders_.at(node).is_confirmed; });
}

bool ManifestReplicator::is_replicated() const {
  std::vector<HolderSite> copies;
  for (const auto& [node, holder] : holders_) {
    if (holder.is_confirmed) copies.push_back(holder);
  }
  return are_copies_separated(copies);
}

}  // namespace throng
