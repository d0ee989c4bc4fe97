#pragma once

#include <optional>
#include <vector>

#include "model/core/step_call.h"
#include "model/pedestrian/simd/block.h"
#include "routing/queue_table.h"

namespace throng {

/// A standing pedestrian that blocks an overdue spawn point, and its offset from that point.
struct SpawnClearance {
  uint32_t slot = 0;
  Point2 offset;
};

/// Routes, steers and moves the pedestrians (docs/model.md).
class PedestrianSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kPedestrians;
  using Table = QueueTable;

  struct Buffers {
    /// Sorted by slot. The first phase of BirthSubsystem fills it.
    std::vector<SpawnClearance> clearances;
    /// Whether steps skip idle pedestrians, form mixed blocks and use the TrafficFilter. None of these
    /// changes a result, and only the test of that clears it.
    bool uses_shortcuts = true;
    /// Some of the slots of the grid.
    AlignedVector<int32_t> listed_slots;
    /// The storage of `context.terrain`, valid during one step.
    std::optional<Terrain> terrain;
    BlockContext context;
    Block block;
    ThinMovers thin_movers;
    MixedLanes mixed_lanes;
    /// The capsules of the road footprint that are near the current block.
    std::vector<uint32_t> nearby_capsules;
    RouteWorkspace routes;
  };

  explicit PedestrianSubsystem(const RunRules& rules);

  Reach get_reach() const override;
  /// Also creates the spawn points, which the same placement yields.
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Steers the owned pedestrians in `output.next`, and loads the neighbour grid.
  void prepare_step(const StepCall& call) const override;
  void step_entities(const StepCall& call) const override;
  Bytes encode_section(const SectionEncodeCall& call) const override;
  std::shared_ptr<const void> load_section(const SectionLoadCall& call) const override;

  const CellSegments& get_cell_segments() const { return *cell_segments_; }

  /// Bounds the length of every pedestrian's step.
  int32_t max_step_mm = 0;
  /// BlockContext::near_range_mm.
  int32_t near_range_mm = 0;
  /// An obstacle further from a pedestrian's centre does not affect its step.
  int32_t obstacle_range_mm = 0;
  /// A standing pedestrian gives way to no dominant one that is further away.
  int32_t give_way_range_mm = 0;

 private:
  const RunRules& rules_;
  GridTables grid_tables_;
  std::unique_ptr<const CellSegments> cell_segments_;
};

/// A StepCall for the rules that read pedestrians, valid after their first phase.
struct PedestrianCall : StepCall {
  explicit PedestrianCall(const StepCall& call)
      : StepCall(call),
        pedestrians(rules.get_subsystem<PedestrianSubsystem>()),
        buffers(get_buffers<PedestrianSubsystem>()) {}

  /// Removes the pedestrian owned[index] by `exit`, after step_pedestrians has tallied it.
  void remove_pedestrian(uint32_t index, uint32_t exit) const;

  /// The first exit that would remove `pedestrian`, on `walk` or else in its cell; kNoIndex if there is none.
  uint32_t find_reached_exit(Entity pedestrian, const MeshWalk& walk) const;

  const PedestrianSubsystem& pedestrians;
  PedestrianSubsystem::Buffers& buffers;
};

/// Steps the owned pedestrians, which `output.next` holds as steered, and tallies them.
void step_pedestrians(const PedestrianCall& call);

/// Completes a new pedestrian of the state at `tick`, given its ID, position, cell and cohort.
void initialize_pedestrian(const RunRules& rules, Tick tick, Entity& pedestrian);

}  // namespace throng
