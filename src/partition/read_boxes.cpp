#include "partition/read_boxes.h"

#include <algorithm>

namespace throng {
namespace {

/// Unlike the methods of Box3, these two return kEmptyBox for every empty result, so unions stay tight.
Box3 intersect_boxes(const Box3& first, const Box3& second) {
  return first.intersects(second) ? first.get_intersection(second) : kEmptyBox;
}

Box3 grow_box(const Box3& box, int32_t margin_mm) {
  return box.is_empty() ? kEmptyBox : box.get_grown(margin_mm);
}

/// How far beyond a region its owner steps pedestrians.
int32_t get_halo_depth(const Reach& reach, Tick halo_step_count) {
  return static_cast<int32_t>(halo_step_count) * (kInteractionRangeMm + reach.max_displacement_mm);
}

/// Contains the traffic that the pedestrians read in the step with `halo_step_count` remaining halo steps.
Box3 bound_read_traffic(const Region& region, const Reach& reach, Tick halo_step_count) {
  if (halo_step_count == 0) return region.ranges.claim_read_box;
  return intersect_boxes(
      region.bounds.get_grown(get_halo_depth(reach, halo_step_count) + reach.wide_pedestrian_range_mm),
      region.ranges.round_claim_read_box);
}

/// Contains the traffic that can move, in `halo_step_count` steps, to where a later step needs it. Traffic
/// that jumps into it from outside cannot jump again, and so arrives too late.
Box3 bound_stepped_traffic(const Region& region, const Reach& reach, Tick halo_step_count) {
  Box3 box = kEmptyBox;
  for (Tick count = 0; count < halo_step_count; ++count)
    box = grow_box(box.get_union(bound_read_traffic(region, reach, count)), reach.get_wide_step_mm());
  return grow_box(box, reach.wide_jump_mm);
}

void update_bounds(TargetBoxes& target) {
  target.bounds = kEmptyBox;
  for (const ReadBoxes& boxes : target.classes) {
    for (const Box3& box : boxes.list_boxes()) {
      if (!box.is_empty()) target.bounds = target.bounds.get_union(box);
    }
  }
}

}  // namespace

SteppedBoxes SteppedBoxes::clip_to_region(const Region& region) const {
  return {intersect_boxes(pedestrian_box, region.bounds),
          region.ranges.has_lanes() ? intersect_boxes(traffic_box, region.bounds) : kEmptyBox};
}

SteppedBoxes get_stepped_boxes(const Region& region, const Reach& reach, Tick halo_step_count) {
  if (halo_step_count == 0) return {region.bounds, region.ranges.has_lanes() ? region.bounds : kEmptyBox};
  return {region.bounds.get_grown(get_halo_depth(reach, halo_step_count)),
          bound_stepped_traffic(region, reach, halo_step_count)};
}

SourceBoxes get_source_boxes(const Region& region, const Reach& reach) {
  const Box3& lane_bounds = region.ranges.lane_bounds;
  return {region.bounds.get_grown(reach.max_displacement_mm), lane_bounds,
          grow_box(lane_bounds, reach.max_wide_displacement_mm)};
}

SourceBoxes get_source_boxes(const SteppedBoxes& stepped, const Reach& reach) {
  const Box3 pedestrian_box = grow_box(stepped.pedestrian_box, reach.max_displacement_mm);
  return {pedestrian_box, pedestrian_box, grow_box(stepped.traffic_box, reach.max_wide_displacement_mm)};
}

bool TargetBoxes::intersects(const SourceBoxes& source) const {
  for (size_t index = 0; index < kRangeClassCount; ++index) {
    if (!bounds.intersects(source[index])) continue;
    for (const Box3& box : classes[index].list_boxes()) {
      if (box.intersects(source[index])) return true;
    }
  }
  return false;
}

TargetBoxes get_target_boxes(const Region& region, const Reach& reach, const ReadScope& scope) {
  const RegionRanges& ranges = region.ranges;
  const SteppedBoxes stepped = get_stepped_boxes(region, reach, scope.halo_step_count);
  ReadBoxes narrow = {region.bounds, stepped.pedestrian_box.get_grown(kInteractionRangeMm)};
  if (scope.halo_step_count == 0 && ranges.vertical_read_box != kEverywhere) {
    narrow.vertical_box = narrow.near_box.get_intersection(ranges.vertical_read_box);
    narrow.near_box = region.bounds.get_widened(kInteractionRangeMm);
  }
  ReadBoxes wide = narrow;
  Box3 traffic_box = region.bounds.get_grown(kInteractionRangeMm)
                         .get_union(bound_stepped_traffic(region, reach, scope.halo_step_count))
                         .get_union(bound_read_traffic(region, reach, scope.halo_step_count));
  Box3 reader_box = kEmptyBox;
  if (scope.has_decision && scope.halo_step_count == 0) {
    reader_box = ranges.lane_bounds;
    wide.lane_box =
        intersect_boxes(grow_box(reader_box, reach.wide_pedestrian_range_mm), ranges.pedestrian_read_box);
    traffic_box = traffic_box.get_union(ranges.vehicle_read_box);
  } else if (scope.has_decision) {
    reader_box = stepped.traffic_box;
    wide.lane_box = intersect_boxes(grow_box(reader_box, reach.wide_pedestrian_range_mm),
                                    ranges.round_pedestrian_read_box);
    traffic_box = traffic_box.get_union(
        intersect_boxes(grow_box(reader_box, reach.wide_range_mm), ranges.round_vehicle_read_box));
  }
  // The sender searches no further, and both sides must find the same peers.
  traffic_box = traffic_box.get_intersection(
      region.bounds.get_grown(get_max_read_distance(RangeClass::kVehicle, reach, scope)));
  TargetBoxes target = {{narrow, wide, {region.bounds, traffic_box}},
                        grow_box(reader_box, reach.max_wide_displacement_mm)};
  update_bounds(target);
  return target;
}

TargetBoxes get_halo_target_boxes(const Region& region, const SteppedBoxes& stepped, const Reach& reach,
                                  bool has_decision) {
  TargetBoxes target = get_target_boxes(region, reach, {0, has_decision});
  auto& [narrow, wide, traffic] = target.classes;
  const Box3 near_box = grow_box(stepped.pedestrian_box, kInteractionRangeMm);
  narrow = {stepped.pedestrian_box, intersect_boxes(narrow.near_box, near_box),
            intersect_boxes(narrow.vertical_box, near_box)};
  const Box3 lane_box =
      intersect_boxes(wide.lane_box, grow_box(stepped.traffic_box, reach.wide_pedestrian_range_mm));
  wide = narrow;
  wide.lane_box = lane_box;
  const Box3 traffic_box = grow_box(stepped.traffic_box, has_decision ? reach.wide_range_mm : 0)
                               .get_union(grow_box(stepped.pedestrian_box, reach.wide_pedestrian_range_mm));
  traffic = {stepped.traffic_box, intersect_boxes(traffic.near_box, traffic_box)};
  update_bounds(target);
  return target;
}

int32_t get_max_read_distance(RangeClass range_class, const Reach& reach, const ReadScope& scope) {
  const int32_t depth_mm = get_halo_depth(reach, scope.halo_step_count);
  if (range_class == RangeClass::kNarrow) return depth_mm + kInteractionRangeMm;
  const int32_t travel_mm =
      scope.halo_step_count == 0
          ? 0
          : static_cast<int32_t>(scope.halo_step_count) * reach.get_wide_step_mm() + reach.wide_jump_mm;
  const int32_t claim_mm = std::max(kInteractionRangeMm, get_approach_range(reach)) +
                           reach.max_displacement_mm + std::max(depth_mm, travel_mm);
  if (!scope.has_decision) return claim_mm;
  const int32_t reader_mm = scope.halo_step_count > 0 ? claim_mm : reach.max_displacement_mm;
  return std::max(claim_mm, reader_mm + std::max(reach.wide_range_mm, reach.wide_pedestrian_range_mm));
}

}  // namespace throng
