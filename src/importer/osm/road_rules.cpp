#include "importer/osm/road_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "scenario/scenario_limits.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using RoadControl = NodeProperties::Control;

/// A signal or a sign controls a junction up to this far ahead.
constexpr double kMaxControlDistanceMm = 50'000;

/// A segment of a road, in one direction.
struct RoadStep {
  uint32_t road = 0;
  size_t from = 0;
  size_t to = 0;

  /// 1 in the order of the way's nodes, otherwise -1.
  int get_direction() const { return to > from ? 1 : -1; }
};

class RoadNodeIndex {
 public:
  explicit RoadNodeIndex(std::span<const OsmWay> roads) : roads_(roads) {
    for (uint32_t road = 0; road < roads.size(); ++road) {
      for (size_t i = 1; i < roads[road].points.size(); ++i) {
        steps_[roads[road].node_ids[i - 1]].push_back({road, i - 1, i});
        steps_[roads[road].node_ids[i]].push_back({road, i, i - 1});
      }
    }
  }

  /// By node ID, the steps that start there, whether or not cars may take them.
  const std::map<int64_t, std::vector<RoadStep>>& get_steps() const { return steps_; }

  int64_t get_end_node(const RoadStep& step) const { return roads_[step.road].node_ids[step.to]; }
  bool is_junction(int64_t node_id) const { return steps_.at(node_id).size() > 2; }

  bool has_lanes(const RoadStep& step, bool is_reversed = false) const {
    return roads_[step.road].properties.road->lane_counts[(step.get_direction() > 0) == is_reversed] > 0;
  }

  /// The distance to the junction that cars reach from `step` on, and their last step.
  std::optional<std::pair<double, RoadStep>> find_junction_ahead(RoadStep step) const {
    for (double distance_mm = 0; has_lanes(step);) {
      distance_mm += compute_distance(roads_[step.road].points[step.from], roads_[step.road].points[step.to]);
      const std::vector<RoadStep>& next = steps_.at(get_end_node(step));
      if (distance_mm > kMaxControlDistanceMm || next.size() == 1) break;
      if (next.size() > 2) return std::pair(distance_mm, step);
      step = next[next[0].road == step.road && next[0].to == step.from ? 1 : 0];
    }
    return std::nullopt;
  }

  /// The last step to the nearest junction ahead of a node that is none. A `direction` of 0 allows both.
  std::optional<RoadStep> find_approach(int64_t node_id, int direction) const {
    std::optional<std::pair<double, RoadStep>> nearest;
    for (const RoadStep& step : steps_.at(node_id)) {
      const auto found = step.get_direction() == -direction ? std::nullopt : find_junction_ahead(step);
      if (found && (!nearest || found->first < nearest->first)) nearest = found;
    }
    return nearest ? std::optional(nearest->second) : std::nullopt;
  }

 private:
  std::span<const OsmWay> roads_;
  std::map<int64_t, std::vector<RoadStep>> steps_;
};

struct JunctionSigns {
  bool has_signal = false;
  std::set<uint32_t> minor_roads;
};

/// By the node ID of the junction.
std::map<int64_t, JunctionSigns> collect_signs(const OsmMap& map, const RoadNodeIndex& index,
                                               ImportSummary& summary) {
  std::map<int64_t, JunctionSigns> junctions;
  for (const auto& [id, steps] : index.get_steps()) {
    const NodeProperties node = map.get_node_properties(id);
    if (node.control == RoadControl::kNone) continue;
    const std::string name = fmt::format("node {}", id);
    const bool is_signal = node.control == RoadControl::kSignal;
    if (index.is_junction(id)) {
      if (is_signal) junctions[id].has_signal = true;
      if (!is_signal) summary.add_note("ignored: stop and give-way signs that name no approach", name);
    } else if (const std::optional<RoadStep> step = index.find_approach(id, node.control_direction)) {
      JunctionSigns& signs = junctions[index.get_end_node(*step)];
      signs.has_signal |= is_signal;
      if (!is_signal) signs.minor_roads.insert(step->road);
    } else {
      summary.add_note(is_signal ? "ignored: traffic signals that are at no junction of roads"
                                 : "ignored: stop and give-way signs that are at no junction of roads",
                       name);
    }
  }
  return junctions;
}

bool has_node(const OsmWay& road, int64_t node_id) {
  return std::ranges::find(road.node_ids, node_id) != road.node_ids.end();
}

class RestrictionBuilder {
 public:
  explicit RestrictionBuilder(std::span<const OsmWay> roads) : roads_(roads) {
    for (uint32_t road = 0; road < roads.size(); ++road) way_roads_[roads[road].id].push_back(road);
  }

  /// Absent if the members are no roads, are repeated, or do not meet.
  std::optional<TurnRestrictionSpec> build_spec(const OsmRestriction& restriction) const {
    for (const uint32_t from_road : get_roads(restriction.from_way)) {
      const OsmWay& from = roads_[from_road];
      for (size_t index = 0; index < from.points.size(); ++index) {
        if (restriction.via_node && from.node_ids[index] != restriction.via_node) continue;
        TurnRestrictionSpec spec = {.name = {fmt::format("restriction {}", restriction.id)},
                                    .from_road = from_road,
                                    .at = from.points[index],
                                    .is_only = restriction.is_only};
        if (complete_path(restriction, from.node_ids[index], spec)) return spec;
      }
    }
    return std::nullopt;
  }

