#include "partition/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "base/types.h"

namespace throng {
namespace {

/// A new placement may exceed the best imbalance by the slack, so that most cuts stay where they are, and is
/// replaced once it exceeds it by twice the slack. The slack grows with the coarseness of the regions.
constexpr double kMinSlack = 0.01;
constexpr double kMaxSlack = 0.06;
/// A node leaves its range when the nodes before it lack this fraction of its share.
constexpr double kRelocationDeficit = 0.75;
/// A node with much less than its share has a long border for its size. Below the first fraction of its
/// share, less half a region, it grows to the second.
constexpr double kMinFill = 0.85;
constexpr double kTargetFill = 0.95;

/// A node in curve order, and the region index at which its current range ends; kNoIndex for a newcomer.
struct Range {
  uint32_t node = 0;
  uint32_t end = kNoIndex;
};

/// The nodes of one zone, and the interval of the curve's cost that their shares cover.
struct ZonePart {
  uint32_t first_node = 0;
  uint32_t end_node = 0;
  double begin_cost = 0;
  double end_cost = 0;
};

/// Cuts the curve into one range per node.
class CurveCutter {
 public:
  explicit CurveCutter(const PlacementProblem& problem)
      : problem_(problem), prefix_(problem.costs.size() + 1) {
    std::partial_sum(problem.costs.begin(), problem.costs.end(), prefix_.begin() + 1);
    const double step_time = prefix_.back() / sum_values(problem.speeds);
    for (const double speed : problem.speeds) shares_.push_back(speed * step_time);
    typical_cost_ =
        std::inner_product(problem.costs.begin(), problem.costs.end(), problem.costs.begin(), 0.0) /
        prefix_.back();
    has_all_owners_ = std::ranges::count(problem.owners, kNoIndex) == 0;
    divide_curve_among_zones();
  }

  bool has_all_owners() const { return has_all_owners_; }

  /// Requires has_all_owners.
  bool has_underloaded_node() const {
    const std::vector<double> step_times = compute_step_times(problem_, problem_.owners);
    for (uint32_t node = 0; node < step_times.size(); ++node) {
      if (is_underloaded(node, step_times[node] * problem_.speeds[node])) return true;
    }
    return false;
  }

  /// Requires has_all_owners.
  bool has_split_zone() const {
    std::set<uint32_t> ended_zones;
    for (size_t index = 1; index < problem_.owners.size(); ++index) {
      const uint32_t previous_zone = problem_.zones[problem_.owners[index - 1]];
      const uint32_t zone = problem_.zones[problem_.owners[index]];
      if (zone == previous_zone) continue;
      if (ended_zones.contains(zone)) return true;
      ended_zones.insert(previous_zone);
    }
    return false;
  }

  /// The cost of the region that holds a typical entity, as a fraction of the mean share.
  double compute_coarseness() const {
    return typical_cost_ * static_cast<double>(shares_.size()) / prefix_.back();
  }

  /// The costliest run of regions of each node that has one in its zone's part, in curve order.
  std::vector<Range> list_current_ranges() const {
    std::vector<std::pair<double, uint32_t>> best_runs(shares_.size(), {0, kNoIndex});
    const std::vector<uint32_t>& owners = problem_.owners;
    for (uint32_t begin = 0, end = 1; end <= owners.size(); ++end) {
      if (end < owners.size() && owners[end] == owners[begin]) continue;
      if (const uint32_t node = owners[begin]; node != kNoIndex && overlaps_zone_part(node, begin, end)) {
        best_runs[node] = std::max(best_runs[node], {prefix_[end] - prefix_[begin], end});
      }
      begin = end;
    }
    std::vector<Range> ranges;
    for (uint32_t node = 0; node < best_runs.size(); ++node) {
      if (best_runs[node].second != kNoIndex) ranges.push_back({node, best_runs[node].second});
    }
    std::ranges::sort(ranges, {}, &Range::end);
    return ranges;
  }

