#include "importer/osm/osm_exits.h"

#include <numbers>
#include <unordered_set>

#include "base/error.h"
#include "importer/osm/map_outline.h"
#include "importer/osm/osm_bounds.h"
#include "importer/planar.h"
#include "scenario/scenario_limits.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// As shares of the map's diagonal: how far inside the declared bounds a street or a path that the extract
/// has cut off may end, and how far inside the outline of the ways.
constexpr double kStreetMarginShare = 0.01;
constexpr double kPathMarginShare = 0.002;
constexpr double kOutlineMarginShare = 0.02;
/// Minor streets often end in truth, so their margin has this limit.
constexpr double kMaxMinorMarginM = 50;
/// How far from the ways a polygon may touch its box, as a share of the map's diagonal.
constexpr double kPolygonMarginShare = 0.1;
/// The least number of main roads that end on the outline, inside the bounds, for a cut along a polygon.
constexpr int kMinPolygonEndCount = 3;
/// The cosine of the widest angle at which the two carriageways of a road meet.
constexpr double kMinCarriagewayCosine = 0.7;
constexpr double kExitDepthM = 3;
constexpr double kMinExitDepthM = 0.05;
/// The same at a barrier that stops only cars. The walkable area may end there, and the exit needs room for a
/// body.
constexpr double kMinBollardExitDepthM = 0.45;
constexpr double kMinRoadExitWidthM = 3.5;
constexpr double kTerminalSideM = 2;
constexpr double kMaxTerminalDistanceMm = 200'000;
constexpr const char* kCompassNames[] = {"east", "northeast", "north", "northwest",
                                         "west", "southwest", "south", "southeast"};

Vector2 get_compass_direction(const char* const& name) {
  return make_direction(static_cast<double>(&name - kCompassNames) / std::size(kCompassNames));
}

/// A vertex of a way.
struct WayPoint {
  const OsmWay* way = nullptr;
  size_t index = 0;
  Floor floor = 0;

  const Point2& get_point() const { return way->points[index]; }
  int64_t get_node_id() const { return way->node_ids[index]; }
  FloorPoint get_floor_point() const { return {get_point(), floor}; }
  bool is_end() const { return index == 0 || index + 1 == way->points.size(); }

  /// The unit vector towards the previous point, or from the first towards the second.
  Vector2 get_inward_direction() const {
    return (convert_to_vector(way->points[index == 0 ? 1 : index - 1]) - convert_to_vector(get_point()))
        .get_unit();
  }

  /// For an end of a road, its lanes that lead there.
  uint32_t count_arriving_lanes() const { return way->properties.road->lane_counts[index == 0 ? 1 : 0]; }
};

/// Whether the ends `first` and `second`, in one node, are those of the two carriageways of one road.
bool are_carriageway_ends(const WayPoint& first, const WayPoint& second) {
  const auto is_oneway = [](const WayPoint& entry) {
    const std::optional<RoadProperties>& road = entry.way->properties.road;
    return road && std::ranges::min(road->lane_counts) == 0;
  };
  return is_oneway(first) && is_oneway(second) &&
         (first.count_arriving_lanes() == 0) != (second.count_arriving_lanes() == 0) &&
         first.get_inward_direction().dot(second.get_inward_direction()) >= kMinCarriagewayCosine;
}

class ExitChooser {
 public:
  ExitChooser(const OsmMap& map, const WalkNetwork& network, const WalkLayout& layout, const PartGraph& parts)
      : map_(map), parts_(parts) {
    for (const auto& [floor, pieces] : layout.floors) {
      for (const Polygon& barrier : pieces.barriers)
        barriers_.emplace_back(FloorPoint{find_interior_point({barrier}), floor}, kMinExitDepthM);
    }
    std::unordered_map<int64_t, Floor> node_floors;
    for (const WalkNode& node : network.nodes) node_floors[node.id] = node.floor;
    std::unordered_map<int64_t, std::vector<WayPoint>> street_ends;
    for (const OsmWay& way : map.ways) {
      const bool is_street = way.properties.rank >= 2;
      for (size_t i = 0; i < way.points.size(); ++i) {
        const auto floor = node_floors.find(way.node_ids[i]);
        const bool has_floor = way.properties.is_walkable && floor != node_floors.end();
        way_points_.push_back({&way, i, has_floor ? floor->second : way.properties.floors.min});
        box_.add_point(way.points[i]);
        if (way.properties.road && map.get_node_properties(way.node_ids[i]).blocks_vehicles)
          barriers_.emplace_back(FloorPoint{way.points[i], way.properties.floors.min}, kMinBollardExitDepthM);
        const int degree = way_points_.back().is_end() ? 1 : 2;
        degrees_[way.node_ids[i]] += degree;
        if (is_street) street_degrees_[way.node_ids[i]] += degree;
        if (is_street && degree == 1) street_ends[way.node_ids[i]].push_back(way_points_.back());
      }
    }
    for (const auto& [id, ends] : street_ends) {
      if (ends.size() != 2 || !are_carriageway_ends(ends[0], ends[1])) continue;
      --degrees_[id];
      --street_degrees_[id];
    }
    std::ranges::stable_sort(way_points_, std::greater(),
                             [](const WayPoint& entry) { return entry.way->properties.rank; });
    diagonal_m_ = compute_distance(box_.min, box_.max) / kMillimetresPerMetre;
  }

