#include "importer/osm/walk_layout.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "importer/osm/fence_index.h"
#include "importer/osm/stretch_finder.h"

namespace throng {
namespace {

using Kind = WayProperties::Kind;

/// A ramp slows pedestrians by the cosine of its slope; at this length, by 2% for one storey.
constexpr double kMaxRampLengthM = 20;
/// A steeper ramp would be slower than stairs.
constexpr double kMaxRampSlope = 1.7;
constexpr double kMinConnectorLengthM = 0.1;
/// On a steeper connector, a pedestrian's step would climb more than the model allows.
constexpr double kMaxSlope = 3;
constexpr double kMinFlightLengthM = 1;
/// Metres of a ramp's length that are worth one metre of distance from its node.
constexpr double kRampDistanceWeight = 0.3;
constexpr double kBarrierThicknessM = 0.3;
constexpr double kMaxBarrierShiftM = 30;
constexpr double kFenceGateWidthM = 1.5;
/// No fence comes closer to the centre line of a way.
constexpr double kMinFenceClearanceM = 0.5;

/// The searches for a connector's stretch, from the best to the last resort, with the least length of each.
struct StretchSearch {
  Clearance clearance = Clearance::kAll;
  double min_length_m = 0;
};
constexpr StretchSearch kRampSearches[] = {{Clearance::kAll, 8},
                                           {Clearance::kCrossing, 8},
                                           {Clearance::kAll, 3},
                                           {Clearance::kCrossing, 0.5},
                                           {Clearance::kNone, kMinConnectorLengthM}};
constexpr StretchSearch kFlightSearches[] = {{Clearance::kAll, kMinFlightLengthM},
                                             {Clearance::kCrossing, kMinFlightLengthM},
                                             {Clearance::kAll, kMinConnectorLengthM},
                                             {Clearance::kNone, kMinConnectorLengthM}};

double compute_min_length(std::array<Floor, 2> floors) {
  return convert_mm_to_metres(std::abs(floors[1] - floors[0])) / kMaxSlope;
}

/// A connector that has to obstruct other ways is at most this long.
double compute_obstructing_length(std::array<Floor, 2> floors) {
  return std::max(kMinFlightLengthM, 1.5 * compute_min_length(floors));
}

/// A stretch after which an edge continues on `floor`.
struct FloorChange {
  double start_m = 0;
  double end_m = 0;
  Floor floor = 0;
};

struct EdgeState {
  /// In order.
  std::vector<FloorChange> changes;
  /// The part that lies between the barriers and areas at its ends.
  double start_m = 0;
  double end_m = 0;
  /// The clear width of the barrier at each end; absent without one.
  std::optional<double> openings_m[2];
};

class LayoutBuilder {
 public:
  LayoutBuilder(const OsmMap& map, WalkNetwork& network, ImportSummary& summary, ThreadPool& pool)
      : map_(map),
        network_(network),
        summary_(summary),
        finder_(map, network, pool),
        fences_(map.fences, pool) {}

  WalkLayout build_layout() {
    for (WalkNode& node : network_.nodes) choose_floor(node);
    narrow_parallel_flights();
    for (const WalkEdge& edge : network_.edges) {
      // A way may meet an area in a corner, which a connector right at the node would cut off.
      const auto get_margin = [&](int end) {
        return network_.nodes[edge.nodes[end]].is_on_area ? std::min(edge.width_m / 2, edge.length_m / 4) : 0;
      };
      states_.push_back({{}, get_margin(0), edge.length_m - get_margin(1)});
    }
    for (const WalkNode& node : network_.nodes) add_barrier(node);
    // Steps have the least choice, and a wide way can carry those of a narrow one beside it.
    std::vector<uint32_t> order(network_.edges.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](uint32_t edge) {
      return std::pair(get_kind(edge) == Kind::kPath, -network_.edges[edge].width_m);
    });
    for (const uint32_t edge : order) add_floor_changes(edge);
    for (const uint32_t edge : order) add_strips(edge);
    for (const WalkNode& node : network_.nodes) add_joint(node);
    add_fence_gates();
    return std::move(layout_);
  }

