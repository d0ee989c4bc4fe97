#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/error.h"
#include "base/types.h"

#define THRONG_REQUIRE(condition) require_condition(condition, #condition)

namespace throng {

inline void require_condition(bool is_true, const char* condition) {
  if (!is_true)
    throw CorruptDataError("the world file is inconsistent, expected {}; compile the scenario again",
                           condition);
}

inline bool is_optional_index(uint32_t index, size_t size) {
  return index == kNoIndex || index < size;
}

inline bool is_range(uint64_t first, uint64_t count, size_t size) {
  return first <= size && count <= size - first;
}

inline bool are_indices(std::span<const uint32_t> indices, size_t size) {
  return std::ranges::all_of(indices, [size](uint32_t index) { return index < size; });
}

/// Whether `offsets` delimit `range_count` consecutive ranges of an array of `size`.
inline bool are_offsets(std::span<const uint32_t> offsets, size_t range_count, size_t size) {
  return !offsets.empty() && offsets.size() == range_count + 1 && std::ranges::is_sorted(offsets) &&
         offsets.back() <= size;
}

}  // namespace throng
