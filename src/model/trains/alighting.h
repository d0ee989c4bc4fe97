#pragma once

#include "model/core/step_call.h"
#include "world/trains.h"

// The spawn points in the doors of a train. Entity::timer is the tick after the arrival that brings the next
// agent, or kNoTick before the timetable starts. Entity::kTrappedFlag is set while that agent is overdue
// because the train is closed.

namespace throng {

inline bool has_train_arrived(const Entity& spawn_point, Tick tick) {
  return spawn_point.timer <= tick + 1 && !spawn_point.is_trapped();
}

/// Postpones the due `spawn_point` to the first arrival after a closure of its train. Returns whether it is
/// the turn of its next agent to alight.
bool update_alighting_turn(const StepCall& call, const Train& train, Entity& spawn_point);

/// Tallies the birth at `spawn_point` that Entity::progress has just counted, and schedules the next.
void record_alighting(const StepCall& call, const Train& train, Entity& spawn_point);

}  // namespace throng
