#include <algorithm>
#include <bit>
#include <cmath>

#include "model/doors/doors.h"
#include "model/exits/exit_capacity.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/passing.h"
#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/pedestrian/simd/block_transfer.h"
#include "model/pedestrian/simd/mover_selector.h"
#include "model/vehicle/vehicle_subsystem.h"
#include "spatial/plane.h"
#include "world/gait.h"

namespace throng {
namespace {

/// Bounds on the extent along x of the pedestrians that share a query for barriers, and on a gap between
/// them.
constexpr int32_t kMaxQueryWidthMm = 3000000;
constexpr int32_t kMaxQueryGapMm = 25000;
/// Several rows share a query if they hold a pedestrian for each such length along x.
constexpr int32_t kSharedQuerySpacingMm = 100000;
/// They are a thin crowd without a pedestrian for each such length.
constexpr int32_t kThinSpacingMm = 250;
/// Up to this many pedestrians, a query of the road footprint for each costs less than one for the block.
constexpr size_t kMaxSmallBlockCount = 3;

/// Steps the owned pedestrians block by block.
class PedestrianStepper {
 public:
  explicit PedestrianStepper(const PedestrianCall& call)
      : call_(call),
        rules_(call.rules),
        vehicles_(get_vehicle_rules(call.rules)),
        traffic_(call.get_buffers<VehicleSubsystem>()),
        mesh_(call.rules.world->get_mesh()),
        context_(call.buffers.context),
        block_(call.buffers.block),
        kernel_(get_block_kernel()),
        doors_(call),
        clearances_(call.buffers.clearances) {}

  /// Steps the first few of `rows`, and returns the others.
  std::span<const NeighborGrid::Row> step_band(std::span<const NeighborGrid::Row> rows) {
    constexpr int32_t kBandHeightMm = 8 * NeighborGrid::kRowHeightMm;
    const NeighborGrid::Row& first = rows.front();
    const auto end = std::ranges::find_if(rows, [&](const NeighborGrid::Row& row) {
      return row.surface != first.surface || row.min_y >= first.min_y + kBandHeightMm;
    });
    const std::span<const NeighborGrid::Row> band(rows.begin(), end);
    Box2 band_box;
    for (const NeighborGrid::Row& row : band) band_box.add_box(context_.grid.get_box(row));
    // The rows of a crowd share one query for barriers. Among a few stragglers, most of its result would be
    // unused.
    const int32_t width_mm = band_box.max.x - band_box.min.x;
    const auto spacing_mm = static_cast<int32_t>(width_mm / (band.back().end - first.begin));
    const bool is_query_shared = width_mm <= kMaxQueryWidthMm && spacing_mm <= kSharedQuerySpacingMm;
    if (is_query_shared) context_.surroundings.query_barriers(*context_.terrain, first.surface, band_box);
    if (spacing_mm > kThinSpacingMm) prefetch_world_data(first.begin, band.back().end);
    const Surface& surface = mesh_.surfaces[first.surface];
    block_.gait = compute_gait(surface);
    block_.surface = first.surface;
    block_.is_steep = std::abs(surface.to_elevation_mm - surface.from_elevation_mm) > kInteractionRangeMm;
    block_.rules = compute_surface_rules(surface);
    for (const NeighborGrid::Row& row : band) step_row(row, is_query_shared);
    return {end, rows.end()};
  }

 private:
  /// In a thin crowd each pedestrian reads other parts of the world. This overlaps their cache misses,
  /// in one loop for each level of indirection.
  void prefetch_world_data(uint32_t begin_slot, uint32_t end_slot) const {
    const NeighborGrid& grid = context_.grid;
    for (uint32_t slot = begin_slot; slot < end_slot; ++slot) {
      __builtin_prefetch(&grid.get_entity(slot).location);
      const uint32_t source = grid.get_sources()[slot];
      if (source >= call_.owned.size()) continue;
      __builtin_prefetch(&call_.output.next[source].position, 1);
      __builtin_prefetch(&call_.output.next[source].flags, 1);
    }
    for (uint32_t slot = begin_slot; slot < end_slot; ++slot)
      __builtin_prefetch(&mesh_.cells[grid.get_entity(slot).location]);
    for (uint32_t slot = begin_slot; slot < end_slot; ++slot) {
      const Entity& pedestrian = grid.get_entity(slot);
      const std::span<const Edge> edges = mesh_.get_edges(pedestrian.location);
      __builtin_prefetch(&edges.front());
      __builtin_prefetch(&edges[edges.size() / 2]);
      __builtin_prefetch(&edges.back());
      vehicles_.get_footprint().prefetch_capsules(pedestrian.position);
    }
  }

