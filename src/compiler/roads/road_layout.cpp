#include "compiler/roads/road_layout.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "compiler/roads/road_chains.h"
#include "compiler/roads/road_paths.h"
#include "world/road_network.h"

namespace throng {
namespace {

constexpr int32_t kLaneChangeLengthMm = 16000;
constexpr uint32_t kWrongLanePenaltyMs = 5000;

/// What a street has besides its centre line.
struct StreetLanes {
  /// The length of the centre line that belongs to each node.
  std::array<int32_t, 2> setbacks_mm = {};
  uint32_t first_track = 0;
  uint32_t track_count = 0;
};

/// The lanes of one direction of a street, from right to left.
struct Carriageway {
  uint32_t first_track = 0;
  uint32_t lane_count = 0;
};

struct Node {
  int32_t half_width_mm = 0;
  std::vector<Carriageway> incoming;
  std::vector<Carriageway> outgoing;
};

/// How far lane `lane` is to the right of the centre line.
int32_t get_lane_shift_mm(const RoadSpec& road, uint32_t lane) {
  return get_half_width_mm(road) - static_cast<int32_t>(lane) * kLaneWidthMm - kLaneWidthMm / 2;
}

/// One direction of a single track. It runs on `center`, and `shift_mm` to its right in the passing places,
/// which are at both ends and at even distances between them. A short street is one passing place.
std::vector<LaneSegment> make_single_track_path(LanePath center, int32_t shift_mm) {
  constexpr int32_t kPassingLengthMm = 36000;
  constexpr int32_t kTaperLengthMm = 8000;
  constexpr int32_t kMaxSharedLengthMm = 60000 + 2 * kTaperLengthMm;
  constexpr int32_t kMinStreetLengthMm = 56000;
  const int32_t length_mm = get_path_length_mm(center);
  if (length_mm < kMinStreetLengthMm) return make_parallel_path(center, shift_mm);
  const int32_t end_length_mm = std::min(kPassingLengthMm, length_mm / 4);
  const int32_t total_mm = length_mm - 2 * end_length_mm + kPassingLengthMm;
  const int32_t period_count = (total_mm - 1) / (kMaxSharedLengthMm + kPassingLengthMm) + 1;
  std::vector<Point3> points;
  const auto add_part = [&](int32_t begin_mm, int32_t end_mm, int32_t part_shift_mm) {
    std::vector<LaneSegment> part;
    append_path(center, begin_mm, end_mm, part);
    part = make_parallel_path(part, part_shift_mm);
    std::ranges::transform(part, std::back_inserter(points), &LaneSegment::start);
    points.push_back(compute_end_point(part.back()));
  };
  int32_t passing_begin_mm = 0;
  for (int32_t period = 0; period < period_count; ++period) {
    const int32_t shared_begin_mm = end_length_mm + total_mm / period_count * period;
    add_part(passing_begin_mm, shared_begin_mm, shift_mm);
    passing_begin_mm = shared_begin_mm + total_mm / period_count - kPassingLengthMm;
    add_part(shared_begin_mm + kTaperLengthMm, passing_begin_mm - kTaperLengthMm, 0);
  }
  add_part(passing_begin_mm, length_mm, shift_mm);
  return make_path(points);
}

class LayoutBuilder {
 public:
  LayoutBuilder(const Scenario& scenario, const StreetGraph& graph)
      : scenario_(scenario), graph_(graph), degrees_(graph.count_degrees()), nodes_(graph.node_count) {}

  RoadLayout build_layout() && {
    for (const Street& street : graph_.streets) {
      for (const uint32_t node : street.nodes) {
        nodes_[node].half_width_mm =
            std::max(nodes_[node].half_width_mm, get_half_width_mm(scenario_.roads[street.road]));
      }
    }
    for (uint32_t street = 0; street < graph_.streets.size(); ++street) add_lanes(street);
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      for (const Carriageway& from : nodes_[node].incoming) {
        for (const Carriageway& to : nodes_[node].outgoing) connect_carriageways(node, from, to);
      }
    }
    add_endpoints();
    layout_.node_count = nodes_.size();
    return std::move(layout_);
  }

 private:
  int32_t get_setback_mm(uint32_t node) const {
    if (node >= graph_.first_lane_change_node) return kLaneChangeLengthMm / 2;
    return degrees_[node] > 1 ? nodes_[node].half_width_mm + kNodeMarginMm : 0;
  }

