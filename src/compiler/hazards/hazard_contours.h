#pragma once

#include <vector>

#include "compiler/compile_errors.h"
#include "spatial/noding.h"
#include "world/hazards.h"
#include "world/world.h"

// The delays of a blocking hazard are divided into bands of equal width, and no arrival is a band of its own.
// The contours between bands are edges of the mesh, and a routing patch lies within one band.

namespace throng {

/// By hazard: the width of its bands, in ticks. Only the compiler reads it.
inline constexpr std::string_view kHazardBandSection = "hazard.band_widths";

constexpr Tick find_arrival_band(Tick delay, Tick band_width) {
  return delay == kNoTick ? kNoTick : delay / band_width;
}

/// A contour that passes a wall at less than this distance leaves no way between them.
int32_t compute_min_contour_clearance_mm(const WorldHeader& header);

/// Appends the contours on `mesh` to `constraints`, by level, and a line across each gap between a contour
/// and a wall that no body passes. `writer` has the hazards, and gains kHazardBandSection.
void add_hazard_contours(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                         std::vector<std::vector<Segment>>& constraints, WorldFileWriter& writer,
                         CompileErrors& errors);

}  // namespace throng
