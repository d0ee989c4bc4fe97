#include "compiler/roads/road_zones.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <utility>

#include "compiler/disjoint_sets.h"
#include "compiler/roads/road_paths.h"
#include "world/road_network.h"

namespace throng {
namespace {

/// The greatest distance between two nodes of a junction that has no room for a street between them, and of
/// one that only has a higher capacity than its parts.
constexpr double kMaxJunctionDiameterMm = 150'000;
constexpr double kMaxClusterDiameterMm = 50'000;
/// Likewise for junctions that overlap without a street between them.
constexpr double kMaxOverlapDiameterMm = 400'000;
/// A longer way is never clustered.
constexpr int32_t kMaxClusteredWayMm = 30'000;
/// The least extent of a node along each of its ways.
constexpr int32_t kMinSetbackMm = 2000;

struct ZoneDraft {
  uint32_t way = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  /// Added towards a street that is long enough, for smoother turns.
  int32_t padding_mm = 0;
  /// The gap between it and the next zone of its way is a part of the junction.
  bool is_gap_absorbed = false;
  bool is_clustered = false;
};

/// What is known of a set of zones.
struct ZoneCluster {
  std::vector<Point3> node_points;
  /// The number of streets that leave it.
  uint32_t exit_count = 0;
  bool has_roundabout = false;
  /// Overlaps have united parts that together have too many streets to be connected.
  bool is_oversized = false;
};

/// A gap is named by the zone before it.
class ZoneFinder {
 public:
  ZoneFinder(const WayGraph& graph, std::span<const LaneBundle> lanes, std::span<const WayOverlap> overlaps,
             std::span<const uint32_t> split_ways)
      : graph_(graph), lanes_(lanes), overlaps_(overlaps), split_ways_(split_ways) {}

  JunctionZones find_zones() && {
    add_zones();
    add_clusters();
    std::vector<uint32_t> gaps;
    for (uint32_t way = 0; way < graph_.ways.size(); ++way) append_gaps(way, gaps);
    std::ranges::stable_sort(gaps, {},
                             [&](uint32_t gap) { return graph_.ways[zones_[gap].way].get_length_mm(); });
    absorb_dense_areas(gaps);
    absorb_short_gaps(gaps);
    for (const WayOverlap& overlap : overlaps_) {
      try_unite_zones(
          {find_zone(overlap.way, overlap.begin_mm), find_zone(overlap.other_way, overlap.other_offset_mm)},
          {}, kMaxOverlapDiameterMm);
    }
    absorb_short_gaps(gaps);
    cluster_short_cycles();
    for (const uint32_t gap : gaps) {
      if (is_cluster_candidate(gap) &&
          (is_median_crossing(zones_[gap].way) || measure_spare_mm(gap) < get_padding_mm(gap)))
        try_cluster_ways({zones_[gap].way});
    }
    for (const uint32_t gap : gaps) {
      if (is_cluster_candidate(gap) && sets_.find_root(gap) == sets_.find_root(gap + 1))
        try_absorb_gaps({gap}, kMaxClusterDiameterMm);
    }
    return list_zones();
  }

 private:
  int32_t get_node_padding_mm(uint32_t node) const {
    constexpr int32_t kPaddingMm = 1100;
    const std::vector<uint32_t>& arcs = graph_.node_arcs[node];
    if (arcs.size() != 2) return arcs.size() == 1 ? 0 : kPaddingMm;
    return kPaddingMm + std::abs(graph_.get_way(arcs[0]).get_half_width_mm() -
                                 graph_.get_way(arcs[1]).get_half_width_mm());
  }

  void add_zones() {
    std::vector<std::vector<std::pair<int32_t, int32_t>>> intervals(graph_.ways.size());
    for (const WayOverlap& overlap : overlaps_)
      intervals[overlap.way].emplace_back(overlap.begin_mm, overlap.end_mm);
    for (uint32_t way = 0; way < graph_.ways.size(); ++way) {
      first_zones_.push_back(zones_.size());
      add_way_zones(way, std::move(intervals[way]));
    }
    first_zones_.push_back(zones_.size());
  }

