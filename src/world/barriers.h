#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/types.h"
#include "spatial/box_tree.h"
#include "world/world_file.h"

namespace throng {

/// A line that can stop a body or a line of sight from its left: a wall, a portal to another surface, or one
/// side of a DoorSegment.
struct Barrier {
  Point2 start;
  Point2 end;
  /// The index of the mesh edge; kNoIndex for a wall or a door.
  uint32_t portal_edge = 0;
  /// Index into Doors::segments, or kNoIndex.
  uint32_t door_segment = kNoIndex;

  Box2 get_box() const {
    return {{std::min(start.x, end.x), std::min(start.y, end.y)},
            {std::max(start.x, end.x), std::max(start.y, end.y)}};
  }
};

/// The barriers of each surface, in the order of the mesh's edges and then of the door segments. Between the
/// two, a connector has the walls of a level that stand just in front of its ends.
class BarrierIndex {
 public:
  static constexpr std::string_view kBarrierSection = "barriers";
  static constexpr std::string_view kOffsetSection = "barrier_offsets";
  static constexpr std::string_view kTreeSection = "barrier_tree";

  explicit BarrierIndex(const WorldFile& file)
      : barriers_(file.get_section<Barrier>(kBarrierSection)),
        surface_offsets_(file.get_section<uint32_t>(kOffsetSection)),
        tree_(file.get_section<Box2>(kTreeSection), barriers_.size()) {}

  /// Calls `visit(barrier)`, in the stored order, for each barrier of `surface` whose box meets `box`.
  template <typename Visitor>
  void visit_barriers(uint32_t surface, const Box2& box, Visitor&& visit) const {
    tree_.visit_batches(box, surface_offsets_[surface], surface_offsets_[surface + 1],
                        [&](std::span<const uint32_t> indices) {
                          for (const uint32_t index : indices) __builtin_prefetch(&barriers_[index]);
                          for (const uint32_t index : indices) visit(barriers_[index]);
                        });
  }

 private:
  std::span<const Barrier> barriers_;
  std::span<const uint32_t> surface_offsets_;
  BoxTree tree_;
};

}  // namespace throng