  std::vector<ExitSite> choose_sites(ImportSummary& summary) {
    const std::unordered_set<int64_t> outline_node_ids = find_outline_nodes();
    for (const WayPoint& entry : way_points_) {
      if (is_on_bounds(entry)) {
        add_site(entry);
      } else if (may_be_cut(entry) && outline_node_ids.contains(entry.get_node_id()) && add_site(entry)) {
        summary.add_note("assumed: exits at the dead ends on the outline of the map",
                         describe_way(*entry.way));
      }
    }
    for (ExitSite& site : sites_) site.is_cut = true;
    if (std::ranges::any_of(sites_,
                            [&](const ExitSite& site) { return parts_.is_in_largest_network(site.center); }))
      return std::move(sites_);
    const size_t site_count = sites_.size();
    add_outermost_sites();
    summary.add_note("assumed: exits at the outermost points, because no street leaves the extract",
                     std::to_string(sites_.size() - site_count));
    return std::move(sites_);
  }

 private:
  static bool can_leave_extract(const OsmWay& way) {
    return !way.properties.is_railway_platform && !way.properties.is_pier;
  }

  bool is_dead_end(const WayPoint& entry) const {
    const NodeProperties node = map_.get_node_properties(entry.get_node_id());
    const auto& degrees = entry.way->properties.rank >= 2 ? street_degrees_ : degrees_;
    return degrees.at(entry.get_node_id()) == 1 && !node.is_dead_end && !node.blocks_pedestrians &&
           !node.is_elevator && can_leave_extract(*entry.way) &&
           !map_.is_in_area(entry.get_point(), entry.floor);
  }

  /// A street that continues as a closed one was not cut off by the extract.
  bool may_be_cut(const WayPoint& entry) const {
    return is_dead_end(entry) &&
           map_.get_node_properties(entry.get_node_id()).closed_way_rank < entry.way->properties.rank;
  }

  bool is_on_bounds(const WayPoint& entry) const {
    const OsmWay& way = *entry.way;
    if (entry.is_end() && way.is_clipped[entry.index == 0 ? 0 : 1]) return can_leave_extract(way);
    const double margin_share = way.properties.rank >= 2 ? kStreetMarginShare : kPathMarginShare;
    return !map_.bounds.empty() && may_be_cut(entry) &&
           measure_depth(map_.bounds, entry.get_point()) <=
               (map_.has_complete_ways ? kBoundsToleranceM : margin_share * diagonal_m_);
  }

  /// Whether the bounds are absent, or only the bounding box of the ways, as for a cut along a polygon.
  bool lacks_true_bounds() const {
    if (map_.bounds.empty()) return true;
    const Box2 box = box_.get_grown(std::lround(kStreetMarginShare * diagonal_m_ * kMillimetresPerMetre));
    const auto [min, max] = compute_area_box(map_.bounds);
    return !map_.has_complete_ways && box.intersects({min, min}) && box.intersects({max, max});
  }

