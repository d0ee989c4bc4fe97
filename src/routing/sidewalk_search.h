#pragma once

#include <optional>

#include "routing/funnel.h"
#include "routing/route_view.h"

namespace throng {

/// The start of a walk over the sidewalk graph.
struct SidewalkStep {
  const SidewalkNode* node = nullptr;
  /// Whether the walk goes on from there along a sidewalk.
  bool is_continued = false;
};

/// The first node of the best walk along sidewalks and crossings towards `target`; nothing if the walker is
/// better off on its route. The search reads only the next 60 m of the way.
///
/// A walk costs its length and its crossings, and what remains after it costs several times the cost of the
/// route from there. That sum falls on every step of a walk and of the route, so nobody circles.
std::optional<SidewalkStep> find_sidewalk_step(RouteView& view, const RouteTarget& target,
                                               const Walker& walker);

}  // namespace throng