  void add_lanes(uint32_t street_index) {
    const Street& street = graph_.streets[street_index];
    StreetLanes& lanes = street_lanes_.emplace_back();
    const RoadSpec& road = scenario_.roads[street.road];
    const int32_t length_mm = get_path_length_mm(street.center);
    for (size_t end = 0; end < 2; ++end)
      lanes.setbacks_mm[end] = std::min(get_setback_mm(street.nodes[end]), length_mm / 20 * 9);
    std::vector<LaneSegment> center;
    append_path(street.center, lanes.setbacks_mm[0], length_mm - lanes.setbacks_mm[1], center);
    const int32_t max_step_mm = std::clamp(
        static_cast<int32_t>(std::lround(get_speed_limit(scenario_, street) * kMillimetresPerMetre)) /
            kTicksPerSecond,
        1, kMaxVehicleStepMm);
    const auto make_lane =
        road.is_single_track && !road.is_oneway ? make_single_track_path : make_parallel_path;
    uint32_t road_key = street.road;
    if (!street.joined_roads.empty() || !street.doors.empty()) {
      road_key = scenario_.roads.size() + street_index;
      std::vector<uint32_t>& roads = layout_.joined_roads[road_key] = street.joined_roads;
      roads.push_back(street.road);
      for (const uint32_t door : street.doors) roads.push_back(scenario_.roads.size() + door);
    }
    lanes.first_track = layout_.tracks.size();
    for (uint32_t direction = 0; direction < (road.is_oneway ? 1 : 2); ++direction) {
      if (direction == 1) center = make_reversed_path(center);
      const Carriageway carriageway = {static_cast<uint32_t>(layout_.tracks.size()),
                                       count_lanes(road, direction)};
      nodes_[street.nodes[direction]].outgoing.push_back(carriageway);
      nodes_[street.nodes[1 - direction]].incoming.push_back(carriageway);
      for (uint32_t lane = 0; lane < carriageway.lane_count; ++lane) {
        layout_.tracks.push_back({make_lane(center, get_lane_shift_mm(road, lane)), add_vertex(),
                                  add_vertex(), road_key, max_step_mm, 2 * street_index + direction});
      }
    }
    lanes.track_count = layout_.tracks.size() - lanes.first_track;
  }

  uint32_t add_vertex() { return layout_.vertex_count++; }

  bool is_u_turn(const Carriageway& from, const Carriageway& to) const {
    return (layout_.tracks[from.first_track].carriageway ^ layout_.tracks[to.first_track].carriageway) == 1;
  }

  /// One minus the cosine of the change of direction; negative to the right.
  float measure_turn(const Carriageway& from, const Carriageway& to) const {
    const LaneSegment& before = layout_.tracks[from.first_track].path.back();
    const LaneSegment& after = layout_.tracks[to.first_track].path.front();
    return std::copysign(1 - before.direction_x * after.direction_x - before.direction_y * after.direction_y,
                         before.direction_x * after.direction_y - before.direction_y * after.direction_x);
  }

  /// Of the other carriageways of `node` that share the wider of `from` and `to`: how many are to the right
  /// of the narrower one, and how many there are.
  std::pair<uint32_t, uint32_t> rank_carriageway(const Node& node, const Carriageway& from,
                                                 const Carriageway& to) const {
    const bool is_widening = from.lane_count < to.lane_count;
    uint32_t right_count = 0;
    uint32_t other_count = 0;
    for (const Carriageway& other : is_widening ? node.incoming : node.outgoing) {
      const Carriageway& other_from = is_widening ? other : from;
      const Carriageway& other_to = is_widening ? to : other;
      if (other.first_track == (is_widening ? from : to).first_track || is_u_turn(other_from, other_to))
        continue;
      ++other_count;
      if (measure_turn(other_from, other_to) < measure_turn(from, to)) ++right_count;
    }
    return {right_count, other_count};
  }

