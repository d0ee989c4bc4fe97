#include "model/vehicle/vehicle_traffic.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "model/vehicle/door_traffic.h"
#include "model/vehicle/road_queues.h"

namespace throng {
namespace {

/// The step at which `vehicle` falls back behind `leader` on another lane, so that `gap_mm` has grown to the
/// normal gap at their merge, `distance_mm` ahead. One that drove up and waited there would start from rest.
int32_t compute_merge_step_mm(const Vehicle& vehicle, const Vehicle& leader, int32_t gap_mm,
                              int32_t distance_mm) {
  constexpr int32_t kMergeDecelerationMm = kDecelerationMm * 2 / 3;
  // Vehicles that were admitted to its link before it count on it to move up.
  constexpr int32_t kMinMergeStepMm = 30;
  const int32_t missing_gap_mm = std::max(leader.step_mm * kReactionTicks - gap_mm, 0);
  const auto step_mm =
      static_cast<int32_t>(int64_t{leader.step_mm} * distance_mm / (distance_mm + missing_gap_mm));
  return std::max({step_mm, vehicle.step_mm - kMergeDecelerationMm, kMinMergeStepMm});
}

/// The longest step at `distance_mm` before the end of `link`. No vehicle is admitted before it is on the
/// link, so on one that is shorter than its approach, it plans with up to twice the normal deceleration.
int32_t compute_stop_line_step_mm(const Link& link, int32_t distance_mm) {
  const int32_t length_mm = link.lane.length_mm;
  const int64_t scaled_length_mm = std::clamp(link.get_approach_mm(), length_mm, 2 * length_mm);
  return std::min(distance_mm,
                  compute_stop_step_mm(static_cast<int32_t>(distance_mm * scaled_length_mm / length_mm)));
}

/// The longest step at `offset_mm`, which is negative before `path`, that keeps the speed limits ahead.
int32_t compute_speed_limit_step_mm(LanePath path, int32_t offset_mm) {
  int32_t step_mm = kMaxVehicleStepMm;
  int32_t min_limit_mm = kMaxVehicleStepMm;
  for (const LaneSegment& segment : path.subspan(find_segment(path, std::max(offset_mm, 0)))) {
    if (segment.max_step_mm >= min_limit_mm) continue;
    min_limit_mm = segment.max_step_mm;
    step_mm = std::min(step_mm, std::max(min_limit_mm, compute_safe_step_mm(segment.offset_mm - offset_mm,
                                                                            min_limit_mm, 1)));
  }
  return step_mm;
}

uint64_t make_sort_key(uint32_t link, int32_t offset_mm) {
  return uint64_t{link} << 32 | static_cast<uint32_t>(offset_mm);
}

uint64_t get_sort_key(const Vehicle& vehicle) {
  return make_sort_key(vehicle.link, vehicle.offset_mm);
}

}  // namespace

void Traffic::reset_index(const VehicleRules::Tables& tables, const VehicleRoutes& routes, Tick tick) {
  tables_ = &tables;
  routes_ = &routes;
  tick_ = tick;
  closure_state_ = tables.router.find_state(tick);
  has_closure_change_ = tick > 0 && tables.router.find_state(tick - 1) != closure_state_;
  closures_ = tables.router.get_closures(closure_state_);
  network_ = &tables.router.get_network(closure_state_);
  // The flags of a sample are results of the step before it.
  has_current_blockage_ = routes.has_blocked_links() &&
                          tables.router.is_state_constant(
                              std::max<Tick>(compute_queue_sample_tick(*network_, tick), 1) - 1, tick);
  vehicles_.clear();
  pending_births_.clear();
  members_.clear();
}

Vehicle Traffic::make_birth(uint32_t turn_index) const {
  const Turn& turn = get_network().turns[turn_index];
  if (turn.junction != kNoIndex) return {turn.from_link, 0, turn_index, turn.lane.max_step_mm};
  return {turn.to_link, turn.entry_offset_mm, kNoIndex, get_network().links[turn.to_link].lane.max_step_mm};
}

void Traffic::add_entity(const Entity& entity, uint32_t owned_index) {
  const RoadNetwork& network = get_network();
  Vehicle vehicle = {entity.location, static_cast<int32_t>(entity.progress), kNoIndex,
                     entity.speed / kTicksPerSecond};
  auto stage = static_cast<VehicleStage>(entity.stage);
  if (!entity.is_agent()) {
    if (stage == VehicleStage::kIdle) return;
    vehicle = make_birth(entity.location);
  } else if (entity.location >= network.links.size()) {
    vehicle.turn = entity.location - network.links.size();
    vehicle.link = network.turns[vehicle.turn].from_link;
  }
  if (has_closure_change_ && entity.is_agent() && !is_in_junction(vehicle)) {
    // A door on its link has closed or opened. VehicleUpdate::revise_route chooses its next turn.
    if (const uint32_t part = find_part(vehicle.link, vehicle.offset_mm); part != vehicle.link) {
      vehicle.link = part;
      vehicle.turn = kNoIndex;
      stage = VehicleStage::kIdle;
    }
  }
  __builtin_prefetch(&network.links[vehicle.link]);
  vehicle.timer = entity.timer;
  vehicle.id = entity.id;
  vehicle.owned_index = owned_index;
  vehicle.cohort = entity.cohort;
  vehicle.stage = stage;
  vehicle.stall = entity.stall;
  vehicle.deadlock_count = entity.heading;
  vehicle.flags = entity.flags;
  (entity.is_agent() ? vehicles_ : pending_births_).push_back(vehicle);
}

void Traffic::prefetch_lanes() const {
  const RoadNetwork& network = get_network();
  for (const Vehicle& vehicle : vehicles_) {
    const Lane& lane =
        is_in_junction(vehicle) ? network.turns[vehicle.turn].lane : network.links[vehicle.link].lane;
    __builtin_prefetch(&network.segments[lane.first_segment]);
    __builtin_prefetch(&network.segments[lane.first_segment + lane.segment_count - 1]);
    if (!vehicle.is_admitted()) continue;
    const Turn& turn = network.turns[vehicle.turn];
    __builtin_prefetch(network.segments.data() + turn.lane.first_segment);
    if (turn.to_link != kNoIndex) __builtin_prefetch(&network.links[turn.to_link]);
  }
}

void Traffic::sort_entities() {
  const auto get_total_key = [](const Vehicle& vehicle) {
    return std::pair(get_sort_key(vehicle), vehicle.id);
  };
  std::ranges::sort(vehicles_, {}, get_total_key);
  std::ranges::sort(pending_births_, {}, get_total_key);
  prefetch_lanes();
  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.stage == VehicleStage::kIdle || vehicle.turn == kNoIndex) continue;
    const Turn& turn = get_network().turns[vehicle.turn];
    members_.push_back({turn.junction, turn.to_link,
                        vehicle.offset_mm - get_network().links[vehicle.link].lane.length_mm, &vehicle});
  }
  std::ranges::sort(members_, {}, &Member::junction);
  components_ = tables_->router.find_components(closure_state_);
}

