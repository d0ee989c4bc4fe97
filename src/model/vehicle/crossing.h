#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/vehicle/crossing_rules.h"
#include "model/vehicle/traffic_filter.h"
#include "model/vehicle/vehicle_narrow_sections.h"
#include "model/vehicle/vehicle_paths.h"

namespace throng {

/// The vehicles as the pedestrians of one step see them (crossing_rules.h). A thread reuses one instance.
class Crossings {
 public:
  /// Indexes the claims of `vehicles`, which are in any VehicleStage. `tables` and `vehicles` must stay valid
  /// during the calls below.
  void load_vehicles(const CrossingTables& tables, Tick tick, std::span<const Vehicle> vehicles);

  /// See VehicleStep.
  const TrafficFilter& get_filter() const { return filter_; }
  bool steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const;
  void slide_step(const Point3& position, FloatVector direction, FloatVector& step_mm) const;
  bool is_step_allowed(const Point3& from, const Point3& to, FloatVector direction) const;
  bool is_birth_allowed(const Point3& position) const;
  bool select_retreats(const Box2& box);
  std::optional<Point2> find_retreat_origin(const Point3& position, FloatVector direction) const;

 private:
  /// The space that a vehicle takes from pedestrians. Distances are contact distances.
  struct Claim {
    const Vehicle* vehicle = nullptr;
    /// What it can drive before it reads pedestrians again. Even those within `barrier_mm` do not enter it.
    int32_t travel_mm = 0;
    /// At least `travel_mm`.
    int32_t braking_mm = 0;
    /// At least `braking_mm`. Pedestrians do not enter it.
    int32_t barrier_mm = 0;
    /// Pedestrians step aside within it; negative unless the vehicle has been held up.
    int32_t evasion_mm = -1;
    /// For a vehicle that waits to appear: the narrow section that it is in, or kNoIndex.
    uint32_t birth_section = kNoIndex;
    /// The narrow section that it is at in the vehicles' phase, or kNoIndex.
    uint32_t priority_section = kNoIndex;
    /// Its centre is in a narrow section.
    bool is_in_section = false;
  };

  struct Conflict : PathContact {
    const Claim* claim = nullptr;

    /// Whether `other` is absent, farther, or as far with a higher vehicle ID.
    bool precedes(const Conflict& other) const;
  };

  void add_claim(const Vehicle& vehicle);
  void add_retreat(const Sweep& sweep);
  /// Applies the narrow `section`, which is `distance_mm` ahead on `path`.
  void add_narrow_entry(uint32_t path, uint32_t section, int32_t distance_mm);

  bool is_in_section(uint32_t section, const Point3& position) const {
    return section != kNoIndex && project_on_section(tables_->narrow_sections, section, position).is_inside();
  }

  /// Whether `claim` is that of a birth that waits for the pedestrian at `position` to leave a narrow
  /// section. The pedestrian ignores it then, since the way out may lead through it.
  bool is_birth_suspended(const Claim& claim, const Point3& position) const {
    return is_in_section(claim.birth_section, position);
  }

  /// Whether the vehicle of `claim` has closed a narrow section, and waits for the pedestrian at `position`
  /// to leave it. The way out may lead through the claim.
  bool is_claim_suspended(const Claim& claim, const Point3& position) const {
    return !claim.is_in_section && is_in_section(claim.priority_section, position);
  }

  /// The contact at `to` with the first vehicle whose space the step enters; it has no claim if there is
  /// none.
  Conflict find_violation(const Point3& from, const Point3& to) const;

  bool is_near_deadlock(const Point3& position) const;
  bool is_beside(const Conflict& conflict, const Point3& position) const;
  /// Returns whether it changed `direction`.
  bool evade_claims(const Point3& position, FloatVector& direction) const;
  FloatVector compute_detour(const Entity& pedestrian, const Conflict& conflict, FloatVector direction) const;

  const CrossingTables* tables_ = nullptr;
  Tick tick_ = 0;
  VehiclePaths paths_;
  /// By path.
  std::vector<Claim> claims_;
  /// The first sweeps of the vehicles that request a retreat, and of those that select_retreats found.
  std::vector<Sweep> retreats_;
  std::vector<Sweep> selected_retreats_;
  /// Each contains the pedestrians that an element of `retreats_` affects.
  std::vector<Box2> retreat_boxes_;
  /// The centres of the vehicles at kDeadlockStallSeconds.
  std::vector<Point3> deadlock_positions_;
  NarrowSectionClaims narrow_claims_;
  TrafficFilter filter_;
};

}  // namespace throng
