#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "world/road_network.h"

namespace throng {

/// For each link whose first vehicles cannot move until a closure ends: the greatest offset that a vehicle
/// behind them can reach. It is negative for a full link.
using BlockedLinks = std::map<uint32_t, int32_t>;

struct RoadClosures {
  /// Ascending indices of what is closed. `roads` are values of RoadNetwork::entered_roads.
  std::span<const uint32_t> roads;
  std::span<const uint32_t> exits;
  /// Unless null, the turns from these links and the arrivals beyond their offsets count as closed.
  const BlockedLinks* blocked_links = nullptr;

  bool is_blocked(uint32_t link, int32_t offset_mm) const {
    if (blocked_links == nullptr) return false;
    const auto entry = blocked_links->find(link);
    return entry != blocked_links->end() && offset_mm > entry->second;
  }

  bool is_exit_open(uint32_t exit) const { return !std::ranges::binary_search(exits, exit); }
};

bool is_turn_open(const RoadNetwork& network, uint32_t turn, const RoadClosures& closures);

/// The first open arrival of `destination` on `link` at or after `from_offset_mm`, or null.
const Arrival* find_link_arrival(const RoadNetwork& network, uint32_t destination, uint32_t link,
                                 int32_t from_offset_mm, const RoadClosures& closures);

/// The expected time from the end of every link to one destination.
class RouteCosts {
 public:
  /// `turn_delays_ms` is empty, or has the time that queues add to each turn and the link after it. What the
  /// arguments refer to must outlive this object.
  RouteCosts(const RoadNetwork& network, uint32_t destination, const RoadClosures& closures,
             std::span<const uint32_t> turn_delays_ms);

  /// The turns into the street that a driver takes to be the fastest. Drivers misjudge the times of the
  /// streets by up to a share of the delay ahead, so they do not all switch at once; `driver_bits` are
  /// uniformly random and select one driver.
  RouteChoice choose_turns(uint32_t link, uint64_t driver_bits) const;

  /// The turns from the link of `choice` into other streets, whose routes take at most `max_extra_ms`
  /// longer and do not soon return to the street of `choice`. The fastest is first.
  std::vector<uint32_t> list_alternatives(const RouteChoice& choice, uint64_t max_extra_ms) const;

  bool has_route(uint32_t turn) const { return compute_time_ms(turn) != kNoRouteMs; }

  /// Whether the destination can be reached from the offset on `link`.
  bool has_route_from(uint32_t link, int32_t offset_mm) const {
    return costs_[link].time_ms != kNoRouteMs ||
           find_link_arrival(network_, destination_, link, offset_mm, closures_) != nullptr;
  }

  /// The choices on `start_links` and on every link that they lead to, sorted by link. There are no delays.
  std::vector<RouteChoice> list_choices(std::span<const uint32_t> start_links) const;

 private:
  static constexpr uint32_t kNoRouteMs = UINT32_MAX;

  struct Cost {
    uint32_t time_ms = kNoRouteMs;
    /// The part of `time_ms` that is spent in queues.
    uint32_t delay_ms = 0;

    /// Saturates below kNoRouteMs.
    Cost add_leg(uint32_t free_ms, uint32_t leg_delay_ms) const;
  };

  uint32_t get_delay_ms(uint32_t turn) const { return turn_delays_ms_.empty() ? 0 : turn_delays_ms_[turn]; }

  /// Through `turn`, if the destination is at its end or on the link after it.
  std::optional<Cost> compute_arrival_cost(uint32_t turn) const;
  uint32_t compute_time_ms(uint32_t turn) const;

  const RoadNetwork& network_;
  uint32_t destination_;
  RoadClosures closures_;
  std::span<const uint32_t> turn_delays_ms_;
  /// By link.
  std::vector<Cost> costs_;
};

/// For each link, an identifier of its strongly connected component; kNoIndex for a link on no cycle.
std::vector<uint32_t> find_link_components(const RoadNetwork& network, const RoadClosures& closures);

}  // namespace throng
