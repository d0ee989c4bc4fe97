#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/roads/road_movements.h"
#include "world/road_network.h"

namespace throng {

template <typename T>
using RoadArray = std::vector<T>;

/// A RoadNetwork under construction.
struct RoadArrays : RoadSections<RoadArray> {
  /// Valid until an array grows.
  RoadNetwork get_view() const;

  /// Appends the distinct `values` to `closables`.
  RoadSlice add_closables(std::vector<uint32_t> values);
};

template <typename T, typename Range>
RoadSlice append_slice(std::vector<T>& array, const Range& values) {
  const auto first = static_cast<uint32_t>(array.size());
  array.insert(array.end(), values.begin(), values.end());
  return {first, static_cast<uint32_t>(array.size()) - first};
}

/// The streets, lanes, movements, turns, conflicts and junctions. The streets have the indices that they have
/// in `layout`, and their movements the order of `movements`. A junction without turns is left out.
RoadArrays make_road_arrays(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                            ThreadPool& pool);

}  // namespace throng
