#include "routing/sidewalk_steering.h"

#include "routing/heading_revision.h"
#include "routing/passage_choice.h"
#include "routing/route_clock.h"
#include "routing/sidewalk_search.h"
#include "routing/steering.h"

namespace throng {
namespace {

/// A walker looks for carriageways on its straight way between these distances.
constexpr float kMinKerbProbeMm = 2000;
constexpr float kMaxKerbProbeMm = 30000;
/// From this RouteState::crowding on, a walker stays on a carriageway, and enters one if the crowd keeps it
/// below kOverflowSpeedPercent of its free speed. In a denser crowd it ignores the kerb.
constexpr uint32_t kOverflowCrowding = 2;
constexpr int32_t kOverflowSpeedPercent = 60;
/// From this Entity::stall on, a walker may use the carriageway to pass what blocks it.
constexpr uint8_t kOverflowStall = 16;
/// The cosines of the angle between a walk and the route at which kSearchOffRoute begins and ends.
constexpr float kOffRouteCosine = 0.3F;
constexpr float kOnRouteCosine = 0.9F;
/// The queues beyond a walk may cost this much more than those on the walker's route.
constexpr uint32_t kMaxAddedQueueDelay = 3000;
/// A turn whose cosine is below this is a reversal. Reversals are counted in periods of so many ticks, which
/// ends any cycle between a walk and the movement rules.
constexpr float kReversalCosine = -0.5F;
constexpr Tick kReversalPeriodTicks = 512;
static_assert(kReversalPeriodTicks % (1 << kMaxIntervalExponent) == 0);
/// Nearer to a node than this, a walker aims at the node itself; the limit is half as far if a sidewalk
/// follows.
constexpr float kMinSpreadDistanceMm = 6000;
/// The least share of SidewalkNode::spread_mm that a walker keeps, which absorbs the error of its heading.
constexpr float kMinSpreadShare = 0.3F;
/// A walker covers up to this share of the way to its node between revisions.
constexpr float kNodeApproachShare = 0.8F;
/// One that is undisturbed goes on for up to this distance if it passes no crossing, and its heading meets no
/// carriageway and passes its own lateral position at the onward nodes within the tolerance.
constexpr int32_t kMaxStraightWalkMm = 20000;
constexpr float kStraightWalkToleranceMm = 700;
/// Steps are whole millimetres, so it drifts from its heading by up to about this much.
constexpr int32_t kStraightWalkMarginMm = 350;
/// Any other is revised before its last step would lead it to a kerb, but not within this distance.
constexpr float kMinDriftWalkMm = 2500;
static_assert(kMaxStraightWalkMm >= kSidewalkStartRangeMm);

/// The unit vector along which `agent` will walk if it is steered to `direction`.
FloatVector predict_heading(const Entity& agent, RouteState state, Angle direction) {
  const bool is_kept = is_heading_kept(state, agent.heading * kAnglePerHeading, direction);
  return get_heading_vector(is_kept ? agent.heading : round_to_heading(direction));
}

bool is_overflowing(const Entity& agent, RouteState state, bool is_on_carriageway) {
  return state.crowding > kOverflowCrowding || agent.stall >= kOverflowStall ||
         (state.crowding == kOverflowCrowding &&
          (is_on_carriageway || is_slower_than(agent, kOverflowSpeedPercent)));
}

/// The walker's own lateral position at `node`.
Point2 compute_node_position(const Walker& walker, const SidewalkNode& node) {
  const FloatVector spread = {static_cast<float>(node.spread_mm[0]), static_cast<float>(node.spread_mm[1])};
  return shift_point(node.position, spread * (kMinSpreadShare + (1 - kMinSpreadShare) * walker.lane));
}

/// The way to that position at the node of `step`.
PlaneRay aim_at_node(const Mesh& mesh, const Walker& walker, const SidewalkStep& step) {
  const SidewalkNode& node = *step.node;
  const PlaneRay ray = make_plane_ray(walker.position, node.position);
  if (ray.length_mm < kMinSpreadDistanceMm / (step.onward_nodes[0] != nullptr ? 2 : 1)) return ray;
  const Point2 aim = compute_node_position(walker, node);
  return is_way_free(mesh, walker, aim) ? make_plane_ray(walker.position, aim) : ray;
}

/// How far the walker can follow the walk of `step` along the unit vector `heading`, after `node_mm` to its
/// node.
float measure_straight_walk(const Walker& walker, const SidewalkStep& step, FloatVector heading,
                            float node_mm, const NearbyCarriageways& carriageways) {
  float length_mm = node_mm;
  for (const SidewalkNode* node : step.onward_nodes) {
    if (node == nullptr) break;
    const FloatVector offset = compute_offset(walker.position, compute_node_position(walker, *node));
    const float forward_mm = compute_dot(offset, heading);
    if (forward_mm <= length_mm || std::abs(compute_cross(heading, offset)) > kStraightWalkToleranceMm) break;
    length_mm = forward_mm;
  }
  length_mm = std::min({length_mm, step.crossing_distance_mm, float{kMaxStraightWalkMm}});
  return carriageways.cast_ray({walker.position, heading, length_mm}, kStraightWalkMarginMm);
}

/// Turns `ray`, which starts on `carriageway`, so that it meets the kerb at 45 degrees or more.
PlaneRay steepen_ray(const Mesh& mesh, const Walker& walker, const Carriageway& carriageway,
                     const PlaneRay& ray) {
  const FloatVector normal = carriageway.compute_normal();
  const FloatVector along = rotate_left(normal);
  const float lateral_mm = compute_dot(ray.direction, normal) * ray.length_mm;
  const float forward_mm = compute_dot(ray.direction, along) * ray.length_mm;
  const float max_forward_mm = std::max(std::abs(lateral_mm), kMinKerbProbeMm);
  // A walker that crosses the mouth of a side street can be at the end of another carriageway.
  const bool leads_outside = std::abs(compute_dot(compute_offset(carriageway.start, ray.origin), normal) +
                                      lateral_mm) > static_cast<float>(carriageway.half_width_mm);
  if (std::abs(forward_mm) <= max_forward_mm || !leads_outside) return ray;
  const Point2 aim =
      shift_point(ray.origin, normal * lateral_mm + along * std::copysign(max_forward_mm, forward_mm));
  return is_way_free(mesh, walker, aim) ? make_plane_ray(ray.origin, aim) : ray;
}

/// The cost that queues add to `route`, a free route to `destination`.
uint32_t compute_queue_delay(RouteView& view, const RouteTarget& destination, const FreeRoute& route) {
  if (route.passage == kNoIndex) return 0;
  return view.get_table().tolls[route.passage] +
         view.get_onward_routes(destination, true).compute_delay(route.anchor);
}

/// find_sidewalk_step knows no queues. To save a crossing, its walk can turn away from `route_direction` and
/// towards another exit, whose queue the walker has avoided. The walk to its next passage then replaces it.
std::optional<SidewalkStep> choose_sidewalk_step(RouteView& view, const RouteTarget& target,
                                                 const Walker& walker, const NearbyCarriageways& carriageways,
                                                 FloatVector route_direction) {
  const std::optional<SidewalkStep> step = find_sidewalk_step(view, target, walker, carriageways);
  if (!step || target.kind == RouteTarget::Kind::kPassage || target.is_squeezing ||
      view.get_table().tolls.empty())
    return step;
  const Walker end = {.position = step->last_node->position, .cell = step->last_node->cell};
  if (compute_dot(make_plane_ray(walker.position, end.position).direction, route_direction) >= kOnRouteCosine)
    return step;
  const FreeRoute own_route = find_free_route(view, target, walker);
  if (own_route.passage == kNoIndex ||
      compute_queue_delay(view, target, find_free_route(view, target, end)) <=
          compute_queue_delay(view, target, own_route) + kMaxAddedQueueDelay)
    return step;
  return find_sidewalk_step(view, make_passage_target(target, own_route.passage), walker, carriageways);
}

/// The mode after `agent` has turned to the direction `walk` instead of `route`.
SidewalkMode advance_sidewalk_mode(SidewalkMode mode, const Entity& agent, FloatVector route,
                                   FloatVector walk) {
  if (compute_squared_speed(agent) > 0 &&
      compute_dot(walk, get_heading_vector(agent.heading)) < kReversalCosine)
    return mode == kSearchAfterReversal ? kSearchNever : kSearchAfterReversal;
  if (mode == kSearchAfterReversal) return mode;
  return compute_dot(walk, route) < (mode == kSearchOffRoute ? kOnRouteCosine : kOffRouteCosine)
             ? kSearchOffRoute
             : kSearchAtKerb;
}

}  // namespace

Steering keep_to_sidewalk(RouteView& view, const RouteTarget& target, Tick tick, const Entity& agent,
                          const Walker& walker, RouteState& state, const Steering& steering) {
  const Carriageways& carriageways = view.get_sidewalks().carriageways;
  if (carriageways.get_items().empty()) return steering;
  if (get_own_tick(view.get_world(), agent, tick) % kReversalPeriodTicks == 0)
    state.sidewalk_mode = std::min<uint32_t>(state.sidewalk_mode, kSearchOffRoute);
  const auto mode = static_cast<SidewalkMode>(state.sidewalk_mode);
  if (mode == kSearchOffRoute) state.sidewalk_mode = kSearchAtKerb;
  if (mode == kSearchNever || is_overflowing(agent, state, false)) return steering;
  const Mesh& mesh = view.get_mesh();
  const uint32_t level = mesh.cells[walker.cell].surface;
  const float share = get_straight_share(agent, state);
  const float probe_mm = std::clamp(steering.straight_distance_mm, kMinKerbProbeMm, kMaxKerbProbeMm);
  const PlaneRay route = {walker.position, predict_heading(agent, state, steering.direction),
                          std::min(2 * share * probe_mm, kMaxKerbProbeMm)};
  const float clear_mm = carriageways.cast_ray(level, route);
  // It drifts from its heading, so it covers only half the way to a kerb.
  const auto limit_straight_distance = [&](float max_walk_mm) {
    return Steering{steering.direction, std::min(steering.straight_distance_mm, max_walk_mm / share)};
  };
  if (clear_mm >= probe_mm && mode == kSearchAtKerb)
    return clear_mm == route.length_mm ? steering : limit_straight_distance(clear_mm / 2);
  const Carriageway* carriageway =
      clear_mm > 0 ? nullptr : carriageways.find_carriageway(level, walker.position);
  if (is_overflowing(agent, state, carriageway != nullptr)) return steering;
  const NearbyCarriageways nearby(
      carriageways, level,
      Box2{walker.position, walker.position}.get_grown(kMaxStraightWalkMm + kStraightWalkMarginMm));
  const std::optional<SidewalkStep> step =
      choose_sidewalk_step(view, target, walker, nearby, route.direction);
  if (!step) {
    // The next search is due at the kerb, or before the walker has passed a sidewalk that it cannot see yet.
    return limit_straight_distance(std::max(clear_mm, kMaxSidewalkLinkMm / 2) / 2);
  }
  PlaneRay ray = aim_at_node(mesh, walker, *step);
  if (carriageway != nullptr) ray = steepen_ray(mesh, walker, *carriageway, ray);
  state.sidewalk_mode = advance_sidewalk_mode(mode, agent, route.direction, ray.direction);
  const Angle direction = compute_angle(ray.direction);
  float straight_mm = kNodeApproachShare * ray.length_mm;
  if (carriageway == nullptr && is_undisturbed(agent, state)) {
    straight_mm =
        std::max(straight_mm, measure_straight_walk(walker, *step, predict_heading(agent, state, direction),
                                                    ray.length_mm, nearby));
  } else if (carriageway == nullptr && compute_squared_speed(agent) > 0) {
    // One that overtakes may be on its way into the lane.
    const PlaneRay drift = {walker.position,
                            normalize_vector({static_cast<float>(agent.vx), static_cast<float>(agent.vy)}),
                            straight_mm};
    straight_mm = std::min(straight_mm, std::max(nearby.cast_ray(drift, kKerbMarginMm), kMinDriftWalkMm));
  }
  return {direction, straight_mm / share};
}

}  // namespace throng