  /// The edges on which a change of floor had no room.
  std::span<const uint32_t> get_interrupted_edges() const { return interrupted_edges_; }

 private:
  Kind get_kind(uint32_t edge) const { return network_.edges[edge].way->properties.kind; }
  Floor get_node_floor(uint32_t edge, int end) const {
    return network_.nodes[network_.edges[edge].nodes[end]].floor;
  }

  void add_note(const std::string& message, uint32_t edge) {
    summary_.add_note(message, describe_way(*network_.edges[edge].way));
  }

  /// The distance from the end of an edge to `stretch`.
  double measure_distance(const WalkEdgeEnd& end, const Stretch& stretch) const {
    return end.end == 0 ? stretch.start_m : network_.edges[end.edge].length_m - stretch.end_m;
  }

  /// The first `length_m` of `stretch`, seen from the end `end` of its edge.
  static Stretch shorten_stretch(Stretch stretch, int end, double length_m) {
    if (stretch.get_length() <= length_m) return stretch;
    if (end == 0) stretch.end_m = stretch.start_m + length_m;
    if (end == 1) stretch.start_m = stretch.end_m - length_m;
    return stretch;
  }

  /// The stretch for a ramp from `floor`, at `end`, to the floor of its edge; before any way that it crosses.
  std::optional<Stretch> find_ramp(const WalkEdgeEnd& end, Floor floor, double start_m, double end_m) const {
    const WalkEdge& edge = network_.edges[end.edge];
    const double crossing_m = finder_.find_first_crossing(end, floor);
    if (end.end == 0) end_m = std::min(end_m, crossing_m);
    if (end.end == 1) start_m = std::max(start_m, edge.length_m - crossing_m);
    for (const auto& [clearance, min_length_m] : kRampSearches) {
      std::vector<Stretch> stretches =
          finder_.find_stretches(end.edge, start_m, end_m, {floor, *edge.floor}, clearance);
      std::erase_if(stretches, [limit = std::max(min_length_m, compute_min_length({floor, *edge.floor}))](
                                   const Stretch& stretch) { return stretch.get_length() < limit; });
      if (stretches.empty()) continue;
      const Stretch best = std::ranges::max(stretches, {}, [&](const Stretch& stretch) {
        return std::min(stretch.get_length(), kMaxRampLengthM) -
               kRampDistanceWeight * measure_distance(end, stretch);
      });
      return clearance == Clearance::kNone
                 ? shorten_stretch(best, 1 - end.end, compute_obstructing_length({floor, *edge.floor}))
                 : shorten_stretch(best, end.end, kMaxRampLengthM);
    }
    return std::nullopt;
  }

  /// Where level edges on several floors meet, the ramps go on those that have the most room.
  void choose_floor(WalkNode& node) const {
    std::set<Floor> floors;
    for (const WalkEdgeEnd& end : node.ends) {
      if (network_.edges[end.edge].floor && get_kind(end.edge) == Kind::kPath)
        floors.insert(*network_.edges[end.edge].floor);
    }
    if (floors.size() < 2 || node.is_on_area) return;
    std::vector<std::pair<double, Floor>> costs;
    for (const Floor floor : floors) {
      double cost = 0;
      for (const WalkEdgeEnd& end : node.ends) {
        const WalkEdge& edge = network_.edges[end.edge];
        if (edge.floor.value_or(floor) == floor) continue;
        const double half_m = edge.length_m / 2;
        const std::optional<Stretch> ramp = find_ramp(end, floor, end.end * half_m, (end.end + 1) * half_m);
        cost += 1 / (ramp ? ramp->get_length() : kMinConnectorLengthM / 10);
      }
      costs.emplace_back(cost, floor);
    }
    node.floor = std::ranges::min_element(costs, {}, [](const auto& cost) {
                   return std::pair(cost.first, std::abs(cost.second));
                 })->second;
  }

