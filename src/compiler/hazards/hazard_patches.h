#pragma once

#include <vector>

#include "compiler/routes/routing_patches.h"
#include "world/hazards.h"

// What blocking hazards add to the route graph; hazard_contours.h describes their bands.

namespace throng {

/// By cell: a number that is equal for the cells of one level in the same band of each hazard. Empty without
/// blocking hazards.
std::vector<uint32_t> classify_cells_by_band(const World& world);

/// Makes a narrow barrier of each portal between a contour and a wall that is too near for a body.
void mark_contour_gaps(const World& world, MeshPartition& partition);

/// Adds RouteGraph::patch_hazards and their HazardClosables to `writer`, which has the route graph.
void add_patch_hazards(const World& world, WorldFileWriter& writer);

}  // namespace throng
