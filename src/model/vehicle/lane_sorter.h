#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <vector>

namespace throng {

struct LaneKey {
  uint32_t lane = 0;
  /// In the caller's array.
  uint32_t index = 0;
};

/// A radix sort whose buffer is reused.
class LaneSorter {
 public:
  /// Sorts `keys`, whose lanes are below `lane_count`, by lane.
  void sort_keys(std::vector<LaneKey>& keys, size_t lane_count) {
    constexpr int kDigitBitCount = 8;
    buffer_.resize(keys.size());
    for (int shift = 0; ((lane_count - 1) >> shift) != 0 && keys.size() > 1; shift += kDigitBitCount) {
      const auto get_digit = [&](const LaneKey& key) { return static_cast<uint8_t>(key.lane >> shift); };
      std::array<uint32_t, 1 << kDigitBitCount> offsets = {};
      for (const LaneKey& key : keys) ++offsets[get_digit(key)];
      std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
      for (const LaneKey& key : keys) buffer_[offsets[get_digit(key)]++] = key;
      keys.swap(buffer_);
    }
  }

 private:
  std::vector<LaneKey> buffer_;
};

}  // namespace throng
