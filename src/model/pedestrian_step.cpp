#include <algorithm>
#include <cmath>

#include "model/doors.h"
#include "model/parameters.h"
#include "model/pedestrian.h"
#include "model/rules.h"
#include "routing/gait.h"
#include "routing/plane.h"

namespace throng {
namespace {

template <bool kIsForWrite>
void prefetch_entity(const Entity* entity) {
  __builtin_prefetch(&entity->id, kIsForWrite ? 1 : 0);
  __builtin_prefetch(&entity->flags, kIsForWrite ? 1 : 0);
}

/// Steps the owned pedestrians block by block.
class PedestrianStepper {
 public:
  explicit PedestrianStepper(const StepCall& call)
      : call_(call),
        rules_(call.rules),
        mesh_(call.rules.world->get_mesh()),
        context_(call.buffers.context),
        block_(call.buffers.block),
        kernel_(get_block_kernel()),
        evictions_(call.buffers.evictions),
        has_retreat_(call.rules.vehicles.has_lanes() && call.buffers.vehicles.has_retreat()) {}

  void step_row(const NeighborGrid::Row& row) {
    gait_ = compute_gait(mesh_.surfaces[row.surface]);
    block_.surface = row.surface;
    const Surface& surface = mesh_.surfaces[row.surface];
    block_.is_steep = std::abs(surface.to_elevation_mm - surface.from_elevation_mm) > kInteractionRangeMm;
    block_.is_escalator = surface.kind == Surface::Kind::kEscalator;
    const NeighborGrid& grid = context_.grid;
    const int32_t min_y = grid.get_y()[row.begin] & -NeighborGrid::kRowHeightMm;
    const Box2 row_box = {
        {grid.get_x()[row.begin] - NeighborGrid::kColumnWidthMm, min_y},
        {NeighborGrid::get_column_max(grid.get_x()[row.end - 1]), min_y + NeighborGrid::kRowHeightMm - 1}};
    context_.adjacent_rows = grid.find_rows(row.surface, row_box.get_grown(kInteractionRangeMm));
    context_.surroundings.start_row(row.surface, row_box);
    for (uint32_t slot = row.begin; slot < row.end;) {
      slot = collect_agents(slot, row.end);
      if (block_.agent_count != 0) step_block();
    }
  }

 private:
  /// Fills the block with the next owned pedestrians from `slot` on, and returns the slot after them.
  uint32_t collect_agents(uint32_t slot, uint32_t end_slot) {
    const uint32_t* const sources = context_.grid.get_sources();
    const int32_t* const x = context_.grid.get_x();
    const int32_t* const y = context_.grid.get_y();
    const std::span<const Entity> owned = call_.owned;
    const size_t lane_count = kernel_.lane_count;
    while (slot < end_slot && sources[slot] >= owned.size()) ++slot;
    const int32_t end_x = x[slot] + kMaxBlockWidthMm - NeighborGrid::kColumnWidthMm;
    size_t count = 0;
    for (; slot < end_slot && count < lane_count && x[slot] < end_x; ++slot) {
      block_.slots[count] = slot;
      count += sources[slot] < owned.size() ? 1 : 0;
    }
    Box2 box;
    const Entity* const next = call_.output.next.data();
    for (size_t lane = 0; lane < count; ++lane) {
      const uint32_t own_slot = block_.slots[lane];
      // Entities are in arbitrary order: this block's results and the next block's inputs are not cached.
      prefetch_entity<true>(next + sources[own_slot]);
      prefetch_entity<false>(owned.data() + std::min<size_t>(sources[slot + lane], owned.size() - 1));
      block_.agents[lane] = owned[sources[own_slot]];
      box.add_point({x[own_slot], y[own_slot]});
    }
    block_.agent_count = count;
    block_.box = box;
    block_.center = {(box.min.x + box.max.x) >> 1, (box.min.y + box.max.y) >> 1};
    return slot;
  }

