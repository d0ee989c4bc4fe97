#include "partition/placement_search.h"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "base/types.h"
#include "partition/curve_cutter.h"

namespace throng {
namespace {

/// Bounds one estimate, because the ghosts of a nearly empty range do not grow with it.
constexpr double kMaxGrowth = 4;
/// Ranges that the bound on ghosts enlarges set the rate. So nodes become idle until the ranges between these
/// fractions of the cost, from the most enlarged, take at most kMaxUnevenGrowth times as long as the others.
constexpr double kFirstUnevenFraction = 0.03;
constexpr double kLastUnevenFraction = 0.06;
constexpr double kMaxUnevenGrowth = 1.15;
/// The owners stay while the sum of their speeds is between these ratios to the usable speed.
constexpr double kMinUsedSpeedRatio = 0.9;
constexpr double kMaxUsedSpeedRatio = 1.05;
/// Nodes with less than this fraction of the mean speed are the first to become idle.
constexpr double kSlowSpeedRatio = 0.5;
constexpr int kMaxOwnerRevisionCount = 4;
/// A node moves to the ranges that exceed this step time ratio by half of its share in all.
constexpr double kRelocationRatio = 1.1;
/// New cuts are tried if one owner in this many changes, or if a step takes this much longer than in a
/// perfect balance, after allowing for the variation of the nodes.
constexpr size_t kOwnersPerChangedOwner = 8;
constexpr double kNewCutsImbalance = 1.1;
/// Moving all regions must gain this fraction of the step time.
constexpr double kMovedFractionWeight = 0.15;
/// Two nodes swap their ranges if the longer of their least step times falls by this ratio.
constexpr double kSwapRatio = 1.15;

double get_mean_speed(const PlacementProblem& problem) {
  return sum_values(problem.speeds) / static_cast<double>(problem.speeds.size());
}

/// The cost at which a range like that of `load` would have kPlannedForeignRatio: the ratio falls with the
/// square root of its size.
double estimate_min_cost(const RangeLoad& load) {
  return load.cost * std::min(std::pow(load.get_foreign_ratio() / kPlannedForeignRatio, 2), kMaxGrowth);
}

/// Per node, whether it should have regions. Only with `may_shrink` does the bound on ghosts remove owners.
std::vector<bool> choose_owners(const PlacementProblem& problem, const Placement& placement,
                                bool may_shrink) {
  const std::span<const RangeLoad> loads = placement.get_loads();
  const double slow_speed = kSlowSpeedRatio * get_mean_speed(problem);
  std::vector<uint32_t> nodes(loads.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  // Nodes become idle evenly from all hosts, so each has a rank on its host, with the owners first.
  std::vector<uint32_t> host_ranks(nodes.size());
  std::vector<uint32_t> host_counts(nodes.size());
  std::ranges::stable_partition(nodes, [&](uint32_t node) { return loads[node].region_count > 0; });
  for (const uint32_t node : nodes) host_ranks[node] = host_counts[problem.hosts[node]]++;
  std::ranges::stable_sort(nodes, {}, [&](uint32_t node) {
    return std::tuple(problem.speeds[node] < slow_speed, loads[node].region_count == 0, host_ranks[node],
                      -problem.speeds[node]);
  });
  double used_speed = 0;
  for (const uint32_t node : nodes) used_speed += loads[node].region_count > 0 ? problem.speeds[node] : 0;
  const double usable_speed = estimate_usable_speed(problem, placement);
  const bool shrinks = may_shrink && used_speed > kMaxUsedSpeedRatio * usable_speed;
  double remaining_speed = shrinks ? usable_speed : std::max(used_speed, kMinUsedSpeedRatio * usable_speed);
  std::vector<bool> is_owner(nodes.size());
  for (size_t rank = 0; rank < std::min<size_t>(nodes.size(), problem.max_owner_count); ++rank) {
    const double speed = problem.speeds[nodes[rank]];
    const bool stays = loads[nodes[rank]].region_count > 0;
    if (rank > 0 && remaining_speed < (stays ? speed / 2 : speed)) break;
    remaining_speed -= speed;
    is_owner[nodes[rank]] = true;
  }
  return is_owner;
}

size_t count_changed_owners(const Placement& placement, const std::vector<bool>& is_owner) {
  size_t count = 0;
  for (uint32_t node = 0; node < is_owner.size(); ++node)
    count += is_owner[node] != (placement.get_loads()[node].region_count > 0) ? 1 : 0;
  return count;
}

bool has_split_zone(const PlacementProblem& problem, std::span<const uint32_t> owners) {
  std::set<uint32_t> ended_zones;
  for (size_t index = 1; index < owners.size(); ++index) {
    const uint32_t previous_zone = problem.zones[owners[index - 1]];
    const uint32_t zone = problem.zones[owners[index]];
    if (zone == previous_zone) continue;
    if (ended_zones.contains(zone)) return true;
    ended_zones.insert(previous_zone);
  }
  return false;
}

/// Gives the slowest ranges to faster nodes whose own ranges can shrink, if the bound on ghosts keeps them
/// from shrinking. Returns whether it has.
bool swap_enlarged_ranges(const PlacementProblem& problem, Placement& placement) {
  const std::span<const RangeLoad> loads = placement.get_loads();
  const double balanced_time = placement.compute_balanced_time();
  const auto estimate_min_time = [&](uint32_t range, uint32_t node) {
    return std::max(estimate_min_cost(loads[range]) / problem.speeds[node], balanced_time);
  };
  bool has_swapped = false;
  for (uint32_t node = 0; node < loads.size() && problem.bounds_ghosts; ++node) {
    double best_time = estimate_min_time(node, node) / kSwapRatio;
    if (best_time <= balanced_time) continue;
    uint32_t partner = kNoIndex;
    for (uint32_t other = 0; other < loads.size(); ++other) {
      const double time = std::max(estimate_min_time(node, other), estimate_min_time(other, node));
      if (problem.zones[other] != problem.zones[node] || loads[other].region_count == 0 || time >= best_time)
        continue;
      best_time = time;
      partner = other;
    }
    if (partner == kNoIndex) continue;
    placement.swap_owners(node, partner);
    has_swapped = true;
  }
  return has_swapped;
}

/// The owners that should leave their ranges for an overloaded part of the world: those with the least loaded
/// surroundings, and no two neighbours.
std::vector<uint32_t> choose_relocated_nodes(const PlacementProblem& problem, const Placement& placement) {
  const std::span<const RangeLoad> loads = placement.get_loads();
  const double balanced_time = placement.compute_balanced_time();
  double excess_speed = 0;
  for (uint32_t node = 0; node < loads.size(); ++node)
    excess_speed += std::max(0.0, loads[node].cost / balanced_time - kRelocationRatio * problem.speeds[node]);
  const std::vector<std::vector<uint32_t>> peers = placement.list_peers();
  std::vector<std::pair<double, uint32_t>> candidates;
  for (uint32_t node = 0; node < loads.size(); ++node) {
    if (peers[node].empty()) continue;
    double cost = loads[node].cost;
    double speed = 0;
    for (const uint32_t peer : peers[node]) {
      cost += loads[peer].cost;
      speed += problem.speeds[peer];
    }
    candidates.emplace_back(cost / speed, node);
  }
  std::ranges::sort(candidates);
  std::vector<uint32_t> nodes;
  std::set<uint32_t> neighbors;
  for (const auto& [time, node] : candidates) {
    if (excess_speed < problem.speeds[node] / 2) break;
    if (neighbors.contains(node)) continue;
    excess_speed -= problem.speeds[node];
    neighbors.insert(peers[node].begin(), peers[node].end());
    nodes.push_back(node);
  }
  return nodes;
}

void add_missing_owners(const std::vector<bool>& is_owner, Placement& placement) {
  for (uint32_t node = 0; node < is_owner.size(); ++node) {
    if (is_owner[node] && placement.get_loads()[node].region_count == 0) placement.add_owner(node);
  }
}

/// One range of the curve for each owner, near its range in `placement`.
Placement cut_new_ranges(const PlacementProblem& problem, const Placement& placement,
                         const std::vector<bool>& is_owner) {
  CurveProblem curve;
  std::vector<uint32_t> nodes;
  std::vector<uint32_t> indices(is_owner.size() + 1, kNoIndex);
  for (uint32_t node = 0; node < is_owner.size(); ++node) {
    if (!is_owner[node]) continue;
    const bool shares_zone = !nodes.empty() && problem.zones[node] == problem.zones[nodes.back()];
    indices[node] = nodes.size();
    curve.zones.push_back(shares_zone ? curve.zones.back() : indices[node]);
    curve.speeds.push_back(problem.speeds[node]);
    nodes.push_back(node);
  }
  // A region has its part of its range's border.
  std::vector<double> own_costs(indices.size());
  const std::vector<uint32_t>& owners = placement.get_owners();
  for (size_t index = 0; index < owners.size(); ++index)
    own_costs[owners[index]] += problem.regions[index].cost;
  for (size_t index = 0; index < owners.size(); ++index) {
    const uint32_t owner = owners[index];
    const double scale = owner < is_owner.size() ? placement.get_loads()[owner].cost / own_costs[owner] : 1;
    curve.costs.push_back(scale * problem.regions[index].cost);
    curve.owners.push_back(indices[owner]);
  }
  std::vector<uint32_t> new_owners = cut_curve(curve);
  for (uint32_t& owner : new_owners) owner = nodes[owner];
  Placement result(problem, new_owners);
  add_missing_owners(is_owner, result);
  return result;
}

/// Lower is better.
double rate_placement(const Placement& placement) {
  // A ghost-heavy range must still grow or end.
  double growth = 1;
  if (const uint32_t node = placement.find_ghost_heavy_node(); node != kNoIndex)
    growth = std::min(placement.get_loads()[node].get_foreign_ratio() / kMaxForeignRatio, 1.2);
  return growth * placement.estimate_step_time() *
         (1 + kMovedFractionWeight * placement.compute_moved_fraction());
}

Placement improve_placement(const PlacementProblem& problem, const Placement& start,
                            const std::vector<bool>& is_owner, bool tries_new_cuts) {
  std::optional<Placement> best;
  const auto try_placement = [&](Placement placement) {
    placement.refine_borders();
    if (swap_enlarged_ranges(problem, placement)) placement.refine_borders();
    if (!has_split_zone(problem, placement.get_owners()) &&
        (!best || rate_placement(placement) < rate_placement(*best)))
      best = std::move(placement);
  };
  Placement placement = start;
  for (uint32_t node = 0; node < is_owner.size(); ++node) {
    if (!is_owner[node] && placement.get_loads()[node].region_count > 0) placement.remove_owner(node);
  }
  const size_t owner_count = std::ranges::count(is_owner, true);
  if (2 * size_t{placement.count_owners()} >= owner_count) {
    add_missing_owners(is_owner, placement);
    placement.assign_orphans();
    try_placement(placement);
    if (const std::vector<uint32_t> nodes = choose_relocated_nodes(problem, placement); !nodes.empty()) {
      for (const uint32_t node : nodes) placement.remove_owner(node);
      placement.assign_orphans();
      for (const uint32_t node : nodes) placement.add_owner(node);
      try_placement(placement);
    }
  }
  if (!best || tries_new_cuts ||
      kOwnersPerChangedOwner * count_changed_owners(start, is_owner) > owner_count ||
      best->estimate_step_time() > kNewCutsImbalance * best->estimate_balanced_step_time())
    try_placement(cut_new_ranges(problem, start, is_owner));
  return std::move(best).value();
}

/// Returns whether there were any.
bool remove_ghost_heavy_owners(Placement& placement) {
  const uint32_t owner_count = placement.count_owners();
  for (uint32_t node = placement.find_ghost_heavy_node(); node != kNoIndex;
       node = placement.find_ghost_heavy_node()) {
    placement.remove_owner(node);
    placement.assign_orphans();
  }
  return placement.count_owners() < owner_count;
}

}  // namespace

Placement get_current_placement(const PlacementProblem& problem) {
  std::vector<uint32_t> owners;
  owners.reserve(problem.regions.size());
  for (const PlacementRegion& region : problem.regions) owners.push_back(region.owner);
  return {problem, owners};
}

double estimate_usable_speed(const PlacementProblem& problem, const Placement& placement) {
  if (!problem.bounds_ghosts) return HUGE_VAL;
  const std::span<const RangeLoad> loads = placement.get_loads();
  const double mean_speed = get_mean_speed(problem);
  // The least step time of each range, and its cost. A slow node's range could go to another.
  std::vector<std::pair<double, double>> ranges;
  double total_cost = 0;
  for (uint32_t node = 0; node < loads.size(); ++node) {
    if (loads[node].region_count == 0) continue;
    ranges.emplace_back(estimate_min_cost(loads[node]) / std::max(problem.speeds[node], mean_speed),
                        loads[node].cost);
    total_cost += loads[node].cost;
  }
  std::ranges::sort(ranges, std::greater());
  double common_time = 0;
  double end = 0;
  // A mean, because one percentile would jump as a hot spot crosses it.
  for (const auto& [time, cost] : ranges) {
    const double begin = std::exchange(end, end + cost / total_cost);
    const double overlap = std::min(end, kLastUnevenFraction) - std::max(begin, kFirstUnevenFraction);
    common_time +=
        time / kMaxUnevenGrowth * std::max(overlap, 0.0) / (kLastUnevenFraction - kFirstUnevenFraction);
  }
  if (common_time <= 0) return HUGE_VAL;
  double speed = 0;
  for (const auto& [time, cost] : ranges) speed += cost / std::max(time, common_time);
  return speed;
}

bool is_valid_placement(const PlacementProblem& problem, const Placement& placement) {
  return !placement.has_orphans() && placement.count_owners() <= problem.max_owner_count &&
         placement.find_ghost_heavy_node() == kNoIndex && !has_split_zone(problem, placement.get_owners());
}

Placement search_placement(const PlacementProblem& problem, bool tries_new_cuts) {
  Placement placement = get_current_placement(problem);
  size_t owner_count = 0;
  for (int revision = 0; revision < kMaxOwnerRevisionCount; ++revision) {
    // Only refined ranges show which size the bound on ghosts requires.
    const std::vector<bool> is_owner = choose_owners(problem, placement, revision > 0);
    const size_t previous_count = std::exchange(owner_count, std::ranges::count(is_owner, true));
    if (revision > 0 && (owner_count == previous_count || owner_count == placement.count_owners())) break;
    placement = improve_placement(problem, placement, is_owner, tries_new_cuts && revision == 0);
  }
  if (remove_ghost_heavy_owners(placement)) {
    placement.refine_borders();
    remove_ghost_heavy_owners(placement);
  }
  return placement;
}

}  // namespace throng
