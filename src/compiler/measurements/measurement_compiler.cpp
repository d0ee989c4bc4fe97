#include "compiler/measurements/measurement_compiler.h"

#include <ranges>

#include "spatial/plane_geometry.h"
#include "world/measurements.h"
#include "world/road_geometry.h"

namespace throng {
namespace {

/// The positions that are nearer to the elevation of `level` than to another. A tie belongs to the lower.
Box3 compute_level_slab(const Scenario& scenario, uint32_t level) {
  const int32_t elevation_mm = scenario.levels[level].elevation_mm;
  Box3 slab = kEverywhere;
  for (const LevelSpec& other : scenario.levels) {
    const int32_t boundary_mm = ((elevation_mm + other.elevation_mm) >> 1) + 1;
    if (other.elevation_mm < elevation_mm) slab.min.z = std::max(slab.min.z, boundary_mm);
    if (other.elevation_mm > elevation_mm) slab.max.z = std::min(slab.max.z, boundary_mm);
  }
  return slab;
}

/// False only if no walkable cell and no lane meets `box`.
bool is_box_traversed(const Scenario& scenario, const Mesh& mesh, const Box3& box) {
  bool has_cell = false;
  mesh.visit_cell_boxes(box, [&](uint32_t, const Box3&) { has_cell = true; });
  return has_cell || std::ranges::any_of(scenario.roads, [&](const RoadSpec& road) {
           const int32_t elevation_mm = scenario.levels[road.level].elevation_mm;
           Box2 road_box;
           for (const Point2& point : road.lines | std::views::join) road_box.add_point(point);
           const auto lane_count =
               static_cast<int32_t>(road.lane_count + road.backward_lane_count.value_or(road.lane_count));
           return elevation_mm >= box.min.z && elevation_mm < box.max.z &&
                  road_box.get_grown(lane_count * kLaneWidthMm).intersects(box.get_footprint());
         });
}

}  // namespace

void add_measurement_sections(const Scenario& scenario, const Mesh& mesh, WorldFileWriter& writer,
                              CompileErrors& errors) {
  std::vector<Measurement> measurements;
  std::vector<MeasurementEdge> edges;
  for (const MeasurementSpec& spec : scenario.measurements) {
    const auto first_edge = static_cast<uint32_t>(edges.size());
    Box2 box;
    const auto add_edge = [&](const Point2& start, const Point2& end) {
      edges.push_back({start, end, static_cast<uint32_t>(measurements.size())});
      box.add_box(make_segment_box(start, end));
    };
    visit_area_edges(spec.area, add_edge);
    for (const std::vector<Point2>& line : spec.lines) {
      for (size_t index = 1; index < line.size(); ++index) add_edge(line[index - 1], line[index]);
    }
    const Box3 slab = compute_level_slab(scenario, spec.level);
    measurements.push_back({{{box.min.x, box.min.y, slab.min.z}, {box.max.x + 1, box.max.y + 1, slab.max.z}},
                            spec.lines.empty() ? 0U : 1U,
                            first_edge,
                            static_cast<uint32_t>(edges.size()) - first_edge});
    if (!is_box_traversed(scenario, mesh, measurements.back().box)) {
      errors.add_warning(spec.name,
                         "it counts nobody: it meets no walkable area and no road of the level '{}'",
                         scenario.levels[spec.level].name.id);
    }
  }
  writer.add_section(kMeasurementsSection, std::move(measurements));
  writer.add_section(kMeasurementEdgesSection, std::move(edges));
}

}  // namespace throng