  /// The lanes of the narrower carriageway continue in those on its own side of the wider one, so that
  /// merging and diverging streets do not cross. Its outer lanes also connect to all remaining lanes, and a
  /// vehicle that goes straight on may change by one lane.
  void connect_carriageways(uint32_t node, const Carriageway& from, const Carriageway& to) {
    constexpr float kMaxStraightTurn = 0.1F;
    if (is_u_turn(from, to) && node >= graph_.first_lane_change_node) return;
    const bool is_widening = from.lane_count < to.lane_count;
    const auto [narrow_count, wide_count] = std::minmax(from.lane_count, to.lane_count);
    const auto [right_count, other_count] = rank_carriageway(nodes_[node], from, to);
    const auto first_lane = static_cast<int32_t>(
        is_u_turn(from, to) ? 0 : (wide_count - narrow_count) * right_count / std::max(other_count, 1U));
    const bool is_straight =
        node >= graph_.first_lane_change_node || std::abs(measure_turn(from, to)) <= kMaxStraightTurn;
    // A street that joins between two others may share a lane with either, whichever is free.
    const bool is_between_streets = is_widening && right_count > 0 && right_count < other_count;
    const auto last_narrow_lane = static_cast<int32_t>(narrow_count) - 1;
    for (int32_t wide_lane = 0; wide_lane < static_cast<int32_t>(wide_count); ++wide_lane) {
      const int32_t aligned_lane = wide_lane - first_lane;
      const int32_t nearest_lane = std::clamp(aligned_lane, 0, last_narrow_lane);
      for (int32_t lane = 0; lane <= last_narrow_lane; ++lane) {
        const bool is_free_change =
            is_between_streets && aligned_lane == last_narrow_lane + 1 && lane == nearest_lane;
        const auto change_count = static_cast<uint32_t>(is_free_change ? 0 : std::abs(lane - aligned_lane));
        if (lane != nearest_lane && (change_count > 1 || !is_straight)) continue;
        Track& track = add_connection(node, from.first_track + (is_widening ? lane : wide_lane),
                                      to.first_track + (is_widening ? wide_lane : lane));
        track.is_from_wrong_lane = !is_widening && nearest_lane != aligned_lane && other_count > 0;
        track.penalty_ms = (is_u_turn(from, to) ? kUTurnPenaltyMs : 0) + change_count * kLaneChangePenaltyMs +
                           (track.is_from_wrong_lane ? kWrongLanePenaltyMs : 0);
      }
    }
  }

  /// The Track::road of a connection with `road_key` that also passes the Street::end_doors at the start
  /// (`lane_end` 0) or the end (1) of `lane`.
  uint32_t add_end_doors(uint32_t road_key, const Track& lane, uint32_t lane_end) {
    const std::vector<uint32_t>& doors =
        graph_.streets[lane.carriageway / 2].end_doors[(lane.carriageway + lane_end) % 2];
    if (doors.empty()) return road_key;
    const auto joined = layout_.joined_roads.find(road_key);
    std::vector<uint32_t> roads =
        joined == layout_.joined_roads.end() ? std::vector{road_key} : joined->second;
    for (const uint32_t door : doors) roads.push_back(scenario_.roads.size() + door);
    const uint32_t next_key = scenario_.roads.size() + graph_.streets.size() + connection_keys_.size();
    const uint32_t key = connection_keys_.try_emplace(roads, next_key).first->second;
    layout_.joined_roads[key] = std::move(roads);
    return key;
  }

  Track& add_connection(uint32_t node, uint32_t from_track, uint32_t to_track) {
    const Track& from = layout_.tracks[from_track];
    const Track& to = layout_.tracks[to_track];
    const uint32_t road_key =
        is_u_turn({from_track}, {to_track}) ? to.road : add_end_doors(add_end_doors(to.road, from, 1), to, 0);
    return layout_.tracks.emplace_back(Track{make_curve(from.path.back(), to.path.front()), from.to_vertex,
                                             to.from_vertex, road_key,
                                             std::min(from.max_step_mm, to.max_step_mm), kNoIndex, node});
  }

  /// The node that `position` is in, or kNoIndex.
  uint32_t find_node(const StreetPosition& position) const {
    const Street& street = graph_.streets[position.street];
    const std::array<int32_t, 2>& setbacks_mm = street_lanes_[position.street].setbacks_mm;
    if (get_path_length_mm(street.center) - position.offset_mm < setbacks_mm[1]) return street.nodes[1];
    return position.offset_mm < setbacks_mm[0] ? street.nodes[0] : kNoIndex;
  }

  /// An origin is a millimetre before a target at the same point, so that every route has a length.
  RoadEndpoint make_street_endpoint(const StreetPosition& position, bool is_origin) const {
    RoadEndpoint endpoint = {position.point, {}};
    const StreetLanes& lanes = street_lanes_[position.street];
    for (uint32_t track = lanes.first_track; track < lanes.first_track + lanes.track_count; ++track) {
      const int32_t offset_mm = project_onto_path(layout_.tracks[track].path, endpoint.point).offset_mm;
      endpoint.positions.push_back({track, std::max(offset_mm, 1) - (is_origin ? 1 : 0)});
    }
    return endpoint;
  }

  /// Adds a straight connection between `position` and each lane that leaves (or enters) the node.
  RoadEndpoint make_node_endpoint(const Point3& position, uint32_t node, bool is_origin) {
    RoadEndpoint endpoint = {position, {}};
    for (const Carriageway& carriageway : is_origin ? nodes_[node].outgoing : nodes_[node].incoming) {
      for (uint32_t lane = 0; lane < carriageway.lane_count; ++lane) {
        const Track& track = layout_.tracks[carriageway.first_track + lane];
        const LaneSegment& segment = is_origin ? track.path.front() : track.path.back();
        const RoadSpec& road = scenario_.roads[graph_.streets[track.carriageway / 2].road];
        Point3 point = shift_right(position, segment, get_lane_shift_mm(road, lane));
        point.z = segment.start.z;
        std::vector<LaneSegment> path = make_path(
            is_origin ? std::array{point, segment.start} : std::array{compute_end_point(segment), point},
            segment);
        endpoint.positions.push_back(
            {static_cast<uint32_t>(layout_.tracks.size()), is_origin ? 0 : get_path_length_mm(path)});
        layout_.tracks.push_back({std::move(path), is_origin ? add_vertex() : track.to_vertex,
                                  is_origin ? track.from_vertex : add_vertex(),
                                  add_end_doors(track.road, track, is_origin ? 0 : 1), track.max_step_mm,
                                  kNoIndex, node});
      }
    }
    return endpoint;
  }

