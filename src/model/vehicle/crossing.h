#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/vehicle/vehicle_narrow_sections.h"
#include "model/vehicle/vehicle_paths.h"

// Vehicles and pedestrians. Both sides compute a pedestrian's contact distance from the same state, with the
// same function:
// - a vehicle stands while a pedestrian is within its longest next step, and otherwise brakes for it;
// - a pedestrian never enters a vehicle's claim, its longest next step or its body from outside.

namespace throng {

/// How far from its lane a vehicle that has long been blocked makes a crowd retreat.
inline constexpr int32_t kLaneRetreatRangeMm = 10000;

/// Vehicles do not reverse, so walls and waiting vehicles can enclose a pedestrian. As a last resort, those
/// this near a vehicle whose Vehicle::deadlock_count has reached kMaxDeadlockCount walk through standing
/// ones.
inline constexpr int32_t kDeadlockRangeMm = 12000;
inline constexpr uint8_t kMaxDeadlockCount = 200;

/// A vehicle that pedestrians keep below this step is held up.
inline constexpr int32_t kHeldUpStepMm = 200;

/// What a vehicle has in its lane.
struct PedestrianSighting {
  /// The longest step that the pedestrians allow.
  int32_t max_step_mm = kMaxVehicleStepMm;
  /// A pedestrian is where its body is, or would be; complete only for a birth and with `is_in_section`.
  bool is_body_occupied = false;
  /// A pedestrian is in the lane beside the body, or in the part ahead that the vehicle would claim.
  bool is_lane_occupied = false;
  /// The number of such pedestrians; complete only at the highest stall count.
  uint32_t lane_pedestrian_count = 0;
  /// For a trapped vehicle that stands in a narrow section: a pedestrian is in the section or about to enter
  /// it, and one is beside the middle of the body.
  bool is_section_in_use = false;
  bool is_being_passed = false;
  /// The centre of the vehicle is in a narrow section.
  bool is_in_section = false;
};

class Crossings {
 public:
  /// Indexes the paths of the vehicles, and of the spawn points that have room for a birth.
  void load_traffic(const Traffic& traffic);

  /// Completes the sightings. Call it once, with all wide pedestrians.
  void add_pedestrians(std::span<const Entity* const> pedestrians);

  /// `vehicle` is an element of Traffic::get_vehicles or Traffic::get_pending_births.
  PedestrianSighting get_sighting(const Vehicle& vehicle) const;

  /// See VehicleStep.
  bool steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const;
  void slide_step(const Point3& position, FloatVector& step_mm) const;
  bool is_step_allowed(const Point3& from, const Point3& to) const;
  bool is_birth_allowed(const Point3& position) const;
  bool select_retreats(const Box2& box);
  std::optional<Point2> find_retreat_origin(const Point3& position, FloatVector direction) const;

 private:
  using Sweep = VehiclePaths::Sweep;
  using Candidate = VehiclePaths::Candidate;

  /// The space that a vehicle takes from pedestrians, and the pedestrians that it sees. Distances are contact
  /// distances.
  struct Claim {
    const Vehicle* vehicle = nullptr;
    int32_t max_step_mm = 0;
    /// At least `max_step_mm`.
    int32_t braking_mm = 0;
    /// At least `braking_mm`. Pedestrians do not enter it.
    int32_t barrier_mm = 0;
    /// Pedestrians step aside within it; negative unless the vehicle has been held up.
    int32_t evasion_mm = -1;
    /// For a birth: the narrow section that it is in, or kNoIndex.
    uint32_t birth_section = kNoIndex;
    /// The least distance that the vehicle stops short of.
    int32_t stop_mm = VehiclePaths::kNoContactMm;
    bool is_body_occupied = false;
    bool is_lane_occupied = false;
    uint32_t lane_pedestrian_count = 0;
    bool is_section_in_use = false;
    bool is_being_passed = false;
    /// Its centre is in a narrow section.
    bool is_in_section = false;
    /// The narrow section that it is at in the vehicles' phase, or kNoIndex.
    uint32_t priority_section = kNoIndex;
    /// For a trapped vehicle that stands: the narrow section that its body is in or at, or kNoIndex.
    uint32_t blocked_section = kNoIndex;
    /// A pedestrian in its lane, between these distances ahead of its centre, has found a way past it.
    std::array<float, 2> passing_range_mm = {};

