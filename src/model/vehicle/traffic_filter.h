#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "spatial/geometry.h"

namespace throng {

/// A hashed bit set of the squares in which vehicles can affect the step of a pedestrian.
class TrafficFilter {
 public:
  /// Removes all boxes, and makes room for about `box_count`.
  void reset_filter(size_t box_count) {
    words_.assign(std::bit_ceil(std::max<size_t>(4 * box_count, 2)), 0);
    hash_shift_ = 32 - 6 - std::countr_zero(words_.size());
  }

  void add_box(const Box2& box) {
    const Box2 grown = box.get_grown(kMarginMm);
    for (int32_t row = grown.min.y >> kSquareBits; row <= grown.max.y >> kSquareBits; ++row) {
      for (int32_t column = grown.min.x >> kSquareBits; column <= grown.max.x >> kSquareBits; ++column) {
        const uint32_t bit = hash_square(column, row);
        words_[bit / 64] |= uint64_t{1} << (bit % 64);
      }
    }
  }

  /// False only if no added box is within kMarginMm of `position`.
  bool is_near_traffic(const Point2& position) const {
    const uint32_t bit = hash_square(position.x >> kSquareBits, position.y >> kSquareBits);
    return (words_[bit / 64] >> (bit % 64) & 1) != 0;
  }

  /// Exceeds the longest step, and the range in which a pedestrian looks for a detour.
  static constexpr int32_t kMarginMm = 600;

 private:
  static constexpr int kSquareBits = 13;

  uint32_t hash_square(int32_t column, int32_t row) const {
    return (static_cast<uint32_t>(column) * 0x9E3779B1U + static_cast<uint32_t>(row) * 0x85EBCA77U) >>
           hash_shift_;
  }

  std::vector<uint64_t> words_;
  int hash_shift_ = 0;
};

}  // namespace throng