  /// Flights side by side share the distance between their centre lines. A tagged width yields last.
  void narrow_parallel_flights() {
    std::vector<double> widths;
    for (const WalkEdge& edge : network_.edges) widths.push_back(edge.width_m);
    const auto is_fixed = [&](uint32_t edge) {
      return network_.edges[edge].way->properties.is_width_tagged || get_kind(edge) == Kind::kEscalator;
    };
    for (uint32_t index = 0; index < network_.edges.size(); ++index) {
      if (get_kind(index) == Kind::kPath) continue;
      for (const auto& [other, distance_m] : finder_.list_parallel_flights(index)) {
        const double room_m = 2 * (distance_m - 2 * kSideWallM);
        // Flights that coincide lie above each other.
        if (room_m < 2 * kMinPassageWidthM) continue;
        for (const auto& [edge, neighbor] : {std::pair(index, other), std::pair(other, index)}) {
          const double own_m = network_.edges[edge].width_m;
          const double neighbor_m = network_.edges[neighbor].width_m;
          const double share_m = is_fixed(edge) == is_fixed(neighbor) ? room_m * own_m / (own_m + neighbor_m)
                                 : is_fixed(edge)                     ? room_m - kMinPassageWidthM
                                                                      : room_m - neighbor_m;
          widths[edge] = std::min(widths[edge], std::max(share_m, kMinPassageWidthM));
        }
      }
    }
    for (uint32_t index = 0; index < widths.size(); ++index) {
      if (widths[index] < network_.edges[index].width_m)
        add_note("changed: steps are narrowed to fit beside parallel ones", index);
      network_.edges[index].width_m = widths[index];
    }
  }

  Polygon make_rectangle(const Stretch& stretch, double left_m, double right_m) const {
    return {round_to_millimetres(
        finder_.get_pose(stretch).make_rectangle(stretch.start_m, right_m, stretch.end_m, left_m))};
  }

  /// The stretch nearest to `node` on one of `ends` that no other way overlaps, so that nobody walks round
  /// it.
  std::optional<std::pair<WalkEdgeEnd, Stretch>> find_barrier(const WalkNode& node,
                                                              std::span<const WalkEdgeEnd> ends,
                                                              Clearance clearance) const {
    std::optional<std::pair<WalkEdgeEnd, Stretch>> best;
    for (const WalkEdgeEnd& end : ends) {
      // Steps need their length for the flight.
      if (get_kind(end.edge) != Kind::kPath && ends.size() > 1 &&
          get_kind(ends[&end == ends.data() ? 1 : 0].edge) == Kind::kPath)
        continue;
      const EdgeState& state = states_[end.edge];
      for (const Stretch& stretch : finder_.find_stretches(end.edge, state.start_m, state.end_m,
                                                           {node.floor, node.floor}, clearance)) {
        const double limit_m = best ? measure_distance(best->first, best->second) : kMaxBarrierShiftM;
        if (stretch.get_length() >= kBarrierThicknessM && measure_distance(end, stretch) < limit_m)
          best = {end, shorten_stretch(stretch, end.end, kBarrierThicknessM)};
      }
    }
    return best;
  }

