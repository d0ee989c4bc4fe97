#include "importer/osm/walk_network.h"

#include <fmt/format.h>

#include <map>
#include <numeric>
#include <set>

#include "compiler/disjoint_sets.h"
#include "importer/planar.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Untagged ways of at most this length in all lie on the level of the ways and areas that they join.
constexpr double kMaxInheritingLengthM = 50;
/// Closed ways are followed this far from a node.
constexpr double kMaxClosedLinkLengthM = 30;

/// The walkable ways at one map node.
struct NodeUse {
  int way_count = 0;
  double max_width_m = 0;
  /// The floors of the level ways; of those with `level`; and of those that pass through it with `level`.
  std::set<Floor> floors;
  std::set<Floor> levels;
  std::set<Floor> passing_levels;
  /// The steps and ramps with a range of levels.
  int flight_count = 0;
};

bool is_level(const WayProperties& way) {
  return way.kind == WayProperties::Kind::kPath && way.floors.min == way.floors.max;
}

class NetworkBuilder {
 public:
  NetworkBuilder(const OsmMap& map, ImportSummary& summary) : map_(map), summary_(summary) {}

  WalkNetwork build_network() {
    for (const OsmArea& area : map_.areas) {
      for (const auto& [id, point] : area.nodes) node_areas_[id].push_back(&area);
    }
    for (const OsmWay& way : map_.ways) {
      if (!way.properties.is_walkable) continue;
      for (size_t index = 0; index < way.points.size(); ++index) add_use(way, index);
    }
    for (const OsmWay& way : map_.ways) {
      if (way.properties.is_walkable) add_edges(way);
    }
    inherit_levels();
    std::vector<std::optional<Floor>> floors;
    for (WalkNode& node : network_.nodes) floors.push_back(find_fixed_floor(node));
    infer_floors(floors);
    for (size_t i = 0; i < floors.size(); ++i) network_.nodes[i].floor = floors[i].value_or(0);
    separate_flights();
    mark_closed_ends();
    return std::move(network_);
  }

 private:
  void add_use(const OsmWay& way, size_t index) {
    const FloorRange& floors = way.properties.floors;
    NodeUse& use = uses_[way.node_ids[index]];
    ++use.way_count;
    use.max_width_m = std::max(use.max_width_m, way.properties.width_m);
    if (floors.min != floors.max) ++use.flight_count;
    if (!is_level(way.properties)) return;
    use.floors.insert(floors.min);
    if (floors.source != FloorRange::Source::kLevel) return;
    use.levels.insert(floors.min);
    if (index > 0 && index + 1 < way.points.size()) use.passing_levels.insert(floors.min);
  }

  /// Whether a map node stands for points above each other, as in an elevator or a stairwell.
  bool is_stacked(int64_t id) const {
    const NodeUse& use = uses_.at(id);
    const NodeProperties node = map_.get_node_properties(id);
    return (node.is_elevator && !use.floors.empty()) || use.passing_levels.size() > 1 ||
           (use.levels.size() > 1 && (node.is_repeated || use.flight_count > 1));
  }

  /// The floor on which `way` meets its stacked node `index`.
  Floor choose_stacked_floor(const OsmWay& way, size_t index) const {
    const auto [min, max, source] = way.properties.floors;
    const std::set<Floor>& floors = uses_.at(way.node_ids[index]).floors;
    if (is_level(way.properties)) return min;
    if (floors.contains(min) != floors.contains(max)) return floors.contains(min) ? min : max;
    if (!floors.contains(min)) return *floors.begin();
    return (way.properties.incline >= 0) == (index > 0) ? max : min;
  }

  uint32_t get_node(const OsmWay& way, size_t index) {
    const int64_t id = way.node_ids[index];
    if (map_.get_node_properties(id).is_elevator)
      summary_.add_note("left out: elevators between floors", fmt::format("node {}", id));
    const Floor floor = is_stacked(id) ? choose_stacked_floor(way, index) : 0;
    const auto [entry, is_new] = node_indices_.emplace(std::pair(id, floor), network_.nodes.size());
    if (is_new) network_.nodes.push_back({id, way.points[index], floor});
    return entry->second;
  }

