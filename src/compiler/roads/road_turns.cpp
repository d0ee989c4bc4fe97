#include "compiler/roads/road_turns.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <queue>
#include <set>
#include <tuple>
#include <utility>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// Bounds on the search for detours within one junction, from one link.
constexpr size_t kMaxMultipleClosureSearchCount = 64;
constexpr size_t kMaxDetourArcCount = 4000;
/// Bounds on the enumeration of all detours, in paths to any vertex and in turns.
constexpr size_t kMaxEnumeratedPathCount = 50'000;
constexpr size_t kMaxEnumeratedTurnCount = 500;
/// A vehicle cannot leave a turn whose exit closes, so an exit this near a stop line is reached at that line.
constexpr int32_t kMaxExitDistanceMm = 20000;

/// What leaves a vertex.
struct VertexExits {
  std::vector<uint32_t> junction_arcs;
  const Arc* link_arc = nullptr;
  std::vector<uint32_t> targets;
};

struct DraftTurn {
  Turn turn;
  std::vector<uint32_t> arcs;
  /// Ascending.
  std::vector<uint32_t> entered_roads;
  TurnEnds ends = {};
  bool is_from_wrong_lane = false;
  /// Some combination of closed roads may leave a path between `ends`, but no compiled turn.
  bool has_unknown_detours = false;

  /// `road` may be kNoIndex.
  void add_entered_road(uint32_t road) {
    if (road != kNoIndex && !std::ranges::binary_search(entered_roads, road))
      entered_roads.insert(std::ranges::lower_bound(entered_roads, road), road);
  }
};

uint32_t compute_arc_cost_ms(const RoadLayout& layout, const Arc& arc) {
  const Track& track = layout.tracks[arc.track];
  return Lane{.max_step_mm = track.max_step_mm}.compute_travel_ms(arc.end_mm - arc.begin_mm) +
         track.penalty_ms + 1;
}

/// Lists the fastest path from one vertex to each exit of its junction, and those that avoid closed roads.
class TurnSearch {
 public:
  /// `start_road` is the road that a vehicle at `start_vertex` is on, or kNoIndex for a birth.
  TurnSearch(const RoadLayout& layout, const RoadGraph& graph, const std::vector<VertexExits>& exits,
             uint32_t start_vertex, uint32_t start_road)
      : layout_(layout), graph_(graph), exits_(exits), start_vertex_(start_vertex), start_road_(start_road) {}

  void append_turns(std::vector<DraftTurn>& turns) {
    const size_t first_turn = turns.size();
    std::vector<std::vector<uint32_t>> closures = {{}};
    size_t arc_count = 0;
    size_t multiple_closure_count = 0;
    size_t index = 0;
    for (; index < closures.size() && arc_count < kMaxDetourArcCount; ++index) {
      const std::vector<uint32_t> closed_roads = closures[index];
      const bool has_alternatives = label_vertices(closed_roads);
      std::set<uint32_t> used_roads;
      for (const auto& [vertex, label] : labels_) {
        if (!is_turn_end(vertex)) continue;
        const DraftTurn draft = trace_path(
            label, [&](const Label& current) { return labels_.at(graph_.arcs[current.arc].from_vertex); });
        used_roads.insert(draft.entered_roads.begin(), draft.entered_roads.end());
        if (!known_paths_.emplace(vertex, draft.entered_roads).second) continue;
        if (index > 0) arc_count += draft.arcs.size();
        append_targets(draft, exits_[vertex], turns);
      }
      if (!has_alternatives) continue;
      for (const uint32_t road : used_roads) {
        if (index > 0 && multiple_closure_count >= kMaxMultipleClosureSearchCount) break;
        std::vector<uint32_t> extended = closed_roads;
        extended.insert(std::ranges::lower_bound(extended, road), road);
        if (std::ranges::find(closures, extended) != closures.end()) continue;
        closures.push_back(std::move(extended));
        if (index > 0) ++multiple_closure_count;
      }
    }
    if (index == closures.size() && multiple_closure_count < kMaxMultipleClosureSearchCount) return;
    const std::vector<DraftTurn> detours = enumerate_detours();
    for (DraftTurn& draft : std::span(turns).subspan(first_turn)) draft.has_unknown_detours = detours.empty();
    for (const DraftTurn& draft : detours) {
      const uint32_t vertex = draft.ends.end_vertex;
      if (known_paths_.emplace(vertex, draft.entered_roads).second)
        append_targets(draft, exits_[vertex], turns);
    }
  }

