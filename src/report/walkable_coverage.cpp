#include "report/walkable_coverage.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace throng {
namespace {

constexpr int32_t kScanlinesPerRow = 4;

struct Crossing {
  uint32_t layer;
  int32_t scanline;
  int32_t x;
  /// The change of the winding number.
  int32_t direction;

  auto operator<=>(const Crossing&) const = default;
};

/// Scanline i is at y = (i + 0.5) * spacing_mm.
void add_crossings(const std::vector<Point3>& ring, uint32_t layer, double spacing_mm,
                   std::vector<Crossing>& crossings) {
  const auto find_scanline = [&](int32_t y) { return static_cast<int32_t>(std::ceil(y / spacing_mm - 0.5)); };
  for (size_t index = 0; index < ring.size(); ++index) {
    const Point3& from = ring[index];
    const Point3& to = ring[(index + 1) % ring.size()];
    const int32_t end = find_scanline(std::max(from.y, to.y));
    for (int32_t scanline = find_scanline(std::min(from.y, to.y)); scanline < end; ++scanline) {
      const double fraction = ((scanline + 0.5) * spacing_mm - from.y) / (to.y - from.y);
      crossings.push_back({layer, scanline, from.x + static_cast<int32_t>(fraction * (to.x - from.x)),
                           to.y < from.y ? 1 : -1});
    }
  }
}

/// The part of the convex `ring` above `elevation_mm` if `side` is 1, or below it if `side` is -1.
std::vector<Point3> clip_at_elevation(const std::vector<Point3>& ring, int32_t elevation_mm, int32_t side) {
  std::vector<Point3> clipped;
  const auto is_kept = [&](const Point3& point) { return side * (point.z - elevation_mm) > 0; };
  for (size_t index = 0; index < ring.size(); ++index) {
    const Point3& from = ring[index];
    const Point3& to = ring[(index + 1) % ring.size()];
    if (is_kept(from)) clipped.push_back(from);
    if (is_kept(from) == is_kept(to)) continue;
    const double fraction = static_cast<double>(elevation_mm - from.z) / (to.z - from.z);
    clipped.push_back({from.x + static_cast<int32_t>(fraction * (to.x - from.x)),
                       from.y + static_cast<int32_t>(fraction * (to.y - from.y)), elevation_mm});
  }
  return clipped;
}

/// The part of a connector's `ring` on one `side` of `layer` that counts in it, and is too far away to cut
/// its levels.
std::vector<Point3> clip_to_overlap(const std::vector<Point3>& ring, const DensityGrid& grid, uint32_t layer,
                                    int32_t side) {
  const std::vector<int32_t>& elevations = grid.layer_elevations_mm;
  std::vector<Point3> clipped =
      clip_at_elevation(ring, elevations[layer] + side * static_cast<int32_t>(kHeadroomMm), side);
  const uint32_t next_layer = layer + side;
  if (next_layer >= elevations.size()) return clipped;
  return clip_at_elevation(clipped, std::midpoint(elevations[layer], elevations[next_layer]), -side);
}

}  // namespace

std::pair<uint32_t, uint32_t> find_layer_range(const DensityGrid& grid, const Catalog::Shape& shape) {
  if (shape.rings.empty()) return {1, 0};
  const auto [lowest, highest] = std::ranges::minmax(shape.rings.front(), {}, &Point3::z);
  return {grid.find_layer(lowest.z), grid.find_layer(highest.z)};
}

WalkableCoverage::WalkableCoverage(const Catalog& catalog, const DensityGrid& grid)
    : cell_size_mm_(grid.cell_size_mm) {
  const double spacing_mm = static_cast<double>(cell_size_mm_) / kScanlinesPerRow;
  std::vector<Crossing> crossings;
  std::vector<Crossing> overlap_crossings;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind != Catalog::Shape::Kind::kLevel && shape.kind != Catalog::Shape::Kind::kConnector)
      continue;
    for (auto [layer, last_layer] = find_layer_range(grid, shape); layer <= last_layer; ++layer) {
      for (const auto& ring : shape.rings) {
        add_crossings(ring, layer, spacing_mm, crossings);
        if (shape.kind == Catalog::Shape::Kind::kLevel) {
          add_crossings(ring, layer, spacing_mm, overlap_crossings);
          continue;
        }
        add_crossings(ring, layer | kConnectorLayerFlag, spacing_mm, crossings);
        for (const int32_t side : {-1, 1})
          add_crossings(clip_to_overlap(ring, grid, layer, side), layer, spacing_mm, overlap_crossings);
      }
    }
  }
  const auto list_intervals = [](std::vector<Crossing> edges, int32_t min_winding_number) {
    std::ranges::sort(edges);
    std::vector<Interval> intervals;
    int32_t winding_number = 0;
    for (size_t index = 0; index < edges.size(); ++index) {
      const Crossing& crossing = edges[index];
      if (winding_number >= min_winding_number)
        intervals.push_back({crossing.layer, crossing.scanline, crossing.x, edges[index - 1].x});
      winding_number += crossing.direction;
    }
    return intervals;
  };
  intervals_ = list_intervals(std::move(crossings), 1);
  overlap_intervals_ = list_intervals(std::move(overlap_crossings), 2);
}

double WalkableCoverage::measure_intervals(const std::vector<Interval>& intervals,
                                           const DensityCell& cell) const {
  const int32_t start_x = cell.column * cell_size_mm_;
  const int32_t end_x = start_x + cell_size_mm_;
  int32_t length_mm = 0;
  for (int32_t scanline = cell.row * kScanlinesPerRow; scanline < (cell.row + 1) * kScanlinesPerRow;
       ++scanline) {
    auto interval = std::ranges::lower_bound(intervals, Interval{cell.layer, scanline, start_x, INT32_MIN});
    for (; interval != intervals.end() && interval->layer == cell.layer && interval->scanline == scanline &&
           interval->start_x < end_x;
         ++interval) {
      length_mm += std::min(interval->end_x, end_x) - std::max(interval->start_x, start_x);
    }
  }
  return static_cast<double>(length_mm) / (kScanlinesPerRow * cell_size_mm_);
}

}  // namespace throng
