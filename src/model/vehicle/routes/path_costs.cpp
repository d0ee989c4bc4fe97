#include "model/vehicle/routes/path_costs.h"

#include <queue>

namespace throng {

std::vector<PathCost> search_path_costs(const RoadRouteGraph& graph, std::span<const PathCost> edge_costs,
                                        std::span<const PathEnd> ends) {
  std::vector<PathCost> costs(graph.get_node_count(), kNoPathCost);
  const auto is_dearer = [](const PathEnd& first, const PathEnd& second) { return first.cost > second.cost; };
  std::priority_queue<PathEnd, std::vector<PathEnd>, decltype(is_dearer)> queue;
  const auto relax_node = [&](uint32_t node, PathCost cost) {
    if (cost >= costs[node]) return;
    costs[node] = cost;
    queue.push({node, cost});
  };
  for (const PathEnd& end : ends) relax_node(end.node, end.cost);
  while (!queue.empty()) {
    const auto [node, cost] = queue.top();
    queue.pop();
    if (cost != costs[node]) continue;
    for (const uint32_t edge : graph.get_incoming_edges(node).list_indices())
      relax_node(graph.get_edges()[edge].from_node, cost + edge_costs[edge]);
  }
  return costs;
}

}  // namespace throng
