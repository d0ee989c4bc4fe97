#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace throng {

/// Regions in curve order, and nodes by index. A node's step time is its regions' cost over its speed.
struct PlacementProblem {
  /// Per region; positive.
  std::vector<double> costs;
  /// Per region: the current owner, or kNoIndex.
  std::vector<uint32_t> owners;
  /// Per node; positive.
  std::vector<double> speeds;
  /// Per node: NodeTable::get_hosts.
  std::vector<uint32_t> hosts;
  /// Per node: NodeTable::get_zones.
  std::vector<uint32_t> zones;
  /// Per region: the cost below which a range at its location receives more ghosts than it owns entities.
  std::vector<double> min_range_costs;
  /// Only place_sized_ranges observes it.
  uint32_t max_owner_count = UINT32_MAX;
};

inline double sum_values(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

/// Per node; a region whose entry in `owners` is kNoIndex counts for none.
std::vector<double> compute_step_times(const PlacementProblem& problem, std::span<const uint32_t> owners);

/// The longest step time of a node over that of a perfect balance; every region has an owner in `owners`.
double compute_imbalance(const PlacementProblem& problem, std::span<const uint32_t> owners);

/// The owner of each region. The current owners are kept if each region has one, no node has much less than
/// its share, each zone has one part of the curve, and no placement is clearly better. Otherwise each node
/// gets one range of its zone's part, as close to its current range as the balance allows.
std::vector<uint32_t> place_regions(const PlacementProblem& problem);

/// The node that stores the second copies of each node's regions, in another failure domain. Keeps the
/// entries of `replicas` (kNoIndex for none) while they are evenly spread. `domains` is sorted, with two
/// values or more.
std::vector<uint32_t> assign_replicas(std::span<const uint32_t> domains, std::vector<uint32_t> replicas);

}  // namespace throng
