#include "compiler/roads/road_door_stops.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// From the apex of a U-turn to its door.
constexpr int32_t kApexClearanceMm = 3000;
/// The part of a U-turn on each lane, which keeps its curve clear of the bodies at both of its ends.
constexpr int32_t kStraightLengthMm = 6000;

/// A door on a link.
struct LaneCrossing {
  uint32_t link = 0;
  int32_t offset_mm = 0;
  Point3 point;
};

/// The stops of one direction of a street at one door.
struct StopLine {
  uint32_t crossing = 0;
  /// From right to left.
  std::vector<LaneCrossing> lanes;
  /// From a stop to the door, and from the door to the end of a U-turn.
  int32_t setback_mm = kVehicleSpacingMm;
  /// The rest is for a two-way street: the lane to which its U-turns lead, and their curves by lane.
  std::optional<LaneCrossing> return_lane = {};
  std::vector<std::vector<LaneSegment>> curves = {};
  /// By link; without their junction.
  std::map<uint32_t, UTurnZone> zones = {};
};

class StopBuilder {
 public:
  StopBuilder(const Scenario& scenario, const RoadGraph& graph, RoadLayout& layout, RoadArrays& arrays)
      : scenario_(scenario), graph_(graph), layout_(layout), arrays_(arrays) {}

  std::set<uint32_t> add_stops() && {
    add_arrival_doors();
    for (uint32_t crossing = 0; crossing < layout_.door_crossings.size(); ++crossing) {
      for (const uint32_t direction : {0, 1}) plan_line(crossing, direction);
    }
    std::vector<LanePath> paths;
    for (const Track& track : layout_.tracks) paths.emplace_back(track.path);
    for (const StopLine& line : lines_) {
      for (const std::vector<LaneSegment>& curve : line.curves) {
        paths.emplace_back(curve);
        curve_lines_.push_back(&line);
      }
    }
    const SegmentIndex index(paths);
    std::vector<const StopLine*> valid_lines;
    for (StopLine& line : lines_) {
      if (find_zones(index, line)) {
        valid_lines.push_back(&line);
      } else {
        incomplete_crossings_.insert(line.crossing);
      }
    }
    add_lines(valid_lines);
    return std::move(incomplete_crossings_);
  }

 private:
  uint32_t get_door(uint32_t crossing) const {
    return scenario_.roads.size() + layout_.door_crossings[crossing].door;
  }

  /// Appends the part of `link` from `begin_mm` to `end_mm` to `path`.
  void append_link_path(uint32_t link, int32_t begin_mm, int32_t end_mm,
                        std::vector<LaneSegment>& path) const {
    append_path(arrays_.get_view().get_path(arrays_.links[link].lane), begin_mm, end_mm, path);
  }

  /// Several targets can have one arrival, which closes only with a door that is near all of them.
  void add_arrival_doors() {
    std::map<Arrival, std::set<uint32_t>> arrival_doors;
    for (uint32_t target = 0; target < layout_.targets.size(); ++target) {
      const StreetPosition& position = layout_.endpoints.targets[target];
      if (position.exit == kNoIndex) continue;
      std::set<uint32_t> doors;
      for (uint32_t crossing = 0; crossing < layout_.door_crossings.size(); ++crossing) {
        const Point3& point = layout_.door_crossings[crossing].position.point;
        if (point.z == position.point.z && compute_distance_mm(point, position.point) <= kDoorArrivalRangeMm)
          doors.insert(get_door(crossing));
      }
      for (const Arrival& arrival : arrays_.target_arrivals[target]) {
        std::erase_if(arrival_doors.try_emplace(arrival, doors).first->second,
                      [&](uint32_t door) { return !doors.contains(door); });
      }
    }
    for (const auto& [arrival, doors] : arrival_doors) {
      for (const uint32_t door : doors) arrays_.arrival_doors.push_back({arrival, door});
    }
  }

