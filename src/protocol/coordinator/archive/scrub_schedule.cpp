#include "protocol/coordinator/archive/scrub_schedule.h"

namespace throng {
namespace {

/// The first scrub comes early, so that changes of leader do not keep postponing it.
constexpr int kRetriesPerInterval = 24;
/// A scrub takes as long as the node's records need; the end of the node's session interrupts it.
constexpr Duration kScrubTimeout = std::chrono::days(365);
constexpr Duration kInitialRetryDelay = std::chrono::seconds(1);

}  // namespace

ScrubSchedule::ScrubSchedule(Environment& environment, const NodeClient& node_client,
                             const RunTable& run_table, Duration interval, wire::ScrubRequest request,
                             ResultHandler handler, BroadcastAdmission admit_broadcast)
    : node_client_(node_client),
      run_table_(run_table),
      interval_(interval),
      request_(std::move(request)),
      handler_(std::move(handler)),
      admit_broadcast_(std::move(admit_broadcast)),
      retry_delay_(interval / kRetriesPerInterval),
      scheduler_(environment) {
  schedule_due_scrubs();
}

void ScrubSchedule::schedule_due_scrubs() {
  scheduler_.start_timer(
      retry_delay_, [this] { admit_broadcast_(scheduler_.guard_callback([this] { start_due_scrubs(); })); });
}

void ScrubSchedule::start_initial_scrubs(bool is_empty, const std::function<void()>& request_audit) {
  wire::Envelope envelope;
  *envelope.mutable_scrub_request() = request_;
  envelope.mutable_scrub_request()->set_is_initial(true);
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    if (!member.can_serve_reads() ||
        std::exchange(scrubbed_incarnations_[id], member.incarnation) == member.incarnation || is_empty)
      continue;
    scrubbing_nodes_.insert(id);
    const auto accept_reply = [this, node = id, request_audit](const Reply& reply) {
      if (const auto inventory = parse_reply<wire::Inventory>(reply)) {
        scrubbing_nodes_.extract(node);
        request_audit();
        if (reply.response.damaged_record_count() > 0) handler_(node, true, *inventory);
        return;
      }
      scrubbed_incarnations_.erase(node);
      failed_nodes_.push_back(node);
      if (failed_nodes_.size() > 1) return;
      scheduler_.start_timer(kInitialRetryDelay, [this, request_audit] {
        admit_broadcast_(
            scheduler_.guard_callback([this, request_audit] { retry_initial_scrubs(request_audit); }));
      });
    };
    node_client_.start_call(id, Channel::kControl, envelope, nullptr, kScrubTimeout,
                            scheduler_.guard_callback(accept_reply));
  }
}

void ScrubSchedule::retry_initial_scrubs(const std::function<void()>& request_audit) {
  for (const NodeId node : std::exchange(failed_nodes_, {})) scrubbing_nodes_.extract(node);
  start_initial_scrubs(false, request_audit);
}

void ScrubSchedule::start_due_scrubs() {
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    if (member.can_serve_reads() && due_times_[id] <= scheduler_.get_time()) start_scrub(member);
  }
  schedule_due_scrubs();
}

void ScrubSchedule::start_scrub(const Member& member) {
  due_times_[member.id] = Time::max();
  ++pending_count_;
  wire::Envelope envelope;
  envelope.mutable_scrub_request()->set_history_tag(request_.history_tag());
  for (const RunId run : request_.runs()) {
    // An ancestor that is still listed has its own schedule.
    const wire::RunEntry* const entry = run_table_.find_entry(run);
    if (run == request_.runs(0) || entry == nullptr || entry->is_deleted())
      envelope.mutable_scrub_request()->add_runs(run);
  }
  node_client_.start_call(
      member.id, Channel::kControl, std::move(envelope), nullptr, kScrubTimeout,
      scheduler_.guard_callback([this, node = member.id](const Reply& reply) {
        const std::optional<wire::Inventory> inventory = parse_reply<wire::Inventory>(reply);
        due_times_[node] = scheduler_.get_time() + (inventory ? interval_ : Duration());
        const bool needs_audit = --pending_count_ == 0 || reply.response.damaged_record_count() > 0;
        if (inventory) handler_(node, needs_audit, *inventory);
      }));
}

}  // namespace throng
