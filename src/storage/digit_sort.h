#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <ranges>
#include <vector>

namespace throng {

/// A comparison sort is faster for fewer items.
inline constexpr size_t kMinRadixSortSize = 512;

/// Sorts `items`, which are not empty, stably by the unsigned `get_key`, one digit at a time from the least
/// significant. `buffer` has their size.
template <typename Item, typename KeyFunction>
void sort_by_digits(std::vector<Item>& items, std::vector<Item>& buffer, const KeyFunction& get_key) {
  constexpr int kMaxDigitBitCount = 13;
  const auto [min_key, max_key] = std::ranges::minmax(items | std::views::transform(get_key));
  const int bit_count = std::bit_width(max_key - min_key);
  for (int shift = 0; shift < bit_count; shift += kMaxDigitBitCount) {
    std::vector<uint32_t> offsets(size_t{1} << std::min(kMaxDigitBitCount, bit_count - shift));
    const auto get_offset = [&, first_key = min_key](const Item& item) -> uint32_t& {
      return offsets[((get_key(item) - first_key) >> shift) & (offsets.size() - 1)];
    };
    for (const Item& item : items) ++get_offset(item);
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const Item& item : items) buffer[get_offset(item)++] = item;
    items.swap(buffer);
  }
}

}  // namespace throng
