#include "routing/route_states.h"

#include <algorithm>

namespace throng {

RouteStates::RouteStates(const World& world, const RouteGraph& graph)
    : world_(world), graph_(graph), open_state_(states_.emplace_back()) {}

const ClosureState& RouteStates::intern_state(const ClosureState& state) {
  if (state == open_state_) return open_state_;
  const std::scoped_lock lock(state_mutex_);
  const auto found = std::find(states_.rbegin(), states_.rend(), state);
  return found == states_.rend() ? states_.emplace_back(state) : *found;
}

const RouteStates::Parts& RouteStates::get_parts(const ClosureState& state) {
  const std::scoped_lock lock(parts_mutex_);
  if (const auto found = parts_.find(&state); found != parts_.end()) return found->second;
  const ClosableLayout& closables = world_.get_closables();
  ClosureState reduced;
  const auto copy_closures = [&](uint32_t first_closable, uint32_t count) {
    for (const uint32_t closable : state.list_closed()) {
      if (closable >= first_closable && closable - first_closable < count) reduced.set_closed(closable, true);
    }
  };
  copy_closures(closables.get_door_closable(0), closables.door_count);
  for (const DoorSegment& segment : Doors(world_.get_file()).segments) {
    if (!state.is_closed(segment.closable) || segment.scope != DoorSegment::Scope::kLeaving) continue;
    for (const uint32_t area : world_.get_mesh().get_areas(segment.exit_cell)) {
      if (area < closables.exit_count) copy_closures(closables.get_exit_closable(area), 1);
    }
  }
  const ClosureState& door_state = intern_state(reduced);
  copy_closures(closables.get_connector_closable(0), closables.connector_count);
  const ClosedDoors& closed_doors =
      closed_doors_.try_emplace(&door_state, world_, graph_, door_state, closed_patches_).first->second;
  return parts_[&state] = {&door_state, &intern_state(reduced), &closed_doors};
}

const ClosedDoors& RouteStates::get_closed_doors(const ClosureState& state) {
  return *get_parts(state).closed_doors;
}

const ClosureState& RouteStates::reduce_state(const ClosureState& state, const RouteTarget& destination) {
  if (&state == &open_state_) return open_state_;
  const ClosureState& graph_state = *get_parts(state).graph_state;
  if (destination.kind == RouteTarget::Kind::kZone || &graph_state == &state) return graph_state;
  ClosureState reduced = graph_state;
  for (const uint32_t exit : world_.get_population().get_exits(destination.index)) {
    const uint32_t closable = world_.get_closables().get_exit_closable(exit);
    if (state.is_closed(closable)) reduced.set_closed(closable, true);
  }
  return reduced == graph_state ? graph_state : intern_state(reduced);
}

const ClosureState& RouteStates::reduce_passage_state(const ClosureState& state, uint32_t passage,
                                                      uint32_t patch) {
  if (&state == &open_state_) return open_state_;
  // The routes stay in the passage's room, whose only connectors are at barriers.
  const Parts& parts = get_parts(state);
  const Passage& record = graph_.passages[passage];
  const bool is_affected =
      std::ranges::any_of(std::array{record.source_room, record.target_room, graph_.patches[patch].room},
                          [&](uint32_t room) { return parts.closed_doors->has_room(room); }) ||
      std::ranges::any_of(graph_.get_passage_anchors(passage), [&](uint32_t anchor) {
        return state.is_closed(graph_.anchors[anchor].connector_closable);
      });
  return is_affected ? *parts.graph_state : open_state_;
}

}  // namespace throng