 private:
  struct Label {
    uint32_t cost_ms = 0;
    /// The last arc of the path, and its road.
    uint32_t arc = kNoIndex;
    uint32_t road = kNoIndex;
    /// In enumerate_detours: the label that it extends, and a bit for each road that it has entered.
    uint32_t parent = kNoIndex;
    uint64_t road_mask = 0;
  };

  bool is_turn_end(uint32_t vertex) const {
    return vertex != start_vertex_ && (exits_[vertex].link_arc != nullptr || !exits_[vertex].targets.empty());
  }

  Label extend_label(const Label& label, uint32_t arc_index) const {
    const Arc& arc = graph_.arcs[arc_index];
    return {label.cost_ms + compute_arc_cost_ms(layout_, arc), arc_index, layout_.tracks[arc.track].road};
  }

  /// A path for each minimal set of roads that leads to an end, and so an open one under any closures that
  /// leave a way. Empty if they exceed the bounds.
  std::vector<DraftTurn> enumerate_detours() const {
    // The number of roads, the cost and the index of a label.
    using Entry = std::tuple<int, uint32_t, uint32_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    std::vector<Label> labels = {{0, kNoIndex, start_road_}};
    std::map<uint32_t, std::vector<uint64_t>> vertex_road_masks;
    std::map<uint32_t, size_t> road_bits;
    std::vector<DraftTurn> drafts;
    for (queue.emplace(0, 0, 0); !queue.empty();) {
      const uint32_t index = std::get<2>(queue.top());
      queue.pop();
      const Label label = labels[index];
      const uint32_t vertex = label.arc == kNoIndex ? start_vertex_ : graph_.arcs[label.arc].to_vertex;
      std::vector<uint64_t>& masks = vertex_road_masks[vertex];
      if (std::ranges::any_of(masks, [&](uint64_t mask) { return (mask & ~label.road_mask) == 0; })) continue;
      masks.push_back(label.road_mask);
      if (is_turn_end(vertex))
        drafts.push_back(trace_path(label, [&](const Label& current) { return labels[current.parent]; }));
      for (const uint32_t arc : exits_[vertex].junction_arcs) {
        Label next = extend_label(label, arc);
        const size_t bit = road_bits.try_emplace(next.road, road_bits.size()).first->second;
        if (bit >= 64 || labels.size() == kMaxEnumeratedPathCount) return {};
        next.parent = index;
        next.road_mask = label.road_mask | (next.road == label.road ? 0 : uint64_t{1} << bit);
        queue.emplace(std::popcount(next.road_mask), next.cost_ms, labels.size());
        labels.push_back(next);
      }
      if (drafts.size() > kMaxEnumeratedTurnCount) return {};
    }
    return drafts;
  }

  /// Dijkstra's search. Returns whether some vertex has more than one path.
  bool label_vertices(const std::vector<uint32_t>& closed_roads) {
    using Entry = std::pair<uint32_t, uint32_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    labels_ = {{start_vertex_, {0, kNoIndex, start_road_}}};
    queue.emplace(0, start_vertex_);
    bool has_alternatives = false;
    while (!queue.empty()) {
      const auto [cost_ms, vertex] = queue.top();
      queue.pop();
      const Label label = labels_[vertex];
      if (cost_ms != label.cost_ms) continue;
      for (const uint32_t arc_index : exits_[vertex].junction_arcs) {
        const Arc& arc = graph_.arcs[arc_index];
        const Label next = extend_label(label, arc_index);
        if (next.road != label.road && std::ranges::binary_search(closed_roads, next.road)) continue;
        const auto [entry, is_new] = labels_.try_emplace(arc.to_vertex, next);
        has_alternatives |= !is_new;
        if (!is_new && entry->second.cost_ms <= next.cost_ms) continue;
        entry->second = next;
        queue.emplace(next.cost_ms, arc.to_vertex);
      }
    }
    return has_alternatives;
  }

  /// The path that ends in `label`, which has an arc. `get_previous(label)` is the label before that arc.
  DraftTurn trace_path(Label label, const auto& get_previous) const {
    DraftTurn draft;
    draft.ends = {.start_vertex = start_vertex_,
                  .start_road = start_road_,
                  .end_vertex = graph_.arcs[label.arc].to_vertex};
    draft.turn.junction = graph_.vertex_junctions[draft.ends.end_vertex];
    draft.turn.cost_ms = label.cost_ms;
    std::set<uint32_t> entered_roads;
    while (label.arc != kNoIndex) {
      draft.arcs.push_back(label.arc);
      draft.is_from_wrong_lane |= layout_.tracks[graph_.arcs[label.arc].track].is_from_wrong_lane;
      const Label previous = get_previous(label);
      if (label.road != previous.road) entered_roads.insert(label.road);
      label = previous;
    }
    std::ranges::reverse(draft.arcs);
    draft.entered_roads.assign(entered_roads.begin(), entered_roads.end());
    return draft;
  }

