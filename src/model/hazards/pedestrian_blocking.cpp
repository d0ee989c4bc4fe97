#include "model/hazards/pedestrian_blocking.h"

#include <bit>
#include <cmath>

#include "model/pedestrian/parameters.h"

namespace throng {
namespace {

static_assert(kMaxStepMm + kStepRoundingMm + kHazardMarginMm < HazardBlocking::kMaxNearDistanceMm);

int32_t extend_step(int32_t step_mm) {
  return step_mm == 0 ? 0 : step_mm + (step_mm > 0 ? kHazardMarginMm : -kHazardMarginMm);
}

bool is_step_blocked(const HazardBlocking& blocking, Tick tick, const Block& block, size_t simd_lane,
                     const Point2& step) {
  const uint32_t cell = block.agents[simd_lane]->location;
  const Point2 from = {block.x[simd_lane], block.y[simd_lane]};
  return blocking.is_step_blocked(cell, from, {from.x + step.x, from.y + step.y}, tick) ||
         blocking.is_step_blocked(cell, from, {from.x + extend_step(step.x), from.y + extend_step(step.y)},
                                  tick);
}

}  // namespace

LaneSet slide_along_hazards(const HazardBlocking& blocking, Tick tick, Block& block) {
  LaneSet near_lanes = 0;
  for (size_t simd_lane = 0; simd_lane < block.agent_count; ++simd_lane) {
    if (!blocking.is_near_reached_cell({block.x[simd_lane], block.y[simd_lane]}, tick)) continue;
    near_lanes |= LaneSet{1} << simd_lane;
    float& x = block.proposed_step_x[simd_lane];
    float& y = block.proposed_step_y[simd_lane];
    const auto round_away = [](float step_mm) {
      return static_cast<int32_t>(std::copysign(std::ceil(std::abs(step_mm)), step_mm));
    };
    const Point2 step = {round_away(x), round_away(y)};
    if (!is_step_blocked(blocking, tick, block, simd_lane, step)) continue;
    const bool is_x_free = !is_step_blocked(blocking, tick, block, simd_lane, {step.x, 0});
    const bool is_y_free = !is_step_blocked(blocking, tick, block, simd_lane, {0, step.y});
    // At a corner both are free, and the longer one remains.
    const bool keeps_x = is_x_free && (!is_y_free || std::abs(step.x) >= std::abs(step.y));
    if (!keeps_x) x = 0;
    if (keeps_x || !is_y_free) y = 0;
  }
  return near_lanes;
}

void stop_before_hazards(const HazardBlocking& blocking, Tick tick, LaneSet lanes, Block& block) {
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t simd_lane = std::countr_zero(lanes);
    if (!is_step_blocked(blocking, tick, block, simd_lane,
                         {block.step_x[simd_lane], block.step_y[simd_lane]}))
      continue;
    block.step_x[simd_lane] = block.step_y[simd_lane] = 0;
    block.advancing_lanes &= ~(LaneSet{1} << simd_lane);
  }
}

}  // namespace throng