uint32_t Traffic::find_destination(const Vehicle& vehicle, int32_t from_offset_mm) const {
  const uint32_t index = tables_->get_flow(vehicle.cohort).destination;
  const Destination& destination = get_network().destinations[index];
  if (destination.fallback == kNoIndex) return index;
  if (vehicle.has_flag(kUsesFallbackFlag)) return destination.fallback;
  const bool has_route =
      closures_.is_exit_open(destination.exit) &&
      (find_link_arrival(get_network(), index, vehicle.link, from_offset_mm, closures_) != nullptr ||
       routes_->find_choice(closure_state_, index, vehicle.link, 0).turn_mask != 0);
  return has_route ? index : destination.fallback;
}

bool Traffic::is_on_route(uint16_t cohort, uint32_t turn) const {
  const uint32_t destination = tables_->get_flow(cohort).destination;
  const uint32_t fallback = get_network().destinations[destination].fallback;
  return routes_->ensure_costs(closure_state_, destination).has_route(turn) ||
         (fallback != kNoIndex && routes_->ensure_costs(closure_state_, fallback).has_route(turn));
}

bool Traffic::has_unblocked_route(uint32_t destination, uint32_t link, int32_t offset_mm) const {
  return destination != kNoIndex &&
         routes_->ensure_unblocked_costs(closure_state_, destination).has_route_from(link, offset_mm);
}

