#pragma once

#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "model/core/congestion_table.h"
#include "model/exits/exit_capacity.h"
#include "model/model.h"
#include "model/pedestrian/simd/block.h"
#include "model/stall/stall_rule.h"
#include "model/vehicle/vehicle_rules.h"
#include "routing/router.h"
#include "world/barriers.h"

// The internals of Model that its source files share.

namespace throng {

/// The immutable data of a run.
struct RunRules {
  RunRules(std::shared_ptr<const World> compiled_world, RunDefinition run_definition);

  std::shared_ptr<const World> world;
  RunDefinition definition;
  ClosureSchedule closures;
  BarrierIndex barriers;
  Doors doors;
  PermitPools permit_pools;
  /// Each exit with each zone that overlaps it.
  std::set<std::pair<uint32_t, uint32_t>> exit_zones;
  GridTables grid_tables;
  /// Steps use CongestionTable::router, which also knows the full exits.
  std::shared_ptr<const Router> router;
  ExitCapacities exit_capacities;
  VehicleRules vehicles;
  StallRule stall_rule;
  /// Bounds the length of every pedestrian's step.
  int32_t max_step_mm = 0;
  /// BlockContext::near_range_mm.
  int32_t near_range_mm = 0;
  /// An obstacle further from a pedestrian's centre does not affect its step.
  int32_t obstacle_range_mm = 0;
  /// A standing pedestrian gives way to no dominant one that is further away.
  int32_t give_way_range_mm = 0;
};

/// A standing pedestrian that blocks an overdue spawn point, and its offset from that point.
struct Eviction {
  uint32_t slot = 0;
  Point2 offset;
};

struct StepWorkspace::Buffers {
  /// Sorted by slot.
  std::vector<Eviction> evictions;
  /// Sorted by index.
  std::vector<Admission> admissions;
  /// Only the test that skipping changes no result clears it.
  bool skips_idle_pedestrians = true;
  /// Some of the slots of one row.
  AlignedVector<int32_t> row_slots;
  BlockContext context;
  Block block;
  /// Of the road footprint, for the current block.
  std::vector<uint32_t> nearby_capsules;
  RouteWorkspace routes;
  VehicleStep vehicles;
};

/// The arguments of one call of Model::step_entities, with the workspace loaded.
struct StepCall {
  const RunRules& rules;
  Tick tick;
  const CongestionTable& table;
  std::span<const Entity> owned;
  StepWorkspace::Buffers& buffers;
  StepOutput& output;

  /// Tallies the removal of owned[index].
  void remove_entity(uint32_t index) const;
  /// The same for a pedestrian that leaves by `exit`, after step_pedestrians has counted it.
  void remove_pedestrian(uint32_t index, uint32_t exit) const;

  /// The first exit that would remove `pedestrian`, on `walk` or else in its cell; kNoIndex if there is none.
  uint32_t find_reached_exit(Entity pedestrian, const MeshWalk& walk) const;
};

/// Fills the workspace's evictions.
void find_evictions(const StepCall& call);

/// Steps the owned pedestrians, which `output.next` holds as steered, and tallies them.
void step_pedestrians(const StepCall& call);

/// Steps the owned pedestrian spawn points, and tallies them but not their births.
void step_spawn_points(const StepCall& call);

/// Sets the Entity::timer of a pedestrian spawn point to the due tick of its next birth.
void schedule_birth(const Population& population, Entity& spawn_point);

/// Completes a new pedestrian of the state at `tick`, given its ID, position, cell and cohort.
void initialize_pedestrian(const RunRules& rules, Tick tick, Entity& pedestrian);

}  // namespace throng
