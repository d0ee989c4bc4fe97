#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/thread_pool.h"
#include "model/vehicle/routes/cost_hierarchy.h"

// The expected times to the destinations of vehicles (docs/vehicle-routes.md). They are a pure function of
// the network, the closures and the delays.

namespace throng {

inline constexpr uint32_t kNoRouteMs = UINT32_MAX;
/// The time of a route saturates here.
inline constexpr uint32_t kMaxRouteMs = (1U << 30) - 1;

constexpr uint32_t clamp_route_ms(uint64_t time_ms) {
  return static_cast<uint32_t>(std::min<uint64_t>(time_ms, kMaxRouteMs));
}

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

/// From the start of the street of a route node. The free route is the fastest without the delays.
struct RouteTimes {
  /// Of the free route without the delays.
  uint32_t free_time_ms = kNoRouteMs;
  /// Of the fastest route with the delays.
  uint32_t time_ms = kNoRouteMs;
  /// How much longer that route takes without the delays than the free route does.
  uint32_t detour_ms = 0;
  /// Of the free route with the delays.
  uint32_t free_route_time_ms = kNoRouteMs;

  bool has_route() const { return free_time_ms != kNoRouteMs; }
  bool operator==(const RouteTimes&) const = default;
};

/// What all searches of one network share.
struct RouteSearchGraph {
  /// The arrays of `road_network` must outlive it. Throws CorruptDataError.
  explicit RouteSearchGraph(const RoadNetwork& road_network);

  RoadNetwork network;
  RoadRouteGraph graph;
  /// Empty if the network has no dissection.
  std::optional<CostHierarchy> hierarchy;
};

/// The times to one destination. Thread-safe.
class DestinationRoutes {
 public:
  RouteTimes get_times(uint32_t node) const { return times_.empty() ? evaluate_times(node) : times_[node]; }

 private:
  friend class RouteSolutions;

  RouteTimes evaluate_times(uint32_t node) const;

  /// By route node; empty with a hierarchy.
  std::vector<RouteTimes> times_;
  /// With a hierarchy: of the free routes and, if there are delays, of the fastest ones.
  std::array<std::optional<PathCostField>, 2> fields_;
};

/// The times to all destinations under one closure state and one set of delays. Thread-safe.
class RouteSolutions {
 public:
  /// Does the work that grows with the network, on `pool`: it customizes the hierarchy or, without one,
  /// searches for each destination. The other arguments must outlive this object.
  RouteSolutions(const RouteSearchGraph& graph, const ClosureState& closures, const RoadDelays& delays,
                 ThreadPool& pool);

  const DestinationRoutes& ensure_routes(uint32_t destination) const {
    return *destinations_[destination].ensure_value([&] { return solve_routes(destination); });
  }

 private:
  /// Routes are ordered by their time without the delays and, if there are any, also with them.
  size_t count_orders() const { return delays_.is_empty() ? 1 : 2; }
  std::array<std::vector<PathCost>, 2> compute_edge_costs() const;
  std::vector<PathEnd> list_path_ends(uint32_t destination, size_t order) const;
  std::unique_ptr<DestinationRoutes> solve_routes(uint32_t destination) const;

  const RouteSearchGraph& graph_;
  const ClosureState& closures_;
  const RoadDelays& delays_;
  /// By order: the first without a hierarchy, and the second with one.
  std::array<std::vector<PathCost>, 2> edge_costs_;
  std::array<std::optional<CostMetric>, 2> metrics_;
  std::vector<LazyPointer<DestinationRoutes>> destinations_;
};

}  // namespace throng