  /// Whether the bounds are the box of a polygon along which the extract was cut, although some ways overrun
  /// them or the polygon has empty parts. `outer_node_ids` are the ends of streets on the outline.
  bool is_cut_along_polygon(std::span<const PointLine> features,
                            const std::unordered_set<int64_t>& outer_node_ids) const {
    int bounds_end_count = 0;
    int inner_end_count = 0;
    std::vector<Point2> main_end_points;
    for (const WayPoint& entry : way_points_) {
      if (entry.way->properties.rank < 2) continue;
      if (is_on_bounds(entry)) {
        ++bounds_end_count;
      } else if (outer_node_ids.contains(entry.get_node_id())) {
        ++inner_end_count;
        if (entry.way->properties.rank == 3) main_end_points.push_back(entry.get_point());
      }
    }
    const Box2 box = box_.get_grown(std::lround(kPolygonMarginShare * diagonal_m_ * kMillimetresPerMetre));
    const Box2 bounds = compute_area_box(map_.bounds);
    const std::array is_side_reached = {box.min.x <= bounds.min.x, box.min.y <= bounds.min.y,
                                        box.max.x >= bounds.max.x, box.max.y >= bounds.max.y};
    // Minor streets end all round a town, and main roads can end along its coast.
    if (std::ssize(main_end_points) < kMinPolygonEndCount ||
        are_on_one_side(main_end_points, get_box_center(box_)) ||
        std::ranges::count(is_side_reached, true) < 2)
      return false;
    // A polygon leaves most corners of its box empty, so each occupied one is evidence of a cut along the
    // box. A village in a box leaves them empty too, so the inner ends must at least be the majority.
    return 2 * inner_end_count > std::max(2, count_occupied_corners(features, bounds)) * bounds_end_count;
  }

  /// The nodes of those of `entries` that find_outer_ends accepts. Ways below `min_unsupported_rank` need
  /// support.
  std::unordered_set<int64_t> select_outer_nodes(std::span<const WayPoint> entries,
                                                 std::span<const PointLine> features,
                                                 std::span<const PointLine> obstacles,
                                                 int min_unsupported_rank) const {
    std::vector<DeadEnd> ends;
    for (const WayPoint& entry : entries) {
      const int rank = entry.way->properties.rank;
      const double margin_m =
          std::min<double>(kOutlineMarginShare * diagonal_m_, rank == 3 ? INFINITY : kMaxMinorMarginM);
      const bool needs_support = rank < min_unsupported_rank;
      ends.push_back({entry.get_point(), needs_support ? 0 : margin_m, needs_support});
    }
    std::unordered_set<int64_t> node_ids;
    for (size_t index = 0; const bool is_outer : find_outer_ends(features, obstacles, ends)) {
      if (is_outer) node_ids.insert(entries[index].get_node_id());
      ++index;
    }
    return node_ids;
  }

  /// The dead ends on the outline of the map. Those of main roads count also if paths lie further out.
  /// Within true bounds, the outline is a coast or the edge of a town, and has none.
  std::unordered_set<int64_t> find_outline_nodes() const {
    std::vector<PointLine> features;
    std::vector<PointLine> streets;
    for (const OsmArea& area : map_.areas) {
      for (const Polygon& polygon : area.outline) features.emplace_back(polygon.shell);
    }
    for (const OsmWay& way : map_.ways) {
      features.emplace_back(way.points);
      if (way.properties.rank >= 2) streets.emplace_back(way.points);
    }
    std::vector<WayPoint> ends;
    std::vector<WayPoint> main_ends;
    for (const WayPoint& entry : way_points_) {
      if (!may_be_cut(entry)) continue;
      ends.push_back(entry);
      if (entry.way->properties.rank == 3) main_ends.push_back(entry);
    }
    if (!lacks_true_bounds()) {
      if (main_ends.empty() || !is_cut_along_polygon(features, select_outer_nodes(ends, streets, streets, 2)))
        return {};
      // A coast can be mistaken for a polygon, and minor streets often end at one.
      return select_outer_nodes(main_ends, streets, streets, 2);
    }
    // Without bounds, add_outermost_sites serves a map of paths.
    if (streets.empty() && !map_.bounds.empty()) return select_outer_nodes(ends, features, features, 0);
    std::unordered_set<int64_t> node_ids = select_outer_nodes(ends, features, streets, 2);
    node_ids.merge(select_outer_nodes(main_ends, streets, streets, 2));
    return node_ids;
  }