  /// Empty if the door is in a junction on one of the lanes.
  std::vector<LaneCrossing> locate_on_links(const StreetPosition& position,
                                            std::span<const Track> tracks) const {
    // Bounds the difference between offsets on a lane and on the centre line, where a street crosses itself.
    constexpr int32_t kMaxDifferenceMm = 40000;
    std::vector<LaneCrossing> lanes;
    for (const Track& track : tracks) {
      const Projection nearest = project_onto_path(track.path, position.point);
      const int32_t forward_mm =
          track.carriageway % 2 == 0 ? nearest.offset_mm : get_path_length_mm(track.path) - nearest.offset_mm;
      const Arc& arc =
          graph_.find_arc({static_cast<uint32_t>(&track - layout_.tracks.data()), nearest.offset_mm});
      if (arc.link == kNoIndex || nearest.offset_mm <= arc.begin_mm || nearest.offset_mm >= arc.end_mm ||
          std::abs(forward_mm - position.offset_mm) > kMaxDifferenceMm)
        return {};
      lanes.push_back({arc.link, nearest.offset_mm - arc.begin_mm, nearest.point});
    }
    return lanes;
  }

  void plan_line(uint32_t crossing, uint32_t direction) {
    const StreetPosition& position = layout_.door_crossings[crossing].position;
    const auto find_tracks = [&](uint32_t side) -> std::span<const Track> {
      return std::ranges::equal_range(layout_.tracks, 2 * position.street + side, {}, &Track::carriageway);
    };
    if (find_tracks(direction).empty()) return;
    StopLine line = {crossing, locate_on_links(position, find_tracks(direction))};
    const std::vector<LaneCrossing> opposing_lanes = locate_on_links(position, find_tracks(1 - direction));
    const bool is_on_links =
        !line.lanes.empty() && opposing_lanes.size() == find_tracks(1 - direction).size();
    if (is_on_links && !opposing_lanes.empty()) {
      // A curve of make_curve extends forwards by this share of its width.
      constexpr double kCurveDepthShare = 0.45;
      line.return_lane = opposing_lanes.back();
      line.setback_mm = kStraightLengthMm + kApexClearanceMm +
                        static_cast<int32_t>(kCurveDepthShare * compute_distance_mm(line.lanes.front().point,
                                                                                    line.return_lane->point));
    }
    if (!is_on_links || has_near_door(line)) {
      incomplete_crossings_.insert(crossing);
      return;
    }
    // A link that is shorter than kVehicleSpacingMm takes no births and no vehicles from another component.
    const bool is_short = !has_room(line, kVehicleSpacingMm);
    if (is_short ? !close_entries(line) : has_trip_after_stop(line)) {
      incomplete_crossings_.insert(crossing);
      return;
    }
    // No vehicle may pass the stop in the step in which it enters the link.
    if (!has_room(line, arrays_.links[line.lanes.front().link].lane.max_step_mm)) return;
    if (line.return_lane) {
      const std::vector<LaneSegment> end = make_return_path(line);
      for (const LaneCrossing& lane : line.lanes)
        line.curves.push_back(make_curve(make_entry_path(line, lane).back(), end.front()));
    }
    lines_.push_back(std::move(line));
  }

  std::vector<LaneSegment> make_entry_path(const StopLine& line, const LaneCrossing& lane) const {
    std::vector<LaneSegment> path;
    const int32_t stop_mm = lane.offset_mm - line.setback_mm;
    append_link_path(lane.link, stop_mm, stop_mm + kStraightLengthMm, path);
    return path;
  }

  static int32_t get_return_offset_mm(const StopLine& line) {
    return line.return_lane.value().offset_mm + line.setback_mm;
  }

  std::vector<LaneSegment> make_return_path(const StopLine& line) const {
    std::vector<LaneSegment> path;
    const int32_t end_mm = get_return_offset_mm(line);
    append_link_path(line.return_lane.value().link, end_mm - kStraightLengthMm, end_mm, path);
    return path;
  }

