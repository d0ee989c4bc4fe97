#include "world/road_ranges.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "spatial/box_tree.h"
#include "world/crossing_parameters.h"
#include "world/driving_parameters.h"
#include "world/gait.h"

namespace throng {
namespace {

/// Consecutive segments may be apart by the distance at which their points are merged.
constexpr int32_t kSegmentGapMm = 1000;

/// The part of `path` from `begin_mm` to `end_mm`.
Box3 compute_path_box(LanePath path, int32_t begin_mm = 0, int32_t end_mm = INT32_MAX) {
  Box3 box = kEmptyBox;
  for (const LaneSegment& segment : path.subspan(find_segment(path, std::max(begin_mm, 0)))) {
    if (segment.offset_mm > end_mm) break;
    for (const int32_t offset_mm : {begin_mm, end_mm}) {
      const int32_t clamped_mm = std::clamp(offset_mm, segment.offset_mm, segment.get_end_offset_mm());
      box = box.get_union(make_point_box(segment.compute_point(clamped_mm)));
    }
  }
  return box;
}

Box3 compute_street_box(const RoadNetwork& network, const Street& street, int32_t begin_mm = 0,
                        int32_t end_mm = INT32_MAX) {
  Box3 box = kEmptyBox;
  for (const Lane& lane : street.lanes.select_from(network.lanes))
    box = box.get_union(compute_path_box(network.get_path(lane), begin_mm, end_mm));
  return box;
}

int32_t get_horizontal_side_mm(const Box3& box) {
  return std::max(box.max.x - box.min.x, box.max.y - box.min.y);
}

/// Bounds the distance, along every axis, between a point of `first` and a point of `second`.
Point3 compute_max_offset(const Box3& first, const Box3& second) {
  const auto compute_axis = [&](int32_t Point3::* axis) {
    return std::max(first.max.*axis - second.min.*axis, second.max.*axis - first.min.*axis);
  };
  return {compute_axis(&Point3::x), compute_axis(&Point3::y), compute_axis(&Point3::z)};
}

/// The points from which a path of at most `range_mm` leads to the end of `last_street`.
Box3 compute_approach_box(const RoadNetwork& network, uint32_t last_street, int32_t range_mm) {
  Box3 box = kEmptyBox;
  // By street: the longest range from its end that has been pushed.
  std::map<uint32_t, int32_t> ranges_mm;
  std::vector<std::pair<uint32_t, int32_t>> pending = {{last_street, range_mm}};
  while (!pending.empty()) {
    const auto [index, rest_mm] = pending.back();
    pending.pop_back();
    const Street& street = network.streets[index];
    box = box.get_union(compute_street_box(network, street, street.length_mm - rest_mm));
    if (rest_mm < street.length_mm) continue;
    for (const uint32_t movement : network.get_incoming_movements(street)) {
      const uint32_t from_street = network.movements[movement].from_street;
      const Street& from = network.streets[from_street];
      for (const Lane& lane : from.lanes.select_from(network.lanes)) {
        const Turn& turn = network.turns[lane.turns.first + movement - from.movements.first];
        const int32_t from_rest_mm = rest_mm - street.length_mm - turn.length_mm;
        box = box.get_union(compute_path_box(network.get_path(turn), -from_rest_mm));
        if (from_rest_mm < 0 || from_rest_mm < ranges_mm[from_street]) continue;
        ranges_mm[from_street] = from_rest_mm + 1;
        pending.emplace_back(from_street, from_rest_mm);
      }
    }
  }
  return box;
}

/// Contains the turns of `junction`, and the ends of the lanes that they join.
Box3 compute_turns_box(const RoadNetwork& network, const Junction& junction) {
  Box3 box = make_point_box(junction.position);
  for (const Turn& turn : junction.turns.select_from(network.turns)) {
    const Lane& from_lane = network.lanes[turn.from_lane];
    box = box.get_union(compute_path_box(network.get_path(turn)))
              .get_union(compute_path_box(network.get_path(from_lane), from_lane.length_mm))
              .get_union(compute_path_box(network.get_path(network.lanes[turn.to_lane]), 0, 0));
  }
  return box;
}

struct JunctionBoxes {
  Box3 turns = kEmptyBox;
  /// Those, and its approaches.
  Box3 readers = kEmptyBox;
  /// Those, and what it reads of the lanes that leave it.
  Box3 reads = kEmptyBox;
};

JunctionBoxes compute_junction_boxes(const RoadNetwork& network, const Junction& junction) {
  JunctionBoxes boxes = {compute_turns_box(network, junction)};
  boxes.readers = boxes.turns;
  for (const uint32_t index : junction.streets.list_indices()) {
    const Street& street = network.streets[index];
    boxes.readers = boxes.readers.get_union(compute_approach_box(
        network, index, compute_approach_range_mm(junction.control, street.max_step_mm)));
    const int32_t horizon_mm =
        std::max(kRoomHorizonMm, compute_leader_range_mm(street.max_step_mm)) + kMaxVehicleLengthMm / 2;
    for (const Movement& movement : street.movements.select_from(network.movements)) {
      boxes.reads = boxes.reads.get_union(
          compute_street_box(network, network.streets[movement.to_street], 0, horizon_mm));
    }
  }
  boxes.reads = boxes.reads.get_union(boxes.readers);
  return boxes;
}

/// By junction. The junctions of a small ring share their readers and reads.
std::vector<JunctionBoxes> list_junction_boxes(const RoadNetwork& network) {
  std::vector<JunctionBoxes> boxes;
  std::vector<JunctionBoxes> ring_boxes(network.rings.size());
  for (const Junction& junction : network.junctions) {
    const JunctionBoxes& own = boxes.emplace_back(compute_junction_boxes(network, junction));
    if (junction.ring == kNoIndex) continue;
    JunctionBoxes& ring = ring_boxes[junction.ring];
    ring = {kEmptyBox, ring.readers.get_union(own.readers), ring.reads.get_union(own.reads)};
  }
  for (size_t index = 0; index < boxes.size(); ++index) {
    if (const uint32_t ring = network.junctions[index].ring; ring != kNoIndex)
      boxes[index] = {boxes[index].turns, ring_boxes[ring].readers, ring_boxes[ring].reads};
  }
  return boxes;
}

/// Bounds the distance from a vehicle on `street` to where it changes lanes, parks or turns round.
int32_t compute_lateral_move_mm(const RoadNetwork& network, const Street& street) {
  const uint32_t lane_count =
      street.lanes.count + (street.opposite == kNoIndex ? 0 : network.streets[street.opposite].lanes.count);
  return static_cast<int32_t>(lane_count) * kLaneWidthMm + 2 * kParkingShiftMm + kVehicleSpacingMm;
}

/// Contains the spawn point of `flow`, and each vehicle at one of its origins.
Box3 compute_origin_box(const RoadNetwork& network, const VehicleFlow& flow) {
  Box3 box = make_point_box(flow.position);
  for (const VehicleOrigin& origin : network.get_origins(flow)) {
    const int32_t center_mm = origin.offset_mm + flow.vehicle_length_mm / 2;
    box = box.get_union(compute_street_box(network, network.streets[origin.street], center_mm, center_mm));
  }
  return box.get_widened(kParkingShiftMm);
}

VehicleReadZone make_read_zone(const Box3& reader_box, const Box3& read_box) {
  const Point3 offset = compute_max_offset(reader_box, read_box);
  return {reader_box, read_box, std::max(offset.x, offset.y)};
}

/// The zones of the entities as if each were on its lane.
std::vector<VehicleReadZone> list_lane_read_zones(const RoadNetwork& network) {
  const std::vector<JunctionBoxes> junction_boxes = list_junction_boxes(network);
  // A vehicle is listed on a lane while its rear is there, and its centre can be beyond a short street.
  const auto widen = [](const Box3& box) { return box.get_widened(kMaxVehicleLengthMm / 2 + kSegmentGapMm); };
  std::vector<VehicleReadZone> zones;
  for (const JunctionBoxes& boxes : junction_boxes)
    zones.push_back(make_read_zone(widen(boxes.readers), widen(boxes.reads)));
  for (const Street& street : network.streets) {
    const int32_t range_mm = compute_lane_range_mm(street.max_step_mm);
    const int32_t lateral_mm = compute_lateral_move_mm(network, street);
    const Box3 street_box = compute_street_box(network, street).get_widened(lateral_mm);
    Box3 read_box = street_box;
    if (street.end_junction != kNoIndex)
      read_box = read_box.get_union(widen(junction_boxes[street.end_junction].turns));
    zones.push_back({street_box, read_box, range_mm + lateral_mm});
    if (street.start_junction == kNoIndex) continue;
    zones.push_back(make_read_zone(compute_street_box(network, street, 0, range_mm).get_widened(lateral_mm),
                                   widen(junction_boxes[street.start_junction].readers)));
  }
  return zones;
}

/// The longest side of the box of any flow's origins.
int32_t compute_birth_distance_mm(const RoadNetwork& network) {
  int32_t distance_mm = 0;
  for (const VehicleFlow& flow : network.flows) {
    const Box3 box = compute_origin_box(network, flow);
    distance_mm = std::max({distance_mm, get_horizontal_side_mm(box), box.max.z - box.min.z});
  }
  return distance_mm;
}

/// Bounds the distance between a pedestrian and a vehicle of `length_mm` on `street` or its turns that affect
/// each other outside a narrow section.
int32_t compute_crossing_range_mm(const RoadNetwork& network, const Street& street, int32_t length_mm) {
  int32_t max_step_mm = street.max_step_mm;
  for (const Lane& lane : street.lanes.select_from(network.lanes)) {
    for (const Turn& turn : lane.turns.select_from(network.turns))
      max_step_mm = std::max(max_step_mm, turn.max_step_mm);
  }
  // Covers the stretch of a lane, a lane change, and the distance from a parked vehicle to its lane.
  const int32_t lateral_mm = static_cast<int32_t>(street.lanes.count) * kLaneWidthMm + kParkingShiftMm;
  return std::max(compute_sight_distance_mm(max_step_mm), kLaneClaimMm + kLaneRetreatRangeMm) + lateral_mm +
         compute_contact_radius_mm(length_mm);
}

/// For the vehicles in `box` and the pedestrians within `range_mm` of them.
VehicleReadZone make_crossing_zone(const Box3& box, int32_t range_mm, int32_t height_mm) {
  Box3 area = box.get_widened(range_mm);
  area.min.z -= height_mm;
  area.max.z += height_mm;
  return {area, area, range_mm};
}

}  // namespace

int32_t VehicleReadZone::compute_max_distance_mm() const {
  return std::max(range_mm, compute_max_offset(reader_box, read_box).z);
}

Box3 VehicleReadZone::bound_reads(const Box3& box) const {
  if (!reader_box.intersects(box)) return kEmptyBox;
  Box3 range_box = reader_box.get_intersection(box).get_widened(range_mm);
  range_box.min.z = read_box.min.z;
  range_box.max.z = read_box.max.z;
  return range_box.intersects(read_box) ? range_box.get_intersection(read_box) : kEmptyBox;
}

std::vector<VehicleReadZone> list_vehicle_read_zones(const RoadNetwork& network) {
  std::vector<VehicleReadZone> zones = list_lane_read_zones(network);
  // A spawn point, and a vehicle that is parked at it, reads and is read in place of a vehicle at each
  // origin.
  std::vector<Box3> origin_boxes;
  std::vector<Box2> footprints;
  for (const VehicleFlow& flow : network.flows)
    footprints.push_back(origin_boxes.emplace_back(compute_origin_box(network, flow)).get_footprint());
  const std::vector<Box2> nodes = BoxTree::build_nodes(std::move(footprints));
  const BoxTree tree(nodes, origin_boxes.size());
  // Adds the origin boxes that meet `box` to it, and returns their longest side.
  const auto add_origins = [&](Box3& box) {
    int32_t side_mm = 0;
    const Box3 lane_box = box;
    tree.visit_items(lane_box.get_footprint(), 0, origin_boxes.size(), [&](uint32_t flow) {
      if (!origin_boxes[flow].intersects(lane_box)) return;
      box = box.get_union(origin_boxes[flow]);
      side_mm = std::max(side_mm, get_horizontal_side_mm(origin_boxes[flow]));
    });
    return side_mm;
  };
  for (VehicleReadZone& zone : zones) {
    const int32_t range_mm = zone.range_mm + add_origins(zone.reader_box) + add_origins(zone.read_box);
    zone.range_mm = std::min(range_mm, make_read_zone(zone.reader_box, zone.read_box).range_mm);
  }
  return zones;
}

RoadHeader compute_road_header(const RoadNetwork& network) {
  RoadHeader header = {.max_displacement_mm = compute_birth_distance_mm(network)};
  for (const VehicleReadZone& zone : list_vehicle_read_zones(network))
    header.wide_range_mm = std::max(header.wide_range_mm, zone.compute_max_distance_mm());
  for (const Turn& turn : network.turns) header.max_step_mm = std::max(header.max_step_mm, turn.max_step_mm);
  int32_t climb_mm = 0;
  for (const Street& street : network.streets) {
    header.max_step_mm = std::max(header.max_step_mm, street.max_step_mm);
    header.max_displacement_mm =
        std::max(header.max_displacement_mm, compute_lateral_move_mm(network, street));
    const Box3 box = compute_street_box(network, street);
    climb_mm = std::max(climb_mm, box.max.z - box.min.z);
  }
  for (const Junction& junction : network.junctions) {
    const Box3 box = compute_turns_box(network, junction);
    climb_mm = std::max(climb_mm, box.max.z - box.min.z);
  }
  // A step on a stretched lane, alone and together with a lane change.
  constexpr auto kMaxScale = static_cast<int32_t>(1 + kMaxLaneStretch);
  const int32_t step_mm = kMaxScale * header.max_step_mm + kSegmentGapMm;
  header.max_driving_displacement_mm = std::max(step_mm, climb_mm);
  header.max_displacement_mm =
      std::max({header.max_displacement_mm, step_mm + kMaxScale * kLaneWidthMm, climb_mm});
  return header;
}

std::vector<VehicleReadZone> list_crossing_zones(const RoadNetwork& network,
                                                 std::span<const NarrowSection> sections) {
  if (network.flows.empty()) return {};
  const int32_t length_mm =
      std::ranges::max(network.flows, {}, &VehicleFlow::vehicle_length_mm).vehicle_length_mm;
  // A granted path can lead through further junctions, and change its level in each.
  int32_t climb_mm = 0;
  for (const Junction& junction : network.junctions) {
    const Box3 box = compute_turns_box(network, junction);
    climb_mm = std::max(climb_mm, box.max.z - box.min.z);
  }
  const int32_t height_mm = std::max(kDeadlockRangeMm, 3 * climb_mm + kVehicleHeightMm + kMaxClimbMm);
  std::vector<VehicleReadZone> zones;
  for (const Street& street : network.streets) {
    Box3 box = compute_street_box(network, street);
    // The centre of a vehicle can be past the junction while its rear is in it.
    if (street.end_junction != kNoIndex)
      box = box.get_union(
          compute_turns_box(network, network.junctions[street.end_junction]).get_widened(length_mm / 2));
    zones.push_back(
        make_crossing_zone(box, compute_crossing_range_mm(network, street, length_mm), height_mm));
  }
  for (const VehicleFlow& flow : network.flows) {
    int32_t range_mm = 0;
    for (const VehicleOrigin& origin : network.get_origins(flow))
      range_mm = std::max(range_mm, zones[origin.street].range_mm);
    const Box3 box = compute_origin_box(network, flow);
    zones.push_back(make_crossing_zone(box, range_mm + get_horizontal_side_mm(box), height_mm));
  }
  // A pedestrian anywhere in a narrow section affects each vehicle that can see a part of it.
  const size_t lane_zone_count = zones.size();
  std::vector<Box2> footprints;
  for (const VehicleReadZone& zone : zones) footprints.push_back(zone.reader_box.get_footprint());
  const std::vector<Box2> nodes = BoxTree::build_nodes(std::move(footprints));
  const BoxTree tree(nodes, lane_zone_count);
  for (const NarrowSection& section : sections) {
    Box3 area = section.box;
    tree.visit_items(section.box.get_footprint(), 0, lane_zone_count,
                     [&](uint32_t zone) { area = area.get_union(zones[zone].bound_reads(section.box)); });
    zones.push_back({area, area, make_read_zone(section.box, area).range_mm});
  }
  return zones;
}

}  // namespace throng
