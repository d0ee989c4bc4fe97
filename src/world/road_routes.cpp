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

  /// The first open one of each street, ascending by street.
  std::span<const Arrival* const> get_arrivals() const { return arrivals_; }

  /// Whether a route passes the whole street before `movement`, and then takes it.
  bool is_passable(const Movement& movement) const {
    return network_.is_open(movement.closables, closures_) &&
           network_.find_closed_stop_line(network_.streets[movement.from_street], 0, closures_) == nullptr &&
           !std::ranges::binary_search(arrivals_, movement.from_street, {}, &Arrival::street);
  }

  void push_street(uint32_t street, uint32_t time_ms) { queue_.push(uint64_t{time_ms} << 32 | street); }

  /// Calls `visit(street, time_ms)` for each pushed entry, in ascending order; it may push more.
  void pop_streets(auto&& visit) {
    while (!queue_.empty()) {
      const uint64_t entry = queue_.top();
      queue_.pop();
      visit(static_cast<uint32_t>(entry), static_cast<uint32_t>(entry >> 32));
    }
  }

 private:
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
    : times_ms_(network.streets.size(), kNoRouteMs) {
  BackwardRoadSearch search(network, closures, destination);
  for (const Arrival* arrival : search.get_arrivals()) {
    times_ms_[arrival->street] =
        clamp_route_ms(network.compute_travel_ms(network.streets[arrival->street], arrival->offset_mm));
    search.push_street(arrival->street, times_ms_[arrival->street]);
  }
  search.pop_streets([&](uint32_t street, uint32_t time_ms) {
    if (time_ms != times_ms_[street]) return;
    streets_.push_back(street);
    for (const uint32_t index : network.get_incoming_movements(network.streets[street])) {
      const Movement& movement = network.movements[index];
      const uint32_t total_ms = clamp_route_ms(time_ms + compute_free_leg_ms(network, movement));
      if (total_ms >= times_ms_[movement.from_street] || !search.is_passable(movement)) continue;
      times_ms_[movement.from_street] = total_ms;
      search.push_street(movement.from_street, total_ms);
    }
  });
}

std::vector<RouteTimes> solve_delayed_routes(const RoadNetwork& network, const ClosureState& closures,
                                             uint32_t destination, const FreeRoutes& free_routes,
                                             const RoadDelays& delays) {
  std::vector<RouteTimes> routes(network.streets.size());
  BackwardRoadSearch search(network, closures, destination);
  for (const Arrival* arrival : search.get_arrivals()) {
    const uint32_t street = arrival->street;
    const uint64_t delay_ms =
        uint64_t{delays.street_delays_ms[street]} * arrival->offset_mm / network.streets[street].length_mm;
    const uint32_t time_ms = clamp_route_ms(free_routes.get_time_ms(street) + delay_ms);
    routes[street] = {time_ms, 0, time_ms};
    search.push_street(street, time_ms);
  }
  // Calls `visit(street before, delayed time of the leg, detour of the leg)` for each movement into `street`.
  const auto visit_legs = [&](uint32_t street, auto&& visit) {
    for (const uint32_t index : network.get_incoming_movements(network.streets[street])) {
      const Movement& movement = network.movements[index];
      if (!search.is_passable(movement)) continue;
      const uint64_t leg_ms = compute_free_leg_ms(network, movement);
      visit(movement.from_street, leg_ms + delays.movement_delays_ms[index],
            clamp_route_ms(leg_ms + free_routes.get_time_ms(street)) -
                free_routes.get_time_ms(movement.from_street));
    }
  };
  for (const uint32_t street : free_routes.get_streets()) {
    visit_legs(street, [&](uint32_t from_street, uint64_t leg_ms, uint32_t detour_ms) {
      uint32_t& time_ms = routes[from_street].free_route_time_ms;
      if (detour_ms == 0)
        time_ms = std::min(time_ms, clamp_route_ms(routes[street].free_route_time_ms + leg_ms));
    });
  }
  search.pop_streets([&](uint32_t street, uint32_t time_ms) {
    if (time_ms != routes[street].time_ms) return;
    visit_legs(street, [&](uint32_t from_street, uint64_t leg_ms, uint32_t detour_ms) {
      const uint32_t total_ms = clamp_route_ms(time_ms + leg_ms);
      if (total_ms >= routes[from_street].time_ms) return;
      routes[from_street].time_ms = total_ms;
      routes[from_street].detour_ms = clamp_route_ms(uint64_t{routes[street].detour_ms} + detour_ms);
      search.push_street(from_street, total_ms);
    });
  });
  return routes;
}

}  // namespace throng
