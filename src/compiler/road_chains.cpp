#include "compiler/road_chains.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "compiler/road_paths.h"

namespace throng {
namespace {

/// A link with room for one or two vehicles has less capacity than the junction that it replaces.
constexpr int32_t kMinJoinedLinkMm = 3 * kVehicleSpacingMm;

/// The length that a street of `road` needs for a link of `link_length_mm`.
int32_t compute_street_length_mm(const RoadSpec& road, int32_t link_length_mm) {
  return 2 * (get_half_width_mm(road) + kNodeMarginMm) + link_length_mm;
}

/// The lengths are those of the link that a street has room for.
struct JoinPass {
  bool requires_equal_speed = true;
  /// A street below `start_mm` is extended by streets below `part_mm`, until it reaches `target_mm`.
  int32_t start_mm = kVehicleSpacingMm;
  int32_t part_mm = kVehicleSpacingMm;
  int32_t target_mm = kMinJoinedLinkMm;
};

class StreetJoiner {
 public:
  StreetJoiner(const Scenario& scenario, std::span<const StreetPosition> endpoints, StreetGraph& graph)
      : scenario_(scenario),
        streets_(graph.streets),
        has_endpoint_(streets_.size()),
        node_streets_(graph.node_count),
        road_street_counts_(scenario.roads.size()) {
    for (const StreetPosition& endpoint : endpoints) has_endpoint_[endpoint.street] = true;
    for (uint32_t street = 0; street < streets_.size(); ++street) {
      for (const uint32_t node : streets_[street].nodes) node_streets_[node].push_back(street);
      ++road_street_counts_[streets_[street].road];
    }
  }

  /// A street that becomes a part of another is left without a centre line.
  void join_streets(const JoinPass& pass) {
    for (uint32_t index = 0; index < streets_.size(); ++index) {
      if (!is_joinable(index, pass.start_mm)) continue;
      saved_streets_ = {{index, streets_[index]}};
      saved_node_streets_.clear();
      for (const size_t end : {1, 0}) {
        while (is_shorter(index, pass.target_mm) && extend_street(index, end, pass)) {
        }
      }
      if (is_shorter(index, kMinJoinedLinkMm)) undo_extensions();
    }
  }

 private:
  void undo_extensions() {
    for (auto& [index, street] : saved_streets_) streets_[index] = std::move(street);
    for (auto& [node, streets] : saved_node_streets_) node_streets_[node] = std::move(streets);
  }

  /// A turn into a joined street enters all of its roads, so a vehicle could not go on along a closed road
  /// that is only partly in it.
  bool can_share_closures(const Street& first, const Street& second) const {
    return first.road == second.road ||
           (road_street_counts_[first.road] == 1 && road_street_counts_[second.road] == 1);
  }

  /// Whether street `index` has no room for a link of `link_length_mm`.
  bool is_shorter(uint32_t index, int32_t link_length_mm) const {
    const Street& street = streets_[index];
    return get_path_length_mm(street.center) <
           compute_street_length_mm(scenario_.roads[street.road], link_length_mm);
  }

  bool is_joinable(uint32_t index, int32_t link_length_mm) const {
    return !streets_[index].center.empty() && !has_endpoint_[index] && is_shorter(index, link_length_mm);
  }

  /// Joins the street beyond `end` of street `index` to it. Returns false if there is none that fits.
  bool extend_street(uint32_t index, size_t end, const JoinPass& pass) {
    Street& street = streets_[index];
    const std::vector<uint32_t>& neighbors = node_streets_[street.nodes[end]];
    if (neighbors.size() != 2) return false;
    const uint32_t other_index = neighbors[neighbors[0] == index ? 1 : 0];
    if (other_index == index || !is_joinable(other_index, pass.part_mm)) return false;
    Street& other = streets_[other_index];
    const bool is_reversed = other.nodes[end] == street.nodes[end];
    const uint32_t far_node = other.nodes[is_reversed ? 1 - end : end];
    const RoadSpec& road = scenario_.roads[street.road];
    const RoadSpec& other_road = scenario_.roads[other.road];
    if (far_node == street.nodes[1 - end] || road.level != other_road.level ||
        !can_share_closures(street, other) || road.is_single_track != other_road.is_single_track ||
        count_lanes(road, 0) != count_lanes(other_road, is_reversed ? 1 : 0) ||
        count_lanes(road, 1) != count_lanes(other_road, is_reversed ? 0 : 1) ||
        (pass.requires_equal_speed &&
         get_speed_limit(scenario_, street) != get_speed_limit(scenario_, other))) {
      return false;
    }
    saved_streets_.try_emplace(other_index, other);
    saved_node_streets_.try_emplace(far_node, node_streets_[far_node]);
    std::vector<LaneSegment> tail = std::exchange(other.center, {});
    if (is_reversed) tail = make_reversed_path(tail);
    if (end == 0) std::swap(street.center, tail);
    append_path(tail, 0, get_path_length_mm(tail), street.center);
    street.nodes[end] = far_node;
    std::ranges::replace(node_streets_[far_node], other_index, index);
    std::set<uint32_t> roads(street.joined_roads.begin(), street.joined_roads.end());
    roads.insert(other.joined_roads.begin(), other.joined_roads.end());
    roads.insert(other.road);
    roads.erase(street.road);
    street.joined_roads.assign(roads.begin(), roads.end());
    return true;
  }

  const Scenario& scenario_;
  std::vector<Street>& streets_;
  std::vector<bool> has_endpoint_;
  std::vector<std::vector<uint32_t>> node_streets_;
  std::vector<uint32_t> road_street_counts_;
  /// The entries that the extensions of the current street have changed, as they were before.
  std::map<uint32_t, Street> saved_streets_;
  std::map<uint32_t, std::vector<uint32_t>> saved_node_streets_;
};

}  // namespace

void join_short_streets(const Scenario& scenario, std::span<const StreetPosition> endpoints,
                        StreetGraph& graph) {
  StreetJoiner joiner(scenario, endpoints, graph);
  joiner.join_streets({});
  joiner.join_streets({.requires_equal_speed = false});
  joiner.join_streets({.start_mm = kMinJoinedLinkMm, .part_mm = kMinJoinedLinkMm});
  // The remaining streets without a link would lengthen a junction.
  joiner.join_streets({.start_mm = 2 * kMinJoinedLinkMm, .target_mm = 2 * kMinJoinedLinkMm});
  std::erase_if(graph.streets, [](const Street& street) { return street.center.empty(); });
}

}  // namespace throng