  void add_way_zones(uint32_t way_index, std::vector<std::pair<int32_t, int32_t>> intervals) {
    constexpr int32_t kOverlapPaddingMm = 500;
    const Way& way = graph_.ways[way_index];
    const int32_t length_mm = way.get_length_mm();
    const auto get_setback_mm = [&](size_t end) {
      return graph_.is_dead_end(way.nodes[end]) ? 0 : std::min(kMinSetbackMm, length_mm);
    };
    intervals.emplace_back(0, get_setback_mm(0));
    intervals.emplace_back(length_mm - get_setback_mm(1), length_mm);
    std::ranges::sort(intervals);
    const size_t first_zone = zones_.size();
    for (const auto& [begin_mm, end_mm] : intervals) {
      if (zones_.size() > first_zone && begin_mm <= zones_.back().end_mm) {
        zones_.back().end_mm = std::max(zones_.back().end_mm, end_mm);
      } else {
        zones_.push_back({way_index, begin_mm, end_mm, kOverlapPaddingMm});
      }
    }
    // A way that is covered from node to node gets a gap, in case its nodes cannot be one junction.
    if (zones_.size() == first_zone + 1) {
      const int32_t setback_mm = (length_mm - std::min(1000, length_mm / 3)) / 2;
      zones_.back().end_mm = setback_mm;
      zones_.push_back({way_index, length_mm - setback_mm, length_mm});
    }
    zones_[first_zone].padding_mm = get_node_padding_mm(way.nodes[0]);
    zones_.back().padding_mm = get_node_padding_mm(way.nodes[1]);
  }

  uint32_t get_start_zone(uint32_t arc) const {
    return arc % 2 == 0 ? first_zones_[arc / 2] : first_zones_[arc / 2 + 1] - 1;
  }

  /// The zone of `way` that is nearest to `offset_mm`.
  uint32_t find_zone(uint32_t way, int32_t offset_mm) const {
    const auto gaps = std::views::iota(first_zones_[way], first_zones_[way + 1] - 1);
    const auto is_before = [&](uint32_t gap) {
      return std::midpoint(zones_[gap].end_mm, zones_[gap + 1].begin_mm) < offset_mm;
    };
    return first_zones_[way] + (std::ranges::partition_point(gaps, is_before) - gaps.begin());
  }

  void append_gaps(uint32_t way, std::vector<uint32_t>& gaps) const {
    for (uint32_t gap = first_zones_[way]; gap + 1 < first_zones_[way + 1]; ++gap) gaps.push_back(gap);
  }

  /// Gives each zone a cluster, which it shares with the others at its node.
  void add_clusters() {
    sets_ = DisjointSets(zones_.size());
    clusters_.resize(zones_.size());
    for (uint32_t node = 0; node < graph_.node_arcs.size(); ++node) {
      uint32_t root = get_start_zone(graph_.node_arcs[node][0]);
      for (const uint32_t arc : graph_.node_arcs[node]) root = sets_.unite_sets(root, get_start_zone(arc));
      clusters_[root].node_points = {graph_.get_node_point(node)};
    }
    for (uint32_t zone = 0; zone < zones_.size(); ++zone) {
      const uint32_t way = zones_[zone].way;
      ZoneCluster& cluster = get_cluster(zone);
      cluster.exit_count += zone + 1 < first_zones_[way + 1] ? 1 : 0;
      cluster.exit_count += zone > first_zones_[way] && !graph_.ways[way].is_oneway() ? 1 : 0;
      cluster.has_roundabout |= graph_.ways[way].is_roundabout;
    }
  }

  ZoneCluster& get_cluster(uint32_t zone) { return clusters_[sets_.find_root(zone)]; }

  /// How much longer than kMinStreetLengthMm the streets in `gap` are.
  int32_t measure_spare_mm(uint32_t gap) const {
    int32_t length_mm = INT32_MAX;
    for (const uint32_t arc : {2 * zones_[gap].way, 2 * zones_[gap].way + 1}) {
      if (graph_.get_lane_count(arc) == 0) continue;
      const auto convert = [&](int32_t offset_mm) {
        return lanes_[arc].convert_to_lane_offset_mm(graph_.convert_offset_mm(arc, offset_mm));
      };
      length_mm =
          std::min(length_mm, std::abs(convert(zones_[gap + 1].begin_mm) - convert(zones_[gap].end_mm)));
    }
    return length_mm - kMinStreetLengthMm;
  }

  int32_t get_padding_mm(uint32_t gap) const { return zones_[gap].padding_mm + zones_[gap + 1].padding_mm; }

