#include "model/vehicle/routes/route_times.h"

// A path cost holds both times of a path: without and with the delays. The one in its high bits orders the
// paths, and the other breaks ties. So a search yields both, and no result depends on its order of
// evaluation.

namespace throng {
namespace {

constexpr size_t kFreeOrder = 0;
constexpr size_t kDelayedOrder = 1;
/// These hold 6 and 99 days.
constexpr int kFreeBitCount = 29;
constexpr int kDelayedBitCount = 33;
/// A bucket of the search spans 2 s.
constexpr int kBucketBitCount = 11;
static_assert(kNoPathCost >> (kFreeBitCount + kDelayedBitCount) == 0);

PathCost make_path_cost(size_t order, uint64_t free_ms, uint64_t delay_ms) {
  // No single street leaves a route out of range.
  const auto free_part = static_cast<PathCost>(std::min<uint64_t>(free_ms, 1U << (kFreeBitCount - 3)));
  const PathCost delayed_part = free_part + clamp_route_ms(delay_ms);
  return order == kFreeOrder ? free_part << kDelayedBitCount | delayed_part
                             : delayed_part << kFreeBitCount | free_part;
}

/// `delayed_cost` is kNoPathCost if there are no delays, or if they are out of range.
RouteTimes decode_route_times(PathCost free_cost, PathCost delayed_cost) {
  if (free_cost == kNoPathCost) return {};
  const auto free_ms = static_cast<uint32_t>(free_cost >> kDelayedBitCount);
  const uint32_t free_route_ms =
      std::max(clamp_route_ms(free_cost % (PathCost{1} << kDelayedBitCount)), free_ms);
  if (delayed_cost == kNoPathCost) return {free_ms, free_route_ms, 0, free_route_ms};
  const auto undelayed_ms = static_cast<uint32_t>(delayed_cost % (PathCost{1} << kFreeBitCount));
  return {free_ms, clamp_route_ms(delayed_cost >> kFreeBitCount), std::max(undelayed_ms, free_ms) - free_ms,
          free_route_ms};
}

}  // namespace

RouteSearchGraph::RouteSearchGraph(const RoadNetwork& road_network) : network(road_network), graph(network) {
  if (!network.front_parents.empty()) hierarchy.emplace(graph, network.front_parents, network.node_fronts);
}

RouteTimes DestinationRoutes::evaluate_times(uint32_t node) const {
  const auto get_cost = [&](const std::optional<PathCostField>& field) {
    return field ? field->get_cost(node) : kNoPathCost;
  };
  return decode_route_times(get_cost(fields_[kFreeOrder]), get_cost(fields_[kDelayedOrder]));
}

RouteSolutions::RouteSolutions(const RouteSearchGraph& graph, const ClosureState& closures,
                               const RoadDelays& delays, ThreadPool& pool)
    : graph_(graph),
      closures_(closures),
      delays_(delays),
      edge_costs_(compute_edge_costs()),
      destinations_(graph.network.destinations.size()) {
  if (graph.hierarchy) {
    pool.run_loop(count_orders(), [&](size_t order, size_t) {
      metrics_[order].emplace(*graph.hierarchy, edge_costs_[order]);
    });
    edge_costs_ = {};
    return;
  }
  // Without closures, no vehicle uses a destination that is only a fallback.
  std::vector<uint8_t> is_used(destinations_.size(), closures != ClosureState() ? 1 : 0);
  for (const VehicleFlow& flow : graph.network.flows) is_used[flow.destination] = 1;
  pool.run_loop(destinations_.size(), [&](size_t destination, size_t) {
    if (is_used[destination] != 0) ensure_routes(destination);
  });
}

std::array<std::vector<PathCost>, 2> RouteSolutions::compute_edge_costs() const {
  const RoadNetwork& network = graph_.network;
  const std::span<const RouteEdge> edges = graph_.graph.get_edges();
  const bool has_closures = closures_ != ClosureState();
  std::array<std::vector<PathCost>, 2> costs;
  for (size_t order = 0; order < count_orders(); ++order) costs[order].assign(edges.size(), kNoPathCost);
  for (size_t index = 0; index < edges.size(); ++index) {
    const RouteEdge& edge = edges[index];
    const Movement& movement = network.movements[edge.movement];
    const Street& street = network.streets[movement.from_street];
    if ((has_closures || movement.is_bypass()) &&
        (!network.is_on_routes(edge.from_node, edge.movement, closures_) ||
         network.find_closed_stop_line(street, 0, closures_) != nullptr))
      continue;
    for (size_t order = 0; order < count_orders(); ++order) {
      costs[order][index] = make_path_cost(order, uint64_t{street.cost_ms} + movement.cost_ms,
                                           delays_.get_movement_ms(edge.movement));
    }
  }
  return costs;
}

std::vector<PathEnd> RouteSolutions::list_path_ends(uint32_t destination, size_t order) const {
  const RoadNetwork& network = graph_.network;
  std::vector<PathEnd> ends;
  for (const Arrival& arrival : network.get_arrivals(destination)) {
    if (find_open_arrival(network, closures_, destination, arrival.street, 0, 0) != &arrival) continue;
    const Street& street = network.streets[arrival.street];
    const PathCost cost = make_path_cost(
        order, network.compute_travel_ms(street, arrival.offset_mm),
        uint64_t{delays_.get_street_ms(arrival.street)} * arrival.offset_mm / street.length_mm);
    visit_street_nodes(network, arrival.street, [&](uint32_t node) { ends.push_back({node, cost}); });
  }
  return ends;
}

std::unique_ptr<DestinationRoutes> RouteSolutions::solve_routes(uint32_t destination) const {
  auto routes = std::make_unique<DestinationRoutes>();
  std::array<std::vector<PathCost>, 2> costs;
  for (size_t order = 0; order < count_orders(); ++order) {
    const std::vector<PathEnd> ends = list_path_ends(destination, order);
    if (const std::optional<CostMetric>& metric = metrics_[order]) {
      routes->fields_[order].emplace(*metric, ends);
    } else {
      const int low_bit_count = order == kFreeOrder ? kDelayedBitCount : kFreeBitCount;
      costs[order] =
          search_path_costs(graph_.graph, edge_costs_[order], ends, low_bit_count + kBucketBitCount);
    }
  }
  routes->times_.resize(costs[kFreeOrder].size());
  for (size_t node = 0; node < routes->times_.size(); ++node)
    routes->times_[node] = decode_route_times(costs[kFreeOrder][node],
                                              delays_.is_empty() ? kNoPathCost : costs[kDelayedOrder][node]);
  return routes;
}

}  // namespace throng
