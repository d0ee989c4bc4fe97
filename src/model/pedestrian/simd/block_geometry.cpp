#include "model/pedestrian/simd/block_geometry.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/block_geometry.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include "model/model.h"
#include "model/pedestrian/simd/kernel_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

struct SegmentOffsets {
  F32 leftward;
  F32 squared_distance;
};

HWY_INLINE SegmentOffsets compute_offsets(const Block& block, size_t lane, const UnitSegment& segment) {
  const F32 x = hn::ConvertTo(kF32, load_integers(block.x, lane) - set_i32(segment.start.x));
  const F32 y = hn::ConvertTo(kF32, load_integers(block.y, lane) - set_i32(segment.start.y));
  const F32 direction_x = set_f32(segment.direction_x);
  const F32 direction_y = set_f32(segment.direction_y);
  const F32 along = hn::MulAdd(x, direction_x, y * direction_y);
  const F32 leftward = hn::NegMulAdd(x, direction_y, y * direction_x);
  const F32 excess = along - clamp_lanes(along, hn::Zero(kF32), set_f32(segment.length_mm));
  return {leftward, hn::MulAdd(excess, excess, leftward * leftward)};
}

HWY_INLINE F32 set_squared_bound(int32_t range_mm, float tolerance_mm) {
  const float bound_mm = static_cast<float>(range_mm) + tolerance_mm;
  return set_f32(bound_mm * bound_mm);
}

}  // namespace

size_t find_nearby_segments(const Block& block, const BoxList& boxes, const UnitSegment* segments,
                            int32_t close_range_mm, int32_t* indices, SegmentLanes* lanes) {
  const Box2 box = block.box.get_grown(kInteractionRangeMm);
  size_t count = 0;
  for (size_t index = 0; index < boxes.count; index += kPartLaneCount) {
    const auto load_field = [&](const std::vector<int32_t>& field)
                                HWY_ATTR { return hn::LoadU(kI32, &field[index]); };
    const I32 margins = hn::Or(
        hn::Or(load_field(boxes.max_x) - set_i32(box.min.x), set_i32(box.max.x) - load_field(boxes.min_x)),
        hn::Or(load_field(boxes.max_y) - set_i32(box.min.y), set_i32(box.max.y) - load_field(boxes.min_y)));
    const LanePacker nearby(hn::And(margins > set_i32(-1), hn::FirstN(kI32, boxes.count - index)));
    nearby.store_packed(load_field(boxes.segment_indices), indices + count);
    count += nearby.count_lanes();
  }
  // A barrier is at most 32 m long.
  constexpr float kToleranceMm = 1;
  const F32 sight_bound = set_squared_bound(kInteractionRangeMm, kToleranceMm);
  const F32 close_bound = set_squared_bound(close_range_mm, kToleranceMm);
  const size_t agent_count = block.agent_count;
  for (size_t index = 0; index < count; ++index) {
    const UnitSegment segment = segments[indices[index]];
    SegmentLanes sets;
    for (size_t lane = 0; lane < agent_count; lane += kPartLaneCount) {
      const SegmentOffsets offsets = compute_offsets(block, lane, segment);
      const auto is_in_sight = offsets.squared_distance < sight_bound;
      sets.left_lanes |= get_lane_set(kF32, hn::And(is_in_sight, offsets.leftward > set_f32(-kToleranceMm)))
                         << lane;
      sets.right_lanes |= get_lane_set(kF32, hn::And(is_in_sight, offsets.leftward < set_f32(kToleranceMm)))
                          << lane;
      sets.close_lanes |= get_lane_set(kF32, offsets.squared_distance < close_bound) << lane;
    }
    lanes[index] = sets;
  }
  return count;
}

LaneSet find_capsule_lanes(const Block& block, const RoadFootprint::Capsule& capsule) {
  const LaneSegment& axis = capsule.axis;
  LaneSet lanes = 0;
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    const I32 x = load_integers(block.x, lane) + load_integers(block.step_x, lane) - set_i32(axis.start.x);
    const I32 y = load_integers(block.y, lane) + load_integers(block.step_y, lane) - set_i32(axis.start.y);
    const auto is_inside = test_capsules({hn::ConvertTo(kF32, x), hn::ConvertTo(kF32, y)},
                                         {set_f32(axis.direction_x), set_f32(axis.direction_y)},
                                         set_f32(static_cast<float>(axis.length_mm)),
                                         set_f32(static_cast<float>(capsule.radius_mm)));
    lanes |= get_lane_set(kF32, is_inside) << lane;
  }
  return lanes;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(find_nearby_segments);
HWY_EXPORT(find_capsule_lanes);

size_t find_nearby_segments(const Block& block, const BoxList& boxes, const UnitSegment* segments,
                            int32_t close_range_mm, int32_t* indices, SegmentLanes* lanes) {
  return HWY_DYNAMIC_DISPATCH(find_nearby_segments)(block, boxes, segments, close_range_mm, indices, lanes);
}

LaneSet find_capsule_lanes(const Block& block, const RoadFootprint::Capsule& capsule) {
  return HWY_DYNAMIC_DISPATCH(find_capsule_lanes)(block, capsule);
}

}  // namespace throng
#endif
