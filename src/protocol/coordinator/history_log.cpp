#include "protocol/coordinator/history_log.h"

#include <algorithm>

#include "storage/frame.h"

namespace throng {
namespace {

constexpr size_t kHolderCount = 3;
constexpr size_t kDurableHostCount = 2;
constexpr size_t kMaxMessageSize = 1 << 20;
constexpr Duration kStoreTimeout = std::chrono::seconds(60);

}  // namespace

HistoryLog::HistoryLog(const LeaderContext& context, RunId run, BatchList batches, Copies copies)
    : context_(context), run_(run), batches_(std::move(batches)), copies_(std::move(copies)) {
  update_holders();
}

void HistoryLog::append_batch(BatchKey key, ByteSpan payload, std::function<void()> callback) {
  THRONG_CHECK(!is_appending());
  batches_.add_batch(key, payload);
  append_callback_ = std::move(callback);
  acknowledged_hosts_.clear();
  for (auto& [node, holder] : holders_) {
    holder.backlog.push_back(batches_.get_size() - 1);
    send_backlog(node);
  }
}

void HistoryLog::update_holders() {
  // A node that restarted may have another disk.
  std::erase_if(copies_, [this](const auto& entry) {
    return context_.membership.find_member(entry.first)->incarnation != entry.second.incarnation;
  });
  const auto get_rank = [this](NodeId node) {
    return std::pair(!copies_.contains(node), mix_bits(run_ + node));
  };
  for (const Member* const member : context_.membership.replace_holders(holders_, kHolderCount, get_rank))
    add_holder(*member);
}

void HistoryLog::add_holder(const Member& member) {
  Copy& copy = copies_[member.id];
  copy.incarnation = member.incarnation;
  copy.has_batch.resize(batches_.get_size());
  Holder& holder = holders_.at(member.id);
  for (size_t index = 0; index < batches_.get_size(); ++index) {
    if (!copy.has_batch[index]) holder.backlog.push_back(index);
  }
  holder.scheduler = std::make_unique<Scheduler>(context_.environment);
  send_backlog(member.id);
}

void HistoryLog::confirm_batches(NodeId node, const wire::Inventory& inventory) {
  if (!copies_.contains(node)) return;
  const std::vector<bool> is_listed = batches_.mark_batches(inventory);
  std::vector<bool>& has_batch = copies_.at(node).has_batch;
  const auto holder = holders_.find(node);
  for (size_t index = 0; index < has_batch.size(); ++index) {
    if (!has_batch[index] || is_listed[index]) continue;
    has_batch[index] = false;
    if (holder != holders_.end()) holder->second.backlog.push_back(index);
  }
  if (holder != holders_.end()) send_backlog(node);
}

void HistoryLog::send_backlog(NodeId node) {
  Holder& holder = holders_.at(node);
  if (holder.in_transit_count != 0 || holder.backlog.empty()) return;
  Bytes frames;
  std::vector<size_t> indices;
  for (; !holder.backlog.empty() && frames.size() < kMaxMessageSize; holder.backlog.pop_back()) {
    indices.push_back(holder.backlog.back());
    const Generation generation = batches_.get_key(indices.back()).first;
    const MappedBytes payload = batches_.get_payload(indices.back());
    const Record record{{.kind = RecordKind::kHistory}, {payload.bytes.begin(), payload.bytes.end()}};
    append_bytes(frames,
                 encode_frame({run_, generation, 0, static_cast<Tick>(indices.back())}, {&record, 1}));
  }
  holder.in_transit_count = indices.size();
  wire::Envelope request;
  request.set_store_frames_run(run_);
  const Member& member = *context_.membership.find_member(node);
  context_.messenger.start_call(
      member.address, Channel::kBulk, std::move(request), share_bytes(std::move(frames)), kStoreTimeout,
      holder.scheduler->guard_callback([this, &member, session = holder.session,
                                        indices](const Reply& reply) {
        if (member.session != session) return;
        if (!reply.is_failed()) return acknowledge_batches(member.id, indices);
        context_.membership.quarantine_node(member.id, "it cannot store history: " + reply.response.error());
      }));
}

void HistoryLog::acknowledge_batches(NodeId node, const std::vector<size_t>& indices) {
  std::vector<bool>& has_batch = copies_.at(node).has_batch;
  has_batch.resize(batches_.get_size());
  for (const size_t index : indices) has_batch[index] = true;
  Holder& holder = holders_.at(node);
  holder.in_transit_count = 0;
  send_backlog(node);
  if (has_batch.back()) acknowledged_hosts_.insert(holder.host);
  if (is_appending() && acknowledged_hosts_.size() >= kDurableHostCount)
    std::exchange(append_callback_, {})();
}

uint64_t HistoryLog::count_under_replicated_batches() const {
  std::vector<size_t> missing_counts(kDurableHostCount, batches_.get_size());
  for (const auto& [node, holder] : holders_)
    missing_counts.push_back(holder.backlog.size() + holder.in_transit_count);
  std::ranges::sort(missing_counts);
  const size_t count = missing_counts[kDurableHostCount - 1];
  return count > 0 && is_appending() ? count - 1 : count;
}

std::optional<NodeId> HistoryLog::find_awaited_holder() const {
  for (const auto& [node, holder] : holders_) {
    if (!acknowledged_hosts_.contains(holder.host)) return node;
  }
  return std::nullopt;
}

}  // namespace throng
