#include "routing/zone_position.h"

#include <algorithm>

#include "world/random.h"

namespace throng {
namespace {

/// A triangle of `cell`, between an edge and the mean of the vertices.
std::array<Point2, 3> draw_cell_triangle(const Mesh& mesh, uint32_t cell, uint64_t random_bits) {
  const std::span<const Edge> edges = mesh.get_edges(cell);
  const Edge& base = edges[reduce_random_bits(random_bits, edges.size())];
  const auto compute_mean = [&](int32_t Point2::* coordinate) {
    int64_t sum = 0;
    for (const Edge& edge : edges) sum += edge.start.*coordinate;
    return static_cast<int32_t>(sum / std::ssize(edges));
  };
  return {{{compute_mean(&Point2::x), compute_mean(&Point2::y)}, base.start, base.end}};
}

const std::array<Point2, 3>& draw_zone_triangle(std::span<const ZoneTriangle> triangles,
                                                uint64_t random_bits) {
  const uint32_t index = reduce_random_bits(random_bits, triangles.size());
  // An array, because a branch would be unpredictable.
  const std::array options = {triangles[index].alias, index};
  return triangles[options[static_cast<uint16_t>(random_bits) < triangles[index].own_share ? 1 : 0]].vertices;
}

Point2 draw_point(const std::array<Point2, 3>& triangle, uint64_t random_bits) {
  constexpr int64_t kScale = 1 << 16;
  const auto [low, high] =
      std::minmax<int64_t>({static_cast<uint16_t>(random_bits), static_cast<uint16_t>(random_bits >> 16)});
  const auto interpolate = [&](int32_t Point2::* coordinate) {
    return static_cast<int32_t>((low * (triangle[0].*coordinate) + (high - low) * (triangle[1].*coordinate) +
                                 (kScale - high) * (triangle[2].*coordinate)) /
                                kScale);
  };
  return {interpolate(&Point2::x), interpolate(&Point2::y)};
}

}  // namespace

ZonePositions::ZonePositions(const RouteView& view, uint32_t zone, const Walker& walker, uint64_t random_bits)
    : mesh_(view.get_mesh()),
      triangles_(view.get_graph().get_zone_triangles(zone)),
      view_(view),
      area_(view.get_world().get_closables().exit_count + zone),
      walker_(walker),
      random_bits_(random_bits) {}

Point2 ZonePositions::compute_position(uint32_t candidate) const {
  const uint64_t bits = mix_bits(random_bits_ + candidate);
  return draw_point(candidate == kOwnCell ? draw_cell_triangle(mesh_, walker_.cell, bits)
                                          : draw_zone_triangle(triangles_, bits),
                    mix_bits(bits));
}

bool ZonePositions::try_candidate(uint32_t candidate, Choice& choice) const {
  if (candidate >= choice.candidate) return false;
  const Point2 position = compute_position(candidate);
  const bool is_reachable =
      is_segment_free(mesh_, walker_.cell, walker_.position, position,
                      [&](const Edge& edge) { return is_in_area(mesh_, edge.neighbor_cell, area_); }) &&
      !view_.crosses_closed_door(walker_.cell, walker_.position, position);
  if (is_reachable) choice = {candidate, position};
  return is_reachable;
}

ZonePositions::Choice ZonePositions::choose_position(uint32_t previous) const {
  Choice choice = {kOwnCell};
  if (previous != kOwnCell) {
    if (try_candidate(previous, choice)) return choice;
    for (uint32_t candidate = 0; candidate < kCandidateCount; ++candidate) {
      if (try_candidate(candidate, choice)) return choice;
    }
  }
  return {kOwnCell, compute_position(kOwnCell)};
}

}  // namespace throng
