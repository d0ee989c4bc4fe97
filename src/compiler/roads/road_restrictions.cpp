#include "compiler/roads/road_restrictions.h"

#include <algorithm>
#include <map>
#include <utility>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

using EdgePath = std::vector<uint32_t>;

class RestrictionResolver {
 public:
  RestrictionResolver(const Scenario& scenario, const WayGraph& edges)
      : edges_(edges), road_arcs_(scenario.roads.size()) {
    for (uint32_t arc = 0; arc < 2 * edges.ways.size(); ++arc) road_arcs_[get_road(arc)].push_back(arc);
  }

  /// By the node at which they leave the first road: the paths that `spec` names, whether or not their arcs
  /// have lanes.
  std::map<uint32_t, std::vector<EdgePath>> list_named_paths(const TurnRestrictionSpec& spec) const {
    std::map<uint32_t, std::vector<EdgePath>> paths;
    for (const uint32_t arc : road_arcs_[spec.from_road]) {
      std::vector<EdgePath> found = {{arc}};
      for (const uint32_t road : spec.via_roads) found = extend_along_road(found, road);
      for (const EdgePath& path : found) {
        for (const uint32_t last : list_last_arcs(spec, path)) {
          paths[edges_.get_end_node(arc)].emplace_back(path).push_back(last);
        }
      }
    }
    return paths;
  }

  /// The paths that begin like one of `allowed`, and then leave all of them.
  std::vector<EdgePath> list_deviations(const std::vector<EdgePath>& allowed) const {
    std::vector<EdgePath> deviations;
    for (const EdgePath& path : allowed) {
      for (auto end = path.begin() + 1; end != path.end(); ++end) {
        for (const uint32_t arc : edges_.node_arcs[edges_.get_start_node(*end)]) {
          EdgePath deviation(path.begin(), end);
          deviation.push_back(arc);
          const auto begins_with_deviation = [&](const EdgePath& other) {
            return std::ranges::mismatch(deviation, other).in1 == deviation.end();
          };
          if (std::ranges::none_of(allowed, begins_with_deviation))
            deviations.push_back(std::move(deviation));
        }
      }
    }
    return deviations;
  }

 private:
  uint32_t get_road(uint32_t arc) const { return edges_.get_way(arc).parts[0].road; }

  /// The arcs of `road` that follow `arc` without a U-turn.
  std::vector<uint32_t> list_next_arcs(uint32_t arc, uint32_t road) const {
    std::vector<uint32_t> arcs = edges_.node_arcs[edges_.get_end_node(arc)];
    std::erase_if(arcs, [&](uint32_t next) { return get_road(next) != road || next == (arc ^ 1); });
    return arcs;
  }

  /// Each of `paths`, followed by each number of arcs of `road`.
  std::vector<EdgePath> extend_along_road(std::vector<EdgePath> paths, uint32_t road) const {
    // Bounds the search on a road that crosses itself.
    constexpr size_t kMaxPathCount = 256;
    const auto prefix_count = static_cast<ptrdiff_t>(paths.size());
    for (size_t index = 0; index < paths.size() && paths.size() < prefix_count + kMaxPathCount; ++index) {
      const EdgePath path = paths[index];
      for (const uint32_t arc : list_next_arcs(path.back(), road)) {
        if (std::ranges::find(path, arc) == path.end()) paths.emplace_back(path).push_back(arc);
      }
    }
    paths.erase(paths.begin(), paths.begin() + prefix_count);
    return paths;
  }

  /// From a road to itself is its U-turn, except that "only" means straight on where the road continues.
  std::vector<uint32_t> list_last_arcs(const TurnRestrictionSpec& spec, const EdgePath& path) const {
    std::vector<uint32_t> arcs = list_next_arcs(path.back(), spec.to_road);
    if (get_road(path.back()) != spec.to_road || (spec.is_only && !arcs.empty())) return arcs;
    return {path.back() ^ 1};
  }

  const WayGraph& edges_;
  /// By road.
  std::vector<std::vector<uint32_t>> road_arcs_;
};

}  // namespace

RoadSlice ForbiddenPaths::find_paths(uint32_t edge_arc) const {
  const auto range =
      std::ranges::equal_range(paths, edge_arc, {}, [](const EdgePath& path) { return path.back(); });
  return {static_cast<uint32_t>(range.begin() - paths.begin()), static_cast<uint32_t>(range.size())};
}

bool ForbiddenPaths::has_suffix_of(std::span<const uint32_t> edge_arcs) const {
  return std::ranges::any_of(
      find_paths(edge_arcs.back()).select_from<EdgePath>(paths), [&](const EdgePath& path) {
        return path.size() <= edge_arcs.size() && std::ranges::equal(path, edge_arcs.last(path.size()));
      });
}

ForbiddenPaths list_forbidden_paths(const Scenario& scenario, const WayGraph& edges, CompileErrors& errors) {
  const RestrictionResolver resolver(scenario, edges);
  ForbiddenPaths forbidden;
  for (const TurnRestrictionSpec& spec : scenario.turn_restrictions) {
    const auto named_paths = resolver.list_named_paths(spec);
    const std::string& from_id = scenario.roads[spec.from_road].name.id;
    const std::string& to_id = scenario.roads[spec.to_road].name.id;
    if (named_paths.empty()) {
      errors.add_error(spec.name,
                       "road '{}' does not lead to road '{}'{}; roads join only at a shared vertex", from_id,
                       to_id, spec.via_roads.empty() ? "" : " over the roads of 'via'");
      continue;
    }
    if (named_paths.size() > 1 && !spec.at) {
      errors.add_error(spec.name, "road '{}' leads to road '{}' at {} vertices; select one with 'at'",
                       from_id, to_id, named_paths.size());
      continue;
    }
    const Point2 at = spec.at.value_or(Point2{});
    const std::vector<EdgePath>& nearest =
        std::ranges::min_element(named_paths, {}, [&](const auto& entry) {
          return compute_distance_mm(edges.get_node_point(entry.first), {at.x, at.y});
        })->second;
    for (const EdgePath& path : spec.is_only ? resolver.list_deviations(nearest) : nearest) {
      if (std::ranges::all_of(path, [&](uint32_t arc) { return edges.get_lane_count(arc) > 0; }))
        forbidden.paths.push_back(path);
    }
  }
  std::ranges::stable_sort(forbidden.paths, {}, [](const EdgePath& path) { return path.back(); });
  return forbidden;
}

}  // namespace throng
