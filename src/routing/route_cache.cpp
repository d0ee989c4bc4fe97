#include "routing/route_cache.h"

#include <algorithm>
#include <utility>

#include "routing/passage_capacity.h"

namespace throng {
namespace {

/// How far from a pedestrian steering and the search of sidewalks read the routes of patches.
constexpr int32_t kSteeringReadRangeMm = 26'000;
constexpr int32_t kSidewalkReadRangeMm = 100'000;

uint64_t allocate_cache_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

std::vector<uint16_t> list_gate_gaps(const World& world, const RouteGraph& graph) {
  std::vector<bool> is_gap(size_t{Anchor::kUnlimitedGap} + 1);
  is_gap.back() = true;
  for (const Anchor& anchor : graph.anchors) is_gap[anchor.gap_mm] = is_gap[anchor.squeeze_gap_mm] = true;
  const uint32_t max_gap_mm =
      std::min<uint32_t>(compute_min_gap_mm(world.get_header().max_radius_mm), Anchor::kUnlimitedGap);
  for (uint32_t gap_mm = 0; world.get_closables().door_count > 0 && gap_mm <= max_gap_mm;
       gap_mm += CutGateGraph::kGapStepMm)
    is_gap[gap_mm] = true;
  std::vector<uint16_t> gaps_mm;
  for (size_t gap_mm = 0; gap_mm < is_gap.size(); ++gap_mm) {
    if (is_gap[gap_mm]) gaps_mm.push_back(gap_mm);
  }
  return gaps_mm;
}

}  // namespace

template <typename Value>
std::shared_ptr<const Value> RouteCache::StateValues<Value>::ensure_value(const ClosureState& state,
                                                                          auto&& create) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [value_state, value] : values_) {
    if (value_state == &state) return value;
  }
  for (const auto& [value_state, pointer] : older_values_) {
    if (value_state != &state) continue;
    if (std::shared_ptr<const Value> value = pointer.lock()) return value;
  }
  std::shared_ptr<const Value> value = create(values_.front().second);
  std::erase_if(older_values_, [](const auto& entry) { return entry.second.expired(); });
  if (values_.back().second.use_count() > 1) older_values_.emplace_back(values_.back());
  std::shift_right(values_.begin(), values_.end(), 1);
  values_.front() = {&state, value};
  return value;
}

RouteCache::RouteCache(const World& world)
    : id_(allocate_cache_id()),
      world_(world),
      graph_(read_route_graph(world.get_file())),
      sidewalks_(world.get_file()),
      gaps_mm_(list_gate_gaps(world, graph_)),
      patch_index_(graph_,
                   sidewalks_.nodes.get_items().empty() ? kSteeringReadRangeMm : kSidewalkReadRangeMm),
      field_context_{world, patch_index_},
      states_(world, graph_) {
  add_destinations();
}

void RouteCache::add_destinations() {
  constexpr uint64_t kShareScale = 100;
  // Slices of a larger share of the world would save little.
  constexpr uint64_t kMaxBoundedShare = 50;
  std::map<uint64_t, UsualDestination> by_key;
  for (const UsualDestination& destination : list_usual_destinations(world_)) {
    const RouteTarget target = normalize_gap(destination.target);
    by_key.try_emplace(target.get_key(), UsualDestination{target})
        .first->second.area.add_box(destination.area);
  }
  for (const auto& [key, destination] : by_key) {
    destinations_.push_back(destination);
    FieldArea& area = areas_.emplace_back();
    area.box = destination.area;
    area.is_unbounded = estimate_area_count(world_, destination.area, kShareScale) > kMaxBoundedShare;
  }
  areas_.emplace_back();
}

RouteQuery RouteCache::make_query(const RouteTarget& destination, const ClosureState& state,
                                  std::span<const uint32_t> tolls) {
  const ClosedDoors& closed_doors = get_closed_doors(state);
  return {closed_doors.get_graph(), destination, state, closed_doors, tolls};
}

RouteTarget RouteCache::normalize_gap(RouteTarget destination) const {
  destination.min_gap_mm = *std::ranges::lower_bound(gaps_mm_, destination.min_gap_mm);
  return destination;
}

const FieldArea& RouteCache::find_area(uint64_t key) const {
  const auto get_key = [](const UsualDestination& destination) { return destination.target.get_key(); };
  const auto found = std::ranges::lower_bound(destinations_, key, {}, get_key);
  return found != destinations_.end() && get_key(*found) == key ? areas_[found - destinations_.begin()]
                                                                : areas_.back();
}

