#include "model/pedestrian/block_stepper.h"

#include <algorithm>
#include <bit>

#include "model/exits/exit_capacity.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/passing.h"
#include "model/pedestrian/pedestrian.h"
#include "spatial/plane.h"
#include "world/gait.h"

namespace throng {

static_assert(kMaxStepMm + kStepRoundingMm < TrafficFilter::kMarginMm);

BlockStepper::BlockStepper(const PedestrianCall& call)
    : call_(call),
      vehicles_(get_vehicle_rules(call.rules)),
      traffic_(call.get_buffers<VehicleSubsystem>()),
      mesh_(call.rules.world->get_mesh()),
      context_(call.buffers.context),
      block_(call.buffers.block),
      doors_(call),
      clearances_(call.buffers.clearances) {}

void BlockStepper::step_ordinary_block(bool is_near_roads) {
  Block& block = block_;
  // These lanes have most of the cells that classify_cells reads.
  const std::array cells = {block.cells[0], block.cells[block.agent_count / 2],
                            block.cells[block.agent_count - 1]};
  for (const int32_t cell : cells) __builtin_prefetch(&mesh_.cells[cell]);
  context_.surroundings.load_barriers(*context_.terrain, block, call_.pedestrians.obstacle_range_mm,
                                      call_.pedestrians.near_range_mm + kRangeMarginMm);
  if (!context_.surroundings.get_doors().empty()) doors_.apply_limits(block);
  if (!clearances_.empty() && clearances_.front().slot <= block.slots.back()) apply_clearances();
  find_traffic_lanes();
  steer_for_vehicles(vehicles_.has_lanes() && traffic_.has_retreat(block.box));
  if (block.passing_lanes != 0) steer_passing_pedestrians(context_, block);
  for (const int32_t cell : cells) {
    const std::span<const Edge> edges = mesh_.get_edges(cell);
    for (const Edge* edge : {&edges.front(), &edges[edges.size() / 2], &edges.back()})
      __builtin_prefetch(edge);
  }
  kernel_.propose_steps(context_, block);
  select_steps();
  kernel_.classify_cells(*context_.terrain, block);
  const bool is_level = mesh_.surfaces[block.surface].kind == Surface::Kind::kLevel;
  block.road_lanes = is_level && is_near_roads ? find_road_lanes() : 0;
  move_agents(is_level);
}

void BlockStepper::step_mixed_block() {
  const MixedLanes& lanes = call_.buffers.mixed_lanes;
  context_.surroundings.reset_barriers(lanes.flanked_lanes);
  find_traffic_lanes();
  steer_for_vehicles(false);
  kernel_.propose_mixed_steps(context_, block_, lanes);
  select_steps();
  classify_mixed_steps(call_);
  move_agents(true);
}

Box3 BlockStepper::get_step_box(const Box2& box) const {
  const Surface& surface = mesh_.surfaces[block_.surface];
  const auto [min_z, max_z] = std::minmax(surface.from_elevation_mm, surface.to_elevation_mm);
  return Box3{{box.min.x, box.min.y, min_z}, {box.max.x + 1, box.max.y + 1, max_z + 1}}.get_grown(
      call_.pedestrians.max_step_mm);
}

void BlockStepper::find_traffic_lanes() {
  backing_simd_lanes_ = 0;
  traffic_lanes_ = block_.wide_lanes & get_agent_lanes(block_);
  if (traffic_lanes_ == 0 || !call_.buffers.uses_shortcuts) return;
  if (filter_ == nullptr) filter_ = &traffic_.ensure_traffic_filter();
  for (LaneSet lanes = traffic_lanes_; lanes != 0; lanes &= lanes - 1) {
    const size_t simd_lane = std::countr_zero(lanes);
    traffic_lanes_ ^= LaneSet{!filter_->is_near_traffic({block_.x[simd_lane], block_.y[simd_lane]})}
                      << simd_lane;
  }
}

void BlockStepper::set_direction(size_t simd_lane, const FloatVector& direction) {
  block_.direction_x[simd_lane] = direction.x;
  block_.direction_y[simd_lane] = direction.y;
}

void BlockStepper::apply_clearances() {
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
    set_direction(simd_lane, offset == Point2{} ? get_heading_vector(static_cast<uint8_t>(mix_bits(agent.id)))
                                                : normalize_vector(compute_offset({}, offset)));
  }
}