  RoadEndpoint make_endpoint(const StreetPosition& position, bool is_origin) {
    const uint32_t node = find_node(position);
    if (node == kNoIndex) return make_street_endpoint(position, is_origin);
    RoadEndpoint endpoint = make_node_endpoint(position.point, node, is_origin);
    const Street& street = graph_.streets[position.street];
    const int32_t node_distance_mm =
        std::min(position.offset_mm, get_path_length_mm(street.center) - position.offset_mm);
    if (position.exit == kNoIndex && node_distance_mm > nodes_[node].half_width_mm)
      endpoint.road = street.road;
    return endpoint;
  }

  /// Adds a straight connection if both are in one node.
  void connect_endpoints(uint32_t origin, uint32_t target) {
    const StreetPosition& from = layout_.endpoints.origins[origin];
    const StreetPosition& to = layout_.endpoints.targets[target];
    const uint32_t node = find_node(from);
    if (node == kNoIndex || node != find_node(to) || !connected_endpoints_.emplace(origin, target).second)
      return;
    const auto track = static_cast<uint32_t>(layout_.tracks.size());
    const Track& lane = layout_.tracks[street_lanes_[from.street].first_track];
    layout_.tracks.push_back({make_path(std::array{from.point, to.point}), add_vertex(), add_vertex(),
                              lane.road, lane.max_step_mm, kNoIndex, node});
    layout_.origins[origin].positions.push_back({track, 0});
    layout_.targets[target].positions.push_back({track, get_path_length_mm(layout_.tracks[track].path)});
  }

  void add_endpoints() {
    const StreetEndpoints& endpoints = layout_.endpoints = locate_endpoints(scenario_, graph_);
    for (const StreetPosition& origin : endpoints.origins)
      layout_.origins.push_back(make_endpoint(origin, true));
    for (const StreetPosition& target : endpoints.targets)
      layout_.targets.push_back(make_endpoint(target, false));
    for (size_t flow = 0; flow < endpoints.flow_origins.size(); ++flow) {
      for (uint32_t destination = endpoints.flow_destinations[flow]; destination != kNoIndex;
           destination = endpoints.destinations[destination].fallback) {
        for (const uint32_t target : endpoints.destinations[destination].targets)
          connect_endpoints(endpoints.flow_origins[flow], target);
      }
    }
  }

  const Scenario& scenario_;
  const StreetGraph& graph_;
  std::vector<uint32_t> degrees_;
  std::vector<Node> nodes_;
  /// By street.
  std::vector<StreetLanes> street_lanes_;
  std::set<std::pair<uint32_t, uint32_t>> connected_endpoints_;
  /// The results of add_end_doors, by their values in RoadLayout::joined_roads.
  std::map<std::vector<uint32_t>, uint32_t> connection_keys_;
  RoadLayout layout_;
};

}  // namespace

RoadLayout make_road_layout(const Scenario& scenario, const std::set<uint32_t>& dividing_crossings) {
  StreetGraph graph = make_street_graph(scenario);
  remove_unused_streets(locate_endpoints(scenario, graph).list_positions(), graph);
  join_short_streets(scenario, locate_endpoints(scenario, graph).list_positions(), graph);
  const StreetGraph drawn_graph = graph;
  separate_opposing_streets(scenario, graph);
  const StreetGraph whole_graph = graph;
  std::vector<DoorCrossing> crossings = find_door_crossings(scenario, drawn_graph, graph);
  std::vector<DoorCrossing> selected_crossings;
  for (const uint32_t index : dividing_crossings) {
    crossings[index].is_dividing = true;
    selected_crossings.push_back(crossings[index]);
  }
  add_door_streets(scenario, selected_crossings, graph);
  add_lane_change_nodes(scenario, locate_endpoints(scenario, graph).list_positions(), graph);
  relocate_door_crossings(whole_graph, graph, crossings);
  RoadLayout layout = LayoutBuilder(scenario, graph).build_layout();
  layout.door_crossings = std::move(crossings);
  return layout;
}

}  // namespace throng
