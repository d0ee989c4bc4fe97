#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "routing/closed_doors.h"
#include "routing/route_target.h"

namespace throng {

/// The closure states of a run, and the part of each that some routes depend on. Routes are cached by that
/// part, so a full shelter or a closed road leaves almost all of them valid. Each `state` is a result of
/// intern_state, and all results live as long as this object. Thread-safe.
class RouteStates {
 public:
  /// `world` and `graph` outlive this object.
  RouteStates(const World& world, const RouteGraph& graph);

  /// The one copy of `state`.
  const ClosureState& intern_state(const ClosureState& state);

  const ClosedDoors& get_closed_doors(const ClosureState& state);

  /// The closures of `state` that the costs to an exit set or a zone depend on.
  const ClosureState& reduce_state(const ClosureState& state, const RouteTarget& destination);

  /// The closures of `state` that the routes from `patch` to `passage` depend on.
  const ClosureState& reduce_passage_state(const ClosureState& state, uint32_t passage, uint32_t patch);

 private:
  struct Parts {
    /// The closed doors, and the closed exits on whose borders they act.
    const ClosureState* door_state = nullptr;
    /// Those and the closed connectors.
    const ClosureState* graph_state = nullptr;
    const ClosedDoors* closed_doors = nullptr;
  };

  const Parts& get_parts(const ClosureState& state);

  const World& world_;
  const RouteGraph& graph_;
  /// Guards `states_`.
  std::mutex state_mutex_;
  std::deque<ClosureState> states_;
  const ClosureState& open_state_;
  /// Guards the members below.
  std::mutex parts_mutex_;
  std::map<const ClosureState*, Parts> parts_;
  /// By door state.
  std::map<const ClosureState*, ClosedDoors> closed_doors_;
  ClosedDoors::PatchStore closed_patches_;
};

}  // namespace throng
