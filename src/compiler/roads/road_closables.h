#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/roads/road_ways.h"
#include "world/closures.h"

namespace throng {

/// A place on an arc that no vehicle passes while `closable` is closed.
struct ArcBarrier {
  /// The front of a vehicle stops here.
  int32_t stop_offset_mm = 0;
  /// Of the door, or of the start of the road.
  int32_t offset_mm = 0;
  uint32_t closable = 0;

  auto operator<=>(const ArcBarrier&) const = default;
};

/// Where the roads and doors of a scenario are on the arcs of a WayGraph.
class RoadClosables {
 public:
  /// `graph` must outlive this object.
  RoadClosables(const Scenario& scenario, const ClosableLayout& layout, const WayGraph& graph);

  /// The doors across `arc`, and the starts of its roads but the first. Ascending.
  std::span<const ArcBarrier> get_barriers(uint32_t arc) const { return barriers_[arc]; }

  /// The closable of the road at `offset_mm` along `arc`.
  uint32_t find_road_closable(uint32_t arc, int32_t offset_mm) const;

  /// Appends the closables that a vehicle passes on the consecutive `spans`, without the road on which it
  /// starts.
  void append_closables(std::span<const ArcSpan> spans, std::vector<uint32_t>& closables) const;

  bool is_door(uint32_t closable) const { return closable < layout_.get_road_closable(0); }

 private:
  void add_doors(const Scenario& scenario);

  ClosableLayout layout_;
  const WayGraph& graph_;
  /// By arc.
  std::vector<std::vector<ArcBarrier>> barriers_;
};

}  // namespace throng