bool Traffic::is_blocked(uint32_t turn_index) const {
  const Turn& turn = get_network().turns[turn_index];
  if (turn.to_link == kNoIndex) return false;
  const uint32_t component = get_component(turn.to_link);
  if (component != kNoIndex) return component != get_component(turn.from_link) && is_link_full(turn.to_link);
  const Vehicle* last = find_last_vehicle(turn);
  return last != nullptr && last->has_flag(kImmobileFlag) && !has_room(turn_index, 0);
}

bool Traffic::needs_fallback(const Vehicle& vehicle, int32_t from_offset_mm) const {
  if (!has_current_blockage_) return false;
  const uint32_t destination = tables_->get_flow(vehicle.cohort).destination;
  return !has_unblocked_route(destination, vehicle.link, from_offset_mm) &&
         has_unblocked_route(get_network().destinations[destination].fallback, vehicle.link, from_offset_mm);
}

bool Traffic::are_all_routes_blocked(const Vehicle& vehicle) const {
  if (!has_current_blockage_) return false;
  const uint32_t link = get_slot_link(vehicle);
  const int32_t offset_mm =
      vehicle.is_admitted() ? get_network().turns[vehicle.turn].entry_offset_mm : vehicle.offset_mm;
  const uint32_t destination = tables_->get_flow(vehicle.cohort).destination;
  return link != kNoIndex && !has_unblocked_route(destination, link, offset_mm) &&
         !has_unblocked_route(get_network().destinations[destination].fallback, link, offset_mm);
}

const Arrival* Traffic::find_closed_arrival(const Vehicle& vehicle, int32_t from_offset_mm) const {
  if (!vehicle.has_flag(kNoRouteFlag) || vehicle.has_flag(kObstructingFlag) || vehicle.is_admitted() ||
      get_component(vehicle.link) != kNoIndex)
    return nullptr;
  return find_link_arrival(get_network(), find_destination(vehicle, from_offset_mm), vehicle.link,
                           from_offset_mm, {});
}

RouteChoice Traffic::find_choice(const Vehicle& vehicle) const {
  const uint32_t destination = find_destination(vehicle, vehicle.offset_mm);
  tables_->router.record_use(destination, tick_);
  return routes_->find_choice(closure_state_, destination, vehicle.link,
                              draw_random_bits(tables_->seed, vehicle.id, kDriverPurpose));
}

const Vehicle* Traffic::find_position(uint32_t link, int32_t offset_mm) const {
  return std::to_address(
      std::ranges::lower_bound(vehicles_, make_sort_key(link, offset_mm), {}, get_sort_key));
}

const Vehicle* Traffic::get_leader(const Vehicle* position, uint32_t link_index, int32_t offset_mm) const {
  if (position == std::to_address(vehicles_.end()) || position->link != link_index) return nullptr;
  const Link& link = get_network().links[link_index];
  const bool is_near = position->offset_mm - offset_mm <= link.window_mm &&
                       position->offset_mm - kVehicleSpacingMm < link.lane.length_mm;
  return is_near ? position : nullptr;
}

const Vehicle* Traffic::get_follower(const Vehicle* position, uint32_t link, int32_t offset_mm) const {
  if (position == vehicles_.data() || position[-1].link != link) return nullptr;
  return offset_mm - position[-1].offset_mm <= get_network().links[link].window_mm ? position - 1 : nullptr;
}

std::span<const Traffic::Member> Traffic::find_members(uint32_t junction) const {
  const auto first = std::ranges::lower_bound(members_, junction, {}, &Member::junction);
  return {first, std::find_if(first, members_.end(),
                              [&](const Member& member) { return member.junction != junction; })};
}

int32_t Traffic::count_free_slots(const Turn& turn) const {
  // A queue beyond a closed door can reach back into its approach link.
  const Vehicle* leader = get_network().get_whole_link(turn.to_link) == turn.to_link
                              ? nullptr
                              : find_part_leader(*this, turn.to_link, turn.entry_offset_mm);
  return count_slots(turn.junction, turn.to_link, turn.entry_offset_mm,
                     leader == nullptr ? INT32_MAX : leader->offset_mm - kVehicleSpacingMm);
}

