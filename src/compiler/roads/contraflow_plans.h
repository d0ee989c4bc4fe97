#pragma once

#include <vector>

#include "scenario/scenario.h"
#include "world/run_definition.h"

// Which road networks the `contraflow` events of a scenario and its variants need (docs/variants.md).

namespace throng {

/// A road all of whose lanes run in one direction.
struct RoadReversal {
  uint32_t road = 0;
  bool is_against_line = false;

  auto operator<=>(const RoadReversal&) const = default;
};

struct NetworkPlan {
  /// The network that it follows in a run; kNoIndex for network 0, the roads as drawn.
  uint32_t parent = kNoIndex;
  /// With those of its ancestors; ascending.
  std::vector<RoadReversal> reversals;
  /// Of an event that needs it, for messages.
  ObjectName name;
};

struct ContraflowPlans {
  /// A parent precedes its children.
  std::vector<NetworkPlan> networks;
  std::vector<ContraflowChange> baseline_changes;
  /// By variant.
  std::vector<std::vector<ContraflowChange>> variant_changes;
};

/// Throws InputError for more than kMaxScenarioNetworkCount networks besides the first.
ContraflowPlans plan_contraflows(const Scenario& scenario);

/// `scenario` with the roads, turn restrictions and signals of `plan`.
Scenario apply_reversals(const Scenario& scenario, const NetworkPlan& plan);

}  // namespace throng
