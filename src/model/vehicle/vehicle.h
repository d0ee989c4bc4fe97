#pragma once

#include <bit>
#include <cstdint>
#include <limits>

#include "spatial/plane.h"
#include "world/driving_parameters.h"
#include "world/entity_class.h"
#include "world/random.h"
#include "world/road_network.h"

// The decoded state of a vehicle (docs/vehicles.md). vehicle_codec.h converts it from and to an Entity.

namespace throng {

/// Entity::stage of a vehicle has one of the first three values.
enum class VehicleStage : uint8_t {
  kDriving = 0,
  /// It is on no lane, and has no body.
  kParked = Entity::kParkedStage,
  /// A birth or a re-entry that was decided, and appears within the second at `offset_mm` with `step_mm`.
  kPendingBirth,
  /// The next vehicle of a spawn point, which pedestrians keep from appearing at `offset_mm`.
  kWaitingBirth,
};

/// A parked vehicle was born without a route, and has not driven yet. It can start at any origin of its flow.
inline constexpr uint8_t kAtOriginFlag = 0x10;

inline constexpr RandomPurpose kAccelerationPurpose = offset_purpose(RandomPurpose::kVehicleRules, 0);
inline constexpr RandomPurpose kLaneChangePurpose = offset_purpose(RandomPurpose::kVehicleRules, 1);
inline constexpr RandomPurpose kBirthOrderPurpose = offset_purpose(RandomPurpose::kVehicleRules, 2);
inline constexpr RandomPurpose kEvasionPurpose = offset_purpose(RandomPurpose::kVehicleRules, 3);
inline constexpr RandomPurpose kDriverPurpose = offset_purpose(RandomPurpose::kVehicleRules, 4);

/// Exceeds every distance and step, and can be added to one without overflow.
inline constexpr int32_t kUnlimitedMm = std::numeric_limits<int32_t>::max() / 2;

/// These read pedestrians beyond kInteractionRangeMm. A signal reads none.
inline bool is_vehicle_or_its_spawn_point(const Entity& entity) {
  return entity.get_kind() == EntityKind::kVehicle ||
         (entity.get_kind() == EntityKind::kVehicleSpawnPoint &&
          get_entity_class(entity) == EntityClass::kVehicleSpawnPoint);
}

/// The turns that a vehicle may take, nearest first. Each is an index in Lane::turns of the lane before it.
class Grants {
 public:
  static constexpr uint32_t kMaxCount = 4;

  Grants() = default;
  explicit Grants(uint16_t bits) : bits_(bits) {}

  uint16_t get_bits() const { return bits_; }
  bool is_empty() const { return bits_ == 0; }
  uint32_t get_count() const { return (std::bit_width(bits_) + kBitCount - 1) / kBitCount; }
  uint32_t get_first() const { return (bits_ & kMaxMovementCount) - 1; }

  void remove_first() { bits_ >>= kBitCount; }
  /// There are fewer than kMaxCount.
  void append_turn(uint32_t index) { bits_ |= (index + 1) << (kBitCount * get_count()); }
  void keep_first(uint32_t count) { bits_ &= (1U << (kBitCount * count)) - 1; }

 private:
  static constexpr uint32_t kBitCount = std::bit_width(kMaxMovementCount);

  uint16_t bits_ = 0;
};

inline constexpr uint32_t kStopPeriodSeconds = 1 << 12;

struct Vehicle {
  /// For the birth of a spawn point: the spawn point's.
  EntityId id = 0;
  /// The lane that the rear is on or, in a junction, has left.
  uint32_t lane = 0;
  /// The offset of the rear. It continues along the first granted turn.
  int32_t offset_mm = 0;
  int32_t length_mm = 2 * kVehicleHalfLengthMm;
  /// The speed, per tick. It never rises between decisions.
  int32_t step_mm = 0;
  /// VehicleFlow::destination.
  uint32_t destination = 0;
  /// The turn that it intends to take from the last lane of its path, or kNoIndex.
  uint32_t planned_turn = kNoIndex;
  /// The index in RoadNetwork::arrivals at which it intends to leave on that lane, or kNoIndex.
  uint32_t planned_arrival = kNoIndex;
  /// Its index among the owned entities, or kNoIndex.
  uint32_t owned_index = kNoIndex;
  Grants grants;
  /// The second in which it last stopped or parked. Only its remainder by kStopPeriodSeconds counts.
  uint16_t stop_second = 0;
  uint16_t cohort = 0;
  VehicleStage stage = VehicleStage::kDriving;
  /// For a re-entry in kPendingBirth: it is driving this many ticks after the decision tick.
  uint8_t delay_ticks = 0;
  /// How long pedestrians have held it up (crossing.h).
  uint8_t stall = 0;
  /// The used allowance for detours (vehicle_router.h).
  uint8_t detour = 0;
  /// 0 if its route node is the street of `lane`; otherwise 1 plus an index in Street::restricted_nodes.
  uint8_t restriction = 0;
  /// Entity::flags.
  uint8_t flags = static_cast<uint8_t>(EntityKind::kVehicle) | Entity::kWideFlag;