  /// Whether cars reach `spec.at` on `spec.from_road` from both sides, so that the turn is ambiguous.
  bool has_two_approaches(const TurnRestrictionSpec& spec) const {
    const OsmWay& from = roads_[spec.from_road];
    return from.points.front() != spec.at && from.points.back() != spec.at &&
           std::ranges::min(from.properties.road->lane_counts) > 0;
  }

 private:
  std::span<const uint32_t> get_roads(int64_t way_id) const {
    const auto entry = way_roads_.find(way_id);
    return entry == way_roads_.end() ? std::span<const uint32_t>() : entry->second;
  }

  /// Follows all `via` ways from `node_id`, each from end to end, and sets the roads of `spec`.
  bool complete_path(const OsmRestriction& restriction, int64_t node_id, TurnRestrictionSpec& spec) const {
    std::vector<uint32_t> remaining;
    for (const int64_t way_id : restriction.via_ways) {
      if (get_roads(way_id).empty() || way_id == restriction.from_way || way_id == restriction.to_way ||
          std::ranges::count(restriction.via_ways, way_id) > 1)
        return false;
      std::ranges::copy(get_roads(way_id), std::back_inserter(remaining));
    }
    if (remaining.size() > kMaxScenarioViaCount) return false;
    while (!remaining.empty()) {
      const auto next = std::ranges::find_if(remaining, [&](uint32_t road) {
        return roads_[road].node_ids.front() == node_id || roads_[road].node_ids.back() == node_id;
      });
      if (next == remaining.end()) return false;
      const std::vector<int64_t>& node_ids = roads_[*next].node_ids;
      node_id = node_ids.front() == node_id ? node_ids.back() : node_ids.front();
      spec.via_roads.push_back(*next);
      remaining.erase(next);
    }
    const std::span<const uint32_t> to_roads = get_roads(restriction.to_way);
    const auto to_road =
        std::ranges::find_if(to_roads, [&](uint32_t road) { return has_node(roads_[road], node_id); });
    if (to_road != to_roads.end()) spec.to_road = *to_road;
    return to_road != to_roads.end();
  }

  std::span<const OsmWay> roads_;
  /// A way is several roads where it is cut.
  std::unordered_map<int64_t, std::vector<uint32_t>> way_roads_;
};

}  // namespace

std::vector<OsmJunction> list_junction_controls(const OsmMap& map, std::span<const OsmWay> roads,
                                                ImportSummary& summary) {
  const RoadNodeIndex index(roads);
  std::vector<OsmJunction> junctions;
  for (const auto& [id, signs] : collect_signs(map, index, summary)) {
    const std::vector<RoadStep>& steps = index.get_steps().at(id);
    const OsmWay& road = roads[steps[0].road];
    JunctionSpec spec = {.name = {fmt::format("signal {}", id)}, .at = road.points[steps[0].from]};
    if (!signs.has_signal) {
      // A roundabout has right of way anyway.
      if (std::ranges::any_of(
              steps, [&](const RoadStep& step) { return roads[step.road].properties.road->is_roundabout; }))
        continue;
      if (std::ranges::all_of(steps, [&, &minor_roads = signs.minor_roads](const RoadStep& step) {
            return !index.has_lanes(step, true) || minor_roads.contains(step.road);
          })) {
        summary.add_note("ignored: stop and give-way signs on all approaches", fmt::format("node {}", id));
        continue;
      }
      spec.name.id = fmt::format("priority {}", id);
      spec.control = JunctionSpec::Control::kPriority;
      spec.minor_roads.assign(signs.minor_roads.begin(), signs.minor_roads.end());
    } else {
      summary.add_note("assumed: traffic signals respond to the traffic", fmt::format("node {}", id));
    }
    junctions.push_back({std::move(spec), road.properties.floors.min});
  }
  return junctions;
}

std::vector<OsmCrossing> list_pedestrian_crossings(const OsmMap& map, std::span<const OsmWay> roads) {
  std::set<int64_t> node_ids;
  for (const auto& [id, node] : map.nodes) {
    if (node.is_crossing) node_ids.insert(id);
  }
  for (const OsmWay& way : map.ways) {
    if (way.properties.is_crossing && way.properties.is_walkable && !way.properties.road)
      node_ids.insert(way.node_ids.begin(), way.node_ids.end());
  }
  std::vector<OsmCrossing> crossings;
  for (const OsmWay& road : roads) {
    for (size_t i = 0; i < road.points.size(); ++i) {
      if (node_ids.erase(road.node_ids[i]) == 0) continue;
      crossings.push_back({{.name = {fmt::format("crossing {}", road.node_ids[i])}, .at = road.points[i]},
                           road.properties.floors.min});
    }
  }
  return crossings;
}

std::vector<TurnRestrictionSpec> list_turn_restrictions(const OsmMap& map, std::span<const OsmWay> roads,
                                                        ImportSummary& summary) {
  const RestrictionBuilder builder(roads);
  std::vector<TurnRestrictionSpec> specs;
  for (const OsmRestriction& restriction : map.restrictions) {
    const std::string name = fmt::format("relation {}", restriction.id);
    std::optional<TurnRestrictionSpec> spec = builder.build_spec(restriction);
    if (!spec) {
      summary.add_note("left out: turn restrictions whose ways are no roads of the extract, or do not meet",
                       name);
    } else if (builder.has_two_approaches(*spec)) {
      summary.add_note("left out: turn restrictions whose 'from' way arrives from both sides", name);
    } else {
      specs.push_back(std::move(*spec));
    }
  }
  return specs;
}

}  // namespace throng