  void add_outermost_sites() {
    std::vector<WayPoint> candidates;
    std::ranges::copy_if(way_points_, std::back_inserter(candidates), [&](const WayPoint& entry) {
      return entry.way->properties.is_walkable && parts_.is_in_largest_network(entry.get_floor_point());
    });
    if (candidates.empty()) {
      const FloorPoint corner = parts_.get_largest_corner();
      const VectorRing square = Pose{convert_to_vector(corner.point)}.make_rectangle(
          -kExitDepthM, -kExitDepthM, kExitDepthM, kExitDepthM);
      return sites_.push_back({"corner", corner, {round_to_millimetres(square)}});
    }
    const auto get_height = [](const WayPoint& entry) { return std::abs(entry.floor); };
    const Floor min_height = get_height(std::ranges::min(candidates, {}, get_height));
    std::erase_if(candidates, [&](const WayPoint& entry) { return get_height(entry) > min_height; });
    std::vector<PointLine> features;
    std::vector<WayPoint> ends;
    for (const WayPoint& entry : candidates) {
      if (features.empty() || features.back().data() != entry.way->points.data())
        features.emplace_back(entry.way->points);
      if (is_dead_end(entry)) ends.push_back(entry);
    }
    const std::unordered_set<int64_t> outer_node_ids = select_outer_nodes(ends, features, features, 0);
    const size_t site_count = sites_.size();
    for (const WayPoint& entry : ends) {
      if (outer_node_ids.contains(entry.get_node_id())) add_site(entry);
    }
    if (sites_.size() > site_count) return;
    for (const auto& name : kCompassNames) {
      add_site(std::ranges::max(candidates, {}, [&](const WayPoint& entry) {
        return convert_to_vector(entry.get_point()).dot(get_compass_direction(name));
      }));
    }
  }

  /// A rectangle of `reach_m` to each side of `pose`, which points inwards. It ends at the first barrier.
  Polygon make_exit_area(const Pose& pose, double reach_m, Floor floor) const {
    double depth_m = kExitDepthM;
    for (const auto& [barrier, min_depth_m] : barriers_) {
      const Vector2 offset = pose.convert_to_local(convert_to_vector(barrier.point));
      if (barrier.floor == floor && offset.x >= 0 && std::abs(offset.y) <= reach_m)
        depth_m = std::min(std::max(offset.x, min_depth_m), depth_m);
    }
    return {round_to_millimetres(pose.make_rectangle(-kExitDepthM, -reach_m, depth_m, reach_m))};
  }

  /// Adds an exit across the way, unless another exit covers the point. Returns false if nobody can leave
  /// there.
  bool add_site(const WayPoint& entry) {
    const WayProperties& way = entry.way->properties;
    const bool is_walkable = way.is_walkable && parts_.contains_point(entry.get_floor_point());
    const bool is_drivable = way.road && entry.count_arriving_lanes() > 0 && entry.floor == way.floors.min &&
                             !map_.get_node_properties(entry.get_node_id()).blocks_vehicles;
    if (!is_walkable && !is_drivable) return false;
    auto site = std::ranges::find_if(sites_, [&](const ExitSite& other) {
      return other.center.floor == entry.floor && contains_point({other.area}, entry.get_point()) &&
             (!is_walkable || parts_.is_same_part(other.center, entry.get_floor_point()));
    });
    if (site == sites_.end()) {
      const Vector2 center = convert_to_vector(entry.get_point());
      const Vector2 offset = center - convert_to_vector(get_box_center(box_));
      const std::string side = *std::ranges::max_element(
          kCompassNames, {}, [&](auto& name) { return offset.dot(get_compass_direction(name)); });
      const double reach_m = std::max(way.width_m, way.road ? kMinRoadExitWidthM : 0) / 2 +
                             std::abs(way.offset_m) + kMinPassageWidthM;
      site =
          sites_.insert(site, {side + " " + way.name, entry.get_floor_point(),
                               make_exit_area({center, entry.get_inward_direction()}, reach_m, entry.floor)});
    }
    site->way_ends.push_back(entry.get_point());
    if (is_drivable) site->road_node_ids.push_back(entry.get_node_id());
    return true;
  }

  const OsmMap& map_;
  const PartGraph& parts_;
  /// Those of higher ranks first.
  std::vector<WayPoint> way_points_;
  /// The centres of what closes or narrows a way, for pedestrians or for cars, each with the least depth of
  /// an exit there.
  std::vector<std::pair<FloorPoint, double>> barriers_;
  std::unordered_map<int64_t, int> degrees_;
  std::unordered_map<int64_t, int> street_degrees_;
  Box2 box_;
  double diagonal_m_ = 0;
  std::vector<ExitSite> sites_;
};

