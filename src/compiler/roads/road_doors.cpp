#include "compiler/roads/road_doors.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// The extent of a door's street on each side of the door, and the least length of a remainder.
constexpr int32_t kDoorExtentMm = 500;
/// A cut that is nearer to an end of a street lowers its capacity. No node extends this far.
constexpr int32_t kEndClearanceMm = 30000;

Point3 get_door_point(const DoorSpec& door, size_t end) {
  return {door.line[end].x, door.line[end].y, 0};
}

/// The offset along the path of `segment` at which `door` crosses it.
std::optional<int32_t> find_crossing_offset_mm(const LaneSegment& segment, const DoorSpec& door) {
  constexpr float kToleranceMm = 10;
  const float first_mm = segment.compute_lateral_mm(get_door_point(door, 0));
  const float second_mm = segment.compute_lateral_mm(get_door_point(door, 1));
  if (std::min(first_mm, second_mm) > kToleranceMm || std::max(first_mm, second_mm) < -kToleranceMm ||
      std::abs(first_mm - second_mm) <= 2 * kToleranceMm)
    return std::nullopt;
  const float share = first_mm / (first_mm - second_mm);
  const float along_mm = (1 - share) * segment.compute_along_mm(get_door_point(door, 0)) +
                         share * segment.compute_along_mm(get_door_point(door, 1));
  if (along_mm < -kToleranceMm || along_mm > static_cast<float>(segment.length_mm) + kToleranceMm)
    return std::nullopt;
  return segment.offset_mm + round_to_integer(along_mm);
}

/// The offset along a street, and the door.
using DoorCrossings = std::set<std::pair<int32_t, uint32_t>>;

struct Endpoint {
  int32_t offset_mm = 0;
  bool is_origin = false;
  bool is_exit = false;
};

/// Divides one street at its doors.
class StreetSplitter {
 public:
  StreetSplitter(const Street& street, const RoadSpec& road, std::span<const Endpoint> endpoints,
                 std::span<const uint32_t> degrees)
      : street_(street),
        setback_mm_(get_half_width_mm(road) + kNodeMarginMm),
        endpoints_(endpoints),
        degrees_(degrees),
        length_mm_(get_path_length_mm(street.center)) {}

  void add_door(int32_t offset_mm, uint32_t door) {
    if (!add_door_at_exits(offset_mm, door) && !add_door_at_end(offset_mm, door))
      add_crossing(offset_mm, door);
  }

  void append_streets(StreetGraph& graph) const {
    std::vector<int32_t> cuts_mm = {0};
    for (const int32_t cut_mm : cuts_mm_) {
      if (cut_mm >= cuts_mm.back() + kDoorExtentMm && cut_mm <= length_mm_ - kDoorExtentMm)
        cuts_mm.push_back(cut_mm);
    }
    cuts_mm.push_back(length_mm_);
    uint32_t node = street_.nodes[0];
    for (size_t cut = 1; cut < cuts_mm.size(); ++cut) {
      const bool is_last = cut + 1 == cuts_mm.size();
      const uint32_t end_node = is_last ? street_.nodes[1] : graph.node_count++;
      Street part = {{}, street_.road, {std::exchange(node, end_node), end_node}, street_.joined_roads};
      append_path(street_.center, cuts_mm[cut - 1], cuts_mm[cut], part.center);
      for (const auto& [offset_mm, door] : crossings_) {
        if (offset_mm >= cuts_mm[cut - 1] && offset_mm <= cuts_mm[cut]) part.doors.push_back(door);
      }
      if (cut == 1) part.end_doors[0] = end_doors_[0];
      if (is_last) part.end_doors[1] = end_doors_[1];
      graph.streets.push_back(std::move(part));
    }
  }

 private:
  void add_crossing(int32_t offset_mm, uint32_t door) {
    crossings_.emplace(offset_mm, door);
    cuts_mm_.insert({offset_mm - kDoorExtentMm, offset_mm + kDoorExtentMm});
  }

