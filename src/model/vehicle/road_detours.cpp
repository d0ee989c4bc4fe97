#include "model/vehicle/road_detours.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <set>
#include <tuple>
#include <utility>

namespace throng {
namespace {

std::span<const uint32_t> get_roads(const RoadNetwork& network, const JunctionArc& arc) {
  return network.entered_roads.subspan(arc.first_road, arc.road_count);
}

/// The fastest path between `ends` that enters no closed road; empty if there is none.
std::vector<const JunctionArc*> find_open_path(const RoadNetwork& network, const TurnEnds& ends,
                                               const RoadClosures& closures) {
  // The cost of a path, and its last arc.
  using Entry = std::pair<uint32_t, const JunctionArc*>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  const auto is_closed = [&](uint32_t road) { return std::ranges::binary_search(closures.roads, road); };
  const auto push_arcs = [&](uint32_t vertex, uint32_t road, uint32_t cost_ms) {
    for (const JunctionArc& arc :
         std::ranges::equal_range(network.junction_arcs, vertex, {}, &JunctionArc::from_vertex)) {
      if (arc.road == road || std::ranges::none_of(get_roads(network, arc), is_closed))
        queue.emplace(cost_ms + arc.cost_ms, &arc);
    }
  };
  std::map<uint32_t, const JunctionArc*> last_arcs = {{ends.start_vertex, nullptr}};
  push_arcs(ends.start_vertex, ends.start_road, 0);
  while (!queue.empty() && !last_arcs.contains(ends.end_vertex)) {
    const auto [cost_ms, arc] = queue.top();
    queue.pop();
    if (last_arcs.emplace(arc->to_vertex, arc).second) push_arcs(arc->to_vertex, arc->road, cost_ms);
  }
  std::vector<const JunctionArc*> path;
  for (const JunctionArc* arc = last_arcs[ends.end_vertex]; arc != nullptr; arc = last_arcs[arc->from_vertex])
    path.push_back(arc);
  std::ranges::reverse(path);
  return path;
}

}  // namespace

RoadDetours::RoadDetours(const RoadNetwork& compiled, std::span<const RoadClosures> states)
    : compiled_(compiled) {
  std::set<uint32_t> arc_roads;
  for (const JunctionArc& arc : compiled.junction_arcs)
    std::ranges::copy(get_roads(compiled, arc), std::inserter(arc_roads, arc_roads.end()));
  for (const RoadClosures& state : states) {
    std::vector<uint32_t> closed_roads;
    std::ranges::set_intersection(state.roads, arc_roads, std::back_inserter(closed_roads));
    const auto [entry, is_new] = variants_.try_emplace(closed_roads);
    if (is_new) entry->second = make_variant({closed_roads, {}});
    state_variants_.push_back(&entry->second);
  }
  for (auto& [closed_roads, variant] : variants_) {
    RoadNetwork& network = variant.network = compiled;
    if (turns_.empty()) continue;
    network.segments = segments_;
    network.turns = turns_;
    network.entered_roads = entered_roads_;
    network.junction_turn_counts = junction_turn_counts_;
    if (variant.links.empty()) continue;
    network.links = variant.links;
    network.incoming_turns = variant.incoming_turns;
    network.arrivals = variant.arrivals;
    network.destinations = variant.destinations;
  }
}

RoadDetours::Variant RoadDetours::make_variant(const RoadClosures& closures) {
  Variant variant;
  std::map<uint32_t, std::vector<DerivedTurn>> link_turns = make_detours(closures);
  if (link_turns.empty()) return variant;
  variant.links.assign(compiled_.links.begin(), compiled_.links.end());
  // By compiled turn, and by Turn::to_link.
  std::map<uint32_t, std::vector<uint32_t>> derived_turns;
  std::map<uint32_t, std::vector<IncomingTurn>> incoming_turns;
  // The turns of a link are consecutive, so a link with a detour also gets copies of its open turns.
  for (auto& [link_index, turns] : link_turns) {
    Link& link = variant.links[link_index];
    for (uint32_t turn = link.first_turn; turn < link.first_turn + link.turn_count; ++turn) {
      if (is_turn_open(compiled_, turn, closures)) turns.push_back({compiled_.turns[turn], turn});
    }
    std::ranges::stable_sort(turns, {}, [](const DerivedTurn& derived) { return derived.turn.carriageway; });
    link.first_turn = turns_.size();
    link.turn_count = turns.size();
    for (const auto& [turn, compiled_turn] : turns) {
      const auto index = static_cast<uint32_t>(turns_.size());
      derived_turns[compiled_turn].push_back(index);
      incoming_turns[turn.to_link].push_back({index, link_index, turn.cost_ms});
      turns_.push_back(turn);
    }
  }
  for (uint32_t index = 0; index < variant.links.size(); ++index) {
    Link& link = variant.links[index];
    link.first_incoming = variant.incoming_turns.size();
    std::ranges::copy(compiled_.get_incoming_turns(index), std::back_inserter(variant.incoming_turns));
    std::ranges::copy(incoming_turns[index], std::back_inserter(variant.incoming_turns));
    link.incoming_count = variant.incoming_turns.size() - link.first_incoming;
  }
  for (uint32_t index = 0; index < compiled_.destinations.size(); ++index) {
    Destination& destination = variant.destinations.emplace_back(compiled_.destinations[index]);
    destination.first_arrival = variant.arrivals.size();
    for (const Arrival& arrival : compiled_.get_arrivals(index)) {
      variant.arrivals.push_back(arrival);
      for (const uint32_t turn : derived_turns[arrival.turn])
        variant.arrivals.emplace_back(arrival).turn = turn;
    }
    destination.arrival_count = variant.arrivals.size() - destination.first_arrival;
    std::ranges::sort(std::span(variant.arrivals).subspan(destination.first_arrival));
  }
  return variant;
}

std::map<uint32_t, std::vector<RoadDetours::DerivedTurn>> RoadDetours::make_detours(
    const RoadClosures& closures) {
  // The link, the first and last vertex, and the target of the turns that need no further search.
  std::set<std::array<uint32_t, 4>> known_keys;
  const auto insert_key = [&](const TurnEnds& ends) {
    return known_keys
        .insert({compiled_.turns[ends.turn].from_link, ends.start_vertex, ends.end_vertex, ends.target})
        .second;
  };
  for (const TurnEnds& ends : compiled_.turn_ends) {
    if (is_turn_open(compiled_, ends.turn, closures)) insert_key(ends);
  }
  std::map<uint32_t, std::vector<DerivedTurn>> detours;
  for (const TurnEnds& ends : compiled_.turn_ends) {
    if (!insert_key(ends)) continue;
    const std::vector<const JunctionArc*> path = find_open_path(compiled_, ends, closures);
    if (!path.empty())
      detours[compiled_.turns[ends.turn].from_link].push_back({make_turn(ends, path), ends.turn});
  }
  return detours;
}

Turn RoadDetours::make_turn(const TurnEnds& ends, std::span<const JunctionArc* const> path) {
  if (turns_.empty()) {
    segments_.assign(compiled_.segments.begin(), compiled_.segments.end());
    turns_.assign(compiled_.turns.begin(), compiled_.turns.end());
    entered_roads_.assign(compiled_.entered_roads.begin(), compiled_.entered_roads.end());
    junction_turn_counts_.assign(compiled_.junction_turn_counts.begin(),
                                 compiled_.junction_turn_counts.end());
  }
  Turn turn = compiled_.turns[ends.turn];
  turn.lane = {.first_segment = static_cast<uint32_t>(segments_.size())};
  turn.index_in_junction = junction_turn_counts_[turn.junction]++;
  turn.first_road = entered_roads_.size();
  turn.cost_ms = 0;
  for (uint32_t road = ends.start_road; const JunctionArc* arc : path) {
    for (const LaneSegment& segment : compiled_.get_path(arc->lane))
      segments_.emplace_back(segment).offset_mm += turn.lane.length_mm;
    turn.lane.segment_count += arc->lane.segment_count;
    turn.lane.length_mm += arc->lane.length_mm;
    turn.lane.max_step_mm = std::max(turn.lane.max_step_mm, arc->lane.max_step_mm);
    turn.cost_ms += arc->cost_ms;
    if (std::exchange(road, arc->road) != arc->road)
      std::ranges::copy(get_roads(compiled_, *arc), std::back_inserter(entered_roads_));
  }
  std::ranges::remove_copy(ends.endpoint_roads, std::back_inserter(entered_roads_), kNoIndex);
  turn.road_count = entered_roads_.size() - turn.first_road;
  if (turn.to_link != kNoIndex) {
    const Lane& lane = compiled_.links[turn.to_link].lane;
    turn.cost_ms += lane.compute_travel_ms(lane.length_mm);
  }
  return turn;
}

std::vector<NarrowSpan> RoadDetours::extend_narrow_spans(std::span<const NarrowSpan> compiled_spans) const {
  std::vector<NarrowSpan> spans(compiled_spans.begin(), compiled_spans.end());
  if (turns_.empty()) return spans;
  const auto make_key = [&](uint32_t index) {
    const LaneSegment& segment = segments_[index];
    return std::tuple(segment.start.x, segment.start.y, segment.start.z, segment.direction_x,
                      segment.direction_y, segment.length_mm);
  };
  std::map<decltype(make_key(0)), std::set<std::tuple<int32_t, int32_t, uint32_t>>> segment_spans;
  for (const NarrowSpan& span : compiled_spans)
    segment_spans[make_key(span.segment)].emplace(span.begin_mm, span.end_mm, span.section);
  for (uint32_t segment = compiled_.segments.size(); segment < segments_.size(); ++segment) {
    for (const auto& [begin_mm, end_mm, section] : segment_spans[make_key(segment)])
      spans.push_back({segment, begin_mm, end_mm, section});
  }
  return spans;
}

}  // namespace throng
