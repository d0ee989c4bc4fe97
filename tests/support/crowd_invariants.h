#pragma once

#include <fmt/format.h>

#include <cmath>
#include <string>

#include "support/crowd_simulation.h"
#include "world/doors.h"
#include "world/entity_class.h"

// Brute-force checks of what the pedestrian rules promise. They read the compiled world, and share no code
// with the rules.

namespace throng {

inline double measure_plane_distance(const Point3& first, const Point3& second) {
  return std::hypot(first.x - second.x, first.y - second.y);
}

inline double measure_edge_distance(const Point3& point, const Edge& edge) {
  const double edge_x = edge.end.x - edge.start.x;
  const double edge_y = edge.end.y - edge.start.y;
  const double length = std::hypot(edge_x, edge_y);
  const double along = ((point.x - edge.start.x) * edge_x + (point.y - edge.start.y) * edge_y) / length;
  const auto across = static_cast<double>(compute_orientation(edge.start, edge.end, {point.x, point.y}));
  return std::hypot(std::max({0.0, -along, along - length}), across / length);
}

/// Whether the line from `from` to `to` leaves the cell of `edge` through it.
inline bool is_leaving_through(const Point3& from, const Point3& to, const Edge& edge) {
  const Point2 start = {from.x, from.y};
  const Point2 end = {to.x, to.y};
  return compute_orientation(edge.start, edge.end, start) >= 0 &&
         compute_orientation(edge.start, edge.end, end) < 0 &&
         compute_orientation(start, end, edge.start) <= 0 && compute_orientation(start, end, edge.end) >= 0;
}

/// Checks the last step of a simulation.
class StepInspector {
 public:
  explicit StepInspector(const CrowdSimulation& simulation)
      : simulation_(simulation),
        world_(simulation.get_model().get_world()),
        mesh_(world_.get_mesh()),
        doors_(world_.get_file()),
        schedule_(simulation.get_model().get_definition()) {}

  /// A description of a violated invariant; empty when there is none.
  std::string find_violation() const {
    const std::vector<Entity>& before = simulation_.get_previous_entities();
    const StepOutput& output = simulation_.get_output();
    for (uint32_t index = 0; index < before.size(); ++index) {
      if (before[index].get_kind() != EntityKind::kPedestrian) continue;
      const bool is_removed = std::ranges::binary_search(output.removed_indices, index);
      const std::string cause = is_removed ? find_removal_violation(before[index], output.next[index])
                                           : find_move_violation(before[index], output.next[index]);
      if (!cause.empty()) return describe_agent(before[index]) + " " + cause;
    }
    return find_overlap();
  }

  /// The sum over the pedestrians of the last step's input of those they see, up to `range_mm`.
  uint64_t count_visible_pairs(double range_mm) const {
    uint64_t count = 0;
    for (const Entity& viewer : simulation_.get_previous_entities()) {
      for (const Entity& other : simulation_.get_previous_entities()) {
        count +=
            std::abs(viewer.position.x - other.position.x) <= range_mm && viewer.id != other.id &&
            viewer.get_kind() == EntityKind::kPedestrian && other.get_kind() == EntityKind::kPedestrian &&
            measure_plane_distance(viewer.position, other.position) < range_mm && is_visible(viewer, other);
      }
    }
    return count;
  }

 private:
  static constexpr uint32_t kLeftDoorSide = 0;

  uint32_t get_surface(const Entity& agent) const { return mesh_.cells[agent.location].surface; }

  int32_t get_radius(const Entity& agent) const {
    const Population& population = world_.get_population();
    return population.draw_radius_mm(population.cohorts[agent.cohort],
                                     simulation_.get_model().get_definition().seed, agent.id);
  }

  bool is_closed(uint32_t closable) const {
    return schedule_.get_state(simulation_.get_tick() - 1).is_closed(closable);
  }

  std::string describe_agent(const Entity& agent) const {
    return fmt::format("tick {}: agent {} at ({}, {}, {})", simulation_.get_tick(), agent.id,
                       agent.position.x, agent.position.y, agent.position.z);
  }

