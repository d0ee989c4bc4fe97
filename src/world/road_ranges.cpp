#include "world/road_ranges.h"

#include <algorithm>

namespace throng {
namespace {

/// Bounds the distance from a vehicle's centre to a pedestrian that touches its part of the footprint.
constexpr int32_t kFootprintReachMm = 3700;

/// The part of a lane from `begin_mm` to `end_mm`.
Box3 compute_lane_box(const RoadNetwork& network, const Lane& lane, int32_t begin_mm, int32_t end_mm) {
  Box3 box = kEmptyBox;
  if (lane.segment_count == 0) return box;
  std::vector<LaneSegment> path;
  append_path(network.get_path(lane), std::max(begin_mm, 0), end_mm, path);
  for (const LaneSegment& segment : path) {
    box = box.get_union(make_point_box(segment.start))
              .get_union(make_point_box(segment.compute_point(segment.get_end_offset_mm())));
  }
  return box;
}

/// By junction: a box that contains every detour that a run may add.
std::vector<Box3> compute_arc_boxes(const RoadNetwork& network) {
  std::vector boxes(network.junction_turn_counts.size(), kEmptyBox);
  for (const JunctionArc& arc : network.junction_arcs)
    boxes[arc.junction] =
        boxes[arc.junction].get_union(compute_lane_box(network, arc.lane, 0, arc.lane.length_mm));
  return boxes;
}

int32_t get_longest_side_mm(const Box3& box) {
  return std::max({box.max.x - box.min.x, box.max.y - box.min.y, box.max.z - box.min.z});
}

int32_t compute_birth_distance_mm(const RoadNetwork& network) {
  int32_t distance_mm = 0;
  for (const VehicleFlow& flow : network.flows) {
    const Link& origin = network.links[flow.origin_link];
    for (const Turn& turn : network.turns.subspan(origin.first_turn, origin.turn_count)) {
      const Lane& lane = turn.junction == kNoIndex ? network.links[turn.to_link].lane : turn.lane;
      const Box3 box = compute_lane_box(network, lane, turn.entry_offset_mm, turn.entry_offset_mm + 1);
      distance_mm = std::max(distance_mm, get_longest_side_mm(box.get_union(make_point_box(flow.position))));
    }
  }
  return distance_mm;
}

/// A vehicle remains a leader on its link for the first kVehicleSpacingMm of `turn`. VehicleRanges::margin_mm
/// covers that distance, but not a change of level within it.
/// `turn_box` contains that part of the turn.
void add_leader_elevations(const RoadNetwork& network, const Turn& turn, const Box3& turn_box,
                           VehicleRanges& ranges) {
  const Link& link = network.links[turn.from_link];
  if (link.is_origin()) return;
  const Box3 box = turn_box.get_union(make_point_box(network.get_path(link.lane).back().start));
  ranges.link_range_mm = std::max(ranges.link_range_mm, box.max.z - box.min.z);
  if (link.start_junction == kNoIndex || link.lane.length_mm > link.window_mm) return;
  Box3& start_box = ranges.junction_boxes[link.start_junction];
  start_box.min.z = std::min(start_box.min.z, box.min.z);
  start_box.max.z = std::max(start_box.max.z, box.max.z);
}

}  // namespace

VehicleRanges compute_vehicle_ranges(const RoadNetwork& network) {
  VehicleRanges ranges = {.junction_boxes = std::vector(network.junction_turn_counts.size(), kEmptyBox),
                          .birth_distance_mm = compute_birth_distance_mm(network)};
  ranges.margin_mm = std::max(kVehicleSpacingMm, kFootprintReachMm) + 2 * ranges.birth_distance_mm;
  const auto add_box = [&](uint32_t junction, const Lane& lane, int32_t begin_mm, int32_t end_mm) {
    if (junction == kNoIndex) return;
    Box3& box = ranges.junction_boxes[junction];
    box = box.get_union(compute_lane_box(network, lane, begin_mm, end_mm));
  };
  for (const Link& link : network.links) {
    add_box(link.start_junction, link.lane, 0, link.window_mm);
    add_box(link.end_junction, link.lane, link.lane.length_mm - link.get_approach_mm(), link.lane.length_mm);
    ranges.link_range_mm = std::max(ranges.link_range_mm, link.window_mm + ranges.margin_mm);
  }
  for (const Turn& turn : network.turns) add_box(turn.junction, turn.lane, 0, turn.lane.length_mm);
  for (const UTurnZone& zone : network.u_turn_zones) {
    const Link& link = network.links[zone.link];
    add_box(zone.junction, link.lane, zone.begin_mm - link.window_mm, zone.end_mm + link.window_mm + 1);
  }
  for (const JunctionArc& arc : network.junction_arcs) add_box(arc.junction, arc.lane, 0, arc.lane.length_mm);
  for (const Turn& turn : network.turns)
    add_leader_elevations(network, turn, compute_lane_box(network, turn.lane, 0, kVehicleSpacingMm), ranges);
  const std::vector<Box3> arc_boxes = compute_arc_boxes(network);
  for (const TurnEnds& ends : network.turn_ends) {
    const Turn& turn = network.turns[ends.turn];
    add_leader_elevations(network, turn, arc_boxes[turn.junction], ranges);
  }
  return ranges;
}

RoadHeader compute_road_header(const RoadNetwork& network) {
  const VehicleRanges ranges = compute_vehicle_ranges(network);
  RoadHeader header = {ranges.link_range_mm, ranges.birth_distance_mm};
  for (const Box3& box : ranges.junction_boxes)
    header.wide_range_mm = std::max(header.wide_range_mm, get_longest_side_mm(box) + ranges.margin_mm);
  for (const Link& link : network.links)
    header.max_step_mm = std::max(header.max_step_mm, link.lane.max_step_mm);
  for (const Turn& turn : network.turns) {
    if (turn.junction == kNoIndex) continue;
    Box3 box = compute_lane_box(network, turn.lane, 0, turn.lane.length_mm);
    if (turn.to_link != kNoIndex)
      box = box.get_union(compute_lane_box(network, network.links[turn.to_link].lane, 0, 1));
    header.max_displacement_mm = std::max(header.max_displacement_mm, box.max.z - box.min.z);
    header.max_step_mm = std::max(header.max_step_mm, turn.lane.max_step_mm);
  }
  const std::vector<Box3> arc_boxes = compute_arc_boxes(network);
  for (const JunctionArc& arc : network.junction_arcs) {
    const Box3& box = arc_boxes[arc.junction];
    header.max_displacement_mm = std::max(header.max_displacement_mm, box.max.z - box.min.z);
    header.max_step_mm = std::max(header.max_step_mm, arc.lane.max_step_mm);
  }
  // Consecutive segments may be apart by the distance at which their points are merged.
  header.max_displacement_mm = std::max(header.max_displacement_mm, header.max_step_mm + 1000);
  return header;
}

}  // namespace throng
