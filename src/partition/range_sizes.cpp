#include "partition/range_sizes.h"

#include <algorithm>
#include <numeric>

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
/// Further nodes become idle once the active ones would otherwise get this much less than their share.
constexpr double kMaxShareDeficit = 0.05;
/// Of a node's speed; positive, but too small for any region.
constexpr double kIdleSpeedFraction = 1e-9;

double get_min_enlarged_speed(const PlacementProblem& problem) {
  return kMinEnlargedSpeed * sum_values(problem.speeds) / static_cast<double>(problem.speeds.size());
}

/// Lowers the costs of regions until a range of the planned size costs its owner's share.
PlacementProblem discount_costs(const PlacementProblem& problem) {
  PlacementProblem discounted = problem;
  const double step_time = sum_values(problem.costs) / sum_values(problem.speeds);
  const double min_speed = get_min_enlarged_speed(problem);
  for (size_t index = 0; index < problem.costs.size(); ++index) {
    const uint32_t owner = problem.owners[index];
    const double share =
        step_time * (owner == kNoIndex ? min_speed / kMinEnlargedSpeed : std::max(problem.speeds[owner], min_speed));
    discounted.costs[index] *= share / std::max(share, kPlannedSizeRatio * problem.min_range_costs[index]);
  }
  return discounted;
}

/// Removes up to `surplus_fraction` of the total speed, beginning with the least loaded nodes.
void idle_surplus_nodes(PlacementProblem& problem, double surplus_fraction) {
  const std::vector<double> step_times = compute_step_times(problem, problem.owners);
  std::vector<uint32_t> nodes(step_times.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::stable_sort(nodes, {}, [&](uint32_t node) { return step_times[node]; });
  const double total_speed = sum_values(problem.speeds);
  const double tolerated_speed = kMaxShareDeficit * (1 - surplus_fraction) * total_speed;
  double surplus_speed = surplus_fraction * total_speed;
  for (const uint32_t node : nodes) {
    if (problem.speeds[node] > surplus_speed || (step_times[node] > 0 && surplus_speed < tolerated_speed)) break;
    surplus_speed -= problem.speeds[node];
    problem.speeds[node] *= kIdleSpeedFraction;
  }
}

/// Coarse regions or a slow owner can leave a range under its minimum. It then grows along the curve, or joins
/// the previous range if it is the last or its owner is too slow.
void extend_small_ranges(const PlacementProblem& problem, std::span<uint32_t> owners) {
  const double min_speed = get_min_enlarged_speed(problem);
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
    std::ranges::fill(owners.subspan(begin, end - begin), begin > 0 && is_too_small() ? owners[begin - 1] : node);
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
  const double ratio =
      static_cast<double>(report.received_ghost_count) / static_cast<double>(std::max<uint64_t>(report.entity_count, 1));
  return cost * std::min(ratio * ratio, kMaxGrowth);
}

std::vector<uint32_t> place_sized_ranges(const PlacementProblem& problem) {
  if (problem.costs.empty()) return {};
  PlacementProblem discounted = discount_costs(problem);
  idle_surplus_nodes(discounted, 1 - sum_values(discounted.costs) / sum_values(problem.costs));
  std::vector<uint32_t> owners = place_regions(discounted);
  extend_small_ranges(problem, owners);
  return owners;
}

double compute_unplanned_imbalance(const PlacementProblem& problem) {
  const PlacementProblem discounted = discount_costs(problem);
  return compute_imbalance(discounted, problem.owners) * sum_values(discounted.costs) / sum_values(problem.costs);
}

}  // namespace throng
