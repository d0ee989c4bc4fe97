#include "compiler/checks/area_checks.h"

#include "base/units.h"
#include "compiler/roads/road_endpoints.h"
#include "compiler/space/surface_outlines.h"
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

}  // namespace

void check_exits_and_zones(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm,
                           CompileErrors& errors) {
  std::vector<std::vector<uint32_t>> area_cells(scenario.exits.size() + scenario.zones.size());
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) area_cells[area].push_back(cell);
  }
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

}  // namespace throng
