#include <algorithm>
#include <cmath>

#include "model/doors.h"
#include "model/parameters.h"
#include "model/pedestrian.h"
#include "model/rules.h"

namespace throng {
namespace {

/// How a surface changes the free step of the pedestrians on it.
struct Gait {
  /// Points up the slope; zero on a level.
  Vector2 uphill;
  /// From the free speed in mm/s to the horizontal step in mm.
  float uphill_factor = 1.0F / kTicksPerSecond;
  float downhill_factor = 1.0F / kTicksPerSecond;
  /// The step on an escalator, where pedestrians stand.
  float belt_step_mm = 0;
  bool is_steep = false;

  float compute_free_step(uint16_t speed_mm_per_s, const Vector2& direction) const {
    const bool is_uphill = direction.x * uphill.x + direction.y * uphill.y > 0;
    return static_cast<float>(speed_mm_per_s) * (is_uphill ? uphill_factor : downhill_factor) + belt_step_mm;
  }
};

Gait compute_gait(const Surface& surface) {
  Gait gait;
  if (surface.kind == Surface::Kind::kLevel) return gait;
  const Point2* from = surface.from_edge;
  const Point2* to = surface.to_edge;
  const auto rise = static_cast<float>(surface.to_elevation_mm - surface.from_elevation_mm);
  const Vector2 axis = {static_cast<float>(to[0].x - from[0].x + to[1].x - from[1].x) / 2,
                        static_cast<float>(to[0].y - from[0].y + to[1].y - from[1].y) / 2};
  const float squared_run = std::max(axis.x * axis.x + axis.y * axis.y, 1.0F);
  const float slope_cosine = std::sqrt(squared_run / (squared_run + rise * rise));
  gait.uphill = {axis.x * rise, axis.y * rise};
  if (surface.kind == Surface::Kind::kStairs) {
    gait.uphill_factor *= kStairsUpFactor;
    gait.downhill_factor *= kStairsDownFactor;
  } else if (surface.kind == Surface::Kind::kRamp) {
    gait.uphill_factor = gait.downhill_factor *= slope_cosine;
  } else {
    gait.uphill_factor = gait.downhill_factor = 0;
    gait.belt_step_mm = static_cast<float>(surface.belt_speed_mm_per_s) * slope_cosine / kTicksPerSecond;
  }
  // Exact for every shape of connector, and cheap because its blocks usually have hidden lanes anyway.
  gait.is_steep = std::abs(rise) > kInteractionRangeMm;
  return gait;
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
        kernel_(get_block_kernel()) {}

  void step_row(const NeighborGrid::Row& row) {
    gait_ = compute_gait(mesh_.surfaces[row.surface]);
    block_.surface = row.surface;
    block_.is_steep = gait_.is_steep;
    block_.crowd_slowdown = gait_.belt_step_mm > 0 ? 0 : kCrowdSlowdown;
    for (uint32_t slot = row.begin; slot < row.end;) {
      slot = collect_agents(slot, row.end);
      if (block_.agent_count != 0) step_block();
    }
  }

 private:
  /// Fills the block with the next owned pedestrians from `slot` on, and returns the slot after them.
  uint32_t collect_agents(uint32_t slot, uint32_t end_slot) {
    const NeighborGrid& grid = context_.grid;
    while (slot < end_slot && !grid.is_owned(slot)) ++slot;
    const int32_t end_x = grid.get_x()[slot] + kMaxBlockWidthMm - NeighborGrid::kColumnWidthMm;
    size_t count = 0;
    for (; slot < end_slot && count < kernel_.lane_count && grid.get_x()[slot] < end_x; ++slot) {
      block_.slots[count] = slot;
      count += grid.is_owned(slot) ? 1 : 0;
    }
    Box2 box;
    for (size_t lane = 0; lane < count; ++lane) {
      block_.agents[lane] = call_.owned[grid.get_owned_index(block_.slots[lane])];
      box.add_point({grid.get_x()[block_.slots[lane]], grid.get_y()[block_.slots[lane]]});
    }
    block_.agent_count = count;
    block_.box = box;
    block_.center = {(box.min.x + box.max.x) >> 1, (box.min.y + box.max.y) >> 1};
    return slot;
  }

  void step_block() {
    const std::span<Entity> agents = std::span(block_.agents).first(block_.agent_count);
    rules_.router.steer_agents(call_.tick, agents, call_.buffers.routes);
    context_.surroundings.load_barriers(*context_.terrain, block_.surface, block_.box,
                                        rules_.obstacle_range_mm, rules_.near_range_mm + kRangeMarginMm);
    if (!context_.surroundings.get_limited_edges().empty()) grant_door_permits(context_, call_.tick, block_);
    load_lanes();
    kernel_.propose_steps(context_, block_);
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
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      const Entity& agent = block_.agents[lane];
      const NeighborTraits& traits = context_.grid.get_traits()[block_.slots[lane]];
      Vector2 direction = is_under_way(agent, call_.tick) ? get_heading_vector(agent.heading) : Vector2{};
      if (agent.is_wide()) [[unlikely]] {
        has_wide_agents_ = true;
        PlaneVector steered = {direction.x, direction.y};
        call_.buffers.vehicles.steer_pedestrian(agent, steered);
        direction = {steered.x, steered.y};
      }
      block_.x[lane] = agent.position.x - block_.center.x;
      block_.y[lane] = agent.position.y - block_.center.y;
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
    return rules_.vehicles.is_near_lanes(box.get_grown(rules_.max_step_mm));
  }

  void move_agents() {
    const bool is_near_lanes = is_block_near_lanes();
    const bool is_on_level = mesh_.surfaces[block_.surface].kind == Surface::Kind::kLevel;
    StepTally& tally = call_.output.tally;
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      const uint32_t index = context_.grid.get_owned_index(block_.slots[lane]);
      Entity& agent = call_.output.next[index] = block_.agents[lane];
      agent.vx = block_.step_x[lane];
      agent.vy = block_.step_y[lane];
      const Point2 target = {agent.position.x + agent.vx, agent.position.y + agent.vy};
      if (is_on_level && !is_near_lanes && mesh_.contains_point(agent.location, target)) [[likely]] {
        agent.position.x = target.x;
        agent.position.y = target.y;
      } else {
        move_through_mesh(agent, target, is_near_lanes);
      }
      if ((agent.flags & kDoorCrossedFlag) != 0) [[unlikely]] {
        release_crossed_door(mesh_, agent);
      }
      if (context_.is_stall_due) update_stall(agent, lane);
      tally.neighbor_count += block_.neighbor_counts[lane];

      const bool is_in_area = mesh_.cells[agent.location].area_set != 0;
      const uint32_t exit = is_in_area ? rules_.router.find_reached_exit(call_.tick, agent) : kNoIndex;
      if (exit != kNoIndex) [[unlikely]] {
        tally.exit_counts.add_count(exit);
        call_.remove_entity(index);
      } else {
        ++(agent.is_trapped() ? tally.trapped_count : tally.active_count);
      }
    }
  }

  /// Moves `agent` to `target`, or stops it when an edge or a vehicle is in the way.
  void move_through_mesh(Entity& agent, const Point2& target, bool is_near_lanes) const {
    const MeshWalk walk = context_.terrain->walk_mesh(agent, target);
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
  Gait gait_;
  bool has_wide_agents_ = false;
};

}  // namespace

void step_pedestrians(const StepCall& call) {
  BlockContext& context = call.buffers.context;
  context.surroundings.reset_cache();
  context.near_range_mm = call.rules.near_range_mm;
  context.is_stall_due = call.tick % kStallInterval == 0;
  Candidates& candidates = context.candidates;
  const size_t capacity = context.grid.get_slot_count() + NeighborGrid::kPaddingCount;
  if (candidates.positions.size() < capacity) {
    candidates.hidden_lanes.resize(capacity);
    for (std::vector<int32_t>* list : {&candidates.positions, &candidates.slots, &candidates.near_indices,
                                       &candidates.ranked_indices, &candidates.behind_indices}) {
      list->resize(capacity);
    }
  }
  PedestrianStepper stepper(call);
  for (const NeighborGrid::Row& row : context.grid.get_rows()) stepper.step_row(row);
}

}  // namespace throng
