#include "routing/steering.h"

#include <algorithm>
#include <array>
#include <utility>

namespace throng {
namespace {

/// The route is followed through gates and around corners until a node is this far away.
constexpr float kLookaheadMm = 25000;
constexpr int kMaxNodeCount = 12;
/// The gap that a body keeps to a corner.
constexpr float kCornerGapMm = 170;
/// The most that a walker turns away from a corner to reach its lane.
constexpr Angle kMaxLaneAngle = kQuarterTurn * 25 / 90;
/// A walker aims this far beyond a gate, so that it has a direction while it stands on the gate.
constexpr float kAimDepthMm = 150;

enum Side : uint8_t { kLeft, kRight };

/// The cone of directions that pass all the vertices added so far on their proper sides. Each vertex is a
/// disc: the body's clearance, plus the walker's lane. Angles are relative to a reference direction and
/// mirrored on the right, so that a smaller angle is a tighter bound on both sides. Vertices in the open are
/// normally ignored, since walkers would converge on them.
class Funnel {
 public:
  Funnel(const Walker& walker, const ClosureState& state, Angle reference, bool ignores_open_vertices)
      : state_(state),
        ignores_open_vertices_(ignores_open_vertices),
        reference_(reference),
        heading_(wrap_angle(walker.heading - reference)),
        body_mm_(walker.radius_mm + kCornerGapMm),
        shares_{walker.left_share, walker.right_share} {}

  /// The distance that the walker keeps from the wall on `side` of a passage.
  float compute_lane_mm(Side side, float width_mm) const {
    const float body_mm = std::min(body_mm_, 0.5F * width_mm);
    return body_mm + shares_[side] * (width_mm - 2 * body_mm);
  }

  /// Adds a vertex at `offset` from the walker. Returns false when the cone closes, which fixes the
  /// direction.
  bool add_vertex(Side side, const SteeringVertex& vertex, Vector2 offset) {
    Bound& own = bounds_[side];
    const bool is_open =
        vertex.kind == SteeringVertex::Kind::kOpen && !state_.is_closed(vertex.door_closable);
    if (is_open && ignores_open_vertices_) {
      open_angles_[side] = std::min(open_angles_[side], compute_side_angle(side, offset));
      return true;
    }
    const Bound bound = compute_bound(side, is_open ? 0 : vertex.clearance_mm, offset);
    const Bound& opposite = bounds_[1 - side];
    if (vertex.kind == SteeringVertex::Kind::kConvex) nearest_mm_ = std::min(nearest_mm_, bound.distance_mm);
    own.body_angle = std::min(own.body_angle, bound.body_angle);
    if (bound.lane_angle >= own.lane_angle) return true;
    own = {bound.lane_angle, own.body_angle, bound.distance_mm};
    if (own.lane_angle + opposite.lane_angle >= 0) return true;
    // The nearer vertex is passed first. Its lane gives way to the body's clearance on the other side.
    const Side first = own.distance_mm < opposite.distance_mm ? side : static_cast<Side>(1 - side);
    const Bound& near = bounds_[first];
    const Angle angle = std::min(std::max(near.lane_angle, -bounds_[1 - first].body_angle), near.body_angle);
    result_ = make_steering(mirror_angle(first, angle), near.distance_mm);
    return false;
  }

  /// Whether `direction` passes an ignored vertex on the wrong side, and so leaves the cells of the route.
  bool leaves_route(Angle direction) const {
    const Angle angle = wrap_angle(direction - reference_);
    return angle > open_angles_[kLeft] || -angle > open_angles_[kRight];
  }

  /// The result after add_vertex returned false.
  Steering get_closed_steering() const { return result_; }

  /// The direction in the cone that is nearest to that of `offset`.
  Steering aim_at(Vector2 offset) const {
    const Angle angle = wrap_angle(compute_angle(offset) - reference_);
    for (const Side side : {kLeft, kRight}) {
      const Bound& bound = bounds_[side];
      if (mirror_angle(side, angle) > bound.lane_angle) {
        return make_steering(mirror_angle(side, bound.lane_angle), bound.distance_mm);
      }
    }
    return make_steering(angle, compute_length(offset));
  }

 private:
  struct Bound {
    Angle lane_angle = 4 * kQuarterTurn;
    Angle body_angle = 4 * kQuarterTurn;
    float distance_mm = 0;
  };

