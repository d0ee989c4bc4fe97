#include "shard/position_filter.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/position_filter.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include "entity/entity_loads-inl.h"
#include "storage/entity_codec.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

struct PositionLanes {
  I32 x;
  I32 y;
  I32 z;
  I32 indices;

  HWY_INLINE Mask32 test_box(const Box3& box) const {
    const Mask32 is_below =
        hn::Or(hn::Or(x < set_i32(box.min.x), y < set_i32(box.min.y)), z < set_i32(box.min.z));
    return hn::AndNot(
        is_below, hn::And(hn::And(x < set_i32(box.max.x), y < set_i32(box.max.y)), z < set_i32(box.max.z)));
  }

  HWY_INLINE Mask32 test_boxes(std::span<const Box3> boxes) const {
    Mask32 is_inside = hn::FirstN(kI32, 0);
    for (const Box3& box : boxes) is_inside = hn::Or(is_inside, test_box(box));
    return is_inside;
  }

  HWY_INLINE void append_rows(Mask32 mask, PositionColumns& columns) const {
    const LanePacker packer(mask);
    const size_t row = columns.row_count;
    packer.store_packed(x, &columns.x[row]);
    packer.store_packed(y, &columns.y[row]);
    packer.store_packed(z, &columns.z[row]);
    packer.store_packed(indices, &columns.indices[row]);
    columns.row_count = row + packer.count_lanes();
  }
};

/// `get_entity(lane)` returns a pointer for each lane, but only the first `count` are used.
template <typename EntityFunction>
HWY_INLINE void select_lanes(const EntityFunction& get_entity, size_t first, size_t count,
                             const SelectionRule& rule, ClassPositions& selected,
                             std::vector<uint32_t>& outlier_indices) {
  const MotionLanes motion = load_motion_lanes(get_entity);
  const StatusLanes status = load_status_lanes(get_entity);
  const PositionLanes lanes = {motion.x, motion.y, motion.z,
                               hn::Iota(kI32, 0) + set_i32(static_cast<int32_t>(first))};
  const Mask32 is_used = hn::FirstN(kI32, count);
  const Mask32 is_wide = hn::And(status.test_flags(Entity::kWideFlag), is_used);
  Mask32 is_inside = hn::And(hn::AndNot(is_wide, is_used), lanes.test_box(rule.narrow_bounds));
  lanes.append_rows(hn::AndNot(lanes.test_box(rule.interior), is_inside),
                    selected[static_cast<size_t>(RangeClass::kNarrow)]);
  if (!hn::AllFalse(kI32, is_wide)) {
    static_assert(static_cast<int>(EntityKind::kPedestrian) == 0);
    const Mask32 is_wide_inside = hn::And(is_wide, lanes.test_box(rule.wide_bounds));
    const Mask32 is_vehicle = hn::And(is_wide_inside, status.test_flags(Entity::kKindMask));
    lanes.append_rows(hn::AndNot(is_vehicle, is_wide_inside),
                      selected[static_cast<size_t>(RangeClass::kWidePedestrian)]);
    lanes.append_rows(is_vehicle, selected[static_cast<size_t>(RangeClass::kVehicle)]);
    is_inside = hn::Or(is_inside, is_wide_inside);
  }
  for (LaneSet outliers = get_lane_set(kI32, hn::AndNot(is_inside, is_used)); outliers != 0;
       outliers &= outliers - 1)
    outlier_indices.push_back(first + std::countr_zero(outliers));
}

/// Calls `visit(lanes, is_inside)` for each vector of rows of `input`; the mask has those in one of `boxes`.
template <typename Visitor>
HWY_INLINE void visit_rows(const PositionColumns& input, std::span<const Box3> boxes, const Visitor& visit) {
  const int32_t* const x = input.x.data();
  const int32_t* const y = input.y.data();
  const int32_t* const z = input.z.data();
  const int32_t* const indices = input.indices.data();
  for (size_t row = 0, row_count = input.row_count; row < row_count; row += kPartLaneCount) {
    const PositionLanes lanes = {hn::LoadU(kI32, x + row), hn::LoadU(kI32, y + row), hn::LoadU(kI32, z + row),
                                 hn::LoadU(kI32, indices + row)};
    visit(lanes,
          hn::And(lanes.test_boxes(boxes), hn::FirstN(kI32, std::min(row_count - row, kPartLaneCount))));
  }
}

}  // namespace

void select_on_target(std::span<const Entity> entities, size_t begin, size_t end, const SelectionRule& rule,
                      ClassPositions& selected, std::vector<uint32_t>& outlier_indices) {
  for (; begin + kPartLaneCount <= end; begin += kPartLaneCount) {
    const Entity* const first = &entities[begin];
    prefetch_entities(first, kPartLaneCount);
    select_lanes([=](size_t lane) { return first + lane; }, begin, kPartLaneCount, rule, selected,
                 outlier_indices);
  }
  if (begin == end) return;
  select_lanes([&](size_t lane) { return &entities[std::min(begin + lane, end - 1)]; }, begin, end - begin,
               rule, selected, outlier_indices);
}

void filter_on_target(const PositionColumns& input, std::span<const Box3> boxes, PositionColumns& output) {
  visit_rows(input, boxes, [&](const PositionLanes& lanes, Mask32 is_inside) HWY_ATTR {
    lanes.append_rows(is_inside, output);
  });
}

