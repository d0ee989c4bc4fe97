#pragma once

#include <cstdint>
#include <span>

#include "model/vehicle/lane_index.h"
#include "model/vehicle/pedestrian_sensor.h"
#include "model/vehicle/route_choice.h"
#include "model/vehicle/vehicle_codec.h"
#include "model/vehicle/vehicle_tables.h"

namespace throng {

/// What every step of a vehicle may read. It contains no other entity.
struct RoadConditions {
  RoadConditions(const VehicleRules::Tables& tables, const VehicleRoutes& vehicle_routes, Tick step_tick)
      : network(vehicle_routes.get_router().get_network()),
        population(tables.population),
        codec(tables.codec),
        routes(vehicle_routes, step_tick),
        seed(tables.seed),
        tick(step_tick) {}

  uint32_t get_second() const { return tick / kTicksPerDecision; }

  uint64_t draw_bits(EntityId id, RandomPurpose purpose) const {
    return draw_random_bits(seed, id, purpose, tick);
  }

  /// The distance from the stop line of `street` at which a vehicle at `step_mm` requests a grant; -1 if
  /// there is no junction.
  int32_t compute_request_mm(const Street& street, int32_t step_mm) const {
    if (street.end_junction == kNoIndex) return -1;
    const Junction& junction = network.junctions[street.end_junction];
    // Before a small ring, it requests a little earlier, so that a second vehicle can follow into the same
    // gap.
    const int32_t margin_mm = junction.ring != street.ring ? kDecisionAccelerationMm / 2 : 0;
    return compute_request_distance_mm(junction.control, street.max_step_mm, step_mm + margin_mm);
  }

  const RoadNetwork& network;
  const Population& population;
  const VehicleCodec& codec;
  RouteChooser routes;
  uint64_t seed;
  Tick tick;
};

/// The committed state that a decision reads.
struct Traffic : RoadConditions {
  size_t get_index(const Vehicle& vehicle) const { return &vehicle - vehicles.data(); }

  /// Whether `head` plans a turn, and is near enough to request it.
  bool is_requesting(const LaneEntry& head) const {
    const Street& street = network.get_street(head.lane);
    return head.vehicle->planned_turn != kNoIndex &&
           (street.length_mm - head.front_mm <= compute_request_mm(street, head.step_mm) ||
            is_requesting_early(head));
  }

  /// Whether `head` has a grant to enter its lane, and requests a turn with Turn::is_requested_early.
  bool is_requesting_early(const LaneEntry& head) const {
    const uint32_t turn = head.vehicle->planned_turn;
    return head.path_index > 0 && turn != kNoIndex && network.turns[turn].is_requested_early != 0 &&
           is_in_junction_range(head);
  }

  /// Whether every reader of the junction after the lane of `entry` may read it, whatever its speed.
  bool is_in_junction_range(const LaneEntry& entry) const {
    const Street& street = network.get_street(entry.lane);
    return street.length_mm - entry.front_mm <=
           compute_detection_distance_mm(network.junctions[street.end_junction].control, street.max_step_mm,
                                         street.max_step_mm);
  }

  /// The owned ones and those of the halo, without births.
  std::span<const Vehicle> vehicles;
  const LaneIndex& lanes;
  PedestrianSensor& sensor;
};

/// What other vehicles and a junction allow one vehicle in a decision.
struct DrivingLimits {
  int32_t max_step_mm = kUnlimitedMm;
  /// A new grant from the last lane of its path, or kNoIndex.
  uint32_t granted_turn = kNoIndex;
  /// It loses the grants after this many, because a vehicle ahead of it has lost one.
  uint8_t max_grant_count = Grants::kMaxCount;
  /// A lane on which it stands right behind a standing vehicle, or kNoIndex.
  uint32_t blocking_lane = kNoIndex;

  void limit_step(int32_t step_mm) { max_step_mm = std::min(max_step_mm, step_mm); }
};

}  // namespace throng
