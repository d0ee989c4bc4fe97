#include "compiler/roads/road_endpoints.h"

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>
#include <optional>
#include <tuple>

#include "compiler/roads/road_paths.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

class EndpointLocator {
 public:
  EndpointLocator(const Scenario& scenario, const WayGraph& graph)
      : scenario_(scenario), graph_(graph), index_(graph.list_centers()) {
    for (const AreaSpec& exit : scenario.exits) {
      ExitRegion& region = exit_regions_.emplace_back();
      visit_rings(exit.area, [&](std::span<const Point2> ring) {
        for (const Point2& point : ring) region.box.add_point(point);
      });
      region.box = region.box.get_grown(2 * kExitMarginMm);
      region.elevation_mm = scenario.levels[exit.level].elevation_mm;
    }
  }

  RoadEndpoints locate_flows() && {
    for (const VehicleFlowSpec& flow : scenario_.vehicles) {
      endpoints_.flow_origins.push_back(ensure_position(find_nearest_position(flow.from), true));
      endpoints_.flow_destinations.push_back(flow.to ? ensure_point_destination(*flow.to)
                                                     : ensure_exit_destination(flow.exits));
    }
    return std::move(endpoints_);
  }

  /// Where ways cross the boundary of `exit`, and their dead ends in it.
  std::vector<WayPosition> list_exit_positions(uint32_t exit) {
    std::vector<WayPosition> positions;
    index_.visit_items(exit_regions_[exit].box, 0, [&](const SegmentIndex::Item& item) {
      const LaneSegment& segment = *item.segment;
      if (!admits_vehicles_at(exit, segment.start)) return;
      const auto add_position = [&](int32_t offset_mm) {
        positions.push_back({item.path, offset_mm, segment.compute_point(offset_mm), exit});
      };
      visit_rings(ensure_area(exit), [&](std::span<const Point2> ring) {
        for (size_t index = 0; index < ring.size(); ++index) {
          if (const auto offset_mm = find_crossing_mm(segment, ring[index], ring[(index + 1) % ring.size()]))
            add_position(*offset_mm);
        }
      });
      const Way& way = graph_.ways[item.path];
      for (const size_t end : {0, 1}) {
        const int32_t offset_mm = end == 0 ? 0 : get_path_length_mm(way.center);
        if (item.segment == (end == 0 ? &way.center.front() : &way.center.back()) &&
            graph_.is_dead_end(way.nodes[end]) && is_in_exit(exit, segment.compute_point(offset_mm)))
          add_position(offset_mm);
      }
    });
    return positions;
  }

 private:
  struct ExitRegion {
    Box2 box;
    int32_t elevation_mm = 0;
    /// With the margin; computed only for exits near roads.
    Area area;
  };

  /// The lane offset at which `segment` crosses the edge from `start` to `end`.
  static std::optional<int32_t> find_crossing_mm(const LaneSegment& segment, const Point2& start,
                                                 const Point2& end) {
    const float start_lateral_mm = segment.compute_lateral_mm({start.x, start.y});
    const float end_lateral_mm = segment.compute_lateral_mm({end.x, end.y});
    if ((start_lateral_mm > 0) == (end_lateral_mm > 0)) return std::nullopt;
    const float start_mm = segment.compute_along_mm({start.x, start.y});
    const int32_t along_mm =
        round_to_integer(start_mm + (segment.compute_along_mm({end.x, end.y}) - start_mm) * start_lateral_mm /
                                        (start_lateral_mm - end_lateral_mm));
    // The tolerance covers the rounding at a vertex between two segments.
    constexpr int32_t kToleranceMm = 2;
    if (along_mm < -kToleranceMm || along_mm > segment.length_mm + kToleranceMm) return std::nullopt;
    return segment.offset_mm + std::clamp(along_mm, 0, segment.length_mm);
  }

  const Area& ensure_area(uint32_t exit) {
    Area& area = exit_regions_[exit].area;
    if (area.empty()) area = buffer_area(scenario_.exits[exit].area, kExitMarginMm);
    return area;
  }

  bool admits_vehicles_at(uint32_t exit, const Point3& point) const {
    return !scenario_.exits[exit].capacity &&
           std::abs(point.z - exit_regions_[exit].elevation_mm) < kVehicleHeightMm;
  }

