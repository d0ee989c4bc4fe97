#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <ranges>
#include <span>

#include "world/mesh_walk.h"

namespace throng {

/// What the walking direction of a pedestrian depends on.
struct Walker {
  Point2 position;
  uint32_t cell = 0;
  Angle heading = 0;
  float radius_mm = 0;
  /// Its lateral position in a crowd, from 0 on the left to 1 on the right.
  float lane = 0;
  /// The share of a passage's spare width over which lanes are distributed; 0 for a lone walker.
  float spread = 0;
  /// Inside a dense queue.
  bool is_enclosed = false;
  /// In a street: the distance that it keeps from the next corner, relative to that from the wall.
  float street_scale = 0;

  bool has_lane() const { return spread > 0; }
  void drop_lane() { spread = 0; }
};

/// What a walker keeps its distance from.
enum class Obstacle : uint8_t {
  kWall,
  /// The end, in the open, of the edge through which it arrives.
  kOpenEnd,
  /// A vertex in the open, which it may touch.
  kPoint,
};

struct Steering {
  Angle direction = 0;
  /// About how far the walker can go before the direction changes much.
  float straight_distance_mm = 0;
  /// Whether the direction is not the shortest, but that of the walker's lane.
  bool is_in_lane = false;
};

/// The cone of directions in which a body passes the vertices along a route on their proper sides.
///
/// Angles are relative to a reference direction, and a bound on the right is mirrored, so that a smaller
/// angle is a tighter bound on both sides.
class Funnel {
 public:
  /// The route is followed no further than the capacity of the funnel allows.
  static constexpr size_t kMaxVertexCount = 64;

  Funnel(const Walker& walker, Angle reference) : walker_(walker), reference_(reference) {}

  /// The least distance at which the walker's centre passes the corner of a wall.
  float get_min_wall_inset_mm() const { return walker_.radius_mm + kMinCornerGapMm; }

  /// Adds a vertex at `offset` from the walker, beside a passage of `clearance_mm`. `street_gradient` is
  /// SteeringVertex::street_gradients[side]. Returns false when the cone closes, which determines the
  /// direction.
  bool add_vertex(Side side, FloatVector offset, float clearance_mm, Obstacle obstacle,
                  FloatVector street_gradient = {}) {
    vertices_[vertex_count_] =
        make_vertex(side, advance_side(side, offset), offset, clearance_mm, obstacle, street_gradient);
    const Angle bound = vertices_[vertex_count_].bound;
    if (bound < bounds_[side]) {
      bounds_[side] = bound;
      tightest_[side] = vertex_count_;
    }
    ++vertex_count_;
    return bounds_[kLeft] + bounds_[kRight] >= 0 && vertex_count_ < kMaxVertexCount;
  }

  /// Whether keeping the usual distance from a vertex at `offset` would leave only a narrow cone beside the
  /// vertices on the other side.
  bool is_cone_narrow(Side side, FloatVector offset) const {
    const Side opposite = get_opposite_side(side);
    if (bounds_[opposite] == kUnbounded ||
        compute_length(offset) > vertices_[tightest_[opposite]].distance_mm + kNarrowConeRangeMm)
      return false;
    const Angle inset =
        compute_arcsine((walker_.radius_mm + kCornerGapMm) / std::max(compute_length(offset), 1.0F));
    return unwrap_angle(side, offset) - inset + bounds_[opposite] < kNarrowConeAngle;
  }

  /// Notes a vertex that is no obstacle, for leaves_route.
  void add_open_vertex(Side side, FloatVector offset) {
    open_bounds_[side] = std::min(open_bounds_[side], advance_side(side, offset));
  }

  /// Notes that the route turns round a vertex on `side`, before that is added. The next vertex on the other
  /// side can be over half a turn from the last one there, but not from this one.
  void turn_at_vertex(Side side, FloatVector offset) {
    last_angles_[get_opposite_side(side)] = std::min(-unwrap_angle(side, offset), kFirstAngle);
  }

