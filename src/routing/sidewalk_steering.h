#pragma once

#include "routing/funnel.h"
#include "routing/route_state.h"
#include "routing/route_view.h"

namespace throng {

/// Replaces `steering`, which follows the route to `target`, where that would needlessly lead `agent` over a
/// carriageway. Updates RouteState::sidewalk_mode of `state`.
Steering keep_to_sidewalk(RouteView& view, const RouteTarget& target, Tick tick, const Entity& agent,
                          const Walker& walker, RouteState& state, const Steering& steering);

}  // namespace throng
