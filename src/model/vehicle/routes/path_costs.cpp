#include "model/vehicle/routes/path_costs.h"

#include <algorithm>

namespace throng {

// Dijkstra's search with a queue of buckets. A node can be scanned again within a bucket, so the result is
// exact.
std::vector<PathCost> search_path_costs(const RoadRouteGraph& graph, std::span<const PathCost> edge_costs,
                                        std::span<const PathEnd> ends, int bucket_shift) {
  constexpr PathCost kMaxBucket = 1 << 18;
  struct Entry {
    PathCost cost = 0;
    uint32_t node = 0;
    /// In the same bucket.
    uint32_t next_entry = kNoIndex;
  };
  struct Bucket {
    uint32_t first_entry = kNoIndex;
    uint32_t last_entry = kNoIndex;
  };
  std::vector<PathCost> costs(graph.get_node_count(), kNoPathCost);
  std::vector<Entry> entries;
  entries.reserve(2 * costs.size());
  std::vector<Bucket> buckets;
  const auto relax_node = [&](uint32_t node, PathCost cost) {
    if (cost >= costs[node]) return;
    costs[node] = cost;
    const auto index = static_cast<size_t>(std::min(cost >> bucket_shift, kMaxBucket));
    if (index >= buckets.size()) buckets.resize(index + 1);
    Bucket& bucket = buckets[index];
    (bucket.last_entry == kNoIndex ? bucket.first_entry : entries[bucket.last_entry].next_entry) =
        entries.size();
    bucket.last_entry = entries.size();
    entries.push_back({cost, node});
  };
  for (const PathEnd& end : ends) relax_node(end.node, end.cost);
  // NOLINTNEXTLINE(modernize-loop-convert): the loop adds buckets.
  for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    for (uint32_t index = buckets[bucket].first_entry; index != kNoIndex; index = entries[index].next_entry) {
      const Entry entry = entries[index];
      if (entry.cost != costs[entry.node]) continue;
      for (const uint32_t edge : graph.get_incoming_edges(entry.node).list_indices())
        relax_node(graph.get_edges()[edge].from_node, entry.cost + edge_costs[edge]);
    }
  }
  return costs;
}

}  // namespace throng
