#pragma once

#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "world/entity.h"

namespace throng {

/// A k-d partition of all space into tiles: the reference run's units of work and storage.
/// It shares no code with the cluster's region tree.
class Tiling {
 public:
  /// Bisects until no tile has more than `max_tile_size` of `entities` or is too small to bisect, and
  /// reorders `entities` so that each tile's are consecutive.
  Tiling(std::span<Entity> entities, size_t max_tile_size, ThreadPool& pool);

  size_t get_tile_count() const { return leaves_.size(); }
  const Box3& get_box(size_t tile) const { return nodes_[leaves_[tile]].box; }
  /// The tile's part of the constructor's `entities`.
  std::span<Entity> get_entities(size_t tile) const { return nodes_[leaves_[tile]].entities; }

  /// Calls `visit` with the index of each tile that intersects `box`.
  template <typename Visitor>
  void visit_tiles(const Box3& box, const Visitor& visit, uint32_t node_index = 0) const {
    const Node& node = nodes_[node_index];
    if (node.tile != kNoIndex) return visit(node.tile);
    if (box.min.*node.axis < node.split) visit_tiles(box, visit, node.first_child);
    if (box.max.*node.axis > node.split) visit_tiles(box, visit, node.first_child + 1);
  }

 private:
  struct Node {
    Box3 box;
    std::span<Entity> entities;
    /// Null for a leaf.
    int32_t Point3::* axis = nullptr;
    int32_t split = 0;
    size_t lower_count = 0;
    uint32_t first_child = kNoIndex;
    uint32_t tile = kNoIndex;
  };

  static void bisect_node(Node& node);

  std::vector<Node> nodes_;
  std::vector<uint32_t> leaves_;
};

}  // namespace throng
