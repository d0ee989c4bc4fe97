#include "partition/round_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace throng {
namespace {

using namespace std::chrono_literals;

// Times are in the unit of StepWork::get_cost. journal/rounds.md has the measurements of these constants.

/// Of each node: the time of a tick without entities, and the work of an exchange, which its threads share.
constexpr double kTickCost = 150'000;
constexpr double kExchangeCost = 600'000;
/// At most. An exchange waits for the slowest of several messages, each of which also waits for two event
/// loops.
constexpr double kRoundTripsPerExchange = 3;
/// The slowest thread's work over the mean.
constexpr double kUsualImbalance = 1.3;
/// A range has at least this much work, relative to the time that a tick takes without it.
constexpr double kMinWorkRatio = 0.25;
/// Halo steps per own step, for which range_sizes.cpp plans an enlarged range.
constexpr double kPlannedHaloRatio = 0.87;
/// A node with less than this fraction of the mean cost gives its range up instead of enlarging it.
constexpr double kMinEnlargedCostRatio = 0.5;
/// A round within this ratio of the best time stays. Otherwise the shortest such round replaces it.
constexpr double kMinRoundGainRatio = 1.03;
/// The same for the change to or from a single owner, and the least change of another owner count.
constexpr double kMinGainRatio = 1.1;
constexpr double kMinOwnerChangeRatio = 1.3;
/// That of a crowd of 1 person per square metre.
constexpr double kAssumedBorderFactor = 12;
constexpr double kMaxOwnerCount = 1e6;

constexpr std::chrono::microseconds kFirstRevisionDelay = 300ms;
constexpr std::chrono::microseconds kRevisionInterval = 1s;
constexpr uint64_t kSampleLifetimeRevisions = 30;
/// Of the latest revision in RoundSample::latency_ns, so that one stall does not change the round.
constexpr double kLatestLatencyWeight = 0.3;
constexpr std::chrono::microseconds kReportInterval = 100ms;
constexpr std::array<Tick, 6> kReportTickCounts = {kMinReportIntervalTicks, 10, 20, 50, 100, 200};

double count_nanoseconds(std::chrono::nanoseconds duration) {
  return static_cast<double>(duration.count());
}

/// One owner's load without a halo, and what a halo would add.
struct RangeLoad {
  double cost = 0;
  double entity_count = 0;
  /// A round of k ticks steps k (k - 1) / 2 times the first count, and k - 1 times the second.
  double border_pedestrian_count = 0;
  double border_traffic_count = 0;
  double cost_per_halo_step = 0;

  double count_halo_steps(double round_ticks) const {
    return (round_ticks - 1) * (border_pedestrian_count / 2 + border_traffic_count / round_ticks);
  }
};

RangeLoad describe_range(const LoadReport& report, uint64_t cost) {
  const auto round_ticks = static_cast<double>(report.round_ticks);
  RangeLoad range = {static_cast<double>(cost - std::min(cost, report.halo_cost)),
                     static_cast<double>(std::max<uint64_t>(report.entity_count, 1))};
  range.cost_per_halo_step = range.cost / range.entity_count;
  if (report.round_ticks == 1) {
    range.border_pedestrian_count = static_cast<double>(report.received_ghost_count);
  } else if (report.get_halo_count() > 0) {
    range.border_pedestrian_count = 2 * static_cast<double>(report.halo_pedestrian_count) / (round_ticks - 1);
    range.border_traffic_count =
        static_cast<double>(report.halo_traffic_count) * round_ticks / (round_ticks - 1);
    range.cost_per_halo_step =
        static_cast<double>(report.halo_cost) / static_cast<double>(report.get_halo_count());
  }
  return range;
}

}  // namespace

/// Predicts the time of a tick from the current ranges.
class RoundPlanner::Estimator {
 public:
  std::vector<RangeLoad> ranges;
  double total_cost = 0;
  /// Of a mean node.
  double thread_count = 1;
  struct RoundTerms {
    /// The time per tick that does not depend on the entities.
    double fixed_cost = 0;
    /// The measured wait per tick beyond what round trips explain. Fewer owners need not avoid it.
    double other_wait_cost = 0;
    /// Corrects RangeLoad::count_halo_steps.
    double halo_scale = 1;
    double owner_limit = HUGE_VAL;
  };

  /// By round length.
  std::map<Tick, RoundTerms> terms;
  bool can_enlarge_ranges = true;

  /// The most owners that each have enough work.
  double count_owners(Tick round_ticks) const {
    const double min_cost = kMinWorkRatio * terms.at(round_ticks).fixed_cost * thread_count;
    return std::clamp(std::floor(total_cost / min_cost), 2.0, kMaxOwnerCount);
  }

  /// The most owners that do not step more entities of others than of their own, on average.
  double count_unbounded_owners(Tick round_ticks) const {
    double foreign_count = 0;
    double entity_count = 0;
    for (const RangeLoad& range : ranges) {
      foreign_count += std::max(range.count_halo_steps(round_ticks), range.border_pedestrian_count);
      entity_count += range.entity_count;
    }
    const double ratio = kPlannedHaloRatio * entity_count / std::max(foreign_count, 1.0);
    return static_cast<double>(ranges.size()) * ratio * ratio;
  }

