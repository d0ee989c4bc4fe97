#include "routing/zone_position.h"

#include <algorithm>

#include "world/random.h"

namespace throng {

ZonePositions::ZonePositions(const RouteView& view, uint32_t area, const Walker& walker, uint64_t random_bits)
    : mesh_(view.get_mesh()),
      graph_(view.get_graph()),
      state_(view.get_state()),
      area_(area),
      walker_(walker),
      random_bits_(random_bits) {}

Point2 ZonePositions::compute_position(uint32_t candidate) const {
  const uint64_t bits = mix_bits(random_bits_ + candidate);
  const auto cells = graph_.get_area_cells(area_);
  const auto found =
      std::ranges::lower_bound(cells, static_cast<uint32_t>(bits), {}, &AreaCell::cumulative_share);
  const std::span<const Edge> edges = mesh_.get_edges(candidate == kOwnCell ? walker_.cell : found->cell);

  const Point2 apex = edges[0].start;
  const auto compute_area = [&](const Edge& edge) {
    return static_cast<double>(compute_orientation(apex, edge.start, edge.end));
  };
  double remaining_area = 0;
  for (const Edge& edge : edges) remaining_area += compute_area(edge);
  remaining_area *= static_cast<double>(bits >> 48) / 65536;
  const Edge* base = edges.data();
  while (base != &edges.back() && (remaining_area -= compute_area(*base)) >= 0) ++base;

  const uint64_t more_bits = mix_bits(bits);
  int64_t first = static_cast<uint16_t>(more_bits);
  int64_t second = static_cast<uint16_t>(more_bits >> 16);
  if (first + second > 65536) {
    first = 65536 - first;
    second = 65536 - second;
  }
  const auto interpolate = [&](int32_t from, int32_t to_first, int32_t to_second) {
    return from + static_cast<int32_t>((first * (to_first - from) + second * (to_second - from)) / 65536);
  };
  return {interpolate(apex.x, base->start.x, base->end.x), interpolate(apex.y, base->start.y, base->end.y)};
}

bool ZonePositions::try_candidate(uint32_t candidate, Choice& choice) const {
  if (candidate >= choice.candidate) return false;
  const Point2 position = compute_position(candidate);
  const bool is_reachable =
      is_segment_free(mesh_, walker_.cell, walker_.position, position, [&](const Edge& edge) {
        return is_in_area(mesh_, edge.neighbor_cell, area_) && !is_closed_door(mesh_, state_, edge);
      });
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
