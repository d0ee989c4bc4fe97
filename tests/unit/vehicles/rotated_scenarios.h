#pragma once

#include <cstdint>
#include <string>

// Seeded road layouts at a random rotation and with a random driving side, in which every vehicle can finish.

namespace throng {

/// A junction of 3 to 5 arms with a signal of either kind, a priority road, a zipper or a roundabout, and
/// saturated flows for all turns.
std::string make_controlled_junction_scenario(uint32_t seed);

/// A grid with blocks of 25 to 110 m, priority roads, one-way streets, and about twice the vehicles that it
/// holds.
std::string make_district_scenario(uint32_t seed);

/// Single tracks that form a tree, with flows in both directions and closures.
std::string make_single_track_scenario(uint32_t seed);

enum class RoadDivision : uint8_t { kWhole, kCut, kOpenDoors };

/// Four roads that form a block, with overloaded flows. The scenarios of one seed differ only in that each
/// road is cut into pieces of 2 to 40 m, or is crossed by open doors.
std::string make_divided_scenario(uint32_t seed, RoadDivision division);

}  // namespace throng