  void add_barrier(const WalkNode& node) {
    const NodeProperties properties = map_.get_node_properties(node.id);
    const bool is_closed = properties.blocks_pedestrians || node.is_closed_end;
    if (!is_closed && !properties.opening_width_m) return;
    const std::string name = fmt::format("node {}", node.id);
    if (properties.blocks_pedestrians)
      summary_.add_note("assumed: locked or private barriers stay closed to pedestrians", name);
    const double opening_m = is_closed ? 0 : *properties.opening_width_m;
    // A barrier between two edges is on one of them; a barrier in a junction is on each.
    const size_t group_size = node.ends.size() == 2 ? 2 : 1;
    for (size_t first = 0; first < node.ends.size(); first += group_size) {
      const std::span ends = std::span(node.ends).subspan(first, group_size);
      for (const WalkEdgeEnd& end : ends) states_[end.edge].openings_m[end.end] = opening_m;
      auto barrier = find_barrier(node, ends, Clearance::kAll);
      if (!barrier) {
        summary_.add_note("ignored: barriers that can be passed on an overlapping way", name);
        continue;
      }
      const auto& [end, stretch] = *barrier;
      const double reach_m = network_.edges[end.edge].width_m / 2 + kSideWallM;
      if (opening_m >= network_.edges[end.edge].width_m) continue;
      Area cuts = {make_rectangle(stretch, reach_m, opening_m > 0 ? opening_m / 2 : -reach_m)};
      if (opening_m > 0) cuts.push_back(make_rectangle(stretch, -opening_m / 2, -reach_m));
      append_area(layout_.floors[node.floor].cuts, cuts);
      append_area(layout_.floors[node.floor].barriers, cuts);
      finder_.add_obstacle(stretch, node.floor);
      if (end.end == 0) states_[end.edge].start_m = stretch.end_m;
      if (end.end == 1) states_[end.edge].end_m = stretch.start_m;
    }
  }

  void add_connector(uint32_t index, const Stretch& stretch, std::array<Floor, 2> floors, Kind kind) {
    constexpr ConnectorSpec::Kind kKinds[] = {ConnectorSpec::Kind::kRamp, ConnectorSpec::Kind::kStairs,
                                              ConnectorSpec::Kind::kEscalator};
    constexpr const char* kNouns[] = {"ramp", "steps", "escalator"};
    const WalkEdge& edge = network_.edges[index];
    const Pose& pose = finder_.get_pose(stretch);
    const double half_width_m = edge.width_m / 2;
    const int rise_mm = std::abs(floors[1] - floors[0]);
    const double cut_length_m = stretch.get_length() * kMinHeadroomMm / std::max(rise_mm, 1) + kSideWallM;
    OsmConnector& connector = layout_.connectors.emplace_back();
    connector.spec.name.id = fmt::format("{} {}", kNouns[static_cast<int>(kind)], edge.way->id);
    connector.spec.kind = kKinds[static_cast<int>(kind)];
    const bool is_reversed = kind == Kind::kEscalator && edge.way->properties.belt_direction < 0;
    if (rise_mm == 0) connector.spec.incline = edge.way->properties.incline * (is_reversed ? -1 : 1);
    for (const int end : {0, 1}) {
      const int side = is_reversed ? 1 - end : end;
      const double edge_m = end == 0 ? stretch.start_m : stretch.end_m;
      const double front_m = edge_m + (end == 0 ? -kLandingDepthM : kLandingDepthM);
      // GCC 12 evaluates a braced initializer in only one branch if it is assigned to a conditional
      // expression.
      auto& connector_end = side == 0 ? connector.spec.from : connector.spec.to;
      connector_end = {0,
                       {round_to_millimetres(pose.transform_point(edge_m, -half_width_m)),
                        round_to_millimetres(pose.transform_point(edge_m, half_width_m))}};
      connector.floors[side] = floors[end];
      connector.landings[side] =
          round_to_millimetres(pose.transform_point(std::midpoint(edge_m, front_m), 0));
      const Stretch cut = shorten_stretch(stretch, end, cut_length_m);
      FloorPieces& pieces = layout_.floors[floors[end]];
      pieces.cuts.push_back(make_rectangle(cut, half_width_m + kSideWallM, -half_width_m - kSideWallM));
      pieces.landings.push_back(
          make_rectangle({stretch.segment, edge_m, front_m}, half_width_m, -half_width_m));
      finder_.add_obstacle(cut, floors[end]);
    }
    if (kind != Kind::kSteps && rise_mm > kMaxRampSlope * stretch.get_length() * kMillimetresPerMetre) {
      add_note("assumed: a change of floor that has no room for a ramp is a flight of stairs", index);
      connector.spec.kind = ConnectorSpec::Kind::kStairs;
    }
  }

