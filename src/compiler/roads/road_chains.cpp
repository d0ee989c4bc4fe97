#include "compiler/roads/road_chains.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// A link with room for one or two vehicles has less capacity than the junction that it replaces.
constexpr int32_t kMinJoinedLinkMm = 3 * kVehicleSpacingMm;
/// A link of this length passes the capacity of a lane behind a merge.
constexpr int32_t kFullLinkMm = 6 * kVehicleSpacingMm;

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

/// The only street beyond one end of another.
struct Neighbor {
  uint32_t index = 0;
  bool is_reversed = false;
  uint32_t far_node = 0;
};

class StreetJoiner {
 public:
  StreetJoiner(const Scenario& scenario, std::span<const StreetPosition> endpoints, StreetGraph& graph)
      : scenario_(scenario),
        endpoints_(endpoints),
        streets_(graph.streets),
        has_endpoint_(streets_.size()),
        node_streets_(graph.node_count) {
    for (const StreetPosition& endpoint : endpoints) has_endpoint_[endpoint.street] = true;
    for (uint32_t street = 0; street < streets_.size(); ++street) {
      for (const uint32_t node : streets_[street].nodes) node_streets_[node].push_back(street);
    }
  }

  /// A street that becomes a part of another is left without a centre line.
  void join_streets(const JoinPass& pass) {
    for (uint32_t index = 0; index < streets_.size(); ++index) {
      if (!is_extensible(index, pass.start_mm)) continue;
      saved_streets_ = {{index, streets_[index]}};
      saved_node_streets_.clear();
      for (const size_t end : {1, 0}) {
        while (is_shorter(index, pass.target_mm) && extend_street(index, end, pass)) {
        }
      }
      if (is_shorter(index, kMinJoinedLinkMm)) undo_extensions();
    }
  }

  /// Gives each short street room for a link of kFullLinkMm, from a part of its neighbour or from all of it.
  void lengthen_streets() {
    for (uint32_t index = 0; index < streets_.size(); ++index) {
      for (const size_t end : {1, 0}) {
        if (is_extensible(index, kFullLinkMm - kVehicleSpacingMm)) move_joint(index, end);
      }
    }
  }

 private:
  void move_joint(uint32_t index, size_t end) {
    const std::optional<Neighbor> neighbor = find_neighbor(index, end, true);
    if (!neighbor) return;
    Street& street = streets_[index];
    Street& other = streets_[neighbor->index];
    const int32_t target_mm = compute_street_length_mm(scenario_.roads[street.road], kFullLinkMm);
    const int32_t moved_mm = target_mm - get_path_length_mm(street.center);
    const int32_t length_mm = get_path_length_mm(other.center);
    if (length_mm - moved_mm < target_mm) {
      extend_street(index, end, {.part_mm = 2 * target_mm});
      return;
    }
    const bool is_start = other.nodes[0] == street.nodes[end];
    const auto is_near_joint = [&](const StreetPosition& endpoint) {
      if (endpoint.street != neighbor->index) return false;
      const int32_t offset_mm = project_onto_path(other.center, endpoint.point).offset_mm;
      return (is_start ? offset_mm : length_mm - offset_mm) < moved_mm + kMinJoinedLinkMm;
    };
    if (has_endpoint_[neighbor->index] && std::ranges::any_of(endpoints_, is_near_joint)) return;
    const int32_t cut_mm = is_start ? moved_mm : length_mm - moved_mm;
    std::array<std::vector<LaneSegment>, 2> parts;
    append_path(other.center, 0, cut_mm, parts[0]);
    append_path(other.center, cut_mm, length_mm, parts[1]);
    other.center = std::move(parts[is_start ? 1 : 0]);
    append_part(street, end, *neighbor, std::move(parts[is_start ? 0 : 1]));
  }

