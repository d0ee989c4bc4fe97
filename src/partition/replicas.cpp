#include "partition/replicas.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <tuple>

#include "base/types.h"

namespace throng {

std::vector<uint32_t> assign_replicas(std::span<const uint32_t> domains, std::vector<uint32_t> replicas,
                                      const std::vector<bool>& has_regions) {
  std::vector<uint32_t> owner_counts(domains.size());
  std::vector<bool> has_copies(domains.size());
  for (uint32_t node = 0; node < domains.size(); ++node) {
    if (replicas[node] != kNoIndex && domains[replicas[node]] == domains[node]) replicas[node] = kNoIndex;
    if (replicas[node] == kNoIndex) continue;
    ++owner_counts[replicas[node]];
    if (has_regions[node]) has_copies[replicas[node]] = true;
  }
  // Taking the least used node with the lowest index pairs up whole domains, which keeps the copysets few.
  // One that stores copies comes last, because rebalancing could then reassign their owner.
  std::set<std::tuple<uint32_t, bool, uint32_t>> candidates;
  for (uint32_t node = 0; node < domains.size(); ++node)
    candidates.emplace(owner_counts[node], has_copies[node], node);
  const auto add_owners = [&](uint32_t replica, int count) {
    candidates.erase({owner_counts[replica], has_copies[replica], replica});
    candidates.emplace(owner_counts[replica] += count, has_copies[replica], replica);
  };
  std::vector<uint32_t> nodes(domains.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  for (const bool is_rebalancing : {false, true}) {
    if (is_rebalancing)
      std::ranges::stable_partition(nodes, [&](uint32_t node) { return !has_regions[node]; });
    for (const uint32_t node : nodes) {
      if (!is_rebalancing && replicas[node] != kNoIndex) continue;
      const auto [owner_count, is_in_use, replica] = *std::ranges::find_if(
          candidates, [&](const auto& entry) { return domains[std::get<2>(entry)] != domains[node]; });
      if (is_rebalancing && owner_counts[replicas[node]] < owner_count + 2) continue;
      if (is_rebalancing) add_owners(replicas[node], -1);
      add_owners(replica, 1);
      replicas[node] = replica;
    }
  }
  return replicas;
}

}  // namespace throng
