#include "compiler/roads/road_flows.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

namespace throng {
namespace {

/// An endpoint this near a node is on none of its roads in particular.
constexpr int32_t kAtNodeDistanceMm = kLaneWidthMm / 2;
/// An endpoint in a junction and this near a node is also reached against the direction of a one-way road.
constexpr int32_t kNearNodeDistanceMm = 10000;

struct ArrivalDraft {
  uint32_t street = 0;
  int32_t offset_mm = 0;
  uint32_t exit = kNoIndex;
  PassedRoads passed;

  auto operator<=>(const ArrivalDraft&) const = default;
};

struct OriginDraft {
  int32_t offset_mm = 0;
  PassedRoads passed;
};

/// By street.
using OriginDrafts = std::map<uint32_t, OriginDraft>;

class FlowBuilder {
 public:
  explicit FlowBuilder(const RoadLayout& layout)
      : layout_(layout), map_(layout.get_map()), graph_(map_.graph), streets_(layout.get_streets()) {}

  void add_flows(ConditionBuilder& conditions, RoadArrays& arrays) const {
    const RoadEndpoints& endpoints = map_.endpoints;
    std::vector<RoadSlice> origin_slices;
    for (const WayPosition& origin : endpoints.origins)
      origin_slices.push_back(add_origins(origin, conditions, arrays));
    std::vector<std::vector<ArrivalDraft>> target_arrivals;
    for (const WayPosition& target : endpoints.targets) target_arrivals.push_back(list_arrivals(target));
    std::vector<std::set<ArrivalDraft>> arrivals(endpoints.destinations.size());
    for (size_t flow = 0; flow < endpoints.flow_origins.size(); ++flow) {
      const WayPosition& origin = endpoints.origins[endpoints.flow_origins[flow]];
      const RoadSlice origins = origin_slices[endpoints.flow_origins[flow]];
      arrays.flows.push_back({origin.point, origins, endpoints.flow_destinations[flow]});
      for (uint32_t destination = endpoints.flow_destinations[flow]; destination != kNoIndex;
           destination = endpoints.destinations[destination].fallback)
        add_local_arrivals(origin, origins.select_from<VehicleOrigin>(arrays.origins), destination,
                           arrivals[destination]);
    }
    for (size_t destination = 0; destination < arrivals.size(); ++destination) {
      const TargetSet& targets = endpoints.destinations[destination];
      for (const uint32_t target : targets.targets)
        arrivals[destination].insert(target_arrivals[target].begin(), target_arrivals[target].end());
      const RoadSlice slice = {static_cast<uint32_t>(arrays.arrivals.size()),
                               static_cast<uint32_t>(arrivals[destination].size())};
      arrays.destinations.push_back({slice, targets.exit, targets.fallback});
      for (const ArrivalDraft& draft : arrivals[destination])
        arrays.arrivals.push_back(
            {draft.street, draft.offset_mm, draft.exit, conditions.add_condition(draft.passed)});
    }
  }

 private:
  /// The zone that contains `position`; null if a street does.
  const JunctionZone* find_zone(const WayPosition& position) const {
    const std::vector<JunctionZone>& zones = layout_.get_zones().way_zones[position.way];
    const auto zone = std::ranges::lower_bound(zones, position.offset_mm, {}, &JunctionZone::end_mm);
    const bool is_after_street = zone != zones.begin() && position.offset_mm <= zone->begin_mm;
    const bool is_before_street = zone + 1 != zones.end() && position.offset_mm == zone->end_mm;
    return is_after_street || is_before_street ? nullptr : &*zone;
  }

  bool contains_start(const JunctionZone& zone, uint32_t arc) const {
    return graph_.convert_offset_mm(arc, arc % 2 == 0 ? zone.begin_mm : zone.end_mm) == 0;
  }

  /// The last street of `arc` that starts at or before `offset_mm`, or kNoIndex.
  uint32_t find_previous_street(uint32_t arc, int32_t offset_mm) const {
    const std::span<const uint32_t> streets = layout_.get_arc_streets(arc);
    const auto next = std::ranges::upper_bound(
        streets, offset_mm, {}, [&](uint32_t street) { return streets_[street].span.begin_mm; });
    return next == streets.begin() ? kNoIndex : next[-1];
  }

