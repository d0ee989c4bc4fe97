#include "compiler/roads/road_junctions.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/parallel.h"
#include "compiler/disjoint_sets.h"
#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// Bounds the distance between the centres of two grown bodies that overlap.
constexpr int32_t kOverlapReachMm = 5800;
constexpr size_t kItemsPerTask = 1024;

struct Interval {
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
};

/// Bodies in the two intervals can overlap.
struct Conflict {
  std::array<uint32_t, 2> tracks;
  std::array<Interval, 2> intervals;
};

/// Omits the pairs of bodies that follow each other at under kVehicleSpacingMm, which car following prevents.
void add_conflict(const RoadLayout& layout, SegmentIndex::Item first, SegmentIndex::Item second,
                  std::vector<Conflict>& conflicts) {
  if (first.path == second.path && first.segment > second.segment) std::swap(first, second);
  const Track& first_track = layout.tracks[first.path];
  const Track& second_track = layout.tracks[second.path];
  if (!first_track.is_lane() && first_track.node == second_track.node) return;
  OverlapRegion region(*first.segment, *second.segment, kBodyMarginMm);
  constexpr int32_t kFollowingMm = kVehicleSpacingMm - 1;
  if (first.path == second.path) region.clip_region(-1, 1, -kFollowingMm);
  if (first_track.to_vertex == second_track.from_vertex) {
    region.clip_region(-1, 1, get_path_length_mm(first_track.path) - kFollowingMm);
  }
  if (second_track.to_vertex == first_track.from_vertex) {
    region.clip_region(1, -1, get_path_length_mm(second_track.path) - kFollowingMm);
  }
  if (region.get_vertices().empty()) return;
  const auto get_interval = [&](double OverlapRegion::Vertex::* coordinate) {
    const auto [low, high] = std::ranges::minmax(region.get_vertices(), {}, coordinate);
    return Interval{static_cast<int32_t>(low.*coordinate) - 2, static_cast<int32_t>(high.*coordinate) + 2};
  };
  conflicts.push_back(
      {{first.path, second.path},
       {get_interval(&OverlapRegion::Vertex::first), get_interval(&OverlapRegion::Vertex::second)}});
}

std::vector<Conflict> find_conflicts(const RoadLayout& layout, ThreadPool& pool) {
  std::vector<LanePath> paths;
  for (const Track& track : layout.tracks) paths.emplace_back(track.path);
  const SegmentIndex index(paths);
  const std::span<const SegmentIndex::Item> items = index.get_items();
  return collect_in_parallel<Conflict>(
      pool, items.size(),
      [&](size_t item, std::vector<Conflict>& output) {
        index.visit_items(
            index.get_box(item).get_grown(kOverlapReachMm), item + 1,
            [&](const SegmentIndex::Item& other) { add_conflict(layout, items[item], other, output); });
      },
      kItemsPerTask);
}

/// The intervals of each track that must be inside junctions.
std::vector<std::vector<Interval>> list_junction_intervals(const RoadLayout& layout,
                                                           const std::vector<Conflict>& conflicts) {
  std::vector<std::vector<Interval>> intervals(layout.tracks.size());
  for (const Conflict& conflict : conflicts) {
    for (size_t side = 0; side < 2; ++side) {
      if (layout.tracks[conflict.tracks[side]].is_lane()) {
        intervals[conflict.tracks[side]].push_back(conflict.intervals[side]);
      }
    }
  }
  // A short connection is extended along both of its lanes to kVehicleSpacingMm.
  std::vector<int32_t> extensions_mm(layout.vertex_count);
  for (const Track& track : layout.tracks) {
    if (track.is_lane()) continue;
    const int32_t extension_mm = (kVehicleSpacingMm - get_path_length_mm(track.path) + 1) / 2;
    for (const uint32_t vertex : {track.from_vertex, track.to_vertex}) {
      extensions_mm[vertex] = std::max(extensions_mm[vertex], extension_mm);
    }
  }
  for (size_t index = 0; index < layout.tracks.size(); ++index) {
    const Track& track = layout.tracks[index];
    const int32_t length_mm = get_path_length_mm(track.path);
    intervals[index].push_back({0, track.is_lane() ? extensions_mm[track.from_vertex] : length_mm});
    intervals[index].push_back({length_mm - extensions_mm[track.to_vertex], length_mm});
  }
  return intervals;
}

/// Makes `intervals` disjoint and sorted. Each gap, and each interval between two gaps, becomes at least
/// kVehicleSpacingMm long.
void merge_intervals(std::vector<Interval>& intervals, int32_t length_mm) {
  std::ranges::sort(intervals, {}, &Interval::begin_mm);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    const int32_t gap_begin_mm = merged.empty() ? 0 : merged.back().end_mm;
    if (interval.begin_mm >= interval.end_mm) continue;
    if (interval.begin_mm - gap_begin_mm >= kVehicleSpacingMm) {
      merged.push_back({interval.begin_mm, interval.begin_mm + kVehicleSpacingMm});
    } else if (merged.empty()) {
      merged.emplace_back();
    }
    Interval& last = merged.back();
    last.end_mm = std::max(last.end_mm, interval.end_mm);
    if (length_mm - last.end_mm < kVehicleSpacingMm) last.end_mm = length_mm;
  }
  if (length_mm < kVehicleSpacingMm) merged = {{0, length_mm}};
  intervals = std::move(merged);
}

bool is_in_intervals(const std::vector<Interval>& intervals, int32_t offset_mm) {
  return std::ranges::any_of(intervals, [&](const Interval& interval) {
    return interval.begin_mm <= offset_mm && offset_mm <= interval.end_mm;
  });
}

