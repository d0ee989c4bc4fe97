#pragma once

#include "scenario/scenario.h"
#include "world/world_file.h"

namespace throng {

/// Adds the scenario's events, its start ticks and the IDs of its closables.
void add_event_sections(const Scenario& scenario, WorldFileWriter& writer);

}  // namespace throng
