#include "routing/route_view.h"

namespace throng {
namespace {

/// The cell of `point`, which is nearer to a centre in `cell` than any wall; kNoIndex if it cannot be
/// entered.
uint32_t find_adjacent_cell(const Mesh& mesh, const ClosureState& state, uint32_t cell, const Point2& point) {
  for (const Edge& edge : mesh.get_edges(cell)) {
    if (!edge.is_wall() && is_enterable(mesh, state, edge) && mesh.contains_point(edge.neighbor_cell, point))
      return edge.neighbor_cell;
  }
  return mesh.find_cell(mesh.cells[cell].surface, point);
}

}  // namespace

uint32_t find_open_exit(const World& world, const Doors& doors, const ClosureState& state, uint32_t cell,
                        const Point2& position, uint32_t exit_set) {
  const Mesh& mesh = world.get_mesh();
  for (const uint32_t area : mesh.get_areas(cell)) {
    if (area < world.get_closables().exit_count &&
        !state.is_closed(world.get_closables().get_exit_closable(area)) &&
        std::ranges::binary_search(world.get_population().get_exits(exit_set), area)) {
      return doors.is_in_closed_front(mesh, state, cell, position) ? kNoIndex : area;
    }
  }
  return kNoIndex;
}

bool is_in_destination(const RouteView& view, const RouteTarget& destination, uint32_t cell,
                       const Point2& position) {
  const World& world = view.get_world();
  return destination.kind == RouteTarget::Kind::kZone
             ? is_in_area(world.get_mesh(), cell, world.get_closables().exit_count + destination.index)
             : find_open_exit(world, view.get_doors(), view.get_state(), cell, position, destination.index) !=
                   kNoIndex;
}

void RouteView::release_if_expired(Tick tick) {
  if (cache_id_ != 0 && is_expired(first_tick_, tick, kReleaseIntervalTicks)) *this = {};
}

void RouteView::select_step(RouteCache& cache, const ClosureState& state, const QueueTable& table,
                            Tick tick) {
  release_if_expired(tick);
  if (!is_view_of(cache, state)) {
    *this = {};
    first_tick_ = tick;
    cache_ = &cache;
    cache_id_ = cache.get_id();
    state_ = &cache.intern_state(state);
    closed_doors_ = &cache.get_closed_doors(*state_);
    graph_ = &closed_doors_->get_graph();
    slots_.resize(kMinSlotCount);
    slot_mask_ = slots_.size() - 1;
  }
  tick_ = tick;
  table_ = &table;
}

const OnwardRoutes& RouteView::get_onward_routes(const RouteTarget& destination, bool has_tolls) {
  if (tolled_routes_ != table_->routes) {
    onward_routes_.clear();
    tolled_routes_ = table_->routes;
  }
  std::shared_ptr<const OnwardRoutes>& routes = onward_routes_[destination.get_key() | (has_tolls ? 1 : 0)];
  if (routes == nullptr) {
    cache_->record_use({destination, has_tolls, tick_});
    routes =
        cache_->get_onward_routes(destination, has_tolls ? tolled_routes_.get() : nullptr, *state_, tick_);
  }
  return *routes;
}

float RouteView::get_capacity(uint32_t passage) {
  if (capacities_ == nullptr) capacities_ = cache_->get_capacities(*state_);
  return (*capacities_)[passage];
}

const PatchRoutes& RouteView::load_routes(const RouteTarget& destination, uint32_t patch) {
  const PatchRoutes& routes = *routes_.emplace_back(cache_->get_routes(destination, patch, *state_, tick_));
  if (2 * routes_.size() > slots_.size()) {
    std::vector<Slot> old_slots(2 * slots_.size());
    old_slots.swap(slots_);
    slot_mask_ = slots_.size() - 1;
    for (const Slot& slot : old_slots) {
      if (slot.routes != nullptr) slots_[find_slot_index(slot.key)] = slot;
    }
  }
  const RoutesKey key = {destination.get_key(), patch};
  slots_[find_slot_index(key)] = {key, &routes};
  return routes;
}

std::pair<const CellRoutes*, CellRoutes::Start> RouteView::find_start_beside_door(
    const RouteTarget& destination, uint32_t cell, const Point2& position) {
  constexpr int32_t kOffsetMm = 3 * kOnDoorMm;
  const DoorScreen doors = get_cell_routes(destination, cell).get_patch_routes().get_layout().closed_doors;
  const bool is_on_door = is_near_door(doors, position, kOnDoorMm);
  const Mesh& mesh = get_mesh();
  const auto is_at_border = [&](const Edge& edge) {
    return !edge.is_wall() && enters_area(mesh, edge) &&
           compute_distance(position, find_nearest_point(edge.start, edge.end, position)) < kOffsetMm;
  };
  if (!is_on_door && std::ranges::none_of(mesh.get_edges(cell), is_at_border)) return {};
  const auto measure_clearance = [&](uint32_t point_cell, const Point2& point) {
    return measure_wall_distance(
        mesh, point_cell, point,
        static_cast<float>(get_world().get_header().max_radius_mm + 2 * kArrivalMarginMm));
  };
  for (const int32_t offset_x : {0, -kOffsetMm, kOffsetMm}) {
    for (const int32_t offset_y : {0, -kOffsetMm, kOffsetMm}) {
      const Point2 point = {position.x + offset_x, position.y + offset_y};
      if (is_near_door(doors, point, kOnDoorMm) || crosses_closed_door(cell, position, point)) continue;
      const uint32_t point_cell = find_adjacent_cell(get_mesh(), *state_, cell, point);
      if (point_cell == kNoIndex || (!is_on_door && measure_clearance(point_cell, point) <=
                                                        measure_clearance(cell, position) + kOnDoorMm))
        continue;
      const CellRoutes& routes = get_cell_routes(destination, point_cell);
      if (const CellRoutes::Start start = routes.find_start(point); start.window != kNoIndex)
        return {&routes, start};
    }
  }
  return {};
}

std::pair<const CellRoutes*, CellRoutes::Start> RouteView::find_start_beyond_gate(
    const RouteTarget& destination, uint32_t cell, const Point2& position) {
  const Mesh& mesh = get_mesh();
  const uint32_t patch = get_graph().cell_slots[cell].patch;
  const CellRoutes& own_routes = get_cell_routes(destination, cell);
  const DoorScreen doors = own_routes.get_patch_routes().get_layout().closed_doors;
  if (doors.empty()) return {&own_routes, {}};
  for (const Anchor& anchor : get_graph().get_anchors(get_graph().patches[patch])) {
    const Edge& gate = mesh.edges[anchor.edge];
    if (anchor.squeeze_gap_mm < destination.min_gap_mm || state_->is_closed(anchor.connector_closable) ||
        !is_leg_blocked(doors, gate.start, gate.end)) {
      continue;
    }
    for (const double fraction : {0.5, 0.3, 0.7, 0.1, 0.9, 0.02, 0.98}) {
      const Point2 point = interpolate_point(gate.start, gate.end, fraction);
      if (is_near_door(doors, point, kOnDoorMm) || is_leg_blocked(doors, position, point)) continue;
      const CellRoutes& routes = get_cell_routes(destination, gate.neighbor_cell);
      const CellRoutes::Start start = routes.find_start(point);
      // The rounded point can be just beyond the gate, or in a wall.
      const Point2 near_point = interpolate_point(
          point, position, kOnDoorMm / std::max<double>(compute_distance(point, position), kOnDoorMm));
      if (start.window != kNoIndex &&
          is_segment_free(mesh, cell, position, near_point, [](const Edge&) { return true; }))
        return {&routes, start};
    }
  }
  return {&own_routes, {}};
}

}  // namespace throng
