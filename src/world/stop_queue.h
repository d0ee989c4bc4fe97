#pragma once

#include <cstdint>

namespace throng {

/// The CarrierStop::box of a shuttle extends this much further than that of a lift. It contains those who
/// queue for a full zone, and board from where they stand.
inline constexpr int32_t kStopQueueMarginMm = 40'000;
/// A bus that pedestrians hold up this near the end of its leg parks there.
inline constexpr int32_t kHeldUpParkingRangeMm = 80'000;

}  // namespace throng