  void undo_extensions() {
    for (auto& [index, street] : saved_streets_) streets_[index] = std::move(street);
    for (auto& [node, streets] : saved_node_streets_) node_streets_[node] = std::move(streets);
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

  /// All routes of the only origin, destination or exit of a dead end pass the next street, so they can share
  /// its closures.
  bool is_extensible(uint32_t index, int32_t link_length_mm) const {
    const auto is_dead_end = [&](uint32_t node) { return node_streets_[node].size() == 1; };
    if (!has_endpoint_[index]) return is_joinable(index, link_length_mm);
    if (std::ranges::none_of(streets_[index].nodes, is_dead_end) || !is_shorter(index, link_length_mm))
      return false;
    std::set<uint32_t> exits;
    size_t point_count = 0;
    for (const StreetPosition& endpoint : endpoints_) {
      if (endpoint.street != index) continue;
      if (endpoint.exit == kNoIndex) {
        ++point_count;
      } else {
        exits.insert(endpoint.exit);
      }
    }
    return point_count + exits.size() == 1;
  }

  /// The street beyond `end` of street `index`, if there is only one, and it has equal lanes.
  std::optional<Neighbor> find_neighbor(uint32_t index, size_t end, bool requires_equal_speed) const {
    const Street& street = streets_[index];
    const std::vector<uint32_t>& neighbors = node_streets_[street.nodes[end]];
    if (neighbors.size() != 2) return std::nullopt;
    const uint32_t other_index = neighbors[neighbors[0] == index ? 1 : 0];
    const Street& other = streets_[other_index];
    const bool is_reversed = other.nodes[end] == street.nodes[end];
    const uint32_t far_node = other.nodes[is_reversed ? 1 - end : end];
    const RoadSpec& road = scenario_.roads[street.road];
    const RoadSpec& other_road = scenario_.roads[other.road];
    if (other_index == index || far_node == street.nodes[1 - end] || road.level != other_road.level ||
        road.is_single_track != other_road.is_single_track ||
        count_lanes(road, 0) != count_lanes(other_road, is_reversed ? 1 : 0) ||
        count_lanes(road, 1) != count_lanes(other_road, is_reversed ? 0 : 1) ||
        (requires_equal_speed && get_speed_limit(scenario_, street) != get_speed_limit(scenario_, other))) {
      return std::nullopt;
    }
    return Neighbor{other_index, is_reversed, far_node};
  }

  /// `tail` is the part of the centre line of `neighbor` that adjoins `end` of `street`.
  void append_part(Street& street, size_t end, const Neighbor& neighbor,
                   std::vector<LaneSegment> tail) const {
    if (neighbor.is_reversed) tail = make_reversed_path(tail);
    if (end == 0) std::swap(street.center, tail);
    append_path(tail, 0, get_path_length_mm(tail), street.center);
    const Street& other = streets_[neighbor.index];
    std::set<uint32_t> roads(street.joined_roads.begin(), street.joined_roads.end());
    roads.insert(other.joined_roads.begin(), other.joined_roads.end());
    roads.insert(other.road);
    roads.erase(street.road);
    street.joined_roads.assign(roads.begin(), roads.end());
  }

  /// Joins the street beyond `end` of street `index` to it. Returns false if there is none that fits.
  bool extend_street(uint32_t index, size_t end, const JoinPass& pass) {
    Street& street = streets_[index];
    const std::optional<Neighbor> neighbor = find_neighbor(index, end, pass.requires_equal_speed);
    if (!neighbor || !is_joinable(neighbor->index, pass.part_mm)) return false;
    Street& other = streets_[neighbor->index];
    saved_streets_.try_emplace(neighbor->index, other);
    saved_node_streets_.try_emplace(neighbor->far_node, node_streets_[neighbor->far_node]);
    append_part(street, end, *neighbor, std::exchange(other.center, {}));
    street.nodes[end] = neighbor->far_node;
    std::ranges::replace(node_streets_[neighbor->far_node], neighbor->index, index);
    return true;
  }

  const Scenario& scenario_;
  std::span<const StreetPosition> endpoints_;
  std::vector<Street>& streets_;
  std::vector<bool> has_endpoint_;
  std::vector<std::vector<uint32_t>> node_streets_;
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
  joiner.lengthen_streets();
  std::erase_if(graph.streets, [](const Street& street) { return street.center.empty(); });
}

}  // namespace throng
