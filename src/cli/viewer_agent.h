#pragma once

#include <nlohmann/json_fwd.hpp>

#include "query/run_reader.h"

// The route `ticks/T/agents/ID` (docs/viewer.md).

namespace throng {

/// The state of the agent, bus or cabin `id`, or null if it is not within `radius_mm` of `center` on either
/// axis. Stored ticks have no index by ID, so it reads boxes of increasing size.
nlohmann::json read_agent_state(RunReader& reader, Tick tick, EntityId id, const Point2& center,
                                uint32_t radius_mm);

}  // namespace throng