  /// Whether `direction`, a result of this funnel, passes an open vertex on the wrong side, and so leaves the
  /// cells of the route. It is not wrapped, since a route can turn by over half a turn.
  bool leaves_route(Angle direction) const {
    const Angle angle = direction - reference_;
    return angle > open_bounds_[kLeft] || -angle > open_bounds_[kRight];
  }

  /// Keeps `steering` from cutting in towards `corner`, at `offset`, which is beside the route but not on it.
  void hold_lane(const SteeringVertex& corner, FloatVector offset, Steering& steering) const {
    const float range_mm = std::min(corner.clearance_mm, 2 * steering.straight_distance_mm);
    if (compute_dot(offset, offset) > range_mm * range_mm) return;
    const Angle angle = wrap_angle(steering.direction - reference_);
    const Angle bearing = wrap_angle(compute_angle(offset) - steering.direction);
    if (std::abs(bearing) > kQuarterTurn) return;
    const Side side = bearing > 0 ? kLeft : kRight;
    if (compute_dot(corner.street_gradients[side], corner.street_gradients[side]) == 0) return;
    const Angle own_angle = mirror_angle(side, angle);
    const Vertex vertex = make_vertex(side, own_angle + std::abs(bearing), offset, corner.clearance_mm,
                                      Obstacle::kWall, corner.street_gradients[side]);
    const Angle bound = compute_lane_bound(vertex, own_angle);
    if (bound >= own_angle || own_angle > vertex.bound) return;
    steering = {mirror_angle(side, bound) + reference_,
                std::min(steering.straight_distance_mm, kCirclingShare * vertex.distance_mm), true};
  }

  /// The result after add_vertex returned false.
  Steering get_closed_steering() const {
    if (bounds_[kLeft] + bounds_[kRight] >= 0) return aim_along(0, vertices_.back().distance_mm);
    const Vertex& last = vertices_[tightest_[last_side_]];
    const Vertex& opposite = vertices_[tightest_[get_opposite_side(last_side_)]];
    // Where only the body's width closes the cone, the nearer vertex is passed first.
    const bool is_last_first = last.angle + opposite.angle >= 0 && last.distance_mm < opposite.distance_mm;
    return go_round(is_last_first ? last.side : opposite.side);
  }

  /// The result for a route that goes on towards `offset` for `distance_mm`. A walker in a crowd may pass
  /// that point by `slack_mm`.
  Steering aim_at(FloatVector offset, float slack_mm, float distance_mm) const {
    Angle angle = mirror_angle(last_side_, unwrap_angle(last_side_, offset));
    if (slack_mm > 0 && walker_.has_lane()) {
      const Angle slack = compute_arcsine(slack_mm / distance_mm);
      angle += std::clamp(wrap_angle(get_heading() - angle), -slack, slack);
    }
    return aim_along(angle, distance_mm);
  }

 private:
  /// The gap that a body keeps to a corner.
  static constexpr float kCornerGapMm = 170;
  static constexpr float kMinCornerGapMm = 20;
  /// The first vertex can be behind the walker on its own side, but not on the other.
  static constexpr Angle kFirstAngle = kQuarterTurn / 2;
  /// A vertex that is farther behind a corner leaves room to turn.
  static constexpr float kNarrowConeRangeMm = 2000;
  static constexpr Angle kNarrowConeAngle = kQuarterTurn * 30 / 90;
  /// The most that a walker turns away from a corner to reach its lane.
  static constexpr Angle kMaxOpeningLaneAngle = kQuarterTurn * 30 / 90;
  static constexpr Angle kMaxStreetLaneAngle = kQuarterTurn * 50 / 90;
  /// Vertex::margin_mm at an opening, as a share of the lane's distance.
  static constexpr float kLaneSeekingShare = 0.6F;
  /// Further from the wall than this many widths of its street, a walker is not in that street.
  static constexpr float kMaxPresentLane = 1.0F;
  /// How far a walker that circles a vertex goes straight, relative to its radius.
  static constexpr float kCirclingShare = 0.4F;
  static constexpr float kMaxStreetLane = 0.9F;
  /// In a queue, changing lanes lowers the flow through a narrow opening, and keeping them leaves part of a
  /// wide one unused. The spread rises from kMinQueueSpread to all of it between these widths.
  static constexpr float kNarrowOpeningMm = 4700;
  static constexpr float kWideOpeningMm = 8000;
  static constexpr float kMinQueueSpread = 0.15F;
  static constexpr Angle kUnbounded = 4 * kQuarterTurn;

