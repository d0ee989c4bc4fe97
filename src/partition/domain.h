#pragma once

#include <memory>
#include <vector>

#include "model/model.h"
#include "partition/region_map.h"

namespace throng {

/// Approximately `count` agents of tick 0, or spawn points, lie in `box`.
struct InitialBlock {
  Box3 box;
  uint32_t count = 0;
  bool has_spawn_points = false;
};

/// What partitioning needs to know of a world. Results depend only on the arguments.
class Domain {
 public:
  virtual ~Domain() = default;
  /// Contains every position that an entity can have.
  virtual Box3 get_bounds() const = 0;
  /// A box within `box` that contains every position in `box` that an entity can have; may be empty.
  virtual Box3 clip_box(const Box3& box) const = 0;
  /// Of the region with `key` and `bounds`.
  virtual RegionRanges compute_ranges(CellKey key, const Box3& bounds) const = 0;
  /// Whether `box` has several floors, at a position that has so many that it should be cut between them.
  virtual bool has_stacked_floors(const Box3& box) const = 0;
  virtual std::vector<InitialBlock> estimate_initial_population() const = 0;
};

/// The domain of `model`, which must outlive it.
std::shared_ptr<const Domain> make_domain(const Model& model);

}  // namespace throng