  /// Vehicles arrive kExitMarginMm before an exit, so a door in that margin acts at the arrival, unless that
  /// could move it past an origin.
  bool add_door_at_exits(int32_t offset_mm, uint32_t door) {
    std::vector<int32_t> arrivals_mm;
    for (const Endpoint& endpoint : endpoints_) {
      const int32_t distance_mm = std::abs(endpoint.offset_mm - offset_mm);
      if (endpoint.is_origin && distance_mm <= kDoorArrivalRangeMm + kDoorExtentMm) return false;
      if (endpoint.is_exit && distance_mm <= kDoorArrivalRangeMm) arrivals_mm.push_back(endpoint.offset_mm);
    }
    for (const int32_t arrival_mm : arrivals_mm) add_crossing(arrival_mm, door);
    return !arrivals_mm.empty();
  }

  /// Adds a door near an end without a cut near that end, if it then separates the same endpoints.
  bool add_door_at_end(int32_t offset_mm, uint32_t door) {
    const size_t end = offset_mm > length_mm_ / 2 ? 1 : 0;
    const auto measure_from_end = [&](int32_t along_mm) {
      return end == 0 ? along_mm : length_mm_ - along_mm;
    };
    const int32_t door_mm = measure_from_end(offset_mm);
    if (door_mm >= kEndClearanceMm) return false;
    const bool is_dead_end = degrees_[street_.nodes[end]] == 1;
    const auto keeps_side = [&](const Endpoint& endpoint) {
      const int32_t distance_mm = measure_from_end(endpoint.offset_mm);
      // An origin within the node of the cut would be connected to the street beyond it.
      if (is_dead_end)
        return distance_mm > kEndClearanceMm ||
               (endpoint.is_origin && distance_mm < std::min(door_mm, kEndClearanceMm - setback_mm_));
      return distance_mm > std::min(kEndClearanceMm, length_mm_ / 2) ||
             distance_mm < std::min(door_mm / 2, kNodeMarginMm);
    };
    if (!std::ranges::all_of(endpoints_, keeps_side)) return false;
    if (is_dead_end) {
      // The door's street includes the origins before it, whose births wait while it is closed.
      crossings_.emplace(offset_mm, door);
      cuts_mm_.insert(measure_from_end(kEndClearanceMm));
    } else {
      end_doors_[end].push_back(door);
    }
    return true;
  }

  const Street& street_;
  /// How far the node of a cut extends along the street.
  int32_t setback_mm_;
  std::span<const Endpoint> endpoints_;
  std::span<const uint32_t> degrees_;
  int32_t length_mm_;
  DoorCrossings crossings_;
  std::set<int32_t> cuts_mm_;
  std::array<std::vector<uint32_t>, 2> end_doors_;
};

/// The offset of `center` beside `offset_mm` of `drawn_center`. The search is local, since a street can pass
/// over itself.
int32_t project_offset_mm(LanePath drawn_center, int32_t offset_mm, LanePath center) {
  constexpr int32_t kSearchRadiusMm = 20000;
  const int32_t length_mm = get_path_length_mm(center);
  const int32_t begin_mm = std::max(std::min(offset_mm, length_mm) - kSearchRadiusMm, 0);
  std::vector<LaneSegment> part;
  append_path(center, begin_mm, std::min(offset_mm + kSearchRadiusMm, length_mm), part);
  const Point3 point = drawn_center[find_segment(drawn_center, offset_mm)].compute_point(offset_mm);
  return begin_mm + project_onto_path(part, point).offset_mm;
}

/// By street: the total length of the streets before it.
std::vector<int64_t> list_street_starts_mm(const StreetGraph& graph) {
  std::vector<int64_t> starts_mm;
  int64_t total_mm = 0;
  for (const Street& street : graph.streets)
    starts_mm.push_back(std::exchange(total_mm, total_mm + get_path_length_mm(street.center)));
  return starts_mm;
}

}  // namespace

