#pragma once

#include <span>

#include "model/pedestrian/pedestrian_subsystem.h"

// People who see that a limit admits them in turn do not press on. Those whom a stated flow limit has not
// served get the highest DoorState::metered_level, each slowed pedestrian copies the level of those just
// ahead of it, and a level that nobody renews falls to 0. So the state spreads backwards through a queue, and
// ends with it.

namespace throng {

constexpr bool is_metered_level_due(Tick tick) {
  return tick % 10 == 0;
}

/// Sets DoorState::metered_level of the owned pedestrians in StepOutput::next. `waiting_slots` are those that
/// a limit has not served.
void update_metered_levels(const PedestrianCall& call, std::span<const uint32_t> waiting_slots);

}  // namespace throng
