#include "model/doors/doors.h"

#include <cmath>
#include <optional>
#include <tuple>

#include "entity/congestion_schedule.h"
#include "model/pedestrian/pedestrian.h"
#include "spatial/plane.h"
#include "world/gait.h"
#include "world/opening_flow.h"

namespace throng {
namespace {

constexpr int32_t kPermitRangeMm = 1200;
/// Permits are issued slightly below the limit, because the time from a permit to its crossing varies.
constexpr double kPermitRateFactor = 0.98;
/// The weight of those with the other scope in a segment's share of a divided flow. Each scope gathers at its
/// own permit points, so unweighted shares add up to about 1.07.
constexpr double kOtherScopeWeight = 1.25;
/// No permit is issued where this many are still unused, which bounds the burst after a blockage.
constexpr int kMaxUnusedPermitCount = 3;
/// A pedestrian whose heading crosses a segment within this distance is about to pass it.
constexpr float kArrivalMm = 600;
/// Within this distance it blocks the segment for others.
constexpr float kBlockingMm = 300;
/// A pedestrian forgets a door at these distances from it.
constexpr double kCrossedReleaseMm = 600;
constexpr double kUnusedReleaseMm = 1500;
static_assert(2 * kUnusedReleaseMm < DoorSegment::kColorRangeMm);

/// What a pedestrian remembers of the doors around it, as a bit for each DoorSegment::color.
struct DoorMemory {
  uint16_t permits = 0;
  uint16_t crossings = 0;
};
static_assert(DoorSegment::kColorCount <= 16);

DoorMemory get_door_memory(const Entity& pedestrian) {
  if ((pedestrian.flags & kDoorMemoryFlag) == 0) return {};
  return {static_cast<uint16_t>(pedestrian.timer), static_cast<uint16_t>(pedestrian.timer >> 16)};
}

/// The pre-movement time of `pedestrian` must be over.
void set_door_memory(Entity& pedestrian, const DoorMemory& memory) {
  const uint32_t bits = memory.permits | uint32_t{memory.crossings} << 16;
  if (bits == 0 && (pedestrian.flags & kDoorMemoryFlag) == 0) return;
  pedestrian.timer = bits;
  pedestrian.flags = bits == 0 ? pedestrian.flags & ~kDoorMemoryFlag : pedestrian.flags | kDoorMemoryFlag;
}

bool is_approaching(const Entity& pedestrian, const DoorSegment& segment) {
  const FloatVector direction = get_heading_vector(pedestrian.heading);
  const float leftward = static_cast<float>(segment.end.x - segment.start.x) * direction.y -
                         static_cast<float>(segment.end.y - segment.start.y) * direction.x;
  return segment.is_on_left(get_plane_position(pedestrian)) == (leftward < 0);
}

/// Whether the heading of `pedestrian` crosses `segment` within `distance_mm`.
bool is_heading_across(const Entity& pedestrian, const DoorSegment& segment, float distance_mm) {
  const FloatVector direction = get_heading_vector(pedestrian.heading);
  const Point2 position = get_plane_position(pedestrian);
  return segment.is_crossed(position, {position.x + static_cast<int32_t>(direction.x * distance_mm),
                                       position.y + static_cast<int32_t>(direction.y * distance_mm)});
}

/// Whether the point of `segment` that is nearest to `position` is one of its ends.
bool is_beside(const DoorSegment& segment, const Point2& position) {
  return compute_dot(segment.start, segment.end, position) < 0 ||
         compute_dot(segment.end, segment.start, position) < 0;
}

/// The offset from `position` of a point just beyond the nearest part of the permit line of `segment`.
FloatVector compute_crossing_aim(const DoorSegment& segment, const Point2& position) {
  constexpr float kInsetMm = 200;
  constexpr float kDepthMm = 50;
  const auto& [start, end] = segment.permit_line;
  const float length_mm = compute_length(compute_offset(start, end));
  const FloatVector along = compute_offset(start, end) * (1 / length_mm);
  const FloatVector offset = compute_offset(position, start);
  const float inset_mm = std::min(kInsetMm, length_mm / 2);
  return offset + along * std::clamp(-compute_dot(offset, along), inset_mm, length_mm - inset_mm) +
         rotate_left(along) * (segment.is_on_left(position) ? -kDepthMm : kDepthMm);
}

/// At the opening of an exit, a slow or large pedestrian can use only a share of the permits, and the others
/// lapse while it is the winner.
bool can_use_permit(const DoorSegment& segment, uint64_t permit, double speed_mm_per_s, double radius_mm) {
  return segment.opening_width_mm == 0 ||
         compute_permit_fraction(permit) <
             compute_opening_flow_share(segment.opening_width_mm, speed_mm_per_s, radius_mm);
}

/// Whether `permit` is among the fraction `share` of all permits. Multiples of the square root of 2 spread
/// evenly, and are independent of compute_permit_fraction, which selects the point of a pool.
bool is_permit_in_share(uint64_t permit, double share) {
  constexpr uint32_t kRootTwoFraction = 0x6A09E667;
  return static_cast<uint32_t>(permit * kRootTwoFraction) < share * (UINT32_MAX + 1.0);
}

/// Whether `pedestrian` moves at no more than half of its preferred speed.
bool is_slowed(const Entity& pedestrian) {
  const int32_t half_step_mm = pedestrian.speed / (2 * kTicksPerSecond);
  return compute_squared_speed(pedestrian) <= half_step_mm * half_step_mm;
}

/// Calls `visit(slot, position, squared_distance)` for each pedestrian under way in range of a permit that
/// `segment` issues at `point`.
template <typename Visit>
void visit_rivals(const BlockContext& context, const DoorSegment& segment, const Point2& point,
                  const Visit& visit) {
  const Terrain& terrain = *context.terrain;
  const int32_t elevation_mm = terrain.get_mesh().surfaces[segment.level].from_elevation_mm;
  const auto visit_slot = [&](uint32_t slot, const Point2& position) {
    const Entity& rival = context.grid.get_entity(slot);
    const int64_t squared_distance = compute_squared_distance(position, point);
    if (squared_distance < kPermitRangeMm * kPermitRangeMm &&
        std::abs(rival.position.z - elevation_mm) <= kPermitRangeMm && is_under_way(rival, context.tick))
      visit(slot, position, squared_distance);
    return false;
  };
  for (const uint32_t surface : terrain.get_doors().get_surfaces(segment))
    context.grid.find_slot(surface, Box2{point, point}.get_grown(kPermitRangeMm), visit_slot);
}

}  // namespace

uint32_t DoorStep::find_removing_exit(const DoorSegment& segment, uint32_t cell,
                                      const Entity& pedestrian) const {
  Entity entered = make_moved_pedestrian(pedestrian, cell, segment.get_midpoint());
  RouteState state = get_route_state(entered);
  const bool has_zone = state.has_zone != 0;
  state.has_zone = 0;
  set_route_state(entered, state);
  const uint32_t exit = call_.table.router->find_reached_exit(context_.tick, entered);
  if (!has_zone) return exit;
  const Population& population = call_.rules.world->get_population();
  const auto vias = population.get_vias(population.cohorts[pedestrian.cohort]).subspan(pedestrian.stage);
  const auto is_in_exit = [&](const Via& via) { return subsystem_.is_zone_in_exit(via.zone, exit); };
  return std::ranges::all_of(vias, is_in_exit) ? exit : kNoIndex;
}

bool DoorStep::is_leaving(const DoorSegment& segment, const Entity& pedestrian) const {
  const uint32_t exit = find_removing_exit(segment, segment.exit_cell, pedestrian);
  return exit != kNoIndex && (segment.exit == kNoIndex || segment.exit == exit);
}

bool DoorStep::is_in_scope(const DoorSegment& segment, const Entity& pedestrian) const {
  if (segment.scope == DoorSegment::Scope::kEveryone) return true;
  if (segment.scope == DoorSegment::Scope::kPassing) return !is_leaving(segment, pedestrian);
  if (!is_leaving(segment, pedestrian)) return false;
  return segment.source_cell == kNoIndex ||
         find_removing_exit(segment, segment.source_cell, pedestrian) == kNoIndex;
}

bool DoorStep::is_held(const DoorSegment& segment, const Entity& pedestrian) const {
  return (get_door_memory(pedestrian).permits & segment.get_color_bit()) == 0 &&
         (segment.scope != DoorSegment::Scope::kLeaving ||
          segment.is_on_left(get_plane_position(pedestrian))) &&
         is_in_scope(segment, pedestrian);
}

uint32_t DoorStep::find_permit_winner(const DoorSegment& segment, const Point2& point) const {
  // Those who face away from the segment or retreat come last, unless they make room in a narrow passage.
  // So do those with the permit of an adjacent limit, unless they block this one or the two are in series.
  using Rank = std::tuple<bool, int64_t, EntityId, uint32_t>;
  Rank winner = {true, INT64_MAX, 0, kNoIndex};
  // Among those who stand before the segment with the permit of another one. Where limits are in series, they
  // could otherwise hold all unused permits of each, and nobody both.
  Rank second_winner = winner;
  int unused_count = 0;
  // Among those round a corner of a pooled border. They get a permit that would lapse, one at a time.
  Rank corner_winner = winner;
  bool has_corner_permit = false;
  const auto visit_rival = [&](uint32_t slot, const Point2& position, int64_t squared_distance) {
    const Entity& rival = context_.grid.get_entity(slot);
    const bool is_bound = is_in_scope(segment, rival);
    // The permits of a side between two open exits go to those in front, since nobody crosses that side.
    if (!is_bound && !(segment.is_shared && segment.pool != kNoIndex && is_leaving(segment, rival))) return;
    const DoorMemory memory = get_door_memory(rival);
    if (is_bound && segment.scope == DoorSegment::Scope::kLeaving && !segment.is_on_left(position)) {
      has_corner_permit |= (memory.permits & segment.get_color_bit()) != 0;
      corner_winner = std::min(corner_winner, {false, squared_distance, rival.id, slot});
      return;
    }
    const bool is_advancing = is_approaching(rival, segment) && !is_retreating(rival);
    const int unused_permits = memory.permits & ~memory.crossings;
    if ((memory.permits & segment.get_color_bit()) == 0) {
      const bool has_adjacent_permit =
          (memory.permits & segment.adjacent_colors & ~segment.series_colors) != 0 &&
          !is_heading_across(rival, segment, kBlockingMm);
      const Rank rank = {has_adjacent_permit || (!is_advancing && (rival.flags & kPassingFlag) == 0),
                         squared_distance, rival.id, slot};
      winner = std::min(winner, rank);
      if (unused_permits != 0 && is_heading_across(rival, segment, kArrivalMm))
        second_winner = std::min(second_winner, rank);
    } else if ((unused_permits & segment.get_color_bit()) != 0 && is_advancing) {
      ++unused_count;
    }
  };
  visit_rivals(context_, segment, point, visit_rival);
  if (std::get<3>(winner) == kNoIndex && segment.pool != kNoIndex && !has_corner_permit)
    winner = corner_winner;
  return std::get<3>(unused_count < kMaxUnusedPermitCount ? winner : second_winner);
}

double DoorStep::measure_demand_share(const DoorSegment& segment, const Point2& point) const {
  const int colors = segment.get_color_bit() | (segment.adjacent_colors & ~segment.series_colors);
  int own_count = 0;
  int other_count = 0;
  visit_rivals(context_, segment, point, [&](uint32_t slot, const Point2&, int64_t) {
    const Entity& rival = context_.grid.get_entity(slot);
    if ((get_door_memory(rival).permits & colors) != 0 || !is_slowed(rival)) return;
    // A queue behind a wall is not for this door.
    if (context_.terrain->walk_mesh(rival, point).cell == kNoIndex) return;
    const bool has_scope = is_leaving(segment, rival) == (segment.scope == DoorSegment::Scope::kLeaving);
    ++(has_scope ? own_count : other_count);
  });
  // The winner of the permit need not be waiting.
  own_count = std::max(own_count, 1);
  return own_count / (own_count + kOtherScopeWeight * other_count);
}

void DoorStep::issue_permits(const DoorSegment& segment, Block& block) const {
  const auto& [start, end] = segment.permit_line;
  const PermitPool* pool = segment.pool == kNoIndex ? nullptr : &get_pool(segment.pool);
  const double flow = pool != nullptr ? pool->get_flow() : segment.max_flow;
  const double permits_per_tick = flow * kPermitRateFactor / kTicksPerSecond;
  const uint64_t key = pool != nullptr ? segment.pool
                                       : uint64_t{static_cast<uint32_t>(start.x + end.x)} << 32 |
                                             static_cast<uint32_t>(start.y + end.y);
  const double phase = static_cast<double>(mix_bits(key) >> 56) / 256;
  const auto count_permits = [&](double end_tick) {
    return static_cast<uint64_t>(end_tick * permits_per_tick + phase);
  };
  const uint64_t point_count = pool != nullptr ? pool->points.size() : count_permit_points(segment);
  const uint64_t first_permit = count_permits(context_.tick);
  const uint64_t end_permit = std::min(count_permits(context_.tick + 1.0), first_permit + point_count);
  for (uint64_t permit = first_permit; permit < end_permit; ++permit) {
    const PermitPool::Point* pooled = pool != nullptr ? &pool->select_point(permit) : nullptr;
    if (pooled != nullptr && &call_.rules.doors.segments[pooled->segment] != &segment) continue;
    const Point2 point =
        pooled != nullptr ? pooled->position : compute_permit_point(segment, permit % point_count);
    if (!block.box.get_grown(kPermitRangeMm).intersects({point, point})) continue;
    const auto winner = std::ranges::find(block.slots, find_permit_winner(segment, point));
    if (winner == block.slots.end()) continue;
    const auto lane = static_cast<size_t>(winner - block.slots.begin());
    if (!can_use_permit(segment, permit, block.agents[lane]->speed, block.radius_mm[lane])) continue;
    if (segment.is_flow_divided && !is_permit_in_share(permit, measure_demand_share(segment, point)))
      continue;
    const DoorMemory memory = get_door_memory(*block.agents[lane]);
    set_door_memory(*block.agents[lane],
                    {static_cast<uint16_t>(memory.permits | segment.get_color_bit()),
                     static_cast<uint16_t>(memory.crossings & ~segment.get_color_bit())});
    block.flagged_lanes |= LaneSet{1} << lane;
  }
}

void DoorStep::sample_demand(const Entity& pedestrian) const {
  if (!is_under_way(pedestrian, context_.tick) || !is_slowed(pedestrian)) return;
  const uint16_t adjacent_colors = add_demand(pedestrian, UINT16_MAX);
  if (adjacent_colors != 0) add_demand(pedestrian, adjacent_colors);
}

uint16_t DoorStep::add_demand(const Entity& pedestrian, uint16_t colors) const {
  constexpr uint64_t kNoKey = UINT64_MAX;
  std::tuple<int64_t, uint64_t, uint16_t> nearest = {kPermitRangeMm * kPermitRangeMm - 1, kNoKey, 0};
  for (const auto& [segment, passability] : context_.surroundings.get_doors()) {
    if (passability != Passability::kLimited || segment->pool == kNoIndex ||
        (colors & segment->get_color_bit()) == 0 || !is_held(*segment, pedestrian))
      continue;
    const auto& points = get_pool(segment->pool).points;
    const auto index = static_cast<uint32_t>(segment - call_.rules.doors.segments.data());
    for (const PermitPool::Point& point :
         std::ranges::equal_range(points, index, {}, &PermitPool::Point::segment)) {
      nearest = std::min(
          nearest, {compute_squared_distance(get_plane_position(pedestrian), point.position),
                    PermitPools::make_key(segment->pool, &point - points.data()), segment->adjacent_colors});
    }
  }
  const auto [squared_distance, key, adjacent_colors] = nearest;
  if (key != kNoKey) call_.output.congestion_sums.add_term(make_congestion_key(SubsystemId::kDoors, key), 1);
  return adjacent_colors;
}

void DoorStep::steer_to_permitted_limit(Block& block, size_t lane) const {
  const Entity& pedestrian = *block.agents[lane];
  const DoorMemory memory = get_door_memory(pedestrian);
  const int unused_permits = memory.permits & ~memory.crossings;
  // One that stalls for long may be before a gap that only its line of sight passes.
  if (unused_permits == 0 || !is_under_way(pedestrian, context_.tick) || pedestrian.stall >= kDominantStall)
    return;
  const Point2 position = get_plane_position(pedestrian);
  int colors = 0;
  for (const auto& [segment, passability] : context_.surroundings.get_doors()) {
    // Any border serves one who leaves there, but a door only one who is about to cross its opening.
    if (segment->scope == DoorSegment::Scope::kLeaving) continue;
    if (passability == Passability::kLimited && (segment->adjacent_colors & unused_permits) != 0 &&
        is_heading_across(pedestrian, *segment, kUnusedReleaseMm) && is_held(*segment, pedestrian))
      colors |= segment->adjacent_colors & unused_permits;
  }
  // The coordinates break ties, since the order of the doors depends on the block.
  std::optional<std::tuple<float, float, float>> nearest;
  for (const auto& [segment, passability] : context_.surroundings.get_doors()) {
    const bool is_border = segment->scope == DoorSegment::Scope::kLeaving;
    if (((is_border ? unused_permits : colors) & segment->get_color_bit()) == 0 ||
        segment->adjacent_colors == 0 || segment->max_flow == 0 ||
        call_.rules.closures.get_state(context_.tick).is_closed(segment->closable) ||
        (is_border && !segment->is_on_left(position)) || !is_in_scope(*segment, pedestrian))
      continue;
    const FloatVector aim = compute_crossing_aim(*segment, position);
    const std::tuple candidate = {compute_length(aim), aim.x, aim.y};
    nearest = std::min(nearest.value_or(candidate), candidate);
  }
  if (!nearest || std::get<0>(*nearest) > kUnusedReleaseMm) return;
  const auto [distance_mm, x, y] = *nearest;
  const Point2 target = {position.x + static_cast<int32_t>(x), position.y + static_cast<int32_t>(y)};
  bool is_blocked = context_.terrain->walk_mesh(pedestrian, target).cell == kNoIndex;
  context_.terrain->visit_closed_doors(block.surface, position, target,
                                       [&](const DoorSegment&) { is_blocked = true; });
  if (is_blocked) return;
  block.direction_x[lane] = x / distance_mm;
  block.direction_y[lane] = y / distance_mm;
}

bool DoorStep::is_obstacle(const DoorSegment& segment, const Entity& pedestrian) const {
  // On a steep connector, a body that waited one radius before the line would be out of range of its permits.
  const int32_t elevation_mm = context_.terrain->get_mesh().surfaces[segment.level].from_elevation_mm;
  if (std::abs(pedestrian.position.z - elevation_mm) > kPermitRangeMm - kMaxClimbMm) return false;
  const bool passes_beside = (get_door_memory(pedestrian).permits & segment.adjacent_colors) != 0 &&
                             is_beside(segment, get_plane_position(pedestrian));
  return !passes_beside && is_held(segment, pedestrian);
}

void DoorStep::grant_permits(Block& block) const {
  if (is_congestion_sample_due(context_.tick)) {
    for (size_t lane = 0; lane < block.agent_count; ++lane) sample_demand(*block.agents[lane]);
  }
  bool has_adjacent_limits = false;
  for (const auto& [segment, passability] : context_.surroundings.get_doors()) {
    if (passability == Passability::kLimited) issue_permits(*segment, block);
    has_adjacent_limits |= segment->adjacent_colors != 0;
  }
  for (size_t lane = 0; has_adjacent_limits && lane < block.agent_count; ++lane)
    steer_to_permitted_limit(block, lane);
  for (Surroundings::Obstacle& obstacle : context_.surroundings.get_obstacles()) {
    if (obstacle.limit == nullptr) continue;
    obstacle.permitted_lanes = 0;
    for (size_t lane = 0; lane < block.agent_count; ++lane)
      obstacle.permitted_lanes |= LaneSet{!is_obstacle(*obstacle.limit, *block.agents[lane])} << lane;
  }
}

bool DoorStep::is_step_allowed(const Entity& pedestrian, const Point2& target) const {
  return std::ranges::none_of(context_.surroundings.get_doors(), [&](const Surroundings::Door& door) {
    return door.passability != Passability::kOpen &&
           door.segment->is_crossed(get_plane_position(pedestrian), target) &&
           (door.passability == Passability::kWall || is_held(*door.segment, pedestrian));
  });
}

void DoorStep::record_step(Entity& pedestrian, const Point2& origin, bool is_removed,
                           SparseCounts& door_counts) const {
  const Point2 position = get_plane_position(pedestrian);
  // The ends of a segment on the border of an exit are rounded, so it can be just beyond the last step.
  const Point2 beyond = is_removed ? interpolate_point(origin, position, 2) : position;
  DoorMemory memory = get_door_memory(pedestrian);
  uint16_t near_colors = 0;
  uint16_t adjacent_colors = 0;
  for (const auto& [segment, passability] : context_.surroundings.get_doors()) {
    const uint16_t bit = segment->get_color_bit();
    const bool is_crossed = segment->scope == DoorSegment::Scope::kLeaving
                                ? segment->is_on_left(origin) && segment->is_crossed(origin, beyond)
                                : segment->is_crossed(origin, position);
    if (is_crossed && (memory.crossings & bit) == 0 && is_in_scope(*segment, pedestrian)) {
      memory.crossings |= bit;
      if (segment->door != kNoIndex &&
          !call_.rules.closures.get_state(context_.tick).is_closed(segment->closable))
        door_counts.add_count(segment->door);
    }
    if (((memory.permits | memory.crossings) & bit) == 0) continue;
    const double squared_distance = compute_squared_segment_distance(position, segment->start, segment->end);
    if (squared_distance <= kUnusedReleaseMm * kUnusedReleaseMm) near_colors |= bit;
    if (squared_distance <= kCrossedReleaseMm * kCrossedReleaseMm) adjacent_colors |= bit;
  }
  memory.permits &= adjacent_colors | (near_colors & ~memory.crossings);
  memory.crossings &= adjacent_colors;
  if (has_started(pedestrian, context_.tick)) set_door_memory(pedestrian, memory);
}

}  // namespace throng