  /// `ranges` without the nodes that their part of the curve no longer needs.
  std::vector<Range> remove_surplus_nodes(std::span<const Range> ranges) const {
    const double mean_share = prefix_.back() / static_cast<double>(shares_.size());
    std::vector<Range> kept;
    double covered_cost = 0;
    for (const Range& range : ranges) {
      const double share = shares_[range.node];
      if (covered_cost + share - prefix_[range.end] > kRelocationDeficit * share) continue;
      kept.push_back(range);
      covered_cost += share;
      while (prefix_[range.end] - covered_cost > mean_share / 2) covered_cost += mean_share;
    }
    return kept;
  }

  /// `ranges` with all other nodes inserted in their zones' parts, where the cost exceeds the shares.
  std::vector<Range> insert_remaining_nodes(std::span<const Range> ranges) const {
    std::vector<bool> has_range(shares_.size());
    for (const Range& range : ranges) has_range[range.node] = true;
    std::vector<Range> order;
    double covered_cost = 0;
    auto range = ranges.begin();
    for (const ZonePart& part : zone_parts_) {
      uint32_t node = part.first_node;
      const auto insert_nodes = [&](double cost) {
        for (; node < part.end_node && (has_range[node] || cost - covered_cost > shares_[node] / 2); ++node) {
          if (has_range[node]) continue;
          order.push_back({node});
          covered_cost += shares_[node];
        }
      };
      for (; range != ranges.end() && problem_.zones[range->node] == part.first_node; ++range) {
        order.push_back(*range);
        covered_cost += shares_[range->node];
        insert_nodes(prefix_[range->end]);
      }
      insert_nodes(2 * prefix_.back());
    }
    return order;
  }

  /// The least imbalance with the nodes in `order`, within 0.2%.
  double find_best_imbalance(std::span<const Range> order) const {
    const auto is_feasible = [&](double imbalance) {
      return find_earliest_starts(order, imbalance).front() == 0;
    };
    double low = 1;
    double high = 1.25;
    while (!is_feasible(high)) low = std::exchange(high, 2 * high);
    while (high > 1.002 * low) {
      const double middle = (low + high) / 2;
      (is_feasible(middle) ? high : low) = middle;
    }
    return high;
  }

  /// The owners that keep each cut nearest to its current position, within a feasible `imbalance`.
  std::vector<uint32_t> cut_curve(std::span<const Range> order, double imbalance) const {
    const std::vector<uint32_t> earliest_starts = find_earliest_starts(order, imbalance);
    const std::vector<double> preferred_cuts = spread_deviations(order, imbalance);
    std::vector<uint32_t> owners;
    for (size_t rank = 0; rank < order.size(); ++rank) {
      const uint32_t node = order[rank].node;
      const auto start = static_cast<uint32_t>(owners.size());
      const uint32_t last_end = find_last_end(prefix_[start] + imbalance * shares_[node]);
      const uint32_t end = std::min(find_nearest_end(preferred_cuts[rank + 1]), last_end);
      owners.resize(std::max({start, earliest_starts[rank + 1], end}), node);
    }
    return owners;
  }

 private:
  /// Orders the zones by the mean position of their current regions. A zone without regions comes last.
  void divide_curve_among_zones() {
    // By zone: the sum of the costs, and of the costs times their positions.
    std::map<uint32_t, std::pair<double, double>> moments;
    for (size_t index = 0; index < problem_.owners.size(); ++index) {
      if (problem_.owners[index] == kNoIndex) continue;
      auto& [cost, moment] = moments[problem_.zones[problem_.owners[index]]];
      cost += problem_.costs[index];
      moment += problem_.costs[index] * prefix_[index];
    }
    for (uint32_t node = 0; node < shares_.size(); ++node) {
      if (problem_.zones[node] == node) zone_parts_.push_back({node});
      zone_parts_.back().end_node = node + 1;
    }
    std::ranges::stable_sort(zone_parts_, {}, [&](const ZonePart& part) {
      const auto entry = moments.find(part.first_node);
      return entry != moments.end() ? entry->second.second / entry->second.first : prefix_.back();
    });
    double cost = 0;
    part_indices_.resize(shares_.size());
    for (uint32_t index = 0; index < zone_parts_.size(); ++index) {
      ZonePart& part = zone_parts_[index];
      part.begin_cost = cost;
      for (uint32_t node = part.first_node; node < part.end_node; ++node) {
        part_indices_[node] = index;
        cost += shares_[node];
      }
      part.end_cost = cost;
    }
  }