  /// Unites the clusters of `zones` and absorbs `gaps`, unless the result would have no street to leave it,
  /// or would join nodes that are too far apart, or connect too many streets.
  bool try_unite_zones(std::vector<uint32_t> zones, std::span<const uint32_t> gaps, double max_diameter_mm) {
    for (uint32_t& zone : zones) zone = sets_.find_root(zone);
    std::ranges::sort(zones);
    zones.erase(std::ranges::unique(zones).begin(), zones.end());
    if (zones.size() == 1 && gaps.empty()) return true;
    ZoneCluster united;
    size_t node_cluster_count = 0;
    for (const uint32_t root : zones) {
      const ZoneCluster& cluster = clusters_[root];
      for (const Point3& point : cluster.node_points) {
        const auto is_too_far = [&](const Point3& other) {
          return compute_distance_mm(point, other) > max_diameter_mm;
        };
        if (std::ranges::any_of(united.node_points, is_too_far)) return false;
      }
      united.node_points.insert(united.node_points.end(), cluster.node_points.begin(),
                                cluster.node_points.end());
      united.exit_count += cluster.exit_count;
      united.has_roundabout |= cluster.has_roundabout;
      united.is_oversized |= cluster.is_oversized;
      node_cluster_count += cluster.node_points.empty() ? 0 : 1;
    }
    for (const uint32_t gap : gaps) united.exit_count -= graph_.ways[zones_[gap].way].is_oneway() ? 1 : 2;
    united.is_oversized =
        (united.is_oversized || node_cluster_count > 1) && united.exit_count > kMaxMovementCount;
    if (!gaps.empty() && (united.exit_count == 0 || united.is_oversized)) return false;
    for (const uint32_t root : zones) sets_.unite_sets(zones[0], root);
    clusters_[zones[0]] = std::move(united);
    for (const uint32_t gap : gaps) zones_[gap].is_gap_absorbed = true;
    return true;
  }

  bool try_absorb_gaps(std::vector<uint32_t> gaps, double max_diameter_mm) {
    std::erase_if(gaps, [&](uint32_t gap) { return zones_[gap].is_gap_absorbed; });
    if (gaps.empty()) return true;
    std::vector<uint32_t> zones;
    for (const uint32_t gap : gaps) zones.insert(zones.end(), {gap, gap + 1});
    return try_unite_zones(std::move(zones), gaps, max_diameter_mm);
  }

  /// Absorbs each connected set of short gaps at once, since a part of it can have more streets than the
  /// whole.
  void absorb_dense_areas(std::span<const uint32_t> gaps) {
    DisjointSets area_sets = sets_;
    std::vector<uint32_t> short_gaps;
    std::ranges::copy_if(gaps, std::back_inserter(short_gaps),
                         [&](uint32_t gap) { return measure_spare_mm(gap) < 0; });
    for (const uint32_t gap : short_gaps) area_sets.unite_sets(gap, gap + 1);
    std::map<uint32_t, std::vector<uint32_t>> areas;
    for (const uint32_t gap : short_gaps) areas[area_sets.find_root(gap)].push_back(gap);
    for (const auto& [root, area_gaps] : areas) try_absorb_gaps(area_gaps, kMaxJunctionDiameterMm);
  }

  void absorb_short_gaps(std::span<const uint32_t> gaps) {
    for (const uint32_t gap : gaps) {
      const uint32_t way = zones_[gap].way;
      if (measure_spare_mm(gap) < 0 ||
          (is_isolated_passing_place(way) && !std::ranges::binary_search(split_ways_, way)))
        try_absorb_gaps({gap}, kMaxJunctionDiameterMm);
    }
  }

  /// A roundabout passes more vehicles as a ring of small junctions than as one.
  bool is_cluster_candidate(uint32_t gap) {
    return !zones_[gap].is_gap_absorbed &&
           graph_.ways[zones_[gap].way].get_length_mm() < kMaxClusteredWayMm &&
           !get_cluster(gap).has_roundabout && !get_cluster(gap + 1).has_roundabout;
  }

  void try_cluster_ways(const std::set<uint32_t>& ways) {
    std::vector<uint32_t> gaps;
    for (const uint32_t way : ways) append_gaps(way, gaps);
    if (!try_absorb_gaps(gaps, kMaxClusterDiameterMm)) return;
    for (const uint32_t way : ways) zones_[first_zones_[way]].is_clustered = true;
  }

