#pragma once

#include <cstdint>

namespace throng {

/// A vehicle below this speed is in a queue.
inline constexpr int32_t kQueueSpeedMmPerS = 2000;
/// What a standing vehicle adds to RoadSample::slowdown_sum.
inline constexpr uint32_t kSlowdownScale = 100;

/// The traffic in one direction of a road at one tick. The samples of disjoint sets of entities add up.
struct RoadSample {
  /// 2 * the index of the road, plus 1 against the direction of its line.
  uint32_t directed_road = 0;
  /// The driving vehicles whose centre is on the road.
  uint32_t vehicle_count = 0;
  /// Their speeds, in centimetres per second.
  uint32_t speed_sum = 0;
  /// Those below kQueueSpeedMmPerS.
  uint32_t queued_count = 0;
  /// For each, the share of kSlowdownScale by which it is below the speed limit.
  uint32_t slowdown_sum = 0;
  /// Vehicles with a route that wait for room on the road: overdue births, and parked ones.
  uint32_t waiting_count = 0;

  RoadSample& operator+=(const RoadSample& other) {
    vehicle_count += other.vehicle_count;
    speed_sum += other.speed_sum;
    queued_count += other.queued_count;
    slowdown_sum += other.slowdown_sum;
    waiting_count += other.waiting_count;
    return *this;
  }

  bool operator==(const RoadSample&) const = default;
};

}  // namespace throng
