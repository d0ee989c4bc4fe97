#include "partition/round_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "partition/placement.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

// Times are in the unit of StepWork::get_cost. journal/rounds.md has the measurements of these constants.

/// Of each node: the time of a tick without entities, and the work of an exchange, which its threads share.
constexpr double kTickCost = 150'000;
constexpr double kExchangeCost = 600'000;
/// An exchange waits for the slowest of several messages, each of which also waits for two event loops.
constexpr double kMinRoundTripsPerExchange = 0.5;
constexpr double kMaxRoundTripsPerExchange = 3;
/// Until it is measured, the remaining wait per tick falls with this power of the round length: pauses of
/// different nodes overlap more in a longer round.
constexpr double kPauseOverlapPower = 0.4;
/// The weight of that assumption, in measurements.
constexpr double kAssumedPowerWeight = 0.25;
/// The slowest thread's work over the mean.
constexpr double kUsualImbalance = 1.3;
/// Up to this fraction of the step time, nodes may wait because their speeds vary. A longer round must pay
/// even if that wait grows with its halo.
constexpr double kMaxVariationRatio = 0.4;
/// A range has at least this much work, relative to the time that a tick takes without it.
constexpr double kMinWorkRatio = 0.25;
/// The least predicted gains of another round, and of a change to or from a single owner.
constexpr double kMinRoundGainRatio = 1.05;
constexpr double kMinGainRatio = 1.1;
/// The least change of another owner count.
constexpr double kMinOwnerChangeRatio = 1.3;
constexpr double kMaxOwnerCount = 1e6;
/// The workers' wall time over their processor time, at which a shared machine starts and ceases to be
/// oversubscribed.
constexpr double kMinOversubscribedTimeRatio = 1.4;
constexpr double kMaxUnsharedTimeRatio = 1.15;

constexpr std::chrono::microseconds kFirstRevisionDelay = 300ms;
constexpr std::chrono::microseconds kRevisionInterval = 1s;
/// The wait is the mean of about this many revisions. A round changes only after the smaller count.
constexpr int kMaxWaitSampleCount = 6;
constexpr int kMinWaitSampleCount = 2;
constexpr int kMaxPowerSampleCount = 3;
constexpr int kMaxRoundBackoffCount = 4;
constexpr std::chrono::microseconds kReportInterval = 100ms;
constexpr std::array<Tick, 6> kReportTickCounts = {kMinReportIntervalTicks, 10, 20, 50, 100, 200};

double count_nanoseconds(std::chrono::nanoseconds duration) {
  return static_cast<double>(duration.count());
}

double compute_mean_thread_count(const NodeTable& nodes) {
  return static_cast<double>(nodes.get_thread_count()) / static_cast<double>(nodes.get_nodes().size());
}

}  // namespace

RoundPlanner::RoundPlanner(Options options) : options_(options) {
  intervals_.round_ticks = std::max<Tick>(options.round_ticks, 1);
  intervals_.report_ticks = std::max(intervals_.report_ticks, intervals_.round_ticks);
}

void RoundPlanner::add_report(const LoadReport& report) {
  if (report.tick < first_valid_tick_.value_or(0) || report.round_ticks != intervals_.round_ticks) return;
  totals_.busy_time_ns += 1000 * static_cast<double>(report.busy_time_us);
  totals_.completed_cost += static_cast<double>(report.completed_cost);
  totals_.shared_cpu_time_ns +=
      1000 *
      static_cast<double>(report.shared_cpu_time_us > 0 ? report.shared_cpu_time_us : report.busy_time_us);
  totals_.tick_count += report.interval_ticks;
}

void RoundPlanner::start_generation() {
  totals_ = {};
  first_valid_tick_.reset();
}