/// The side of a terminal's square at `node`. A `flow_limit` applies to each connected part of a border, so
/// the square leaves room for a centre all round it.
double fit_terminal_side(const WalkNetwork& network, const WalkNode& node) {
  constexpr double kWallClearanceM = 0.17;
  constexpr double kMinSideM = 0.1;
  double side_m = kTerminalSideM;
  for (const WalkEdgeEnd& end : node.ends)
    side_m = std::min(side_m, (network.edges[end.edge].width_m - 2 * kWallClearanceM) / std::numbers::sqrt2);
  return std::max(side_m, kMinSideM);
}

}  // namespace

bool shorten_boundary_exit(ExitSite& site) {
  constexpr double kStepMm = 700;
  Polygon area = site.area;
  for (const auto& [inner, outer] : {std::pair(1, 0), {2, 3}}) {
    Point2& corner = area.shell[inner];
    corner =
        interpolate_point(corner, area.shell[outer], kStepMm / compute_distance(corner, area.shell[outer]));
  }
  const Area interior = buffer_area({area}, -kMinExitDepthM * kMillimetresPerMetre);
  const auto is_covered = [&](const Point2& point) { return contains_point(interior, point); };
  if (site.way_ends.empty() || !std::ranges::all_of(site.way_ends, is_covered)) return false;
  site.area = std::move(area);
  return true;
}

std::vector<ExitSite> choose_boundary_exits(const OsmMap& map, const WalkNetwork& network,
                                            const WalkLayout& layout, const PartGraph& parts,
                                            ImportSummary& summary) {
  return ExitChooser(map, network, layout, parts).choose_sites(summary);
}

std::vector<ExitSite> choose_terminal_exits(const OsmMap& map, const WalkNetwork& network,
                                            const PartGraph& parts, OsmTerminal::Kind kind, double flow_per_s,
                                            ImportSummary& summary) {
  const double flow_limit = flow_per_s / kTerminalSideM;
  if (!(flow_limit >= kFlowLimitRange.min && flow_limit <= kFlowLimitRange.max)) {
    throw InputError("a terminal's flow of {} is outside the range {} to {} persons/s", flow_per_s,
                     kFlowLimitRange.min * kTerminalSideM, kFlowLimitRange.max * kTerminalSideM);
  }
  std::vector<ExitSite> sites;
  for (const OsmTerminal& terminal : map.terminals) {
    if (terminal.kind != kind) continue;
    std::vector<std::pair<double, const WalkNode*>> candidates;
    for (const WalkNode& node : network.nodes) {
      const double distance_mm = compute_distance(node.point, terminal.point);
      if (distance_mm < kMaxTerminalDistanceMm) candidates.emplace_back(distance_mm, &node);
    }
    std::ranges::sort(candidates);
    const auto nearest = std::ranges::find_if(candidates, [&](const auto& candidate) {
      return parts.is_in_largest_network({candidate.second->point, candidate.second->floor});
    });
    if (nearest == candidates.end()) {
      summary.add_note("left out: stations and ferry terminals without a way nearby",
                       quote_text(terminal.name));
      continue;
    }
    const WalkNode& node = *nearest->second;
    // A terminal is often mapped twice, as a node and as a building.
    const std::string name = (kind == OsmTerminal::Kind::kFerry ? "ferry " : "station ") + terminal.name;
    if (std::ranges::any_of(sites, [&](const ExitSite& site) {
          return site.center.point == node.point ||
                 (site.name == name &&
                  compute_distance(site.center.point, node.point) < kMaxTerminalDistanceMm);
        })) {
      continue;
    }
    const auto [edge, end] = node.ends[0];
    const std::vector<Point2>& points = network.edges[edge].points;
    const Vector2 center = convert_to_vector(node.point);
    const Pose pose = {center,
                       (convert_to_vector(points[end == 0 ? 1 : points.size() - 2]) - center).get_unit()};
    const double side_m = std::max(fit_terminal_side(network, node), flow_per_s / kFlowLimitRange.max);
    const double reach_m = side_m / 2;
    sites.push_back({name,
                     {node.point, node.floor},
                     {round_to_millimetres(pose.make_rectangle(-reach_m, -reach_m, reach_m, reach_m))},
                     {},
                     std::min(flow_per_s / side_m, kFlowLimitRange.max)});
  }
  return sites;
}

}  // namespace throng