void BlockStepper::steer_for_vehicles(bool has_retreat) {
  for (LaneSet lanes = has_retreat ? get_agent_lanes(block_) : traffic_lanes_; lanes != 0;
       lanes &= lanes - 1) {
    const size_t simd_lane = std::countr_zero(lanes);
    Entity& agent = *block_.agents[simd_lane];
    FloatVector direction = {block_.direction_x[simd_lane], block_.direction_y[simd_lane]};
    const std::optional<Point2> origin =
        has_retreat ? traffic_.find_retreat_origin(agent.position, direction) : std::nullopt;
    if (origin && context_.terrain->walk_mesh(agent, *origin).cell != kNoIndex) {
      backing_simd_lanes_ |= LaneSet{1} << simd_lane;
      direction = {-direction.x, -direction.y};
      agent.stall = 0;
    } else if (!has_lane(traffic_lanes_, simd_lane)) {
      continue;
    } else if (traffic_.steer_pedestrian(agent, direction)) {
      agent.stall = 0;
    }
    set_direction(simd_lane, direction);
  }
}

void BlockStepper::propose_retreat_steps() {
  constexpr float kRetreatStepMm = 60;
  for (size_t simd_lane = 0; simd_lane < block_.agent_count; ++simd_lane) {
    if (!has_lane(backing_simd_lanes_ & block_.walking_lanes, simd_lane)) continue;
    const uint64_t bits = draw_random_bits(call_.rules.definition.seed, block_.agents[simd_lane]->id,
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

void BlockStepper::slide_along_vehicles() {
  for (LaneSet lanes = traffic_lanes_; lanes != 0; lanes &= lanes - 1) {
    const size_t simd_lane = std::countr_zero(lanes);
    FloatVector step = {block_.proposed_step_x[simd_lane], block_.proposed_step_y[simd_lane]};
    traffic_.slide_step(*block_.agents[simd_lane], step);
    if (step.x == block_.proposed_step_x[simd_lane] && step.y == block_.proposed_step_y[simd_lane]) continue;
    block_.proposed_step_x[simd_lane] = step.x;
    block_.proposed_step_y[simd_lane] = step.y;
    block_.queued_lanes |= LaneSet{1} << simd_lane;
  }
}

void BlockStepper::select_steps() {
  if (context_.is_stall_due) update_passing_flags(context_, block_);
  if ((backing_simd_lanes_ & block_.walking_lanes) != 0) propose_retreat_steps();
  slide_along_vehicles();
  kernel_.select_steps(context_, block_);
}

LaneSet BlockStepper::find_road_lanes() const {
  // Up to this many pedestrians, a query of the footprint for each costs less than one for the block.
  constexpr size_t kMaxSmallBlockCount = 3;
  const RoadFootprint& footprint = vehicles_.get_footprint();
  LaneSet lanes = 0;
  if (block_.agent_count <= kMaxSmallBlockCount) {
    for (size_t lane = 0; lane < block_.agent_count; ++lane) {
      const Point3 end = {block_.x[lane] + block_.step_x[lane], block_.y[lane] + block_.step_y[lane],
                          block_.z[lane]};
      lanes |= LaneSet{footprint.contains(end)} << lane;
    }
    return lanes;
  }
  footprint.list_capsules(get_step_box(block_.box), call_.buffers.nearby_capsules);
  for (const uint32_t index : call_.buffers.nearby_capsules) {
    const RoadFootprint::Capsule& capsule = footprint.get_capsule(index);
    if (std::abs(block_.z[0] - capsule.axis.start.z) < kVehicleHeightMm)
      lanes |= find_capsule_lanes(block_, capsule);
  }
  return lanes;
}

void BlockStepper::move_agents(bool is_level) {
  const Block& block = block_;
  if (is_neighbor_count_due(call_.tick)) {
    for (size_t simd_lane = 0; simd_lane < block.agent_count; ++simd_lane) {
      if (is_dormant(*block.agents[simd_lane], call_.tick)) continue;
      Router::record_crowding(*block.agents[simd_lane], block.neighbor_counts[simd_lane]);
      call_.output.tally.neighbor_count += block.neighbor_counts[simd_lane];
    }
  }
  const LaneSet checked_lanes =
      (block.road_lanes ^ block.wide_lanes) | traffic_lanes_ | context_.surroundings.get_door_lanes();
  const LaneSet plain_lanes = is_level ? block.staying_lanes & ~checked_lanes : 0;
  const LaneSet other_lanes = ~plain_lanes | block.exit_lanes | block.retreating_lanes | block.flagged_lanes;
  // This completes most SIMD lanes of most blocks.
  transfer_.store_steps(block);
  for (LaneSet lanes = other_lanes & get_agent_lanes(block); lanes != 0; lanes &= lanes - 1) {
    const size_t simd_lane = std::countr_zero(lanes);
    complete_move(simd_lane, has_lane(plain_lanes, simd_lane), is_level);
  }
  if (context_.is_stall_due) update_stalls();
}

void BlockStepper::complete_move(size_t simd_lane, bool is_plain, bool is_level) const {
  Entity& agent = *block_.agents[simd_lane];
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
    if (cell == kNoIndex || !try_move(simd_lane, target, cell, is_level)) {
      agent.vx = agent.vy = 0;
      walk.exit_cell_count = 0;
      block_.advancing_lanes &= ~(LaneSet{1} << simd_lane);
    }
    is_in_exit = context_.terrain->is_in_exit(agent.location);
  }
  agent.flags =
      (agent.flags & ~kRetreatingFlag) | (has_lane(block_.retreating_lanes, simd_lane) ? kRetreatingFlag : 0);
  if (!is_under_way(agent, call_.tick)) agent.flags &= ~kPassingFlag;

  const uint32_t exit =
      is_in_exit || walk.exit_cell_count != 0 ? call_.find_reached_exit(agent, walk) : kNoIndex;
  if (has_lane(context_.surroundings.get_door_lanes(), simd_lane) || has_door_state(agent))
    doors_.record_step(agent, origin, exit != kNoIndex, call_.output.tally.door_counts);
  // The counters of an exit with a capacity admit it in a later step.
  if (exit == kNoIndex || call_.rules.get_subsystem<ExitCapacities>().has_capacity(exit)) return;
  const auto index = static_cast<uint32_t>(&agent - call_.output.next.data());
  if (!std::ranges::binary_search(call_.get_buffers<ExitCapacities>().admissions, index, {},
                                  &Admission::index))
    call_.remove_pedestrian(index, exit);
}

bool BlockStepper::try_move(size_t simd_lane, const Point3& position, uint32_t cell, bool is_level) const {
  Entity& agent = *block_.agents[simd_lane];
  if (!doors_.is_step_allowed(agent, {position.x, position.y}) ||
      std::abs(position.z - agent.position.z) > kMaxClimbMm)
    return false;
  const bool is_flat = position.z == agent.position.z;
  const bool is_classified =
      is_level && is_flat && agent.vx == block_.step_x[simd_lane] && agent.vy == block_.step_y[simd_lane];
  const bool is_wide = is_classified ? has_lane(block_.road_lanes, simd_lane)
                                     : vehicles_.has_lanes() && vehicles_.is_on_lanes(position);
  const bool may_meet_traffic = agent.is_wide() ? !is_flat || has_lane(traffic_lanes_, simd_lane) : is_wide;
  if (may_meet_traffic && !traffic_.is_step_allowed(agent, position)) return false;
  agent.position = position;
  agent.location = cell;
  agent.flags = (agent.flags & ~Entity::kWideFlag) | (is_wide ? Entity::kWideFlag : 0);
  return true;
}

void BlockStepper::update_stalls() const {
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

}  // namespace throng
