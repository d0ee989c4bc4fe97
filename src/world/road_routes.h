#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "world/road_network.h"

// The route searches of vehicles (docs/vehicle-routes.md). Each is a pure function of the network, one
// destination, the closures and the delays. Its edges are movements, so turn restrictions hold.

namespace throng {

inline constexpr uint32_t kNoRouteMs = UINT32_MAX;
/// The time of a route saturates here.
inline constexpr uint32_t kMaxRouteMs = (1U << 30) - 1;

/// The time that queues add.
struct RoadDelays {
  /// By street: for its whole length, as the mean of its lanes.
  std::vector<uint32_t> street_delays_ms;
  /// By movement: for the whole street before it, in the fastest lane that is meant for the movement.
  std::vector<uint32_t> movement_delays_ms;

  bool is_empty() const { return street_delays_ms.empty(); }
  uint32_t get_street_ms(uint32_t street) const { return is_empty() ? 0 : street_delays_ms[street]; }
  uint32_t get_movement_ms(uint32_t movement) const { return is_empty() ? 0 : movement_delays_ms[movement]; }
};

/// The first open arrival of `destination` that a front at `front_mm` on `street` reaches before a closed
/// stop line, ignoring those before `min_offset_mm`; or null.
const Arrival* find_open_arrival(const RoadNetwork& network, const ClosureState& closures,
                                 uint32_t destination, uint32_t street, int32_t min_offset_mm,
                                 int32_t front_mm);

/// The fastest routes to one destination without queues.
class FreeRoutes {
 public:
  FreeRoutes(const RoadNetwork& network, const ClosureState& closures, uint32_t destination);

  /// From the start of the street of `node`; kNoRouteMs without a route.
  uint32_t get_time_ms(uint32_t node) const { return times_ms_[node]; }

  /// The route nodes with a route, ascending by time.
  std::span<const uint32_t> get_nodes() const { return nodes_; }

 private:
  std::vector<uint32_t> times_ms_;
  std::vector<uint32_t> nodes_;
};

/// The expected times from the start of a street with a route.
struct RouteTimes {
  /// Of the fastest route with the delays.
  uint32_t time_ms = kNoRouteMs;
  /// How much longer that route takes without the delays than the free route does.
  uint32_t detour_ms = 0;
  /// Of the free route with the delays.
  uint32_t free_route_time_ms = kNoRouteMs;
};

/// By route node. `free_routes` are those of the same closures and destination.
std::vector<RouteTimes> solve_delayed_routes(const RoadNetwork& network, const ClosureState& closures,
                                             uint32_t destination, const FreeRoutes& free_routes,
                                             const RoadDelays& delays);

constexpr uint32_t clamp_route_ms(uint64_t time_ms) {
  return static_cast<uint32_t>(std::min<uint64_t>(time_ms, kMaxRouteMs));
}

}  // namespace throng