  void step_row(const NeighborGrid::Row& row, bool is_query_shared) {
    std::span<const uint32_t> slots = select_movers(call_, row);
    if (slots.empty()) return;
    const NeighborGrid& grid = context_.grid;
    const Box2 row_box = grid.get_box(row);
    context_.adjacent_rows = grid.get_adjacent_rows(row);
    for (size_t index = 0; index < context_.adjacent_rows.size(); ++index) {
      const uint32_t begin = context_.adjacent_rows[index].begin;
      context_.row_windows[index] = {begin, begin};
    }
    block_.box = row_box;
    while (!slots.empty()) {
      std::span<const uint32_t> run = is_query_shared ? slots : find_run(slots);
      slots = slots.subspan(run.size());
      const Box2 run_box = {{grid.get_column_min(grid.get_x()[run.front()]), row_box.min.y},
                            {grid.get_column_max(grid.get_x()[run.back()]), row_box.max.y}};
      if (!is_query_shared) context_.surroundings.query_barriers(*context_.terrain, row.surface, run_box);
      context_.surroundings.select_barriers(run_box);
      is_run_near_roads_ =
          vehicles_.has_lanes() &&
          (run.size() <= kMaxLaneCount || vehicles_.get_footprint().intersects(get_step_box(run_box)));
      while (!run.empty()) {
        run = load_block(run);
        step_block();
      }
    }
  }

  /// The first of `slots` that are close enough to share a query for barriers.
  std::span<const uint32_t> find_run(std::span<const uint32_t> slots) const {
    const int32_t* const x = context_.grid.get_x();
    const int32_t max_x = x[slots.front()] + kMaxQueryWidthMm;
    size_t count = 1;
    while (count < slots.size() && x[slots[count]] <= std::min(max_x, x[slots[count - 1]] + kMaxQueryGapMm))
      ++count;
    return slots.first(count);
  }

  /// Fills the block with the pedestrians of the first of `slots`, and returns the others.
  std::span<const uint32_t> load_block(std::span<const uint32_t> slots) {
    const NeighborGrid& grid = context_.grid;
    const int32_t end_x = grid.get_x()[slots.front()] + kMaxBlockWidthMm - 2 * NeighborGrid::kColumnWidthMm;
    size_t count = std::min(slots.size(), kMaxLaneCount);
    while (grid.get_column_min(grid.get_x()[slots[count - 1]]) >= end_x) --count;
    block_.agent_count = count;
    block_.box.min.x = grid.get_column_min(grid.get_x()[slots.front()]);
    block_.box.max.x = grid.get_column_max(grid.get_x()[slots[count - 1]]);
    transfer_.load_agents(context_, call_.output.next.data(), slots, block_);
    return slots.subspan(count);
  }

  void step_block() {
    Block& block = block_;
    const size_t count = block.agent_count;
    context_.surroundings.load_barriers(*context_.terrain, block, call_.pedestrians.obstacle_range_mm,
                                        call_.pedestrians.near_range_mm + kRangeMarginMm);
    if (block.flagged_lanes != 0 || !context_.surroundings.get_doors().empty()) doors_.apply_limits(block);
    if (!clearances_.empty() && clearances_.front().slot <= block.slots[count - 1]) apply_clearances();
    backing_simd_lanes_ = 0;
    const bool has_wide_agents = block.wide_lanes != 0;
    const bool has_retreat = vehicles_.has_lanes() && traffic_.has_retreat(block.box);
    if (has_wide_agents || has_retreat) steer_for_vehicles(has_retreat);

    if (block.passing_lanes != 0) steer_passing_pedestrians(context_, block);
    kernel_.propose_steps(context_, block);
    if (context_.is_stall_due) update_passing_flags(context_, block);
    if ((backing_simd_lanes_ & block.walking_lanes) != 0) propose_retreat_steps();
    if (has_wide_agents) slide_along_vehicles();
    kernel_.select_steps(context_, block);

    if (is_neighbor_count_due(call_.tick)) {
      for (size_t simd_lane = 0; simd_lane < count; ++simd_lane) {
        Router::record_crowding(*block.agents[simd_lane], block.neighbor_counts[simd_lane]);
        call_.output.tally.neighbor_count += block.neighbor_counts[simd_lane];
      }
    }
    move_agents();
    if (context_.is_stall_due) update_stalls();
  }

