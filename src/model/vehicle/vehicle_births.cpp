#include "model/vehicle/vehicle_births.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "model/vehicle/door_traffic.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_driving.h"

namespace throng {
namespace {

/// What each vehicle that is due adds to the wait of the last one.
constexpr uint64_t kBirthWaitMs = kDelayWeight * 2000;
constexpr uint64_t kMinDivertingWaitMs = kDelayWeight * 10'000;

/// Whether `follower`, `distance_mm` behind a birth at `step_mm`, need not brake harder than normal.
bool is_safe_behind(const Vehicle& follower, int32_t distance_mm, int32_t step_mm) {
  return distance_mm - kVehicleSpacingMm >= follower.step_mm + kAccelerationMm &&
         compute_following_step_mm(distance_mm, {.step_mm = step_mm}) >= follower.step_mm - kDecelerationMm;
}

/// A birth on a link must not take the room of an admitted vehicle, nor the last free slot around it.
bool has_room_on_link(const Traffic& traffic, const Vehicle& birth, const Vehicle* position,
                      int32_t step_mm) {
  const Link& link = traffic.get_network().links[birth.link];
  const Vehicle* follower = traffic.get_follower(position, birth.link, birth.offset_mm);
  if (has_door_conflict(traffic, birth)) return false;
  // Behind a closed door, the link has no room before the end of the U-turn.
  const int32_t begin_mm = std::clamp(std::min(birth.offset_mm, link.lane.length_mm - kVehicleSpacingMm), 0,
                                      traffic.get_network().find_entry_offset_mm(birth.link));
  const bool is_near_begin = birth.offset_mm - begin_mm < link.window_mm;
  int32_t behind_mm = birth.offset_mm - begin_mm + kVehicleSpacingMm;
  if (follower != nullptr) {
    const int32_t distance_mm = birth.offset_mm - follower->offset_mm;
    if (follower->is_admitted() || !is_safe_behind(*follower, distance_mm, step_mm)) return false;
    if (!is_near_begin) behind_mm = distance_mm;
  }
  if (is_near_begin)
    behind_mm -=
        static_cast<int32_t>(position - traffic.find_position(birth.link, begin_mm)) * kVehicleSpacingMm;
  if (birth.offset_mm < link.window_mm) {
    for (const Traffic::Member& member : traffic.find_members(link.start_junction)) {
      if (member.to_link != birth.link || !member.vehicle->is_admitted()) continue;
      const int32_t remaining_mm =
          traffic.get_network().turns[member.vehicle->turn].lane.length_mm - member.turn_offset_mm;
      if (!is_safe_behind(*member.vehicle, remaining_mm + birth.offset_mm, step_mm)) return false;
      behind_mm -= kVehicleSpacingMm;
    }
  }
  const Vehicle* leader = traffic.get_leader(position, birth.link, birth.offset_mm);
  const int32_t ahead_mm =
      (leader != nullptr ? leader->offset_mm : link.lane.length_mm + kVehicleSpacingMm) - birth.offset_mm;
  return behind_mm >= kVehicleSpacingMm && ahead_mm + behind_mm >= 3 * kVehicleSpacingMm;
}

/// Births into a queue would fill a cycle of routes until it hardly moves. A queue of trapped vehicles never
/// ends, and does not count.
bool is_cycle_congested(const Traffic& traffic, const Turn& turn) {
  constexpr int32_t kQueueStepMm = 100;
  if (turn.enters_cycle == 0) return false;
  const Link& link = traffic.get_network().links[turn.to_link];
  const int32_t begin_mm = std::max(turn.entry_offset_mm - link.window_mm, 0);
  for (const Vehicle* vehicle = traffic.find_position(turn.to_link, begin_mm);
       traffic.get_leader(vehicle, turn.to_link, turn.entry_offset_mm) != nullptr; ++vehicle) {
    if (vehicle->step_mm < kQueueStepMm && vehicle->can_arrive()) return true;
  }
  return turn.entry_offset_mm < link.window_mm && std::ranges::any_of(
                                                      traffic.find_members(link.start_junction),
                                                      [](const Traffic::Member& member) {
                                                        return !member.vehicle->is_admitted() &&
                                                               member.vehicle->step_mm == 0 &&
                                                               member.vehicle->can_arrive();
                                                      });
}

EntityId get_next_id(const Traffic& traffic, const Entity& spawn_point) {
  return traffic.get_tables().population.cohorts[spawn_point.cohort].first_id + spawn_point.progress;
}

/// Births as soon as there is a gap would each be slower than the one before, and lower the lane's capacity.
bool is_fast_enough(const Vehicle& birth, const Vehicle* leader, int32_t free_step_mm) {
  constexpr int32_t kMaxRequiredStepMm = 1200;
  return leader == nullptr ||
         birth.step_mm >= std::min({leader->step_mm * 9 / 10, free_step_mm, kMaxRequiredStepMm});
}

/// The next vehicle of `spawn_point` on `turn`, at the highest safe speed up to `max_step_mm`, if there is
/// room.
std::optional<Vehicle> place_birth(const Traffic& traffic, const Entity& spawn_point, uint32_t turn,
                                   int32_t max_step_mm) {
  if (is_cycle_congested(traffic, traffic.get_network().turns[turn])) return std::nullopt;
  Vehicle birth = traffic.make_birth(turn);
  birth.id = get_next_id(traffic, spawn_point);
  birth.cohort = spawn_point.cohort;
  birth.flags =
      static_cast<uint8_t>(EntityKind::kVehicle) | Entity::kWideFlag | (spawn_point.flags & kNoRouteFlag);
  if (birth.turn != kNoIndex) {
    birth.stage = VehicleStage::kAdmitted;
    birth.timer = compute_rank(0, traffic.get_tick() | 1);
    birth.step_mm = std::min(max_step_mm, traffic.compute_max_step_mm(birth, nullptr));
    return birth.step_mm >= 0 && traffic.has_room(turn, 0) ? std::optional(birth) : std::nullopt;
  }
  choose_route(traffic, birth, birth.offset_mm);
  const Vehicle* position = traffic.find_position(birth.link, birth.offset_mm);
  const Vehicle* leader = traffic.get_leader(position, birth.link, birth.offset_mm);
  const int32_t free_step_mm = std::min(max_step_mm, traffic.compute_max_step_mm(birth, nullptr));
  birth.step_mm = std::min(free_step_mm, traffic.compute_max_step_mm(birth, leader));
  return birth.step_mm >= 0 && is_fast_enough(birth, leader, free_step_mm) &&
                 has_room_on_link(traffic, birth, position, birth.step_mm)
             ? std::optional(birth)
             : std::nullopt;
}

/// The turns of the route or, without one, the open turns to links from which one can open.
std::vector<uint32_t> list_birth_turns(const Traffic& traffic, uint16_t cohort, const RouteChoice& choice) {
  std::vector<uint32_t> turns;
  const Link& origin = traffic.get_network().links[choice.link];
  for (uint32_t turn = origin.first_turn; turn < origin.first_turn + origin.turn_count; ++turn) {
    if (choice.turn_mask != 0
            ? choice.contains(turn)
            : traffic.is_open(turn) && traffic.get_network().turns[turn].to_link != kNoIndex &&
                  traffic.is_on_open_route(cohort, turn)) {
      turns.push_back(turn);
    }
  }
  return turns;
}

/// Whether a vehicle that will stand or circle until a road opens is next to the start of `turn_index`.
bool is_blocked_by_trapped(const Traffic& traffic, uint32_t turn_index, bool has_route) {
  const Turn& turn = traffic.get_network().turns[turn_index];
  if (turn.to_link == kNoIndex) return false;
  if (traffic.is_link_full(turn.to_link)) return true;
  const bool is_in_cycle = traffic.get_component(turn.to_link) != kNoIndex;
  const auto is_trapped = [&](const Vehicle* vehicle) {
    return vehicle != nullptr &&
           (vehicle->step_mm == 0 || (is_in_cycle && vehicle->has_flag(kObstructingFlag))) &&
           vehicle->has_flag(has_route ? kImmobileFlag : Entity::kTrappedFlag);
  };
  const Vehicle* position = traffic.find_position(turn.to_link, turn.entry_offset_mm);
  const Vehicle* leader = traffic.get_leader(position, turn.to_link, turn.entry_offset_mm);
  if (leader == nullptr && is_trapped(find_part_leader(traffic, turn.to_link, turn.entry_offset_mm)))
    return true;
  const Vehicle* follower = traffic.get_follower(position, turn.to_link, turn.entry_offset_mm);
  return leader != nullptr ? is_trapped(leader) : is_trapped(follower);
}

/// The junction whose vehicles a birth depends on, or kNoIndex.
uint32_t get_birth_junction(const RoadNetwork& network, const Vehicle& birth) {
  if (birth.turn != kNoIndex) return network.turns[birth.turn].junction;
  const Link& link = network.links[birth.link];
  return birth.offset_mm < link.window_mm ? link.start_junction : kNoIndex;
}

/// Of the births that could take each other's room, a random one goes first.
bool has_birth_priority(const Traffic& traffic, const Vehicle& birth) {
  const RoadNetwork& network = traffic.get_network();
  const auto get_order = [&](const Vehicle& pending) {
    return std::pair(
        draw_random_bits(traffic.get_tables().seed, pending.id, kBirthOrderPurpose, traffic.get_tick()),
        pending.id);
  };
  const uint32_t junction = get_birth_junction(network, birth);
  return std::ranges::none_of(traffic.get_pending_births(), [&](const Vehicle& rival) {
    if (!rival.is_admitted()) return false;
    const bool is_near = (rival.link == birth.link && std::abs(rival.offset_mm - birth.offset_mm) <=
                                                          network.links[birth.link].window_mm) ||
                         (junction != kNoIndex && junction == get_birth_junction(network, rival));
    return is_near && get_order(rival) < get_order(birth);
  });
}

}  // namespace

uint32_t count_due_vehicles(const Traffic& traffic, const Entity& spawn_point) {
  const Cohort& cohort = traffic.get_tables().population.cohorts[spawn_point.cohort];
  const auto indices = std::views::iota(spawn_point.progress, cohort.count);
  const auto is_due = [&](uint32_t index) { return cohort.get_due_tick(index) <= traffic.get_tick(); };
  return std::ranges::partition_point(indices, is_due) - indices.begin();
}

void prepare_birth(const Traffic& traffic, Entity& entity) {
  const VehicleRules::Tables& tables = traffic.get_tables();
  if (traffic.get_tick() + 2 < tables.population.cohorts[entity.cohort].get_due_tick(entity.progress)) return;
  Vehicle unborn = {.link = tables.get_flow(entity.cohort).origin_link,
                    .id = get_next_id(traffic, entity),
                    .cohort = entity.cohort};
  unborn.set_flag(kUsesFallbackFlag, traffic.needs_fallback(unborn, 0));
  const RouteChoice choice = traffic.find_choice(unborn);
  const bool has_route = choice.turn_mask != 0;
  entity.flags = (entity.flags & ~(kNoRouteFlag | Entity::kTrappedFlag)) | (has_route ? 0 : kNoRouteFlag);
  const std::vector<uint32_t> turns = list_birth_turns(traffic, entity.cohort, choice);
  entity.stage = static_cast<uint8_t>(turns.empty() ? VehicleStage::kIdle : VehicleStage::kWaiting);
  const auto try_turn = [&](uint32_t turn) {
    if (!place_birth(traffic, entity, turn, kMaxVehicleStepMm)) return false;
    entity.location = turn;
    entity.stage = static_cast<uint8_t>(VehicleStage::kAdmitted);
    return true;
  };
  for (size_t index = 0; index < turns.size(); ++index) {
    entity.location = turns[(entity.progress + index) % turns.size()];
    if (try_turn(entity.location)) return;
  }
  // The last of the vehicles that are due gains by any street that is slower by less than its wait.
  const uint64_t wait_ms = has_route ? kBirthWaitMs * count_due_vehicles(traffic, entity) : 0;
  if (wait_ms >= kMinDivertingWaitMs &&
      std::ranges::any_of(traffic.find_costs(unborn).list_alternatives(choice, wait_ms), try_turn))
    return;
  const bool can_arrive = has_route && !traffic.are_all_routes_blocked(unborn);
  if (std::ranges::all_of(turns,
                          [&](uint32_t turn) { return is_blocked_by_trapped(traffic, turn, can_arrive); })) {
    entity.flags |= Entity::kTrappedFlag;
  }
}

std::optional<Entity> complete_birth(const Traffic& traffic, const Vehicle& pending,
                                     const PedestrianSighting& sighting, Entity& entity) {
  if (!pending.is_admitted() || traffic.has_closure_change()) return std::nullopt;
  if (sighting.is_body_occupied) {
    // Only every other step counts.
    entity.stall = compute_next_stall(pending, sighting, traffic.get_tick(), pending.step_mm, 0);
    return std::nullopt;
  }
  const std::optional<Vehicle> vehicle = place_birth(traffic, entity, entity.location, sighting.max_step_mm);
  if (!vehicle || !has_birth_priority(traffic, pending)) return std::nullopt;
  Entity birth;
  encode_vehicle(traffic, *vehicle, birth);
  ++entity.progress;
  entity.stage = static_cast<uint8_t>(VehicleStage::kIdle);
  entity.stall = 0;
  return birth;
}

}  // namespace throng
