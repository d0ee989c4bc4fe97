#pragma once

#include <span>

#include "model/doors/doors.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/pedestrian/simd/block_transfer.h"
#include "model/vehicle/vehicle_subsystem.h"

namespace throng {

/// Steps the pedestrians of PedestrianSubsystem::Buffers::block, which BlockTransfer::load_agents has filled.
class BlockStepper {
 public:
  explicit BlockStepper(const PedestrianCall& call);

  /// The calls must have ascending slots. `is_near_roads` is false only if no step can end in the road
  /// footprint.
  void step_ordinary_block(bool is_near_roads);
  void step_mixed_block();

  /// Contains the ends of the steps from `box` on the surface of an ordinary block.
  Box3 get_step_box(const Box2& box) const;

 private:
  void set_direction(size_t simd_lane, const FloatVector& direction);
  /// Sends standing pedestrians away from the spawn points that they block.
  void apply_clearances();
  void find_traffic_lanes();
  void steer_for_vehicles(bool has_retreat);
  /// A packed crowd has no headway, so only the collision test limits these steps.
  void propose_retreat_steps();
  void slide_along_vehicles();
  /// Applies the rules between the proposal of the steps and their selection.
  void select_steps();
  /// Block::road_lanes of an ordinary block on a level.
  LaneSet find_road_lanes() const;

  /// Writes the results of the block.
  void move_agents(bool is_level);
  /// `is_plain` is true if the step that BlockTransfer::store_steps has stored is final.
  void complete_move(size_t simd_lane, bool is_plain, bool is_level) const;
  /// Moves a pedestrian to `position` in `cell`, unless a door, a step in elevation or a vehicle is in the
  /// way.
  bool try_move(size_t simd_lane, const Point3& position, uint32_t cell, bool is_level) const;
  void update_stalls() const;

  const PedestrianCall& call_;
  const VehicleRules& vehicles_;
  const VehicleStep& traffic_;
  const Mesh& mesh_;
  BlockContext& context_;
  Block& block_;
  const BlockKernel kernel_ = get_block_kernel();
  const BlockTransfer transfer_ = get_block_transfer();
  const DoorStep doors_;
  std::span<const SpawnClearance> clearances_;
  /// Null until a block has a wide pedestrian.
  const TrafficFilter* filter_ = nullptr;
  /// The wide SIMD lanes of the current block that a vehicle may affect, and the lanes that back away for
  /// one.
  LaneSet traffic_lanes_ = 0;
  LaneSet backing_simd_lanes_ = 0;
};

}  // namespace throng
