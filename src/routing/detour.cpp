#include "routing/detour.h"

#include <algorithm>

#include "world/random.h"

namespace throng {
namespace {

/// Nearer than this, a pedestrian keeps its turn; farther, it does not attribute the queue to the bottleneck.
constexpr float kMinQueueDepthMm = 2000;
constexpr float kMaxQueueDepthMm = 40000;
/// The extra distance that the most tolerant pedestrian accepts, per unit of the queue's depth.
constexpr float kMaxExtraPerDepth = 1.4F;
constexpr Angle kMaxEnclosedTurn = kQuarterTurn / 2;
/// Nearer to a wall, a pedestrian has few neighbours even in the middle of a queue.
constexpr float kMinEdgeClearanceMm = 2000;
constexpr Angle kMinVariantTurn = kQuarterTurn / 3;
/// How many nodes of a route are examined for bottlenecks.
constexpr int kMaxNodeCount = 10;

/// The first bottleneck on the route from `cursor` on for which `is_match(Port)` holds, or kNoIndex.
template <typename Predicate>
uint32_t find_bottleneck(const RouteGraph& graph, RouteCursor cursor, Predicate&& is_match) {
  for (int node_count = 0; node_count < kMaxNodeCount; ++node_count) {
    const uint32_t port = cursor.get_port();
    if (port != kNoIndex && graph.ports[port].bottleneck != kNoIndex && is_match(graph.ports[port])) {
      return graph.ports[port].bottleneck;
    }
    if (!cursor.pass_node()) break;
  }
  return kNoIndex;
}

/// The offset from `walker` to the nearest port of `bottleneck`.
FloatVector find_offset(const RouteGraph& graph, const Walker& walker, uint32_t bottleneck) {
  FloatVector nearest = {kMaxCoordinateMm, kMaxCoordinateMm};
  for (const Port& port : graph.get_ports(graph.bottlenecks[bottleneck])) {
    const FloatVector offset = compute_offset(walker.position, port.position);
    if (compute_dot(offset, offset) < compute_dot(nearest, nearest)) nearest = offset;
  }
  return nearest;
}

}  // namespace

uint32_t find_congruent_bottleneck(const RouteGraph& graph, const Walker& walker, uint32_t remainder,
                                   uint32_t modulus) {
  const auto measure_distance = [&](uint32_t bottleneck) {
    return compute_length(find_offset(graph, walker, bottleneck));
  };
  uint32_t nearest = remainder;
  for (uint32_t other = remainder + modulus; other < graph.bottlenecks.size(); other += modulus) {
    if (measure_distance(other) < measure_distance(nearest)) nearest = other;
  }
  return nearest;
}

bool leads_out_of_queue(RouteView& view, const RouteTarget& destination, const Walker& walker) {
  if (measure_wall_distance(view.get_mesh(), walker.cell, walker.position, kMinEdgeClearanceMm) <
      kMinEdgeClearanceMm)
    return false;
  const std::optional<Steering> steering = compute_steering(view, destination, walker);
  return steering && std::abs(wrap_angle(steering->direction - walker.heading)) >= kMinVariantTurn;
}

uint32_t compute_onward_cost(RouteView& view, const RouteTarget& destination, uint32_t bottleneck) {
  const RouteGraph& graph = view.get_graph();
  uint32_t best_cost = kInfiniteCost;
  for (const Port& port : graph.get_ports(graph.bottlenecks[bottleneck])) {
    const PatchRoutes& routes = view.get_routes(destination, port.patch);
    if (!routes.has_route()) return kInfiniteCost;
    const PatchRoutes::Node& node =
        routes.get_node(&port - &graph.ports[graph.patches[port.patch].first_port]);
    if (!node.is_shortest_exit) return kInfiniteCost;
    best_cost = std::min(best_cost, routes.get_base_cost() + static_cast<uint32_t>(node.cost));
    if (node.is_arrival) continue;
    const RouteCursor cursor(view, destination, port);
    const auto is_way_back = [&](const Port& other) {
      return graph.patches[graph.ports[other.twin].patch].room == graph.patches[port.patch].room;
    };
    if (!cursor.is_valid() || find_bottleneck(graph, cursor, is_way_back) != kNoIndex) {
      return kInfiniteCost;
    }
  }
  return best_cost;
}

uint32_t choose_detour(RouteView& view, const RouteTarget& destination, const Walker& walker, uint32_t detour,
                       DetourAttitude attitude, uint64_t random_bits) {
  const RouteGraph& graph = view.get_graph();
  const RouteCursor cursor(view, destination, walker);
  if (!cursor.is_valid()) return detour;
  const uint32_t nearest = find_bottleneck(graph, cursor, [](const Port&) { return true; });
  const uint32_t current = detour == kNoIndex ? nearest : detour;
  if (current == kNoIndex || graph.bottlenecks[current].alternative_count == 0) return detour;
  const float depth_mm = compute_length(find_offset(graph, walker, current));
  if (depth_mm < kMinQueueDepthMm || depth_mm > kMaxQueueDepthMm) return detour;

  const Bottleneck& record = graph.bottlenecks[current];
  const float max_extra_mm = kMaxExtraPerDepth * attitude.tolerance * attitude.tolerance * depth_mm;
  const uint32_t first = reduce_random_bits(random_bits, record.alternative_count);
  for (uint32_t index = 0; index < record.alternative_count; ++index) {
    const uint32_t other = record.alternatives[(first + index) % record.alternative_count];
    const FloatVector offset = find_offset(graph, walker, other);
    const float distance_mm = compute_length(offset);
    if (distance_mm > depth_mm + max_extra_mm) continue;
    if (attitude.is_enclosed &&
        std::abs(wrap_angle(compute_angle(offset) - walker.heading)) > kMaxEnclosedTurn)
      continue;
    if (other == nearest) return kNoIndex;
    const uint32_t onward_cost = compute_onward_cost(view, destination, other);
    if (onward_cost == kInfiniteCost) continue;
    const auto spare_mm = static_cast<float>(int64_t{cursor.get_start_cost()} - onward_cost) + max_extra_mm;
    if (distance_mm > spare_mm) continue;
    const uint32_t cost = compute_route_cost(view, make_detour_destination(destination, other), walker);
    if (static_cast<float>(cost) <= spare_mm) return other;
  }
  return detour;
}

}  // namespace throng