  /// The turns that join the link of `lane` after `after_mm` and before the door.
  std::vector<uint32_t> list_entries(const LaneCrossing& lane, int32_t after_mm) const {
    std::vector<uint32_t> turns;
    for (const IncomingTurn& incoming : arrays_.get_view().get_incoming_turns(lane.link)) {
      const int32_t offset_mm = arrays_.turns[incoming.turn].entry_offset_mm;
      if (offset_mm > after_mm && offset_mm < lane.offset_mm) turns.push_back(incoming.turn);
    }
    return turns;
  }

  /// Whether one of list_entries leads to an arrival before the closed door.
  bool has_arrival_before_door(const LaneCrossing& lane, int32_t after_mm) const {
    return std::ranges::any_of(list_entries(lane, after_mm), [&](uint32_t turn) {
      return std::ranges::any_of(arrays_.arrivals, [&](const Arrival& arrival) {
        return arrival.link == lane.link && arrival.turn == kNoIndex &&
               arrival.offset_mm >= arrays_.turns[turn].entry_offset_mm &&
               arrival.offset_mm < lane.offset_mm - (arrival.exit == kNoIndex ? 0 : kDoorArrivalRangeMm);
      });
    });
  }

  /// Makes list_entries close with the door of `line`.
  void add_entered_door(const StopLine& line, const LaneCrossing& lane, int32_t after_mm) {
    for (const uint32_t index : list_entries(lane, after_mm)) {
      Turn& turn = arrays_.turns[index];
      std::vector<uint32_t> roads = {get_door(line.crossing)};
      std::ranges::copy(std::span(arrays_.entered_roads).subspan(turn.first_road, turn.road_count),
                        std::back_inserter(roads));
      turn.first_road = arrays_.entered_roads.size();
      turn.road_count = roads.size();
      std::ranges::copy(roads, std::back_inserter(arrays_.entered_roads));
    }
  }

  bool has_near_door(const StopLine& line) const {
    const DoorCrossing& crossing = layout_.door_crossings[line.crossing];
    return std::ranges::any_of(layout_.door_crossings, [&](const DoorCrossing& other) {
      return &other != &crossing && other.position.street == crossing.position.street &&
             std::abs(other.position.offset_mm - crossing.position.offset_mm) <
                 2 * line.setback_mm + kVehicleSpacingMm;
    });
  }

  /// Whether the links have `length_mm` before the stops, and after the U-turns.
  bool has_room(const StopLine& line, int32_t length_mm) const {
    const auto has_approach = [&](const LaneCrossing& lane) {
      return lane.offset_mm - line.setback_mm >= length_mm;
    };
    return std::ranges::all_of(line.lanes, has_approach) &&
           (!line.return_lane ||
            get_return_offset_mm(line) + length_mm <= arrays_.links[line.return_lane->link].lane.length_mm);
  }

  bool has_trip_after_stop(const StopLine& line) const {
    return std::ranges::any_of(line.lanes, [&](const LaneCrossing& lane) {
      return has_arrival_before_door(lane, lane.offset_mm - line.setback_mm);
    });
  }

  /// Whether the junction of `turn_index` can stop vehicles in place of `line`. On a two-way street it must
  /// offer another street, and a detour that a run adds would not close with the door.
  bool can_stop_before_turn(const StopLine& line, uint32_t turn_index) const {
    const Turn& turn = arrays_.turns[turn_index];
    const Link& link = arrays_.links[turn.from_link];
    const auto is_alternative = [&](const Turn& other) {
      return other.to_link != kNoIndex && other.carriageway != turn.carriageway;
    };
    return std::ranges::count(arrays_.turn_ends, turn_index, &TurnEnds::turn) == 0 &&
           (!line.return_lane || link.is_origin() ||
            std::ranges::any_of(std::span(arrays_.turns).subspan(link.first_turn, link.turn_count),
                                is_alternative));
  }

