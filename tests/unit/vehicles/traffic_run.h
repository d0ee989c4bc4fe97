#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "model/congestion_feedback.h"
#include "model/vehicle/vehicle_codec.h"

namespace throng {

/// The sections that every scenario needs: a level and an exit, far from the roads of the tests.
inline const std::string kRemoteLevel =
    "levels: [{id: ground, walkable: 'POLYGON ((-5000 -5000, -4990 -5000, -4990 -4990, -5000 -4990, -5000 "
    "-5000))'}]\n"
    "exits: [{id: exit, area: 'POLYGON ((-5000 -5000, -4999 -5000, -4999 -4990, -5000 -4990, -5000 "
    "-5000))'}]\n";

/// Runs a scenario, and throws std::logic_error in the first tick at which two bodies overlap, a vehicle
/// jumps, or an entity breaks the model's bounds.
class TrafficRun {
 public:
  /// The first and last state of an agent.
  struct Trip {
    Tick birth_tick = 0;
    Tick removal_tick = kNoTick;
    Entity first;
    Entity last;
  };

  /// In the metres of the scenario file.
  struct Position {
    double x = 0;
    double y = 0;
  };

  explicit TrafficRun(const std::string& yaml);

  /// Also steps each entity alone, with only what it may read, and compares the states, tallies and
  /// congestion sums: every `period_ticks`, at the decision after each of those ticks, and at each sample.
  void enable_isolation_check(Tick period_ticks) { isolation_period_ticks_ = period_ticks; }

  void advance_tick();
  void advance_to(Tick tick);

  /// Runs until the model finishes; calls `observe(agent)` for each agent of each tick.
  void run_to_end(const std::function<void(const Entity&)>& observe = {});

  const Model& get_model() const { return model_; }
  const RoadNetwork& get_network() const { return network_; }
  Tick get_tick() const { return tick_; }
  /// For the step from the current tick.
  const CongestionTable& load_table() { return *feedback_.load_table(tick_); }
  const StepTally& get_tally() const { return tally_; }
  /// The sum of the tallies of all steps.
  const StepTally& get_total_tally() const { return total_tally_; }
  const std::vector<Entity>& get_entities() const { return entities_; }
  std::vector<Entity> list_vehicles() const;
  const std::map<EntityId, Trip>& get_trips() const { return trips_; }

  Position locate_entity(const Entity& entity) const;
  /// `vehicle` is of the current tick.
  Vehicle decode_vehicle(const Entity& vehicle) const { return codec_.decode_vehicle(vehicle, tick_); }
  /// Whether its front is past the end of the lane that its rear is on, or has left.
  bool is_past_stop_line(const Entity& vehicle) const;

  /// The agents that were not removed yet, the unborn included.
  size_t count_unfinished() const;

  /// Whether a pedestrian has overlapped a vehicle, which only the last resort against deadlocks allows.
  bool has_passed_through_vehicle() const { return has_passed_through_vehicle_; }

  /// How often a driving vehicle has parked.
  size_t get_parking_count() const { return parking_count_; }

  /// A line for each entity.
  std::string describe_entities() const;

 private:
  void check_step(const StepOutput& output);
  bool is_isolation_check_due() const;
  void check_isolated_steps(const StepOutput& output);
  bool is_leaving_deadlock(const Entity& pedestrian, const Entity& vehicle) const;
  void check_overlaps();
  void record_trips();

  Model model_;
  CongestionFeedback feedback_{model_};
  RoadNetwork network_ = view_road_network(model_.get_world().get_file());
  VehicleCodec codec_{model_.get_world()};
  CoordinateFrame frame_;
  StepWorkspace workspace_;
  Tick tick_ = 0;
  Tick isolation_period_ticks_ = kNoTick;
  StepTally tally_;
  StepTally total_tally_;
  std::vector<Entity> entities_;
  std::vector<Entity> previous_entities_;
  /// The pedestrian and the vehicle of each overlap that the last resort against deadlocks allows.
  std::set<std::pair<EntityId, EntityId>> deadlock_overlaps_;
  bool has_passed_through_vehicle_ = false;
  /// The vehicles that have used Reach::wide_jump_mm in this second.
  std::set<EntityId> jumped_ids_;
  std::map<EntityId, Trip> trips_;
  size_t removal_count_ = 0;
  size_t parking_count_ = 0;
  std::mt19937 shuffle_engine_;
};

}  // namespace throng
