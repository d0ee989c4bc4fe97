#include "spatial/hilbert_curve.h"

#include <bit>
#include <vector>

namespace throng {
namespace {

constexpr uint32_t encode_gray(uint32_t value) {
  return value ^ (value >> 1);
}

/// For values of at most three bits.
constexpr uint32_t decode_gray(uint32_t code) {
  return code ^ (code >> 1) ^ (code >> 2);
}

/// Rotates the low `bit_count` bits of `value`; `shift` is at most `bit_count`.
constexpr uint32_t rotate_left(uint32_t value, uint32_t shift, uint32_t bit_count) {
  return ((value << shift) | (value >> (bit_count - shift))) & ((1U << bit_count) - 1);
}

/// compute_hilbert_index looks up this many levels at once.
constexpr uint32_t kStepBitCount = 4;

/// The rank and the orientation of a descendant of a cell.
struct CurveStep {
  uint8_t rank = 0;
  HilbertOrientation orientation;
};

/// `bit_count` is at most kStepBitCount.
CurveStep descend_curve(HilbertOrientation orientation, uint32_t column, uint32_t row, uint32_t bit_count) {
  CurveStep step = {0, orientation};
  for (uint32_t bit = bit_count; bit-- > 0;) {
    const uint32_t rank =
        step.orientation.get_child_rank(((column >> bit) & 1) | (((row >> bit) & 1) << 1), 2);
    step = {static_cast<uint8_t>(step.rank << 2 | rank), step.orientation.get_child_orientation(rank, 2)};
  }
  return step;
}

/// By entry corner, exit axis, row and column.
std::vector<CurveStep> list_curve_steps() {
  std::vector<CurveStep> steps;
  for (uint8_t corner = 0; corner < 4; ++corner) {
    for (uint8_t axis = 0; axis < 2; ++axis) {
      for (uint32_t cell = 0; cell < 1 << (2 * kStepBitCount); ++cell)
        steps.push_back(descend_curve({corner, axis}, cell, cell >> kStepBitCount, kStepBitCount));
    }
  }
  return steps;
}

}  // namespace

// The curve visits the children in Gray code order, rotated so that the code's highest bit is the exit axis
// and reflected so that it starts at the entry corner.

uint32_t HilbertOrientation::get_child_corner(uint32_t rank, uint32_t dimension_count) const {
  return rotate_left(encode_gray(rank), exit_axis + 1, dimension_count) ^ entry_corner;
}

uint32_t HilbertOrientation::get_child_rank(uint32_t corner, uint32_t dimension_count) const {
  return decode_gray(rotate_left(corner ^ entry_corner, dimension_count - exit_axis - 1, dimension_count));
}

HilbertOrientation HilbertOrientation::get_child_orientation(uint32_t rank, uint32_t dimension_count) const {
  const uint32_t entry = rank == 0 ? 0 : encode_gray((rank - 1) & ~1U);
  const uint32_t axis = rank == 0 ? 0 : std::countr_one((rank - 1) | 1U);
  return {static_cast<uint8_t>(entry_corner ^ rotate_left(entry, exit_axis + 1, dimension_count)),
          static_cast<uint8_t>((exit_axis + axis + 1) % dimension_count)};
}

uint64_t compute_hilbert_index(uint32_t column, uint32_t row, uint32_t bit_count) {
  static const std::vector<CurveStep> steps = list_curve_steps();
  constexpr uint32_t kMask = (1 << kStepBitCount) - 1;
  uint32_t bit = bit_count - bit_count % kStepBitCount;
  CurveStep step = descend_curve({}, uint64_t{column} >> bit, uint64_t{row} >> bit, bit_count - bit);
  uint64_t index = step.rank;
  while (bit > 0) {
    bit -= kStepBitCount;
    const uint32_t state = step.orientation.entry_corner * 2 + step.orientation.exit_axis;
    step = steps[(state << kStepBitCount | (row >> bit & kMask)) << kStepBitCount | (column >> bit & kMask)];
    index = index << (2 * kStepBitCount) | step.rank;
  }
  return index;
}

}  // namespace throng