bool Traffic::is_overbooked(uint32_t link_index) const {
  const Link& link = get_network().links[link_index];
  return get_network().get_whole_link(link_index) != link_index && link.lane.length_mm <= link.window_mm &&
         count_slots(link.start_junction, link_index, 0, INT32_MAX) < 0;
}

int32_t Traffic::count_slots(uint32_t junction, uint32_t link_index, int32_t entry_offset_mm,
                             int32_t max_offset_mm) const {
  const Link& link = get_network().links[link_index];
  // A U-turn before a door holds up vehicles, which can fill the junctions of its street. Its room therefore
  // depends on no vehicle in a junction, and ends at the next stop.
  const bool is_u_turn = entry_offset_mm > 0;
  const int32_t end_mm =
      is_u_turn ? find_next_stop_mm(get_network(), link_index, entry_offset_mm) : link.lane.length_mm;
  const int32_t extent_mm = end_mm + (is_u_turn ? kVehicleSpacingMm : 0);
  const int32_t last_offset_mm = std::min(extent_mm, entry_offset_mm + link.window_mm);
  // The offset that the next vehicle is certain to reach; an unseen one may stand just beyond the window.
  int32_t reach_mm =
      std::min(max_offset_mm, last_offset_mm == extent_mm ? end_mm : last_offset_mm - kVehicleSpacingMm);
  const Vehicle* first = find_position(link_index, entry_offset_mm);
  const Vehicle* end = first;
  while (get_leader(end, link_index, entry_offset_mm) != nullptr && end->offset_mm <= last_offset_mm &&
         !(end->is_admitted() && link.is_short() && !is_u_turn))
    ++end;
  while (end != first) reach_mm = std::max(reach_mm, (--end)->offset_mm) - kVehicleSpacingMm;
  int32_t slot_count = reach_mm < entry_offset_mm ? 0 : (reach_mm - entry_offset_mm) / kVehicleSpacingMm + 1;
  for (const Member& member : find_members(junction)) {
    if (member.to_link == link_index && member.vehicle->is_admitted()) --slot_count;
  }
  return slot_count;
}

int32_t Traffic::count_needed_slots(uint32_t turn_index, Tick waited_ticks) const {
  // The last free slot of a component may be in the cycle, where it helps no vehicle to arrive.
  constexpr Tick kCycleEntryTimeoutTicks = 150;
  const Turn& turn = get_network().turns[turn_index];
  if (turn.enters_cycle != 0 && waited_ticks < kCycleEntryTimeoutTicks) return 2;
  const uint32_t component = get_component(turn.to_link);
  return component == kNoIndex || component == get_component(turn.from_link) ? 1 : 2;
}

int32_t Traffic::compute_max_step_mm(const Vehicle& vehicle, const Vehicle* leader) const {
  const Link& link = get_network().links[vehicle.link];
  const int32_t turn_offset_mm = vehicle.offset_mm - link.lane.length_mm;
  if (is_in_junction(vehicle)) return compute_junction_step_mm(vehicle, turn_offset_mm);
  int32_t step_mm =
      std::min(link.lane.max_step_mm, compute_part_step_mm(*this, vehicle.link, vehicle.offset_mm, 0));
  if (const std::optional<int32_t> distance_mm = find_zone_distance_mm(*this, vehicle))
    step_mm = std::min(step_mm, compute_stop_step_mm(*distance_mm));
  if (leader != nullptr) {
    step_mm = std::min(step_mm, compute_following_step_mm(leader->offset_mm - vehicle.offset_mm, *leader));
  }
  if (vehicle.is_admitted()) return std::min(step_mm, compute_junction_step_mm(vehicle, turn_offset_mm));
  if (const Arrival* arrival = find_closed_arrival(vehicle, vehicle.offset_mm))
    step_mm = std::min(step_mm, compute_stop_step_mm(arrival->offset_mm - vehicle.offset_mm));
  return vehicle.is_arriving() ? step_mm
                               : std::min(step_mm, compute_stop_line_step_mm(link, -turn_offset_mm));
}