  void set_direction(size_t simd_lane, const FloatVector& direction) {
    block_.direction_x[simd_lane] = direction.x;
    block_.direction_y[simd_lane] = direction.y;
  }

  /// Sends standing pedestrians away from the spawn points that they block.
  void apply_clearances() {
    for (size_t simd_lane = 0; simd_lane < block_.agent_count; ++simd_lane) {
      Entity& agent = *block_.agents[simd_lane];
      while (!clearances_.empty() && clearances_.front().slot < block_.slots[simd_lane])
        clearances_ = clearances_.subspan(1);
      if (clearances_.empty() || clearances_.front().slot != block_.slots[simd_lane] ||
          !is_evictable(agent, call_.tick))
        continue;
      if (block_.rank[simd_lane] <= kFlagRanks) {
        // The lowest rank lets it squeeze between the others who stand.
        block_.rank[simd_lane] = kFlagRanks + 1;
        block_.noise_x[simd_lane] = block_.noise_y[simd_lane] = 0;
      }
      // If they still block it, they must give way sooner than they do for a walker.
      if (agent.stall >= 2 * kStallIncrement) agent.stall = std::max<uint8_t>(agent.stall, kDominantStall);
      const Point2& offset = clearances_.front().offset;
      set_direction(simd_lane, offset == Point2{}
                                   ? get_heading_vector(static_cast<uint8_t>(mix_bits(agent.id)))
                                   : normalize_vector(compute_offset({}, offset)));
    }
  }

  void steer_for_vehicles(bool has_retreat) {
    for (size_t simd_lane = 0; simd_lane < block_.agent_count; ++simd_lane) {
      Entity& agent = *block_.agents[simd_lane];
      FloatVector direction = {block_.direction_x[simd_lane], block_.direction_y[simd_lane]};
      const std::optional<Point2> origin =
          has_retreat ? traffic_.find_retreat_origin(agent.position, direction) : std::nullopt;
      if (origin && context_.terrain->walk_mesh(agent, *origin).cell != kNoIndex) {
        backing_simd_lanes_ |= LaneSet{1} << simd_lane;
        direction = {-direction.x, -direction.y};
        agent.stall = 0;
      } else if (!agent.is_wide()) {
        continue;
      } else if (traffic_.steer_pedestrian(agent, direction)) {
        agent.stall = 0;
      }
      set_direction(simd_lane, direction);
    }
  }

  /// A packed crowd has no headway, so only the collision test limits these steps.
  void propose_retreat_steps() {
    constexpr float kRetreatStepMm = 60;
    for (size_t simd_lane = 0; simd_lane < block_.agent_count; ++simd_lane) {
      if (!has_lane(backing_simd_lanes_ & block_.walking_lanes, simd_lane)) continue;
      const uint64_t bits = draw_random_bits(rules_.definition.seed, block_.agents[simd_lane]->id,
                                             kNoisePurpose, call_.tick >> 4);
      const float forward = std::min(kRetreatStepMm, block_.free_step_mm[simd_lane] / 2);
      const float leftward = forward * static_cast<int16_t>(bits) / 32768;
      const FloatVector direction = {block_.direction_x[simd_lane], block_.direction_y[simd_lane]};
      const FloatVector last = {static_cast<float>(block_.last_step_x[simd_lane]),
                                static_cast<float>(block_.last_step_y[simd_lane])};
      // Births rely on the bound that inertia sets on every step.
      const FloatVector step =
          last + (direction * forward + rotate_left(direction) * leftward - last) * kRelaxation;
      block_.proposed_step_x[simd_lane] = step.x;
      block_.proposed_step_y[simd_lane] = step.y;
    }
  }

  void slide_along_vehicles() {
    for (size_t simd_lane = 0; simd_lane < block_.agent_count; ++simd_lane) {
      if (!block_.agents[simd_lane]->is_wide()) continue;
      FloatVector step = {block_.proposed_step_x[simd_lane], block_.proposed_step_y[simd_lane]};
      traffic_.slide_step(block_.agents[simd_lane]->position, step);
      if (step.x == block_.proposed_step_x[simd_lane] && step.y == block_.proposed_step_y[simd_lane])
        continue;
      block_.proposed_step_x[simd_lane] = step.x;
      block_.proposed_step_y[simd_lane] = step.y;
      block_.queued_lanes |= LaneSet{1} << simd_lane;
    }
  }

  bool is_block_small() const { return block_.agent_count <= kMaxSmallBlockCount; }

