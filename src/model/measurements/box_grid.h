#pragma once

#include <span>
#include <vector>

#include "spatial/geometry.h"

namespace throng {

/// Finds the boxes that may contain a point, in constant time.
class BoxGrid {
 public:
  struct Item {
    Box2 box;
    uint32_t value = 0;
  };

  BoxGrid() = default;
  explicit BoxGrid(std::span<const Item> items);

  bool is_empty() const { return values_.empty(); }

  /// Includes the value of each item whose box contains `point`, once.
  std::span<const uint32_t> find_values(const Point3& point) const {
    const uint32_t column = static_cast<uint32_t>(point.x - origin_.x) >> shift_;
    const uint32_t row = static_cast<uint32_t>(point.y - origin_.y) >> shift_;
    if (column >= column_count_ || row >= row_count_) return {};
    const uint32_t cell = row * column_count_ + column;
    return std::span(values_).subspan(offsets_[cell], offsets_[cell + 1] - offsets_[cell]);
  }

 private:
  /// The first and the last column and row that `box` covers.
  Box2 locate_cells(const Box2& box) const;

  Point2 origin_;
  /// A cell's side is 2 ^ `shift_` millimetres.
  int shift_ = 0;
  uint32_t column_count_ = 0;
  uint32_t row_count_ = 0;
  /// By cell, and one more.
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> values_;
};

}  // namespace throng
