#pragma once

#include <span>

#include "entity/tally.h"
#include "model/doors/leaf_choice.h"

namespace throng {

/// Applies the door segments near one block of pedestrians, after Surroundings::load_barriers. A limited
/// segment is a wall for those without a grant (flow_limits.h).
class DoorStep {
 public:
  explicit DoorStep(const PedestrianCall& call);

  /// Lifts the limits for those of `block` who have a grant, turns them to their leaves, and sets
  /// Block::metered_lanes.
  void apply_limits(Block& block) const;

  /// Whether the step of `pedestrian` to `target` crosses no closed door, and no limit without a grant.
  bool is_step_allowed(const Entity& pedestrian, const Point2& target) const;

  /// Counts the doors that `pedestrian` has crossed since `origin`, unless it only sways back and forth
  /// across a line. A crossing spends the grant. Clears the DoorState of the doors that it is away from.
  /// `is_removed` tells that it has left.
  void record_step(Entity& pedestrian, const Point2& origin, bool is_removed,
                   SparseCounts& door_counts) const;

 private:
  /// Whether `pedestrian` needs a grant for `segment` and has none.
  bool needs_grant(const DoorSegment& segment, const Entity& pedestrian) const;
  /// Whether `segment` stops the body of `pedestrian`, which may overlap its end on the way through an
  /// adjacent limit, and its line from far below or above.
  bool is_obstacle(const DoorSegment& segment, const Entity& pedestrian) const;

  const PedestrianCall& call_;
  BlockContext& context_;
  std::span<const LeafDirection> leaf_directions_;
};

}  // namespace throng