  /// Without a stretch, the edge is interrupted at `fallback_m`.
  void add_floor_change(uint32_t edge, std::optional<Stretch> stretch, std::array<Floor, 2> floors,
                        double fallback_m) {
    if (stretch) {
      const double length_m = stretch->get_length();
      stretch = finder_.avoid_intermediate_ways(
          *stretch, floors, convert_mm_to_metres(std::abs(floors[1] - floors[0])) / kMaxRampSlope);
      if (stretch->get_length() < length_m)
        add_note("changed: a change of floor is shortened to clear a way on a floor in between", edge);
      add_connector(edge, *stretch, floors, get_kind(edge));
    } else {
      add_note("left out: changes of floor that have no room, or lie in a stadium", edge);
      interrupted_edges_.push_back(edge);
    }
    states_[edge].changes.push_back(
        {stretch ? stretch->start_m : fallback_m, stretch ? stretch->end_m : fallback_m, floors[1]});
  }

  std::optional<Stretch> find_flight(uint32_t edge, std::array<Floor, 2> floors,
                                     std::span<const StretchSearch> searches) const {
    for (const auto& [clearance, min_length_m] : searches) {
      const std::vector<Stretch> stretches =
          finder_.find_stretches(edge, states_[edge].start_m, states_[edge].end_m, floors, clearance);
      if (stretches.empty()) continue;
      Stretch best = std::ranges::max(stretches, {}, &Stretch::get_length);
      if (best.get_length() < std::max(min_length_m, compute_min_length(floors))) continue;
      if (clearance != Clearance::kNone) return best;
      best = shorten_stretch(best, 0, (best.get_length() + compute_obstructing_length(floors)) / 2);
      return shorten_stretch(best, 1, compute_obstructing_length(floors));
    }
    return std::nullopt;
  }

  void add_floor_changes(uint32_t index) {
    const WalkEdge& edge = network_.edges[index];
    const EdgeState& state = states_[index];
    const std::array<Floor, 2> floors = {get_node_floor(index, 0), get_node_floor(index, 1)};
    const double middle_m = std::midpoint(state.start_m, state.end_m);
    if (!edge.floor) {
      if (floors[0] != floors[1])
        add_floor_change(index, find_flight(index, floors, kFlightSearches), floors, middle_m);
      return;
    }
    if (floors[0] != edge.floor) {
      const double end_m = floors[1] == edge.floor ? state.end_m : middle_m;
      add_floor_change(index, find_ramp({index, 0}, floors[0], state.start_m, end_m),
                       {floors[0], *edge.floor}, state.start_m);
    }
    if (floors[1] != edge.floor) {
      const double start_m = state.changes.empty() ? state.start_m : state.changes[0].end_m;
      add_floor_change(index, find_ramp({index, 1}, floors[1], start_m, state.end_m),
                       {*edge.floor, floors[1]}, state.end_m);
    }
  }

  /// Adds the parts between the edge's changes of floor. On steps, their straight stretches are flat
  /// connectors.
  void add_strips(uint32_t index) {
    const WalkEdge& edge = network_.edges[index];
    const size_t connector_count = layout_.connectors.size();
    std::vector<FloorChange> changes = states_[index].changes;
    changes.push_back({edge.length_m});
    FloorChange previous = {0, 0, get_node_floor(index, 0)};
    for (const FloorChange& change : changes) {
      const Floor floor = previous.floor;
      const std::vector<Point2> points = extract_line(edge.points, previous.end_m, change.start_m);
      if (points.size() > 1) {
        append_area(layout_.floors[floor].strips, edge.make_strip(points));
        add_fence_gaps(index, previous.end_m, change.start_m, floor);
      }
      if (get_kind(index) != Kind::kPath) add_flat_flights(index, previous.end_m, change.start_m, floor);
      previous = change;
    }
    if (get_kind(index) == Kind::kPath || changes.size() > 1) return;
    if (layout_.connectors.size() == connector_count) {
      add_note("assumed: steps that are short or overlap other ways are level ground", index);
    } else if (edge.way->properties.incline == 0) {
      add_note("assumed: steps without 'incline' that do not change the floor are walked at descending speed",
               index);
    }
  }

