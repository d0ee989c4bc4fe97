#include "world/road_routes.h"

#include <functional>
#include <queue>

namespace throng {
namespace {

/// Dijkstra's search, backwards from the arrivals of one destination.
class BackwardRoadSearch {
 public:
  BackwardRoadSearch(const RoadNetwork& network, const ClosureState& closures, uint32_t destination)
      : network_(network), closures_(closures) {
    for (const Arrival& arrival : network.get_arrivals(destination)) {
      if (find_open_arrival(network, closures, destination, arrival.street, 0, 0) == &arrival)
        arrivals_.push_back(&arrival);
    }
  }

  /// Calls `visit(node, arrival)` for each route node whose street has an open arrival, with the first one.
  void visit_arrivals(auto&& visit) const {
    for (const Arrival* arrival : arrivals_)
      visit_nodes(arrival->street, [&](uint32_t node) { visit(node, *arrival); });
  }

  /// Calls `visit(node before, movement)` for each way in which a route passes a whole street, and then leads
  /// to `node`.
  void visit_incoming(uint32_t node, auto&& visit) const {
    for (const uint32_t index :
         network_.get_incoming_movements(network_.streets[network_.get_node_street(node)])) {
      const uint32_t street = network_.movements[index].from_street;
      if (network_.find_closed_stop_line(network_.streets[street], 0, closures_) != nullptr ||
          std::ranges::binary_search(arrivals_, street, {}, &Arrival::street))
        continue;
      visit_nodes(street, [&](uint32_t from_node) {
        if (network_.get_successor(from_node, index) == node &&
            network_.is_on_routes(from_node, index, closures_))
          visit(from_node, index);
      });
    }
  }

  void push_node(uint32_t node, uint32_t time_ms) { queue_.push(uint64_t{time_ms} << 32 | node); }

  /// Calls `visit(node, time_ms)` for each pushed entry, in ascending order; it may push more.
  void pop_nodes(auto&& visit) {
    while (!queue_.empty()) {
      const uint64_t entry = queue_.top();
      queue_.pop();
      visit(static_cast<uint32_t>(entry), static_cast<uint32_t>(entry >> 32));
    }
  }

 private:
  void visit_nodes(uint32_t street, auto&& visit) const {
    visit(street);
    for (const uint32_t node : network_.streets[street].restricted_nodes.list_indices()) visit(node);
  }

  const RoadNetwork& network_;
  const ClosureState& closures_;
  std::vector<const Arrival*> arrivals_;
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> queue_;
};

/// From the start of the street before `movement` to the start of the street after it.
uint64_t compute_free_leg_ms(const RoadNetwork& network, const Movement& movement) {
  return uint64_t{network.streets[movement.from_street].cost_ms} + movement.cost_ms;
}

}  // namespace

const Arrival* find_open_arrival(const RoadNetwork& network, const ClosureState& closures,
                                 uint32_t destination, uint32_t street, int32_t min_offset_mm,
                                 int32_t front_mm) {
  for (const Arrival& arrival : network.find_arrivals(destination, street)) {
    if (arrival.offset_mm < min_offset_mm || !network.is_open(arrival.closables, closures)) continue;
    const StopLine* line = network.find_closed_stop_line(network.streets[street], front_mm, closures);
    return line == nullptr || arrival.offset_mm <= line->offset_mm ? &arrival : nullptr;
  }
  return nullptr;
}

FreeRoutes::FreeRoutes(const RoadNetwork& network, const ClosureState& closures, uint32_t destination)
    : times_ms_(network.get_node_count(), kNoRouteMs) {
  BackwardRoadSearch search(network, closures, destination);
  search.visit_arrivals([&](uint32_t node, const Arrival& arrival) {
    times_ms_[node] =
        clamp_route_ms(network.compute_travel_ms(network.streets[arrival.street], arrival.offset_mm));
    search.push_node(node, times_ms_[node]);
  });
  search.pop_nodes([&](uint32_t node, uint32_t time_ms) {
    if (time_ms != times_ms_[node]) return;
    nodes_.push_back(node);
    search.visit_incoming(node, [&](uint32_t from_node, uint32_t movement) {
      const uint32_t total_ms =
          clamp_route_ms(time_ms + compute_free_leg_ms(network, network.movements[movement]));
      if (total_ms >= times_ms_[from_node]) return;
      times_ms_[from_node] = total_ms;
      search.push_node(from_node, total_ms);
    });
  });
}

std::vector<RouteTimes> solve_delayed_routes(const RoadNetwork& network, const ClosureState& closures,
                                             uint32_t destination, const FreeRoutes& free_routes,
                                             const RoadDelays& delays) {
  std::vector<RouteTimes> routes(network.get_node_count());
  BackwardRoadSearch search(network, closures, destination);
  search.visit_arrivals([&](uint32_t node, const Arrival& arrival) {
    const uint64_t delay_ms = uint64_t{delays.street_delays_ms[arrival.street]} * arrival.offset_mm /
                              network.streets[arrival.street].length_mm;
    const uint32_t time_ms = clamp_route_ms(free_routes.get_time_ms(node) + delay_ms);
    routes[node] = {time_ms, 0, time_ms};
    search.push_node(node, time_ms);
  });
  // Calls `visit(node before, delayed time of the leg, detour of the leg)` for each movement into `node`.
  const auto visit_legs = [&](uint32_t node, auto&& visit) {
    search.visit_incoming(node, [&](uint32_t from_node, uint32_t movement) {
      const uint64_t leg_ms = compute_free_leg_ms(network, network.movements[movement]);
      visit(from_node, leg_ms + delays.movement_delays_ms[movement],
            clamp_route_ms(leg_ms + free_routes.get_time_ms(node)) - free_routes.get_time_ms(from_node));
    });
  };
  for (const uint32_t node : free_routes.get_nodes()) {
    visit_legs(node, [&](uint32_t from_node, uint64_t leg_ms, uint32_t detour_ms) {
      uint32_t& time_ms = routes[from_node].free_route_time_ms;
      if (detour_ms == 0)
        time_ms = std::min(time_ms, clamp_route_ms(routes[node].free_route_time_ms + leg_ms));
    });
  }
  search.pop_nodes([&](uint32_t node, uint32_t time_ms) {
    if (time_ms != routes[node].time_ms) return;
    visit_legs(node, [&](uint32_t from_node, uint64_t leg_ms, uint32_t detour_ms) {
      const uint32_t total_ms = clamp_route_ms(time_ms + leg_ms);
      if (total_ms >= routes[from_node].time_ms) return;
      routes[from_node].time_ms = total_ms;
      routes[from_node].detour_ms = clamp_route_ms(uint64_t{routes[node].detour_ms} + detour_ms);
      search.push_node(from_node, total_ms);
    });
  });
  return routes;
}

}  // namespace throng
