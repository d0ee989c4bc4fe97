#include "reference/tiling.h"

#include <algorithm>

namespace throng {
namespace {

/// In smaller tiles the halo would outnumber the tile's own entities.
constexpr int32_t kMinBisectedExtentMm = 12'000;

}  // namespace

void Tiling::bisect_node(Node& node) {
  Box3 bounds = kEmptyBox;
  for (const Entity& entity : node.entities) bounds = bounds.get_union(make_point_box(entity.position));
  const auto get_extent = [&](int32_t Point3::* axis) { return bounds.max.*axis - bounds.min.*axis; };
  const auto axis = std::ranges::max({&Point3::x, &Point3::y, &Point3::z}, {}, get_extent);
  if (get_extent(axis) < kMinBisectedExtentMm) return;
  node.axis = axis;
  node.split = bounds.min.*axis + get_extent(axis) / 2;
  const auto is_lower = [&](const Entity& entity) { return entity.position.*axis < node.split; };
  node.lower_count = node.entities.size() - std::ranges::partition(node.entities, is_lower).size();
}

Tiling::Tiling(std::span<Entity> entities, size_t max_tile_size, ThreadPool& pool)
    : nodes_{{kEverywhere, entities}} {
  for (size_t level_start = 0, level_end = 1; level_start < level_end; level_end = nodes_.size()) {
    pool.run_loop(level_end - level_start, [&](size_t item, size_t) {
      if (Node& node = nodes_[level_start + item]; node.entities.size() > max_tile_size) bisect_node(node);
    });
    for (; level_start < level_end; ++level_start) {
      Node& node = nodes_[level_start];
      if (node.axis == nullptr) {
        node.tile = leaves_.size();
        leaves_.push_back(level_start);
        continue;
      }
      node.first_child = nodes_.size();
      Node lower{node.box, node.entities.first(node.lower_count)};
      Node upper{node.box, node.entities.subspan(node.lower_count)};
      lower.box.max.*node.axis = upper.box.min.*node.axis = node.split;
      nodes_.insert(nodes_.end(), {lower, upper});
    }
  }
}

}  // namespace throng