  /// Opens the fences for a part of an edge: along its centre line, and in its full width where it crosses
  /// one.
  void add_fence_gaps(uint32_t index, double start_m, double end_m, Floor floor) {
    const WalkEdge& edge = network_.edges[index];
    const auto& openings_m = states_[index].openings_m;
    constexpr double kReachM = 2 * kMinFenceClearanceM;
    const FenceIndex::Contacts contacts =
        fences_.find_contacts(extract_line(edge.points, start_m, end_m), floor, kReachM);
    if (contacts.clearance_m >= kReachM) return;
    const auto add_gap = [&](double from_m, double to_m, double width_m) {
      const std::vector<Point2> line =
          extract_line(edge.points, std::max(from_m, start_m), std::min(to_m, end_m));
      if (line.size() > 1 && width_m > 0)
        append_area(layout_.floors[floor].fence_gaps,
                    buffer_line(line, width_m / 2 * kMillimetresPerMetre, true));
    };
    // A fence near a barrier has only the barrier's opening.
    const double first_m = openings_m[0] ? kReachM : 0;
    const double last_m = edge.length_m - (openings_m[1] ? kReachM : 0);
    if (std::max(first_m, start_m) < std::min(last_m, end_m))
      add_gap(first_m, last_m, 2 * kMinFenceClearanceM);
    for (const double offset_m : contacts.crossings_m) {
      const double crossing_m = start_m + offset_m;
      double width_m = edge.width_m;
      if (openings_m[0] && crossing_m < first_m) width_m = std::min(width_m, *openings_m[0]);
      if (openings_m[1] && crossing_m > last_m) width_m = std::min(width_m, *openings_m[1]);
      add_gap(crossing_m - width_m / 2, crossing_m + width_m / 2, width_m);
    }
    if (contacts.crossings_m.empty() && contacts.clearance_m < kMinFenceClearanceM)
      add_note(fmt::format("ignored: fences within {} m of the centre line of a way", kMinFenceClearanceM),
               index);
  }

  void add_flat_flights(uint32_t edge, double start_m, double end_m, Floor floor) {
    // Each flight is an obstacle for the next.
    while (true) {
      const std::vector<Stretch> stretches =
          finder_.find_stretches(edge, start_m, end_m, {floor, floor}, Clearance::kAll);
      const auto flight = std::ranges::find_if(
          stretches, [](const Stretch& stretch) { return stretch.get_length() >= kMinFlightLengthM; });
      if (flight == stretches.end()) return;
      add_connector(edge, *flight, {floor, floor}, get_kind(edge));
      start_m = flight->end_m;
    }
  }

  /// Fills the wedges between the flat ends of the strips at `node`.
  void add_joint(const WalkNode& node) {
    const Vector2 center = convert_to_vector(node.point);
    Area& strips = layout_.floors[node.floor].strips;
    VectorRing corners;
    for (const auto& [index, end] : node.ends) {
      const WalkEdge& edge = network_.edges[index];
      const Vector2 axis =
          (convert_to_vector(edge.points[end == 0 ? 1 : edge.points.size() - 2]) - center).get_unit();
      const double left_m = edge.get_extent(end == 0);
      const double right_m = -edge.get_extent(end == 1);
      for (const double side_m : {right_m, left_m}) corners.push_back(axis.get_left() * side_m);
      if ((node.ends.size() > 1 && !node.is_on_area) || node.is_closed_end ||
          map_.get_node_properties(node.id).is_elevator)
        continue;
      const double depth_m = std::min(edge.width_m / 2, kMaxCapLengthM);
      strips.push_back(
          {round_to_millimetres(Pose{center, axis}.make_rectangle(-depth_m, right_m, 0, left_m))});
    }
    // This key grows with the angle from the x axis.
    std::ranges::sort(corners, {}, [](const Vector2& corner) {
      return corner.y >= 0 ? -corner.get_unit().x : 3 + corner.get_unit().x;
    });
    for (Vector2& corner : corners) corner = corner + center;
    if (node.ends.size() > 1) strips.push_back({round_to_millimetres(corners)});
  }

