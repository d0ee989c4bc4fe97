#include "model/trains/platforms.h"

#include <algorithm>
#include <set>

#include "model/doors/door_queries.h"
#include "model/pedestrian/pedestrian.h"
#include "routing/passage_choice.h"
#include "world/mesh_walk.h"
#include "world/service.h"

namespace throng {
namespace {

/// A pedestrian and a waiting one that are this near decide the right of way between them.
constexpr int32_t kRightOfWayRangeMm = 1200;

std::span<const uint32_t> get_usable_exits(const Population& population, const Entity& pedestrian) {
  return population.get_exits(
      population.cohorts[pedestrian.cohort].get_exit_set(get_route_state(pedestrian).is_fallback != 0));
}

}  // namespace

Platforms::Platforms(const World& world)
    : trains_(view_trains(world.get_file())), graph_(read_route_graph(world.get_file())) {
  for (const Train& train : trains_) {
    // The doors, and the rooms in front of them.
    std::set<uint32_t> rooms;
    for (const uint32_t patch : graph_.get_area_patches(train.exit)) {
      rooms.insert(graph_.patches[patch].room);
      for (const Anchor& anchor : graph_.get_anchors(graph_.patches[patch]))
        rooms.insert(graph_.patches[graph_.anchors[anchor.twin].patch].room);
    }
    is_platform_.resize(graph_.room_offsets.size());
    for (const uint32_t room : rooms) is_platform_[room] = true;
    const auto is_door = [&](uint32_t passage) {
      const Anchor& anchor = graph_.anchors[graph_.get_passage_anchors(passage).front()];
      return is_in_area(world.get_mesh(), world.get_mesh().edges[anchor.edge].neighbor_cell, train.exit);
    };
    for (uint32_t index = 0; index < graph_.passages.size(); ++index) {
      const Passage& passage = graph_.passages[index];
      if (rooms.contains(passage.source_room) && rooms.contains(passage.target_room) &&
          (is_door(index) || graph_.is_barrier(index)))
        platform_passages_.emplace_back(index, train.exit);
    }
  }
  std::ranges::sort(platform_passages_);
}

void Platforms::add_boarding(const StepCall& call, uint32_t exit) const {
  if (is_train(exit))
    call.output.tally.add_count(TallyKind::kServiceBoardings, make_service_index(ServiceKind::kTrain, exit));
}

void Platforms::add_waiting_pedestrians(const StepCall& call) const {
  if (trains_.empty() || !is_service_sample_due(call.tick)) return;
  for (const Entity& entity : call.owned) {
    if (!is_on_platform(entity) || !is_slowed(entity)) continue;
    if (const uint32_t exit = find_awaited_exit(call, entity); exit != kNoIndex)
      call.output.tally.add_count(TallyKind::kServiceWaiting, make_service_index(ServiceKind::kTrain, exit));
  }
}

void Platforms::update_right_of_way(const PedestrianCall& call) const {
  if (trains_.empty() || call.tick % kStallInterval != 0) return;
  const NeighborGrid& grid = call.buffers.context.grid;
  const auto is_crossing = [&](const Entity& pedestrian, uint32_t exit) {
    return exit != kNoIndex && is_under_way(pedestrian, call.tick) &&
           !std::ranges::binary_search(get_usable_exits(call.get_population(), pedestrian), exit);
  };
  for (uint32_t index = 0; index < call.owned.size(); ++index) {
    const Entity& pedestrian = call.owned[index];
    if (!is_on_platform(pedestrian)) continue;
    uint8_t& stall = call.output.next[index].stall;
    const uint32_t exit = find_awaited_exit(call, pedestrian);
    if (exit != kNoIndex ? stall == 0 : !is_under_way(pedestrian, call.tick)) continue;
    const Point2 position = get_plane_position(pedestrian);
    const bool has_opponent = grid.find_slot(
        call.rules.world->get_mesh().cells[pedestrian.location].surface,
        Box2{position, position}.get_grown(kRightOfWayRangeMm),
        [&](uint32_t slot, const Point2& other_position) {
          if (compute_squared_distance(position, other_position) >=
              int64_t{kRightOfWayRangeMm} * kRightOfWayRangeMm)
            return false;
          const Entity& other = grid.get_entity(slot);
          return (exit != kNoIndex ? is_crossing(other, exit)
                                   : is_on_platform(other) && is_slowed(other) &&
                                         is_crossing(pedestrian, find_awaited_exit(call, other))) &&
                 has_line_of_sight(*call.buffers.context.terrain, pedestrian, other_position, other.location);
        });
    if (has_opponent) stall = exit != kNoIndex ? 0 : std::max<uint8_t>(stall, kDominantStall);
  }
}

bool Platforms::is_on_platform(const Entity& entity) const {
  return get_entity_class(entity) == EntityClass::kPedestrian && entity.location < graph_.cell_slots.size() &&
         is_platform_[graph_.get_cell_patch(entity.location).room];
}

uint32_t Platforms::find_awaited_exit(const StepCall& call, const Entity& pedestrian) const {
  const RouteState state = get_route_state(pedestrian);
  if (state.has_zone != 0 || pedestrian.is_trapped() || !has_started(pedestrian, call.tick)) return kNoIndex;
  if (const uint32_t exit = call.table.router->find_reached_exit(call.tick, pedestrian); exit != kNoIndex)
    return is_train(exit) ? exit : kNoIndex;
  const std::span<const uint32_t> exits = get_usable_exits(call.get_population(), pedestrian);
  const uint32_t passage = find_passage(graph_, state, get_plane_position(pedestrian));
  for (const auto& [key, exit] :
       std::ranges::equal_range(platform_passages_, passage, {}, &std::pair<uint32_t, uint32_t>::first)) {
    if (std::ranges::binary_search(exits, exit) &&
        !call.rules.closures.get_state(call.tick).is_closed(
            call.rules.world->get_closables().get_exit_closable(exit)))
      return exit;
  }
  return kNoIndex;
}

}  // namespace throng
