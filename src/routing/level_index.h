#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "spatial/box_tree.h"
#include "world/world_file.h"

namespace throng {

/// Items on the levels of a world, and a tree of their boxes, in three sections of a world file. An item has
/// the method `Box2 get_box() const`.
template <typename Item>
class LevelIndex {
 public:
  LevelIndex(const WorldFile& file, const std::string& name)
      : items_(file.get_section<Item>(name)),
        level_offsets_(file.get_section<uint32_t>(name + "_levels")),
        tree_nodes_(file.get_section<Box2>(name + "_tree")),
        tree_(tree_nodes_, items_.size()) {}

  /// Consecutive items of each of `levels` should be close together.
  static void add_sections(const std::vector<std::vector<Item>>& levels, const std::string& name,
                           WorldFileWriter& writer) {
    std::vector<Item> items;
    std::vector<uint32_t> level_offsets = {0};
    for (const std::vector<Item>& level : levels) {
      items.insert(items.end(), level.begin(), level.end());
      level_offsets.push_back(items.size());
    }
    writer.add_section(name + "_tree", build_tree_nodes(items));
    writer.add_section(name + "_levels", std::move(level_offsets));
    writer.add_section(name, std::move(items));
  }

  /// Whether the sizes of the sections agree.
  bool has_valid_sizes() const {
    return !level_offsets_.empty() && std::ranges::is_sorted(level_offsets_) &&
           level_offsets_.back() == items_.size() && tree_nodes_.size() == build_tree_nodes(items_).size();
  }

  std::span<const Item> get_items() const { return items_; }

  /// A connector has none.
  std::span<const Item> get_items(uint32_t surface) const {
    if (surface + 1 >= level_offsets_.size()) return {};
    return items_.first(level_offsets_[surface + 1]).subspan(level_offsets_[surface]);
  }

  /// Calls `visit(item)`, in their order, for the items of `surface` whose boxes meet `box`.
  void visit_items(uint32_t surface, const Box2& box, auto&& visit) const {
    if (surface + 1 >= level_offsets_.size()) return;
    tree_.visit_items(box, level_offsets_[surface], level_offsets_[surface + 1],
                      [&](uint32_t index) { visit(items_[index]); });
  }

 private:
  static std::vector<Box2> build_tree_nodes(std::span<const Item> items) {
    std::vector<Box2> boxes(items.size());
    std::ranges::transform(items, boxes.begin(), &Item::get_box);
    return BoxTree::build_nodes(std::move(boxes));
  }

  std::span<const Item> items_;
  std::span<const uint32_t> level_offsets_;
  std::span<const Box2> tree_nodes_;
  BoxTree tree_;
};

}  // namespace throng