std::shared_ptr<const PatchRoutes> RouteCache::get_routes(const RouteTarget& destination, uint32_t patch,
                                                          const ClosureState& step_state, Tick tick) {
  const bool is_passage = destination.kind == RouteTarget::Kind::kPassage;
  const ClosureState& state = is_passage ? states_.reduce_passage_state(step_state, destination.index, patch)
                                         : states_.reduce_state(step_state, destination);
  const auto build_routes = [&](const std::shared_ptr<const PatchRoutes>& last_routes) {
    const RouteQuery query = make_query(destination, state, {});
    if (!is_passage) record_use({destination, false, tick});
    std::vector<PortRoute> port_routes =
        is_passage
            ? find_routes_to_passage(query, patch)
            : get_onward_routes(destination, nullptr, state, tick)->get_field().list_port_routes(patch);
    const ClosedPatch* closed = query.closed_doors.find_patch(patch);
    if (last_routes != nullptr && last_routes->get_port_routes() == port_routes &&
        (closed != nullptr ? &last_routes->get_layout() == closed->layout.get()
                           : last_routes->get_layout().closed_doors.empty())) {
      return last_routes;
    }
    std::shared_ptr<const PatchLayout> layout =
        closed != nullptr ? closed->layout : layouts_.find_value({.patch = patch}, tick);
    if (layout == nullptr) {
      layout = std::make_shared<PatchLayout>(world_.get_mesh(), graph_, patch);
      layouts_.set_value({.patch = patch}, layout, tick);
    }
    return std::make_shared<const PatchRoutes>(graph_, patch, std::move(layout), std::move(port_routes));
  };
  return routes_.ensure_entry({normalize_gap(destination).get_key(), patch}, tick)
      ->ensure_value(state, build_routes);
}

std::shared_ptr<const std::vector<float>> RouteCache::get_capacities(const ClosureState& state) {
  return capacities_.ensure_value(state, [&](const auto&) {
    const ClosedDoors& closed_doors = get_closed_doors(state);
    return std::make_shared<const std::vector<float>>(
        compute_passage_capacities(world_, closed_doors.get_graph(), state, closed_doors));
  });
}

std::shared_ptr<const TolledRoutes> RouteCache::share_tolled_routes(const Bytes& toll_bytes) {
  if (toll_bytes.empty()) return nullptr;
  const std::scoped_lock lock(toll_mutex_);
  std::erase_if(tolled_routes_, [](const auto& pointer) { return pointer.expired(); });
  for (const auto& pointer : tolled_routes_) {
    if (auto routes = pointer.lock(); routes != nullptr && routes->get_bytes() == toll_bytes) return routes;
  }
  auto routes =
      std::make_shared<const TolledRoutes>(toll_bytes, decode_tolls(toll_bytes, graph_.passages.size()));
  tolled_routes_.push_back(routes);
  return routes;
}

std::shared_ptr<const OnwardRoutes> RouteCache::get_onward_routes(const RouteTarget& destination,
                                                                  const TolledRoutes* routes,
                                                                  const ClosureState& step_state, Tick tick) {
  const ClosureState& state = states_.reduce_state(step_state, destination);
  const uint64_t key = normalize_gap(destination).get_key();
  std::shared_ptr<const OnwardRoutes> free_routes =
      free_routes_.ensure_entry({key}, tick)->ensure_value(state, [&](const auto&) {
        return std::make_shared<const OnwardRoutes>(field_context_, make_query(destination, state, {}),
                                                    find_area(key), nullptr);
      });
  if (routes == nullptr) return free_routes;
  return routes->ensure_routes(key, state, [&] {
    return std::make_shared<const OnwardRoutes>(field_context_,
                                                make_query(destination, state, routes->get_tolls()),
                                                find_area(key), std::move(free_routes));
  });
}

void RouteCache::record_use(const Use& use) {
  const uint64_t key = normalize_gap(use.destination).get_key() | (use.has_tolls ? 1 : 0);
  const std::scoped_lock lock(use_mutex_);
  uses_[key] = use;
}

std::vector<RouteCache::Use> RouteCache::list_uses(Tick first_tick) {
  const std::scoped_lock lock(use_mutex_);
  std::vector<Use> uses;
  for (const auto& [key, use] : uses_) {
    if (use.tick >= first_tick) uses.push_back(use);
  }
  return uses;
}

}  // namespace throng
