#pragma once

#include <cstdint>

namespace throng {

/// The orientation of a Hilbert curve within one cell. A corner or child is a bit mask: bit 0 is the upper
/// half in x, bit 1 in y and bit 2 in z. `dimension_count` is 2 or 3, and may grow from one level to the
/// next.
struct HilbertOrientation {
  /// The corner at which the curve enters.
  uint8_t entry_corner = 0;
  /// The axis along which the exit corner differs from the entry corner.
  uint8_t exit_axis = 0;

  /// The child that the curve visits at `rank`.
  uint32_t get_child_corner(uint32_t rank, uint32_t dimension_count) const;
  /// Inverse of get_child_corner.
  uint32_t get_child_rank(uint32_t corner, uint32_t dimension_count) const;
  HilbertOrientation get_child_orientation(uint32_t rank, uint32_t dimension_count) const;
};

/// The position of (column, row) on the Hilbert curve through a square of side 2^`bit_count`, at most 2^32.
uint64_t compute_hilbert_index(uint32_t column, uint32_t row, uint32_t bit_count);

}  // namespace throng
