#include "model/measurements/box_grid.h"

#include <numeric>

namespace throng {
namespace {

constexpr int kMinCellShift = 11;
/// The cells, and the values besides four of each item.
constexpr uint64_t kMaxGridSize = 1 << 20;

}  // namespace

BoxGrid::BoxGrid(std::span<const Item> items) {
  if (items.empty()) return;
  Box2 bounds;
  for (const Item& item : items) bounds.add_box(item.box);
  origin_ = bounds.min;
  const auto count_cells = [this](const Box2& box) {
    const auto [first, last] = locate_cells(box);
    return static_cast<uint64_t>(last.x - first.x + 1) * (last.y - first.y + 1);
  };
  for (shift_ = kMinCellShift;; ++shift_) {
    uint64_t size = count_cells(bounds);
    for (const Item& item : items) size += count_cells(item.box);
    if (size <= kMaxGridSize + 4 * items.size()) break;
  }
  column_count_ = locate_cells(bounds).max.x + 1;
  row_count_ = locate_cells(bounds).max.y + 1;
  const auto visit_entries = [&](const auto& visit) {
    for (const Item& item : items) {
      const auto [first, last] = locate_cells(item.box);
      for (int32_t row = first.y; row <= last.y; ++row) {
        for (int32_t column = first.x; column <= last.x; ++column)
          visit(offsets_[row * column_count_ + column], item.value);
      }
    }
  };
  offsets_.resize(size_t{column_count_} * row_count_ + 1);
  visit_entries([](uint32_t& count, uint32_t) { ++count; });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  values_.resize(offsets_.back());
  visit_entries([this](uint32_t& end, uint32_t value) { values_[--end] = value; });
}

Box2 BoxGrid::locate_cells(const Box2& box) const {
  return {{(box.min.x - origin_.x) >> shift_, (box.min.y - origin_.y) >> shift_},
          {(box.max.x - origin_.x) >> shift_, (box.max.y - origin_.y) >> shift_}};
}

}  // namespace throng
