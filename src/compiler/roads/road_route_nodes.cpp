#include "compiler/roads/road_route_nodes.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

namespace throng {
namespace {

/// What the turn restrictions need to know of a vehicle.
struct DrivenPrefix {
  uint32_t street = 0;
  /// The longest beginning of a forbidden path that it has driven at the end of the street's arc. Empty
  /// unless that begins before the arc.
  std::vector<uint32_t> edge_arcs;

  auto operator<=>(const DrivenPrefix&) const = default;
};

class RestrictedNodeBuilder {
 public:
  RestrictedNodeBuilder(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements)
      : layout_(layout), map_(layout.get_map()), movements_(movements) {
    for (const std::vector<uint32_t>& path : map_.forbidden_paths.paths) {
      for (auto end = path.begin() + 2; end < path.end(); ++end) prefixes_.emplace(path.begin(), end);
    }
  }

  void add_nodes(RoadArrays& arrays) {
    if (prefixes_.empty()) return;
    for (uint32_t street = 0; street < movements_.size(); ++street) add_reachable_nodes({street});
    for (auto& [prefix, node] : nodes_) {
      node = arrays.streets.size() + arrays.restricted_nodes.size();
      arrays.restricted_nodes.push_back({prefix.street});
      RoadSlice& street_nodes = arrays.streets[prefix.street].restricted_nodes;
      if (street_nodes.count++ == 0) street_nodes.first = node;
      if (street_nodes.count <= kMaxRestrictedNodeCount) continue;
      const Way& way = map_.graph.get_way(layout_.get_streets()[prefix.street].span.arc);
      throw InputError("'turn_restrictions' lead over road '{}' from more than {} sequences of roads",
                       map_.scenario.roads[way.parts[0].road].name.id, kMaxRestrictedNodeCount);
    }
    for (uint32_t street = 0; street < movements_.size(); ++street) {
      for (uint32_t index = arrays.streets[street].movements.first;
           const MovementPlan& plan : movements_[street])
        arrays.movements[index++].to_node = find_successor({street}, plan);
    }
    for (const auto& [prefix, node] : nodes_) {
      arrays.restricted_nodes[node - arrays.streets.size()].first_successor =
          arrays.restricted_successors.size();
      for (const MovementPlan& plan : movements_[prefix.street])
        arrays.restricted_successors.push_back(find_successor(prefix, plan));
    }
  }

 private:
  /// The prefix after `plan`; none if that completes a forbidden path.
  std::optional<DrivenPrefix> extend_prefix(const DrivenPrefix& prefix, const MovementPlan& plan) const {
    const std::span<const ArcSpan> spans = plan.path.spans;
    std::vector<uint32_t> edge_arcs = prefix.edge_arcs;
    if (edge_arcs.empty()) map_.graph.append_edge_arcs(spans[0].arc, edge_arcs);
    for (const ArcSpan& span : spans.subspan(1)) {
      const size_t count = edge_arcs.size() + 1;
      map_.graph.append_edge_arcs(span.arc, edge_arcs);
      if (map_.forbidden_paths.has_suffix_of(std::span(edge_arcs).first(count))) return std::nullopt;
    }
    const size_t own_count = map_.graph.get_way(spans.back().arc).parts.size();
    while (edge_arcs.size() > own_count && !prefixes_.contains(edge_arcs)) edge_arcs.erase(edge_arcs.begin());
    if (edge_arcs.size() == own_count) edge_arcs.clear();
    return DrivenPrefix{plan.path.to_street, std::move(edge_arcs)};
  }

  void add_reachable_nodes(const DrivenPrefix& prefix) {
    for (const MovementPlan& plan : movements_[prefix.street]) {
      const std::optional<DrivenPrefix> next = extend_prefix(prefix, plan);
      if (next && !next->edge_arcs.empty() && nodes_.try_emplace(*next).second) add_reachable_nodes(*next);
    }
  }

  uint32_t find_successor(const DrivenPrefix& prefix, const MovementPlan& plan) const {
    const std::optional<DrivenPrefix> next = extend_prefix(prefix, plan);
    if (!next) return kNoIndex;
    return next->edge_arcs.empty() ? next->street : nodes_.at(*next);
  }

  const RoadLayout& layout_;
  const RoadMap& map_;
  std::span<const std::vector<MovementPlan>> movements_;
  /// The proper beginnings of the forbidden paths, of at least two arcs.
  std::set<std::vector<uint32_t>> prefixes_;
  std::map<DrivenPrefix, uint32_t> nodes_;
};

}  // namespace

void add_restricted_nodes(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                          RoadArrays& arrays) {
  RestrictedNodeBuilder(layout, movements).add_nodes(arrays);
}

}  // namespace throng
