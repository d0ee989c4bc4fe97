#include "routing/sidewalk_steering.h"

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
/// A walk is straight up to its node, so the next revision may come later than on a route.
constexpr float kStraightWalkRatio = 1.6F;

bool is_overflowing(const Entity& agent, RouteState state, bool is_on_carriageway) {
  return state.crowding > kOverflowCrowding || agent.stall >= kOverflowStall ||
         (state.crowding == kOverflowCrowding &&
          (is_on_carriageway || is_slower_than(agent, kOverflowSpeedPercent)));
}

/// The way to the walker's own lateral position at the node of `step`.
PlaneRay aim_at_node(const Mesh& mesh, const Walker& walker, const SidewalkStep& step) {
  const SidewalkNode& node = *step.node;
  const PlaneRay ray = make_plane_ray(walker.position, node.position);
  if (ray.length_mm < kMinSpreadDistanceMm / (step.is_continued ? 2 : 1)) return ray;
  const FloatVector spread = {static_cast<float>(node.spread_mm[0]), static_cast<float>(node.spread_mm[1])};
  const Point2 aim =
      shift_point(node.position, spread * (kMinSpreadShare + (1 - kMinSpreadShare) * walker.lane));
  return is_way_free(mesh, walker, aim) ? make_plane_ray(walker.position, aim) : ray;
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
  if (get_own_tick(agent, tick) % kReversalPeriodTicks == 0)
    state.sidewalk_mode = std::min<uint32_t>(state.sidewalk_mode, kSearchOffRoute);
  const auto mode = static_cast<SidewalkMode>(state.sidewalk_mode);
  if (mode == kSearchOffRoute) state.sidewalk_mode = kSearchAtKerb;
  if (mode == kSearchNever || is_overflowing(agent, state, false)) return steering;
  const Mesh& mesh = view.get_mesh();
  const uint32_t level = mesh.cells[walker.cell].surface;
  const PlaneRay route = {walker.position, get_heading_vector(round_to_heading(steering.direction)),
                          std::clamp(steering.straight_distance_mm, kMinKerbProbeMm, kMaxKerbProbeMm)};
  const float clear_mm = carriageways.cast_ray(level, route);
  if (clear_mm == route.length_mm && mode == kSearchAtKerb) return steering;
  const Carriageway* carriageway =
      clear_mm > 0 ? nullptr : carriageways.find_carriageway(level, walker.position);
  if (is_overflowing(agent, state, carriageway != nullptr)) return steering;
  const std::optional<SidewalkStep> step = find_sidewalk_step(view, target, walker);
  if (!step) {
    // The next search is due at the kerb, or before the walker has passed a sidewalk that it cannot see yet.
    return {steering.direction,
            std::min(steering.straight_distance_mm, std::max(clear_mm, kMaxSidewalkLinkMm / 2))};
  }
  PlaneRay ray = aim_at_node(mesh, walker, *step);
  if (carriageway != nullptr) ray = steepen_ray(mesh, walker, *carriageway, ray);
  state.sidewalk_mode = advance_sidewalk_mode(mode, agent, route.direction, ray.direction);
  return {compute_angle(ray.direction), kStraightWalkRatio * ray.length_mm};
}

}  // namespace throng