  /// Opens the fences at those of their gates through which no way is mapped.
  void add_fence_gates() {
    std::set<int64_t> way_node_ids;
    for (const std::vector<OsmWay>* ways : {&map_.ways, &map_.closed_ways}) {
      for (const OsmWay& way : *ways)
        std::ranges::copy_if(way.node_ids, std::inserter(way_node_ids, way_node_ids.end()),
                             [&](int64_t id) { return map_.get_node_properties(id).is_opening; });
    }
    for (const OsmFence& fence : map_.fences) {
      const std::vector<double> distances = measure_line(fence.points);
      for (size_t i = 0; i < fence.points.size(); ++i) {
        const NodeProperties gate = map_.get_node_properties(fence.node_ids[i]);
        if (!gate.is_opening || way_node_ids.contains(fence.node_ids[i])) continue;
        if (!gate.opening_width_m && map_.is_in_area(fence.points[i], fence.floor)) {
          summary_.add_note(
              fmt::format("assumed: {} m for a gate in a fence without 'width'", kFenceGateWidthM),
              fmt::format("node {}", fence.node_ids[i]));
        }
        const double half_width_m = gate.opening_width_m.value_or(kFenceGateWidthM) / 2;
        const std::vector<Point2> line =
            extract_line(fence.points, distances[i] - half_width_m, distances[i] + half_width_m);
        if (line.size() > 1)
          append_area(layout_.floors[fence.floor].fence_gaps,
                      buffer_line(line, kBarrierThicknessM * kMillimetresPerMetre, false));
      }
    }
  }

  const OsmMap& map_;
  WalkNetwork& network_;
  ImportSummary& summary_;
  StretchFinder finder_;
  FenceIndex fences_;
  std::vector<EdgeState> states_;
  std::vector<uint32_t> interrupted_edges_;
  WalkLayout layout_;
};

/// Narrows the paths and steps without a tagged width that end near one of `edges`. Returns whether there are
/// any.
bool narrow_nearby_edges(WalkNetwork& network, std::span<const uint32_t> edges, ImportSummary& summary) {
  constexpr int32_t kReachMm = 4000;
  constexpr double kNarrowingFactor = 0.7;
  constexpr double kMinWidthM = 0.8;
  std::vector<Box2> boxes;
  for (const uint32_t index : edges) {
    for (const uint32_t node : network.edges[index].nodes)
      boxes.push_back(Box2{network.nodes[node].point, network.nodes[node].point}.get_grown(kReachMm));
  }
  bool has_changed = false;
  for (WalkEdge& edge : network.edges) {
    const auto contains_end = [&](const Box2& box) {
      return box.intersects({edge.points.front(), edge.points.front()}) ||
             box.intersects({edge.points.back(), edge.points.back()});
    };
    const WayProperties& way = edge.way->properties;
    if (way.rank > 0 || way.is_width_tagged || edge.length_m > kMaxRampLengthM ||
        edge.width_m <= kMinWidthM || std::ranges::none_of(boxes, contains_end))
      continue;
    edge.width_m = std::max(kMinWidthM, edge.width_m * kNarrowingFactor);
    summary.add_note("changed: assumed widths are narrowed to fit a tight staircase",
                     describe_way(*edge.way));
    has_changed = true;
  }
  return has_changed;
}

}  // namespace

WalkLayout lay_out_network(const OsmMap& map, WalkNetwork& network, ImportSummary& summary,
                           ThreadPool& pool) {
  while (true) {
    ImportSummary trial_summary = summary;
    LayoutBuilder builder(map, network, trial_summary, pool);
    WalkLayout layout = builder.build_layout();
    if (narrow_nearby_edges(network, builder.get_interrupted_edges(), summary)) continue;
    summary = std::move(trial_summary);
    return layout;
  }
}

}  // namespace throng
