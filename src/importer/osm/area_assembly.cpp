#include "importer/osm/area_assembly.h"

#include <algorithm>
#include <tuple>

#include "importer/planar.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

bool is_closed(const RingPiece& piece) {
  return piece.points.front() == piece.points.back();
}

/// Removes the piece that continues `ring` from `pieces`, and appends it. A shared end comes first, with an
/// equal role before another. Otherwise it is the nearest piece of the same role, if `may_bridge` and that is
/// nearer than the start of `ring`. Returns false if there is none.
bool extend_ring(RingPiece& ring, std::vector<RingPiece>& pieces, bool may_bridge) {
  const Point2& tip = ring.points.back();
  const auto get_rank = [&](const RingPiece& piece) {
    const int64_t gap = std::min(compute_squared_distance(tip, piece.points.front()),
                                 compute_squared_distance(tip, piece.points.back()));
    const bool has_other_role = piece.role != ring.role;
    return std::pair(gap == 0 || (may_bridge && !has_other_role) ? gap : INT64_MAX, has_other_role);
  };
  const auto next = std::ranges::min_element(pieces, {}, get_rank);
  if (next == pieces.end() || get_rank(*next).first >= compute_squared_distance(tip, ring.points.front()))
    return false;
  if (compute_squared_distance(tip, next->points.back()) <
      compute_squared_distance(tip, next->points.front()))
    std::ranges::reverse(next->points);
  ring.points.insert(ring.points.end(), next->points.begin(), next->points.end());
  pieces.erase(next);
  return true;
}

/// Joins `pieces` into the fewest chains.
std::vector<RingPiece> join_pieces(std::vector<RingPiece> pieces, bool may_bridge) {
  std::vector<RingPiece> chains;
  while (!pieces.empty()) {
    RingPiece& chain = chains.emplace_back(std::move(pieces.back()));
    pieces.pop_back();
    for (int end = 0; end < 2; ++end) {
      while (extend_ring(chain, pieces, may_bridge)) continue;
      std::ranges::reverse(chain.points);
    }
  }
  return chains;
}

}  // namespace

AssembledArea assemble_area(std::vector<RingPiece> pieces, bool is_complete) {
  AssembledArea result;
  std::vector<std::tuple<double, RingPiece::Role, Area>> rings;
  const auto add_ring = [&](const RingPiece& ring) {
    Area area = unite_polygons(Area{{ring.points}});
    rings.emplace_back(measure_area(area), ring.role, std::move(area));
  };
  for (const bool may_bridge : {false, true}) {
    std::ranges::for_each(pieces, [&](const RingPiece& piece) {
      if (is_closed(piece)) add_ring(piece);
    });
    std::erase_if(pieces, is_closed);
    result.has_gaps = !pieces.empty();
    pieces = join_pieces(std::move(pieces), may_bridge);
  }
  std::ranges::for_each(pieces, add_ring);

  // A member that is listed twice is one ring.
  std::ranges::stable_sort(rings, std::greater(), [](const auto& ring) { return std::get<0>(ring); });
  const Area* previous = nullptr;
  for (const auto& [size, role, area] : rings) {
    const Area* other = std::exchange(previous, &area);
    if (other != nullptr && subtract_areas(*other, area).empty()) continue;
    if ((role == RingPiece::Role::kInner && (!is_complete || result.has_gaps)) ||
        2 * measure_area(intersect_areas(area, result.area)) > size) {
      result.area = subtract_areas(result.area, area);
    } else {
      append_area(result.area, area);
    }
  }
  result.area = unite_polygons(result.area);
  return result;
}

}  // namespace throng