  bool is_on_road(const Point3& position) const {
    const RoadFootprint& footprint = vehicles_.get_footprint();
    return is_block_small() ? footprint.contains(position)
                            : footprint.contains(position, call_.buffers.nearby_capsules);
  }

  /// Contains the ends of the steps from `box` on the block's surface.
  Box3 get_step_box(const Box2& box) const {
    const Surface& surface = mesh_.surfaces[block_.surface];
    const auto [min_z, max_z] = std::minmax(surface.from_elevation_mm, surface.to_elevation_mm);
    return Box3{{box.min.x, box.min.y, min_z - kMaxClimbMm},
                {box.max.x + 1, box.max.y + 1, max_z + kMaxClimbMm + 1}}
        .get_grown(call_.pedestrians.max_step_mm);
  }

  /// Prepares is_on_road. Returns the SIMD lanes of the block whose step may end in the road footprint.
  LaneSet find_simd_lanes_near_roads() const {
    if (!is_run_near_roads_) return 0;
    if (is_block_small()) return get_agent_lanes(block_);
    const RoadFootprint& footprint = vehicles_.get_footprint();
    std::vector<uint32_t>& capsules = call_.buffers.nearby_capsules;
    footprint.list_capsules(get_step_box(block_.box), capsules);
    LaneSet all_simd_lanes = 0;
    std::erase_if(capsules, [&](uint32_t index) {
      const auto& [axis, radius_mm] = footprint.get_capsule(index);
      const UnitSegment segment = {{axis.start.x, axis.start.y},
                                   axis.direction_x,
                                   axis.direction_y,
                                   static_cast<float>(axis.length_mm)};
      const LaneSet simd_lanes = find_close_lanes(block_, segment, radius_mm + call_.pedestrians.max_step_mm);
      all_simd_lanes |= simd_lanes;
      return simd_lanes == 0;
    });
    return all_simd_lanes;
  }

  /// Writes the results of the block.
  void move_agents() {
    const Block& block = block_;
    const LaneSet near_road_simd_lanes = find_simd_lanes_near_roads();
    const bool is_level = mesh_.surfaces[block.surface].kind == Surface::Kind::kLevel;
    const LaneSet plain_simd_lanes =
        is_level ? block.staying_lanes & ~(near_road_simd_lanes | context_.surroundings.get_door_lanes()) : 0;
    const LaneSet other_simd_lanes =
        ~plain_simd_lanes | block.exit_lanes | block.retreating_lanes | block.flagged_lanes;
    // This completes most SIMD lanes of most blocks.
    transfer_.store_steps(block);
    for (LaneSet simd_lanes = other_simd_lanes & get_agent_lanes(block); simd_lanes != 0;
         simd_lanes &= simd_lanes - 1) {
      const size_t simd_lane = std::countr_zero(simd_lanes);
      complete_move(simd_lane, *block.agents[simd_lane], has_lane(plain_simd_lanes, simd_lane),
                    has_lane(near_road_simd_lanes, simd_lane));
    }
  }

  void update_stalls() const {
    const LaneSet stalled_lanes = ~(block_.advancing_lanes | block_.queued_lanes);
    const LaneSet walking_lanes = block_.walking_lanes;
    for (size_t simd_lane = 0, count = block_.agent_count; simd_lane < count; ++simd_lane) {
      uint8_t& stall = block_.agents[simd_lane]->stall;
      if (stall > kMaxStall) [[unlikely]] {
        stall = stall > kMaxStall + 1 && has_lane(walking_lanes, simd_lane) ? stall - 1 : 0;
        continue;
      }
      const int change = static_cast<int>(has_lane(stalled_lanes, simd_lane)) * (kStallIncrement + 1) - 1;
      stall = static_cast<uint8_t>(std::clamp(stall + change, 0, kMaxStall) *
                                   static_cast<int>(has_lane(walking_lanes, simd_lane)));
    }
  }