  void add_edges(const OsmWay& way) {
    const std::optional<Floor> floor =
        is_level(way.properties) ? std::optional(way.properties.floors.min) : std::nullopt;
    for (size_t first = 0, last = 1; last < way.points.size(); ++last) {
      const int64_t id = way.node_ids[last];
      const NodeProperties node = map_.get_node_properties(id);
      const bool is_junction = uses_[id].way_count > 1 || (floor && node_areas_.contains(id));
      if (last + 1 < way.points.size() && !is_junction && !node.blocks_pedestrians && !node.opening_width_m)
        continue;
      WalkEdge edge = {&way,
                       {way.points.begin() + first, way.points.begin() + last + 1},
                       {get_node(way, first), get_node(way, last)}};
      edge.length_m = measure_line(edge.points).back();
      edge.width_m = way.properties.width_m + 2 * std::abs(way.properties.offset_m);
      edge.floor = floor;
      for (const int end : {0, 1})
        network_.nodes[edge.nodes[end]].ends.push_back({static_cast<uint32_t>(network_.edges.size()), end});
      network_.edges.push_back(std::move(edge));
      first = last;
    }
  }

  std::span<const OsmArea* const> get_areas(const WalkNode& node) const {
    const auto entry = node_areas_.find(node.id);
    return entry == node_areas_.end() || is_stacked(node.id) ? std::span<const OsmArea* const>()
                                                             : entry->second;
  }

  static bool is_untagged(const WalkEdge& edge) {
    return edge.floor && edge.way->properties.floors.source == FloorRange::Source::kDefault;
  }

  /// Indoors, mappers often omit `level` on a landing or a short link.
  void inherit_levels() {
    DisjointSets sets(network_.nodes.size());
    for (const WalkEdge& edge : network_.edges) {
      if (is_untagged(edge)) sets.unite_sets(edge.nodes[0], edge.nodes[1]);
    }
    struct Component {
      double length_m = 0;
      Floor min = INT32_MIN;
      Floor max = INT32_MAX;
    };
    std::vector<Component> components(network_.nodes.size());
    for (uint32_t index = 0; index < network_.nodes.size(); ++index) {
      Component& component = components[sets.find_root(index)];
      const auto add_neighbor = [&](const FloorRange& floors) {
        const bool has_level = floors.source == FloorRange::Source::kLevel;
        component.min = std::max(component.min, has_level ? floors.min : 0);
        component.max = std::min(component.max, has_level ? floors.max : 0);
      };
      for (const OsmArea* area : get_areas(network_.nodes[index])) add_neighbor(area->floors);
      for (const auto& [edge_index, end] : network_.nodes[index].ends) {
        const WalkEdge& edge = network_.edges[edge_index];
        const WayProperties& way = edge.way->properties;
        if (is_untagged(edge)) {
          component.length_m += way.rank > 0 ? INFINITY : edge.length_m / 2;
        } else if (edge.floor || way.floors.min != way.floors.max) {
          add_neighbor(way.floors);
        }
      }
    }
    for (WalkEdge& edge : network_.edges) {
      const Component& component = components[sets.find_root(edge.nodes[0])];
      if (!is_untagged(edge) || component.length_m > kMaxInheritingLengthM || component.min > component.max)
        continue;
      edge.floor = std::clamp(0, component.min, component.max);
      if (edge.floor != 0)
        summary_.add_note("assumed: a short way without 'level' is on the level that it joins",
                          describe_way(*edge.way));
    }
  }

  /// The floor of the node's areas, or else of its level edges; of several, the one that most edges are on.
  std::optional<Floor> find_fixed_floor(WalkNode& node) const {
    std::map<Floor, std::pair<bool, int>> scores;
    for (const auto& [index, end] : node.ends) {
      if (const std::optional<Floor> floor = network_.edges[index].floor) scores[*floor].second += 2;
    }
    for (const OsmArea* area : get_areas(node)) {
      node.is_on_area = scores[area->floors.min].first = true;
      if (find_tagged_floor(node.ends[0], std::nullopt) == area->floors.min)
        ++scores[area->floors.min].second;
    }
    if (scores.empty()) return is_stacked(node.id) ? node.floor : map_.get_node_properties(node.id).floor;
    return std::ranges::max_element(scores, {}, [](const auto& entry) { return entry.second; })->first;
  }

