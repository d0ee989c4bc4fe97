#include "compiler/checks/area_checks.h"

#include <map>
#include <set>

#include "base/units.h"
#include "compiler/population/cohort_tables.h"
#include "compiler/roads/road_endpoints.h"
#include "compiler/space/surface_outlines.h"
#include "routing/route_graph.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Whether some point of `cell` is at least `radius_mm` from the sides of all walls.
bool has_room(const Mesh& mesh, uint32_t cell, int32_t radius_mm) {
  const Box2& box = mesh.cell_tree.get_item_box(cell);
  std::vector<Edge> walls;
  mesh.visit_cells(mesh.cells[cell].surface, box.get_grown(radius_mm), [&](uint32_t near_cell) {
    std::ranges::copy_if(mesh.get_edges(near_cell), std::back_inserter(walls), &Edge::is_wall);
  });
  const Point2 center = get_box_center(box);
  if (mesh.contains_point(cell, center) && std::ranges::all_of(walls, [&](const Edge& wall) {
        return compute_distance(center, find_nearest_point(wall.start, wall.end, center)) > radius_mm;
      })) {
    return true;
  }
  Area free_area(1);
  for (const Edge& edge : mesh.get_edges(cell)) free_area[0].shell.push_back(edge.start);
  for (const Edge& wall : walls) {
    const Point2 line[] = {wall.start, wall.end};
    free_area = subtract_areas(free_area, buffer_line(line, radius_mm, false));
  }
  return !free_area.empty();
}

/// The cells of each exit and zone.
std::vector<std::vector<uint32_t>> list_area_cells(const Scenario& scenario, const Mesh& mesh) {
  std::vector<std::vector<uint32_t>> area_cells(scenario.exits.size() + scenario.zones.size());
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) area_cells[area].push_back(cell);
  }
  return area_cells;
}

/// Whether a body of `radius_mm` has room in `cell`, or routes lead it to the border of `cell`.
bool can_arrive_in(const Mesh& mesh, uint32_t cell, uint32_t radius_mm) {
  const auto has_clearance = [&](const Edge& edge) {
    const auto limit_mm = static_cast<float>(radius_mm + 2 * kArrivalMarginMm);
    return !edge.is_wall() &&
           compute_arrival_gap_mm(std::ranges::max(measure_edge_clearances(mesh, edge, limit_mm))) >=
               compute_min_gap_mm(radius_mm);
  };
  return std::ranges::any_of(mesh.get_edges(cell), has_clearance) ||
         has_room(mesh, cell, static_cast<int32_t>(radius_mm + kArrivalMarginMm));
}

}  // namespace

void check_exits_and_zones(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm,
                           CompileErrors& errors) {
  const auto area_cells = list_area_cells(scenario, mesh);
  std::vector<bool> is_road_exit;
  for (uint32_t area = 0; area < area_cells.size(); ++area) {
    if (std::ranges::any_of(area_cells[area], [&](uint32_t cell) {
          return has_room(mesh, cell, static_cast<int32_t>(radius_mm));
        }))
      continue;
    // An exit that is clear of the walkable area may serve vehicles only.
    if (is_road_exit.empty()) is_road_exit = find_road_exits(scenario);
    if (area < is_road_exit.size() && is_road_exit[area] && area_cells[area].empty()) continue;
    const AreaSpec& spec = get_area_spec(scenario, area);
    const char* kind = area < scenario.exits.size() ? "exit" : "zone";
    const std::string point = describe_point(scenario, find_interior_point(spec.area));
    const std::string& level_id = scenario.levels[spec.level].name.id;
    if (area_cells[area].empty()) {
      errors.add_error(spec.name,
                       "the {} at {} is inside an obstacle or outside the walkable area of level '{}'", kind,
                       point, level_id);
    } else {
      errors.add_error(spec.name,
                       "no agent's centre can enter the {} at {} on level '{}': all of it is within the body "
                       "radius of {} m from a wall",
                       kind, point, level_id, convert_mm_to_metres(radius_mm));
    }
  }
}

std::vector<ShallowExit> list_shallow_exits(const Scenario& scenario, const Mesh& mesh,
                                            const Population& population, const CompileErrors& errors) {
  const auto area_cells = list_area_cells(scenario, mesh);
  // By exit set and radius: the exits with cells that the body cannot enter, and whether it can enter any.
  std::map<std::pair<uint32_t, uint32_t>, std::pair<std::vector<uint32_t>, bool>> results;
  std::vector<ShallowExit> shallow_exits;
  for (uint32_t index = 0; index < population.cohorts.size(); ++index) {
    const Cohort& cohort = population.cohorts[index];
    if (cohort.kind == Cohort::Kind::kVehicleFlow || cohort.count == 0) continue;
    const auto [entry, is_new] = results.try_emplace({cohort.exit_set, cohort.max_radius_mm});
    auto& [exits, has_alternative] = entry->second;
    for (const uint32_t exit : is_new ? population.get_exits(cohort.exit_set) : std::span<const uint32_t>()) {
      if (std::ranges::any_of(area_cells[exit], [&](uint32_t cell) {
            return can_arrive_in(mesh, cell, cohort.max_radius_mm);
          })) {
        has_alternative = true;
      } else if (!area_cells[exit].empty() && !errors.has_error(scenario.exits[exit].name)) {
        exits.push_back(exit);
      }
    }
    for (const uint32_t exit : exits)
      shallow_exits.push_back({index, exit, cohort.max_radius_mm, has_alternative});
  }
  return shallow_exits;
}

void report_shallow_exits(const Scenario& scenario, std::span<const ShallowExit> exits,
                          CompileErrors& errors) {
  // One warning for each exit is enough.
  std::set<uint32_t> warned_exits;
  for (const auto& [cohort, exit, radius_mm, has_alternative] : exits) {
    const AreaSpec& spec = scenario.exits[exit];
    const ObjectName& cohort_name = get_cohort_spec(scenario, cohort).name;
    const std::string cause = fmt::format(
        "the bodies of '{}' cannot enter the exit at {} on level '{}': their radius is up to {} m, and all "
        "of it is "
        "within {} m from a wall",
        cohort_name.id, describe_point(scenario, find_interior_point(spec.area)),
        scenario.levels[spec.level].name.id, convert_mm_to_metres(radius_mm),
        convert_mm_to_metres(radius_mm + kArrivalMarginMm));
    if (!has_alternative || errors.has_error(cohort_name)) {
      errors.add_error(spec.name, "{}; draw the exit deeper", cause);
    } else if (warned_exits.insert(exit).second) {
      errors.add_warning(spec.name, "{}, so they take other exits", cause);
    }
  }
}

}  // namespace throng