void RoundPlanner::measure_tick(const RunTiming& timing, const WorkEstimate& work) {
  const double round_ticks = intervals_.round_ticks;
  const double exchange_cost = work.owner_count > 1 ? kExchangeCost / thread_count_ / round_ticks : 0;
  // The event loop does half of an exchange's work, which the busy time omits.
  ns_per_cost_ = std::max(totals_.busy_time_ns, 1.0) / (totals_.completed_cost / thread_count_ +
                                                        totals_.tick_count * (kTickCost + exchange_cost / 2));
  round_trip_ns_ = count_nanoseconds(timing.round_trip_time);
  is_oversubscribed_ =
      totals_.busy_time_ns >
      (is_oversubscribed_ ? kMaxUnsharedTimeRatio : kMinOversubscribedTimeRatio) * totals_.shared_cpu_time_ns;
  if (work.owner_count <= 1) {
    wait_sample_count_ = 0;
    previous_wait_.reset();
    return;
  }
  double wait_ns = std::max(
      count_nanoseconds(timing.tick_duration) - ns_per_cost_ * (kTickCost + exchange_cost + work.step_time),
      kMinRoundTripsPerExchange * round_trip_ns_ / round_ticks);
  // The first ticks of a run also wait for connections, routes and the horizon.
  if (timing.is_paced || revision_count_ == 0)
    wait_ns = std::min(wait_ns, kMaxRoundTripsPerExchange * round_trip_ns_ / round_ticks);
  wait_sample_count_ = std::min(wait_sample_count_ + 1, kMaxWaitSampleCount);
  wait_ns_ = std::lerp(wait_ns_, wait_ns, 1.0 / wait_sample_count_);
  if (!previous_wait_ || wait_sample_count_ < kMinWaitSampleCount) return;
  const auto [shorter, longer] = std::minmax({*previous_wait_, {intervals_.round_ticks, wait_ns_}});
  previous_wait_.reset();
  if (power_count_ == kMaxPowerSampleCount) power_sum_ -= power_sum_ / power_count_--;
  const double wait_ratio = std::max(shorter.second, 1.0) / std::max(longer.second, 1.0);
  power_sum_ += std::clamp(std::log(wait_ratio) / std::log(1.0 * longer.first / shorter.first), 0.0, 1.0);
  ++power_count_;
}

double RoundPlanner::estimate_wait(Tick round_ticks) const {
  const double max_latency_ns = kMaxRoundTripsPerExchange * round_trip_ns_;
  if (wait_sample_count_ == 0) return max_latency_ns / round_ticks / ns_per_cost_;
  const double latency_fraction =
      std::min(max_latency_ns / intervals_.round_ticks / std::max(wait_ns_, 1.0), 1.0);
  const double power =
      (kAssumedPowerWeight * std::lerp(kPauseOverlapPower, 1.0, latency_fraction) + power_sum_) /
      (kAssumedPowerWeight + power_count_);
  return wait_ns_ * std::pow(1.0 * intervals_.round_ticks / round_ticks, power) / ns_per_cost_;
}

double RoundPlanner::estimate_overhead(Tick round_ticks, bool has_all_waits) const {
  double max_wait = kMaxRoundTripsPerExchange * round_trip_ns_ / round_ticks / ns_per_cost_;
  if (has_all_waits) max_wait = is_oversubscribed_ ? 0 : HUGE_VAL;
  return kTickCost + kExchangeCost / thread_count_ / round_ticks +
         std::min(estimate_wait(round_ticks), max_wait);
}

uint32_t RoundPlanner::count_owners(Tick round_ticks, const WorkEstimate& work) const {
  const double min_cost = kMinWorkRatio * estimate_overhead(round_ticks, false) * thread_count_;
  return static_cast<uint32_t>(
      std::clamp(options_.is_partition_fine ? HUGE_VAL : work.own_cost / min_cost, 2.0, kMaxOwnerCount));
}

double RoundPlanner::estimate_tick(Tick round_ticks, const WorkEstimate& work) const {
  if (options_.is_partition_fine && round_ticks > 1 && work.foreign_ratio > kPlannedForeignRatio)
    return HUGE_VAL;
  return estimate_overhead(round_ticks) + work.step_time;
}

void RoundPlanner::choose_first_round(const NodeTable& nodes, const RunTiming& timing,
                                      const WorkEstimator& estimate_work) {
  if (options_.round_ticks != 0 || options_.is_partition_fine || timing.round_trip_time == 0us ||
      revision_count_ > 0)
    return;
  thread_count_ = compute_mean_thread_count(nodes);
  round_trip_ns_ = count_nanoseconds(timing.round_trip_time);
  double best_time = HUGE_VAL;
  for (const Tick round_ticks : kRoundTickCounts) {
    const WorkEstimate work = estimate_work(round_ticks, max_owner_count_);
    const double time = estimate_tick(round_ticks, work);
    if (kMinRoundGainRatio * time >= best_time) break;
    best_time = time;
    intervals_ = {round_ticks, std::max(round_ticks, kMinReportIntervalTicks)};
    if (kMinRoundGainRatio * (kTickCost + work.step_time) >= time) break;
  }
}

