#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "entity/keyed_sums.h"
#include "model/core/reach.h"
#include "model/vehicle/traffic_filter.h"
#include "spatial/heading.h"
#include "world/entity.h"
#include "world/road_footprint.h"
#include "world/run_definition.h"
#include "world/world.h"

// The part of the model that concerns roads (docs/vehicles.md). Vehicles, their spawn points and signals are
// always wide; a pedestrian is wide exactly when VehicleRules::is_on_lanes holds for its position.

namespace throng {

struct StepCall;
class VehicleRoutes;

/// The vehicle rules of one run. Thread-safe; `world` must outlive it.
class VehicleRules {
 public:
  /// `max_pedestrian_step_mm` bounds the length of every pedestrian's step.
  VehicleRules(const World& world, const RunDefinition& definition, int32_t max_pedestrian_step_mm);
  ~VehicleRules();

  /// False when the world has no vehicles; no entity is wide then, and no other call is needed.
  bool has_lanes() const { return has_lanes_; }

  /// All zero without lanes.
  Reach get_reach() const;

  /// Model::is_near_lanes.
  bool is_near_lanes(const Box3& box) const;

  /// The positions at which is_on_lanes is true.
  const RoadFootprint& get_footprint() const;

  /// Whether a pedestrian at `position` is wide.
  bool is_on_lanes(const Point3& position) const;

  /// Appends the vehicle spawn points and the signals of tick 0 whose position is in `box`.
  void create_entities(const Box3& box, std::vector<Entity>& entities) const;

  /// The vehicles' section of congestion table `index`; see encode_road_queues.
  Bytes encode_congestion(uint32_t index, std::span<const KeyedSums::Entry> sums,
                          ByteSpan previous_bytes) const;

  /// See the constructor of VehicleRoutes.
  std::shared_ptr<const VehicleRoutes> load_routes(Tick first_tick, ByteSpan bytes,
                                                   const std::shared_ptr<const VehicleRoutes>& recent_routes,
                                                   ThreadPool& pool) const;

  struct Tables;
  const Tables& get_tables() const { return *tables_; }

 private:
  std::unique_ptr<const Tables> tables_;
  bool has_lanes_;
};

/// One call of Model::step_entities as the vehicle rules see it. A thread reuses one instance.
class VehicleStep {
 public:
  VehicleStep();
  ~VehicleStep();

  /// Starts a step. The arguments must stay valid during the calls below.
  void load_entities(const VehicleRules& rules, const StepCall& call);

  /// Steps the owned vehicles, their spawn points and the signals, and tallies them but not their births.
  void step_vehicles(const StepCall& call, const VehicleRoutes& routes);

  /// Where the filter finds no traffic, steer_pedestrian and slide_step change nothing, and is_step_allowed
  /// is true for a step that keeps its elevation.
  const TrafficFilter& ensure_traffic_filter() const;

  /// For a wide pedestrian, before forces: turns `direction` (its unit route direction, or zero when it
  /// stands) out of a vehicle's lane or round its body. Returns true in the first case, in which the
  /// pedestrian gives way and must not gain a rank.
  bool steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const;

  /// Rarely true: a vehicle near `box` has been blocked for so long that the crowd retreats from it.
  bool has_retreat(const Box2& box) const;
  /// False only if has_retreat is false for every box.
  bool has_any_retreat() const;

  /// For any pedestrian in the box of the last call of has_retreat, if that was true: the point at which
  /// `direction` leads it into the lane of such a vehicle. Unless a wall is before that point, the pedestrian
  /// gives way by walking backwards.
  std::optional<Point2> find_retreat_origin(const Point3& position, FloatVector direction) const;

  /// For a wide pedestrian, before collision tests: removes the part of `step_mm` that enters a vehicle's
  /// space, so that the pedestrian slides along it.
  void slide_step(const Entity& pedestrian, FloatVector& step_mm) const;

  /// For a pedestrian that is wide before or after its final step: if false, it must stay where it is.
  bool is_step_allowed(const Entity& pedestrian, const Point3& to) const;

  /// For a pedestrian birth on lanes: if false, the birth must be delayed.
  bool is_birth_allowed(const Point3& position) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace throng
