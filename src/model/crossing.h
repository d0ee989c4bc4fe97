#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "model/vehicle_narrow_sections.h"
#include "model/vehicle_traffic.h"

// Vehicles and pedestrians. The contact distance of a pedestrian is how far a vehicle can drive before it
// touches the pedestrian. Both sides compute it from the same state, with the same function:
// - a vehicle stands while a pedestrian is within its longest next step, and otherwise brakes for it;
// - a pedestrian never enters a vehicle's claim, its longest next step or its body from outside.

namespace throng {

/// How far from its lane a vehicle that has long been blocked makes a crowd retreat.
inline constexpr int32_t kLaneRetreatRangeMm = 10000;

/// A vehicle that pedestrians keep below this step is held up.
inline constexpr int32_t kHeldUpStepMm = 200;

/// What a vehicle has in its lane.
struct PedestrianSighting {
  static constexpr int32_t kNoContactMm = std::numeric_limits<int32_t>::max();

  /// The longest step that the pedestrians allow.
  int32_t max_step_mm = kMaxVehicleStepMm;
  /// The least contact distance.
  int32_t contact_mm = kNoContactMm;
  /// A pedestrian is in the lane beside the body, or in the part ahead that the vehicle would claim.
  bool is_lane_occupied = false;
};

class Crossings {
 public:
  /// Indexes the paths of the vehicles, and of the spawn points that have room for a birth.
  void load_traffic(const Traffic& traffic);

  /// Completes the sightings. Call it once, with all wide pedestrians.
  void add_pedestrians(std::span<const Entity* const> pedestrians);

  /// `vehicle` is an element of Traffic::get_vehicles or Traffic::get_pending_births.
  const PedestrianSighting& get_sighting(const Vehicle& vehicle) const;

  /// See VehicleStep.
  bool steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const;
  void slide_step(const Point3& position, FloatVector& step_mm) const;
  bool is_step_allowed(const Point3& from, const Point3& to) const;
  bool is_birth_allowed(const Point3& position) const;
  bool may_retreat(const Box2& box) const;
  std::optional<Point2> find_retreat_origin(const Point3& position, FloatVector direction) const;

 private:
  /// The positions of a vehicle's centre on one segment, from the segment's start.
  struct Sweep {
    const LaneSegment* segment = nullptr;
    int32_t begin_mm = 0;
    int32_t end_mm = 0;
    /// How far the vehicle drives to `begin_mm`.
    int32_t distance_mm = 0;
  };

  /// A vehicle's path ahead; the first sweep begins at its body.
  struct Path {
    const Vehicle* vehicle = nullptr;
    Box3 box = kEmptyBox;
    uint32_t first_sweep = 0;
    uint32_t sweep_count = 0;
    int32_t max_step_mm = 0;
    /// At least `max_step_mm`.
    int32_t braking_mm = 0;
    /// At least `braking_mm`.
    int32_t claim_mm = 0;
    /// For a birth: the narrow section that it is in, or kNoIndex.
    uint32_t birth_section = kNoIndex;
    PedestrianSighting sighting;

    /// Brakes so as to stop short of `contact_mm`.
    void yield_to_contact(int32_t contact_mm);
    /// The same, but stands at once if its next step could reach `contact_mm`.
    void stop_before_contact(int32_t contact_mm);
  };

  /// A narrow section on a path, `distance_mm` ahead of the vehicle's centre.
  struct NarrowEntry {
    Path* path = nullptr;
    uint32_t section = 0;
    int32_t distance_mm = 0;
  };

  struct Contact {
    int32_t distance_mm = PedestrianSighting::kNoContactMm;
    const Sweep* sweep = nullptr;
    const Path* path = nullptr;

    /// Whether `other` is absent, farther, or as far with a higher vehicle ID.
    bool precedes(const Contact& other) const;
  };

  std::span<const Sweep> get_sweeps(const Path& path) const {
    return std::span(sweeps_).subspan(path.first_sweep, path.sweep_count);
  }

  void add_path(const Vehicle& vehicle);
  void add_narrow_entries(Path& path);
  /// Whether the point of the body `along_mm` ahead of its centre is in the narrow `section`.
  bool is_body_in_section(const Path& path, uint32_t section, int32_t along_mm) const;
  /// Whether a vehicle at or on a span of the narrow `section` keeps pedestrians out of it.
  bool is_closing(const Path& path, uint32_t section) const;
  void add_pedestrian(const Point3& position);
  /// Returns the distance after the lane.
  int32_t add_sweeps(Path& path, const Lane& lane, int32_t offset_mm, int32_t distance_mm,
                     int32_t max_distance_mm);
  void index_paths();
  uint32_t get_bucket(int32_t column, int32_t row) const;

  /// Calls `visit(index)` for each path whose box contains `position`, possibly more than once.
  template <typename Visitor>
  void visit_paths(const Point3& position, Visitor&& visit) const;

  /// Whether `path` is a birth that waits for the pedestrian at `position` to leave a narrow section. The
  /// pedestrian ignores it then, since the way out may lead through it.
  bool is_birth_suspended(const Path& path, const Point3& position) const {
    return path.birth_section != kNoIndex && narrow_states_.contains(path.birth_section, position);
  }

  Contact find_contact(const Path& path, const Point3& position, int32_t half_width_mm) const;

  /// The contact at `to` with the first vehicle whose space the step enters; it has no path if there is none.
  Contact find_violation(const Point3& from, const Point3& to) const;

  /// Returns whether it changed `direction`.
  bool evade_claim(const Point3& position, const Contact& contact, FloatVector& direction) const;
  FloatVector compute_detour(const Entity& pedestrian, const Contact& contact, FloatVector direction) const;

  const Traffic* traffic_ = nullptr;
  /// Of the body, grown by the clearance of a pedestrian.
  int32_t half_length_mm_ = 0;
  int32_t half_width_mm_ = 0;
  std::vector<Sweep> sweeps_;
  /// Those of the vehicles, then those of the pending births, which have no sweeps without room.
  std::vector<Path> paths_;
  std::vector<uint32_t> retreat_paths_;
  /// A spatial hash table of path indices.
  std::vector<uint32_t> bucket_offsets_;
  std::vector<uint32_t> bucket_paths_;
  std::vector<NarrowEntry> narrow_entries_;
  NarrowSectionStates narrow_states_;
};

bool is_requesting_retreat(const Vehicle& vehicle, Tick tick);

/// Bounds the distance between a pedestrian and a vehicle or spawn point that affect each other.
int32_t compute_pedestrian_range_mm(const RoadHeader& header);

/// The stall count of `vehicle` after a step of `step_mm`, when other vehicles would allow `free_step_mm`.
uint8_t compute_next_stall(const Vehicle& vehicle, const PedestrianSighting& sighting, Tick tick,
                           int32_t free_step_mm, int32_t step_mm);

}  // namespace throng