  void append_targets(const DraftTurn& draft, const VertexExits& exits, std::vector<DraftTurn>& turns) const {
    if (exits.link_arc != nullptr) {
      Turn& turn = turns.emplace_back(draft).turn;
      turn.to_link = exits.link_arc->link;
      turn.carriageway = layout_.tracks[exits.link_arc->track].carriageway;
    }
    for (const uint32_t target : exits.targets) {
      DraftTurn& arrival = turns.emplace_back(draft);
      arrival.ends.target = target;
      arrival.turn.exit = layout_.endpoints.targets[target].exit;
      arrival.turn.carriageway = kNoIndex;
      if (layout_.targets[target].road == start_road_) continue;
      arrival.ends.endpoint_roads[1] = layout_.targets[target].road;
      arrival.add_entered_road(arrival.ends.endpoint_roads[1]);
    }
  }

  const RoadLayout& layout_;
  const RoadGraph& graph_;
  const std::vector<VertexExits>& exits_;
  uint32_t start_vertex_;
  uint32_t start_road_;
  std::map<uint32_t, Label> labels_;
  std::set<std::pair<uint32_t, std::vector<uint32_t>>> known_paths_;
};

class ArrayBuilder {
 public:
  ArrayBuilder(const RoadLayout& layout, const RoadGraph& graph)
      : layout_(layout),
        graph_(graph),
        exits_(graph.vertex_junctions.size()),
        arrivals_(layout.targets.size()) {}

  RoadArrays build_arrays(ThreadPool& pool) && {
    add_links();
    locate_targets();
    std::vector<std::vector<DraftTurn>> drafts(arrays_.links.size());
    pool.run_loop(drafts.size(), [&](size_t link, size_t) { drafts[link] = list_turns(link); });
    arrays_.junction_turn_counts.resize(graph_.junction_count);
    for (uint32_t link = 0; link < drafts.size(); ++link) {
      arrays_.links[link].first_turn = arrays_.turns.size();
      for (const DraftTurn& draft : drafts[link]) add_turn(link, draft);
      arrays_.links[link].turn_count = arrays_.turns.size() - arrays_.links[link].first_turn;
    }
    add_junction_arcs();
    add_incoming_turns();
    find_bypassed_links();
    const StreetEndpoints& endpoints = layout_.endpoints;
    for (const TargetSet& destination : endpoints.destinations) add_destination(destination);
    for (size_t flow = 0; flow < endpoints.flow_origins.size(); ++flow) {
      const uint32_t origin = endpoints.flow_origins[flow];
      arrays_.flows.push_back(
          {layout_.origins[origin].point, graph_.link_count + origin, endpoints.flow_destinations[flow]});
    }
    arrays_.target_arrivals = std::move(arrivals_);
    return std::move(arrays_);
  }

 private:
  Lane add_lane(std::span<const uint32_t> arcs) {
    std::vector<LaneSegment> path;
    int32_t max_step_mm = 1;
    for (const uint32_t arc_index : arcs) {
      const Arc& arc = graph_.arcs[arc_index];
      const Track& track = layout_.tracks[arc.track];
      const size_t first_segment = path.size();
      append_path(track.path, arc.begin_mm, arc.end_mm, path);
      for (LaneSegment& segment : std::span(path).subspan(first_segment))
        segment.max_step_mm = track.max_step_mm;
      max_step_mm = std::max(max_step_mm, track.max_step_mm);
    }
    const Lane lane = {static_cast<uint32_t>(arrays_.segments.size()), static_cast<uint32_t>(path.size()),
                       path.empty() ? 0 : get_path_length_mm(path), max_step_mm};
    arrays_.segments.insert(arrays_.segments.end(), path.begin(), path.end());
    return lane;
  }

  void add_links() {
    for (uint32_t index = 0; index < graph_.arcs.size(); ++index) {
      const Arc& arc = graph_.arcs[index];
      if (arc.link == kNoIndex) {
        exits_[arc.from_vertex].junction_arcs.push_back(index);
        continue;
      }
      exits_[arc.from_vertex].link_arc = &arc;
      link_arcs_.push_back(&arc);
      arrays_.links.push_back({add_lane({&index, 1}), graph_.vertex_junctions[arc.from_vertex],
                               graph_.vertex_junctions[arc.to_vertex]});
      Link& link = arrays_.links.back();
      link.carriageway = layout_.tracks[arc.track].carriageway;
      link.window_mm =
          std::max(6 * kVehicleSpacingMm,
                   compute_stopping_distance_mm(link.lane.max_step_mm, kReactionTicks) + kVehicleSpacingMm);
    }
    arrays_.links.resize(graph_.link_count + layout_.origins.size());
  }