int32_t Traffic::compute_junction_step_mm(const Vehicle& vehicle, int32_t turn_offset_mm) const {
  const Turn& turn = get_network().turns[vehicle.turn];
  int32_t step_mm = compute_speed_limit_step_mm(get_network().get_path(turn.lane), turn_offset_mm);
  for (const Member& member : find_members(turn.junction)) {
    const Vehicle& leader = *member.vehicle;
    if (!leader.is_admitted() || !leader.precedes(vehicle)) continue;
    const TurnConflict conflict = tables_->conflicts.get_conflict(leader.turn, vehicle.turn);
    if (member.turn_offset_mm > conflict.exit_mm) continue;
    const int32_t gap_mm = member.turn_offset_mm - conflict.lag_mm - turn_offset_mm;
    const int32_t entry_distance_mm = conflict.entry_mm - turn_offset_mm;
    int32_t entry_step_mm = compute_stop_step_mm(entry_distance_mm);
    if (entry_distance_mm > 0 && get_network().turns[leader.turn].carriageway == turn.carriageway)
      entry_step_mm =
          std::min(entry_step_mm, compute_merge_step_mm(vehicle, leader, gap_mm, entry_distance_mm));
    step_mm = std::min(
        step_mm, std::max(entry_step_mm, compute_approach_step_mm(gap_mm, leader.step_mm, kReactionTicks)));
  }
  if (turn.to_link == kNoIndex) return step_mm;
  const int32_t exit_distance_mm = turn.lane.length_mm - turn_offset_mm;
  const Link& to_link = get_network().links[turn.to_link];
  // From the vehicle to offset zero of `to_link`.
  const int32_t start_distance_mm = exit_distance_mm - turn.entry_offset_mm;
  step_mm = std::min({step_mm, compute_stop_line_step_mm(to_link, start_distance_mm + to_link.lane.length_mm),
                      compute_part_step_mm(*this, turn.to_link, turn.entry_offset_mm, exit_distance_mm)});
  const Vehicle* last = find_last_vehicle(turn);
  return last == nullptr
             ? step_mm
             : std::min(step_mm, compute_following_step_mm(start_distance_mm + last->offset_mm, *last));
}

bool Traffic::has_crossing_vehicle(uint32_t turn) const {
  // A vehicle waits for a farther crossing inside the junction.
  constexpr int32_t kMaxEntryMm = 30000;
  return std::ranges::any_of(find_members(get_network().turns[turn].junction), [&](const Member& member) {
    if (!member.vehicle->is_admitted()) return false;
    const TurnConflict conflict = tables_->conflicts.get_conflict(member.vehicle->turn, turn);
    return conflict.is_crossing && conflict.entry_mm <= kMaxEntryMm &&
           member.turn_offset_mm <= conflict.exit_mm;
  });
}

bool Traffic::has_untrapped_rival(uint32_t turn_index) const {
  const Turn& turn = get_network().turns[turn_index];
  const auto is_rival = [&](const Member& member) {
    const Vehicle& rival = *member.vehicle;
    if (member.to_link != turn.to_link || rival.is_admitted()) return false;
    const uint32_t component = get_component(turn.to_link);
    return rival.can_arrive() ||
           (rival.has_flag(kObstructingFlag) && get_component(rival.link) != component &&
            get_component(turn.from_link) == component);
  };
  const auto is_rival_birth = [&](const Vehicle& birth) {
    if (!birth.can_arrive()) return false;
    if (turn.entry_offset_mm > 0) return is_in_way_of_u_turn(get_network(), birth, turn_index);
    return birth.turn != kNoIndex
               ? get_network().turns[birth.turn].to_link == turn.to_link
               : birth.link == turn.to_link && birth.offset_mm < get_network().links[birth.link].window_mm;
  };
  return turn.to_link != kNoIndex && (std::ranges::any_of(find_members(turn.junction), is_rival) ||
                                      std::ranges::any_of(pending_births_, is_rival_birth));
}

bool Traffic::is_yielding_to_stream(const Vehicle& vehicle) const {
  constexpr Tick kYieldTimeoutTicks = 150;
  return tick_ - vehicle.timer < kYieldTimeoutTicks &&
         (has_crossing_vehicle(vehicle.turn) || (!vehicle.can_arrive() && has_untrapped_rival(vehicle.turn)));
}