  static Angle mirror_angle(Side side, Angle angle) { return side == kLeft ? angle : -angle; }

  Angle compute_side_angle(Side side, Vector2 offset) const {
    // A vertex can be behind the walker on its own side, but not on the other.
    constexpr Angle kBias = kQuarterTurn / 2;
    return wrap_angle(mirror_angle(side, compute_angle(offset) - reference_) - kBias) + kBias;
  }

  Bound compute_bound(Side side, float clearance_mm, Vector2 offset) const {
    const float distance_mm = std::max(compute_length(offset), 1.0F);
    const float inverse = 1 / distance_mm;
    const Angle angle = compute_side_angle(side, offset);
    const Angle body_turn = compute_arcsine(std::min(body_mm_, 0.5F * clearance_mm) * inverse);
    if (shares_[side] == 0) return {angle - body_turn, angle - body_turn, distance_mm};
    // Inside its lane's disc the walker holds its heading until it is abeam, and then circles the vertex.
    const Angle held_turn = angle - mirror_angle(side, heading_);
    const Angle max_turn =
        held_turn < kQuarterTurn + 2 * kMaxLaneAngle ? std::max(held_turn, kMaxLaneAngle) : kMaxLaneAngle;
    const Angle lane_turn =
        std::min(compute_arcsine(compute_lane_mm(side, clearance_mm) * inverse), max_turn);
    return {angle - std::max(lane_turn, body_turn), angle - body_turn, distance_mm};
  }

  Steering make_steering(Angle angle, float distance_mm) const {
    return {angle + reference_, std::min(distance_mm, 2 * nearest_mm_)};
  }

