#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "base/types.h"
#include "spatial/geometry.h"
#include "world/household_row.h"
#include "world/random.h"
#include "world/run_definition.h"

// Entity IDs: the persons of the censuses are numbered from 0 in the order of their rows, and then the agents
// of the other cohorts in cohort order. Pedestrian spawn points follow them, except that origins start at
// kFirstOriginId. Vehicle spawn points start at kFirstVehicleSpawnPointId.

namespace throng {

inline constexpr EntityId kFirstOriginId = get_class_info(EntityClass::kOrigin).first_id;
inline constexpr EntityId kFirstCarOriginId = get_class_info(EntityClass::kCarOrigin).first_id;

inline constexpr EntityId kFirstVehicleSpawnPointId =
    get_class_info(EntityClass::kVehicleSpawnPoint).first_id;

/// A distribution as `interval_count` + 1 quantiles, from Population::quantiles[first]. Their probabilities
/// are equally spaced, unless it `has_probabilities` or `interval_count` is kGradedIntervalCount.
struct QuantileTable {
  /// A graded table is symmetric. Its intervals have the probability 2^-10 in the middle; in each tail,
  /// beyond 2^-7, their size halves after every 8, down to 2^-32.
  static constexpr uint32_t kGradedIntervalCount = 2 * (512 + 22 * 8);

  uint32_t first = 0;
  uint32_t interval_count = 0;
  /// Nonzero if the quantiles are followed by the probability at which each interval starts, in units of
  /// 2^-31.
  uint32_t has_probabilities = 0;

  /// The binary logarithm of the size of a graded table's interval at `tail_probability`, both times 2^32.
  static int compute_graded_shift(uint32_t tail_probability) {
    return std::clamp(28 - std::countl_zero(tail_probability), 0, 22);
  }
};

/// An intermediate target.
struct Via {
  uint32_t zone = 0;
  /// Agents stay in the zone up to this tick; kNoTick when they only pass through.
  Tick until = kNoTick;
  /// Its index in Carriers::stops, or kNoIndex. The last vias of a cohort with a shuttle are its stops, of
  /// which an agent visits one.
  uint32_t stop = kNoIndex;

  bool is_stop() const { return stop != kNoIndex; }
};

/// A group, source or vehicle flow, in that order; its agents have the IDs from `first_id`. The households of
/// one mode and evacuation zone are a source or a vehicle flow too, but have the IDs of their census rows.
struct Cohort {
  enum class Kind : uint32_t { kGroup, kSource, kVehicleFlow };
  Kind kind = Kind::kGroup;
  EntityId first_id = 0;
  uint32_t count = 0;
  /// The interval of the births; zero for a group.
  Tick start = 0;
  Tick end = 0;
  /// Nonzero for households.
  uint32_t is_households = 0;
  /// The evacuation zone of households, which is also its startable, or kNoIndex. `start`, `end` and
  /// `departure_ticks` are relative to the start of that zone.
  uint32_t zone = kNoIndex;
  /// Only for a cohort with origins.
  QuantileTable departure_ticks;

  // Pedestrians only.
  uint32_t level = 0;
  QuantileTable speed_mm_per_s;
  QuantileTable radius_mm;
  QuantileTable start_delay_ticks;
  uint32_t max_radius_mm = 0;
  uint32_t first_via = 0;
  uint32_t via_count = 0;
  uint32_t exit_set = 0;
  /// Replaces `exit_set` while none of its exits is open and reachable.
  uint32_t fallback_exit_set = 0;
  /// ProfileSpec::uninformed_share.
  float uninformed_share = 0;
  /// Nonzero if its pedestrians use no stairs and no escalators.
  uint32_t is_step_free = 0;
  /// CohortSpec::train and CohortSpec::per_arrival.
  uint32_t train = kNoIndex;
  uint32_t per_arrival = 0;

  // In a patched variant, its first `kept_count` agents have their IDs of the baseline, and the others follow
  // all of those. The shifts are added to the consecutive IDs, modulo 2^32.
  uint32_t kept_count = 0;
  uint32_t kept_id_shift = 0;
  uint32_t added_id_shift = 0;

  uint32_t get_exit_set(bool is_fallback) const { return is_fallback ? fallback_exit_set : exit_set; }

  /// Not for households.
  EntityId get_agent_id(uint32_t index) const {
    return first_id + index + (index < kept_count ? kept_id_shift : added_id_shift);
  }

  /// The first ID of the next cohort.
  EntityId get_end_id() const { return first_id + (is_households != 0 ? 0 : count); }