  /// Adds an origin on `street`, unless it has one. `spans` lead from the road point to the centre of the
  /// car.
  void add_origin(uint32_t street, std::span<const ArcSpan> spans, OriginDrafts& drafts) const {
    const LaneBundle& lanes = streets_[street].lanes;
    const ArcSpan& last = spans.back();
    OriginDraft draft = {std::clamp(lanes.convert_to_lane_offset_mm(last.end_mm) - kVehicleHalfLengthMm, 0,
                                    lanes.get_length_mm() - 2 * kVehicleHalfLengthMm)};
    draft.passed = {{spans.begin(), spans.end()}, true};
    const int32_t front_mm = lanes.convert_to_arc_offset_mm(draft.offset_mm + 2 * kVehicleHalfLengthMm);
    for (const ArcBarrier& barrier : map_.closables.get_barriers(last.arc)) {
      if (barrier.offset_mm > last.end_mm && barrier.stop_offset_mm < front_mm)
        draft.passed.closables.push_back(barrier.closable);
    }

    drafts.emplace(street, std::move(draft));
  }

  /// Of two paths to one street, the shorter is taken: the other can pass a door before its U-turn.
  void add_junction_origins(std::vector<JunctionPath> paths, OriginDrafts& drafts) const {
    std::ranges::stable_sort(paths, {}, &JunctionPath::measure_length_mm);
    for (const JunctionPath& path : paths) {
      if (path.to_street != kNoIndex && drafts.size() < kMaxOriginCount)
        add_origin(path.to_street, path.spans, drafts);
    }
  }

  OriginDrafts list_origins(const WayPosition& position) const {
    OriginDrafts drafts;
    std::vector<JunctionPath> paths;
    const JunctionZone* zone = find_zone(position);
    const int32_t length_mm = graph_.ways[position.way].get_length_mm();
    // The direction away from the nearer node.
    const uint32_t first_arc = 2 * position.way + (2 * position.offset_mm > length_mm ? 1 : 0);
    if (zone != nullptr && contains_start(*zone, first_arc) &&
        graph_.convert_offset_mm(first_arc, position.offset_mm) <= kAtNodeDistanceMm) {
      for (const uint32_t arc : graph_.node_arcs[graph_.get_start_node(first_arc)]) {
        if (graph_.get_lane_count(arc) > 0) append_slice(paths, layout_.list_paths(arc, 0));
      }
      add_junction_origins(std::move(paths), drafts);
      return drafts;
    }
    for (const uint32_t arc : {first_arc, first_arc ^ 1}) {
      const int32_t offset_mm = graph_.convert_offset_mm(arc, position.offset_mm);
      const bool has_lanes = graph_.get_lane_count(arc) > 0;
      if (zone == nullptr) {
        if (has_lanes)
          add_origin(find_previous_street(arc, offset_mm), std::array{ArcSpan{arc, offset_mm, offset_mm}},
                     drafts);
      } else if (has_lanes ||
                 (contains_start(*zone, arc ^ 1) && length_mm - offset_mm <= kNearNodeDistanceMm)) {
        append_slice(paths, layout_.list_paths(arc, offset_mm));
      }
    }
    add_junction_origins(std::move(paths), drafts);
    return drafts;
  }

  RoadSlice add_origins(const WayPosition& position, ConditionBuilder& conditions, RoadArrays& arrays) const {
    std::vector<VehicleOrigin> origins;
    for (const auto& [street, draft] : list_origins(position))
      origins.push_back({street, draft.offset_mm, conditions.add_condition(draft.passed)});
    return append_slice(arrays.origins, origins);
  }

