#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "partition/peers.h"
#include "shard/region_state.h"

namespace throng {

/// Divides the entities of a batch into the border, which holds all that can reach another node in one step,
/// and the interior. Stepping the border first lets the messages travel, and peers catch up, while the node
/// steps the interior (journal/scale-out.md). It relies on vehicles reading only wide entities.
class BorderMask {
 public:
  enum Part : uint8_t { kInterior, kBorder };

  /// `sources` belong to one node, and are stepped into `target_map`.
  BorderMask(std::span<const RegionState> sources, const RegionMap& target_map, const Reach& reach);

  Part find_part(const Entity& entity) const {
    const auto is_inside = static_cast<uint8_t>(get_depth(entity.position) >= kInside);
    return static_cast<Part>(is_inside |
                             static_cast<uint8_t>(get_range_class(entity) == RangeClass::kVehicle));
  }

  /// The share of the entities of `sources` that are in the border, from a sample.
  double estimate_border_share(std::span<const RegionState> sources) const;

  /// Overwrites `output`, except for its tally, with the result of one step of all entities of `sources`.
  void merge_outputs(std::span<const RegionState> sources, const StepOutput& interior,
                     const StepOutput& border, StepOutput& output) const;

  /// Appends the `entities` that are in `part` to `selected`, and the others that `part` can read to `halo`.
  /// Ghosts are in no part, and have a null `selected`.
  void select_entities(Part part, std::span<const Entity> entities, std::vector<Entity>* selected,
                       std::vector<Entity>& halo) const;

 private:
  /// How far a cell of the raster lies within the border. Only the two middle values are read by both parts.
  enum Depth : uint8_t { kFar, kNear, kInside, kDeep };

  Depth get_depth(const Point3& position) const {
    return depths_[find_index(position.y - origin_.y, row_count_) * column_count_ +
                   find_index(position.x - origin_.x, column_count_)];
  }
  int32_t find_index(int32_t offset_mm, int32_t count) const {
    return std::clamp(offset_mm >> cell_bits_, 0, count - 1);
  }
  /// Sets the cells that `box` touches.
  void fill_box(const Box3& box, Depth depth);

  Point3 origin_;
  int cell_bits_ = 0;
  int32_t column_count_ = 0;
  int32_t row_count_ = 0;
  std::vector<Depth> depths_;
};

}  // namespace throng
