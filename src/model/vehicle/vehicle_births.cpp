#include "model/vehicle/vehicle_births.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "model/vehicle/car_following.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_advance.h"
#include "model/vehicle/vehicle_parking.h"

namespace throng {
namespace {

/// What each vehicle that is due adds to the wait of the last one, as a route's cost.
constexpr uint64_t kBirthWaitMs = kDelayWeight * 2000;
/// Once this many wait, vehicles also start in a slower direction.
constexpr uint32_t kMinDivertingCount = 5;
/// A route that passes another origin within this many streets is no alternative to that one.
constexpr int kMaxReturnStreetCount = 8;
/// Within this distance of its junction, a vehicle starts on a lane that is meant for its turn.
constexpr int32_t kLaneChoiceDistanceMm = 500'000;
/// Bounds the births of one spawn point in a step.
constexpr uint32_t kMaxParkedBirthCount = 100;
/// The most waiting vehicles of a flow that count in the queue of a lane. More would hide from the flow's own
/// vehicles which of their lanes is the slower one.
constexpr uint32_t kMaxBirthQueueCount = 15;
/// The same while a queue or vehicles from other origins hold them back. Whoever adds to those delays them
/// all.
constexpr uint32_t kMaxStarvedQueueCount = 200;

/// The vehicles of `spawn_point` that are not born, and are due by `tick`.
uint32_t count_due_vehicles(const RoadConditions& conditions, const Entity& spawn_point, Tick tick) {
  const Cohort& cohort = conditions.population.cohorts[spawn_point.cohort];
  const auto indices = std::views::iota(spawn_point.progress, cohort.count);
  const auto is_due = [&](uint32_t index) { return cohort.get_due_tick(index) <= tick; };
  return std::ranges::partition_point(indices, is_due) - indices.begin();
}

/// The least delay of the vehicle `index` after the next one; above kTicksPerDecision if it is not due in
/// this second.
int32_t compute_min_delay_ticks(const RoadConditions& conditions, const Entity& spawn_point, uint32_t index) {
  const Cohort& cohort = conditions.population.cohorts[spawn_point.cohort];
  if (spawn_point.progress + index >= cohort.count) return kUnlimitedMm;
  const int64_t delay_ticks = int64_t{cohort.get_due_tick(spawn_point.progress + index)} - conditions.tick;
  return static_cast<int32_t>(std::clamp<int64_t>(delay_ticks, 1, kUnlimitedMm));
}

bool is_origin_open(const RoadConditions& conditions, const Entity& spawn_point, uint32_t origin) {
  const VehicleFlow& flow = conditions.codec.get_flow(spawn_point.cohort);
  return conditions.network.is_open(conditions.network.get_origins(flow)[origin].closables,
                                    conditions.routes.get_closures());
}

/// Calls `visit(PendingBirth, bit)` for each lane of an open origin whose bit is not in `excluded_lanes`.
template <typename Visitor>
void visit_birth_lanes(const RoadConditions& conditions, const Entity& spawn_point, uint32_t excluded_lanes,
                       const Visitor& visit) {
  constexpr uint32_t kMaxCount = SpawnState::kMaxIndexCount;
  const auto origins = conditions.network.get_origins(conditions.codec.get_flow(spawn_point.cohort));
  uint32_t first_index = 0;
  for (uint8_t origin = 0; origin < std::min<size_t>(origins.size(), kMaxCount); ++origin) {
    const uint32_t lane_count =
        std::min(conditions.network.streets[origins[origin].street].lanes.count, kMaxCount);
    for (uint8_t lane = 0; lane < lane_count && is_origin_open(conditions, spawn_point, origin); ++lane) {
      const uint32_t bit = 1U << std::min(first_index + lane, kMaxCount - 1);
      if ((excluded_lanes & bit) == 0) visit(PendingBirth{origin, lane}, bit);
    }
    first_index += lane_count;
  }
}

/// The vehicle of `birth`, with the ID of the next vehicle of `spawn_point`.
Vehicle make_next_vehicle(const RoadConditions& conditions, const Entity& spawn_point,
                          const PendingBirth& birth) {
  Vehicle vehicle = conditions.codec.make_birth(spawn_point, birth);
  vehicle.id = conditions.population.cohorts[spawn_point.cohort].first_id + spawn_point.progress;
  return vehicle;
}

Route find_birth_route(const RoadConditions& conditions, const Entity& spawn_point,
                       const PendingBirth& birth) {
  const Vehicle vehicle = make_next_vehicle(conditions, spawn_point, birth);
  return conditions.routes.find_route(vehicle, vehicle.lane, vehicle.offset_mm);
}

/// Whether the route of `birth` soon passes another origin of its flow, as after a U-turn.
bool does_route_return(const RoadConditions& conditions, const Entity& spawn_point,
                       const PendingBirth& birth) {
  const RoadNetwork& network = conditions.network;
  const Vehicle vehicle = make_next_vehicle(conditions, spawn_point, birth);
  const auto origins = network.get_origins(conditions.codec.get_flow(spawn_point.cohort));
  Route route = conditions.routes.find_route(vehicle, vehicle.lane, vehicle.offset_mm);
  for (int count = 0; count < kMaxReturnStreetCount && route.turn != kNoIndex; ++count) {
    const uint32_t lane = network.turns[route.turn].to_lane;
    route = conditions.routes.find_route(vehicle, lane, -vehicle.length_mm);
    const auto origin = std::ranges::find(origins, network.lanes[lane].street, &VehicleOrigin::street);
    if (origin != origins.end() &&
        (route.arrival == nullptr || route.arrival->offset_mm >= origin->offset_mm))
      return true;
  }
  return false;
}

/// The origins that the flow uses, as bits; none if none has a route. The last of the vehicles that are due
/// gains by any origin that is slower by less than its wait.
uint32_t choose_origins(const RoadConditions& conditions, const Entity& spawn_point) {
  std::array<uint32_t, SpawnState::kMaxIndexCount> costs_ms{};
  costs_ms.fill(kNoRouteMs);
  uint32_t routed_origins = 0;
  visit_birth_lanes(conditions, spawn_point, 0, [&](const PendingBirth& birth, uint32_t) {
    const Route route = find_birth_route(conditions, spawn_point, birth);
    costs_ms[birth.origin] = std::min(costs_ms[birth.origin], route.cost_ms);
    if (route.has_route()) routed_origins |= 1U << birth.origin;
  });
  if (std::popcount(routed_origins) <= 1) return routed_origins;
  const auto fastest = std::ranges::min_element(costs_ms) - costs_ms.begin();
  for (uint8_t origin = 0; origin < uint8_t{SpawnState::kMaxIndexCount}; ++origin) {
    if (costs_ms[origin] != kNoRouteMs && does_route_return(conditions, spawn_point, {.origin = origin}))
      costs_ms[origin] = kNoRouteMs;
  }
  const uint64_t min_cost_ms = std::ranges::min(costs_ms);
  if (min_cost_ms == kNoRouteMs) return 1U << fastest;
  const uint32_t due_count = count_due_vehicles(conditions, spawn_point, conditions.tick);
  const uint64_t max_cost_ms = min_cost_ms + (due_count >= kMinDivertingCount ? kBirthWaitMs * due_count : 0);
  uint32_t used_origins = 0;
  for (uint32_t origin = 0; origin < costs_ms.size(); ++origin) {
    if (costs_ms[origin] != kNoRouteMs && costs_ms[origin] <= max_cost_ms) used_origins |= 1U << origin;
  }
  return used_origins;
}

/// Whether `birth` would be on a wrong lane for a near junction. Once several vehicles wait, they also take
/// such a lane if it is meant for a slower route.
bool is_lane_avoided(const Traffic& traffic, const Entity& spawn_point, const PendingBirth& birth) {
  const Vehicle vehicle = traffic.codec.make_birth(spawn_point, birth);
  const Street& street = traffic.network.get_street(vehicle.lane);
  if (street.lanes.count == 1 || street.length_mm - vehicle.offset_mm >= kLaneChoiceDistanceMm) return false;
  const uint32_t turn = find_birth_route(traffic, spawn_point, birth).turn;
  if (turn == kNoIndex || traffic.network.turns[turn].wrong_lane_count == 0) return false;
  return count_due_vehicles(traffic, spawn_point, traffic.tick) < kMinDivertingCount ||
         !traffic.routes.is_lane_on_route(vehicle, vehicle.lane);
}

uint16_t choose_excluded_lanes(const Traffic& traffic, const Entity& spawn_point) {
  const uint32_t origins = choose_origins(traffic, spawn_point);
  uint32_t used_lanes = 0;
  uint32_t avoided_lanes = 0;
  visit_birth_lanes(traffic, spawn_point, 0, [&](const PendingBirth& birth, uint32_t bit) {
    if (((origins >> birth.origin) & 1) != 0)
      (is_lane_avoided(traffic, spawn_point, birth) ? avoided_lanes : used_lanes) |= bit;
  });
  return static_cast<uint16_t>(~(used_lanes != 0 ? used_lanes : avoided_lanes));
}

/// The first lane of the first open origin, if there is one.
std::optional<PendingBirth> find_open_origin(const RoadConditions& conditions, const Entity& spawn_point) {
  std::optional<PendingBirth> first;
  visit_birth_lanes(conditions, spawn_point, 0, [&](const PendingBirth& birth, uint32_t) {
    if (!first) first = birth;
  });
  return first;
}

void append_birth(const RoadConditions& conditions, const Vehicle& vehicle, Entity& spawn_point,
                  std::vector<Entity>& births) {
  conditions.codec.encode_vehicle(vehicle, conditions.tick + 1, births.emplace_back());
  ++spawn_point.progress;
}

void append_parked_births(const RoadConditions& conditions, Entity& spawn_point,
                          std::vector<Entity>& births) {
  const std::optional<PendingBirth> origin = find_open_origin(conditions, spawn_point);
  if (!origin) return;
  const uint32_t due_count = count_due_vehicles(conditions, spawn_point, conditions.tick + 1);
  for (uint32_t index = 0; index < std::min(due_count, kMaxParkedBirthCount); ++index) {
    Vehicle vehicle = make_next_vehicle(conditions, spawn_point, *origin);
    vehicle.set_flag(kAtOriginFlag, true);
    park_vehicle(conditions, vehicle);
    append_birth(conditions, vehicle, spawn_point, births);
  }
}

/// The most vehicles that wait for `birth` and count in the queue of its lane, by the traffic within
/// kRoomHorizonMm on that lane.
uint32_t compute_max_birth_queue_count(const Traffic& traffic, const Vehicle& birth) {
  const bool is_one_way = traffic.network.get_street(birth.lane).opposite == kNoIndex;
  const RoadSlice& origins = traffic.codec.get_flow(birth.cohort).origins;
  bool is_starved = false;
  for (const LaneEntry& entry : traffic.lanes.find_followers(birth.lane, birth.offset_mm + kRoomHorizonMm)) {
    if (entry.offset_mm < birth.offset_mm - kRoomHorizonMm) break;
    if (is_one_way && entry.step_mm < kQueueStepMm) return 0;
    is_starved |= entry.step_mm < kQueueStepMm ||
                  (entry.offset_mm >= 0 && traffic.codec.get_flow(entry.vehicle->cohort).origins != origins);
  }
  return is_starved ? kMaxStarvedQueueCount : kMaxBirthQueueCount;
}

/// A lane on which a spawn point precedes all other insertions, and has a route.
struct BirthOption {
  PendingBirth birth;
  const Insertion* insertion = nullptr;
  /// The lowest is best: the route's cost, and a rotation over the lanes.
  std::pair<uint32_t, uint32_t> rank;
};

std::vector<BirthOption> list_birth_options(const Traffic& traffic, const InsertionSet& insertions,
                                            const Entity& spawn_point, uint32_t excluded_lanes) {
  std::vector<BirthOption> options;
  visit_birth_lanes(traffic, spawn_point, excluded_lanes, [&](const PendingBirth& birth, uint32_t) {
    const Vehicle vehicle = traffic.codec.make_birth(spawn_point, birth);
    const Insertion* insertion =
        insertions.find_winner(traffic.network, spawn_point.id, vehicle.lane, vehicle.offset_mm);
    if (insertion == nullptr) return;
    const Route route = find_birth_route(traffic, spawn_point, birth);
    const uint32_t lane_count = traffic.network.get_street(vehicle.lane).lanes.count;
    if (route.has_route())
      options.push_back(
          {birth, insertion, {route.cost_ms, (birth.lane + spawn_point.progress) % lane_count}});
  });
  std::ranges::stable_sort(options, {}, &BirthOption::rank);
  return options;
}

/// Fills `state.births`, and returns the next stall count.
uint8_t choose_pending_births(const Traffic& traffic, const InsertionSet& insertions,
                              const Entity& spawn_point, SpawnState& state) {
  uint32_t count = 0;
  std::optional<PendingBirth> waiting;
  uint8_t stall = 0;
  for (auto [birth, insertion, rank] :
       list_birth_options(traffic, insertions, spawn_point, state.excluded_lanes)) {
    const int32_t delay_ticks =
        std::max(insertion->delay_ticks, compute_min_delay_ticks(traffic, spawn_point, count));
    if (count == state.births.size() || delay_ticks > kTicksPerDecision) break;
    Vehicle vehicle = traffic.codec.make_birth(spawn_point, birth);
    vehicle.step_mm = insertion->step_mm;
    const PedestrianSighting sighting = traffic.sensor.sight_insertion(vehicle);
    if (sighting.is_body_occupied) {
      birth.delay_ticks = PendingBirth::kWaitingDelay;
      if (!waiting) stall = compute_next_stall(vehicle, sighting, kDecisionAccelerationMm, 0);
      if (!waiting) waiting = birth;
      continue;
    }
    birth.delay_ticks = static_cast<uint8_t>(delay_ticks);
    birth.speed_share =
        static_cast<uint8_t>(std::min(vehicle.step_mm, sighting.max_step_mm) * PendingBirth::kFullSpeedShare /
                             traffic.network.get_street(vehicle.lane).max_step_mm);
    state.births[count++] = birth;
  }
  if (count > 0 || !waiting) return 0;
  state.births[0] = *waiting;
  return stall;
}

}  // namespace

void create_vehicle_spawn_points(const VehicleRules::Tables& tables, const Box3& box,
                                 std::vector<Entity>& entities) {
  for (uint32_t flow = 0; flow < tables.network.flows.size(); ++flow) {
    const auto cohort = static_cast<uint16_t>(tables.population.first_vehicle_cohort + flow);
    const Point3& position = tables.network.flows[flow].position;
    if (tables.population.cohorts[cohort].count == 0 || !box.contains(position)) continue;
    entities.push_back({.id = kFirstVehicleSpawnPointId + flow,
                        .position = position,
                        .cohort = cohort,
                        .flags = static_cast<uint8_t>(EntityKind::kVehicleSpawnPoint) | Entity::kWideFlag});
  }
}

void add_birth_insertions(const Traffic& traffic, const Entity& spawn_point, InsertionSet& insertions) {
  const int32_t min_delay_ticks = compute_min_delay_ticks(traffic, spawn_point, 0);
  if (min_delay_ticks > kTicksPerDecision) return;
  const Cohort& cohort = traffic.population.cohorts[spawn_point.cohort];
  // Flows that are due together progress at the same relative rate.
  const auto share = static_cast<uint32_t>((uint64_t{spawn_point.progress} << 32) / cohort.count);
  const uint32_t excluded_lanes = decode_spawn_state(spawn_point).excluded_lanes;
  visit_birth_lanes(traffic, spawn_point, excluded_lanes, [&](const PendingBirth& birth, uint32_t) {
    std::optional<Insertion> insertion =
        plan_insertion(traffic, traffic.codec.make_birth(spawn_point, birth), min_delay_ticks);
    if (!insertion) return;
    insertion->order = {get_insertion_rank(spawn_point.stall), cohort.get_due_tick(spawn_point.progress),
                        share, spawn_point.id};
    insertions.add_insertion(*insertion);
  });
}

void decide_births(const Traffic& traffic, const InsertionSet& insertions, Entity& spawn_point,
                   std::vector<Entity>& births) {
  // Its rivals read the lanes of its births from the state of the decision before.
  if (compute_min_delay_ticks(traffic, spawn_point, 0) > 2 * kTicksPerDecision) return;
  SpawnState state = {.excluded_lanes = choose_excluded_lanes(traffic, spawn_point)};
  spawn_point.stall = choose_pending_births(traffic, insertions, spawn_point, state);
  encode_spawn_state(state, spawn_point);
  spawn_point.flags &= ~Entity::kTrappedFlag;
  if (state.excluded_lanes != UINT16_MAX) return;
  if (!find_open_origin(traffic, spawn_point)) spawn_point.flags |= Entity::kTrappedFlag;
  append_parked_births(traffic, spawn_point, births);
}

void advance_spawn_point(const RoadConditions& conditions, Entity& spawn_point, std::vector<Entity>& births) {
  if (spawn_point.is_trapped() && conditions.routes.has_closure_change() &&
      find_open_origin(conditions, spawn_point)) {
    spawn_point.flags &= ~Entity::kTrappedFlag;
  }
  if (spawn_point.location == 0 && spawn_point.timer == 0) return;
  SpawnState state = decode_spawn_state(spawn_point);
  for (PendingBirth& birth : state.births) {
    if (birth.delay_ticks != conditions.tick % kTicksPerDecision + 1) continue;
    Vehicle vehicle = make_next_vehicle(conditions, spawn_point, birth);
    // The origin may have closed since the decision.
    if (is_origin_open(conditions, spawn_point, birth.origin)) {
      start_vehicle(conditions, vehicle);
      append_birth(conditions, vehicle, spawn_point, births);
    }
    birth = {};
  }
  encode_spawn_state(state, spawn_point);
}

void sample_birth_queue(const Traffic& traffic, const Entity& spawn_point, KeyedSums& sums) {
  const uint32_t due_count = count_due_vehicles(traffic, spawn_point, traffic.tick);
  if (due_count == 0) return;
  const uint16_t excluded_lanes = decode_spawn_state(spawn_point).excluded_lanes;
  const uint32_t lane_count = std::popcount(static_cast<uint16_t>(~excluded_lanes));
  visit_birth_lanes(traffic, spawn_point, excluded_lanes, [&](const PendingBirth& birth, uint32_t) {
    const Vehicle vehicle = traffic.codec.make_birth(spawn_point, birth);
    if (const uint32_t max_count = compute_max_birth_queue_count(traffic, vehicle); max_count > 0)
      add_birth_queue_term(vehicle.lane, std::min(due_count / lane_count, max_count), sums);
  });
}

}  // namespace throng