  bool is_in_exit(uint32_t exit, const Point3& point) {
    const Point2 plan_point = {point.x, point.y};
    return admits_vehicles_at(exit, point) && exit_regions_[exit].box.intersects({plan_point, plan_point}) &&
           contains_point(ensure_area(exit), plan_point);
  }

  WayPosition find_nearest_position(const Point2& point) const {
    uint32_t way = 0;
    Projection nearest = {{}, 0, std::numeric_limits<double>::infinity()};
    for (int32_t radius_mm = 1 << 12;; radius_mm *= 4) {
      index_.visit_items(Box2{point, point}.get_grown(radius_mm), 0, [&](const SegmentIndex::Item& item) {
        const Projection projection = project_onto_path({item.segment, 1}, {point.x, point.y});
        if (std::tie(projection.distance_mm, item.path) < std::tie(nearest.distance_mm, way)) {
          way = item.path;
          nearest = projection;
        }
      });
      if (nearest.distance_mm <= radius_mm) return {way, nearest.offset_mm, nearest.point};
    }
  }

  uint32_t ensure_position(const WayPosition& position, bool is_origin) {
    std::vector<WayPosition>& positions = is_origin ? endpoints_.origins : endpoints_.targets;
    const auto [entry, is_new] = position_indices_.try_emplace(
        std::tuple(is_origin, position.way, position.offset_mm, position.exit), positions.size());
    if (is_new) positions.push_back(position);
    return entry->second;
  }

  uint32_t ensure_point_destination(const Point2& point) {
    WayPosition position = find_nearest_position(point);
    for (uint32_t exit = 0; exit < scenario_.exits.size() && position.exit == kNoIndex; ++exit) {
      if (is_in_exit(exit, position.point) || is_in_exit(exit, {point.x, point.y, position.point.z}))
        position.exit = exit;
    }
    const uint32_t fallback = position.exit == kNoIndex ? kNoIndex : ensure_exit_destination({});
    const uint32_t target = ensure_position(position, false);
    const auto [entry, is_new] = point_destinations_.try_emplace(target, endpoints_.destinations.size());
    if (is_new) endpoints_.destinations.push_back({{target}, position.exit, fallback});
    return entry->second;
  }

  /// Empty `exits` means all.
  uint32_t ensure_exit_destination(std::vector<uint32_t> exits) {
    const uint32_t fallback = exits.empty() ? kNoIndex : ensure_exit_destination({});
    const auto [entry, is_new] = exit_destinations_.try_emplace(exits, endpoints_.destinations.size());
    if (!is_new) return entry->second;
    if (exits.empty()) {
      exits.resize(scenario_.exits.size());
      std::iota(exits.begin(), exits.end(), 0);
    }
    std::vector<uint32_t>& targets =
        endpoints_.destinations.emplace_back(TargetSet{.fallback = fallback}).targets;
    for (const uint32_t exit : exits) {
      for (const WayPosition& position : list_exit_positions(exit))
        targets.push_back(ensure_position(position, false));
    }
    return entry->second;
  }

  const Scenario& scenario_;
  const WayGraph& graph_;
  SegmentIndex index_;
  std::vector<ExitRegion> exit_regions_;
  std::map<std::tuple<bool, uint32_t, int32_t, uint32_t>, uint32_t> position_indices_;
  std::map<uint32_t, uint32_t> point_destinations_;
  std::map<std::vector<uint32_t>, uint32_t> exit_destinations_;
  RoadEndpoints endpoints_;
};

}  // namespace

std::vector<WayPosition> RoadEndpoints::list_positions() const {
  std::vector<WayPosition> positions = origins;
  positions.insert(positions.end(), targets.begin(), targets.end());
  return positions;
}

RoadEndpoints locate_endpoints(const Scenario& scenario, const WayGraph& graph) {
  return EndpointLocator(scenario, graph).locate_flows();
}

std::vector<bool> find_road_exits(const Scenario& scenario) {
  std::vector<bool> is_road_exit(scenario.exits.size());
  if (scenario.roads.empty()) return is_road_exit;
  const WayGraph graph = make_edge_graph(scenario);
  EndpointLocator locator(scenario, graph);
  for (uint32_t exit = 0; exit < is_road_exit.size(); ++exit)
    is_road_exit[exit] = !locator.list_exit_positions(exit).empty();
  return is_road_exit;
}

}  // namespace throng
