#include "spatial/octree.h"

#include <numeric>

#include "base/error.h"

namespace throng {
namespace {

/// A cut between two floors makes both of them ghosts, so cells become tall before they are cut that way
/// (journal/keys-and-cell-shape.md).
constexpr int32_t kHeightToSideRatio = 4;

/// The coordinate at which each axis of the cell divides; the top of the cell if it has four children.
Point3 get_division_point(const OctreeCell& cell) {
  const int32_t half_side = cell.get_side_mm() / 2;
  const Point3& min = cell.box.min;
  return {min.x + half_side, min.y + half_side,
          cell.get_dimension_count() == 3 ? std::midpoint(min.z, cell.box.max.z) : cell.box.max.z};
}

int32_t round_up_to_power_of_two(int32_t value) {
  return static_cast<int32_t>(std::bit_ceil(static_cast<uint32_t>(value)));
}

}  // namespace

uint32_t OctreeCell::get_dimension_count() const {
  return (box.max.z - box.min.z) / kHeightToSideRatio < get_side_mm() ? 2 : 3;
}

OctreeCell OctreeCell::get_child(uint32_t rank) const {
  const uint32_t dimension_count = get_dimension_count();
  const uint32_t corner = orientation.get_child_corner(rank, dimension_count);
  const Point3 division = get_division_point(*this);
  const CellKey marker = key & -key;
  OctreeCell child = {key - marker + (2 * rank + 1) * (marker >> 3), box,
                      orientation.get_child_orientation(rank, dimension_count)};
  ((corner & 1) != 0 ? child.box.min : child.box.max).x = division.x;
  ((corner & 2) != 0 ? child.box.min : child.box.max).y = division.y;
  ((corner & 4) != 0 ? child.box.min : child.box.max).z = division.z;
  return child;
}

OctreeCell OctreeCell::get_descendant(CellKey descendant_key) const {
  THRONG_CHECK(contains_key(key, descendant_key));
  OctreeCell cell = *this;
  while (get_key_depth(cell.key) < get_key_depth(descendant_key)) {
    const auto rank = static_cast<uint32_t>(descendant_key >> (std::countr_zero(cell.key) - 2));
    cell = cell.get_child(rank & (cell.get_child_count() - 1));
  }
  return cell;
}

OctreeCell make_root_cell(const Box3& bounds) {
  THRONG_CHECK(!bounds.is_empty());
  const Point3& min = bounds.min;
  const int32_t height = round_up_to_power_of_two(bounds.max.z - min.z);
  const int32_t side =
      round_up_to_power_of_two(std::max({bounds.max.x - min.x, bounds.max.y - min.y, height}));
  return {kRootKey, {min, {min.x + side, min.y + side, min.z + height}}, {}};
}

}  // namespace throng
