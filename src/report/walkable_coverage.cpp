#include "report/walkable_coverage.h"

#include <algorithm>
#include <cmath>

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
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind != Catalog::Shape::Kind::kLevel && shape.kind != Catalog::Shape::Kind::kConnector)
      continue;
    for (auto [layer, last_layer] = find_layer_range(grid, shape); layer <= last_layer; ++layer) {
      for (const auto& ring : shape.rings) {
        add_crossings(ring, layer, spacing_mm, crossings);
        if (shape.kind == Catalog::Shape::Kind::kConnector)
          add_crossings(ring, layer | kConnectorLayerFlag, spacing_mm, crossings);
      }
    }
  }
  std::ranges::sort(crossings);
  int32_t winding_number = 0;
  for (size_t index = 0; index < crossings.size(); ++index) {
    const Crossing& crossing = crossings[index];
    if (winding_number > 0)
      intervals_.push_back({crossing.layer, crossing.scanline, crossing.x, crossings[index - 1].x});
    if (winding_number > 1) overlap_intervals_.push_back(intervals_.back());
    winding_number += crossing.direction;
  }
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