  void locate_targets() {
    for (uint32_t target = 0; target < layout_.targets.size(); ++target) {
      for (const TrackPosition& position : layout_.targets[target].positions) {
        const Arc& arc = graph_.find_arc({position.track, position.offset_mm - 1});
        if (arc.link == kNoIndex) {
          exits_[arc.to_vertex].targets.push_back(target);
        } else {
          arrivals_[target].push_back({arc.link, kNoIndex, position.offset_mm - arc.begin_mm,
                                       layout_.endpoints.targets[target].exit});
        }
      }
    }
  }

  void add_destination(const TargetSet& destination) {
    std::set<Arrival> arrivals;
    for (const uint32_t target : destination.targets)
      arrivals.insert(arrivals_[target].begin(), arrivals_[target].end());
    arrays_.destinations.push_back({.first_arrival = static_cast<uint32_t>(arrays_.arrivals.size()),
                                    .arrival_count = static_cast<uint32_t>(arrivals.size()),
                                    .exit = destination.exit,
                                    .fallback = destination.fallback});
    arrays_.arrivals.insert(arrays_.arrivals.end(), arrivals.begin(), arrivals.end());
  }

  std::vector<DraftTurn> list_turns(uint32_t link) const {
    std::vector<DraftTurn> turns;
    if (link < graph_.link_count) {
      const Arc& arc = *link_arcs_[link];
      TurnSearch(layout_, graph_, exits_, arc.to_vertex, layout_.tracks[arc.track].road).append_turns(turns);
    } else {
      for (const TrackPosition& position : layout_.origins[link - graph_.link_count].positions) {
        const Arc& arc = graph_.find_arc(position);
        const Track& track = layout_.tracks[arc.track];
        if (arc.link == kNoIndex) {
          TurnSearch(layout_, graph_, exits_, arc.from_vertex, kNoIndex).append_turns(turns);
        } else {
          const Turn turn = {.to_link = arc.link,
                             .entry_offset_mm = position.offset_mm - arc.begin_mm,
                             .carriageway = track.carriageway};
          turns.push_back({turn, {}, {track.road}});
        }
      }
      for (DraftTurn& turn : turns) {
        turn.ends.endpoint_roads[0] = layout_.origins[link - graph_.link_count].road;
        turn.add_entered_road(turn.ends.endpoint_roads[0]);
      }
    }
    std::ranges::stable_sort(turns, {}, [](const DraftTurn& draft) { return draft.turn.carriageway; });
    return turns;
  }

  bool is_exit_near_link(uint32_t link, const DraftTurn& draft) const {
    int32_t length_mm = 0;
    for (const uint32_t arc : draft.arcs) length_mm += graph_.arcs[arc].end_mm - graph_.arcs[arc].begin_mm;
    return draft.turn.exit != kNoIndex && link < graph_.link_count && draft.entered_roads.empty() &&
           length_mm <= kMaxExitDistanceMm;
  }

  /// `road` is a Track::road.
  void add_entered_roads(uint32_t road) {
    if (const auto joined = layout_.joined_roads.find(road); joined != layout_.joined_roads.end()) {
      std::ranges::copy(joined->second, std::back_inserter(arrays_.entered_roads));
    } else {
      arrays_.entered_roads.push_back(road);
    }
  }

  /// Removes the entered roads from `first_road` on that a vehicle is on before and all along `draft`. A road
  /// can continue in a joined street.
  void remove_continued_roads(const DraftTurn& draft, uint32_t first_road) {
    const auto is_continued = [&](uint32_t road) {
      const auto contains_road = [&](uint32_t key) {
        const auto joined = layout_.joined_roads.find(key);
        return joined == layout_.joined_roads.end() ? key == road
                                                    : std::ranges::count(joined->second, road) > 0;
      };
      const auto is_on_road = [&](uint32_t arc) {
        return contains_road(layout_.tracks[graph_.arcs[arc].track].road);
      };
      return contains_road(draft.ends.start_road) && std::ranges::is_partitioned(draft.arcs, is_on_road);
    };
    std::vector<uint32_t>& roads = arrays_.entered_roads;
    roads.erase(std::remove_if(roads.begin() + first_road, roads.end(), is_continued), roads.end());
  }