  /// The first tick whose state may contain agent `index` of the cohort; evenly spaced over [start, end].
  Tick get_due_tick(uint32_t index) const {
    return start + static_cast<Tick>(uint64_t{end - start} * index / count);
  }
};

/// The tick from which the departures of `cohort` count; kNoTick if the step from `tick` may not know it.
inline Tick find_zone_start_tick(const RunDefinition& definition, const Cohort& cohort, Tick tick) {
  return cohort.zone == kNoIndex ? 0 : definition.find_start_tick(cohort.zone, tick);
}

/// A fixed position at which the agents `first_index` + n * `index_stride` of a source are born, in order.
/// For households, these are indices of Population::origin_agent_ids.
/// It is at least the cohort's maximum radius from walls. Bodies born at two points that are
/// enabled in the same step never overlap.
struct SpawnPoint {
  Point3 position;
  uint32_t cell = 0;
  uint32_t cohort = 0;
  uint32_t first_index = 0;
  uint32_t index_stride = 1;
  /// At least 1.
  uint32_t birth_count = 0;
  /// Above 1 only where more sources share an area than it has room for spawn points.
  uint32_t period = 1;
  uint32_t phase = 0;
  /// The HouseholdRow of an origin, otherwise kNoIndex.
  uint32_t row = kNoIndex;

  bool is_origin() const { return row != kNoIndex; }

  /// The index of the agent of birth number `birth` (Entity::progress).
  uint32_t get_agent_index(uint32_t birth) const { return first_index + birth * index_stride; }

  /// Whether the point may give birth in the step from `tick`.
  bool is_enabled(Tick tick) const { return tick % period == phase; }
};

/// The spawn point of the cars of one census row and mode at one point of a street.
struct CarOrigin {
  /// The element of RoadNetwork::flows that has its position and its directions.
  uint32_t flow = 0;
  uint32_t cohort = 0;
  uint32_t row = 0;
  /// Its cars are these elements of Population::car_ids. There is at least one.
  uint32_t first_index = 0;
  uint32_t birth_count = 0;
  uint32_t person_count = 0;
};

/// Who is in the world; nothing here depends on the seed or on closures.
struct Population {
  /// Indexed by Entity::cohort.
  std::span<const Cohort> cohorts;
  std::span<const Via> vias;
  std::span<const int32_t> quantiles;
  /// Exit set i is exit_set_members[exit_set_offsets[i]] up to the next offset: ascending exit indices.
  /// The sets are distinct, and set 0 holds all exits.
  std::span<const uint32_t> exit_set_offsets;
  std::span<const uint32_t> exit_set_members;
  std::span<const SpawnPoint> spawn_points;
  /// The census rows that have persons in the evacuation area, and then a row for each source.
  std::span<const HouseholdRow> origin_rows;
  /// The IDs that the origins of households give birth to; ascending for each origin.
  std::span<const EntityId> origin_agent_ids;
  std::span<const EntityId> car_ids;
  /// Ascending by x.
  std::span<const CarOrigin> car_origins;
  /// Census row i has the elements of `home_flows` from home_offsets[i] up to the next offset. Its
  /// households take them in turn. Both are empty if no household has a car.
  std::span<const uint32_t> home_offsets;
  std::span<const uint32_t> home_flows;
  /// The number of agents of all cohorts.
  uint32_t agent_count = 0;
  /// Exceeds the ID of every agent.
  uint32_t id_count = 0;
  /// The cohort of vehicle flow 0.
  uint32_t first_vehicle_cohort = 0;

  std::span<const Via> get_vias(const Cohort& cohort) const {
    return vias.subspan(cohort.first_via, cohort.via_count);
  }

  /// Via::stop of the pending zone of `pedestrian`; kNoIndex if it has none.
  uint32_t find_pending_stop(const Entity& pedestrian) const {
    const Cohort& cohort = cohorts[pedestrian.cohort];
    return pedestrian.stage < cohort.via_count ? vias[cohort.first_via + pedestrian.stage].stop : kNoIndex;
  }

  std::span<const uint32_t> get_exits(uint32_t exit_set) const {
    return exit_set_members.subspan(exit_set_offsets[exit_set],
                                    exit_set_offsets[exit_set + 1] - exit_set_offsets[exit_set]);
  }

  EntityId get_spawn_point_id(uint32_t index) const {
    return (spawn_points[index].is_origin() ? kFirstOriginId : id_count) + index;
  }

  const SpawnPoint& get_spawn_point(EntityId id) const {
    return spawn_points[id - (id >= kFirstOriginId ? kFirstOriginId : id_count)];
  }

  /// The ID of the agent of birth number `birth` at `point`.
  EntityId get_newborn_id(const SpawnPoint& point, uint32_t birth) const {
    const Cohort& cohort = cohorts[point.cohort];
    const uint32_t index = point.get_agent_index(birth);
    return cohort.is_households != 0 ? origin_agent_ids[index] : cohort.get_agent_id(index);
  }

  /// The first tick, from the start of its zone, whose state may contain that agent.
  Tick draw_due_tick(const SpawnPoint& point, uint32_t birth, uint64_t seed) const {
    const Cohort& cohort = cohorts[point.cohort];
    const uint32_t index = point.get_agent_index(birth);
    if (!point.is_origin()) return cohort.get_due_tick(index);
    // The row of a source has consecutive IDs, also where a patch has added agents.
    const EntityId id =
        cohort.is_households != 0 ? origin_agent_ids[index] : origin_rows[point.row].first_id + index;
    return draw_departure_ticks(cohort, point.row, id, seed);
  }