  /// The exit of `target`, and the doors that may be before that exit, since vehicles arrive kExitMarginMm
  /// early.
  std::vector<uint32_t> list_exit_closables(const WayPosition& target, uint32_t arc) const {
    constexpr int32_t kDoorRangeMm = kExitMarginMm + 500;
    if (target.exit == kNoIndex) return {};
    std::vector<uint32_t> closables = {ClosableLayout().get_exit_closable(target.exit)};
    const auto add_doors = [&](uint32_t door_arc, int32_t offset_mm) {
      for (const ArcBarrier& barrier : map_.closables.get_barriers(door_arc)) {
        if (map_.closables.is_door(barrier.closable) &&
            std::abs(barrier.offset_mm - offset_mm) <= kDoorRangeMm)
          closables.push_back(barrier.closable);
      }
    };
    const int32_t offset_mm = graph_.convert_offset_mm(arc, target.offset_mm);
    add_doors(arc, offset_mm);
    for (const uint32_t next : graph_.node_arcs[graph_.get_end_node(arc)])
      add_doors(next, offset_mm - graph_.get_way(arc).get_length_mm());
    return closables;
  }

  std::vector<ArrivalDraft> list_arrivals(const WayPosition& target) const {
    std::vector<ArrivalDraft> arrivals;
    const JunctionZone* zone = find_zone(target);
    for (const uint32_t arc : {2 * target.way, 2 * target.way + 1}) {
      const int32_t offset_mm = graph_.convert_offset_mm(arc, target.offset_mm);
      const auto add_arrival = [&](uint32_t street, int32_t arc_offset_mm, std::span<const ArcSpan> spans) {
        arrivals.push_back({street,
                            std::max(streets_[street].lanes.convert_to_lane_offset_mm(arc_offset_mm), 1),
                            target.exit,
                            {{spans.begin(), spans.end()}, false, list_exit_closables(target, arc)}});
      };
      if (const uint32_t street = find_previous_street(arc, offset_mm); street != kNoIndex) {
        add_arrival(street, offset_mm,
                    std::array{ArcSpan{arc, std::min(streets_[street].span.end_mm, offset_mm), offset_mm}});
      }
      if (zone == nullptr || !contains_start(*zone, arc) ||
          (graph_.get_lane_count(arc) == 0 && offset_mm > kNearNodeDistanceMm))
        continue;
      for (const uint32_t street : layout_.get_entries(zone->junction).list_indices()) {
        const ArcSpan& span = streets_[street].span;
        for (JunctionPath& path : layout_.list_paths(span.arc, span.end_mm)) {
          const uint32_t last_arc = path.spans.back().arc;
          if (path.to_street != kNoIndex || graph_.get_end_node(last_arc) != graph_.get_start_node(arc) ||
              last_arc == (arc ^ 1))
            continue;
          if (offset_mm > kAtNodeDistanceMm) path.spans.push_back({arc, 0, offset_mm});
          add_arrival(street, span.end_mm, path.spans);
        }
      }
    }
    return arrivals;
  }

  /// A car that starts in the junction of its target is born past that junction, so it arrives at once.
  void add_local_arrivals(const WayPosition& origin, std::span<const VehicleOrigin> origins,
                          uint32_t destination, std::set<ArrivalDraft>& arrivals) const {
    const JunctionZone* origin_zone = find_zone(origin);
    if (origin_zone == nullptr) return;
    for (const uint32_t index : map_.endpoints.destinations[destination].targets) {
      const WayPosition& target = map_.endpoints.targets[index];
      const JunctionZone* zone = find_zone(target);
      if (zone == nullptr || zone->junction != origin_zone->junction) continue;
      for (const VehicleOrigin& start : origins)
        arrivals.insert({start.street,
                         kMinStreetLengthMm,
                         target.exit,
                         {.closables = list_exit_closables(target, 2 * target.way)}});
    }
  }

  const RoadLayout& layout_;
  const RoadMap& map_;
  const WayGraph& graph_;
  std::span<const StreetPlan> streets_;
};

}  // namespace

void add_vehicle_flows(const RoadLayout& layout, ConditionBuilder& conditions, RoadArrays& arrays) {
  FlowBuilder(layout).add_flows(conditions, arrays);
}

}  // namespace throng
