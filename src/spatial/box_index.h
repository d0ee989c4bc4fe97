#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "spatial/box_tree.h"

namespace throng {

/// The indices of `points` in the order of a Hilbert curve through their bounding box; ties keep their order.
std::vector<uint32_t> sort_along_curve(std::span<const Point2> points, ThreadPool& pool);

/// Reorders `items` along a Hilbert curve through their `get_point`.
template <typename T, typename Function>
void sort_items(std::vector<T>& items, const Function& get_point, ThreadPool& pool) {
  std::vector<Point2> points(items.size());
  std::ranges::transform(items, points.begin(), get_point);
  std::vector<T> sorted;
  sorted.reserve(items.size());
  for (const uint32_t index : sort_along_curve(points, pool)) sorted.push_back(items[index]);
  items = std::move(sorted);
}

/// Finds the boxes that meet a query box, among boxes in any order.
class BoxIndex {
 public:
  BoxIndex(std::span<const Box2> boxes, ThreadPool& pool);
  BoxIndex(const BoxIndex&) = delete;

  /// The indices of the boxes along a Hilbert curve.
  std::span<const uint32_t> get_curve_order() const { return order_; }

  /// Calls `visit(index)` for each box that meets `box`.
  template <typename Visitor>
  void visit_boxes(const Box2& box, Visitor&& visit) const {
    tree_.visit_items(box, 0, order_.size(), [&](uint32_t item) { visit(order_[item]); });
  }

 private:
  std::vector<uint32_t> order_;
  std::vector<Box2> nodes_;
  BoxTree tree_;
};

/// A box for each point.
std::vector<Box2> make_point_boxes(std::span<const Point2> points);

}  // namespace throng
