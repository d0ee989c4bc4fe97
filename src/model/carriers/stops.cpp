#include "model/carriers/stops.h"

#include "model/pedestrian/pedestrian.h"
#include "model/vehicle/vehicle_codec.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// The carrier that has stood at `stop` for the longest time, if it starts to load; otherwise kNoIndex. The
/// dwell of a cabin starts with its first boarding.
EntityId choose_carrier(const CarrierCall& call, uint32_t stop, const StopState& state) {
  const CarrierService& service = call.carriers.get_stop_service(stop);
  const auto carriers = call.index.find_standing_carriers(stop);
  const bool is_needed = service.is_lift()
                             ? !call.index.find_applicants(stop).empty() && state.pause_seconds == 0
                             : call.demand.contains(stop);
  if (carriers.empty() || !is_needed || call.is_closed(service)) return kNoIndex;
  return std::ranges::max(carriers, {},
                          [&](const CarrierIndex::Entry& carrier) {
                            return count_parked_seconds(*carrier.entity, call.tick);
                          })
      .entity->id;
}

/// The nearest applicant, or kNoIndex.
EntityId choose_applicant(const CarrierCall& call, uint32_t stop, const Point2& position) {
  const auto applicants = call.index.find_applicants(stop);
  if (applicants.empty()) return kNoIndex;
  return std::ranges::min(applicants, {},
                          [&](const CarrierIndex::Entry& applicant) {
                            return compute_squared_distance(position, get_plane_position(*applicant.entity));
                          })
      .entity->id;
}

}  // namespace

bool is_loading_over(const CarrierCall& call, uint32_t stop, const StopState& state) {
  const CarrierService& service = call.carriers.get_stop_service(stop);
  if (call.tick >= state.departure_tick || call.is_closed(service)) return true;
  const uint32_t load = call.count_riders(state.carrier_id);
  return !service.is_lift() && (load >= service.capacity || (load == 0 && !call.demand.contains(stop)));
}

void decide_stop(const CarrierCall& call, Entity& entity) {
  const uint32_t stop = entity.id - kFirstStopId;
  const CarrierService& service = call.carriers.get_stop_service(stop);
  StopState state = decode_stop(entity);
  state.invited_id = kNoIndex;
  if (state.pause_seconds > 0) --state.pause_seconds;
  if (state.carrier_id == kNoIndex) {
    state.carrier_id = choose_carrier(call, stop, state);
    if (state.carrier_id != kNoIndex)
      state.departure_tick = call.tick + service.dwell_seconds * kTicksPerSecond;
  } else if (is_loading_over(call, stop, state)) {
    state.carrier_id = kNoIndex;
  }
  if (state.carrier_id != kNoIndex && state.pause_seconds == 0 &&
      call.count_riders(state.carrier_id) < service.capacity) {
    state.invited_id = choose_applicant(call, stop, get_plane_position(entity));
    if (state.invited_id != kNoIndex) state.pause_seconds = static_cast<uint16_t>(service.boarding_seconds);
  }
  encode_stop(state, entity);
}

}  // namespace throng