  double estimate_tick(Tick round_ticks, double owner_count) const {
    if (owner_count <= 1) return kTickCost + kUsualImbalance * total_cost / thread_count;
    if (!can_enlarge_ranges && round_ticks > 1 &&
        count_unbounded_owners(round_ticks) < static_cast<double>(ranges.size()))
      return HUGE_VAL;
    // A range's border grows with the square root of its size.
    const auto range_count = static_cast<double>(ranges.size());
    const double scale = range_count / std::min(owner_count, terms.at(round_ticks).owner_limit);
    double mean_cost = 0;
    double max_enlarged_cost = 0;
    for (const RangeLoad& range : ranges) {
      const double halo_count = terms.at(round_ticks).halo_scale * range.count_halo_steps(round_ticks);
      const auto get_cost = [&](double size) {
        return size * range.cost + std::sqrt(size) * halo_count * range.cost_per_halo_step;
      };
      mean_cost += get_cost(scale) / range_count;
      const double min_scale = std::pow(halo_count / range.entity_count / kPlannedHaloRatio, 2);
      if (can_enlarge_ranges && min_scale > scale &&
          range.cost >= kMinEnlargedCostRatio * total_cost / range_count)
        max_enlarged_cost = std::max(max_enlarged_cost, get_cost(min_scale));
    }
    return terms.at(round_ticks).fixed_cost +
           std::max(kUsualImbalance * mean_cost, max_enlarged_cost) / thread_count;
  }
};

RoundPlanner::RoundPlanner(Options options) : options_(options), border_factor_(kAssumedBorderFactor) {
  intervals_.round_ticks = std::max<Tick>(options.round_ticks, 1);
  intervals_.report_ticks = std::max(intervals_.report_ticks, intervals_.round_ticks);
}

void RoundPlanner::add_report(const LoadReport& report) {
  if (report.tick < first_valid_tick_.value_or(0)) return;
  NodeLoad& load = loads_[report.node] = {report};
  for (const RegionLoad& region : std::exchange(load.report.regions, {})) load.cost += region.cost;
  if (report.round_ticks == 0) return;
  Totals& totals = totals_[report.node];
  totals.busy_time_ns += 1000 * static_cast<double>(report.busy_time_us);
  totals.completed_cost += static_cast<double>(report.completed_cost);
  totals.tick_count += report.interval_ticks;
}

void RoundPlanner::start_generation() {
  loads_.clear();
  totals_ = {};
  first_valid_tick_.reset();
}

std::optional<RoundPlanner::Estimator> RoundPlanner::make_estimator(const NodeTable& nodes, Tick tick,
                                                                    const RunTiming& timing) {
  // A node without regions stops reporting.
  std::erase_if(loads_, [&](const auto& entry) {
    return entry.second.report.tick + entry.second.report.interval_ticks <= tick;
  });
  Estimator estimator = {.thread_count = static_cast<double>(nodes.get_thread_count()) /
                                         static_cast<double>(nodes.get_nodes().size()),
                         .can_enlarge_ranges = !options_.is_partition_fine};
  double border_count = 0;
  double root_sum = 0;
  for (const auto& [node, load] : loads_) {
    if (load.cost == 0 && load.report.entity_count == 0) continue;
    if (load.report.round_ticks != intervals_.round_ticks) return std::nullopt;
    const RangeLoad& range = estimator.ranges.emplace_back(describe_range(load.report, load.cost));
    estimator.total_cost += range.cost;
    border_count += range.border_pedestrian_count + range.border_traffic_count;
    root_sum += std::sqrt(range.entity_count);
  }
  if (estimator.ranges.empty() || totals_.empty()) return std::nullopt;
  if (estimator.ranges.size() > 1) {
    border_factor_ = border_count / root_sum;
  } else {
    estimator.ranges.front().border_pedestrian_count = border_factor_ * root_sum;
  }
  calibrate_estimator(nodes.get_nodes().size(), timing, estimator);
  return estimator;
}