void split_on_target(const PositionColumns& input, std::span<const Box3> boxes,
                     std::span<const Box3> inner_boxes, PositionSplit& output) {
  int32_t* inner_end = output.inner_storage.data();
  int32_t* outer_end = output.outer_storage.data();
  visit_rows(input, boxes, [&](const PositionLanes& lanes, Mask32 is_inside) HWY_ATTR {
    const Mask32 is_inner = hn::And(is_inside, lanes.test_boxes(inner_boxes));
    const LanePacker inner(is_inner);
    inner.store_packed(lanes.indices, inner_end);
    inner_end += inner.count_lanes();
    const LanePacker outer(hn::AndNot(is_inner, is_inside));
    outer.store_packed(lanes.indices, outer_end);
    outer_end += outer.count_lanes();
  });
  output.inner_indices = {output.inner_storage.data(), inner_end};
  output.outer_indices = {output.outer_storage.data(), outer_end};
}

void partition_on_target(std::span<const Entity> entities, std::span<const Box3> pedestrian_boxes,
                         std::span<const Box3> traffic_boxes, PartitionCursor& cursor) {
  Entity* inside = cursor.inside;
  Entity* outside = cursor.outside;
  const auto copy_part = [&](const Entity* first, size_t count, const auto& get_entity) HWY_ATTR {
    const MotionLanes motion = load_motion_lanes(get_entity);
    const StatusLanes status = load_status_lanes(get_entity);
    const PositionLanes lanes = {motion.x, motion.y, motion.z, hn::Zero(kI32)};
    const LaneSet used_lanes = get_lane_set(kI32, hn::FirstN(kI32, count));
    const LaneSet traffic_lanes =
        used_lanes & get_lane_set(kI32, hn::And(status.test_flags(Entity::kWideFlag),
                                                status.test_flags(Entity::kKindMask)));
    LaneSet inside_lanes =
        used_lanes & ~traffic_lanes & get_lane_set(kI32, lanes.test_boxes(pedestrian_boxes));
    if (traffic_lanes != 0) {
      inside_lanes |= traffic_lanes & get_lane_set(kI32, lanes.test_boxes(traffic_boxes));
      cursor.inside_traffic_count += hwy::PopCount(inside_lanes & traffic_lanes);
    }
    // The second bit of the flags distinguishes spawn points from agents.
    constexpr auto kSpawnPointBit = static_cast<uint8_t>(EntityKind::kPedestrianSpawnPoint);
    cursor.inside_agent_count +=
        hwy::PopCount(inside_lanes & ~get_lane_set(kI32, status.test_flags(kSpawnPointBit)));
    for (size_t lane = 0; lane < count; ++lane) {
      const size_t is_inside = inside_lanes >> lane & 1;
      // An index, because compilers turn a conditional into an unpredictable branch here.
      *std::array{outside, inside}[is_inside] = first[lane];
      inside += is_inside;
      outside += 1 - is_inside;
    }
  };
  const Entity* first = entities.data();
  for (size_t part = entities.size() / kPartLaneCount; part > 0; --part, first += kPartLaneCount) {
    prefetch_entities(first, kPartLaneCount);
    copy_part(first, kPartLaneCount, [=](size_t lane) { return first + lane; });
  }
  if (const size_t count = entities.size() % kPartLaneCount; count > 0)
    copy_part(first, count, [=](size_t lane) { return first + std::min(lane, count - 1); });
  cursor.inside = inside;
  cursor.outside = outside;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(select_on_target);
HWY_EXPORT(filter_on_target);
HWY_EXPORT(split_on_target);
HWY_EXPORT(partition_on_target);

void PositionColumns::reserve_rows(size_t added_count) {
  const size_t capacity = row_count + added_count + kMaxLaneCount;
  for (std::vector<int32_t>* const column : {&x, &y, &z, &indices}) {
    if (column->size() < capacity) column->resize(capacity);
  }
}

void select_positions(std::span<const Entity> entities, size_t begin, size_t end, const SelectionRule& rule,
                      ClassPositions& selected, std::vector<uint32_t>& outlier_indices) {
  // Few entities are selected, so the columns grow by chunks.
  constexpr size_t kChunkSize = 1024;
  for (; begin < end; begin += kChunkSize) {
    for (PositionColumns& columns : selected) columns.reserve_rows(kChunkSize);
    HWY_DYNAMIC_DISPATCH(select_on_target)
    (entities, begin, std::min(begin + kChunkSize, end), rule, selected, outlier_indices);
  }
}

void filter_positions(const PositionColumns& input, std::span<const Box3> boxes, PositionColumns& output) {
  output.row_count = 0;
  if (boxes.empty()) return;
  output.reserve_rows(input.row_count);
  HWY_DYNAMIC_DISPATCH(filter_on_target)(input, boxes, output);
}

void split_positions(const PositionColumns& input, std::span<const Box3> boxes,
                     std::span<const Box3> inner_boxes, PositionSplit& output) {
  output.inner_indices = output.outer_indices = {};
  if (boxes.empty()) return;
  const size_t capacity = input.row_count + kMaxLaneCount;
  for (AlignedVector<int32_t>* const storage : {&output.inner_storage, &output.outer_storage}) {
    if (storage->size() < capacity) storage->resize(capacity);
  }
  HWY_DYNAMIC_DISPATCH(split_on_target)(input, boxes, inner_boxes, output);
}

void partition_entities(std::span<const Entity> entities, std::span<const Box3> pedestrian_boxes,
                        std::span<const Box3> traffic_boxes, PartitionCursor& cursor) {
  HWY_DYNAMIC_DISPATCH(partition_on_target)(entities, pedestrian_boxes, traffic_boxes, cursor);
}

}  // namespace throng
#endif
