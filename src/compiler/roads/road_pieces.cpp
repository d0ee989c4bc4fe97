#include "compiler/roads/road_pieces.h"

namespace throng {
namespace {

/// Appends the pieces of `span` to `pieces`. `convert_offset` maps an offset along the arc
/// to RoadPiece::begin.
template <typename Function>
void append_span_pieces(const RoadMap& map, const ArcSpan& span, int32_t max_step_mm,
                        const Function& convert_offset, std::vector<RoadPiece>& pieces) {
  const std::vector<WayPart> parts = map.graph.list_parts(span.arc);
  const auto first =
      std::ranges::upper_bound(parts.begin() + 1, parts.end(), span.begin_mm, {}, &WayPart::begin_mm) - 1;
  for (auto part = first; part != parts.end() && (part == first || part->begin_mm < span.end_mm); ++part) {
    const uint32_t directed_road = 2 * part->road + part->edge_arc % 2;
    if (!pieces.empty() && pieces.back().directed_road == directed_road) continue;
    pieces.push_back({convert_offset(std::max(part->begin_mm, span.begin_mm)), directed_road,
                      std::min(convert_speed_limit(map.scenario.roads[part->road]), max_step_mm)});
  }
}

void append_movement_pieces(const RoadMap& map, const JunctionPath& path, int32_t max_step_mm,
                            std::vector<RoadPiece>& pieces) {
  const int64_t length_mm = std::max(path.measure_length_mm(), 1);
  int64_t distance_mm = 0;
  for (const ArcSpan& span : path.spans) {
    const auto convert_offset = [&](int32_t offset_mm) {
      return static_cast<int32_t>((distance_mm + offset_mm - span.begin_mm) * kMovementPieceScale /
                                  length_mm);
    };
    append_span_pieces(map, span, max_step_mm, convert_offset, pieces);
    distance_mm += span.end_mm - span.begin_mm;
  }
}

}  // namespace

void add_road_pieces(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                     RoadArrays& arrays) {
  std::vector<RoadPiece> pieces;
  for (size_t index = 0; index < movements.size(); ++index) {
    const StreetPlan& street = layout.get_streets()[index];
    pieces.clear();
    append_span_pieces(
        layout.get_map(), street.span, kMaxVehicleStepMm,
        [&](int32_t offset_mm) { return street.lanes.convert_to_lane_offset_mm(offset_mm); }, pieces);
    arrays.street_pieces.push_back(append_slice(arrays.pieces, pieces));
    uint32_t turn = arrays.lanes[arrays.streets[index].lanes.first].turns.first;
    for (const MovementPlan& plan : movements[index]) {
      pieces.clear();
      append_movement_pieces(layout.get_map(), plan.path, arrays.turns[turn++].max_step_mm, pieces);
      arrays.movement_pieces.push_back(append_slice(arrays.pieces, pieces));
    }
  }
}

}  // namespace throng
