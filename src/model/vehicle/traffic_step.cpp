#include "model/vehicle/traffic_step.h"

#include "model/vehicle/lane_changes.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_advance.h"
#include "model/vehicle/vehicle_births.h"
#include "model/vehicle/vehicle_driving.h"
#include "model/vehicle/vehicle_parking.h"

namespace throng {
namespace {

/// Advances `vehicle`, which is owned[index] after any decision, and stores or removes it.
void finish_vehicle_step(const StepCall& call, const RoadConditions& conditions, uint32_t index,
                         Vehicle& vehicle) {
  if (const Arrival* arrival = advance_vehicle(conditions, vehicle)) {
    if (arrival->exit != kNoIndex) call.output.tally.exit_counts.add_count(arrival->exit);
    call.remove_entity(index);
    return;
  }
  conditions.codec.encode_vehicle(vehicle, call.tick + 1, call.output.next[index]);
  call.tally_remaining_entity(call.output.next[index]);
}

/// The step of an owned vehicle between decisions.
void continue_vehicle(const StepCall& call, const RoadConditions& conditions, bool has_closure_change,
                      uint32_t index) {
  const Entity& entity = call.owned[index];
  const bool is_uniform =
      (entity.flags & kStraightFlag) != 0 ||
      (entity.speed == 0 && entity.stage != static_cast<uint8_t>(VehicleStage::kPendingBirth));
  if (!is_uniform || has_closure_change) {
    Vehicle vehicle = conditions.codec.decode_vehicle(entity, call.tick);
    // A closure that does not affect it must not even change the rounding of its position.
    if ((has_closure_change && react_to_closures(conditions, vehicle)) || !is_uniform) {
      finish_vehicle_step(call, conditions, index, vehicle);
      return;
    }
  }
  Entity& next = call.output.next[index];
  next.position.x += entity.vx;
  next.position.y += entity.vy;
  call.tally_remaining_entity(next);
}

void finish_spawn_point_step(const StepCall& call, const RoadConditions& conditions, uint32_t index) {
  Entity& spawn_point = call.output.next[index];
  advance_spawn_point(conditions, spawn_point, call.output.births);
  if (spawn_point.progress == conditions.population.cohorts[spawn_point.cohort].count) {
    call.remove_entity(index);
  } else {
    call.tally_remaining_entity(spawn_point);
  }
}

}  // namespace

void TrafficStep::step_traffic(const StepCall& call, const VehicleRules::Tables& tables,
                               const VehicleRoutes& routes) {
  const RoadConditions conditions(tables, routes, call.tick);
  if (!is_decision_tick(call.tick)) {
    const bool has_closure_change = conditions.routes.has_closure_change();
    call.visit_owned(EntityClass::kVehicle,
                     [&](uint32_t index) { continue_vehicle(call, conditions, has_closure_change, index); });
  } else if (load_entities(call, tables.codec)) {
    lanes_.load_vehicles(tables.network, vehicles_);
    sensor_.load_pedestrians(tables.crossings, call.tick, pedestrians_);
    const Traffic traffic = {conditions, vehicles_, lanes_, sensor_};
    limits_.assign(vehicles_.size(), {});
    follow_leaders(traffic, limits_);
    if (is_congestion_sample_due(call.tick)) sample_congestion(call, traffic);
    decide_all(call, traffic);
  }
  call.visit_owned(EntityClass::kVehicleSpawnPoint,
                   [&](uint32_t index) { finish_spawn_point_step(call, conditions, index); });
}

bool TrafficStep::load_entities(const StepCall& call, const VehicleCodec& codec) {
  vehicles_.clear();
  spawn_points_.clear();
  signals_.clear();
  pedestrians_.clear();
  bool has_owned_traffic = false;
  for (const uint32_t index : call.workspace.wide_indices) {
    const bool is_owned = index < call.owned.size();
    if (!is_owned && !has_owned_traffic) break;
    const Entity& entity = is_owned ? call.owned[index] : call.halo[index - call.owned.size()];
    const uint32_t owned_index = is_owned ? index : kNoIndex;
    const EntityClass entity_class = get_entity_class(entity);
    if (entity_class == EntityClass::kVehicle) {
      vehicles_.push_back(codec.decode_vehicle(entity, call.tick));
      vehicles_.back().owned_index = owned_index;
    } else if (entity_class == EntityClass::kVehicleSpawnPoint) {
      spawn_points_.push_back(&entity);
    } else if (entity_class == EntityClass::kSignal) {
      signals_.push_back({get_signal_junction(entity), decode_signal(entity), owned_index});
    } else {
      if (entity_class == EntityClass::kPedestrian) pedestrians_.push_back(&entity);
      continue;
    }
    has_owned_traffic = true;
  }
  return has_owned_traffic;
}

void TrafficStep::decide_all(const StepCall& call, const Traffic& traffic) {
  junctions_.decide_grants(traffic, signals_, limits_);
  insertions_.clear();
  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.is_driving()) {
      open_lane_gap(traffic, vehicle, limits_);
    } else {
      add_reentry(traffic, vehicle, insertions_);
    }
  }
  for (const Entity* spawn_point : spawn_points_) add_birth_insertions(traffic, *spawn_point, insertions_);
  insertions_.sort_insertions();

  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.owned_index == kNoIndex) break;
    const DrivingLimits& limits = limits_[traffic.get_index(vehicle)];
    if (vehicle.is_driving() && can_skip_decision(traffic, vehicle, limits)) {
      call.tally_remaining_entity(call.owned[vehicle.owned_index]);
      continue;
    }
    Vehicle next = vehicle;
    if (vehicle.is_driving()) {
      decide_driving_vehicle(traffic, insertions_, limits, next);
    } else {
      decide_parked_vehicle(traffic, insertions_, next);
    }
    finish_vehicle_step(call, traffic, vehicle.owned_index, next);
  }
  for (const SignalEntity& signal : signals_) {
    if (signal.owned_index != kNoIndex) encode_signal(signal.state, call.output.next[signal.owned_index]);
  }
  call.visit_owned(EntityClass::kVehicleSpawnPoint, [&](uint32_t index) {
    decide_births(traffic, insertions_, call.output.next[index], call.output.births);
  });
}

void TrafficStep::sample_congestion(const StepCall& call, const Traffic& traffic) const {
  sample_blocked_lanes(traffic, limits_, call.output.congestion_sums);
  if (!is_queue_sample_due(traffic.network, call.tick)) return;
  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.owned_index != kNoIndex && vehicle.is_driving())
      add_queue_term(traffic.network, vehicle, call.output.congestion_sums);
  }
  call.visit_owned(EntityClass::kVehicleSpawnPoint, [&](uint32_t index) {
    sample_birth_queue(traffic, call.owned[index], call.output.congestion_sums);
  });
}

}  // namespace throng
