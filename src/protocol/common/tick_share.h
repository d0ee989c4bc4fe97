#pragma once

#include <functional>

#include "storage/history.h"

namespace throng {

/// One node's part of a tick. The sums over all nodes are the tick's summary, and identify its regions.
struct TickShare {
  /// Without a generation, a congestion table and a progress mark.
  TickSummary summary;
  /// The number of owned regions, and the wrapping sum of mix_bits over their keys.
  uint64_t region_count = 0;
  uint64_t region_key_hash = 0;

  /// Keeps the tick.
  TickShare& operator+=(const TickShare& other);
  bool operator==(const TickShare&) const = default;
};

/// Stores of each share only the values that differ from the previous share's, because the leader reads one
/// share per node and tick.
Bytes encode_tick_shares(std::span<const TickShare> shares);

/// Passes each share to `visit`. Throws CorruptDataError.
void decode_tick_shares(ByteSpan bytes, const std::function<void(const TickShare&)>& visit);

}  // namespace throng
