#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "base/types.h"
#include "spatial/geometry.h"
#include "world/entity_class.h"
#include "world/random.h"

// Entity IDs: the agents of all cohorts are numbered from 0 in cohort order. Pedestrian spawn points follow
// them, except that origins start at kFirstOriginId. Vehicle spawn points start at kFirstVehicleSpawnPointId.

namespace throng {

inline constexpr EntityId kFirstOriginId = get_class_info(EntityClass::kOrigin).first_id;
/// The Entity::speed of an origin is the number of persons that are still indoors there.
inline constexpr uint32_t kMaxOriginPersonCount = UINT16_MAX;

inline constexpr EntityId kFirstVehicleSpawnPointId =
    get_class_info(EntityClass::kVehicleSpawnPoint).first_id;

/// A distribution as `interval_count` + 1 quantiles, from Population::quantiles[first]. Their probabilities
/// are equally spaced, unless `interval_count` is kGradedIntervalCount.
struct QuantileTable {
  /// A graded table is symmetric. Its intervals have the probability 2^-10 in the middle; in each tail,
  /// beyond 2^-7, their size halves after every 8, down to 2^-32.
  static constexpr uint32_t kGradedIntervalCount = 2 * (512 + 22 * 8);

  uint32_t first = 0;
  uint32_t interval_count = 0;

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
};

/// A group, source or vehicle flow, in that order; its agents have the IDs from `first_id`.
struct Cohort {
  enum class Kind : uint32_t { kGroup, kSource, kVehicleFlow };
  Kind kind = Kind::kGroup;
  EntityId first_id = 0;
  uint32_t count = 0;
  /// The interval of the births; zero for a group.
  Tick start = 0;
  Tick end = 0;

  // Pedestrians only.
  uint32_t level = 0;
  QuantileTable speed_mm_per_s;
  QuantileTable radius_mm;
  QuantileTable start_delay_ticks;
  /// Only for a source with origins.
  QuantileTable departure_ticks;
  uint32_t max_radius_mm = 0;
  uint32_t first_via = 0;
  uint32_t via_count = 0;
  uint32_t exit_set = 0;
  /// ProfileSpec::uninformed_share.
  float uninformed_share = 0;

  /// The first tick whose state may contain agent `index` of the cohort; evenly spaced over [start, end].
  Tick get_due_tick(uint32_t index) const {
    return start + static_cast<Tick>(uint64_t{end - start} * index / count);
  }
};

/// The people of one area, who wait indoors as no agents, in households of one. They have consecutive IDs,
/// and depart in that order. The origins of the area take them in turn.
struct OriginRow {
  EntityId first_id = 0;
  uint32_t household_count = 0;
};

/// A fixed position at which the agents `first_index` + n * `index_stride` of a source are born, in order.
/// For an origin, these are the households of its row.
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
  /// The OriginRow of an origin, otherwise kNoIndex.
  uint32_t row = kNoIndex;

  bool is_origin() const { return row != kNoIndex; }

  /// The index in the cohort or the row of birth number `birth` (Entity::progress).
  uint32_t get_agent_index(uint32_t birth) const { return first_index + birth * index_stride; }

  /// Whether the point may give birth in the step from `tick`.
  bool is_enabled(Tick tick) const { return tick % period == phase; }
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
  std::span<const OriginRow> origin_rows;
  /// The number of agents of all cohorts.
  uint32_t agent_count = 0;
  /// The cohort of vehicle flow 0.
  uint32_t first_vehicle_cohort = 0;

  std::span<const Via> get_vias(const Cohort& cohort) const {
    return vias.subspan(cohort.first_via, cohort.via_count);
  }

  std::span<const uint32_t> get_exits(uint32_t exit_set) const {
    return exit_set_members.subspan(exit_set_offsets[exit_set],
                                    exit_set_offsets[exit_set + 1] - exit_set_offsets[exit_set]);
  }

  EntityId get_spawn_point_id(uint32_t index) const {
    return (spawn_points[index].is_origin() ? kFirstOriginId : agent_count) + index;
  }

  const SpawnPoint& get_spawn_point(EntityId id) const {
    return spawn_points[id - (id >= kFirstOriginId ? kFirstOriginId : agent_count)];
  }

  /// The ID of the agent of birth number `birth` at `point`.
  EntityId get_newborn_id(const SpawnPoint& point, uint32_t birth) const {
    return (point.is_origin() ? origin_rows[point.row].first_id : cohorts[point.cohort].first_id) +
           point.get_agent_index(birth);
  }

  /// The first tick whose state may contain that agent. Household h of a row's H departs at the quantile
  /// (h + u) / H, with u drawn from its ID, so even a small row follows the distribution closely.
  Tick draw_due_tick(const SpawnPoint& point, uint32_t birth, uint64_t seed) const {
    const Cohort& cohort = cohorts[point.cohort];
    const uint32_t index = point.get_agent_index(birth);
    if (!point.is_origin()) return cohort.get_due_tick(index);
    const uint64_t fraction =
        draw_random_bits(seed, get_newborn_id(point, birth), RandomPurpose::kDeparture) >> 32;
    const uint64_t probability = (uint64_t{index} << 32 | fraction) / origin_rows[point.row].household_count;
    return sample_table(cohort.departure_ticks, probability << 32);
  }

  /// The value of `table` at the probability that the high 32 of `random_bits` give, rounded to nearest.
  int32_t sample_table(const QuantileTable& table, uint64_t random_bits) const {
    if (table.interval_count == QuantileTable::kGradedIntervalCount)
      return sample_graded_table(table, static_cast<uint32_t>(random_bits >> 32));
    if (table.interval_count == 0) return quantiles[table.first];
    const uint64_t scaled = (random_bits >> 32) * table.interval_count;
    return interpolate_quantiles(table.first + (scaled >> 32), static_cast<uint32_t>(scaled));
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
