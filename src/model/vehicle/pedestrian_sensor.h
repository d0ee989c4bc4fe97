#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "model/vehicle/crossing_rules.h"

namespace throng {

/// What a vehicle has in its lane at a decision.
struct PedestrianSighting {
  /// The longest step that pedestrians and narrow sections allow for the next second.
  int32_t max_step_mm = kMaxVehicleStepMm;
  /// A pedestrian is in the body of a driving vehicle, or keeps any other from appearing.
  bool is_body_occupied = false;
  /// A pedestrian is in the lane beside the body or in the part ahead that the vehicle would claim, or keeps
  /// it out of a narrow section there.
  bool is_lane_occupied = false;
  /// The centre of the vehicle is in a narrow section.
  bool is_in_section = false;
  /// The pedestrians in that part of the lane.
  uint32_t lane_pedestrian_count = 0;
};

/// The pedestrians as the vehicles of one decision see them. A thread reuses one instance.
class PedestrianSensor {
 public:
  /// `tick` is a decision tick, and `pedestrians` are all wide ones. `tables` must outlive the calls below.
  void load_pedestrians(const CrossingTables& tables, Tick tick, std::span<const Entity* const> pedestrians);

  /// For a driving vehicle that stays on its lane. `vehicle` is its committed state, and `grants` are those
  /// of that state, with one more or with fewer.
  PedestrianSighting sight_ahead(const Vehicle& vehicle, Grants grants);

  /// Whether a queued vehicle on `lane` must look for pedestrians too, since a narrow section is there.
  bool is_lane_narrow(uint32_t lane) const;

  /// For a vehicle that would appear as `candidate`: by a lane change, a birth or a re-entry.
  PedestrianSighting sight_insertion(const Vehicle& candidate) {
    return pedestrians_.empty() ? PedestrianSighting{} : sight_path(candidate, kNoGuardMm);
  }

 private:
  static constexpr int32_t kNoGuardMm = -1;

  struct IndexedPedestrian {
    uint64_t cell = 0;
    const Entity* entity = nullptr;
  };

  struct SectionUse {
    bool has_pedestrian = false;
    /// A pedestrian walks just outside it.
    bool has_waiting_pedestrian = false;
  };

  class PathScan;

  PedestrianSighting sight_path(const Vehicle& vehicle, int32_t guard_mm);
  SectionUse find_section_use(uint32_t section);
  /// Calls `visit(entity)` for each pedestrian in `box`.
  template <typename Visitor>
  void visit_pedestrians(const Box2& box, Visitor&& visit) const;

  const CrossingTables* tables_ = nullptr;
  Tick tick_ = 0;
  /// Ascending by cell.
  std::vector<IndexedPedestrian> pedestrians_;
  std::unordered_map<uint32_t, SectionUse> section_uses_;
  std::vector<Sweep> sweeps_;
};

/// The Vehicle::stall of `vehicle` after it has decided on `step_mm`, where other vehicles and the road allow
/// `free_step_mm`. Pass 0 for that if it creeps behind another vehicle: its claim would close a crosswalk for
/// as long as the queue lasts.
uint8_t compute_next_stall(const Vehicle& vehicle, const PedestrianSighting& sighting, int32_t free_step_mm,
                           int32_t step_mm);

}  // namespace throng