  /// For a door near the start of its links: closes them like a road. Returns whether it can.
  bool close_entries(const StopLine& line) {
    const auto is_closable = [&](const LaneCrossing& lane) {
      return !has_arrival_before_door(lane, -1) &&
             std::ranges::all_of(list_entries(lane, -1),
                                 [&](uint32_t turn) { return can_stop_before_turn(line, turn); });
    };
    // Street::end_doors leave a vehicle that has passed the door only the U-turn into these links.
    if (layout_.door_crossings[line.crossing].is_dividing || !std::ranges::all_of(line.lanes, is_closable))
      return false;
    for (const LaneCrossing& lane : line.lanes) add_entered_door(line, lane, -1);
    return true;
  }

  /// Extends the zone of `line` on the track of `other` by the offsets at which a body overlaps one on
  /// `segment`. Returns false if they are not on a link of the door's street.
  bool extend_zone(const LaneSegment& segment, const SegmentIndex::Item& other, StopLine& line) const {
    const OverlapRegion region(segment, *other.segment, kBodyMarginMm);
    if (region.get_vertices().empty()) return true;
    if (other.path >= layout_.tracks.size()) return curve_lines_[other.path - layout_.tracks.size()] == &line;
    const auto [first, last] = std::ranges::minmax(region.get_vertices(), {}, &OverlapRegion::Vertex::second);
    const int32_t begin_mm = static_cast<int32_t>(first.second) - 2;
    const int32_t end_mm = static_cast<int32_t>(last.second) + 2;
    const Arc& arc = graph_.find_arc({other.path, std::max(begin_mm, 0)});
    if (arc.link == kNoIndex || end_mm > arc.end_mm ||
        layout_.tracks[other.path].carriageway / 2 != layout_.door_crossings[line.crossing].position.street)
      return false;
    UTurnZone& zone = line.zones.try_emplace(arc.link, UTurnZone{arc.link, 0, INT32_MAX, 0}).first->second;
    zone.begin_mm = std::min(zone.begin_mm, begin_mm - arc.begin_mm);
    zone.end_mm = std::max(zone.end_mm, end_mm - arc.begin_mm);
    return true;
  }

  /// Sets `line.zones`. Returns whether its U-turns overlap only bodies that are in them.
  bool find_zones(const SegmentIndex& index, StopLine& line) const {
    if (!line.return_lane) return true;
    bool is_valid = true;
    for (const LaneSegment& segment : line.curves | std::views::join) {
      index.visit_items(
          segment.compute_box(kVehicleSpacingMm).get_footprint(), 0,
          [&](const SegmentIndex::Item& other) { is_valid &= extend_zone(segment, other, line); });
    }
    for (const LaneCrossing& lane : line.lanes) {
      UTurnZone& zone = line.zones[lane.link];
      const int32_t stop_mm = lane.offset_mm - line.setback_mm;
      is_valid &= std::exchange(zone.begin_mm, stop_mm) >= stop_mm;
    }
    const int32_t end_mm = get_return_offset_mm(line) - 1;
    is_valid &= std::exchange(line.zones[line.return_lane->link].end_mm, end_mm) <= end_mm;
    // A vehicle stops for a zone only once it is on the link, and a zone far from the door would be that of
    // another part of the street.
    return is_valid && std::ranges::all_of(line.zones | std::views::values, [&](const UTurnZone& zone) {
             return zone.begin_mm >= arrays_.links[zone.link].lane.max_step_mm &&
                    zone.end_mm - zone.begin_mm < line.setback_mm + kVehicleSpacingMm;
           });
  }

  Lane add_lane(std::span<const LaneSegment> path, int32_t max_step_mm) {
    const Lane lane = {static_cast<uint32_t>(arrays_.segments.size()), static_cast<uint32_t>(path.size()),
                       get_path_length_mm(path), max_step_mm};
    for (const LaneSegment& segment : path) arrays_.segments.emplace_back(segment).max_step_mm = max_step_mm;
    return lane;
  }

