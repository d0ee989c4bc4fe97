#include "routing/route_queues.h"

#include "routing/cost_slice.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// A queue reaches back over at most this many passages.
constexpr int kMaxQueuedPassageCount = 8;
constexpr int kMaxSummedTollCount = 16;
static_assert(std::max(kMaxQueuedPassageCount, kMaxSummedTollCount) <= kMaxFollowedCrossingCount);
/// This share of the waits before a passage counts as its own, since those who wait there will join its
/// queue.
constexpr float kUpstreamWaitShare = 0.2F;
/// Passages into one room that are at most this far apart are sides of one opening.
constexpr float kMaxOpeningSizeMm = 3000;

const Passage& get_anchor_passage(const RouteGraph& graph, uint32_t anchor) {
  return graph.passages[graph.anchors[anchor].passage];
}

}  // namespace

Bottleneck find_bottleneck(const RouteField& field, std::span<const uint32_t> tolls, uint32_t anchor,
                           float wait) {
  const RouteGraph& graph = field.get_graph();
  Bottleneck bottleneck = {anchor};
  float total_wait = wait;
  float max_load = (wait + kUpstreamWaitShare * total_wait) / get_anchor_passage(graph, anchor).capacity;
  for (int count = 0; count < kMaxQueuedPassageCount; ++count) {
    anchor = field.find_next_crossing(anchor);
    if (anchor == kNoIndex) break;
    const float toll = tolls.empty() ? 0 : static_cast<float>(tolls[graph.anchors[anchor].passage]);
    total_wait += toll;
    const float load = (toll + kUpstreamWaitShare * total_wait) / get_anchor_passage(graph, anchor).capacity;
    if (load <= max_load) continue;
    max_load = load;
    bottleneck = {anchor, total_wait - wait};
  }
  return bottleneck;
}

bool leads_to_bottleneck(const RouteField& field, uint32_t anchor, uint32_t bottleneck,
                         float min_bottleneck_cost) {
  const RouteGraph& graph = field.get_graph();
  const Passage& opening = get_anchor_passage(graph, bottleneck);
  const auto size_mm =
      static_cast<float>(compute_distance(opening.bounds.min, opening.bounds.max)) + kMaxOpeningSizeMm;
  const float min_onward_cost = min_bottleneck_cost - size_mm;
  for (int count = 0; count < kMaxFollowedCrossingCount && anchor != kNoIndex; ++count) {
    const Passage& passage = get_anchor_passage(graph, anchor);
    const float distance_mm = measure_box_distance(passage.bounds, opening.bounds);
    if (passage.target_room == opening.target_room && distance_mm <= kMaxOpeningSizeMm) return true;
    // The rest of the route is cheaper than any through the opening.
    if (static_cast<float>(field.get_onward_cost(anchor)) < distance_mm + min_onward_cost) break;
    anchor = field.find_next_crossing(anchor);
  }
  return false;
}

float sum_onward_tolls(const RouteField& field, std::span<const uint32_t> tolls, uint32_t anchor,
                       bool is_room_only) {
  const RouteGraph& graph = field.get_graph();
  float sum = 0;
  for (int count = 0; count < kMaxSummedTollCount && !tolls.empty(); ++count) {
    const Passage& passage = get_anchor_passage(graph, anchor);
    if (is_room_only && passage.target_room != passage.source_room) break;
    anchor = field.find_next_crossing(anchor);
    if (anchor == kNoIndex) break;
    sum += static_cast<float>(tolls[graph.anchors[anchor].passage]);
  }
  return sum;
}

}  // namespace throng