  /// The floor at an end of steps or a ramp, from its range of levels.
  std::optional<Floor> find_tagged_floor(const WalkEdgeEnd& end, std::optional<Floor> other_floor) const {
    const WayProperties& way = network_.edges[end.edge].way->properties;
    const auto [min, max, source] = way.floors;
    if (min == max) return std::nullopt;
    if (other_floor == min || other_floor == max) return min + max - *other_floor;
    if (way.incline == 0) return std::nullopt;
    return (way.incline > 0) == (end.end == 1) ? max : min;
  }

  /// The floor of an area in which steps end without sharing a node with it.
  std::optional<Floor> find_area_floor(const WalkNode& node, std::optional<Floor> other_floor) const {
    for (const OsmArea& area : map_.areas) {
      const bool is_candidate =
          area.floors.min != other_floor && area.floors.source == FloorRange::Source::kLevel;
      if (is_candidate && area.box.intersects({node.point, node.point}) &&
          contains_point(area.outline, node.point))
        return area.floors.min;
    }
    return std::nullopt;
  }

  /// Gives floors to the nodes that have only steps and ramps: first from the tags, then from their
  /// neighbours.
  void infer_floors(std::vector<std::optional<Floor>>& floors) const {
    std::vector<uint32_t> pending;
    for (uint32_t index = 0; index < floors.size(); ++index) {
      if (!floors[index]) pending.push_back(index);
    }
    for (const bool is_guessing : {false, true}) {
      const auto infer_floor = [&](uint32_t index) {
        const WalkNode& node = network_.nodes[index];
        std::vector<Floor> hints;
        for (const WalkEdgeEnd& end : node.ends) {
          const WalkEdge& edge = network_.edges[end.edge];
          const std::optional<Floor> other_floor = floors[edge.nodes[1 - end.end]];
          std::optional<Floor> hint = find_tagged_floor(end, other_floor);
          if (!hint && is_guessing && node.ends.size() == 1) hint = find_area_floor(node, other_floor);
          if (!hint && is_guessing) hint = other_floor;
          if (hint) hints.push_back(*hint);
        }
        if (hints.empty()) return false;
        // Two flights that both lead from level 0 to level 1 meet on a landing halfway up.
        const auto [min, max] = std::ranges::minmax(hints);
        const FloorRange& range = network_.edges[node.ends[0].edge].way->properties.floors;
        const bool is_landing = node.ends.size() > 1 && range.min != range.max &&
                                std::ranges::all_of(node.ends, [&](const WalkEdgeEnd& end) {
                                  const FloorRange& other = network_.edges[end.edge].way->properties.floors;
                                  return other.min == range.min && other.max == range.max;
                                });
        floors[index] = is_landing ? std::midpoint(range.min, range.max) : std::clamp(0, min, max);
        return true;
      };
      while (std::erase_if(pending, infer_floor) > 0) continue;
    }
  }

  /// Steps on a bridge or in a tunnel, between two nodes on another floor, pass over or under that floor.
  void separate_flights() {
    for (WalkEdge& edge : network_.edges) {
      const WayProperties& way = edge.way->properties;
      const Floor floor = network_.nodes[edge.nodes[0]].floor;
      if (way.kind == WayProperties::Kind::kSteps && way.floors.source == FloorRange::Source::kLayer &&
          floor == network_.nodes[edge.nodes[1]].floor && floor != way.floors.min) {
        edge.floor = way.floors.min;
      }
    }
  }

  /// By node ID: the closed ways at the node, each with the index of a neighbouring point.
  using ClosedLinks = std::unordered_map<int64_t, std::vector<std::pair<const OsmWay*, size_t>>>;

