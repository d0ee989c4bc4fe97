#pragma once

#include <array>
#include <span>

#include "partition/region_map.h"

// What the border between two regions costs when they have different owners.

namespace throng {

/// The counted work of sending and receiving one entity, in the unit of StepWork::get_cost.
inline constexpr uint64_t kReceivedEntityCost = 180;

/// Of a region's agents, in 255ths, those near its sides: the low and the high one of x, and then of y.
using SideFractions = std::array<uint8_t, 4>;

/// Of agents at `positions`; without any, of agents that are spread evenly.
SideFractions measure_side_fractions(const Box3& bounds, std::span<const Point3> positions);

/// Per tick, as fractions of the entities of a region.
struct BorderFractions {
  double received = 0;
  double stepped = 0;
};

/// Contains the regions for which estimate_border_fractions with `reader` is positive in any round.
Box3 bound_border(const Region& reader);

/// Whether the two share a face or face each other, rather than an edge or a corner.
bool are_facing(const Box3& first, const Box3& second);

/// What the owner of `reader` needs of `source`, which faces it, in rounds of `round_ticks`. It omits the
/// longer ranges of traffic.
BorderFractions estimate_border_fractions(const Region& reader, const Region& source,
                                          const SideFractions& sides, Tick round_ticks);

/// Per tick, the width of the band whose entities count for the bound on ghosts.
double compute_foreign_depth_mm(Tick round_ticks);

}  // namespace throng
