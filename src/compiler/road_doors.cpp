#include "compiler/road_doors.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "compiler/road_paths.h"

namespace throng {
namespace {

/// The extent of a door's street on each side of the door, and the least length of a remainder.
constexpr int32_t kDoorExtentMm = 500;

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

void split_street(const Street& street, const DoorCrossings& crossings, StreetGraph& graph) {
  const int32_t length_mm = get_path_length_mm(street.center);
  std::vector<int32_t> cuts_mm = {0};
  for (const auto& [offset_mm, door] : crossings) {
    for (const int32_t cut_mm : {offset_mm - kDoorExtentMm, offset_mm + kDoorExtentMm}) {
      if (cut_mm >= cuts_mm.back() + kDoorExtentMm && cut_mm <= length_mm - kDoorExtentMm)
        cuts_mm.push_back(cut_mm);
    }
  }
  cuts_mm.push_back(length_mm);
  uint32_t node = street.nodes[0];
  for (size_t cut = 1; cut < cuts_mm.size(); ++cut) {
    const uint32_t end_node = cut + 1 == cuts_mm.size() ? street.nodes[1] : graph.node_count++;
    Street part = {{}, street.road, {std::exchange(node, end_node), end_node}, street.joined_roads};
    append_path(street.center, cuts_mm[cut - 1], cuts_mm[cut], part.center);
    for (const auto& [offset_mm, door] : crossings) {
      const int32_t clamped_mm = std::clamp(offset_mm, 0, length_mm);
      if (clamped_mm >= cuts_mm[cut - 1] && clamped_mm <= cuts_mm[cut]) part.doors.push_back(door);
    }
    graph.streets.push_back(std::move(part));
  }
}

}  // namespace

void add_door_streets(const Scenario& scenario, StreetGraph& graph) {
  const StreetGraph original = graph;
  const SegmentIndex index(original.list_centers());
  std::map<uint32_t, DoorCrossings> street_crossings;
  for (uint32_t door = 0; door < scenario.doors.size(); ++door) {
    const DoorSpec& spec = scenario.doors[door];
    const auto [min_x, max_x] = std::minmax(spec.line[0].x, spec.line[1].x);
    const auto [min_y, max_y] = std::minmax(spec.line[0].y, spec.line[1].y);
    index.visit_items(Box2{{min_x, min_y}, {max_x, max_y}}.get_grown(kDoorExtentMm), 0,
                      [&](const SegmentIndex::Item& item) {
                        if (item.segment->start.z != scenario.levels[spec.level].elevation_mm) return;
                        if (const auto offset_mm = find_crossing_offset_mm(*item.segment, spec))
                          street_crossings[item.path].emplace(*offset_mm, door);
                      });
  }
  graph.streets.clear();
  for (uint32_t street = 0; street < original.streets.size(); ++street) {
    if (const auto entry = street_crossings.find(street); entry != street_crossings.end()) {
      split_street(original.streets[street], entry->second, graph);
    } else {
      graph.streets.push_back(original.streets[street]);
    }
  }
}

}  // namespace throng
