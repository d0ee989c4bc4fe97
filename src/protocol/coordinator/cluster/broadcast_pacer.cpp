#include "protocol/coordinator/cluster/broadcast_pacer.h"

namespace throng {
namespace {

constexpr Duration kPacingInterval = std::chrono::milliseconds(10);
/// Examining so many members takes about as long as one call.
constexpr size_t kMembersPerCall = 8;

}  // namespace

void BroadcastPacer::submit_task(Priority priority, std::function<void()> task) {
  if (priority == Priority::kUrgent) return task();
  if (!has_timer_ && scheduler_.get_time() >= interval_end_time_) start_interval();
  if (!has_timer_ && interval_cost_ < kMaxIntervalCost) return run_task(task);
  queues_[priority == Priority::kHigh ? 0 : 1].push_back(std::move(task));
  if (!std::exchange(has_timer_, true)) start_timer();
}

void BroadcastPacer::start_interval() {
  interval_end_time_ = scheduler_.get_time() + kPacingInterval;
  interval_cost_ = 0;
}

void BroadcastPacer::run_task(const std::function<void()>& task) {
  const uint64_t call_count = messenger_.get_call_count();
  task();
  interval_cost_ +=
      1 + membership_.get_members().size() / kMembersPerCall + messenger_.get_call_count() - call_count;
}

void BroadcastPacer::start_timer() {
  // From now, so that a leader whose tasks take longer than an interval still has time for other work.
  scheduler_.start_timer(kPacingInterval, [this] { run_queued_tasks(); });
}

void BroadcastPacer::run_next_task() {
  if (queues_[0].empty() || queues_[1].empty()) cost_difference_ = 0;
  const bool is_high = !queues_[0].empty() && cost_difference_ <= 0;
  auto& queue = queues_[is_high ? 0 : 1];
  const std::function<void()> task = std::move(queue.front());
  queue.pop_front();
  const uint64_t previous_cost = interval_cost_;
  run_task(task);
  cost_difference_ += (is_high ? 1 : -1) * static_cast<int64_t>(interval_cost_ - previous_cost);
}

void BroadcastPacer::run_queued_tasks() {
  start_interval();
  while (has_queued_tasks() && interval_cost_ < kMaxIntervalCost) run_next_task();
  has_timer_ = has_queued_tasks();
  if (has_timer_) start_timer();
}

}  // namespace throng
