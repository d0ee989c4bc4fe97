#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "spatial/geometry.h"
#include "spatial/hilbert_curve.h"

namespace throng {

/// Identifies an octree cell among the cells of all depths: three bits of Hilbert rank per level, a one, then
/// zeros. Disjoint cells sort in curve order.
using CellKey = uint64_t;

inline constexpr uint32_t kMaxCellDepth = 20;
inline constexpr CellKey kRootKey = CellKey{1} << (3 * kMaxCellDepth);

constexpr uint32_t get_key_depth(CellKey key) {
  return kMaxCellDepth - std::countr_zero(key) / 3;
}

/// `key` is not kRootKey.
constexpr CellKey get_parent_key(CellKey key) {
  const CellKey marker = (key & -key) << 3;
  return (key & -marker) | marker;
}

/// The keys of a cell and of its descendants are those from get_first_key to get_last_key, inclusive.
constexpr CellKey get_first_key(CellKey key) {
  return key - (key & -key) + 1;
}

constexpr CellKey get_last_key(CellKey key) {
  return key + (key & -key) - 1;
}

/// Whether `descendant` is `key` or lies within it.
constexpr bool contains_key(CellKey key, CellKey descendant) {
  return descendant >= get_first_key(key) && descendant <= get_last_key(key);
}

/// A cell with four children can instead be cut between its floors, into halves of this rank and the next.
inline constexpr uint32_t kLowerHalfRank = 4;

/// The rank of the child of the cell `key` that is or contains `descendant`.
constexpr uint32_t get_child_rank(CellKey key, CellKey descendant) {
  return (descendant >> (std::countr_zero(key) - 2)) & 7;
}

/// True at least for the halves of a cell and their descendants.
constexpr bool is_within_half(CellKey key) {
  constexpr CellKey kHighestRankBits = 0x1249249249249249;
  return (key & (key - 1) & kHighestRankBits) != 0;
}

/// A cell is a box with a square base, and its side and height are powers of two. It has four children until
/// it is four times as high as it is wide, and eight afterwards, so that the curve through a flat world stays
/// contiguous.
struct OctreeCell {
  CellKey key = kRootKey;
  Box3 box;
  HilbertOrientation orientation;

  int32_t get_side_mm() const { return box.max.x - box.min.x; }
  uint32_t get_dimension_count() const;
  uint32_t get_child_count() const { return 1U << get_dimension_count(); }

  bool is_half_rank(uint32_t rank) const { return rank >= get_child_count(); }

  /// The child at `rank` in curve order, or a half. The cell is at least 2 mm wide and above kMaxCellDepth.
  OctreeCell get_child(uint32_t rank) const;

  /// In curve order: the two halves if `is_halved`, which requires four children, and else the children.
  std::vector<OctreeCell> list_children(bool is_halved = false) const;

  /// The cell with `descendant_key`, which lies within this cell.
  OctreeCell get_descendant(CellKey descendant_key) const;
};

/// The smallest root cell that contains the non-empty `bounds`.
OctreeCell make_root_cell(const Box3& bounds);

}  // namespace throng
