#include "spatial/box_index.h"

#include <bit>

#include "base/parallel.h"
#include "spatial/hilbert_curve.h"
#include "spatial/plane_geometry.h"

namespace throng {

std::vector<uint32_t> sort_along_curve(std::span<const Point2> points, ThreadPool& pool) {
  constexpr uint32_t kMaxBitCount = 16;
  Box2 box;
  for (const Point2& point : points) box.add_point(point);
  const uint32_t extent = std::max({box.max.x - box.min.x, box.max.y - box.min.y, 1});
  const uint32_t bit_count = std::min<uint32_t>(kMaxBitCount, std::bit_width(points.size()) + 4);
  const int shift = std::max(0, static_cast<int>(std::bit_width(extent) - bit_count));
  auto keys = collect_in_parallel<uint64_t>(pool, points.size(), [&](size_t index, auto& output) {
    const uint32_t column = (points[index].x - box.min.x) >> shift;
    const uint32_t row = (points[index].y - box.min.y) >> shift;
    output.push_back(compute_hilbert_index(column, row, bit_count) << 32 | index);
  });
  sort_in_parallel(pool, keys);
  return {keys.begin(), keys.end()};
}

BoxIndex::BoxIndex(std::span<const Box2> boxes, ThreadPool& pool) {
  std::vector<Point2> centers(boxes.size());
  std::ranges::transform(boxes, centers.begin(), get_box_center);
  order_ = sort_along_curve(centers, pool);
  nodes_.reserve(boxes.size() + boxes.size() / 6 + 16);
  for (const uint32_t index : order_) nodes_.push_back(boxes[index]);
  nodes_ = BoxTree::build_nodes(std::move(nodes_));
  tree_ = BoxTree(nodes_, boxes.size());
}

std::vector<Box2> make_point_boxes(std::span<const Point2> points) {
  std::vector<Box2> boxes;
  boxes.reserve(points.size());
  for (const Point2& point : points) boxes.push_back({point, point});
  return boxes;
}

}  // namespace throng
