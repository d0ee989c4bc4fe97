#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "routing/cut_gates.h"
#include "routing/patch_layout.h"
#include "world/world.h"

namespace throng {

/// What replaces the compiled data of a patch while some doors in it are closed. It has the same ports, but
/// they need not be connected.
struct ClosedPatch {
  std::shared_ptr<const PatchLayout> layout;
  PatchCosts costs;
};

/// The effect on routes of the doors that one closure state closes. Immutable.
class ClosedDoors {
 public:
  /// By patch and by the ends of its closed segments; states share it.
  using PatchStore = std::map<std::pair<uint32_t, std::vector<Point2>>, std::shared_ptr<const ClosedPatch>>;

  ClosedDoors(const World& world, const RouteGraph& graph, const ClosureState& state, PatchStore& store);
  ClosedDoors(const ClosedDoors&) = delete;

  /// The graph that searches must use in this state.
  const RouteGraph& get_graph() const { return graph_->get_graph(); }

  const Doors& get_doors() const { return doors_; }

  bool has_segments() const { return !segments_.empty(); }

  /// Null when no door in `patch` is closed.
  const ClosedPatch* find_patch(uint32_t patch) const {
    if (patches_.empty()) return nullptr;
    const auto found = patches_.find(patch);
    return found == patches_.end() ? nullptr : found->second.get();
  }

  /// Whether find_patch has a result for some patch of `room`.
  bool has_room(uint32_t room) const { return rooms_.contains(room); }

  /// Whether a closed door of `surface` is between `from` and `to`.
  bool is_line_blocked(uint32_t surface, const Point2& from, const Point2& to) const;

  /// Calls `visit` with each end in `box` of a closed door of `surface` that a body can walk round.
  template <typename Visitor>
  void visit_free_ends(uint32_t surface, const Box2& box, const Visitor& visit) const {
    tree_.visit_items(box, 0, free_ends_.size(), [&](uint32_t item) {
      if (std::ranges::count(doors_.get_surfaces(segments_[item]), surface) == 0) return;
      for (const Point2& end : free_ends_[item]) {
        if (box.intersects({end, end})) visit(end);
      }
    });
  }

  /// Whether closed doors leave no way from `anchor` to another anchor of its patch.
  bool is_cut_off(uint32_t anchor) const;

 private:
  void index_segments();
  /// Lines across the gaps under `min_gap_mm` between `door` and walls or other closed segments. Appends the
  /// ends of `door` that are at least that far from both to `free_ends`.
  std::vector<DoorSegment> list_seals(const Mesh& mesh, const DoorSegment& door, int32_t min_gap_mm,
                                      std::vector<Point2>& free_ends) const;

  Doors doors_;
  /// The closed segments, then lines across the gaps beside them that no body fits, and a tree of their
  /// boxes.
  std::vector<DoorSegment> segments_;
  /// By index of a closed segment.
  std::vector<std::vector<Point2>> free_ends_;
  std::vector<Box2> tree_nodes_;
  BoxTree tree_;
  std::unique_ptr<const CutGateGraph> graph_;
  std::unordered_map<uint32_t, std::shared_ptr<const ClosedPatch>> patches_;
  std::set<uint32_t> rooms_;
};

}  // namespace throng
