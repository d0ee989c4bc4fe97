#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "spatial/geometry.h"

namespace throng {

/// Box2::intersects without branches, which would be unpredictable.
inline size_t count_intersection(const Box2& first, const Box2& second) {
  const int32_t margins = (first.max.x - second.min.x) | (second.max.x - first.min.x) |
                          (first.max.y - second.min.y) | (second.max.y - first.min.y);
  return margins >= 0 ? 1 : 0;
}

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
    visit_batches(box, begin, end, [&](std::span<const uint32_t> items) {
      for (const uint32_t item : items) visit(item);
    });
  }

  /// The same, but calls `visit(items)` with several items at once.
  template <typename Visitor>
  void visit_batches(const Box2& box, uint32_t begin, uint32_t end, Visitor&& visit) const {
    if (begin >= end) return;
    int layer = 0;
    while (((end - 1) >> (kFanoutBits * layer)) - (begin >> (kFanoutBits * layer)) >= kFanout) ++layer;
    const uint32_t first_parent = begin >> kFanoutBits >> (kFanoutBits * layer);
    const uint32_t last_parent = (end - 1) >> kFanoutBits >> (kFanoutBits * layer);
    const std::array parents = {first_parent, last_parent};
    visit_children(box, begin, end - 1, layer, std::span(parents).first(last_parent - first_parent + 1),
                   visit);
  }

 private:
  static constexpr int kFanoutBits = 3;
  static constexpr uint32_t kFanout = 1U << kFanoutBits;
  static constexpr size_t kBatchSize = 64;

  /// Searches the nodes of `layer` below `parents`. The box tests are unpredictable, so they fill a batch
  /// without branching, and the search descends once per batch.
  template <typename Visitor>
  void visit_children(const Box2 box, uint32_t first_item, uint32_t last_item, int layer,
                      std::span<const uint32_t> parents, Visitor& visit) const {
    const uint32_t first_node = first_item >> (kFanoutBits * layer);
    const uint32_t last_node = last_item >> (kFanoutBits * layer);
    const Box2* const boxes = nodes_.data() + layer_offsets_[layer];
    std::array<uint32_t, kBatchSize> hits;
    for (auto parent = parents.begin(); parent != parents.end();) {
      size_t hit_count = 0;
      for (; parent != parents.end() && hit_count + kFanout <= kBatchSize; ++parent) {
        const uint32_t last_child = std::min(*parent * kFanout + kFanout - 1, last_node);
        for (uint32_t node = std::max(*parent * kFanout, first_node); node <= last_child; ++node) {
          hits[hit_count] = node;
          hit_count += count_intersection(box, boxes[node]);
        }
      }
      if (layer == 0) {
        visit(std::span(hits).first(hit_count));
      } else {
        for (const uint32_t node : std::span(hits).first(hit_count)) {
          const size_t first_child = layer_offsets_[layer - 1] + size_t{node} * kFanout;
          __builtin_prefetch(&nodes_[first_child]);
          __builtin_prefetch(&nodes_[std::min(first_child + kFanout / 2, nodes_.size() - 1)]);
        }
        visit_children(box, first_item, last_item, layer - 1, std::span(hits).first(hit_count), visit);
      }
    }
  }

  std::span<const Box2> nodes_;
  size_t layer_offsets_[12] = {};
};

}  // namespace throng
