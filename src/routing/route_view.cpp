#include "routing/route_view.h"

namespace throng {

void RouteView::release_if_expired(Tick tick) {
  if (cache_id_ != 0 && is_expired(first_tick_, tick, kReleaseIntervalTicks)) *this = {};
}

void RouteView::select_phase(RouteCache& cache, uint32_t phase, Tick tick) {
  release_if_expired(tick);
  tick_ = tick;
  if (cache_id_ == cache.get_id() && phase_ == phase) return;
  first_tick_ = tick;
  cache_ = &cache;
  cache_id_ = cache.get_id();
  state_ = &cache.get_state(phase);
  phase_ = phase;
  slots_.assign(size_t{1} << kSlotBits, {});
  cell_slots_.assign(size_t{1} << kSlotBits, {});
  routes_.clear();
}

const PatchRoutes& RouteView::load_routes(const RouteTarget& destination, uint32_t patch) {
  std::shared_ptr<const PatchRoutes>& routes = routes_[{destination.get_key(), patch}];
  if (routes == nullptr) routes = cache_->get_routes(destination, patch, phase_, tick_);
  return *routes;
}

}  // namespace throng
