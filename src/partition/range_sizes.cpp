#include "partition/range_sizes.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/types.h"

namespace throng {
namespace {

/// A range is planned this much above its minimum, for about 0.87 ghosts per entity: the ratio also depends
/// on the shape that the next cuts give it.
constexpr double kPlannedSizeRatio = 1.33;
/// No range is placed nearer to its minimum than this.
constexpr double kMinSizeRatio = 1.1;
/// Bounds one estimate, because the ghosts of a nearly empty range do not grow with it.
constexpr double kMaxGrowth = 2;
/// A node with less than this fraction of the mean speed gives up a range that is too small for its ghosts.
constexpr double kMinEnlargedSpeed = 0.5;
/// All ranges grow until the regions between these fractions of the cost, from the most enlarged, are
/// enlarged by at most kMaxUnevenGrowth more: the step takes as long on fewer nodes.
constexpr double kFirstUnevenFraction = 0.03;
constexpr double kLastUnevenFraction = 0.06;
constexpr double kMaxUnevenGrowth = 1.22;
/// An idle node returns once less than this fraction of its speed is surplus.
constexpr double kMinIdleSurplus = 0.75;
/// Further nodes become idle once the active ones would otherwise get this much less than their share.
constexpr double kMaxShareDeficit = 0.05;
/// Of a node's speed; positive, but too small for any region.
constexpr double kIdleSpeedFraction = 1e-9;

double get_mean_speed(const PlacementProblem& problem) {
  return sum_values(problem.speeds) / static_cast<double>(problem.speeds.size());
}

/// The factor by which all ranges grow, given the one that each region needs.
double compute_common_growth(std::span<const double> costs, std::span<const double> growths) {
  std::vector<std::pair<double, double>> uneven;
  for (size_t index = 0; index < costs.size(); ++index) {
    if (growths[index] > kMaxUnevenGrowth) uneven.emplace_back(growths[index], costs[index]);
  }
  std::ranges::sort(uneven, std::greater());
  const double total_cost = sum_values(costs);
  double common_growth = 1;
  double end = 0;
  // A mean, because one percentile would jump as a hot spot crosses it.
  for (const auto& [growth, cost] : uneven) {
    const double begin = std::exchange(end, end + cost / total_cost);
    const double overlap = std::min(end, kLastUnevenFraction) - std::max(begin, kFirstUnevenFraction);
    common_growth += (growth / kMaxUnevenGrowth - 1) * std::max(overlap, 0.0) /
                     (kLastUnevenFraction - kFirstUnevenFraction);
  }
  return common_growth;
}

/// Lowers the costs of regions until a range of the planned size costs its owner's share.
PlacementProblem discount_costs(const PlacementProblem& problem) {
  const double step_time = sum_values(problem.costs) / sum_values(problem.speeds);
  const double mean_speed = get_mean_speed(problem);
  std::vector<double> growths;
  for (const uint32_t owner : problem.owners) {
    const bool can_grow = owner != kNoIndex && problem.speeds[owner] >= kMinEnlargedSpeed * mean_speed;
    const double speed = can_grow ? problem.speeds[owner] : mean_speed;
    growths.push_back(kPlannedSizeRatio * problem.min_range_costs[growths.size()] / (speed * step_time));
  }
  const double common_growth = compute_common_growth(problem.costs, growths);
  PlacementProblem discounted = problem;
  for (size_t index = 0; index < growths.size(); ++index)
    discounted.costs[index] /= std::max(common_growth, growths[index]);
  return discounted;
}

/// The order in which nodes become idle: first those without regions, and then evenly from all hosts.
std::vector<uint32_t> order_by_dispensability(const PlacementProblem& problem,
                                              std::span<const double> step_times) {
  std::vector<uint32_t> nodes(step_times.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::stable_sort(nodes, {}, [&](uint32_t node) {
    return std::tuple(step_times[node] > 0, int64_t{problem.hosts[node]} - node, step_times[node]);
  });
  return nodes;
}

/// A problem with only some of another's nodes.
struct ReducedProblem {
  PlacementProblem problem;
  /// The index of each node in the other problem.
  std::vector<uint32_t> nodes;
};

/// Keeps PlacementProblem::max_owner_count nodes, and slow ones only if there are no others.
ReducedProblem limit_owners(const PlacementProblem& problem) {
  std::vector<uint32_t> nodes = order_by_dispensability(problem, compute_step_times(problem, problem.owners));
  const double min_speed = kMinEnlargedSpeed * get_mean_speed(problem);
  std::ranges::stable_partition(nodes, [&](uint32_t node) { return problem.speeds[node] < min_speed; });
  nodes.erase(nodes.begin(), nodes.end() - std::min<size_t>(problem.max_owner_count, nodes.size()));
  std::ranges::sort(nodes);
  PlacementProblem reduced = {.costs = problem.costs, .min_range_costs = problem.min_range_costs};
  std::vector<uint32_t> indices(problem.speeds.size(), kNoIndex);
  for (uint32_t index = 0; index < nodes.size(); ++index) {
    const uint32_t node = nodes[index];
    indices[node] = index;
    reduced.speeds.push_back(problem.speeds[node]);
    for (const auto groups : {&PlacementProblem::hosts, &PlacementProblem::zones}) {
      const bool shares_group = index > 0 && (problem.*groups)[node] == (problem.*groups)[nodes[index - 1]];
      (reduced.*groups).push_back(shares_group ? (reduced.*groups).back() : index);
    }
  }
  for (const uint32_t owner : problem.owners)
    reduced.owners.push_back(owner != kNoIndex ? indices[owner] : kNoIndex);
  return {std::move(reduced), std::move(nodes)};
}

/// Removes up to `surplus_fraction` of the total speed.
void idle_surplus_nodes(PlacementProblem& problem, double surplus_fraction) {
  const std::vector<double> step_times = compute_step_times(problem, problem.owners);
  const std::vector<uint32_t> nodes = order_by_dispensability(problem, step_times);
  const double total_speed = sum_values(problem.speeds);
  const double tolerated_speed = kMaxShareDeficit * (1 - surplus_fraction) * total_speed;
  double surplus_speed = surplus_fraction * total_speed;
  for (const uint32_t node : nodes) {
    const double speed = problem.speeds[node];
    if (surplus_speed < (step_times[node] > 0 ? std::max(speed, tolerated_speed) : kMinIdleSurplus * speed))
      break;
    surplus_speed -= speed;
    problem.speeds[node] *= kIdleSpeedFraction;
  }
}

/// Coarse regions or a slow owner can leave a range under its minimum. It then grows along the curve, or
/// joins the previous range if it is the last or its owner is too slow.
void extend_small_ranges(const PlacementProblem& problem, std::span<uint32_t> owners) {
  const double min_speed = kMinEnlargedSpeed * get_mean_speed(problem);
  for (size_t begin = 0, end = 0; begin < owners.size(); begin = end) {
    const uint32_t node = owners[begin];
    const bool can_grow = begin == 0 || problem.speeds[node] >= min_speed;
    double cost = 0;
    double weighted_min_cost = 0;
    const auto is_too_small = [&] { return cost * cost < kMinSizeRatio * weighted_min_cost; };
    for (; end < owners.size() && (owners[end] == node || (can_grow && is_too_small())); ++end) {
      cost += problem.costs[end];
      weighted_min_cost += problem.costs[end] * problem.min_range_costs[end];
    }
    std::ranges::fill(owners.subspan(begin, end - begin),
                      begin > 0 && is_too_small() ? owners[begin - 1] : node);
  }
}

}  // namespace

double estimate_min_range_cost(const LoadReport& report) {
  double cost = 0;
  for (const RegionLoad& region : report.regions) {
    // The entities of a new region count as received.
    if (region.cost == 0) return 0;
    cost += static_cast<double>(region.cost);
  }
  const double ratio = static_cast<double>(report.get_foreign_count()) /
                       static_cast<double>(std::max<uint64_t>(report.entity_count, 1));
  return cost * std::min(ratio * ratio, kMaxGrowth);
}

std::vector<uint32_t> place_sized_ranges(const PlacementProblem& all_nodes_problem) {
  if (all_nodes_problem.costs.empty()) return {};
  const auto [problem, nodes] = limit_owners(all_nodes_problem);
  PlacementProblem discounted = discount_costs(problem);
  idle_surplus_nodes(discounted, 1 - sum_values(discounted.costs) / sum_values(problem.costs));
  std::vector<uint32_t> owners = place_regions(discounted);
  extend_small_ranges(problem, owners);
  for (uint32_t& owner : owners) owner = nodes[owner];
  return owners;
}

double compute_unplanned_imbalance(const PlacementProblem& all_nodes_problem) {
  const PlacementProblem problem = limit_owners(all_nodes_problem).problem;
  const PlacementProblem discounted = discount_costs(problem);
  return compute_imbalance(discounted, problem.owners) * sum_values(discounted.costs) /
         sum_values(problem.costs);
}

}  // namespace throng
