#include "report/floor_area.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numbers>
#include <numeric>

#include "spatial/box_tree.h"
#include "spatial/hilbert_curve.h"

namespace throng {
namespace {

/// The offsets of a cell's reference point from its south-west corner. No edge passes through such a point.
constexpr double kOffsetXMm = 0.5;
constexpr double kOffsetYMm = std::numbers::inv_pi;

/// Few edges cross a cell, and a report measures millions of cells.
template <typename T>
using CellVector = boost::container::small_vector<T, 32>;

double interpolate_x(Point2 from, Point2 to, double y) {
  return from.x + (y - from.y) * (to.x - from.x) / (to.y - from.y);
}

double interpolate_y(Point2 from, Point2 to, double x) {
  return interpolate_x({from.y, from.x}, {to.y, to.x}, x);
}

/// The area in `box` whose winding number is positive. The slabs between the y coordinates at which an edge
/// ends or leaves the box are each measured along their middle.
double measure_covered_area(const Box2& box, std::span<const std::pair<Point2, Point2>> edges,
                            int32_t min_slab_count) {
  CellVector<int32_t> borders;
  for (int32_t index = 0; index <= min_slab_count; ++index)
    borders.push_back(box.min.y + (box.max.y - box.min.y) * index / min_slab_count);
  for (const auto& [from, to] : edges) {
    borders.insert(borders.end(), {from.y, to.y});
    for (const int32_t x : {box.min.x, box.max.x}) {
      if ((from.x < x) != (to.x < x)) borders.push_back(static_cast<int32_t>(interpolate_y(from, to, x)));
    }
  }
  borders.erase(
      std::ranges::remove_if(borders, [&](int32_t y) { return y < box.min.y || y > box.max.y; }).begin(),
      borders.end());
  std::ranges::sort(borders);
  double area = 0;
  CellVector<std::pair<double, int32_t>> crossings;
  for (size_t slab = 1; slab < borders.size(); ++slab) {
    const int32_t height = borders[slab] - borders[slab - 1];
    if (height == 0) continue;
    const double y = borders[slab] - height / 2.0;
    crossings.clear();
    for (const auto& [from, to] : edges) {
      if ((from.y < y) != (to.y < y))
        crossings.emplace_back(std::clamp<double>(interpolate_x(from, to, y), box.min.x, box.max.x),
                               to.y < from.y ? 1 : -1);
    }
    crossings.emplace_back(box.max.x, 0);
    std::ranges::sort(crossings);
    int32_t winding_number = 0;
    for (size_t index = 0; index < crossings.size(); ++index) {
      if (winding_number > 0) area += (crossings[index].first - crossings[index - 1].first) * height;
      winding_number += crossings[index].second;
    }
  }
  return area;
}

}  // namespace

FloorArea::FloorArea(const Catalog& catalog, const DensityGrid& grid)
    : cell_size_mm_(grid.cell_size_mm),
      has_shared_layer_(catalog.levels.size() > grid.layer_elevations_mm.size()) {
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind != Catalog::Shape::Kind::kLevel) continue;
    for (const auto& ring : shape.rings) {
      for (size_t index = 0; index < ring.size(); ++index) {
        const Point3& from = ring[index];
        const Point3& to = ring[(index + 1) % ring.size()];
        edges_.push_back({grid.find_layer(from.z), {from.x, from.y}, {to.x, to.y}});
      }
    }
  }
  sort_edges();
  std::vector<Box2> boxes;
  const auto find_next_row = [&](int32_t y) {
    return static_cast<int32_t>(std::ceil((y + kOffsetYMm) / cell_size_mm_));
  };
  for (const auto& [layer, from, to] : edges_) {
    const Box2& box = boxes.emplace_back(Box2{{std::min(from.x, to.x), std::min(from.y, to.y)},
                                              {std::max(from.x, to.x), std::max(from.y, to.y)}});
    for (int32_t row = find_next_row(box.min.y), end = find_next_row(box.max.y); row < end; ++row)
      row_crossings_.push_back(
          {layer, row, interpolate_x(from, to, row * cell_size_mm_ - kOffsetYMm), to.y < from.y ? 1 : -1});
  }
  edge_nodes_ = BoxTree::build_nodes(std::move(boxes));
  std::ranges::sort(row_crossings_);
  // The directions of the crossings of a row add up to 0.
  for (size_t index = 1; index < row_crossings_.size(); ++index)
    row_crossings_[index].winding_number += row_crossings_[index - 1].winding_number;
}