  void step_block() {
    const std::span<Entity> agents = std::span(block_.agents).first(block_.agent_count);
    rules_.router.steer_agents(call_.tick, agents, call_.buffers.routes);
    context_.surroundings.load_barriers(*context_.terrain, block_.box, rules_.obstacle_range_mm,
                                        rules_.near_range_mm + kRangeMarginMm);
    if (!context_.surroundings.get_limited_edges().empty()) grant_door_permits(context_, call_.tick, block_);
    load_lanes();
    kernel_.propose_steps(context_, block_);
    if (retreating_lanes_ != 0) propose_retreat_steps();
    if (has_wide_agents_) slide_along_vehicles();
    kernel_.select_steps(context_, block_);

    if (Router::is_crowding_due(call_.tick)) {
      for (size_t lane = 0; lane < agents.size(); ++lane) {
        Router::record_crowding(agents[lane], block_.neighbor_counts[lane]);
      }
    }
    move_agents();
    call_.output.candidate_count += context_.candidates.count * agents.size();
  }

  void load_lanes() {
    has_wide_agents_ = false;
    retreating_lanes_ = 0;
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      const Entity& agent = block_.agents[lane];
      const NeighborTraits& traits = context_.grid.get_traits()[block_.slots[lane]];
      Vector2 direction =
          get_heading_vector(agent.heading) * static_cast<float>(is_under_way(agent, call_.tick));
      if (block_.slots[lane] >= next_evicted_slot_) [[unlikely]] {
        apply_eviction(agent, block_.slots[lane], direction);
      }
      if (agent.is_wide() || has_retreat_) [[unlikely]] {
        steer_for_vehicles(lane, direction);
      }
      block_.x[lane] = agent.position.x - block_.center.x;
      block_.y[lane] = agent.position.y - block_.center.y;
      block_.cells[lane] = static_cast<int32_t>(agent.location);
      block_.radius_mm[lane] = traits.radius_mm;
      block_.rank[lane] = traits.rank;
      block_.direction_x[lane] = direction.x;
      block_.direction_y[lane] = direction.y;
      block_.free_step_mm[lane] = gait_.compute_free_step(agent.speed, direction);
      block_.last_step_x[lane] = agent.vx;
      block_.last_step_y[lane] = agent.vy;
      if (traits.rank != 0) [[unlikely]] {
        const uint64_t bits =
            draw_random_bits(rules_.definition.seed, agent.id, kNoisePurpose, call_.tick >> 3);
        block_.noise_x[lane] = static_cast<int16_t>(bits) * (kRankedNoiseMm / 32768);
        block_.noise_y[lane] = static_cast<int16_t>(bits >> 16) * (kRankedNoiseMm / 32768);
      }
    }
    // An idle lane at the position of a real one adds no near candidate.
    std::fill(block_.x.begin() + block_.agent_count, block_.x.end(), block_.x[0]);
    std::fill(block_.y.begin() + block_.agent_count, block_.y.end(), block_.y[0]);
  }

  /// Sends a standing `agent` away from the spawn point that it blocks, if any. Slots must ascend.
  void apply_eviction(const Entity& agent, uint32_t slot, Vector2& direction) {
    while (!evictions_.empty() && evictions_.front().slot < slot) evictions_ = evictions_.subspan(1);
    next_evicted_slot_ = evictions_.empty() ? kNoIndex : evictions_.front().slot;
    if (next_evicted_slot_ != slot || !is_evictable(agent, call_.tick)) return;
    const Point2& offset = evictions_.front().offset;
    direction = offset == Point2{} ? get_heading_vector(static_cast<uint8_t>(mix_bits(agent.id)))
                                   : normalize_vector(compute_offset({}, offset));
  }

  void steer_for_vehicles(size_t lane, Vector2& direction) {
    Entity& agent = block_.agents[lane];
    const VehicleStep& vehicles = call_.buffers.vehicles;
    has_wide_agents_ |= agent.is_wide();
    PlaneVector steered = {direction.x, direction.y};
    const std::optional<Point2> origin =
        has_retreat_ ? vehicles.find_retreat_origin(agent.position, steered) : std::nullopt;
    const bool is_retreating = origin && context_.terrain->walk_mesh(agent, *origin).cell != kNoIndex;
    if (is_retreating || (agent.is_wide() && vehicles.steer_pedestrian(agent, steered))) agent.stall = 0;
    if (is_retreating) retreating_lanes_ |= LaneSet{1} << lane;
    direction = is_retreating ? direction * -1.0F : Vector2{steered.x, steered.y};
  }