  /// The delay of the person `id` of `row`. Household h of a row's H departs at the quantile (h + u) / H,
  /// with u drawn from its first ID, so even a small row follows the distribution closely.
  Tick draw_departure_ticks(const Cohort& cohort, uint32_t row, EntityId id, uint64_t seed) const {
    const HouseholdRow& persons = origin_rows[row];
    const uint32_t household = persons.find_household(id);
    const uint64_t fraction =
        draw_random_bits(seed, persons.get_first_id(household), RandomPurpose::kDeparture) >> 32;
    const uint64_t probability = (uint64_t{household} << 32 | fraction) / persons.household_count;
    return sample_table(cohort.departure_ticks, probability << 32);
  }

  const CarOrigin& get_car_origin(EntityId id) const { return car_origins[id - kFirstCarOriginId]; }

  /// The element of RoadNetwork::flows at which the vehicle `id` of `cohort` starts, or at which the spawn
  /// point or origin `id` is.
  uint32_t find_start_flow(EntityId id, uint32_t cohort) const {
    return car_origins.empty() || cohorts[cohort].is_households == 0 ? cohort - first_vehicle_cohort
                                                                     : find_home_flow(id);
  }

  /// The same for a household's car or a car origin.
  uint32_t find_home_flow(EntityId id) const;

  /// One for an agent; the unborn agents of a spawn point or an origin; zero for any other entity.
  uint32_t count_agents(const Entity& entity) const;

  /// The persons of those agents.
  uint32_t count_persons(const Entity& entity) const;

  /// The persons in `agent` besides the first.
  uint32_t count_passengers(const Entity& agent) const {
    const bool has_household = agent.is_car() && cohorts[agent.cohort].is_households != 0;
    return has_household ? count_car_occupants(origin_rows, agent.id) - 1 : 0;
  }

  /// The value of `table` at the probability that the high 32 of `random_bits` give, rounded to nearest.
  int32_t sample_table(const QuantileTable& table, uint64_t random_bits) const {
    if (table.has_probabilities != 0) return sample_curve(table, static_cast<int32_t>(random_bits >> 33));
    if (table.interval_count == QuantileTable::kGradedIntervalCount)
      return sample_graded_table(table, static_cast<uint32_t>(random_bits >> 32));
    if (table.interval_count == 0) return quantiles[table.first];
    const uint64_t scaled = (random_bits >> 32) * table.interval_count;
    return interpolate_quantiles(table.first + (scaled >> 32), static_cast<uint32_t>(scaled));
  }

  /// For a table that has probabilities; `probability` is in their units.
  int32_t sample_curve(const QuantileTable& table, int32_t probability) const {
    const auto starts = quantiles.subspan(table.first + table.interval_count + 1, table.interval_count);
    const auto next = std::upper_bound(starts.begin() + 1, starts.end(), probability);
    const int64_t width = (next == starts.end() ? int64_t{1} << 31 : *next) - next[-1];
    return interpolate_quantiles(table.first + (next - starts.begin() - 1),
                                 static_cast<uint32_t>((int64_t{probability - next[-1]} << 32) / width));
  }

  /// `probability` is in units of 2^-32.
  int32_t sample_graded_table(const QuantileTable& table, uint32_t probability) const {
    const uint32_t tail_probability = std::min(probability, ~probability);
    const int shift = QuantileTable::compute_graded_shift(tail_probability);
    const uint32_t tail_index = 8 * shift + (tail_probability >> shift);
    const uint32_t index =
        probability == tail_probability ? tail_index : table.interval_count - 1 - tail_index;
    return interpolate_quantiles(table.first + index,
                                 static_cast<uint32_t>(uint64_t{probability} << (32 - shift)));
  }

  /// The value at `fraction` times 2^-32 of the way from quantiles[index] to the next.
  int32_t interpolate_quantiles(size_t index, uint32_t fraction) const {
    const uint64_t step = static_cast<uint32_t>(quantiles[index + 1] - quantiles[index]);
    return quantiles[index] + static_cast<int32_t>((step * fraction + 0x80000000) >> 32);
  }

  int32_t draw_speed_mm_per_s(const Cohort& cohort, uint64_t seed, EntityId id) const {
    return sample_table(cohort.speed_mm_per_s, draw_random_bits(seed, id, RandomPurpose::kSpeed));
  }

  int32_t draw_radius_mm(const Cohort& cohort, uint64_t seed, EntityId id) const {
    if (cohort.radius_mm.interval_count == 0) return static_cast<int32_t>(cohort.max_radius_mm);
    return sample_table(cohort.radius_mm, draw_random_bits(seed, id, RandomPurpose::kRadius));
  }

  Tick draw_start_delay(const Cohort& cohort, uint64_t seed, EntityId id) const {
    return sample_table(cohort.start_delay_ticks, draw_random_bits(seed, id, RandomPurpose::kStartDelay));
  }
};

}  // namespace throng
