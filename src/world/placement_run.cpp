#include "world/placement_run.h"

#include <array>
#include <cmath>
#include <numeric>

#include "world/random.h"

namespace throng {

void expand_run(const PlacementRun& run, uint64_t seed, uint32_t level, std::span<Point2> positions) {
  if (run.start == run.end) {
    positions[0] = run.start;
    return;
  }
  // Runs that share the segment must draw the same values, so the key is the segment and not the ID.
  const uint64_t key =
      draw_random_bits(seed + mix_bits(level), run.start.x, RandomPurpose::kPlacement, run.start.y);
  std::array<uint8_t, kMaxRunAgentCount> slots{};
  std::iota(slots.begin(), slots.begin() + run.total_count, 0);
  for (uint32_t rank = 0; run.count < run.total_count && rank < run.first_rank + run.count; ++rank) {
    std::swap(slots[rank],
              slots[rank + reduce_random_bits(mix_bits(key - rank - 1), run.total_count - rank)]);
  }
  const double dx = run.end.x - run.start.x;
  const double dy = run.end.y - run.start.y;
  const double packed_length = (run.total_count - 1) * run.spacing_mm;
  const double length = std::max(packed_length, std::sqrt(dx * dx + dy * dy));
  const double slack_per_slot = (length - packed_length) / run.total_count;
  for (uint32_t index = 0; index < run.count; ++index) {
    const uint32_t slot = slots[run.first_rank + index];
    const double uniform = static_cast<double>(mix_bits(key + slot) >> 32) * 0x1p-32;
    const double fraction = (slot * run.spacing_mm + (slot + uniform) * slack_per_slot) / length;
    positions[index] = {run.start.x + static_cast<int32_t>(std::floor(dx * fraction + 0.5)),
                        run.start.y + static_cast<int32_t>(std::floor(dy * fraction + 0.5))};
  }
}

}  // namespace throng
