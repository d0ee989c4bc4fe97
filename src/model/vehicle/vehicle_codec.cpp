#include "model/vehicle/vehicle_codec.h"

#include "base/error.h"
#include "world/entity_class.h"

namespace throng {
namespace {

/// Plan 0 is none, and 1 + i is turn i of the last lane. Plan kFirstArrivalPlan + 2 i is arrival i of the
/// destination on the last street, and the next plan is that of its fallback.
constexpr uint32_t kFirstArrivalPlan = 1 + kMaxMovementCount;
constexpr uint32_t kPlanCount = 1U << (32 - kLaneBitCount);
constexpr uint8_t kCommonFlagMask = (1U << kLinearEndShift) - 1;

/// The steps since the last tick before `tick` that Entity::progress refers to.
int32_t count_elapsed_ticks(Tick tick) {
  constexpr Tick kProgressPeriodTicks = 8 * kTicksPerDecision;
  return static_cast<int32_t>((tick + kProgressPeriodTicks - 1) % kProgressPeriodTicks) + 1;
}

/// The index in RoadNetwork::arrivals of the first arrival of `destination` on the street of `lane`.
uint32_t find_first_arrival(const RoadNetwork& network, uint32_t destination, uint32_t lane) {
  return network.find_arrivals(destination, network.lanes[lane].street).data() - network.arrivals.data();
}

int32_t divide_down(int32_t dividend, int32_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

/// One component of the velocity for `step_count` steps from `position_mm`, in which the centre moves from
/// `start_mm` to `end_mm`. It remains `velocity_mm` if it can, since each change costs storage.
int16_t choose_velocity_mm(int32_t velocity_mm, int32_t position_mm, int32_t start_mm, int32_t end_mm,
                           int32_t step_count) {
  if (std::abs(end_mm - start_mm - velocity_mm * step_count) > step_count)
    velocity_mm = divide_down(2 * (end_mm - start_mm) + step_count, 2 * step_count);
  const int32_t error_mm = position_mm + velocity_mm * step_count - end_mm;
  if (std::abs(error_mm) > kPositionToleranceMm) velocity_mm += error_mm > 0 ? -1 : 1;
  return static_cast<int16_t>(velocity_mm);
}

}  // namespace

SpawnState decode_spawn_state(const Entity& spawn_point) {
  SpawnState state;
  state.excluded_lanes = static_cast<uint16_t>(spawn_point.heading | spawn_point.stage << 8);
  uint64_t words = uint64_t{spawn_point.timer} << 32 | spawn_point.location;
  uint32_t lanes = spawn_point.speed;
  for (PendingBirth& birth : state.births) {
    birth = {static_cast<uint8_t>(words & 15), static_cast<uint8_t>(lanes & 15),
             static_cast<uint8_t>((words >> 4) & 15), static_cast<uint8_t>(words >> 8)};
    words >>= 16;
    lanes >>= 4;
  }
  return state;
}

void encode_spawn_state(const SpawnState& state, Entity& spawn_point) {
  uint64_t words = 0;
  uint32_t lanes = 0;
  for (const PendingBirth& birth : state.births | std::views::reverse) {
    words = words << 16 | uint64_t{birth.speed_share} << 8 | uint64_t{birth.delay_ticks} << 4 | birth.origin;
    lanes = lanes << 4 | birth.lane;
  }
  spawn_point.location = static_cast<uint32_t>(words);
  spawn_point.timer = static_cast<uint32_t>(words >> 32);
  spawn_point.speed = static_cast<uint16_t>(lanes);
  spawn_point.heading = static_cast<uint8_t>(state.excluded_lanes);
  spawn_point.stage = static_cast<uint8_t>(state.excluded_lanes >> 8);
}

VehicleCodec::VehicleCodec(const World& world)
    : network_(view_road_network(world.get_file())),
      first_cohort_(world.get_population().first_vehicle_cohort) {
  if (network_.lanes.size() > 1U << kLaneBitCount)
    throw InputError("the roads have {} lanes; the limit is {}", network_.lanes.size(), 1U << kLaneBitCount);
  for (uint32_t destination = 0; destination < network_.destinations.size(); ++destination) {
    for (const Arrival& arrival : network_.get_arrivals(destination)) {
      constexpr size_t kMaxCount = (kPlanCount - kFirstArrivalPlan) / 2;
      if (const size_t count = network_.find_arrivals(destination, arrival.street).size(); count > kMaxCount)
        throw InputError("a street enters exits at {} points; the limit is {}", count, kMaxCount);
    }
  }
}

uint32_t VehicleCodec::encode_plan(const Vehicle& vehicle) const {
  if (vehicle.planned_turn != kNoIndex)
    return 1 + vehicle.planned_turn -
           network_.lanes[network_.turns[vehicle.planned_turn].from_lane].turns.first;
  if (vehicle.planned_arrival == kNoIndex) return 0;
  const Destination& destination = network_.destinations[vehicle.destination];
  const bool is_fallback = !destination.arrivals.contains(vehicle.planned_arrival);
  const uint32_t first =
      find_first_arrival(network_, is_fallback ? destination.fallback : vehicle.destination,
                         get_last_lane(network_, vehicle).lane);
  return kFirstArrivalPlan + 2 * (vehicle.planned_arrival - first) + (is_fallback ? 1 : 0);
}

void VehicleCodec::decode_plan(uint32_t plan, Vehicle& vehicle) const {
  if (plan == 0) return;
  const uint32_t lane = get_last_lane(network_, vehicle).lane;
  if (plan < kFirstArrivalPlan) {
    vehicle.planned_turn = network_.lanes[lane].turns.first + plan - 1;
    return;
  }
  const uint32_t code = plan - kFirstArrivalPlan;
  const uint32_t destination =
      code % 2 == 0 ? vehicle.destination : network_.destinations[vehicle.destination].fallback;
  vehicle.planned_arrival = find_first_arrival(network_, destination, lane) + code / 2;
}

Vehicle VehicleCodec::decode_vehicle(const Entity& entity, Tick tick) const {
  Vehicle vehicle = decode_path(entity, tick);
  decode_plan(entity.location >> kLaneBitCount, vehicle);
  return vehicle;
}

Vehicle VehicleCodec::decode_path(const Entity& entity, Tick tick) const {
  const VehicleFlow& flow = get_flow(entity.cohort);
  Vehicle vehicle = {.id = entity.id,
                     .lane = get_vehicle_lane(entity),
                     .offset_mm = static_cast<int32_t>(entity.progress),
                     .length_mm = flow.vehicle_length_mm,
                     .step_mm = entity.speed / kTicksPerDecision,
                     .destination = flow.destination,
                     .stop_second = static_cast<uint16_t>((entity.timer >> 16) % kStopPeriodSeconds),
                     .cohort = entity.cohort,
                     .stage = static_cast<VehicleStage>(entity.stage),
                     .stall = entity.stall,
                     .detour = entity.heading,
                     .restriction = static_cast<uint8_t>((entity.timer >> 16) / kStopPeriodSeconds),
                     .flags = entity.flags};
  if (!vehicle.is_driving()) {
    vehicle.delay_ticks = static_cast<uint8_t>(entity.timer);
    return vehicle;
  }
  vehicle.flags &= kCommonFlagMask;
  vehicle.grants = Grants(static_cast<uint16_t>(entity.timer));
  vehicle.offset_mm += vehicle.step_mm * count_elapsed_ticks(tick);
  while (!vehicle.grants.is_empty()) {
    const Lane& lane = network_.lanes[vehicle.lane];
    if (vehicle.offset_mm <= lane.length_mm) break;
    const Turn& turn = network_.turns[lane.turns.first + vehicle.grants.get_first()];
    if (vehicle.offset_mm < lane.length_mm + turn.length_mm) break;
    complete_turn(network_, turn, vehicle);
  }
  return vehicle;
}

const Arrival* VehicleCodec::advance_entity(Tick tick, Entity& entity) const {
  Vehicle vehicle = decode_path(entity, tick);
  if (const uint32_t plan = entity.location >> kLaneBitCount; plan >= kFirstArrivalPlan)
    decode_plan(plan, vehicle);
  if (const Arrival* arrival = move_vehicle(network_, vehicle)) return arrival;
  encode_motion(vehicle, tick + 1, entity);
  return nullptr;
}

void VehicleCodec::encode_vehicle(const Vehicle& vehicle, Tick tick, Entity& entity) const {
  const int32_t travel_mm = vehicle.is_driving() ? vehicle.step_mm * count_elapsed_ticks(tick) : 0;
  entity = {.id = vehicle.id,
            .position = entity.position,
            .vx = entity.vx,
            .vy = entity.vy,
            .location = vehicle.lane | encode_plan(vehicle) << kLaneBitCount,
            .progress = static_cast<uint32_t>(vehicle.offset_mm - travel_mm),
            .timer = (vehicle.restriction * kStopPeriodSeconds + vehicle.stop_second % kStopPeriodSeconds)
                         << 16 |
                     vehicle.grants.get_bits() | vehicle.delay_ticks,
            .speed = static_cast<uint16_t>(vehicle.step_mm * kTicksPerDecision),
            .cohort = vehicle.cohort,
            .heading = vehicle.detour,
            .stall = vehicle.stall,
            .stage = static_cast<uint8_t>(vehicle.stage),
            .flags = vehicle.flags};
  if (vehicle.is_driving()) return encode_motion(vehicle, tick, entity);
  entity.position = compute_parked_position(vehicle);
  entity.vx = entity.vy = 0;
}

void VehicleCodec::encode_motion(const Vehicle& vehicle, Tick tick, Entity& entity) const {
  const int32_t step_mm = vehicle.step_mm;
  const PathPoint center = find_path_point(network_, vehicle, vehicle.length_mm / 2);
  const LaneSegment& segment = *center.segment;
  const bool was_on_segment = center.offset_mm - step_mm >= segment.offset_mm;
  const Point3 start =
      was_on_segment ? segment.compute_point(center.offset_mm - step_mm)
                     : find_path_point(network_, vehicle, vehicle.length_mm / 2 - step_mm).compute_position();
  // The further steps of this second in which it stays on the segment and does not arrive.
  const int32_t remaining_count = count_remaining_ticks(tick);
  int32_t linear_count = was_on_segment ? remaining_count : 0;
  const int32_t linear_mm = std::min(segment.get_end_offset_mm() - center.offset_mm,
                                     measure_arrival_distance_mm(network_, vehicle)) -
                            1;
  if (linear_count * step_mm > std::max(linear_mm, 0)) linear_count = std::max(linear_mm, 0) / step_mm;
  // After a lane change or a birth, the velocity is along the path too.
  Point3& position = entity.position;
  if (std::max(std::abs(position.x - start.x), std::abs(position.y - start.y)) > kPositionToleranceMm)
    position = start;
  if (step_mm == 0) {
    entity.vx = entity.vy = 0;
  } else {
    const Point3 end = segment.compute_point(center.offset_mm + linear_count * step_mm);
    entity.vx = choose_velocity_mm(entity.vx, position.x, start.x, end.x, linear_count + 1);
    entity.vy = choose_velocity_mm(entity.vy, position.y, start.y, end.y, linear_count + 1);
  }
  position = {position.x + entity.vx, position.y + entity.vy, segment.start.z};
  // An end that has passed stays while each step needs the path, since each change costs storage.
  if (linear_count == 0 && !is_decision_tick(tick - 1) && entity.flags > kCommonFlagMask) return;
  const int32_t linear_end =
      linear_count == remaining_count ? 0 : kTicksPerDecision - remaining_count + linear_count;
  entity.flags = (entity.flags & kCommonFlagMask) | linear_end << kLinearEndShift;
}

Point3 VehicleCodec::compute_parked_position(const Vehicle& vehicle) const {
  Vehicle at_kerb = vehicle;
  at_kerb.lane = network_.get_street(vehicle.lane).lanes.first;
  const PathPoint point = find_path_point(network_, at_kerb, vehicle.length_mm / 2);
  const int32_t left_mm = network_.header.is_left_hand != 0 ? kParkingShiftMm : -kParkingShiftMm;
  const FloatVector shift_mm = convert_from_lane(*point.segment, {0, static_cast<float>(left_mm)});
  const Point3 position = point.compute_position();
  return {position.x + round_to_integer(shift_mm.x), position.y + round_to_integer(shift_mm.y), position.z};
}

Vehicle VehicleCodec::make_birth(const Entity& spawn_point, const PendingBirth& birth) const {
  const VehicleFlow& flow = get_flow(spawn_point.cohort);
  const VehicleOrigin& origin = network_.get_origins(flow)[birth.origin];
  const Street& street = network_.streets[origin.street];
  return {.id = spawn_point.id,
          .lane = street.lanes.first + birth.lane,
          .offset_mm = origin.offset_mm,
          .length_mm = flow.vehicle_length_mm,
          .step_mm = street.max_step_mm * birth.speed_share / PendingBirth::kFullSpeedShare,
          .destination = flow.destination,
          .cohort = spawn_point.cohort,
          .stage = birth.delay_ticks == PendingBirth::kWaitingDelay ? VehicleStage::kWaitingBirth
                                                                    : VehicleStage::kPendingBirth,
          .stall = spawn_point.stall};
}

void VehicleCodec::append_vehicles(const Entity& entity, Tick tick, std::vector<Vehicle>& vehicles) const {
  if (entity.is_agent()) {
    vehicles.push_back(decode_vehicle(entity, tick));
  } else if (get_entity_class(entity) == EntityClass::kVehicleSpawnPoint) {
    for (const PendingBirth& birth : decode_spawn_state(entity).births) {
      if (birth.delay_ticks != 0) vehicles.push_back(make_birth(entity, birth));
    }
  }
}

}  // namespace throng
