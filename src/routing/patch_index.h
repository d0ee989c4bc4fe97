#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "routing/route_graph.h"
#include "spatial/box_tree.h"

namespace throng {

/// Ascending indices of patches.
using PatchList = std::vector<uint32_t>;

/// Finds patches by their position on any level. Immutable.
class PatchIndex {
 public:
  /// `graph` outlives the index. Pedestrians read the routes of the patches within `read_range_mm`.
  PatchIndex(const RouteGraph& graph, int32_t read_range_mm);
  PatchIndex(const PatchIndex&) = delete;

  /// Those whose bounds meet `box`.
  PatchList list_patches(const Box2& box) const;

  /// The patches that a cost slice needs for the pedestrians within `margin_mm` of `boxes`: their rooms, the
  /// patches within the read range, and the neighbours of both.
  PatchList list_read_patches(std::span<const Box2> boxes, int32_t margin_mm) const;

  const RouteGraph& get_graph() const { return graph_; }
  const Box2& get_bounds(uint32_t patch) const { return tree_.get_item_box(patch); }

 private:
  const RouteGraph& graph_;
  int32_t read_range_mm_;
  std::vector<Box2> tree_nodes_;
  BoxTree tree_;
  /// Room i has room_patches_[room_offsets_[i]] up to the next offset.
  std::vector<uint32_t> room_offsets_;
  std::vector<uint32_t> room_patches_;
};

}  // namespace throng