  /// Whether `point` is in front of doors of `exit` that span its border and are all closed.
  bool is_plain_floor(uint32_t exit, const Point2& point) const {
    return std::ranges::any_of(doors_.fronts, [&](const DoorFront& front) {
      bool is_inside = front.exit == exit;
      for (size_t index = 0; index < 4; ++index)
        is_inside = is_inside &&
                    compute_orientation(front.corners[(index + 3) % 4], front.corners[index], point) >= 0;
      return is_inside && std::ranges::none_of(doors_.fronts, [&](const DoorFront& other) {
               return other.group == front.group && !is_closed(other.closable);
             });
    });
  }

  /// Whether crossing `border`, on which a closed door acts, would let an agent leave in front of a door that
  /// it cannot walk round.
  bool is_way_round_door(const DoorSegment& border) const {
    bool has_open_exit = false;
    for (const uint32_t area : mesh_.get_areas(border.exit_cell)) {
      if (area >= world_.get_closables().exit_count) continue;
      if (is_plain_floor(area, border.get_midpoint())) return false;
      has_open_exit |= !is_closed(world_.get_closables().get_exit_closable(area));
    }
    return has_open_exit && !border.has_free_end;
  }

  /// Whether `predicate` holds for an edge of `surface` that may be within `range_mm` of `point`. Each
  /// side of a closed door is a wall; the `twin_edge` of its left side is kLeftDoorSide.
  template <typename Predicate>
  bool has_edge(uint32_t surface, const Point3& point, int32_t range_mm, Predicate predicate) const {
    bool is_found = std::ranges::any_of(doors_.segments, [&](const DoorSegment& door) {
      return is_closed(door.closable) &&
             (door.scope != DoorSegment::Scope::kLeaving || is_way_round_door(door)) &&
             std::ranges::count(doors_.get_surfaces(door), surface) > 0 &&
             (predicate(Edge{door.start, door.end, kNoIndex, kLeftDoorSide}) ||
              predicate(Edge{door.end, door.start}));
    });
    mesh_.visit_cells(
        surface, Box2{{point.x, point.y}, {point.x, point.y}}.get_grown(range_mm),
        [&](uint32_t cell) { is_found = is_found || std::ranges::any_of(mesh_.get_edges(cell), predicate); });
    return is_found;
  }

  bool crosses_solid_edge(uint32_t surface, const Point3& from, const Point3& to) const {
    return has_edge(surface, from, kInteractionRangeMm,
                    [&](const Edge& edge) { return edge.is_wall() && is_leaving_through(from, to, edge); });
  }

  /// A centre exactly on a closed door is on its right side.
  bool passes_solid_edge(const Entity& agent, const Point3& to) const {
    const Point3& from = agent.position;
    return has_edge(get_surface(agent), from, kInteractionRangeMm, [&](const Edge& edge) {
      const bool is_on_far_side =
          edge.twin_edge == kLeftDoorSide && compute_orientation(edge.start, edge.end, {from.x, from.y}) == 0;
      return edge.is_wall() && !is_on_far_side && is_leaving_through(from, to, edge);
    });
  }

  bool crosses_opening(const Entity& from, const Entity& to) const {
    return has_edge(get_surface(from), from.position, kInteractionRangeMm, [&](const Edge& edge) {
      const Point2 end = {to.position.x, to.position.y};
      const bool is_end_on_edge = compute_orientation(edge.start, edge.end, end) == 0 &&
                                  measure_edge_distance(to.position, edge) < 1e-6;
      return !edge.is_wall() && mesh_.cells[edge.neighbor_cell].surface == get_surface(to) &&
             (is_end_on_edge || is_leaving_through(from.position, to.position, edge));
    });
  }

  bool is_visible(const Entity& viewer, const Entity& other) const {
    return std::abs(viewer.position.z - other.position.z) <= kInteractionRangeMm &&
           (get_surface(viewer) == get_surface(other) || crosses_opening(viewer, other)) &&
           !crosses_solid_edge(get_surface(viewer), viewer.position, other.position) &&
           !crosses_solid_edge(get_surface(other), viewer.position, other.position);
  }