WorkEstimate RoundPlanner::revise_round(const WorkEstimate& work, const WorkEstimator& estimate_work) {
  const Tick current_ticks = intervals_.round_ticks;
  // A single owner measures no wait. It needs the round with which further owners would compete.
  if (options_.round_ticks != 0 || (work.owner_count > 1 && wait_sample_count_ < kMinWaitSampleCount))
    return work;
  const auto current = std::ranges::find(kRoundTickCounts, current_ticks);
  std::optional<WorkEstimate> current_work;
  for (const auto other : {std::min(current + 1, kRoundTickCounts.end() - 1),
                           std::max(current, kRoundTickCounts.begin() + 1) - 1}) {
    const Tick round_ticks = *other;
    RoundStep& step = steps_[std::min(round_ticks, current_ticks)];
    if (other == current || revision_count_ < step.next_revision) continue;
    // A shorter round saves at most the borders and the idle nodes, and a longer one saves no work.
    const double min_step_time = other > current ? work.step_time : work.min_step_time;
    if (kMinRoundGainRatio * (estimate_overhead(round_ticks) + min_step_time) >=
        estimate_tick(current_ticks, work))
      continue;
    step.next_revision = revision_count_ + (2U << step.backoff_count);
    step.backoff_count = std::min(step.backoff_count + 1, kMaxRoundBackoffCount);
    if (!current_work) current_work = estimate_work(current_ticks, count_owners(current_ticks, work));
    const WorkEstimate other_work = estimate_work(round_ticks, count_owners(round_ticks, work));
    double time = estimate_tick(round_ticks, other_work);
    if (other > current && wait_sample_count_ > 0) {
      const double wait = estimate_wait(current_ticks);
      time += std::min(wait, kMaxVariationRatio * work.step_time) *
              (other_work.step_time / work.step_time - estimate_wait(round_ticks) / std::max(wait, 1.0));
    }
    if (kMinRoundGainRatio * time >=
        std::min(estimate_tick(current_ticks, *current_work), estimate_tick(current_ticks, work)))
      continue;
    if (wait_sample_count_ > 0) previous_wait_ = {current_ticks, wait_ns_};
    wait_sample_count_ = 0;
    intervals_.round_ticks = round_ticks;
    return other_work;
  }
  return work;
}

void RoundPlanner::revise_owner_count(uint32_t node_count, const WorkEstimate& work) {
  const uint32_t count = count_owners(intervals_.round_ticks, work);
  const double previous_count = max_owner_count_;
  // The steps of the other choice follow from the current ones in proportion to the owners. A greater
  // imbalance than the usual one ends with the next map.
  const double step_time = work.owner_count == 1
                               ? kUsualImbalance * work.step_time / std::min(count, node_count)
                               : std::min(work.step_time, kUsualImbalance * work.balanced_step_time);
  const double single_gain = (estimate_overhead(intervals_.round_ticks, false) + step_time) /
                             (kTickCost + kUsualImbalance * work.own_cost / thread_count_);
  if (!options_.is_partition_fine &&
      single_gain > (previous_count == 1 ? 1 / kMinGainRatio : kMinGainRatio)) {
    max_owner_count_ = 1;
  } else if (count > kMinOwnerChangeRatio * previous_count || kMinOwnerChangeRatio * count < previous_count) {
    max_owner_count_ = kMinOwnerChangeRatio * count < node_count ? count : std::max(count, node_count);
  }
  useful_node_count_ = static_cast<uint32_t>(
      std::min<double>(max_owner_count_, std::max(2.0, std::ceil(work.max_owner_count))));
}

void RoundPlanner::update_report_interval(const RunTiming& timing) {
  const auto is_long_enough = [&](Tick tick_count) {
    return tick_count >= intervals_.round_ticks && tick_count * timing.tick_duration >= kReportInterval;
  };
  const auto found = std::ranges::find_if(kReportTickCounts, is_long_enough);
  const Tick tick_count = found != kReportTickCounts.end() ? *found : kReportTickCounts.back();
  const auto [low, high] = std::minmax(tick_count, intervals_.report_ticks);
  if (high > 3 * low || intervals_.report_ticks < intervals_.round_ticks ||
      2 * intervals_.report_ticks * timing.tick_duration < kReportInterval)
    intervals_.report_ticks = tick_count;
}

bool RoundPlanner::update_choices(const NodeTable& nodes, Tick tick, Tick delay_ticks,
                                  const RunTiming& timing, const WorkEstimate& work,
                                  const WorkEstimator& estimate_work) {
  // A recovery starts at any tick.
  if (!first_valid_tick_) first_valid_tick_ = tick;
  if (tick < *first_valid_tick_ || totals_.tick_count == 0 ||
      (tick - *first_valid_tick_) * timing.tick_duration <
          (revision_count_ == 0 ? kFirstRevisionDelay : kRevisionInterval))
    return false;
  thread_count_ = compute_mean_thread_count(nodes);
  measure_tick(timing, work);
  const auto node_count = static_cast<uint32_t>(nodes.get_nodes().size());
  const Tick previous_round_ticks = intervals_.round_ticks;
  const uint32_t previous_count = std::min(max_owner_count_, node_count);
  revise_owner_count(node_count, revise_round(work, estimate_work));
  update_report_interval(timing);
  const bool has_changed = intervals_.round_ticks != previous_round_ticks ||
                           std::min(max_owner_count_, node_count) != previous_count;
  first_valid_tick_ = tick + (has_changed ? delay_ticks : 0);
  ++revision_count_;
  totals_ = {};
  return has_changed;
}

}  // namespace throng
