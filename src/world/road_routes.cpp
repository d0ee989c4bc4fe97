#include "world/road_routes.h"

namespace throng {

RoadRouteGraph::RoadRouteGraph(const RoadNetwork& network) : first_edges_({0}) {
  edges_.reserve(network.movements.size() + network.restricted_successors.size());
  for (uint32_t node = 0; node < network.get_node_count(); ++node) {
    for (const uint32_t movement :
         network.get_incoming_movements(network.streets[network.get_node_street(node)])) {
      visit_street_nodes(network, network.movements[movement].from_street, [&](uint32_t from_node) {
        if (network.get_successor(from_node, movement) == node) edges_.push_back({from_node, node, movement});
      });
    }
    first_edges_.push_back(edges_.size());
  }
}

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

}  // namespace throng
