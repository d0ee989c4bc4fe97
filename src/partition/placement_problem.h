#pragma once

#include <atomic>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace throng {

/// Per tick, what a node steps or receives of a region that it does not own.
struct BorderLoad {
  float cost = 0;
  /// As in LoadReport::get_foreign_count.
  float foreign_count = 0;
};

/// What two regions cost their owners if those differ.
struct RegionLink {
  uint32_t neighbor = 0;
  /// For the owner of the region that has this link, and for the owner of `neighbor`.
  BorderLoad own_load;
  BorderLoad neighbor_load;
};

struct PlacementRegion {
  /// Positive.
  double cost = 0;
  double entity_count = 0;
  /// Beyond its links, a range of N entities at this location has sqrt(N * this) foreign entities.
  double unexplained_size = 0;
  /// The current one, or kNoIndex.
  uint32_t owner = 0;
  /// Symmetric. Consecutive regions are linked, so that all are connected.
  std::vector<RegionLink> links;
};

/// Regions in curve order, and nodes by index. A node's step time is the cost of its regions and their
/// borders, over its speed.
struct PlacementProblem {
  std::vector<PlacementRegion> regions;
  /// Per node; positive.
  std::vector<double> speeds;
  /// Per node: NodeTable::get_hosts.
  std::vector<uint32_t> hosts;
  /// Per node: NodeTable::get_zones.
  std::vector<uint32_t> zones;
  /// Whether no node may have more foreign entities than own ones.
  bool bounds_ghosts = false;
  uint32_t max_owner_count = UINT32_MAX;
  /// While this flag is set, a search ends early, with a valid but poor result. May be null.
  const std::atomic<bool>* is_cancelled = nullptr;
};

inline double sum_values(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

}  // namespace throng
