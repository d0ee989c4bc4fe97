#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "spatial/geometry.h"

namespace throng {

/// A static bounding-box hierarchy in one flat array. It is efficient when consecutive items are close.
class BoxTree {
 public:
  BoxTree() = default;

  /// `nodes` is the result of build_nodes for `item_count` boxes.
  BoxTree(std::span<const Box2> nodes, size_t item_count);

  /// The item boxes, followed by each coarser layer of the tree.
  static std::vector<Box2> build_nodes(std::vector<Box2> item_boxes);

  const Box2& get_item_box(uint32_t item) const { return nodes_[item]; }

  /// Calls `visit(item)`, in ascending order, for each item in [begin, end) whose box meets `box`.
  template <typename Visitor>
  void visit_items(const Box2& box, uint32_t begin, uint32_t end, Visitor&& visit) const {
    if (begin >= end) return;
    int layer = 0;
    while (((end - 1) >> (kFanoutBits * layer)) - (begin >> (kFanoutBits * layer)) >= kFanout) ++layer;
    visit_nodes(box, begin, end - 1, layer, 0, UINT32_MAX, visit);
  }

 private:
  static constexpr int kFanoutBits = 3;
  static constexpr uint32_t kFanout = 1U << kFanoutBits;

  template <typename Visitor>
  void visit_nodes(const Box2& box, uint32_t first_item, uint32_t last_item, int layer, uint32_t first_node,
                   uint32_t last_node, Visitor& visit) const {
    last_node = std::min(last_node, last_item >> (kFanoutBits * layer));
    first_node = std::max(first_node, first_item >> (kFanoutBits * layer));
    // The tests are unpredictable, so they fill a mask without branching.
    uint32_t hits = 0;
    const Box2* const boxes = nodes_.data() + layer_offsets_[layer];
    for (uint32_t node = first_node; node <= last_node; ++node) {
      const Box2& other = boxes[node];
      const int32_t margins = (box.max.x - other.min.x) | (other.max.x - box.min.x) |
                              (box.max.y - other.min.y) | (other.max.y - box.min.y);
      hits |= static_cast<uint32_t>(margins >= 0) << (node - first_node);
    }
    for (; hits != 0; hits &= hits - 1) {
      const uint32_t node = first_node + std::countr_zero(hits);
      if (layer == 0) {
        visit(node);
      } else {
        visit_nodes(box, first_item, last_item, layer - 1, node * kFanout, node * kFanout + kFanout - 1,
                    visit);
      }
    }
  }

  std::span<const Box2> nodes_;
  size_t layer_offsets_[12] = {};
};

}  // namespace throng
