#include "spatial/area_index.h"

#include <bit>
#include <numeric>

namespace throng {

std::vector<AreaIndex::Edge> AreaIndex::list_edges(const Area& area) {
  std::vector<Edge> edges;
  const auto add_ring = [&](std::span<const Point2> ring) {
    for (size_t index = 0; index < ring.size(); ++index)
      edges.push_back({ring[index], ring[(index + 1) % ring.size()]});
  };
  for (const Polygon& polygon : area) {
    add_ring(polygon.shell);
    for (const std::vector<Point2>& hole : polygon.holes) add_ring(hole);
  }
  return edges;
}

AreaIndex::AreaIndex(std::span<const Edge> edges) {
  std::vector<Edge> rising_edges;
  uint64_t total_height_mm = 0;
  for (const auto& [start, end] : edges) {
    if (start.y == end.y) continue;
    const Edge& edge = rising_edges.emplace_back(start.y < end.y ? Edge{start, end} : Edge{end, start});
    total_height_mm += edge.end.y - edge.start.y;
    box_.add_point(start);
    box_.add_point(end);
  }
  if (rising_edges.empty()) return;
  // An edge then meets a few bands on average, which bounds the memory.
  const uint64_t height_mm = std::max<uint64_t>(total_height_mm, box_.max.y - box_.min.y);
  band_shift_ = static_cast<int>(std::bit_width(height_mm / rising_edges.size() / 4));
  const auto visit_bands = [&](const auto& visit) {
    for (const Edge& edge : rising_edges) {
      for (size_t band = find_band(edge.start.y); band <= find_band(edge.end.y - 1); ++band)
        visit(band, edge);
    }
  };
  band_offsets_.resize(find_band(box_.max.y) + 2);
  visit_bands([&](size_t band, const Edge&) { ++band_offsets_[band]; });
  std::partial_sum(band_offsets_.begin(), band_offsets_.end(), band_offsets_.begin());
  band_edges_.resize(band_offsets_.back());
  visit_bands([&](size_t band, const Edge& edge) { band_edges_[--band_offsets_[band]] = edge; });
}

bool AreaIndex::contains(const Point2& point) const {
  if (!box_.intersects({point, point})) return false;
  const size_t band = find_band(point.y);
  bool is_inside = false;
  for (uint32_t index = band_offsets_[band]; index < band_offsets_[band + 1]; ++index) {
    const auto& [start, end] = band_edges_[index];
    is_inside ^= start.y <= point.y && point.y < end.y && compute_orientation(start, end, point) > 0;
  }
  return is_inside;
}

}  // namespace throng
