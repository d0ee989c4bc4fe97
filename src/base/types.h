#pragma once

#include <cstdint>
#include <limits>

namespace throng {

/// Index of a state; tick 0 is the initial state, and the step from tick T produces tick T + 1.
using Tick = uint32_t;
/// Version of the region map.
using Epoch = uint32_t;
/// Counter that each start and each recovery of a run increments.
using Generation = uint32_t;
/// Identity of a node process and its data directory.
using NodeId = uint32_t;
/// Identity of an entity; derived from the scenario alone, so it is equal in every variant.
using EntityId = uint32_t;

/// The absent value of a 32-bit index.
inline constexpr uint32_t kNoIndex = std::numeric_limits<uint32_t>::max();
/// A tick that no run reaches.
inline constexpr Tick kNoTick = std::numeric_limits<Tick>::max();
inline constexpr int kTicksPerSecond = 10;
inline constexpr int kMillimetresPerMetre = 1000;

}  // namespace throng