  void add_junction_arcs() {
    std::set<uint32_t> junctions;
    for (const TurnEnds& ends : arrays_.turn_ends) junctions.insert(arrays_.turns[ends.turn].junction);
    for (uint32_t vertex = 0; vertex < exits_.size(); ++vertex) {
      if (!junctions.contains(graph_.vertex_junctions[vertex])) continue;
      for (const uint32_t index : exits_[vertex].junction_arcs) {
        const Arc& arc = graph_.arcs[index];
        const uint32_t road = layout_.tracks[arc.track].road;
        const auto first_road = static_cast<uint32_t>(arrays_.entered_roads.size());
        add_entered_roads(road);
        arrays_.junction_arcs.push_back({add_lane({&index, 1}), graph_.vertex_junctions[vertex], vertex,
                                         arc.to_vertex, compute_arc_cost_ms(layout_, arc), road, first_road,
                                         static_cast<uint32_t>(arrays_.entered_roads.size()) - first_road});
      }
    }
  }

  void add_turn(uint32_t link, const DraftTurn& draft) {
    Turn turn = draft.turn;
    if (is_exit_near_link(link, draft)) {
      arrivals_[draft.ends.target].push_back({link, kNoIndex, arrays_.links[link].lane.length_mm, turn.exit});
      return;
    }
    turn.lane = add_lane(draft.arcs);
    turn.from_link = link;
    if (turn.junction != kNoIndex) turn.index_in_junction = arrays_.junction_turn_counts[turn.junction]++;
    turn.first_road = arrays_.entered_roads.size();
    for (const uint32_t road : draft.entered_roads) add_entered_roads(road);
    remove_continued_roads(draft, turn.first_road);
    turn.road_count = arrays_.entered_roads.size() - turn.first_road;
    if (turn.to_link == kNoIndex) {
      arrivals_[draft.ends.target].push_back(
          {link, static_cast<uint32_t>(arrays_.turns.size()), 0, turn.exit});
    } else {
      Link& to_link = arrays_.links[turn.to_link];
      turn.cost_ms += to_link.lane.compute_travel_ms(to_link.lane.length_mm - turn.entry_offset_mm);
      ++to_link.incoming_count;
      // Each vehicle on the turn and on two approaches reserves room within the window, at about half of its
      // spacing when it drives.
      to_link.window_mm =
          std::max(to_link.window_mm,
                   std::min(turn.lane.length_mm / 2 + to_link.get_approach_mm(), to_link.lane.length_mm));
    }
    if (draft.has_unknown_detours) arrays_.turn_ends.emplace_back(draft.ends).turn = arrays_.turns.size();
    arrays_.turns.push_back(turn);
    is_from_wrong_lane_.push_back(draft.is_from_wrong_lane);
  }

  void find_bypassed_links() {
    for (uint32_t index = 0; index < arrays_.turns.size(); ++index) {
      Turn& turn = arrays_.turns[index];
      if (!is_from_wrong_lane_[index] || turn.to_link == kNoIndex) continue;
      for (const IncomingTurn& incoming : arrays_.get_view().get_incoming_turns(turn.to_link)) {
        if (!is_from_wrong_lane_[incoming.turn] && incoming.from_link != turn.from_link &&
            arrays_.links[incoming.from_link].carriageway == arrays_.links[turn.from_link].carriageway)
          turn.bypassed_link = incoming.from_link;
      }
    }
  }

  void add_incoming_turns() {
    uint32_t total_count = 0;
    for (Link& link : arrays_.links) {
      link.first_incoming = total_count;
      total_count += std::exchange(link.incoming_count, 0);
    }
    arrays_.incoming_turns.resize(total_count);
    for (uint32_t index = 0; index < arrays_.turns.size(); ++index) {
      const Turn& turn = arrays_.turns[index];
      if (turn.to_link == kNoIndex) continue;
      Link& link = arrays_.links[turn.to_link];
      arrays_.incoming_turns[link.first_incoming + link.incoming_count++] = {index, turn.from_link,
                                                                             turn.cost_ms};
    }
  }

  const RoadLayout& layout_;
  const RoadGraph& graph_;
  std::vector<VertexExits> exits_;
  std::vector<const Arc*> link_arcs_;
  /// By turn.
  std::vector<bool> is_from_wrong_lane_;
  /// By target.
  std::vector<std::vector<Arrival>> arrivals_;
  RoadArrays arrays_;
};

}  // namespace

RoadArrays make_road_arrays(const RoadLayout& layout, const RoadGraph& graph, ThreadPool& pool) {
  return ArrayBuilder(layout, graph).build_arrays(pool);
}

}  // namespace throng
