#pragma once

#include <vector>

#include "world/hazards.h"
#include "world/road_network.h"
#include "world/world.h"

namespace throng {

/// `definition` with an event for each of the HazardClosables. A closable closes when a hazard arrives, but
/// no sooner than kHazardRerouteTicks after the previous such tick. So no event depends on a later start.
RunDefinition add_hazard_closures(const World& world, RunDefinition definition);

/// What the blocking hazards of a run have reached by a tick. Agents stop there before their routes change.
class HazardBlocking {
 public:
  /// `world` must outlive this object.
  HazardBlocking(const World& world, const RunDefinition& definition);

  bool has_started(Tick tick) const { return tick >= first_tick_; }

  /// False only if no cell within kMaxNearDistanceMm of `point` is reached, on any level.
  bool is_near_reached_cell(const Point2& point, Tick tick) const;
  static constexpr int32_t kMaxNearDistanceMm = 600;

  /// `point` is on the surface of the mesh's `cell`.
  bool is_point_reached(uint32_t cell, const Point2& point, Tick tick) const;

  /// `point` is on a road.
  bool is_road_point_reached(const Point3& point, Tick tick) const;

  /// Whether a pedestrian in the mesh's `cell` may not step from `from` to `to`, which enters the reached
  /// cells. A connector has no contours, so those on it go on, except towards an end that is reached.
  bool is_step_blocked(uint32_t cell, const Point2& from, const Point2& to, Tick tick) const;

  /// The first reached stop line of `lane` at or after `front_mm`, or else the end of the lane if `turn`,
  /// which may be kNoIndex, is reached. INT32_MAX if there is none.
  int32_t find_stop_offset_mm(const RoadNetwork& network, uint32_t lane, int32_t front_mm, uint32_t turn,
                              Tick tick) const;

 private:
  struct BlockingHazard {
    const Hazard* record = nullptr;
    Tick start_tick = 0;
  };

  bool is_road_closable_reached(uint32_t closable, Tick tick) const {
    const uint32_t index = closable - hazards_.road_closables.first_closable;
    return index < road_arrival_ticks_.size() && road_arrival_ticks_[index] <= tick;
  }

  const Mesh& mesh_;
  Hazards hazards_;
  std::vector<BlockingHazard> blocking_hazards_;
  Tick first_tick_ = kNoTick;
  /// By closable of Hazards::road_closables.
  std::vector<Tick> road_arrival_ticks_;
};

}  // namespace throng
