#pragma once

#include <vector>

#include "model/core/step_call.h"
#include "model/vehicle/junction_control.h"
#include "model/vehicle/lane_insertions.h"
#include "model/vehicle/traffic.h"

namespace throng {

/// Steps vehicles, their spawn points and signals. A thread reuses one instance.
class TrafficStep {
 public:
  /// Writes the next state of the owned ones, and tallies them but not their births. It reads other entities
  /// only if is_decision_tick.
  void step_traffic(const StepCall& call, const VehicleRules::Tables& tables, const VehicleRoutes& routes);

 private:
  /// The step of the owned vehicles between decisions.
  void continue_vehicles(const StepCall& call, const RoadConditions& conditions);
  /// Returns whether any of the wide entities is owned traffic.
  bool load_entities(const StepCall& call, const RoadConditions& conditions);
  void decide_all(const StepCall& call, const Traffic& traffic);
  void sample_congestion(const StepCall& call, const Traffic& traffic) const;

  std::vector<uint32_t> nonlinear_indices_;
  std::vector<LaneKey> vehicle_keys_;
  LaneSorter sorter_;

  // The wide entities of the last decision.
  std::vector<Vehicle> vehicles_;
  std::vector<const Entity*> spawn_points_;
  std::vector<SignalEntity> signals_;
  std::vector<const Entity*> pedestrians_;

  /// Indexed like `vehicles_`.
  std::vector<DrivingLimits> limits_;
  LaneIndex lanes_;
  PedestrianSensor sensor_;
  JunctionControls junctions_;
  InsertionSet insertions_;
};

}  // namespace throng