void FloorArea::sort_edges() {
  constexpr uint32_t kSignBit = 1U << 31;
  std::vector<std::tuple<uint32_t, uint64_t, size_t>> keys;
  for (const auto& [layer, from, to] : edges_) {
    keys.emplace_back(layer,
                      compute_hilbert_index(std::midpoint(from.x, to.x) ^ kSignBit,
                                            std::midpoint(from.y, to.y) ^ kSignBit, 32),
                      keys.size());
  }
  std::ranges::sort(keys);
  std::vector<Edge> edges;
  for (const auto& key : keys) edges.push_back(edges_[std::get<2>(key)]);
  edges_ = std::move(edges);
}

int32_t FloorArea::find_winding_number(const DensityCell& cell) const {
  const auto next = std::ranges::lower_bound(
      row_crossings_, RowCrossing{cell.layer, cell.row, cell.column * cell_size_mm_ - kOffsetXMm, 0});
  return next == row_crossings_.begin() ? 0 : next[-1].winding_number;
}

double FloorArea::measure_fraction(const DensityCell& cell,
                                   std::span<const std::vector<Point3>> rings) const {
  const Point2 corner{cell.column * cell_size_mm_, cell.row * cell_size_mm_};
  const Box2 box{corner, {corner.x + cell_size_mm_, corner.y + cell_size_mm_}};
  CellVector<std::pair<Point2, Point2>> edges;
  // Edges on the west border stand for all those further west.
  const auto add_border_edge = [&](int32_t y, bool is_entering) {
    const Point2 south{corner.x, y};
    const Point2 north{corner.x, box.max.y};
    edges.emplace_back(is_entering ? north : south, is_entering ? south : north);
  };
  for (int32_t count = find_winding_number(cell); count > 0; --count) add_border_edge(corner.y, true);
  const auto layer_edges = std::ranges::equal_range(edges_, cell.layer, {}, &Edge::layer);
  BoxTree(edge_nodes_, edges_.size())
      .visit_items({{corner.x - 1, corner.y - 1}, box.max}, layer_edges.begin() - edges_.begin(),
                   layer_edges.end() - edges_.begin(), [&](uint32_t index) {
                     const auto& [layer, from, to] = edges_[index];
                     const auto [west, east] = from.x < to.x ? std::pair(from, to) : std::pair(to, from);
                     if (east.x < corner.x) return;
                     Point2 start = west;
                     if (west.x < corner.x) {
                       const double y = interpolate_y(west, east, corner.x - kOffsetXMm);
                       start = {corner.x, static_cast<int32_t>(std::lround(y))};
                       if (y > corner.y - kOffsetYMm) add_border_edge(start.y, from.x < to.x);
                     }
                     edges.emplace_back(from.x < to.x ? start : east, from.x < to.x ? east : start);
                   });
  for (const std::vector<Point3>& ring : rings) {
    for (size_t index = 0; index < ring.size(); ++index) {
      const Point3& to = ring[(index + 1) % ring.size()];
      edges.emplace_back(Point2{ring[index].x, ring[index].y}, Point2{to.x, to.y});
    }
  }
  // Only the slabs in which two outlines intersect are inexact.
  constexpr int32_t kIntersectingSlabCount = 8;
  return measure_covered_area(box, {edges.data(), edges.size()},
                              rings.empty() && !has_shared_layer_ ? 1 : kIntersectingSlabCount) /
         cell_size_mm_ / cell_size_mm_;
}

}  // namespace throng
