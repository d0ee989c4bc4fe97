#include "protocol/coordinator/archive/history_log.h"

#include <algorithm>

namespace throng {
namespace {

constexpr size_t kDurableCopyCount = 2;
constexpr size_t kMaxMessageSize = 1 << 20;
/// After it, a new holder gets all batches.
constexpr Duration kBatchListTimeout = std::chrono::seconds(10);
constexpr Duration kStoreTimeout = std::chrono::seconds(60);

}  // namespace

HistoryLog::HistoryLog(Environment& environment, NodeClient& node_client, RunId run, uint64_t tag,
                       BatchList batches, Copies copies)
    : environment_(environment),
      node_client_(node_client),
      run_(run),
      tag_(tag),
      batches_(std::move(batches)),
      copies_(std::move(copies)),
      scheduler_(environment) {
  update_holders();
}

void HistoryLog::append_batch(BatchKey key, ByteSpan payload, std::function<void()> callback) {
  THRONG_CHECK(!is_appending());
  batches_.add_batch(key, payload);
  append_callback_ = std::move(callback);
  acknowledgements_.clear();
  for (const auto& [node, holder] : holders_) send_backlog(node);
}

void HistoryLog::update_holders() {
  // A node that restarted may have another disk.
  std::erase_if(copies_, [this](const auto& entry) {
    return node_client_.get_membership().find_member(entry.first)->incarnation != entry.second.incarnation;
  });
  const auto get_rank = [this](NodeId node) {
    return std::pair(!copies_.contains(node), mix_bits(run_ + node));
  };
  for (const Member* const member : replace_holders(node_client_.get_membership(), holders_, get_rank))
    add_holder(*member);
  // With one zone left, the hosts that have acknowledged may suffice.
  if (is_appending()) scheduler_.defer_call([this] { finish_append_if_durable(); });
}

void HistoryLog::add_holder(const Member& member) {
  const bool is_known = copies_.contains(member.id);
  copies_[member.id].incarnation = member.incarnation;
  holders_.at(member.id).scheduler = std::make_unique<Scheduler>(environment_);
  if (!is_known && get_durable_batch_count() > 0) list_stored_batches(member);
  send_backlog(member.id);
}

void HistoryLog::list_stored_batches(const Member& member) {
  Holder& holder = holders_.at(member.id);
  holder.is_storing = true;
  BatchSet keys = batches_.get_keys();
  // A commit waits for this batch's acknowledgement.
  if (is_appending()) keys.subtract(boost::icl::last(batches_.get_keys()));
  wire::Envelope request;
  request.mutable_inventory_request()->set_history_run(run_);
  request.mutable_inventory_request()->set_history_tag(tag_);
  node_client_.start_call(
      member.id, Channel::kControl, std::move(request), nullptr, kBatchListTimeout,
      holder.scheduler->guard_callback([this, &member, &holder, keys](const Reply& reply) {
        if (member.session != holder.session) return;
        holder.is_storing = false;
        if (const auto inventory = parse_reply<wire::Inventory>(reply))
          copies_.at(member.id).keys += keys & parse_own_batches(*inventory);
        send_backlog(member.id);
      }));
}

void HistoryLog::confirm_batches(NodeId node, const wire::Inventory& inventory) {
  if (!copies_.contains(node)) return;
  copies_.at(node).keys &= parse_own_batches(inventory);
  if (holders_.contains(node)) send_backlog(node);
}

void HistoryLog::send_backlog(NodeId node) {
  Holder& holder = holders_.at(node);
  if (holder.is_storing) return;
  Bytes frames;
  BatchSet keys;
  for (BatchSet backlog = get_backlog(node); !backlog.empty() && frames.size() < kMaxMessageSize;) {
    const BatchKey key = boost::icl::last(backlog);
    backlog.subtract(key);
    keys.add(key);
    append_bytes(frames,
                 encode_history_frame(run_, batches_.get_payload(batches_.get_index(key)).bytes, tag_));
  }
  if (keys.empty()) return;
  holder.is_storing = true;
  wire::Envelope request;
  request.set_store_frames_run(run_);
  const Member& member = *node_client_.get_membership().find_member(node);
  node_client_.start_call(
      member.id, Channel::kBulk, std::move(request), share_bytes(std::move(frames)), kStoreTimeout,
      holder.scheduler->guard_callback([this, &member, session = holder.session, keys](const Reply& reply) {
        if (member.session != session) return;
        if (!reply.is_failed()) return acknowledge_batches(member.id, keys);
        node_client_.edit_membership().quarantine_node(
            {member.id, "it cannot store history: " + reply.response.error()});
      }));
}

void HistoryLog::acknowledge_batches(NodeId node, const BatchSet& keys) {
  const BatchSet& stored_keys = copies_.at(node).keys += keys;
  Holder& holder = holders_.at(node);
  holder.is_storing = false;
  send_backlog(node);
  if (boost::icl::contains(stored_keys, boost::icl::last(batches_.get_keys())))
    acknowledgements_[node] = holder;
  finish_append_if_durable();
}

void HistoryLog::finish_append_if_durable() {
  std::vector<HolderSite> copies;
  for (const auto& [node, site] : acknowledgements_)
    copies.push_back(holders_.contains(node) ? holders_.at(node) : site);
  if (is_appending() && are_copies_separated(copies)) std::exchange(append_callback_, {})();
}

uint64_t HistoryLog::count_under_replicated_batches() const {
  std::map<std::string_view, std::set<size_t>> counts_by_domain;
  for (const auto& [node, holder] : holders_)
    counts_by_domain[holder.domain].insert(boost::icl::length(get_backlog(node)));
  std::vector<size_t> missing_counts(kDurableCopyCount, batches_.get_size());
  for (const auto& [domain, counts] : counts_by_domain) missing_counts.push_back(*counts.begin());
  std::ranges::sort(missing_counts);
  const size_t count = missing_counts[kDurableCopyCount - 1];
  return count > 0 && is_appending() ? count - 1 : count;
}

bool HistoryLog::is_handed_over(size_t batch_count) const {
  return do_staying_holders_have_copies(node_client_.get_membership(), holders_, [&](NodeId node) {
    const BatchSet backlog = get_backlog(node);
    return backlog.empty() || batches_.get_index(boost::icl::first(backlog)) >= batch_count;
  });
}

std::optional<NodeId> HistoryLog::find_awaited_holder() const {
  for (const auto& [node, holder] : holders_) {
    const auto is_same_domain = [&](const auto& entry) { return entry.second.domain == holder.domain; };
    if (std::ranges::none_of(acknowledgements_, is_same_domain)) return node;
  }
  return std::nullopt;
}

}  // namespace throng
