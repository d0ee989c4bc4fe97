#include "routing/patch_index.h"

#include <algorithm>
#include <numeric>

namespace throng {

PatchIndex::PatchIndex(const RouteGraph& graph, int32_t read_range_mm)
    : graph_(graph),
      read_range_mm_(read_range_mm),
      room_offsets_(graph.room_offsets.size()),
      room_patches_(graph.patches.size()) {
  std::vector<Box2> boxes;
  for (const Patch& patch : graph.patches) {
    boxes.push_back(patch.bounds);
    ++room_offsets_[patch.room];
  }
  tree_nodes_ = BoxTree::build_nodes(std::move(boxes));
  tree_ = BoxTree(tree_nodes_, graph.patches.size());
  // Each offset starts at the end of its room, and moves to the room's start.
  std::partial_sum(room_offsets_.begin(), room_offsets_.end(), room_offsets_.begin());
  for (uint32_t patch = 0; patch < graph.patches.size(); ++patch)
    room_patches_[--room_offsets_[graph.patches[patch].room]] = patch;
}

PatchList PatchIndex::list_patches(const Box2& box) const {
  PatchList patches;
  tree_.visit_items(box, 0, graph_.patches.size(), [&](uint32_t patch) { patches.push_back(patch); });
  return patches;
}

PatchList PatchIndex::list_read_patches(std::span<const Box2> boxes, int32_t margin_mm) const {
  PatchList patches;
  std::vector<bool> is_listed(graph_.patches.size());
  std::vector<bool> is_room_listed(room_offsets_.size());
  const auto add_patch = [&](uint32_t patch) {
    if (!is_listed[patch]) patches.push_back(patch);
    is_listed[patch] = true;
  };
  for (const Box2& box : boxes) {
    const Box2 walker_box = box.get_grown(margin_mm);
    tree_.visit_items(walker_box.get_grown(read_range_mm_), 0, graph_.patches.size(), [&](uint32_t patch) {
      add_patch(patch);
      const uint32_t room = graph_.patches[patch].room;
      if (is_room_listed[room] || !walker_box.intersects(get_bounds(patch))) return;
      is_room_listed[room] = true;
      for (uint32_t index = room_offsets_[room]; index < room_offsets_[room + 1]; ++index)
        add_patch(room_patches_[index]);
    });
  }
  for (size_t index = 0, inner_count = patches.size(); index < inner_count; ++index) {
    for (const Anchor& anchor : graph_.get_anchors(graph_.patches[patches[index]]))
      add_patch(graph_.anchors[anchor.twin].patch);
  }
  std::ranges::sort(patches);
  return patches;
}

}  // namespace throng
