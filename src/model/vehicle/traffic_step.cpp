#include "model/vehicle/traffic_step.h"

#include "model/vehicle/lane_changes.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_advance.h"
#include "model/vehicle/vehicle_births.h"
#include "model/vehicle/vehicle_driving.h"
#include "model/vehicle/vehicle_parking.h"

namespace throng {
namespace {

/// Removes owned[index] if it has reached an `arrival`, and otherwise tallies it.
void tally_vehicle(const StepCall& call, uint32_t index, const Arrival* arrival) {
  if (arrival == nullptr) return call.tally_remaining_entity(call.output.next[index]);
  if (arrival->exit != kNoIndex) call.output.tally.exit_counts.add_count(arrival->exit);
  call.remove_entity(index);
}

/// Advances `vehicle`, which is owned[index] after any decision, and stores or removes it.
void finish_vehicle_step(const StepCall& call, const RoadConditions& conditions, uint32_t index,
                         Vehicle& vehicle) {
  const Arrival* arrival = advance_vehicle(conditions, vehicle);
  if (arrival == nullptr) conditions.codec.encode_vehicle(vehicle, call.tick + 1, call.output.next[index]);
  tally_vehicle(call, index, arrival);
}

/// Steps owned[index] between decisions if it is not linear or the closures change. Returns false if its step
/// is linear after all.
bool try_nonlinear_step(const StepCall& call, const RoadConditions& conditions, uint32_t index) {
  const Entity& entity = call.owned[index];
  const bool is_linear = is_step_linear(entity, call.tick);
  if (conditions.routes.has_closure_change() || entity.is_parked()) {
    Vehicle vehicle = conditions.codec.decode_vehicle(entity, call.tick);
    // A closure that does not affect it must not even change the rounding of its position.
    if ((conditions.routes.has_closure_change() && react_to_closures(conditions, vehicle)) ||
        vehicle.is_birth()) {
      finish_vehicle_step(call, conditions, index, vehicle);
      return true;
    }
  }
  if (!is_linear)
    tally_vehicle(call, index, conditions.codec.advance_entity(call.tick, call.output.next[index]));
  return !is_linear;
}

void step_linearly(const StepCall& call, uint32_t index) {
  Entity& entity = call.output.next[index];
  entity.position.x += entity.vx;
  entity.position.y += entity.vy;
  call.tally_remaining_entity(entity);
}

/// The first, the middle and the last, which are all cache lines of a short array.
template <typename T>
[[gnu::always_inline]] inline void prefetch_elements(std::span<const T> elements) {
  if (elements.empty()) return;
  __builtin_prefetch(&elements.front());
  __builtin_prefetch(&elements[elements.size() / 2]);
  __builtin_prefetch(&elements.back());
}

[[gnu::always_inline]] inline void prefetch_path(const RoadNetwork& network, uint32_t lane_index) {
  const Lane& lane = network.lanes[lane_index];
  __builtin_prefetch(&network.streets[lane.street]);
  prefetch_elements(network.get_path(lane));
  prefetch_elements(lane.turns.select_from(network.turns));
}

[[gnu::always_inline]] inline void prefetch_granted_turn(const RoadNetwork& network, const Entity& vehicle) {
  const Grants grants(vehicle.is_parked() ? 0 : static_cast<uint16_t>(vehicle.timer));
  if (grants.is_empty()) return;
  const Turn& turn = network.turns[network.lanes[get_vehicle_lane(vehicle)].turns.first + grants.get_first()];
  prefetch_elements(network.get_path(turn));
  __builtin_prefetch(&network.lanes[turn.to_lane]);
}

void finish_spawn_point_step(const StepCall& call, const RoadConditions& conditions, uint32_t index) {
  Entity& spawn_point = call.output.next[index];
  advance_spawn_point(conditions, spawn_point, call.output.births);
  if (spawn_point.progress != call.owned[index].progress &&
      spawn_point.progress == conditions.population.cohorts[spawn_point.cohort].count) {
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
    continue_vehicles(call, conditions);
  } else if (load_entities(call, conditions)) {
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

void TrafficStep::continue_vehicles(const StepCall& call, const RoadConditions& conditions) {
  const bool has_closure_change = conditions.routes.has_closure_change();
  nonlinear_indices_.clear();
  call.visit_owned(EntityClass::kVehicle, [&](uint32_t index) {
    if (is_step_linear(call.output.next[index], call.tick) && !has_closure_change)
      return step_linearly(call, index);
    nonlinear_indices_.push_back(index);
    __builtin_prefetch(&conditions.network.lanes[get_vehicle_lane(call.owned[index])]);
  });
  for (const uint32_t index : nonlinear_indices_)
    prefetch_path(conditions.network, get_vehicle_lane(call.owned[index]));
  for (size_t row = 0; row < nonlinear_indices_.size(); ++row) {
    constexpr size_t kPrefetchDistance = 4;
    if (row + kPrefetchDistance < nonlinear_indices_.size())
      prefetch_granted_turn(conditions.network, call.owned[nonlinear_indices_[row + kPrefetchDistance]]);
    const uint32_t index = nonlinear_indices_[row];
    if (!try_nonlinear_step(call, conditions, index)) step_linearly(call, index);
  }
}

bool TrafficStep::load_entities(const StepCall& call, const RoadConditions& conditions) {
  const auto get_entity = [&](uint32_t index) -> const Entity& {
    return index < call.owned.size() ? call.owned[index] : call.halo[index - call.owned.size()];
  };
  vehicle_keys_.clear();
  spawn_points_.clear();
  signals_.clear();
  pedestrians_.clear();
  bool has_owned_traffic = false;
  for (const uint32_t index : call.workspace.wide_indices) {
    const bool is_owned = index < call.owned.size();
    if (!is_owned && !has_owned_traffic) break;
    const Entity& entity = get_entity(index);
    if (entity.is_parked() && entity.is_trapped() && !conditions.routes.has_closure_change()) {
      // It keeps its state, and affects no decision.
      if (is_owned) call.tally_remaining_entity(entity);
      continue;
    }
    if (entity.get_kind() == EntityKind::kVehicle) {
      vehicle_keys_.push_back({get_vehicle_lane(entity), index});
      __builtin_prefetch(&conditions.network.lanes[get_vehicle_lane(entity)]);
    } else if (entity.get_kind() != EntityKind::kVehicleSpawnPoint) {
      if (entity.get_kind() == EntityKind::kPedestrian) pedestrians_.push_back(&entity);
      continue;
    } else if (get_entity_class(entity) == EntityClass::kSignal) {
      signals_.push_back({get_signal_junction(entity), decode_signal(entity), is_owned ? index : kNoIndex});
    } else {
      spawn_points_.push_back(&entity);
    }
    has_owned_traffic = true;
  }
  // In the order of the lanes, the decision reads each array of the network in ascending order.
  sorter_.sort_keys(vehicle_keys_, conditions.network.lanes.size());
  vehicles_.clear();
  for (size_t row = 0; row < vehicle_keys_.size(); ++row) {
    constexpr size_t kPrefetchDistance = 8;
    if (row + kPrefetchDistance < vehicle_keys_.size())
      prefetch_path(conditions.network, vehicle_keys_[row + kPrefetchDistance].lane);
    if (row + kPrefetchDistance / 2 < vehicle_keys_.size())
      prefetch_granted_turn(conditions.network, get_entity(vehicle_keys_[row + kPrefetchDistance / 2].index));
    const uint32_t index = vehicle_keys_[row].index;
    vehicles_.push_back(conditions.codec.decode_vehicle(get_entity(index), call.tick));
    vehicles_.back().owned_index = index < call.owned.size() ? index : kNoIndex;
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
    if (vehicle.owned_index == kNoIndex) continue;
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
