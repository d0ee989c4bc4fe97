#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "compiler/roads/road_layout.h"
#include "world/road_network.h"

namespace throng {

template <typename T>
using RoadArray = std::vector<T>;

/// A RoadNetwork under construction.
struct RoadArrays : RoadSections<RoadArray> {
  /// Valid until an array grows.
  RoadNetwork get_view() const;
};

template <typename T, typename Range>
RoadSlice append_slice(std::vector<T>& array, const Range& values) {
  const auto first = static_cast<uint32_t>(array.size());
  array.insert(array.end(), values.begin(), values.end());
  return {first, static_cast<uint32_t>(array.size()) - first};
}

/// What a vehicle passes on its way through a junction, or between a road point and a street.
struct PassedRoads {
  /// Consecutive.
  std::vector<ArcSpan> spans;
  /// It is born on the first road, which must therefore be open too.
  bool is_birth = false;
  /// Further closables that must be open.
  std::vector<uint32_t> closables;

  auto operator<=>(const PassedRoads&) const = default;
};

/// Adds the closables and the detours that a ClosableCondition refers to.
class ConditionBuilder {
 public:
  /// Both arguments must outlive this object. It adds RoadNetwork::junction_arcs.
  ConditionBuilder(const RoadLayout& layout, RoadArrays& arrays);

  /// Only the path of `passed` satisfies the first. Any path of open roads within its junction satisfies the
  /// second.
  ClosableCondition add_direct_condition(const PassedRoads& passed);
  ClosableCondition add_condition(const PassedRoads& passed);

 private:
  /// The ways within a junction at which they form a cycle.
  struct InnerGraph {
    RoadSlice arcs;
    /// By node of the WayGraph.
    std::map<uint32_t, uint32_t> nodes;
  };

  bool is_inner_arc(const ArcSpan& span) const;
  void append_closables(std::span<const ArcSpan> spans, bool has_first_road,
                        std::vector<uint32_t>& closables) const;
  RoadSlice add_closables(std::vector<uint32_t> closables);

  const RoadLayout& layout_;
  const WayGraph& graph_;
  RoadArrays& arrays_;
  /// By junction of the layout.
  std::map<uint32_t, InnerGraph> inner_graphs_;
};

}  // namespace throng
