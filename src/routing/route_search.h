#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "routing/closed_doors.h"
#include "routing/route_graph.h"
#include "routing/route_target.h"
#include "world/world.h"

namespace throng {

class CostField;

/// Everything that the costs of routes depend on.
struct RouteQuery {
  const RouteGraph& graph;
  RouteTarget destination;
  const ClosureState& state;
  const ClosedDoors& closed_doors;
  /// The extra cost of each passage; empty for free walking.
  std::span<const uint32_t> tolls;
};

/// By anchor: the cost to a destination on entering the anchor's patch there. It is 0 only in the
/// destination, and kInfiniteCost without a route.
using EntryCosts = std::vector<uint32_t>;

/// The anchors of the open parts of the destination of `query`, which is not a passage.
std::vector<uint32_t> list_destination_anchors(const World& world, const RouteQuery& query);

/// Solves the whole graph for a destination that is not a passage.
EntryCosts solve_entry_costs(const World& world, const RouteQuery& query);

/// The same, but ends once the anchors `goals` have their costs. Only the costs up to the greatest of those
/// are exact; the others are greater than that.
EntryCosts solve_goal_costs(const World& world, const RouteQuery& query, std::span<const uint32_t> goals);

/// By anchor: RouteField::find_next_anchor of its twin, for the result of solve_entry_costs.
std::vector<uint32_t> list_next_anchors(const RouteQuery& query, const EntryCosts& entry_costs);

/// The route that leaves a patch through one port.
struct PortRoute {
  uint32_t cost = kInfiniteCost;
  /// The anchor at which it crosses its first passage, or kNoIndex, and its cost from there on.
  uint32_t crossing = kNoIndex;
  uint32_t onward_cost = 0;

  bool operator==(const PortRoute&) const = default;
};

/// The routes from the ports of `patch` to the passage that is the destination of `query`. They cross no
/// other barrier, except an inner cross-section at a high cost. It searches only as far as `patch` needs.
std::vector<PortRoute> find_routes_to_passage(const RouteQuery& query, uint32_t patch);

/// Reads the routes that solved entry costs describe.
class RouteField {
 public:
  /// The entry costs of the twins of one patch's anchors.
  struct PatchCosts {
    /// `offset` counts from the patch's first anchor.
    uint32_t get_cost_beyond(uint32_t offset) const {
      return costs[anchors != nullptr ? anchors[offset].twin : offset] & kInfiniteCost;
    }

    /// With the patch's `anchors`, the entry costs of the whole graph; otherwise by offset.
    const uint32_t* costs = nullptr;
    const Anchor* anchors = nullptr;
  };

  RouteField(const RouteQuery& query, std::span<const uint32_t> entry_costs)
      : query_(query), entry_costs_(entry_costs) {}
  RouteField(const RouteQuery& query, const CostField& field) : query_(query), field_(&field) {}

  const RouteGraph& get_graph() const { return query_.graph; }

  PatchCosts get_patch_costs(uint32_t patch) const;

  /// The entry cost of the twin of `anchor`.
  uint32_t get_cost_beyond(uint32_t anchor) const;

  /// The cost from beyond `anchor`, without its toll; kInfiniteCost if it is impassable.
  uint32_t get_onward_cost(uint32_t anchor) const;

  /// Whether the cheapest route from just beyond `anchor` turns round and crosses the gate again. The graph
  /// has no such leg, so get_onward_cost is then that of a dearer route.
  bool is_turning_back(uint32_t anchor) const;

  /// Whether leaving through `anchor` crosses a barrier or enters the destination.
  bool is_crossing(uint32_t anchor) const;

  /// The anchor through which the route from beyond `anchor` leaves the next patch, or kNoIndex.
  uint32_t find_next_anchor(uint32_t anchor) const;

  /// The first crossing of the route from beyond `anchor`, or kNoIndex.
  uint32_t find_next_crossing(uint32_t anchor) const;

  /// By port of `patch`.
  std::vector<PortRoute> list_port_routes(uint32_t patch) const;

 private:
  /// The cheapest of the anchors of a patch.
  struct BestExit {
    uint32_t cost = kInfiniteCost;
    uint32_t anchor = kNoIndex;
  };

  /// `legs[i * stride]` is the cost to anchor i of `patch`, which has `costs`.
  BestExit find_best_exit(const Patch& patch, PatchCosts costs, const uint32_t* legs, size_t stride) const;
  /// The route from beyond `port`, which is passable and no arrival.
  BestExit find_next_exit(const Port& port) const;

  RouteQuery query_;
  /// It reads `field_` unless that is null.
  std::span<const uint32_t> entry_costs_;
  const CostField* field_ = nullptr;
};

}  // namespace throng