  bool overlaps_zone_part(uint32_t node, uint32_t begin, uint32_t end) const {
    const ZonePart& part = zone_parts_[part_indices_[node]];
    return prefix_[begin] < part.end_cost && prefix_[end] > part.begin_cost;
  }

  /// After the loss of a node, no region moves for this reason.
  bool is_underloaded(uint32_t node, double cost) const {
    return has_all_owners_ && cost + typical_cost_ / 2 < kMinFill * shares_[node] &&
           typical_cost_ < shares_[node] / 2;
  }

  /// The cost before each rank, when each node passes half of its excess or deficit in each direction.
  std::vector<double> spread_deviations(std::span<const Range> order, double imbalance) const {
    std::vector<double> forward = {0};
    for (const auto& [node, end] : order)
      forward.push_back(end != kNoIndex ? prefix_[end] : forward.back() + shares_[node]);
    forward.back() = prefix_.back();
    std::vector<double> backward = forward;
    // Whole regions leave a node half a region short of its limit on average.
    const double unused_cost = prefix_.back() / static_cast<double>(2 * problem_.costs.size());
    const auto get_limit = [&](size_t rank) {
      return std::max(shares_[order[rank].node], imbalance * shares_[order[rank].node] - unused_cost);
    };
    const auto correct_cost = [&](size_t rank, const std::vector<double>& cuts) {
      const double cost = cuts[rank + 1] - cuts[rank];
      const uint32_t node = order[rank].node;
      if (cost > imbalance * shares_[node]) return get_limit(rank);
      return is_underloaded(node, cost) ? kTargetFill * shares_[node] : cost;
    };
    for (size_t rank = 0; rank < order.size(); ++rank)
      forward[rank + 1] = forward[rank] + correct_cost(rank, forward);
    for (size_t rank = order.size(); rank-- > 0;)
      backward[rank] = backward[rank + 1] - correct_cost(rank, backward);
    std::ranges::transform(forward, backward, forward.begin(),
                           [](double low, double high) { return (low + high) / 2; });
    return forward;
  }

  uint32_t find_nearest_end(double cost) const {
    const uint32_t end = find_last_end(std::max(0.0, cost));
    return end + 1 < prefix_.size() && prefix_[end + 1] - cost < cost - prefix_[end] ? end + 1 : end;
  }

  /// The number of leading regions that cost at most `cost`.
  uint32_t find_last_end(double cost) const {
    return std::ranges::upper_bound(prefix_, cost) - prefix_.begin() - 1;
  }

  /// For each rank, the least region index from which the nodes of that rank and above can cover the rest.
  std::vector<uint32_t> find_earliest_starts(std::span<const Range> order, double imbalance) const {
    std::vector<uint32_t> starts(order.size() + 1, problem_.costs.size());
    for (size_t rank = order.size(); rank-- > 0;) {
      uint32_t start = starts[rank + 1];
      const double least_prefix = prefix_[start] - imbalance * shares_[order[rank].node];
      while (start > 0 && prefix_[start - 1] >= least_prefix) --start;
      starts[rank] = start;
    }
    return starts;
  }

