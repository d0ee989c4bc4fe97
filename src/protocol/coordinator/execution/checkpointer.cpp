#include "protocol/coordinator/execution/checkpointer.h"

#include <algorithm>

#include "protocol/coordinator/cluster/target_chooser.h"
#include "storage/chain.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// It doubles with each attempt, for large regions on slow disks.
constexpr Duration kFirstAttemptDuration = 1s;
constexpr int kMaxDoublingCount = 5;
/// From this attempt on, the links to the targets are probed, because no tick may use them.
constexpr int kLateAttempt = 2;
/// This fraction of the rollback limit is reserved for the ticks before a generation's first checkpoint,
/// which rely on the previous generation's last.
constexpr Tick kStartAllowanceDivisor = 15;

}  // namespace

Checkpointer::Checkpointer(Environment& environment, NodeClient& node_client, RunArchive& archive,
                           Tick first_tick, Tick max_rollback_tick_count,
                           std::function<void()> handle_completion)
    : environment_(environment),
      node_client_(node_client),
      archive_(archive),
      first_tick_(first_tick),
      max_rollback_tick_count_(max_rollback_tick_count),
      handle_completion_(std::move(handle_completion)),
      start_time_(environment.get_time()) {
  if (first_tick == 0) completed_tick_ = 0;
}

void Checkpointer::record_grant(Tick horizon) {
  grants_.emplace_back(horizon, environment_.get_time());
}

Duration Checkpointer::get_checkpoint_age() const {
  return grants_.empty() ? Duration() : environment_.get_time() - grants_.front().second;
}

bool Checkpointer::can_commit_tick(Tick tick) const {
  const Tick allowance = max_rollback_tick_count_ / kStartAllowanceDivisor;
  if (!completed_tick_) return tick < first_tick_ + allowance;
  const Tick max_count = max_rollback_tick_count_ - allowance;
  const Tick retention_interval = archive_.get_committer().get_retention().interval_ticks;
  return tick <= *completed_tick_ + std::max(max_count, retention_interval) ||
         get_checkpoint_age() <= get_max_rollback_time(max_count);
}

void Checkpointer::start_checkpoint_if_due(Tick tick) {
  if (scheduler_) return;
  // Only retained ticks outlast thinning, and a refill starts after the end of a block. A generation's first
  // tick is cheap to copy, because it has no deltas.
  const Tick retention_interval = archive_.get_committer().get_retention().interval_ticks;
  const Tick step = retention_interval != 0 ? retention_interval : kRefillBlockTickCount;
  pending_tick_ = completed_tick_ ? tick - tick % step : first_tick_;
  if (std::exchange(is_abandoned_, false)) {
    pending_tick_ = tick;
  } else if (completed_tick_) {
    // The age includes the latency of a commit, which may be seconds.
    const Duration max_time = get_max_rollback_time(max_rollback_tick_count_);
    const bool has_time_passed =
        environment_.get_time() - start_time_ >= max_time / 2 || get_checkpoint_age() >= max_time * 2 / 3;
    const bool is_due =
        *completed_tick_ % step != 0 ||
        (has_time_passed && pending_tick_ + step > *completed_tick_ + max_rollback_tick_count_ / 2);
    if (pending_tick_ <= *completed_tick_ || !is_due) return;
  }
  start_time_ = environment_.get_time();
  const History& history = archive_.get_history();
  const Generation generation = history.get_generation(pending_tick_);
  for (const RegionPlacement& region : history.get_layout(pending_tick_).regions)
    append_span(pending_spans_[{region.owner, region.replica}],
                {generation, region.key, pending_tick_, pending_tick_});
  scheduler_ = std::make_unique<Scheduler>(environment_);
  start_attempt(0);
}

void Checkpointer::start_attempt(int attempt) {
  // Holders that have left the run end no generation when they fail.
  is_abandoned_ = attempt > 0 && std::ranges::any_of(pending_spans_, [this](const auto& entry) {
                    return std::ranges::none_of(entry.first, [this](NodeId node) {
                      return node_client_.get_membership().find_member(node)->can_serve_reads();
                    });
                  });
  if (is_abandoned_) {
    pending_spans_.clear();
    return scheduler_.reset();
  }
  scheduler_->start_timer(kFirstAttemptDuration * (1 << std::min(attempt, kMaxDoublingCount)),
                          [this, attempt] { start_attempt(attempt + 1); });
  const TargetChooser chooser(node_client_.get_membership().list_placement_nodes());
  if (attempt == 0) pending_targets_.clear();
  for (const auto& [holders, spans] : pending_spans_) {
    request_copies(holders, holders.at(attempt % 2),
                   chooser.choose_targets(holders, environment_.generate_random(), pending_targets_[holders]),
                   attempt >= kLateAttempt);
  }
}

void Checkpointer::request_copies(const Holders& holders, NodeId source, std::span<const NodeId> targets,
                                  bool is_late) {
  const auto barrier = std::make_shared<CompletionBarrier>([this, holders] { finish_holders(holders); });
  wire::Envelope envelope;
  wire::CopyRequest& request = *envelope.mutable_copy_request();
  request.add_lineage(archive_.get_run());
  *request.mutable_spans() = pending_spans_.at(holders);
  for (const NodeId target : targets) {
    if (is_late) node_client_.edit_membership().verify_link({source, target});
    request.set_target(node_client_.get_address(target));
    request.set_target_node(target);
    pending_targets_[holders].insert(target);
    barrier->add_operation();
    node_client_.start_call(source, Channel::kBulk, envelope, nullptr, timing::kCopyTimeout,
                            scheduler_->guard_callback([this, barrier, holders, target](const Reply& reply) {
                              // Repair then takes the omitted records from the other holder, or finds them
                              // lost.
                              if (reply.response.damaged_record_count() > 0)
                                archive_.get_repairer().report_checkpoint_damage();
                              if (reply.is_failed()) return;
                              pending_targets_[holders].erase(target);
                              barrier->finish_operation();
                            }));
  }
  scheduler_->defer_call([barrier] { barrier->finish_operation(); });
}

void Checkpointer::finish_holders(const Holders& holders) {
  pending_spans_.erase(holders);
  if (!pending_spans_.empty()) return;
  scheduler_.reset();
  completed_tick_ = pending_tick_;
  while (!grants_.empty() && grants_.front().first <= pending_tick_) grants_.pop_front();
  archive_.set_checkpoint_tick(pending_tick_);
  handle_completion_();
}

}  // namespace throng
