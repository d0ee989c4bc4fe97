#pragma once

#include "model/vehicle/vehicle_tables.h"

namespace throng {

/// The unborn vehicles of a flow's spawn point or of a car origin, as the step from one tick knows them. They
/// are numbered from the next one.
class BirthSchedule {
 public:
  BirthSchedule(const VehicleRules::Tables& tables, const Entity& spawn_point, Tick tick)
      : tables_(tables),
        cohort_(tables.population.cohorts[spawn_point.cohort]),
        origin_(cohort_.is_households != 0 ? &tables.population.get_car_origin(spawn_point.id) : nullptr),
        next_(get_next_birth(spawn_point)),
        start_tick_(find_zone_start_tick(tables.starts, cohort_, tick)) {}

  uint32_t count_unborn() const { return count_all() - next_; }

  /// The share of its vehicles that is born, in units of 2^-32.
  uint32_t compute_born_share() const { return static_cast<uint32_t>((uint64_t{next_} << 32) / count_all()); }

  EntityId get_id(uint32_t index) const {
    return origin_ == nullptr ? cohort_.get_agent_id(next_ + index)
                              : tables_.population.car_ids[origin_->first_index + next_ + index];
  }

  /// The first tick whose state may contain vehicle `index`; kNoTick until its evacuation zone starts.
  Tick compute_due_tick(uint32_t index) const {
    if (origin_ == nullptr) return cohort_.get_due_tick(next_ + index);
    return start_tick_ == kNoTick ? kNoTick : start_tick_ + draw_delay_ticks(index);
  }

  /// For a car origin: the same, counted from the start of its zone.
  Tick draw_delay_ticks(uint32_t index) const {
    return tables_.population.draw_departure_ticks(cohort_, origin_->row, get_id(index), tables_.seed);
  }

  uint32_t count_due(Tick tick) const {
    const auto indices = std::views::iota(0U, count_unborn());
    const auto is_due = [&](uint32_t index) { return compute_due_tick(index) <= tick; };
    return static_cast<uint32_t>(std::ranges::partition_point(indices, is_due) - indices.begin());
  }

 private:
  uint32_t count_all() const { return origin_ == nullptr ? cohort_.count : origin_->birth_count; }

  const VehicleRules::Tables& tables_;
  const Cohort& cohort_;
  /// Null for a flow.
  const CarOrigin* origin_;
  uint32_t next_;
  Tick start_tick_;
};

}  // namespace throng