  /// Clusters each cycle of three or four short ways, as where two dual carriageways cross.
  void cluster_short_cycles() {
    // By the roots at both ends.
    std::map<uint32_t, std::map<uint32_t, uint32_t>> short_ways;
    for (uint32_t arc = 0; arc < 2 * graph_.ways.size(); ++arc) {
      const uint32_t start = sets_.find_root(get_start_zone(arc));
      const uint32_t end = sets_.find_root(get_start_zone(arc ^ 1));
      if (start != end && is_cluster_candidate(first_zones_[arc / 2]))
        short_ways[start].emplace(end, arc / 2);
    }
    for (const auto& [first, first_ways] : short_ways) {
      for (const auto& [second, first_way] : first_ways) {
        for (const auto& [third, second_way] : short_ways.at(second)) {
          for (const auto& [fourth, third_way] : short_ways.at(third)) {
            if (third == first || fourth == second) continue;
            if (fourth == first) try_cluster_ways({first_way, second_way, third_way});
            if (first_ways.contains(fourth))
              try_cluster_ways({first_way, second_way, third_way, first_ways.at(fourth)});
          }
        }
      }
    }
  }

  /// The direction of a one-way road that passes straight through `node`, other than `excluded_way`.
  std::optional<LaneSegment> find_through_direction(uint32_t node, uint32_t excluded_way) const {
    const auto is_candidate = [&](uint32_t arc) {
      return arc / 2 != excluded_way && graph_.get_way(arc).is_oneway();
    };
    for (const uint32_t out : graph_.node_arcs[node]) {
      for (const uint32_t back : graph_.node_arcs[node]) {
        if (is_candidate(out) && is_candidate(back) && out % 2 == 0 && back % 2 == 1 &&
            compute_cosine(graph_.make_start_segment(out), graph_.make_start_segment(back)) < -0.8)
          return graph_.make_start_segment(out);
      }
    }
    return std::nullopt;
  }

  /// Whether `way` connects the two carriageways of a road.
  bool is_median_crossing(uint32_t way) const {
    const std::optional<LaneSegment> first = find_through_direction(graph_.ways[way].nodes[0], way);
    const std::optional<LaneSegment> second = find_through_direction(graph_.ways[way].nodes[1], way);
    return first && second && compute_cosine(*first, *second) < -0.8;
  }

  /// Whether `way` is a Way::is_passing_place with no fork at either end, such as a narrow bridge. Vehicles
  /// pass each other before it.
  bool is_isolated_passing_place(uint32_t way) const {
    return graph_.ways[way].is_passing_place() &&
           std::ranges::all_of(graph_.ways[way].nodes,
                               [&](uint32_t node) { return graph_.node_arcs[node].size() == 2; });
  }

  JunctionZones list_zones() {
    const std::vector<uint32_t> junctions = sets_.number_sets();
    JunctionZones result = {std::vector<std::vector<JunctionZone>>(graph_.ways.size()),
                            std::ranges::max(junctions) + 1};
    for (uint32_t zone = 0; zone < zones_.size(); ++zone) {
      const ZoneDraft& draft = zones_[zone];
      std::vector<JunctionZone>& zones = result.way_zones[draft.way];
      if (zones.empty()) {
        zones.push_back({draft.begin_mm, draft.end_mm, junctions[zone], draft.is_clustered});
      } else if (zones_[zone - 1].is_gap_absorbed) {
        zones.back().end_mm = draft.end_mm;
      } else {
        // Half of the gap remains even where its lanes are much longer than its centre line.
        const int32_t spare_mm =
            std::clamp(measure_spare_mm(zone - 1), 0, (draft.begin_mm - zones.back().end_mm) / 2);
        const double share = std::min(1.0, 1.0 * spare_mm / std::max(get_padding_mm(zone - 1), 1));
        zones.back().end_mm += static_cast<int32_t>(share * zones_[zone - 1].padding_mm);
        zones.push_back(
            {draft.begin_mm - static_cast<int32_t>(share * draft.padding_mm), draft.end_mm, junctions[zone]});
      }
    }
    return result;
  }

  const WayGraph& graph_;
  std::span<const LaneBundle> lanes_;
  std::span<const WayOverlap> overlaps_;
  std::span<const uint32_t> split_ways_;
  /// Sorted by way and offset; at least two for each way.
  std::vector<ZoneDraft> zones_;
  /// By way, and one more.
  std::vector<uint32_t> first_zones_;
  DisjointSets sets_{0};
  /// By the root of a set of zones.
  std::vector<ZoneCluster> clusters_;
};

}  // namespace

JunctionZones find_junction_zones(const WayGraph& graph, std::span<const LaneBundle> lanes,
                                  std::span<const WayOverlap> overlaps,
                                  std::span<const uint32_t> split_ways) {
  return ZoneFinder(graph, lanes, overlaps, split_ways).find_zones();
}

}  // namespace throng