/// The offsets of origins and of targets on a track.
struct TrackEndpoints {
  std::vector<int32_t> origins_mm;
  std::vector<int32_t> targets_mm;
};

/// Merges `intervals` and returns the offsets at which the track is cut. No link is within kVehicleSpacingMm
/// before an origin or after a target that is inside a junction.
std::vector<int32_t> list_cuts(std::vector<Interval>& intervals, TrackEndpoints endpoints,
                               int32_t length_mm) {
  std::vector<int32_t> cuts_mm = {0, length_mm};
  const auto absorb_endpoints = [&](std::vector<int32_t>& offsets_mm, int32_t before_mm, int32_t after_mm) {
    return std::erase_if(offsets_mm, [&](int32_t offset_mm) {
      if (!is_in_intervals(intervals, offset_mm)) return false;
      intervals.push_back({offset_mm - before_mm, offset_mm + after_mm});
      cuts_mm.push_back(offset_mm);
      return true;
    });
  };
  do {
    merge_intervals(intervals, length_mm);
  } while (absorb_endpoints(endpoints.origins_mm, kVehicleSpacingMm, 1) +
               absorb_endpoints(endpoints.targets_mm, 1, kVehicleSpacingMm) >
           0);
  for (const Interval& interval : intervals)
    cuts_mm.insert(cuts_mm.end(), {interval.begin_mm, interval.end_mm});
  std::ranges::sort(cuts_mm);
  cuts_mm.erase(std::unique(cuts_mm.begin(), cuts_mm.end()), cuts_mm.end());
  return cuts_mm;
}

/// Fills `graph.arcs` and sizes `graph.vertex_junctions`.
void add_arcs(const RoadLayout& layout, std::vector<std::vector<Interval>> intervals, RoadGraph& graph) {
  std::vector<TrackEndpoints> endpoints(layout.tracks.size());
  for (const RoadEndpoint& origin : layout.origins) {
    for (const auto& [track, offset_mm] : origin.positions) endpoints[track].origins_mm.push_back(offset_mm);
  }
  for (const RoadEndpoint& target : layout.targets) {
    for (const auto& [track, offset_mm] : target.positions) endpoints[track].targets_mm.push_back(offset_mm);
  }
  uint32_t vertex_count = layout.vertex_count;
  for (uint32_t index = 0; index < layout.tracks.size(); ++index) {
    const Track& track = layout.tracks[index];
    const std::vector<int32_t> cuts_mm =
        list_cuts(intervals[index], endpoints[index], get_path_length_mm(track.path));
    for (size_t cut = 1; cut < cuts_mm.size(); ++cut) {
      const bool is_in_junction =
          is_in_intervals(intervals[index], std::midpoint(cuts_mm[cut - 1], cuts_mm[cut]));
      graph.arcs.push_back({index, cuts_mm[cut - 1], cuts_mm[cut],
                            cut == 1 ? track.from_vertex : graph.arcs.back().to_vertex,
                            cut + 1 == cuts_mm.size() ? track.to_vertex : vertex_count++,
                            is_in_junction ? kNoIndex : graph.link_count++});
    }
  }
  graph.vertex_junctions.assign(vertex_count, kNoIndex);
}

/// A junction is a set of arcs that are joined by vertices, nodes and conflicts.
void assign_junctions(const RoadLayout& layout, const std::vector<Conflict>& conflicts, RoadGraph& graph) {
  const size_t vertex_count = graph.vertex_junctions.size();
  const size_t element_count = vertex_count + layout.node_count;
  DisjointSets sets(element_count);
  for (const Arc& arc : graph.arcs) {
    if (arc.link == kNoIndex) sets.unite_sets(arc.from_vertex, arc.to_vertex);
    if (!layout.tracks[arc.track].is_lane())
      sets.unite_sets(arc.from_vertex, vertex_count + layout.tracks[arc.track].node);
  }
  for (const Conflict& conflict : conflicts) {
    const auto get_vertex = [&](size_t side) {
      return graph.find_arc({conflict.tracks[side], conflict.intervals[side].begin_mm + 2}).from_vertex;
    };
    sets.unite_sets(get_vertex(0), get_vertex(1));
  }
  std::vector<uint32_t> root_junctions(element_count, kNoIndex);
  for (const Arc& arc : graph.arcs) {
    if (arc.link != kNoIndex) continue;
    uint32_t& junction = root_junctions[sets.find_root(arc.from_vertex)];
    if (junction == kNoIndex) junction = graph.junction_count++;
    graph.vertex_junctions[arc.from_vertex] = graph.vertex_junctions[arc.to_vertex] = junction;
  }
}

}  // namespace

const Arc& RoadGraph::find_arc(const TrackPosition& position) const {
  return *(std::ranges::upper_bound(arcs, std::pair(position.track, position.offset_mm), {},
                                    [](const Arc& arc) { return std::pair(arc.track, arc.begin_mm); }) -
           1);
}

RoadGraph make_road_graph(const RoadLayout& layout, std::span<const Arc> junction_arcs, ThreadPool& pool) {
  const std::vector<Conflict> conflicts = find_conflicts(layout, pool);
  std::vector<std::vector<Interval>> intervals = list_junction_intervals(layout, conflicts);
  for (const Arc& arc : junction_arcs) intervals[arc.track].push_back({arc.begin_mm, arc.end_mm});
  RoadGraph graph;
  add_arcs(layout, std::move(intervals), graph);
  assign_junctions(layout, conflicts, graph);
  return graph;
}

}  // namespace throng