  bool is_driving() const { return stage == VehicleStage::kDriving; }
  bool is_parked() const { return stage == VehicleStage::kParked; }
  /// Whether it is about to appear on its lane, and has no body yet.
  bool is_birth() const { return stage >= VehicleStage::kPendingBirth; }
  bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
  void set_flag(uint8_t flag, bool value) { flags = value ? flags | flag : flags & ~flag; }
  int32_t get_front_mm() const { return offset_mm + length_mm; }

  /// Zero while it moves.
  int32_t count_standing_seconds(uint32_t second) const {
    return step_mm != 0 ? 0 : static_cast<int32_t>((second - stop_second) % kStopPeriodSeconds);
  }
};

/// One lane of a vehicle's path: its own lane, and those that its grants lead to.
struct PathLane {
  uint32_t lane = 0;
  /// The offset of the rear; negative on a lane that it has not reached.
  int32_t offset_mm = 0;
  /// The granted turn from `lane`; kNoIndex for the last lane.
  uint32_t turn = kNoIndex;
};

/// Calls `visit(PathLane)` for each lane of the path, and returns the last.
template <typename Visitor>
PathLane visit_path(const RoadNetwork& network, const Vehicle& vehicle, Visitor&& visit) {
  PathLane part = {vehicle.lane, vehicle.offset_mm};
  for (Grants grants = vehicle.grants; !grants.is_empty(); grants.remove_first()) {
    const Lane& lane = network.lanes[part.lane];
    part.turn = lane.turns.first + grants.get_first();
    visit(part);
    const Turn& turn = network.turns[part.turn];
    part = {turn.to_lane, part.offset_mm - lane.length_mm - turn.length_mm};
  }
  visit(part);
  return part;
}

inline PathLane get_last_lane(const RoadNetwork& network, const Vehicle& vehicle) {
  return visit_path(network, vehicle, [](const PathLane&) {});
}

/// The route node of `vehicle` where its path last passes `street`; `street` if it does not.
uint32_t find_route_node(const RoadNetwork& network, const Vehicle& vehicle, uint32_t street);

/// Moves the rear of `vehicle` to the lane after `turn`, its first grant, and removes that grant.
void complete_turn(const RoadNetwork& network, const Turn& turn, Vehicle& vehicle);

/// From the front to the planned arrival; kUnlimitedMm without one.
inline int32_t measure_arrival_distance_mm(const RoadNetwork& network, const Vehicle& vehicle) {
  if (vehicle.planned_arrival == kNoIndex) return kUnlimitedMm;
  return network.arrivals[vehicle.planned_arrival].offset_mm - get_last_lane(network, vehicle).offset_mm -
         vehicle.length_mm;
}

/// Moves the driving `vehicle` by its step. Returns the arrival that it reaches, or null.
inline const Arrival* move_vehicle(const RoadNetwork& network, Vehicle& vehicle) {
  vehicle.offset_mm += vehicle.step_mm;
  return measure_arrival_distance_mm(network, vehicle) > 0 ? nullptr
                                                           : &network.arrivals[vehicle.planned_arrival];
}

/// A point of a path: `offset_mm` is along the lane or the turn of `segment`.
struct PathPoint {
  const LaneSegment* segment = nullptr;
  int32_t offset_mm = 0;

  Point3 compute_position() const { return segment->compute_point(offset_mm); }
};

/// The point of the path that is `distance_mm` ahead of the rear; extrapolated beyond the path's ends.
PathPoint find_path_point(const RoadNetwork& network, const Vehicle& vehicle, int32_t distance_mm);

/// Converts from components ahead of and to the left of `segment`, and back.
inline FloatVector convert_from_lane(const LaneSegment& segment, FloatVector vector) {
  return {vector.x * segment.direction_x - vector.y * segment.direction_y,
          vector.x * segment.direction_y + vector.y * segment.direction_x};
}

inline FloatVector convert_to_lane(const LaneSegment& segment, FloatVector vector) {
  return {vector.x * segment.direction_x + vector.y * segment.direction_y,
          vector.y * segment.direction_x - vector.x * segment.direction_y};
}

}  // namespace throng