  const PlacementProblem& problem_;
  /// The cost of the regions before each index.
  std::vector<double> prefix_;
  /// Each node's cost in a perfect balance.
  std::vector<double> shares_;
  /// Of the region that holds a typical entity.
  double typical_cost_ = 0;
  bool has_all_owners_ = false;
  /// In curve order.
  std::vector<ZonePart> zone_parts_;
  /// Per node: the index of its zone in `zone_parts_`.
  std::vector<uint32_t> part_indices_;
};

double compute_moved_cost(const PlacementProblem& problem, std::span<const uint32_t> owners) {
  double cost = 0;
  for (size_t index = 0; index < owners.size(); ++index) {
    if (owners[index] != problem.owners[index]) cost += problem.costs[index];
  }
  return cost;
}

}  // namespace

std::vector<double> compute_step_times(const PlacementProblem& problem, std::span<const uint32_t> owners) {
  std::vector<double> step_times(problem.speeds.size());
  for (size_t index = 0; index < owners.size(); ++index) {
    if (const uint32_t node = owners[index]; node != kNoIndex)
      step_times[node] += problem.costs[index] / problem.speeds[node];
  }
  return step_times;
}

double compute_imbalance(const PlacementProblem& problem, std::span<const uint32_t> owners) {
  return std::ranges::max(compute_step_times(problem, owners)) * sum_values(problem.speeds) /
         sum_values(problem.costs);
}

std::vector<uint32_t> place_regions(const PlacementProblem& problem) {
  if (problem.costs.empty()) return {};
  const CurveCutter cutter(problem);
  const std::vector<Range> current = cutter.list_current_ranges();
  const std::vector<Range> orders[] = {cutter.insert_remaining_nodes(current),
                                       cutter.insert_remaining_nodes(cutter.remove_surplus_nodes(current))};
  const double best_imbalances[] = {cutter.find_best_imbalance(orders[0]),
                                    cutter.find_best_imbalance(orders[1])};
  const double best_imbalance = std::ranges::min(best_imbalances);
  const double slack = std::clamp(cutter.compute_coarseness() / 2, kMinSlack, kMaxSlack);
  const double tolerated_imbalance = best_imbalance * (1 + 2 * slack);
  const bool has_all_owners = cutter.has_all_owners();
  if (has_all_owners && compute_imbalance(problem, problem.owners) <= tolerated_imbalance &&
      !cutter.has_underloaded_node() && !cutter.has_split_zone())
    return problem.owners;
  // After the loss of a node, moving little matters more than leaving room for growth.
  const double imbalance =
      has_all_owners || current.empty() ? best_imbalance * (1 + slack) : tolerated_imbalance;
  std::vector<uint32_t> best_owners;
  for (size_t index = 0; index < std::size(orders); ++index) {
    if (best_imbalances[index] > imbalance) continue;
    std::vector<uint32_t> owners = cutter.cut_curve(orders[index], imbalance);
    if (best_owners.empty() ||
        compute_moved_cost(problem, owners) < compute_moved_cost(problem, best_owners)) {
      best_owners = std::move(owners);
    }
  }
  return best_owners;
}

std::vector<uint32_t> assign_replicas(std::span<const uint32_t> domains, std::vector<uint32_t> replicas) {
  std::vector<uint32_t> owner_counts(domains.size());
  for (uint32_t node = 0; node < domains.size(); ++node) {
    if (replicas[node] != kNoIndex && domains[replicas[node]] == domains[node]) replicas[node] = kNoIndex;
    if (replicas[node] != kNoIndex) ++owner_counts[replicas[node]];
  }
  // Taking the least used node with the lowest index pairs up whole domains, which keeps the copysets few.
  std::set<std::pair<uint32_t, uint32_t>> candidates;
  for (uint32_t node = 0; node < domains.size(); ++node) candidates.emplace(owner_counts[node], node);
  const auto add_owners = [&](uint32_t replica, int count) {
    candidates.erase({owner_counts[replica], replica});
    candidates.emplace(owner_counts[replica] += count, replica);
  };
  for (const bool is_rebalancing : {false, true}) {
    for (uint32_t node = 0; node < domains.size(); ++node) {
      if (!is_rebalancing && replicas[node] != kNoIndex) continue;
      const auto [owner_count, replica] = *std::ranges::find_if(
          candidates, [&](const auto& entry) { return domains[entry.second] != domains[node]; });
      if (is_rebalancing && owner_counts[replicas[node]] < owner_count + 2) continue;
      if (is_rebalancing) add_owners(replicas[node], -1);
      add_owners(replica, 1);
      replicas[node] = replica;
    }
  }
  return replicas;
}

}  // namespace throng
