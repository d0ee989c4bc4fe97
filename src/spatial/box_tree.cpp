#include "spatial/box_tree.h"

namespace throng {

BoxTree::BoxTree(std::span<const Box2> nodes, size_t item_count) : nodes_(nodes) {
  int layer = 0;
  for (size_t count = item_count; count > kFanout; count = (count + kFanout - 1) / kFanout, ++layer) {
    layer_offsets_[layer + 1] = layer_offsets_[layer] + count;
  }
}

std::vector<Box2> BoxTree::build_nodes(std::vector<Box2> item_boxes) {
  std::vector<Box2> nodes = std::move(item_boxes);
  for (size_t begin = 0, end = nodes.size(); end - begin > kFanout; begin = end, end = nodes.size()) {
    nodes.resize(end + (end - begin + kFanout - 1) / kFanout);
    for (size_t node = begin; node < end; ++node) nodes[end + (node - begin) / kFanout].add_box(nodes[node]);
  }
  return nodes;
}

}  // namespace throng