  std::string find_removal_violation(const Entity& agent, const Entity& after) const {
    const bool passes_closed_border = std::ranges::any_of(doors_.segments, [&](const DoorSegment& door) {
      return is_closed(door.closable) && !door.has_free_end && door.level == get_surface(after) &&
             compute_orientation(door.start, door.end, {agent.position.x, agent.position.y}) > 0 &&
             is_leaving_through(agent.position, after.position, {door.start, door.end});
    });
    if (passes_closed_border) return "was removed through a closed door";
    bool is_near_exit = false;
    const Point2 position = {agent.position.x, agent.position.y};
    for (uint32_t surface = 0; surface < world_.get_header().level_count; ++surface) {
      if (std::abs(mesh_.surfaces[surface].from_elevation_mm - agent.position.z) > 500) continue;
      mesh_.visit_cells(surface, Box2{position, position}.get_grown(500), [&](uint32_t cell) {
        for (const uint32_t area : mesh_.get_areas(cell)) {
          is_near_exit |= area < world_.get_closables().exit_count && !is_closed(area);
        }
      });
    }
    return is_near_exit ? "" : "was removed away from an open exit";
  }

  std::string find_move_violation(const Entity& before, const Entity& after) const {
    const Point3& from = before.position;
    const Point3& to = after.position;
    const Surface& surface = mesh_.surfaces[get_surface(after)];
    if (to.x != from.x + after.vx || to.y != from.y + after.vy) return "did not move by its velocity";
    if (measure_plane_distance(from, to) > std::max<uint32_t>(before.speed, 500) / 10.0 + 10)
      return "is too fast";
    if (!mesh_.contains_point(after.location, {to.x, to.y})) return "is outside its cell";
    if (to.z != compute_elevation(surface, {to.x, to.y})) return "left the floor";
    if (std::abs(to.z - from.z) > simulation_.get_model().get_reach().max_displacement_mm) return "jumped";
    if (passes_solid_edge(before, to)) return "crossed a wall or a closed door";
    if (get_surface(before) != get_surface(after) && surface.closable != kNoIndex &&
        is_closed(surface.closable)) {
      return "entered a closed connector";
    }
    const double radius_mm = get_radius(before) - 1;
    const auto is_penetrated = [&](const Edge& edge) {
      return edge.is_wall() &&
             measure_edge_distance(to, edge) < std::min(radius_mm, measure_edge_distance(from, edge) - 1e-6);
    };
    return has_edge(get_surface(before), to, 1000, is_penetrated) ? "moved into a wall or a closed door" : "";
  }

  /// The walls of two surfaces coincide only to within 1 mm.
  std::string find_overlap() const {
    std::vector<Entity> agents = simulation_.get_entities();
    std::erase_if(agents, [](const Entity& entity) { return entity.get_kind() != EntityKind::kPedestrian; });
    std::ranges::sort(agents, {}, &Entity::position);
    const auto max_contact_mm = static_cast<int32_t>(2 * world_.get_header().max_radius_mm);
    for (auto first = agents.begin(); first != agents.end(); ++first) {
      for (auto second = first + 1;
           second != agents.end() && second->position.x - first->position.x < max_contact_mm; ++second) {
        if (std::abs(first->position.y - second->position.y) < max_contact_mm &&
            std::abs(first->position.z - second->position.z) < 1500 &&
            measure_plane_distance(first->position, second->position) <
                get_radius(*first) + get_radius(*second) -
                    (get_surface(*first) == get_surface(*second) ? 0 : 1)) {
          return describe_agent(*first) + " overlaps " + describe_agent(*second);
        }
      }
    }
    return "";
  }

  const CrowdSimulation& simulation_;
  const World& world_;
  const Mesh& mesh_;
  Doors doors_;
  ClosureSchedule schedule_;
};

/// Runs `simulation` to its end, and returns the first violated invariant or else describes who is left.
inline std::string run_inspected(CrowdSimulation& simulation) {
  const StepInspector inspector(simulation);
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    if (std::string violation = inspector.find_violation(); !violation.empty()) return violation;
  }
  std::vector<Entity> remaining = simulation.get_entities();
  std::erase_if(remaining,
                [](const Entity& entity) { return get_entity_class(entity) == EntityClass::kFlowCounter; });
  if (remaining.empty()) return "";
  const Point3& first = remaining.front().position;
  return fmt::format("tick {}: {} entities remain, the first at ({}, {}, {})", simulation.get_tick(),
                     remaining.size(), first.x, first.y, first.z);
}

}  // namespace throng