  const ClosureState& state_;
  bool ignores_open_vertices_;
  Angle reference_;
  Angle heading_;
  float body_mm_;
  std::array<float, 2> shares_;
  std::array<Bound, 2> bounds_;
  std::array<Angle, 2> open_angles_ = {4 * kQuarterTurn, 4 * kQuarterTurn};
  /// The distance of the nearest convex vertex, which a walker that is pushed aside may have to avoid.
  float nearest_mm_ = kLookaheadMm;
  Steering result_;
};

/// The offset from the walker of the point beyond the next node; `origin` is that of the cursor's patch.
Vector2 compute_node_aim(const RouteCursor& cursor, const RouteGraph& graph, const Mesh& mesh,
                         Vector2 origin) {
  const Vector2 position = origin + cursor.get_window().node_position;
  const uint32_t port = cursor.get_port();
  if (port == kNoIndex) return position;
  const Edge& gate = mesh.edges[graph.ports[port].edge];
  return position + rotate_left(normalize_vector(compute_offset(gate.end, gate.start))) * kAimDepthMm;
}

/// The offset of the nearest point beyond the gate from `left` to `right` that is within the walker's lane.
Vector2 compute_arrival_aim(const Funnel& funnel, Vector2 left, Vector2 right) {
  const float width_mm = compute_length(right - left);
  const Vector2 along = (right - left) * (1 / width_mm);
  const float position_mm =
      std::min(std::max(-compute_dot(left, along), funnel.compute_lane_mm(kLeft, width_mm)),
               width_mm - funnel.compute_lane_mm(kRight, width_mm));
  return left + along * position_mm + rotate_left(along) * kAimDepthMm;
}

/// Adds the vertices along the route from `cursor` to `funnel`, until they determine the direction.
Steering follow_route(const RouteGraph& graph, const Mesh& mesh, const Walker& walker, RouteCursor cursor,
                      Funnel& funnel) {
  Vector2 origin = compute_offset(walker.position, cursor.get_layout().origin);
  std::array<const SteeringVertex*, 2> last_vertices = {};
  const auto add_vertex = [&](Side side, uint32_t index) {
    const SteeringVertex& vertex = cursor.get_layout().vertices[index];
    return std::exchange(last_vertices[side], &vertex) == &vertex ||
           funnel.add_vertex(side, vertex, origin + vertex.position);
  };
  for (int node_count = 1;;) {
    const PatchLayout::Window& window = cursor.get_window();
    const bool is_at_corner = window.parent == kNoIndex && cursor.get_port() == kNoIndex;
    const int obstacle_side = cursor.get_node().obstacle_side;
    if (((!is_at_corner || obstacle_side > 0) && !add_vertex(kLeft, window.portal.left)) ||
        ((!is_at_corner || obstacle_side < 0) && !add_vertex(kRight, window.portal.right))) {
      return funnel.get_closed_steering();
    }
    if (window.parent != kNoIndex) {
      cursor.enter_parent();
      continue;
    }
    if (cursor.get_node().is_arrival) {
      const auto& vertices = cursor.get_layout().vertices;
      return funnel.aim_at(compute_arrival_aim(funnel, origin + vertices[window.portal.left].position,
                                               origin + vertices[window.portal.right].position));
    }
    const Vector2 offset = origin + window.node_position;
    if (compute_dot(offset, offset) > kLookaheadMm * kLookaheadMm || ++node_count > kMaxNodeCount ||
        !cursor.pass_node()) {
      return funnel.aim_at(compute_node_aim(cursor, graph, mesh, origin));
    }
    origin = compute_offset(walker.position, cursor.get_layout().origin);
  }
}

/// Whether the walker meets no wall, closed door or connector soon in `direction`.
bool is_way_free(const Mesh& mesh, const ClosureState& state, const Walker& walker, Angle direction) {
  constexpr float kProbeMm = 5000;
  const Vector2 probe = get_heading_vector(round_to_heading(direction)) * kProbeMm;
  const Point2 end = {walker.position.x + static_cast<int32_t>(probe.x),
                      walker.position.y + static_cast<int32_t>(probe.y)};
  return is_segment_free(mesh, walker.cell, walker.position, end, [&](const Edge& edge) {
    return mesh.cells[edge.neighbor_cell].surface == mesh.cells[walker.cell].surface &&
           !is_closed_door(mesh, state, edge);
  });
}

}  // namespace

RouteCursor::RouteCursor(RouteView& view, const Destination& destination, const Walker& walker)
    : view_(view), destination_(destination) {
  const CellSlot slot = view.get_cache().get_graph().cell_slots[walker.cell];
  routes_ = &view.get_routes(destination, slot.patch);
  if (!routes_->has_route()) return;
  const PatchRoutes::Start start =
      routes_->find_start(slot.index, compute_offset(get_layout().origin, walker.position));
  window_ = start.window;
  start_cost_ = routes_->get_base_cost() + static_cast<uint32_t>(std::min(start.cost, 1e9F));
}

RouteCursor::RouteCursor(RouteView& view, const Destination& destination, const Port& port)
    : view_(view), destination_(destination) {
  pass_port(port);
}

bool RouteCursor::pass_node() {
  if (get_node().is_arrival) return false;
  const uint32_t port = get_port();
  return port == kNoIndex ? start_leg(*routes_, get_window().node)
                          : pass_port(view_.get_cache().get_graph().ports[port]);
}

bool RouteCursor::start_leg(const PatchRoutes& routes, uint32_t node) {
  if (!routes.has_route() || routes.get_node(node).next_window == kNoIndex) return false;
  routes_ = &routes;
  window_ = routes.get_node(node).next_window;
  return true;
}

bool RouteCursor::pass_port(const Port& port) {
  const PatchRoutes& routes =
      view_.get_routes(destination_, view_.get_cache().get_graph().ports[port.twin].patch);
  return start_leg(routes, port.twin - routes.get_layout().first_port);
}

uint32_t compute_route_cost(RouteView& view, const Destination& destination, const Walker& walker) {
  return RouteCursor(view, destination, walker).get_start_cost();
}

std::optional<Steering> compute_steering(RouteView& view, const Destination& destination,
                                         const Walker& walker) {
  const RouteCursor cursor(view, destination, walker);
  if (!cursor.is_valid()) return std::nullopt;
  const RouteGraph& graph = view.get_cache().get_graph();
  const Mesh& mesh = view.get_cache().get_world().get_mesh();
  const Angle reference = compute_angle(
      compute_node_aim(cursor, graph, mesh, compute_offset(walker.position, cursor.get_layout().origin)));
  Funnel funnel(walker, view.get_state(), reference, true);
  const Steering steering = follow_route(graph, mesh, walker, cursor, funnel);
  if (!funnel.leaves_route(steering.direction) ||
      is_way_free(mesh, view.get_state(), walker, steering.direction))
    return steering;
  Funnel strict_funnel(walker, view.get_state(), reference, false);
  return follow_route(graph, mesh, walker, cursor, strict_funnel);
}

}  // namespace throng