  void add_u_turn(const StopLine& line, uint32_t lane_index, uint32_t junction) {
    const LaneCrossing& lane = line.lanes[lane_index];
    std::vector<LaneSegment> path = make_entry_path(line, lane);
    for (const std::vector<LaneSegment>& part : {line.curves[lane_index], make_return_path(line)})
      append_path(part, 0, get_path_length_mm(part), path);
    const uint32_t to_link = line.return_lane.value().link;
    const Lane& to_lane = arrays_.links[to_link].lane;
    Turn turn = {.lane = add_lane(path, to_lane.max_step_mm),
                 .from_link = static_cast<uint32_t>(arrays_.links.size()),
                 .to_link = to_link,
                 .entry_offset_mm = get_return_offset_mm(line),
                 .junction = junction,
                 .index_in_junction = lane_index,
                 .carriageway = arrays_.links[to_link].carriageway};
    turn.cost_ms = kUTurnPenaltyMs + turn.lane.compute_travel_ms(turn.lane.length_mm) +
                   to_lane.compute_travel_ms(to_lane.length_mm - turn.entry_offset_mm);
    arrays_.turns.push_back(turn);
  }

  void add_stop(const StopLine& line, uint32_t lane_index, uint32_t junction) {
    const LaneCrossing& lane = line.lanes[lane_index];
    add_entered_door(line, lane, lane.offset_mm - line.setback_mm);
    std::vector<LaneSegment> path;
    append_link_path(lane.link, 0, lane.offset_mm - line.setback_mm, path);
    Link link = arrays_.links[lane.link];
    link.lane = add_lane(path, link.lane.max_step_mm);
    link.end_junction = junction;
    link.first_turn = arrays_.turns.size();
    link.turn_count = line.return_lane ? 1 : 0;
    link.incoming_count = 0;
    if (line.return_lane) add_u_turn(line, lane_index, junction);
    arrays_.door_stops.push_back(
        {lane.link, static_cast<uint32_t>(arrays_.links.size()), get_door(line.crossing), lane.offset_mm});
    arrays_.links.push_back(link);
  }

  void add_lines(std::span<const StopLine* const> lines) {
    // By link and offset: the line, the index of the lane in it, and the junction.
    std::map<std::pair<uint32_t, int32_t>, std::tuple<const StopLine*, uint32_t, uint32_t>> stops;
    for (const StopLine* line : lines) {
      const uint32_t junction = line->return_lane ? arrays_.junction_turn_counts.size() : kNoIndex;
      for (uint32_t index = 0; index < line->lanes.size(); ++index)
        stops[{line->lanes[index].link, line->lanes[index].offset_mm}] = {line, index, junction};
      if (!line->return_lane) continue;
      arrays_.junction_turn_counts.push_back(line->lanes.size());
      for (const UTurnZone& zone : line->zones | std::views::values)
        arrays_.u_turn_zones.emplace_back(zone).junction = junction;
      for (const std::vector<LaneSegment>& curve : line->curves)
        layout_.tracks.push_back({.path = curve, .node = layout_.node_count});
      ++layout_.node_count;
    }
    std::ranges::stable_sort(arrays_.u_turn_zones, {}, &UTurnZone::link);
    for (const auto& [line, lane_index, junction] : stops | std::views::values)
      add_stop(*line, lane_index, junction);
  }

  const Scenario& scenario_;
  const RoadGraph& graph_;
  RoadLayout& layout_;
  RoadArrays& arrays_;
  std::vector<StopLine> lines_;
  /// The line of each curve, in the order of the segment index.
  std::vector<const StopLine*> curve_lines_;
  std::set<uint32_t> incomplete_crossings_;
};

}  // namespace

std::set<uint32_t> add_door_stops(const Scenario& scenario, const RoadGraph& graph, RoadLayout& layout,
                                  RoadArrays& arrays) {
  if (layout.door_crossings.empty()) return {};
  return StopBuilder(scenario, graph, layout, arrays).add_stops();
}

}  // namespace throng
