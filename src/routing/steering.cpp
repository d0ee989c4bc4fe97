#include "routing/steering.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

namespace throng {
namespace {

constexpr int kMaxNodeCount = 12;
/// The direction of a lane must be free for the first distance if it leaves the cells of the route, and
/// otherwise for the second.
constexpr float kOffRouteProbeMm = 5000;
constexpr float kLaneProbeMm = 700;
/// A passage that has room for only one lane.
constexpr float kLanelessWidthMm = 700;
/// Twice the distance that a walker keeps from the open end of a gate where it has no room for more.
constexpr float kMinOpenClearanceMm = 60;
/// A walker aims this far beyond a gate, so that it has a direction while it stands on the gate.
constexpr float kAimDepthMm = 150;

/// A walker avoids the free ends of closed doors within this distance along each axis.
constexpr int32_t kDoorEndRangeMm = 1500;

/// A route that follows the end of stairs stays within this distance of it.
constexpr float kMaxExcursionDepthMm = 1000;

/// A walker in a crowd may miss a distant port by this share of its gate, so that no file forms per port.
constexpr float kPortSlackShare = 0.1F;

/// The offset from the walker of the point beyond the next node; `origin` is that of the cursor's patch.
FloatVector compute_node_aim(const RouteCursor& cursor, FloatVector origin) {
  const PatchLayout::Node& node = cursor.get_layout_node();
  return origin + node.position + node.normal * kAimDepthMm;
}

/// The right and the left end of the usable part of the gate of `window`, which has no parent.
std::array<SteeringVertex, 2> find_usable_ends(const PatchLayout& layout, const PatchLayout::Window& window) {
  std::array<SteeringVertex, 2> ends = {layout.vertices[window.portal.right],
                                        layout.vertices[window.portal.left]};
  const FloatVector start = ends[0].position;
  const FloatVector step = (ends[1].position - start) * (1.0F / kPortFractionScale);
  for (size_t end = 0; end < ends.size(); ++end) {
    const uint8_t fraction = layout.nodes[window.node].usable_fractions[end];
    if (fraction != end * kPortFractionScale) ends[end] = {.position = start + step * fraction};
  }
  return ends;
}

/// Steers through the gate from `left_end` to `right_end`, which leads into the destination.
Steering steer_to_arrival(Funnel& funnel, const SteeringVertex& left_end, const SteeringVertex& right_end,
                          FloatVector origin) {
  const FloatVector left = origin + left_end.position;
  const FloatVector right = origin + right_end.position;
  const float width_mm = compute_length(right - left);
  const FloatVector normal = rotate_left(right - left) * (1 / width_mm);
  const float depth_mm = compute_dot(left, normal);
  // From behind the gate, the way to it crosses the destination or meets a wall that the funnel holds.
  if (depth_mm < -1) {
    const FloatVector centre = (left + right) * 0.5F + normal * kAimDepthMm;
    return funnel.aim_at(centre, 0, compute_length(centre));
  }
  const bool has_wall =
      left_end.kind != SteeringVertex::Kind::kOpen || right_end.kind != SteeringVertex::Kind::kOpen;
  // A walker keeps half of this from an open end, which leaves its centre a way through a short gate.
  const float open_clearance_mm =
      has_wall ? std::clamp(2 * (width_mm - funnel.get_min_wall_inset_mm()), 0.0F, width_mm) : width_mm;
  // An open end must not form a bottleneck with an earlier corner, such as that of a pillar.
  std::array<bool, 2> is_touched = {};
  is_touched[kLeft] = funnel.is_cone_narrow(kLeft, left);
  is_touched[kRight] = funnel.is_cone_narrow(kRight, right);
  const auto add_end = [&](Side side, const SteeringVertex& end) {
    if (end.kind == SteeringVertex::Kind::kOpen)
      return funnel.add_vertex(
          side, origin + end.position,
          is_touched[side] ? std::min(open_clearance_mm, kMinOpenClearanceMm) : open_clearance_mm,
          Obstacle::kOpenEnd);
    // An edge that spans a street needs no lanes.
    const bool is_corner = end.kind == SteeringVertex::Kind::kSharp;
    return funnel.add_vertex(side, origin + end.position,
                             is_corner ? width_mm : std::min(width_mm, kLanelessWidthMm), Obstacle::kWall);
  };
  if (!add_end(kLeft, left_end) || !add_end(kRight, right_end)) {
    return funnel.get_closed_steering();
  }
  return funnel.aim_at(normal * width_mm, 0, compute_length(find_nearest_point(left, right)));
}

Point2 get_node_position(const RouteCursor& cursor) {
  return unscale_patch_point(cursor.get_layout().origin, cursor.get_layout_node().scaled_position);
}

/// A cell of the patch that the leg of `cursor` crosses.
uint32_t get_patch_cell(const RouteView& view, const RouteCursor& cursor) {
  return view.get_graph().ports[cursor.get_layout().first_port].cell;
}

/// Whether a closed door is between the walker and the node of `cursor`.
bool is_node_occluded(const RouteView& view, const Walker& walker, const RouteCursor& cursor) {
  const Point2 node = get_node_position(cursor);
  return view.crosses_closed_door(walker.cell, walker.position, node) ||
         view.crosses_closed_door(get_patch_cell(view, cursor), walker.position, node);
}

/// Whether the node of `cursor` is a port that a closed door keeps the walker's centre from.
bool is_port_obstructed(const Walker& walker, const RouteCursor& cursor) {
  return cursor.get_port() != kNoIndex &&
         is_near_door(cursor.get_layout().closed_doors, get_node_position(cursor),
                      static_cast<int32_t>(walker.radius_mm));
}

/// Whether the route bends round a closed door at the node of `cursor`. The funnel has no vertex for the door
/// if that node is a port. An obstructed port is no point to aim at.
bool is_bend_at_door(const RouteView& view, const Walker& walker, RouteCursor cursor) {
  return !is_port_obstructed(walker, cursor) && cursor.pass_node() && is_node_occluded(view, walker, cursor);
}

/// The number of nodes after which the route of `cursor` is back on the walker's stairs, if it leaves them
/// only to follow their end on the cheaper level; otherwise 0. The funnel ignores costs, so on the level it
/// would steer straight back onto the stairs.
int count_excursion_nodes(const RouteView& view, const Walker& walker, RouteCursor cursor) {
  const Mesh& mesh = view.get_mesh();
  const uint32_t surface = mesh.cells[walker.cell].surface;
  if (mesh.surfaces[surface].kind == Surface::Kind::kLevel ||
      mesh.surfaces[surface].kind == Surface::Kind::kEscalator || cursor.get_port() == kNoIndex)
    return 0;
  const Point2 port = get_node_position(cursor);
  const FloatVector normal = cursor.get_layout_node().normal;
  for (int count = 1; count <= kMaxNodeCount && cursor.pass_node(); ++count) {
    if (mesh.cells[get_patch_cell(view, cursor)].surface == surface) return count > 1 ? count : 0;
    if (compute_dot(compute_offset(port, get_node_position(cursor)), normal) > kMaxExcursionDepthMm) break;
  }
  return 0;
}

/// `cursor` after `node_count` nodes if the walker has a straight way to the next one, and otherwise
/// `cursor`.
RouteCursor skip_nodes(const RouteView& view, const Walker& walker, const RouteCursor& cursor,
                       int node_count) {
  if (node_count == 0) return cursor;
  RouteCursor next = cursor;
  for (int count = 0; count < node_count; ++count) {
    if (!next.pass_node()) return cursor;
  }
  const Point2 node = get_node_position(next);
  if (node == walker.position) return cursor;
  // The rounded node can be just beyond its gate, or in a wall.
  const FloatVector margin =
      (normalize_vector(compute_offset(node, walker.position)) - next.get_layout_node().normal) * kOnDoorMm;
  const Point2 end = {node.x + static_cast<int32_t>(margin.x), node.y + static_cast<int32_t>(margin.y)};
  const Mesh& mesh = view.get_mesh();
  const auto is_on_route_surface = [&](const Edge& edge) {
    const uint32_t surface = mesh.cells[edge.neighbor_cell].surface;
    return surface == mesh.cells[walker.cell].surface ||
           surface == mesh.cells[get_patch_cell(view, next)].surface;
  };
  if (!is_segment_free(mesh, walker.cell, walker.position, end, is_on_route_surface) ||
      is_node_occluded(view, walker, next))
    return cursor;
  while (next.get_window().parent != kNoIndex) next.enter_parent();
  return next;
}

/// Adds the vertices along the route from `cursor` to `funnel`, until they determine the direction. Vertices
/// in the open are no obstacles unless `is_strict`, since walkers would converge on them. With
/// `is_first_leg_only` it aims at the first node.
Steering follow_route(const RouteView& view, const Walker& walker, RouteCursor cursor, Funnel& funnel,
                      bool is_strict, bool is_first_leg_only = false) {
  FloatVector origin = compute_offset(walker.position, cursor.get_layout().origin);
  // Identified by patch and index, never by address: threads can build equal layouts side by side.
  std::array<uint64_t, 2> last_vertices = {UINT64_MAX, UINT64_MAX};
  const auto is_in_open = [](const SteeringVertex& vertex) {
    return vertex.kind == SteeringVertex::Kind::kOpen;
  };
  const auto add_vertex = [&](Side side, uint32_t index) {
    const SteeringVertex& vertex = cursor.get_layout().vertices[index];
    const uint64_t vertex_id = uint64_t{cursor.get_layout().first_port} << 32 | index;
    if (std::exchange(last_vertices[side], vertex_id) == vertex_id) return true;
    const bool is_open = is_in_open(vertex);
    if (!is_open || is_strict)
      return funnel.add_vertex(side, origin + vertex.position, is_open ? 0 : vertex.clearance_mm,
                               is_open ? Obstacle::kPoint : Obstacle::kWall, vertex.street_gradients[side]);
    funnel.add_open_vertex(side, origin + vertex.position);
    return true;
  };
  for (int node_count = 1;;) {
    const PatchLayout::Window& window = cursor.get_window();
    if (window.parent == kNoIndex && cursor.get_node().is_arrival && !is_first_leg_only) {
      const auto [right_end, left_end] = find_usable_ends(cursor.get_layout(), window);
      return steer_to_arrival(funnel, left_end, right_end, origin);
    }
    const bool is_at_corner = window.parent == kNoIndex && cursor.get_port() == kNoIndex;
    const int obstacle_side = cursor.get_node().obstacle_side;
    if (is_at_corner && obstacle_side != 0)
      funnel.turn_at_vertex(obstacle_side > 0 ? kLeft : kRight, origin + cursor.get_layout_node().position);
    if (((!is_at_corner || obstacle_side > 0) && !add_vertex(kLeft, window.portal.left)) ||
        ((!is_at_corner || obstacle_side < 0) && !add_vertex(kRight, window.portal.right))) {
      return funnel.get_closed_steering();
    }
    if (window.parent != kNoIndex) {
      cursor.enter_parent();
      continue;
    }
    // A gate can be a part of a connector's end, whose corners are then in no portal of the route.
    const PatchLayout::VertexPair outer_ends = cursor.get_layout_node().outer_ends;
    if (!is_at_corner && (!add_vertex(kLeft, outer_ends.left) || !add_vertex(kRight, outer_ends.right)))
      return funnel.get_closed_steering();
    const FloatVector offset = origin + cursor.get_layout_node().position;
    const bool is_bend =
        is_at_corner && obstacle_side != 0 && !is_in_open(cursor.get_layout().vertices[window.portal.left]);
    if (is_bend || is_first_leg_only || compute_dot(offset, offset) > kLookaheadMm * kLookaheadMm ||
        ++node_count > kMaxNodeCount ||
        (view.get_closed_doors().has_segments() && is_bend_at_door(view, walker, cursor)) ||
        !cursor.pass_node()) {
      const float distance_mm = compute_length(offset);
      const auto& vertices = cursor.get_layout().vertices;
      const float gate_mm =
          compute_length(vertices[window.portal.left].position - vertices[window.portal.right].position);
      return funnel.aim_at(compute_node_aim(cursor, origin),
                           distance_mm < kLookaheadMm ? 0 : kPortSlackShare * gate_mm, distance_mm);
    }
    origin = compute_offset(walker.position, cursor.get_layout().origin);
  }
}

Point2 compute_point_ahead(const Walker& walker, Angle direction, float distance_mm) {
  const FloatVector probe = get_heading_vector(round_to_heading(direction)) * distance_mm;
  return {walker.position.x + static_cast<int32_t>(probe.x),
          walker.position.y + static_cast<int32_t>(probe.y)};
}

/// Whether the walker can follow `steering`, which leaves the cells of its route to `destination`. The way to
/// a passage must enter no third room, since the walker would choose anew there.
bool is_shortcut_free(const RouteView& view, const RouteTarget& destination, const Walker& walker,
                      const Steering& steering) {
  const Mesh& mesh = view.get_mesh();
  const RouteGraph& graph = view.get_graph();
  const Point2 end =
      compute_point_ahead(walker, steering.direction,
                          steering.is_in_lane ? std::min(kOffRouteProbeMm, steering.straight_distance_mm)
                                              : steering.straight_distance_mm);
  return is_segment_free(mesh, walker.cell, walker.position, end, [&](const Edge& edge) {
    if (mesh.cells[edge.neighbor_cell].surface != mesh.cells[walker.cell].surface) return false;
    if (destination.kind != RouteTarget::Kind::kPassage) return true;
    const Passage& passage = graph.passages[destination.index];
    const uint32_t room = graph.get_cell_patch(edge.neighbor_cell).room;
    return room == passage.source_room || room == passage.target_room;
  });
}

/// Turns `steering` so that the body passes the nearest free end of a closed door on the same side as the
/// first leg of `cursor`. The funnel has no vertex for an end at which the route does not bend.
Steering avoid_door_end(const RouteView& view, const Walker& walker, const RouteCursor& cursor,
                        float inset_mm, const Steering& steering) {
  const PatchLayout::Node& node = cursor.get_layout_node();
  const FloatVector leg = compute_offset(walker.position, cursor.get_layout().origin) + node.position;
  // The coordinates break ties.
  std::optional<std::tuple<float, float, float>> nearest;
  const Box2 box = Box2{walker.position, walker.position}.get_grown(kDoorEndRangeMm);
  view.get_closed_doors().visit_free_ends(
      view.get_mesh().cells[walker.cell].surface, box, [&](const Point2& end) {
        const FloatVector offset = compute_offset(walker.position, end);
        // The leg does not determine the side of an end beyond its gate.
        if (compute_dot(offset - leg, node.normal) > kOnDoorMm) return;
        if (compute_dot(offset, leg) <= 0 ||
            compute_length(find_nearest_point(offset, offset - leg)) > inset_mm)
          return;
        const std::tuple candidate = {compute_length(offset), offset.x, offset.y};
        nearest = std::min(nearest.value_or(candidate), candidate);
      });
  if (!nearest) return steering;
  const auto [distance_mm, x, y] = *nearest;
  const Angle bearing = compute_angle({x, y});
  const int turn_sign = compute_cross(leg, {x, y}) > 0 ? -1 : 1;
  const Angle min_turn = compute_arcsine(inset_mm / distance_mm);
  if (turn_sign * wrap_angle(steering.direction - bearing) >= min_turn) return steering;
  return {bearing + turn_sign * min_turn, distance_mm};
}

}  // namespace

RouteCursor::RouteCursor(RouteView& view, const RouteTarget& destination, const Walker& walker)
    : view_(view), destination_(destination) {
  const auto [cell, start] = view.find_start(destination, walker.cell, walker.position);
  routes_ = &cell->get_patch_routes();
  layout_ = &routes_->get_layout();
  corners_ = cell->get_corners();
  window_ = start.window;
  start_cost_ = start.cost;
}

bool RouteCursor::pass_node() {
  if (get_node().is_arrival) return false;
  if (get_port() == kNoIndex) return start_leg(*routes_, get_window().node);
  const PatchLayout::Node& port = get_layout_node();
  return start_leg(view_.get_routes(destination_, port.twin_patch), port.twin_node);
}

bool RouteCursor::start_leg(const PatchRoutes& routes, uint32_t node) {
  if (!routes.has_route() || routes.get_node(node).next_window == kNoIndex) return false;
  routes_ = &routes;
  layout_ = &routes.get_layout();
  window_ = routes.get_node(node).next_window;
  return true;
}

bool is_way_free(const Mesh& mesh, const Walker& walker, const Point2& end) {
  return is_segment_free(mesh, walker.cell, walker.position, end, [&](const Edge& edge) {
    return mesh.cells[edge.neighbor_cell].surface == mesh.cells[walker.cell].surface;
  });
}

uint32_t compute_route_cost(RouteView& view, const RouteTarget& destination, const Walker& walker) {
  return RouteCursor(view, destination, walker).get_start_cost();
}

std::optional<Steering> compute_steering(RouteView& view, const RouteTarget& destination,
                                         const Walker& walker) {
  const RouteCursor start(view, destination, walker);
  if (!start.is_valid()) return std::nullopt;
  const bool is_obstructed = view.get_closed_doors().has_segments() && is_port_obstructed(walker, start);
  const RouteCursor cursor = skip_nodes(
      view, walker, start, std::max(count_excursion_nodes(view, walker, start), is_obstructed ? 1 : 0));
  const FloatVector origin = compute_offset(walker.position, cursor.get_layout().origin);
  const Angle reference = compute_angle(compute_node_aim(cursor, origin));
  Funnel funnel(walker, reference);
  Steering steering = follow_route(view, walker, cursor, funnel, false);
  if (walker.has_lane()) {
    for (const SteeringVertex& corner : cursor.get_start_corners())
      funnel.hold_lane(corner, origin + corner.position, steering);
  }
  const bool leaves_route = funnel.leaves_route(steering.direction);
  Walker lone_walker = walker;
  lone_walker.drop_lane();
  const auto steer_strictly = [&](bool is_first_leg_only) {
    Funnel strict_funnel(lone_walker, reference);
    return follow_route(view, lone_walker, cursor, strict_funnel, true, is_first_leg_only);
  };
  if (leaves_route ? !is_shortcut_free(view, destination, walker, steering)
                   : steering.is_in_lane &&
                         !is_way_free(view.get_mesh(), walker,
                                      compute_point_ahead(walker, steering.direction, kLaneProbeMm))) {
    steering = steer_strictly(false);
  }
  // The funnel knows a closed door only where the route bends round it, but no leg crosses one.
  const Point2 end = compute_point_ahead(walker, steering.direction,
                                         std::min(steering.straight_distance_mm + kAimDepthMm, kLookaheadMm));
  if (view.crosses_closed_door(walker.cell, walker.position, end)) steering = steer_strictly(true);
  return avoid_door_end(view, walker, cursor, funnel.get_min_wall_inset_mm(), steering);
}

}  // namespace throng