  /// A node of a way or an area that the joint at `start` would reach, and to which closed ways lead from
  /// there.
  std::optional<int64_t> find_closed_neighbor(int64_t start_id, const Point2& start,
                                              const ClosedLinks& links) const {
    std::set<int64_t> visited_ids = {start_id};
    for (std::vector<int64_t> pending = {start_id}; !pending.empty();) {
      const int64_t id = pending.back();
      pending.pop_back();
      for (const auto& [way, index] : links.at(id)) {
        const int64_t other_id = way->node_ids[index];
        const double distance_m = compute_distance(start, way->points[index]) / kMillimetresPerMetre;
        if (distance_m > kMaxClosedLinkLengthM || !visited_ids.insert(other_id).second) continue;
        const auto use = uses_.find(other_id);
        if (use == uses_.end() && !node_areas_.contains(other_id)) {
          pending.push_back(other_id);
        } else if (distance_m <= std::min(uses_.at(start_id).max_width_m / 2, kMaxCapLengthM) +
                                     kMinPassageWidthM +
                                     (use == uses_.end() ? 0 : use->second.max_width_m / 2)) {
          return other_id;
        }
      }
    }
    return std::nullopt;
  }

  void mark_closed_ends() {
    ClosedLinks links;
    for (const OsmWay& way : map_.closed_ways) {
      for (size_t i = 1; i < way.points.size(); ++i) {
        links[way.node_ids[i - 1]].emplace_back(&way, i);
        links[way.node_ids[i]].emplace_back(&way, i - 1);
      }
    }
    std::set<int64_t> closed_end_ids;
    for (WalkNode& node : network_.nodes) {
      node.is_closed_end = node.ends.size() == 1 && !node.is_on_area && links.contains(node.id) &&
                           find_closed_neighbor(node.id, node.point, links);
      if (node.is_closed_end) closed_end_ids.insert(node.id);
    }
    for (const OsmWay& way : map_.closed_ways) {
      for (size_t i = 0; i < way.points.size(); ++i) {
        const int64_t id = way.node_ids[i];
        if (!uses_.contains(id) || closed_end_ids.contains(id)) continue;
        const std::optional<int64_t> other_id = find_closed_neighbor(id, way.points[i], links);
        if (other_id && !closed_end_ids.contains(*other_id))
          summary_.add_note("ignored: closed ways where they can be passed on an overlapping way",
                            describe_way(way));
      }
    }
  }

  const OsmMap& map_;
  ImportSummary& summary_;
  std::unordered_map<int64_t, std::vector<const OsmArea*>> node_areas_;
  std::unordered_map<int64_t, NodeUse> uses_;
  std::map<std::pair<int64_t, Floor>, uint32_t> node_indices_;
  WalkNetwork network_;
};

}  // namespace

double WalkEdge::get_extent(bool is_left) const {
  return width_m / 2 + std::min(0.0, (is_left ? 2 : -2) * way->properties.offset_m);
}

Area WalkEdge::make_strip(std::span<const Point2> part) const {
  const double narrow_m = std::min(get_extent(true), get_extent(false));
  Area strip = buffer_line(part, narrow_m * kMillimetresPerMetre, false);
  if (way->properties.offset_m == 0) return strip;
  // The wider side is a rectangle for each segment, and a triangle for each bend.
  const double wide_m = std::copysign(width_m / 2, way->properties.offset_m);
  std::optional<Vector2> previous_corner;
  for (size_t i = 1; i < part.size(); ++i) {
    const Vector2 start = convert_to_vector(part[i - 1]);
    const Vector2 end = convert_to_vector(part[i]);
    const Vector2 side = (end - start).get_unit().get_left() * wide_m;
    strip.push_back({round_to_millimetres(VectorRing{start, end, end + side, start + side})});
    if (previous_corner)
      strip.push_back({round_to_millimetres(VectorRing{start, *previous_corner, start + side})});
    previous_corner = end + side;
  }
  return strip;
}

WalkNetwork build_walk_network(const OsmMap& map, ImportSummary& summary) {
  return NetworkBuilder(map, summary).build_network();
}

}  // namespace throng
