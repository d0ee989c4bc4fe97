#pragma once

#include <array>
#include <optional>

#include "routing/funnel.h"
#include "routing/route_view.h"

namespace throng {

/// A walk starts at a node within this distance along each axis.
inline constexpr int32_t kSidewalkStartRangeMm = 16000;

/// The start of a walk over the sidewalk graph.
struct SidewalkStep {
  static constexpr size_t kMaxOnwardCount = 6;

  const SidewalkNode* node = nullptr;
  /// The next nodes, as far as the walk goes on along a sidewalk; the other elements are null.
  std::array<const SidewalkNode*, kMaxOnwardCount> onward_nodes{};
  /// Where the walk ends.
  const SidewalkNode* last_node = nullptr;
  /// To the nearest crossing ahead, at which a later search may turn off; infinite if this one saw none.
  float crossing_distance_mm = 0;
};

/// The first node of the best walk along sidewalks and crossings towards `target`; nothing if the walker is
/// better off on its route. The search reads only the next 60 m of the way. `carriageways` covers
/// kSidewalkStartRangeMm.
///
/// A walk costs its length and its crossings, and what remains after it costs several times the cost of the
/// route from there. That sum falls on every step of a walk and of the route, so nobody circles.
std::optional<SidewalkStep> find_sidewalk_step(RouteView& view, const RouteTarget& target,
                                               const Walker& walker, const NearbyCarriageways& carriageways);

}  // namespace throng
