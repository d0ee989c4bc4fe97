#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/roads/road_arrays.h"

namespace throng {

/// Where the entries of Scenario::junctions apply.
struct JunctionSpecLocations {
  /// By entry: a junction of the layout, or kNoIndex.
  std::vector<uint32_t> junctions;
  /// For each fixed-time signal on a road without a junction there: the junction that it needs.
  std::vector<WayOverlap> missing_junctions;
};

JunctionSpecLocations locate_junction_specs(const RoadLayout& layout);

/// Sets the control and the phases of each junction, and the priorities of its turns. It reads Turn::feeder.
/// `spec_junctions` is JunctionSpecLocations::junctions.
void add_junction_controls(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                           std::span<const uint32_t> spec_junctions, CompileErrors& errors,
                           RoadArrays& arrays);

}  // namespace throng