int32_t Traffic::estimate_yield_ticks(const Vehicle& vehicle, uint32_t turn) const {
  constexpr int32_t kMinLeaderStepMm = 300;
  const int32_t turn_offset_mm = vehicle.offset_mm - get_network().links[vehicle.link].lane.length_mm;
  int32_t yield_ticks = 0;
  for (const Member& member : find_members(get_network().turns[turn].junction)) {
    const Vehicle& leader = *member.vehicle;
    if (leader.link == vehicle.link) continue;
    const TurnConflict conflict = tables_->conflicts.get_conflict(leader.turn, turn);
    if (member.turn_offset_mm > conflict.exit_mm) continue;
    const int32_t shortfall_mm =
        turn_offset_mm + vehicle.step_mm * kReactionTicks + conflict.lag_mm - member.turn_offset_mm;
    yield_ticks = std::max(yield_ticks, shortfall_mm / std::max(leader.step_mm, kMinLeaderStepMm));
  }
  return yield_ticks;
}

uint32_t Traffic::choose_lane(const Vehicle& vehicle, const RouteChoice& choice) const {
  // The table is too old to balance lanes, so its verdict has a fixed weight against what the vehicle sees. A
  // yield counts more than once, since it also delays the vehicles behind.
  constexpr int64_t kTurnCostWeight = 3;
  constexpr int64_t kSlowerLaneMs = 1500;
  constexpr int64_t kOccupiedSlotMs = 500;
  constexpr int64_t kYieldTickMs = 300;
  if (std::has_single_bit(choice.turn_mask)) return choice.get_first_fastest();
  uint32_t best_turn = kNoIndex;
  int64_t best_score_ms = std::numeric_limits<int64_t>::max();
  for (const uint32_t index : choice.list_turns()) {
    const Turn& turn = get_network().turns[index];
    const int64_t score_ms = kTurnCostWeight * turn.cost_ms + (choice.is_fastest(index) ? 0 : kSlowerLaneMs) +
                             kYieldTickMs * estimate_yield_ticks(vehicle, index) -
                             (turn.to_link == kNoIndex ? 0 : kOccupiedSlotMs * count_free_slots(turn));
    if (score_ms >= best_score_ms) continue;
    best_turn = index;
    best_score_ms = score_ms;
  }
  return best_turn;
}

bool Traffic::is_cutting_into_stream(const Vehicle& vehicle, uint32_t turn_index) const {
  const Turn& turn = get_network().turns[turn_index];
  if (turn.bypassed_link == kNoIndex) return false;
  const Vehicle* last = find_last_vehicle(turn);
  return last != nullptr && get_leader(last + 1, turn.to_link, 0) != nullptr &&
         estimate_yield_ticks(vehicle, turn_index) > 0;
}

uint32_t Traffic::choose_turn(const Vehicle& vehicle) const {
  constexpr uint64_t kMaxCuttingDetourMs = 180'000;
  constexpr uint64_t kMaxCrossingDetourMs = 45'000;
  const RouteChoice choice = find_choice(vehicle);
  const uint32_t turn = choose_lane(vehicle, choice);
  // Cutting in or crossing stops a stream, and the vehicle's own lane, for which another street may be free.
  constexpr size_t kMinBusyMemberCount = 3;
  const bool is_busy = find_members(get_network().turns[turn].junction).size() >= kMinBusyMemberCount;
  const bool is_cutting = is_cutting_into_stream(vehicle, turn);
  if (!is_cutting && (!is_busy || !has_crossing_vehicle(turn))) return turn;
  for (const uint32_t alternative : find_costs(vehicle).list_alternatives(
           choice, is_cutting ? kMaxCuttingDetourMs : kMaxCrossingDetourMs)) {
    const Turn& other = get_network().turns[alternative];
    const bool is_u_turn = (other.carriageway ^ get_network().links[vehicle.link].carriageway) == 1;
    if (other.bypassed_link == kNoIndex && !is_u_turn && has_room(alternative, 0) &&
        !has_crossing_vehicle(alternative))
      return alternative;
  }
  return turn;
}

}  // namespace throng