std::vector<DoorCrossing> find_door_crossings(const Scenario& scenario, const StreetGraph& drawn_graph,
                                              const StreetGraph& graph) {
  // A door at a vertex crosses both of its segments.
  constexpr int32_t kDuplicateRangeMm = 50;
  const SegmentIndex index(drawn_graph.list_centers());
  std::map<uint32_t, DoorCrossings> street_crossings;
  for (uint32_t door = 0; door < scenario.doors.size(); ++door) {
    const DoorSpec& spec = scenario.doors[door];
    const auto [min_x, max_x] = std::minmax(spec.line[0].x, spec.line[1].x);
    const auto [min_y, max_y] = std::minmax(spec.line[0].y, spec.line[1].y);
    index.visit_items(Box2{{min_x, min_y}, {max_x, max_y}}.get_grown(kDoorExtentMm), 0,
                      [&](const SegmentIndex::Item& item) {
                        if (item.segment->start.z != scenario.levels[spec.level].elevation_mm) return;
                        if (const auto offset_mm = find_crossing_offset_mm(*item.segment, spec))
                          street_crossings[item.path].emplace(std::max(*offset_mm, 0), door);
                      });
  }
  std::vector<DoorCrossing> crossings;
  for (const auto& [street, entries] : street_crossings) {
    const LanePath center = graph.streets[street].center;
    std::map<uint32_t, int32_t> last_offsets_mm;
    for (const auto& [drawn_offset_mm, door] : entries) {
      const auto [last, is_first] = last_offsets_mm.try_emplace(door, drawn_offset_mm);
      if (!is_first && drawn_offset_mm - std::exchange(last->second, drawn_offset_mm) < kDuplicateRangeMm)
        continue;
      const int32_t offset_mm =
          project_offset_mm(drawn_graph.streets[street].center, drawn_offset_mm, center);
      crossings.push_back(
          {door, {street, offset_mm, center[find_segment(center, offset_mm)].compute_point(offset_mm)}});
    }
  }
  return crossings;
}

void add_door_streets(const Scenario& scenario, std::span<const DoorCrossing> crossings, StreetGraph& graph) {
  if (crossings.empty()) return;
  std::map<uint32_t, DoorCrossings> street_crossings;
  for (const DoorCrossing& crossing : crossings)
    street_crossings[crossing.position.street].emplace(crossing.position.offset_mm, crossing.door);
  const StreetEndpoints endpoints = locate_endpoints(scenario, graph);
  std::map<uint32_t, std::vector<Endpoint>> street_endpoints;
  for (const StreetPosition& origin : endpoints.origins)
    street_endpoints[origin.street].push_back({.offset_mm = origin.offset_mm, .is_origin = true});
  for (const StreetPosition& target : endpoints.targets)
    street_endpoints[target.street].push_back(
        {.offset_mm = target.offset_mm, .is_exit = target.exit != kNoIndex});
  const std::vector<uint32_t> degrees = graph.count_degrees();
  const std::vector<Street> streets = std::exchange(graph.streets, {});
  for (uint32_t street = 0; street < streets.size(); ++street) {
    const auto entry = street_crossings.find(street);
    if (entry == street_crossings.end()) {
      graph.streets.push_back(streets[street]);
      continue;
    }
    StreetSplitter splitter(streets[street], scenario.roads[streets[street].road], street_endpoints[street],
                            degrees);
    for (const auto& [offset_mm, door] : entry->second) splitter.add_door(offset_mm, door);
    splitter.append_streets(graph);
  }
}

void relocate_door_crossings(const StreetGraph& whole_graph, const StreetGraph& graph,
                             std::span<DoorCrossing> crossings) {
  const std::vector<int64_t> whole_starts_mm = list_street_starts_mm(whole_graph);
  const std::vector<int64_t> starts_mm = list_street_starts_mm(graph);
  for (DoorCrossing& crossing : crossings) {
    StreetPosition& position = crossing.position;
    const int64_t total_mm = whole_starts_mm[position.street] + position.offset_mm;
    // A crossing at the end of a street stays on that street.
    const auto next = std::ranges::upper_bound(starts_mm, total_mm - (position.offset_mm > 0 ? 1 : 0));
    position.street = next - starts_mm.begin() - 1;
    position.offset_mm = static_cast<int32_t>(total_mm - starts_mm[position.street]);
  }
}

}  // namespace throng