void RoundPlanner::calibrate_estimator(size_t node_count, const RunTiming& timing, Estimator& estimator) {
  const bool has_exchange = estimator.ranges.size() > 1;
  const double exchange_cost = kExchangeCost / estimator.thread_count;
  const double round_ticks = intervals_.round_ticks;
  std::vector<double> busy_times_ns;
  double counted_cost = 0;
  for (const auto& [node, totals] : totals_) {
    busy_times_ns.push_back(std::max(totals.busy_time_ns, 1.0) / totals.tick_count);
    // The event loop does half of an exchange's work, which the busy time omits.
    counted_cost += totals.completed_cost / totals.tick_count / estimator.thread_count + kTickCost +
                    (has_exchange ? exchange_cost / 2 / round_ticks : 0);
  }
  const double ns_per_cost = std::reduce(busy_times_ns.begin(), busy_times_ns.end()) / counted_cost;

  std::ranges::sort(busy_times_ns);
  const double idle_time_ns =
      std::max(0.0, count_nanoseconds(timing.tick_duration) - busy_times_ns[busy_times_ns.size() * 95 / 100]);
  const auto owner_count = static_cast<double>(estimator.ranges.size());
  const bool is_limited = kMinGainRatio * owner_count < std::min<double>(max_owner_count_, node_count);
  if (has_exchange) {
    double latency_ns = round_ticks * idle_time_ns;
    const auto last = samples_.find(intervals_.round_ticks);
    if (last != samples_.end() && last->second.revision + 1 == revision_count_)
      latency_ns = std::lerp(last->second.latency_ns, latency_ns, kLatestLatencyWeight);
    samples_[intervals_.round_ticks] = {latency_ns, border_factor_, is_limited ? owner_count : HUGE_VAL,
                                        revision_count_};
  }
  std::erase_if(samples_, [&](const auto& entry) {
    return entry.second.revision + kSampleLifetimeRevisions < revision_count_;
  });
  for (const Tick tick_count : kRoundTickCounts) {
    double latency_ns = kRoundTripsPerExchange * count_nanoseconds(timing.round_trip_time);
    Estimator::RoundTerms& terms = estimator.terms[tick_count];
    auto sample = samples_.find(tick_count);
    if (sample == samples_.end()) sample = samples_.find(intervals_.round_ticks);
    if (sample != samples_.end()) {
      latency_ns = std::min(latency_ns, sample->second.latency_ns);
      terms.other_wait_cost = (sample->second.latency_ns - latency_ns) / sample->first / ns_per_cost;
      if (border_factor_ > 0) terms.halo_scale = std::max(1.0, sample->second.border_factor / border_factor_);
      // The least range is proportional to the square of the halo's depth, but ghosts limit it too.
      const double depth_ratio = std::max(sample->first - 1.0, 2.0) / std::max(tick_count - 1.0, 2.0);
      terms.owner_limit = sample->second.owner_limit * std::max(1.0, depth_ratio * depth_ratio);
    }
    terms.fixed_cost = kTickCost + (exchange_cost + latency_ns / ns_per_cost) / tick_count;
  }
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
                                  const RunTiming& timing) {
  // A recovery starts at any tick.
  if (!first_valid_tick_) first_valid_tick_ = tick;
  if (tick < *first_valid_tick_ || (tick - *first_valid_tick_) * timing.tick_duration <
                                       (revision_count_ == 0 ? kFirstRevisionDelay : kRevisionInterval))
    return false;
  const std::optional<Estimator> estimator = make_estimator(nodes, tick, timing);
  if (!estimator) return false;
  const auto node_count = static_cast<double>(nodes.get_nodes().size());
  const auto get_max_count = [&](Tick round_ticks) {
    return options_.is_partition_fine ? kMaxOwnerCount : estimator->count_owners(round_ticks);
  };
  const auto estimate_tick = [&](Tick round_ticks) {
    return estimator->estimate_tick(round_ticks, std::min(get_max_count(round_ticks), node_count));
  };

  const Tick previous_round_ticks = intervals_.round_ticks;
  const auto estimate_with_waits = [&](Tick round_ticks) {
    return estimate_tick(round_ticks) + estimator->terms.at(round_ticks).other_wait_cost;
  };
  const double best_time = estimate_with_waits(std::ranges::min(kRoundTickCounts, {}, estimate_with_waits));
  const auto is_near_best = [&](Tick round_ticks) {
    return estimate_with_waits(round_ticks) <= kMinRoundGainRatio * best_time;
  };
  if (options_.round_ticks == 0 && !is_near_best(previous_round_ticks))
    intervals_.round_ticks = *std::ranges::find_if(kRoundTickCounts, is_near_best);

  const double previous_count = max_owner_count_;
  const double single_gain = estimate_tick(intervals_.round_ticks) / estimator->estimate_tick(1, 1);
  const double count = get_max_count(intervals_.round_ticks);
  if (!options_.is_partition_fine &&
      single_gain > (previous_count == 1 ? 1 / kMinGainRatio : kMinGainRatio)) {
    max_owner_count_ = 1;
    // It makes no difference to a single owner, and would need a new map.
    intervals_.round_ticks = previous_round_ticks;
  } else if (std::max(count, previous_count) > kMinOwnerChangeRatio * std::min(count, previous_count)) {
    max_owner_count_ = static_cast<uint32_t>(count);
  }
  const double unbounded_count =
      options_.is_partition_fine ? kMaxOwnerCount : estimator->count_unbounded_owners(intervals_.round_ticks);
  useful_node_count_ =
      static_cast<uint32_t>(std::min<double>(max_owner_count_, std::max(2.0, std::ceil(unbounded_count))));

  update_report_interval(timing);
  const bool has_changed =
      intervals_.round_ticks != previous_round_ticks ||
      std::min<double>(max_owner_count_, node_count) != std::min(previous_count, node_count);
  first_valid_tick_ = tick + (has_changed ? delay_ticks : 0);
  ++revision_count_;
  totals_ = {};
  return has_changed;
}

}  // namespace throng
