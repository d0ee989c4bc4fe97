#include "compiler/roads/road_dissection.h"

#include <metis.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <new>
#include <numeric>

namespace throng {
namespace {

/// In nodes. A larger separator becomes a chain of fronts, so that the pivot rows stay in the cache.
constexpr size_t kMaxLeafNodeCount = 24;
constexpr size_t kMaxFrontNodeCount = 64;

/// METIS seeds and uses the C library's global random generator, so concurrent calls would not be
/// reproducible.
std::mutex metis_mutex;

class RouteGraphDissector {
 public:
  RouteGraphDissector(const RoadRouteGraph& graph, RoadArrays& arrays)
      : parents_(arrays.front_parents),
        node_fronts_(arrays.node_fronts),
        neighbors_(graph.get_node_count()),
        local_indices_(graph.get_node_count(), -1) {
    node_fronts_.resize(graph.get_node_count());
    for (const RouteEdge& edge : graph.get_edges()) {
      if (edge.from_node == edge.to_node) continue;
      neighbors_[edge.from_node].push_back(edge.to_node);
      neighbors_[edge.to_node].push_back(edge.from_node);
    }
    for (std::vector<uint32_t>& nodes : neighbors_) {
      std::ranges::sort(nodes);
      nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
    }
  }

  /// Appends the fronts of `nodes`; their root is the last.
  void dissect_nodes(const std::vector<uint32_t>& nodes) {
    const std::array<std::vector<uint32_t>, 3> parts = separate_nodes(nodes);
    std::vector<uint32_t> children;
    for (const std::vector<uint32_t>& part : std::span(parts).first(2)) {
      if (part.empty()) continue;
      dissect_nodes(part);
      children.push_back(parents_.size() - 1);
    }
    for (const uint32_t child : children) parents_[child] = parents_.size();
    parents_.push_back(kNoIndex);
    for (size_t index = 0; index < parts[2].size(); ++index) {
      if (index > 0 && index % kMaxFrontNodeCount == 0) {
        parents_.back() = parents_.size();
        parents_.push_back(kNoIndex);
      }
      node_fronts_[parts[2][index]] = parents_.size() - 1;
    }
  }

 private:
  /// Two parts without an edge between them, and their separator.
  std::array<std::vector<uint32_t>, 3> separate_nodes(const std::vector<uint32_t>& nodes) {
    if (nodes.size() <= kMaxLeafNodeCount) return {{{}, {}, nodes}};
    for (idx_t index = 0; const uint32_t node : nodes) local_indices_[node] = index++;
    std::vector<idx_t> offsets = {0};
    std::vector<idx_t> targets;
    for (const uint32_t node : nodes) {
      for (const uint32_t neighbor : neighbors_[node]) {
        if (local_indices_[neighbor] >= 0) targets.push_back(local_indices_[neighbor]);
      }
      offsets.push_back(static_cast<idx_t>(targets.size()));
    }
    for (const uint32_t node : nodes) local_indices_[node] = -1;
    std::vector<idx_t> sides(nodes.size());
    if (targets.empty()) {
      std::fill_n(sides.begin(), sides.size() / 2, 1);
    } else {
      auto count = static_cast<idx_t>(nodes.size());
      idx_t separator_size = 0;
      const std::scoped_lock lock(metis_mutex);
      if (METIS_ComputeVertexSeparator(&count, offsets.data(), targets.data(), nullptr, nullptr,
                                       &separator_size, sides.data()) != METIS_OK)
        throw std::bad_alloc();
    }
    std::array<std::vector<uint32_t>, 3> parts;
    for (size_t index = 0; index < nodes.size(); ++index) parts[sides[index]].push_back(nodes[index]);
    if (std::max(parts[0].size(), parts[1].size()) == nodes.size()) return {{{}, {}, nodes}};
    return parts;
  }

  std::vector<uint32_t>& parents_;
  std::vector<uint32_t>& node_fronts_;
  /// By node, in either direction.
  std::vector<std::vector<uint32_t>> neighbors_;
  /// By node: its index in the subgraph that is being separated, or -1.
  std::vector<idx_t> local_indices_;
};

}  // namespace

void add_dissection(const RoadRouteGraph& graph, RoadArrays& arrays) {
  std::vector<uint32_t> nodes(graph.get_node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  RouteGraphDissector(graph, arrays).dissect_nodes(nodes);
}

}  // namespace throng