  void complete_move(size_t simd_lane, Entity& agent, bool is_plain, bool is_near_road) const {
    const Point2 origin = {block_.x[simd_lane], block_.y[simd_lane]};
    MeshWalk walk;
    bool is_in_exit = has_lane(block_.exit_lanes, simd_lane);
    if (!is_plain) {
      agent.position.x = origin.x;
      agent.position.y = origin.y;
      uint32_t cell = agent.location;
      Point3 target;
      // A step that would climb too much is halved.
      for (;; agent.vx /= 2, agent.vy /= 2) {
        target = {origin.x + agent.vx, origin.y + agent.vy, 0};
        if (!has_lane(block_.staying_lanes, simd_lane)) {
          walk = context_.terrain->walk_mesh(agent, {target.x, target.y});
          cell = walk.cell;
        }
        if (cell == kNoIndex) break;
        const Surface& surface = mesh_.surfaces[mesh_.cells[cell].surface];
        target.z = surface.kind == Surface::Kind::kLevel ? surface.from_elevation_mm
                                                         : compute_elevation(surface, {target.x, target.y});
        if (std::abs(target.z - agent.position.z) <= kMaxClimbMm || (agent.vx == 0 && agent.vy == 0)) break;
      }
      if (cell == kNoIndex || !try_move(agent, target, cell, is_near_road)) {
        agent.vx = agent.vy = 0;
        walk.exit_cell_count = 0;
        block_.advancing_lanes &= ~(LaneSet{1} << simd_lane);
      }
      is_in_exit = context_.terrain->is_in_exit(agent.location);
    }
    agent.flags = (agent.flags & ~kRetreatingFlag) |
                  (has_lane(block_.retreating_lanes, simd_lane) ? kRetreatingFlag : 0);
    if (!is_under_way(agent, call_.tick)) agent.flags &= ~kPassingFlag;

    const uint32_t exit =
        is_in_exit || walk.exit_cell_count != 0 ? call_.find_reached_exit(agent, walk) : kNoIndex;
    if (has_lane(context_.surroundings.get_door_lanes(), simd_lane) || (agent.flags & kDoorStateFlag) != 0)
      doors_.record_step(agent, origin, exit != kNoIndex, call_.output.tally.door_counts);
    // The counters of an exit with a capacity admit it in a later step.
    if (exit == kNoIndex || rules_.get_subsystem<ExitCapacities>().has_capacity(exit)) return;
    const auto index = static_cast<uint32_t>(&agent - call_.output.next.data());
    if (!std::ranges::binary_search(call_.get_buffers<ExitCapacities>().admissions, index, {},
                                    &Admission::index))
      call_.remove_pedestrian(index, exit);
  }

  /// Moves `agent` to `position` in `cell`, unless a door, a step in elevation or a vehicle is in the way.
  bool try_move(Entity& agent, const Point3& position, uint32_t cell, bool is_near_road) const {
    if (!doors_.is_step_allowed(agent, {position.x, position.y})) return false;
    const bool is_wide = is_near_road && is_on_road(position);
    if (std::abs(position.z - agent.position.z) > kMaxClimbMm ||
        ((is_wide || agent.is_wide()) && !traffic_.is_step_allowed(agent.position, position)))
      return false;
    agent.position = position;
    agent.location = cell;
    agent.flags = (agent.flags & ~Entity::kWideFlag) | (is_wide ? Entity::kWideFlag : 0);
    return true;
  }

  /// Covers the rounding of the kernel's distance test.
  static constexpr int32_t kRangeMarginMm = 20;

  const PedestrianCall& call_;
  const RunRules& rules_;
  const VehicleRules& vehicles_;
  const VehicleStep& traffic_;
  const Mesh& mesh_;
  BlockContext& context_;
  Block& block_;
  const BlockKernel kernel_;
  const DoorStep doors_;
  const BlockTransfer transfer_ = get_block_transfer();
  std::span<const SpawnClearance> clearances_;
  /// False only if no step of the current run can end in the road footprint.
  bool is_run_near_roads_ = false;
  /// The SIMD lanes of the current block that back away for a vehicle.
  LaneSet backing_simd_lanes_ = 0;
};

}  // namespace

void step_pedestrians(const PedestrianCall& call) {
  BlockContext& context = call.buffers.context;

  context.near_range_mm = call.pedestrians.near_range_mm;
  context.tick = call.tick;
  context.is_stall_due = call.tick % kStallInterval == 0;
  const uint64_t seed = call.rules.definition.seed;
  context.noise_key = draw_random_bits(seed, 0, kNoisePurpose, call.tick >> 3);
  context.back_off_key = draw_random_bits(seed, 0, kBackOffPurpose, call.tick >> 4);
  context.candidate_count = 0;
  PedestrianStepper stepper(call);
  call.output.tally.trapped_count += context.grid.get_trapped_count();
  call.output.tally.active_count +=
      call.owned.size() - context.grid.get_other_indices().size() - context.grid.get_inactive_count();
  wake_idle_pedestrians(call);
  for (std::span<const NeighborGrid::Row> rows = context.grid.get_rows(); !rows.empty();)
    rows = stepper.step_band(rows);
  call.output.candidate_count += context.candidate_count;
}

}  // namespace throng