  /// Not initialised by default, since a funnel is made for every revision of a heading.
  struct Vertex {
    Angle angle;
    /// The direction in which the body just passes.
    Angle bound;
    float distance_mm;
    float lane_mm;
    /// A walker that would pass the vertex with less spare distance than this turns towards its lane.
    float margin_mm;
    Angle max_lane_angle;
    Side side;
  };

  static Angle mirror_angle(Side side, Angle angle) { return side == kLeft ? angle : -angle; }

  Angle get_heading() const { return wrap_angle(walker_.heading - reference_); }

  /// The angle of `offset` within half a turn of the last on `side`, so that a U-turn does not wrap around.
  Angle unwrap_angle(Side side, FloatVector offset) const {
    return last_angles_[side] +
           wrap_angle(mirror_angle(side, compute_angle(offset) - reference_) - last_angles_[side]);
  }

  Angle advance_side(Side side, FloatVector offset) {
    last_side_ = side;
    const Angle angle = unwrap_angle(side, offset);
    // A vertex behind the walker is half a turn from the next, which could then be unwrapped either way.
    last_angles_[side] = std::min(angle, kFirstAngle);
    return angle;
  }

  Vertex make_vertex(Side side, Angle angle, FloatVector offset, float clearance_mm, Obstacle obstacle,
                     FloatVector street_gradient) const {
    const float distance_mm = std::max(compute_length(offset), 1.0F);
    const bool is_wall = obstacle == Obstacle::kWall;
    const float inset_mm = obstacle == Obstacle::kPoint
                               ? 0
                               : std::clamp(0.5F * clearance_mm, is_wall ? get_min_wall_inset_mm() : 0,
                                            walker_.radius_mm + kCornerGapMm);
    const Angle bound = angle - compute_arcsine(inset_mm / distance_mm);
    const float own_lane = side == kLeft ? walker_.lane : 1 - walker_.lane;
    // In a street a walker mostly keeps the lane that it is in, so that the crowd does not cross over.
    const bool is_abeam = compute_cross(street_gradient, offset) * (side == kLeft ? 1.0F : -1.0F) < 0;
    const float present_lane =
        is_abeam ? distance_mm * compute_length(street_gradient) : -compute_dot(offset, street_gradient);
    const bool is_in_street = present_lane > 0 && present_lane < kMaxPresentLane;
    float lane_share = walker_.spread * own_lane;
    if (is_wall && walker_.is_enclosed)
      lane_share *= std::clamp((clearance_mm - kNarrowOpeningMm) / (kWideOpeningMm - kNarrowOpeningMm),
                               kMinQueueSpread, 1.0F);
    if (is_in_street) lane_share = std::min(walker_.street_scale * present_lane, kMaxStreetLane);
    const float lane_mm = inset_mm + lane_share * std::max(clearance_mm - 2 * inset_mm, 0.0F);
    const bool is_opening = is_wall && !is_in_street;
    return {angle,
            bound,
            distance_mm,
            lane_mm,
            is_opening ? kLaneSeekingShare * lane_mm : 0,
            is_opening ? kMaxOpeningLaneAngle : kMaxStreetLaneAngle,
            side};
  }

