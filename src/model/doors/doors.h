#pragma once

#include <cstdint>

#include "entity/tally.h"
#include "model/doors/door_subsystem.h"
#include "model/pedestrian/pedestrian_subsystem.h"

namespace throng {

/// Applies the door segments near one block of pedestrians, after Surroundings::load_barriers.
///
/// Each limited segment issues permits at fixed ticks, at its share of the limit, and each goes to the
/// nearest pedestrian that approaches without one. All rivals for a permit are in range of each other, so
/// every partition finds the same winner.
class DoorStep {
 public:
  explicit DoorStep(const PedestrianCall& call) : call_(call), context_(call.buffers.context) {}

  /// Grants the permits that `block` wins, and lifts the limits for those who hold one.
  void grant_permits(Block& block) const;

  /// Whether the step of `pedestrian` to `target` crosses no closed door, and no limit without a permit.
  bool is_step_allowed(const Entity& pedestrian, const Point2& target) const;

  /// Counts the doors that `pedestrian` has crossed since `origin`, unless it only sways back and forth
  /// across a line, and makes it forget those that it is away from. `is_removed` tells that it has left.
  void record_step(Entity& pedestrian, const Point2& origin, bool is_removed,
                   SparseCounts& door_counts) const;

 private:
  /// The exit that removes `pedestrian` if it steps from `segment` into `cell`, at once or after it has
  /// visited zones that all overlap that exit; otherwise kNoIndex.
  uint32_t find_removing_exit(const DoorSegment& segment, uint32_t cell, const Entity& pedestrian) const;
  /// Whether the exit of `segment` removes `pedestrian` in `segment.exit_cell`.
  bool is_leaving(const DoorSegment& segment, const Entity& pedestrian) const;
  bool is_in_scope(const DoorSegment& segment, const Entity& pedestrian) const;
  /// Whether `pedestrian` needs a permit for `segment` and has none.
  bool is_held(const DoorSegment& segment, const Entity& pedestrian) const;
  /// Whether `segment` holds the body of `pedestrian`, which may overlap its end on the way through an
  /// adjacent limit, and its line from far below or above.
  bool is_obstacle(const DoorSegment& segment, const Entity& pedestrian) const;
  /// Turns the pedestrian of `lane` from a limit that holds it to an adjacent one whose permit it has.
  void steer_to_permitted_limit(Block& block, size_t lane) const;
  /// The slot of the winner of a permit at `point`, or kNoIndex.
  uint32_t find_permit_winner(const DoorSegment& segment, const Point2& point) const;
  /// Among the pedestrians who wait near `point` without a permit, the weighted fraction that has the scope
  /// of `segment`: Scope::kLeaving or Scope::kPassing. It is positive.
  double measure_demand_share(const DoorSegment& segment, const Point2& point) const;
  void issue_permits(const DoorSegment& segment, Block& block) const;
  /// Adds `pedestrian` to the demand of the nearest point of a pool, and of an adjacent pool, if it waits for
  /// a permit there.
  void sample_demand(const Entity& pedestrian) const;
  /// Adds `pedestrian` to the demand of the nearest point of the segments with one of `colors`. Returns the
  /// `adjacent_colors` there.
  uint16_t add_demand(const Entity& pedestrian, uint16_t colors) const;

  const PermitPool& get_pool(uint32_t pool) const {
    return subsystem_.get_permit_pools().get_pool(call_.table.get_section<DoorSubsystem>(), pool);
  }

  const PedestrianCall& call_;
  const DoorSubsystem& subsystem_ = call_.rules.get_subsystem<DoorSubsystem>();
  BlockContext& context_;
};

}  // namespace throng
