#include "partition/node_capacities.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace throng {
namespace {

/// Nodes that share processors differ mainly by scheduling noise, so this many on a host share their median.
/// Queueing makes a host look much slower when it is a little busier, so only the square root counts.
constexpr size_t kMinPooledNodeCount = 5;
/// Time constants of the smoothing. The more nodes there are, the further the noisiest one deviates.
constexpr double kSmoothingTicksPerNode = 0.25;
constexpr double kMaxSmoothingTicks = 16;
constexpr double kPooledSmoothingTicks = 300;
/// The share of a node without a recent report. Two maps pass before an overload is corrected, and it slows
/// all nodes meanwhile.
constexpr double kUnmeasuredShare = 0.85;
constexpr Tick kRecentReportCount = 4;
/// A slowdown by this ratio is not smoothed.
constexpr double kSuddenSlowdownRatio = 3;
/// A node that stays this much slower than the median, or than its busier host, is an outlier.
constexpr double kOutlierRatio = 4;
/// An outlier with less than this share of the cluster's speed is excluded for a time. A throttled node
/// completes a small load at full speed and still delays its peers, so its reports cannot end the exclusion.
constexpr double kDispensableShare = 0.02;
constexpr Tick kMinExclusionTicks = 600;
constexpr Tick kMaxExclusionTicks = 20'000;
constexpr Tick kExclusionGrowth = 4;
constexpr double kLimitDoublingTicks = 50;
constexpr double kMinCapacityLimit = 1e-4;

/// Of the positive `values`; zero without any.
double compute_median(std::span<const double> values) {
  std::vector<double> measured;
  std::ranges::copy_if(values, std::back_inserter(measured), [](double value) { return value > 0; });
  std::ranges::sort(measured);
  return measured.empty() ? 0 : measured[measured.size() / 2];
}

}  // namespace

void NodeCapacities::NodeRecord::start_exclusion(Tick tick, Tick time_scale) {
  estimator = {};
  // Reports from before the node lost its regions are still arriving.
  if (tick + exclusion_ticks / 2 < exclusion_end_tick) return;
  const bool is_repeated = tick < exclusion_end_tick + 2 * exclusion_ticks;
  exclusion_ticks = std::clamp(is_repeated ? kExclusionGrowth * exclusion_ticks : 0,
                               kMinExclusionTicks * time_scale, kMaxExclusionTicks * time_scale);
  exclusion_end_tick = tick + exclusion_ticks;
}

double NodeCapacities::NodeRecord::get_capacity_limit(Tick tick, Tick time_scale) const {
  if (exclusion_ticks == 0) return HUGE_VAL;
  const double elapsed_ticks = static_cast<double>(tick) - exclusion_end_tick;
  return std::max(kMinCapacityLimit,
                  std::exp2(elapsed_ticks / time_scale / kLimitDoublingTicks) / kOutlierRatio);
}

std::optional<double> NodeCapacities::compute_time_ratio(const LoadReport& report) {
  const double typical_speed = median_speed_ * records_[report.node].own_thread_count;
  const std::optional<double> speed = measure_speed(report);
  return speed && typical_speed > 0 ? std::optional(typical_speed / *speed) : std::nullopt;
}

void NodeCapacities::add_report(const LoadReport& report, double time_factor) {
  NodeRecord& record = records_[report.node];
  const LoadReport previous = std::exchange(record.report, report);
  record.report.completed_cost = std::llround(time_factor * static_cast<double>(report.completed_cost));
  record.estimator.add_report(record.report);
  // The first report of a map may precede the end of its first round.
  if (report.round_ticks == 0) {
    record.report.peer_count = previous.peer_count;
    record.report.entity_count = previous.entity_count;
    record.report.received_ghost_count = previous.get_foreign_count();
  }
  record.report.regions.clear();
}

