#include "model/carriers/cabins.h"

#include "model/carriers/stops.h"

namespace throng {
namespace {

/// A cabin with passengers leaves also when its lift is closed, so that nobody stays in it.
bool is_leaving_landing(const CarrierCall& call, const CarrierService& lift, const Entity& cabin) {
  const Entity* stop = call.index.find_stop(lift.first_stop);
  return stop != nullptr && call.count_riders(cabin.id) > 0 &&
         is_loading_over(call, lift.first_stop, decode_stop(*stop));
}

Point3 compute_cabin_position(const Point3& from_door, const CarrierService& lift, uint32_t seconds) {
  const auto interpolate = [&](int32_t Point3::* axis) {
    const int64_t distance_mm = lift.to_door.*axis - from_door.*axis;
    return from_door.*axis + static_cast<int32_t>(distance_mm * seconds / lift.travel_seconds);
  };
  return {interpolate(&Point3::x), interpolate(&Point3::y), interpolate(&Point3::z)};
}

}  // namespace

void decide_cabin(const CarrierCall& call, Entity& cabin) {
  const CarrierService& lift = call.carriers.find_carrier_service(cabin.id);
  auto stage = static_cast<CabinStage>(cabin.stage);
  if (stage == CabinStage::kAtFrom && is_leaving_landing(call, lift, cabin)) {
    call.tally_departure(lift, cabin.id);
    stage = CabinStage::kCarrying;
  } else if (stage == CabinStage::kAtTo && call.tick >= cabin.timer && call.count_riders(cabin.id) == 0) {
    stage = CabinStage::kReturning;
  }
  if (stage == CabinStage::kCarrying && ++cabin.progress == lift.travel_seconds) {
    stage = CabinStage::kAtTo;
    cabin.timer = call.tick + (1 + lift.dwell_seconds) * kTicksPerSecond;
  } else if (stage == CabinStage::kReturning && --cabin.progress == 0) {
    stage = CabinStage::kAtFrom;
  }
  cabin.stage = static_cast<uint8_t>(stage);
  cabin.position =
      compute_cabin_position(call.carriers.stops[lift.first_stop].position, lift, cabin.progress);
}

}  // namespace throng