  /// A packed crowd has no headway, so only the collision test limits these steps.
  void propose_retreat_steps() {
    constexpr float kRetreatStepMm = 60;
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      if (((retreating_lanes_ >> lane) & 1) == 0) continue;
      const uint64_t bits =
          draw_random_bits(rules_.definition.seed, block_.agents[lane].id, kNoisePurpose, call_.tick >> 4);
      const float forward = std::min(kRetreatStepMm, block_.free_step_mm[lane] / 2);
      const float leftward = forward * static_cast<int16_t>(bits) / 32768;
      block_.proposed_step_x[lane] = forward * block_.direction_x[lane] - leftward * block_.direction_y[lane];
      block_.proposed_step_y[lane] = forward * block_.direction_y[lane] + leftward * block_.direction_x[lane];
    }
  }

  void slide_along_vehicles() {
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      if (!block_.agents[lane].is_wide()) continue;
      PlaneVector step = {block_.proposed_step_x[lane], block_.proposed_step_y[lane]};
      call_.buffers.vehicles.slide_step(block_.agents[lane].position, step);
      if (step.x == block_.proposed_step_x[lane] && step.y == block_.proposed_step_y[lane]) continue;
      block_.proposed_step_x[lane] = step.x;
      block_.proposed_step_y[lane] = step.y;
      block_.queued_lanes |= LaneSet{1} << lane;
    }
  }

  bool is_block_near_lanes() const {
    if (!rules_.vehicles.has_lanes()) return false;
    const Surface& surface = mesh_.surfaces[block_.surface];
    const auto [min_z, max_z] = std::minmax(surface.from_elevation_mm, surface.to_elevation_mm);
    const Box3 box = {{block_.box.min.x, block_.box.min.y, min_z},
                      {block_.box.max.x + 1, block_.box.max.y + 1, max_z + 1}};
    return rules_.vehicles.intersects_lanes(box.get_grown(rules_.max_step_mm));
  }

  void move_agents() {
    const bool is_near_lanes = is_block_near_lanes();
    const bool is_plain = mesh_.surfaces[block_.surface].kind == Surface::Kind::kLevel && !is_near_lanes;
    const LaneSet plain_lanes = is_plain ? block_.staying_lanes : 0;
    const uint32_t* const sources = context_.grid.get_sources();
    StepTally& tally = call_.output.tally;
    uint64_t neighbor_count = 0;
    uint64_t trapped_count = 0;
    uint64_t remaining_count = 0;
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      const uint32_t index = sources[block_.slots[lane]];
      Entity& agent = call_.output.next[index] = block_.agents[lane];
      const int16_t step_x = agent.vx = block_.step_x[lane];
      const int16_t step_y = agent.vy = block_.step_y[lane];
      if (((plain_lanes >> lane) & 1) != 0) [[likely]] {
        agent.position.x += step_x;
        agent.position.y += step_y;
      } else {
        move_through_mesh(agent, ((block_.staying_lanes >> lane) & 1) != 0, is_near_lanes);
      }
      if ((agent.flags & kDoorPermitFlag) != 0) [[unlikely]] {
        release_distant_door(mesh_, agent);
      }
      agent.flags =
          (agent.flags & ~kRetreatingFlag) | (((block_.retreating_lanes >> lane) & 1) * kRetreatingFlag);
      if (context_.is_stall_due) update_stall(agent, lane);
      neighbor_count += block_.neighbor_counts[lane];

      const bool is_in_area = mesh_.cells[agent.location].area_set != 0;
      const uint32_t exit = is_in_area ? rules_.router.find_reached_exit(call_.tick, agent) : kNoIndex;
      if (exit != kNoIndex) [[unlikely]] {
        tally.exit_counts.add_count(exit);
        call_.remove_entity(index);
      } else {
        ++remaining_count;
        trapped_count += agent.is_trapped() ? 1 : 0;
      }
    }
    tally.neighbor_count += neighbor_count;
    tally.trapped_count += trapped_count;
    tally.active_count += remaining_count - trapped_count;
  }

  /// Moves `agent` by its velocity, or stops it when an edge or a vehicle is in the way.
  void move_through_mesh(Entity& agent, bool is_staying_in_cell, bool is_near_lanes) const {
    const Point2 target = {agent.position.x + agent.vx, agent.position.y + agent.vy};
    const MeshWalk walk =
        is_staying_in_cell ? MeshWalk{agent.location} : context_.terrain->walk_mesh(agent, target);
    bool is_allowed = walk.cell != kNoIndex;
    bool is_wide = false;
    Point3 position;
    if (is_allowed) {
      const Surface& surface = mesh_.surfaces[mesh_.cells[walk.cell].surface];
      const bool is_level = surface.kind == Surface::Kind::kLevel;
      position = {target.x, target.y,
                  is_level ? surface.from_elevation_mm : compute_elevation(surface, target)};
      is_wide = is_near_lanes && rules_.vehicles.is_on_lanes(position);
      is_allowed =
          std::abs(position.z - agent.position.z) <= kMaxClimbMm &&
          (!(is_wide || agent.is_wide()) || call_.buffers.vehicles.is_step_allowed(agent.position, position));
    }
    if (!is_allowed) {
      agent.vx = agent.vy = 0;
      return;
    }
    agent.position = position;
    agent.location = walk.cell;
    agent.flags = (agent.flags & ~Entity::kWideFlag) | (is_wide ? Entity::kWideFlag : 0);
    for (const uint32_t door : std::span(walk.doors).first(walk.door_count)) {
      record_door_crossing(agent, door, call_.tick, call_.output.tally.door_counts);
    }
  }

  /// Progress is the lesser of the last two steps, so that an oscillation does not count.
  void update_stall(Entity& agent, size_t lane) const {
    const Vector2 direction = {block_.direction_x[lane], block_.direction_y[lane]};
    const float progress =
        std::min(direction.x * static_cast<float>(agent.vx) + direction.y * static_cast<float>(agent.vy),
                 direction.x * static_cast<float>(block_.last_step_x[lane]) +
                     direction.y * static_cast<float>(block_.last_step_y[lane]));
    const bool is_stalled = progress < std::min(kProgressStepMm, block_.free_step_mm[lane] / 4) &&
                            ((block_.queued_lanes >> lane) & 1) == 0;
    const int stall = std::clamp(agent.stall + (is_stalled ? kStallIncrement : -1), 0, kMaxStall);
    agent.stall = direction.x == 0 && direction.y == 0 ? 0 : static_cast<uint8_t>(stall);
  }

  /// Covers the rounding of the kernel's distance test.
  static constexpr int32_t kRangeMarginMm = 20;

  const StepCall& call_;
  const RunRules& rules_;
  const Mesh& mesh_;
  BlockContext& context_;
  Block& block_;
  const BlockKernel kernel_;
  std::span<const Eviction> evictions_;
  const bool has_retreat_;
  LaneSet retreating_lanes_ = 0;
  uint32_t next_evicted_slot_ = 0;
  Gait gait_;
  bool has_wide_agents_ = false;
};

}  // namespace

void step_pedestrians(const StepCall& call) {
  BlockContext& context = call.buffers.context;

  context.near_range_mm = call.rules.near_range_mm;
  context.tick = call.tick;
  context.is_stall_due = call.tick % kStallInterval == 0;
  Candidates& candidates = context.candidates;
  const size_t capacity = context.grid.get_slot_count() + NeighborGrid::kPaddingCount;
  if (candidates.slots.size() < capacity) {
    candidates.hidden_lanes.resize(capacity);
    for (std::vector<int32_t>* list :
         {&candidates.x, &candidates.y, &candidates.slots, &candidates.near_indices,
          &candidates.ranked_indices, &candidates.behind_indices}) {
      list->resize(capacity);
    }
  }
  PedestrianStepper stepper(call);
  for (const NeighborGrid::Row& row : context.grid.get_rows()) stepper.step_row(row);
}

}  // namespace throng
