#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "routing/route_view.h"
#include "world/entity.h"

namespace throng {

/// What a step must do for a pedestrian, apart from its events.
struct DueWork {
  bool is_revision_due = false;
  bool is_review_due = false;
};

/// A pedestrian that reads routes in this step.
struct RouteReader {
  uint32_t cell = 0;
  uint32_t index = 0;
  DueWork work;
};

/// Calls `visit(reader)` for each of `readers`, in an unspecified order, after it has prefetched the routes
/// that the pedestrian in `entities` will probably read (journal/node-step.md). Reorders `readers`.
void visit_route_readers(RouteView& view, std::span<const Entity> entities, std::span<RouteReader> readers,
                         const std::function<void(const RouteReader&)>& visit);

}  // namespace throng