  Steering aim_along(Angle angle, float distance_mm) const {
    for (const Side side : {kLeft, kRight}) {
      if (mirror_angle(side, angle) > bounds_[side]) return go_round(side);
    }
    return keep_lane(kLeft, angle, distance_mm, kMaxCoordinateMm);
  }

  Steering go_round(Side side) const {
    const Vertex& corner = vertices_[tightest_[side]];
    return keep_lane(side, corner.bound + 1, corner.distance_mm, corner.distance_mm);
  }

  /// Turns the shortest direction into the walker's lane. That direction is `side_angle` as a bound on
  /// `side`, and is straight for `straight_mm`. Vertices beyond `range_mm` do not count.
  Steering keep_lane(Side side, Angle side_angle, float straight_mm, float range_mm) const {
    const std::span<const Vertex> vertices = std::span(vertices_).first(vertex_count_);
    Angle angle = mirror_angle(side, side_angle);
    const Vertex* decisive = nullptr;
    for (const Vertex& vertex : vertices | std::views::reverse) {
      if (vertex.distance_mm > range_mm) continue;
      const Angle own_angle = mirror_angle(vertex.side, angle);
      // A walker that is pushed aside may have to avoid a vertex near its way.
      if (vertex.bound - own_angle < kQuarterTurn / 3)
        straight_mm = std::min(straight_mm, 2 * vertex.distance_mm);
      if (!walker_.has_lane()) continue;
      const Angle bound = compute_lane_bound(vertex, own_angle);
      if (bound >= own_angle) continue;
      angle = mirror_angle(vertex.side, bound);
      decisive = &vertex;
    }
    if (decisive == nullptr) return {angle + reference_, straight_mm};
    const bool is_circling = decisive->angle - mirror_angle(decisive->side, angle) > 2 * kQuarterTurn / 3;
    if (is_circling) straight_mm = std::min(straight_mm, kCirclingShare * decisive->distance_mm);
    // The order along the route is not always that of distance.
    angle = mirror_angle(decisive->side, angle);
    for (const Vertex& vertex : vertices) {
      if (vertex.side != decisive->side && vertex.distance_mm < decisive->distance_mm)
        angle = std::max(angle, -vertex.bound);
    }
    return {mirror_angle(decisive->side, angle) + reference_, straight_mm, true};
  }

  /// A walker whose direction `angle` is blocked by `vertex` turns towards its lane. Any other merely holds
  /// its heading until it is abeam. Both then circle the vertex.
  Angle compute_lane_bound(const Vertex& vertex, Angle angle) const {
    const Angle held_turn = vertex.angle - mirror_angle(vertex.side, get_heading());
    const bool is_blocked = angle > vertex.bound - compute_arcsine(vertex.margin_mm / vertex.distance_mm);
    const Angle max_turn = std::max(held_turn < kQuarterTurn + kMaxStreetLaneAngle ? held_turn : 0,
                                    is_blocked ? vertex.max_lane_angle : 0);
    if (vertex.angle - max_turn >= angle) return vertex.bound;
    return std::min(vertex.bound,
                    vertex.angle - std::min(compute_arcsine(vertex.lane_mm / vertex.distance_mm), max_turn));
  }

  const Walker& walker_;
  Angle reference_;
  /// By side: the angle of the last vertex, open ones included, and at most kFirstAngle.
  std::array<Angle, 2> last_angles_ = {kFirstAngle, kFirstAngle};
  Side last_side_ = kLeft;
  std::array<Angle, 2> bounds_ = {kUnbounded, kUnbounded};
  std::array<Angle, 2> open_bounds_ = {kUnbounded, kUnbounded};
  /// By side: the vertex that gives the bound.
  std::array<size_t, 2> tightest_ = {};
  size_t vertex_count_ = 0;
  std::array<Vertex, kMaxVertexCount> vertices_;
};

}  // namespace throng
