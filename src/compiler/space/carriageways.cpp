#include "compiler/space/carriageways.h"

#include "routing/carriageway.h"
#include "spatial/box_index.h"
#include "world/road_geometry.h"

namespace throng {
namespace {

/// Bounds the boxes in the tree.
constexpr double kMaxCarriagewayPieceMm = 48000;

int32_t compute_carriageway_half_width(const RoadSpec& road) {
  const bool has_backward_lanes = !road.is_oneway && !road.is_single_track;
  const uint32_t lane_count =
      road.lane_count + (has_backward_lanes ? road.backward_lane_count.value_or(road.lane_count) : 0);
  return static_cast<int32_t>(lane_count) * kLaneWidthMm / 2;
}

void append_carriageway_pieces(const Carriageway& whole, std::vector<Carriageway>& pieces) {
  const auto count =
      static_cast<int>(std::ceil(compute_distance(whole.start, whole.end) / kMaxCarriagewayPieceMm));
  for (int index = 0; index < count; ++index) {
    pieces.push_back({interpolate_point(whole.start, whole.end, 1.0 * index / count),
                      interpolate_point(whole.start, whole.end, (index + 1.0) / count), whole.half_width_mm});
  }
}

}  // namespace

void add_carriageway_sections(const Scenario& scenario, WorldFileWriter& writer, ThreadPool& pool) {
  std::vector<std::vector<Carriageway>> levels(scenario.levels.size());
  for (const RoadSpec& road : scenario.roads) {
    for (const std::vector<Point2>& line : road.lines) {
      for (size_t index = 1; index < line.size(); ++index) {
        append_carriageway_pieces({line[index - 1], line[index], compute_carriageway_half_width(road)},
                                  levels[road.level]);
      }
    }
  }
  for (std::vector<Carriageway>& level : levels)
    sort_items(level, [](const Carriageway& piece) { return get_box_center(piece.get_box()); }, pool);
  Carriageways::add_sections(levels, Carriageways::kSection, writer);
}

}  // namespace throng