void NodeCapacities::update_capacities(const NodeTable& table, Tick tick, Tick time_scale) {
  time_scale_ = time_scale;
  const Tick elapsed_ticks = tick - std::min(std::exchange(tick_, tick), tick);
  update_speeds(table, elapsed_ticks);
  std::vector<LoadReport> reports;
  std::vector<double> speeds;
  Tick ghost_heavy_ticks = 0;
  for (const PlannerNode& node : table.get_nodes()) {
    NodeRecord& record = records_[node.id];
    // A node without regions stops reporting.
    if (record.report.tick + 2 * record.report.interval_ticks <= tick) record.report = {};
    record.ghost_heavy_ticks = record.report.is_ghost_heavy() ? record.ghost_heavy_ticks + elapsed_ticks : 0;
    ghost_heavy_ticks = std::max(ghost_heavy_ticks, record.ghost_heavy_ticks);
    if (record.report.completed_cost == 0) continue;
    reports.push_back(record.report);
    speeds.push_back(record.speed * node.thread_count);
  }
  balance_ = measure_balance(reports, speeds);
  balance_.ghost_heavy_ticks = ghost_heavy_ticks;
  balance_.idle_node_count = table.get_nodes().size() - reports.size();
}

void NodeCapacities::update_speeds(const NodeTable& table, Tick elapsed_ticks) {
  const std::vector<PlannerNode>& nodes = table.get_nodes();
  const auto get_host = [&](size_t index) {
    return std::ranges::equal_range(table.get_hosts(), table.get_hosts()[index]);
  };
  std::vector<double> measured;
  std::vector<double> latest;
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeRecord& record = records_[nodes[index].id];
    const double thread_count = nodes[index].thread_count;
    record.own_thread_count = get_host(index).size() < kMinPooledNodeCount ? thread_count : 0;
    measured.push_back(record.estimator.get_speed(tick_).value_or(0) / thread_count);
    latest.push_back(measure_speed(record.report).value_or(0) / thread_count);
  }
  const double median = compute_median(measured);
  median_speed_ = median > 0 ? median : compute_median(latest);
  if (median == 0) return;
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeRecord& record = records_[nodes[index].id];
    const double thread_count = nodes[index].thread_count;
    const auto host = get_host(index);
    const bool is_shared = host.size() >= kMinPooledNodeCount;
    const double host_median = compute_median(std::span(measured).subspan(host.front(), host.size()));
    const double expected = is_shared ? std::clamp(host_median, median / 2, median) : median;
    const bool is_outlier =
        measured[index] > 0 && record.estimator.is_steadily_below(expected * thread_count / kOutlierRatio);
    const bool is_pooled = is_shared && !is_outlier;
    double target = is_pooled ? std::sqrt(host_median / median) : measured[index] / median;
    if (target == 0) target = 1;
    const double smoothing_ticks =
        is_pooled ? kPooledSmoothingTicks
                  : std::min(kMaxSmoothingTicks, kSmoothingTicksPerNode * static_cast<double>(nodes.size()));
    const bool is_sudden = is_outlier || (!is_pooled && target * kSuddenSlowdownRatio < record.speed);
    record.speed *=
        std::pow(target / record.speed,
                 is_sudden ? 1 : 1 - std::exp(-1.0 * elapsed_ticks / time_scale_ / smoothing_ticks));
    if (is_outlier &&
        target * thread_count < kDispensableShare * static_cast<double>(table.get_thread_count()))
      record.start_exclusion(tick_, time_scale_);
  }
}

std::vector<double> NodeCapacities::list_capacities(const NodeTable& table) {
  std::vector<double> capacities;
  for (const PlannerNode& node : table.get_nodes()) {
    const NodeRecord& record = records_[node.id];
    const bool is_unmeasured =
        median_speed_ > 0 && record.report.tick + kRecentReportCount * record.report.interval_ticks <= tick_;
    capacities.push_back(std::min(record.speed, record.get_capacity_limit(tick_, time_scale_)) *
                         node.thread_count * (is_unmeasured ? kUnmeasuredShare : 1));
  }
  return capacities;
}

}  // namespace throng
