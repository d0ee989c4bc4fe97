#include "model/vehicle/vehicle_births.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_advance.h"
#include "model/vehicle/vehicle_parking.h"

namespace throng {
namespace {

/// What each vehicle that is due adds to the wait of the last one, as a route's cost.
constexpr uint64_t kBirthWaitMs = kDelayWeight * 2000;
/// Once this many wait, vehicles also start in a slower direction.
constexpr uint32_t kMinDivertingCount = 5;
/// A route that passes the fastest origin within this many streets is no alternative to it.
constexpr int kMaxReturnStreetCount = 8;
/// Bounds the births of one spawn point in a step.
constexpr uint32_t kMaxParkedBirthCount = 100;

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

/// Calls `visit(PendingBirth)` for the first lane of each open origin that is not in `excluded_origins`.
template <typename Visitor>
void visit_open_origins(const RoadConditions& conditions, const Entity& spawn_point,
                        uint32_t excluded_origins, const Visitor& visit) {
  const RoadNetwork& network = conditions.network;
  const auto origins = network.get_origins(conditions.codec.get_flow(spawn_point.cohort));
  for (uint8_t index = 0; index < std::min<size_t>(origins.size(), SpawnState::kMaxIndexCount); ++index) {
    if (((excluded_origins >> index) & 1) == 0 &&
        network.is_open(origins[index].closables, conditions.routes.get_closures())) {
      visit(PendingBirth{.origin = index});
    }
  }
}

/// Calls `visit(PendingBirth, Vehicle)` for each lane of the open origins that `spawn_point` uses.
template <typename Visitor>
void visit_birth_lanes(const RoadConditions& conditions, const Entity& spawn_point, const Visitor& visit) {
  const uint32_t excluded_origins = decode_spawn_state(spawn_point).excluded_origins;
  visit_open_origins(conditions, spawn_point, excluded_origins, [&](PendingBirth birth) {
    Vehicle vehicle = conditions.codec.make_birth(spawn_point, birth);
    const uint32_t lane_count =
        std::min(conditions.network.get_street(vehicle.lane).lanes.count, SpawnState::kMaxIndexCount);
    for (; birth.lane < lane_count; ++birth.lane, ++vehicle.lane) visit(birth, vehicle);
  });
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

/// Whether the route of `birth` soon enters the street of `other`.
bool does_route_return(const RoadConditions& conditions, const Entity& spawn_point, const PendingBirth& birth,
                       const PendingBirth& other) {
  const RoadNetwork& network = conditions.network;
  const Vehicle vehicle = make_next_vehicle(conditions, spawn_point, other);
  Route route = find_birth_route(conditions, spawn_point, birth);
  for (int count = 0; count < kMaxReturnStreetCount && route.turn != kNoIndex; ++count) {
    const uint32_t lane = network.turns[route.turn].to_lane;
    if (network.lanes[lane].street == network.lanes[vehicle.lane].street) return true;
    route = conditions.routes.find_route(vehicle, lane, -vehicle.length_mm);
  }
  return false;
}

/// The origins that the flow does not use: all if none has a route. The last of the vehicles that are due
/// gains by any origin that is slower by less than its wait.
uint16_t choose_excluded_origins(const RoadConditions& conditions, const Entity& spawn_point) {
  std::array<uint32_t, SpawnState::kMaxIndexCount> costs_ms{};
  costs_ms.fill(kNoRouteMs);
  visit_open_origins(conditions, spawn_point, 0, [&](const PendingBirth& birth) {
    costs_ms[birth.origin] = find_birth_route(conditions, spawn_point, birth).cost_ms;
  });
  const auto best = static_cast<uint8_t>(std::ranges::min_element(costs_ms) - costs_ms.begin());
  const uint32_t due_count = count_due_vehicles(conditions, spawn_point, conditions.tick);
  const uint64_t max_cost_ms =
      costs_ms[best] + (due_count >= kMinDivertingCount ? kBirthWaitMs * due_count : 0);
  uint32_t used_origins = 0;
  for (uint8_t origin = 0; origin < costs_ms.size(); ++origin) {
    if (costs_ms[origin] != kNoRouteMs && costs_ms[origin] <= max_cost_ms &&
        (origin == best ||
         !does_route_return(conditions, spawn_point, {.origin = origin}, {.origin = best}))) {
      used_origins |= 1U << origin;
    }
  }
  return static_cast<uint16_t>(~used_origins);
}

/// The first open origin, if there is one.
std::optional<PendingBirth> find_open_origin(const RoadConditions& conditions, const Entity& spawn_point,
                                             uint32_t excluded_origins) {
  std::optional<PendingBirth> first;
  visit_open_origins(conditions, spawn_point, excluded_origins, [&](const PendingBirth& birth) {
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
  const std::optional<PendingBirth> origin = find_open_origin(conditions, spawn_point, 0);
  if (!origin) return;
  const uint32_t due_count = count_due_vehicles(conditions, spawn_point, conditions.tick + 1);
  for (uint32_t index = 0; index < std::min(due_count, kMaxParkedBirthCount); ++index) {
    Vehicle vehicle = make_next_vehicle(conditions, spawn_point, *origin);
    vehicle.set_flag(kAtOriginFlag, true);
    park_vehicle(conditions, vehicle);
    append_birth(conditions, vehicle, spawn_point, births);
  }
}

/// A lane on which a spawn point precedes all other insertions, and has a route.
struct BirthOption {
  PendingBirth birth;
  const Insertion* insertion = nullptr;
  /// The lowest is best: the route's cost, and a rotation over the lanes.
  std::pair<uint32_t, uint32_t> rank;
};

std::vector<BirthOption> list_birth_options(const Traffic& traffic, const InsertionSet& insertions,
                                            const Entity& spawn_point) {
  std::vector<BirthOption> options;
  visit_birth_lanes(traffic, spawn_point, [&](const PendingBirth& birth, const Vehicle& vehicle) {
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
  for (auto [birth, insertion, rank] : list_birth_options(traffic, insertions, spawn_point)) {
    const int32_t delay_ticks =
        std::max(insertion->delay_ticks, compute_min_delay_ticks(traffic, spawn_point, count));
    if (count == state.births.size() || delay_ticks > kTicksPerDecision) break;
    if (((state.excluded_origins >> birth.origin) & 1) != 0) continue;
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
  visit_birth_lanes(traffic, spawn_point, [&](const PendingBirth&, const Vehicle& vehicle) {
    std::optional<Insertion> insertion = plan_insertion(traffic, vehicle, min_delay_ticks);
    if (!insertion) return;
    insertion->order = {get_insertion_rank(spawn_point.stall), cohort.get_due_tick(spawn_point.progress),
                        share, spawn_point.id};
    insertions.add_insertion(*insertion);
  });
}

void decide_births(const Traffic& traffic, const InsertionSet& insertions, Entity& spawn_point,
                   std::vector<Entity>& births) {
  // Its rivals read the origins of its births from the state of the decision before.
  if (compute_min_delay_ticks(traffic, spawn_point, 0) > 2 * kTicksPerDecision) return;
  SpawnState state = {.excluded_origins = choose_excluded_origins(traffic, spawn_point)};
  spawn_point.stall = choose_pending_births(traffic, insertions, spawn_point, state);
  encode_spawn_state(state, spawn_point);
  spawn_point.flags &= ~Entity::kTrappedFlag;
  if (state.excluded_origins != UINT16_MAX) return;
  if (!find_open_origin(traffic, spawn_point, 0)) spawn_point.flags |= Entity::kTrappedFlag;
  append_parked_births(traffic, spawn_point, births);
}

void advance_spawn_point(const RoadConditions& conditions, Entity& spawn_point, std::vector<Entity>& births) {
  if (spawn_point.is_trapped() && conditions.routes.has_closure_change() &&
      find_open_origin(conditions, spawn_point, 0)) {
    spawn_point.flags &= ~Entity::kTrappedFlag;
  }
  if (spawn_point.location == 0 && spawn_point.timer == 0) return;
  SpawnState state = decode_spawn_state(spawn_point);
  for (PendingBirth& birth : state.births) {
    if (birth.delay_ticks != conditions.tick % kTicksPerDecision + 1) continue;
    Vehicle vehicle = make_next_vehicle(conditions, spawn_point, birth);
    // The origin may have closed since the decision.
    if (find_open_origin(conditions, spawn_point, ~(1U << birth.origin))) {
      start_vehicle(conditions, vehicle);
      append_birth(conditions, vehicle, spawn_point, births);
    }
    birth = {};
  }
  encode_spawn_state(state, spawn_point);
}

void sample_birth_queue(const RoadConditions& conditions, const Entity& spawn_point, KeyedSums& sums) {
  const uint32_t due_count = count_due_vehicles(conditions, spawn_point, conditions.tick);
  if (due_count == 0) return;
  std::vector<uint32_t> lanes;
  visit_birth_lanes(conditions, spawn_point,
                    [&](const PendingBirth&, const Vehicle& vehicle) { lanes.push_back(vehicle.lane); });
  for (uint32_t index = 0; index < lanes.size(); ++index)
    add_birth_queue_term(lanes[index], (due_count + index) / lanes.size(), sums);
}

}  // namespace throng
