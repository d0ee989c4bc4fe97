#include "spatial/octree.h"

#include <numeric>

#include "base/error.h"

namespace throng {
namespace {

/// A cut between two floors makes both of them ghosts, so cells become tall before they are cut that way
/// (journal/keys-and-cell-shape.md).
constexpr int32_t kHeightToSideRatio = 4;

int32_t round_up_to_power_of_two(int32_t value) {
  return static_cast<int32_t>(std::bit_ceil(static_cast<uint32_t>(value)));
}

}  // namespace

uint32_t OctreeCell::get_dimension_count() const {
  return (box.max.z - box.min.z) / kHeightToSideRatio < get_side_mm() ? 2 : 3;
}

OctreeCell OctreeCell::get_child(uint32_t rank) const {
  const CellKey marker = key & -key;
  OctreeCell child = {key - marker + (2 * rank + 1) * (marker >> 3), box, orientation};
  const auto halve_axis = [&](int32_t Point3::* axis, bool is_upper) {
    Point3& face = is_upper ? child.box.min : child.box.max;
    face.*axis = std::midpoint(box.min.*axis, box.max.*axis);
  };
  if (is_half_rank(rank)) {
    halve_axis(&Point3::z, rank != kLowerHalfRank);
    return child;
  }
  const uint32_t dimension_count = get_dimension_count();
  const uint32_t corner = orientation.get_child_corner(rank, dimension_count);
  child.orientation = orientation.get_child_orientation(rank, dimension_count);
  halve_axis(&Point3::x, (corner & 1) != 0);
  halve_axis(&Point3::y, (corner & 2) != 0);
  if (dimension_count == 3) halve_axis(&Point3::z, (corner & 4) != 0);
  return child;
}

std::vector<OctreeCell> OctreeCell::list_children(bool is_halved) const {
  if (is_halved) return {get_child(kLowerHalfRank), get_child(kLowerHalfRank + 1)};
  std::vector<OctreeCell> children(get_child_count());
  for (uint32_t rank = 0; rank < children.size(); ++rank) children[rank] = get_child(rank);
  return children;
}

OctreeCell OctreeCell::get_descendant(CellKey descendant_key) const {
  THRONG_CHECK(contains_key(key, descendant_key));
  OctreeCell cell = *this;
  while (get_key_depth(cell.key) < get_key_depth(descendant_key))
    cell = cell.get_child(get_child_rank(cell.key, descendant_key));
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