    bool is_claiming() const { return evasion_mm >= 0; }
    bool is_trapped_in_section() const { return blocked_section != kNoIndex; }
    /// Lowers `stop_mm`; to zero if the next step could reach `contact_mm`.
    void stop_before_contact(int32_t contact_mm);
  };

  /// A narrow section on a path, `distance_mm` ahead of the vehicle's centre.
  struct NarrowEntry {
    uint32_t path = 0;
    uint32_t section = 0;
    int32_t distance_mm = 0;
  };

  struct Conflict : VehiclePaths::Contact {
    const Claim* claim = nullptr;

    /// Whether `other` is absent, farther, or as far with a higher vehicle ID.
    bool precedes(const Conflict& other) const;
  };

  void add_claim(const Vehicle& vehicle);
  void add_narrow_entries(uint32_t path);
  /// Sets Claim::blocked_section and Claim::passing_range_mm.
  void mark_blocked_section(uint32_t path);
  /// Whether the point of the body `along_mm` ahead of its centre is in the narrow `section`.
  bool is_body_in_section(uint32_t path, uint32_t section, int32_t along_mm) const;
  /// Whether a vehicle at or on a span of the narrow `section` keeps pedestrians out of it.
  bool is_closing(uint32_t path, uint32_t section) const;
  void add_pedestrian(const Point3& position);

  /// Whether `claim` is that of a birth that waits for the pedestrian at `position` to leave a narrow
  /// section. The pedestrian ignores it then, since the way out may lead through it.
  bool is_birth_suspended(const Claim& claim, const Point3& position) const {
    return claim.birth_section != kNoIndex && narrow_states_.contains(claim.birth_section, position);
  }

  /// Whether the vehicle of `claim` has closed a narrow section, and waits for the pedestrian at `position`
  /// to leave it. The way out may lead through the claim.
  bool is_claim_suspended(const Claim& claim, const Point3& position) const {
    return claim.priority_section != kNoIndex && !claim.is_in_section &&
           narrow_states_.contains(claim.priority_section, position);
  }

  /// The contact at `to` with the first vehicle whose space the step enters; it has no claim if there is
  /// none.
  Conflict find_violation(const Point3& from, const Point3& to) const;

  bool is_near_deadlock(const Point3& position) const;
  bool is_beside(const Conflict& conflict, const Point3& position) const;
  /// Returns whether it changed `direction`.
  bool evade_claims(const Point3& position, FloatVector& direction) const;
  FloatVector compute_detour(const Entity& pedestrian, const Conflict& conflict, FloatVector direction) const;

  const Traffic* traffic_ = nullptr;
  /// Of the body, grown by the clearance of a pedestrian.
  int32_t half_width_mm_ = 0;
  /// Those of the vehicles, then those of the pending births, which have no sweeps without room.
  VehiclePaths paths_;
  /// By path.
  std::vector<Claim> claims_;
  /// The first sweeps of the vehicles that request a retreat, and of those that select_retreats found.
  std::vector<Sweep> retreats_;
  std::vector<Sweep> selected_retreats_;
  /// The centres of the vehicles at kMaxDeadlockCount.
  std::vector<Point3> deadlock_positions_;
  std::vector<NarrowEntry> narrow_entries_;
  NarrowSectionStates narrow_states_;
};

bool is_requesting_retreat(const Vehicle& vehicle, Tick tick);

/// Bounds the distance between a pedestrian and a vehicle or spawn point that affect each other, outside
/// narrow sections.
int32_t compute_pedestrian_range_mm(const RoadHeader& header);

/// The stall count of `vehicle` after a step of `step_mm`, when other vehicles would allow `free_step_mm`.
uint8_t compute_next_stall(const Vehicle& vehicle, const PedestrianSighting& sighting, Tick tick,
                           int32_t free_step_mm, int32_t step_mm);

/// The deadlock count of `vehicle`, which already has its next stall count.
uint8_t compute_next_deadlock_count(const Vehicle& vehicle, const PedestrianSighting& sighting, Tick tick);

}  // namespace throng
