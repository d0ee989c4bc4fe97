#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/compile_errors.h"
#include "compiler/roads/road_ways.h"
#include "world/road_network.h"

namespace throng {

/// The turn restrictions of a scenario, as paths of at least two arcs of edges that no vehicle may drive.
struct ForbiddenPaths {
  /// Ascending by their last arc.
  std::vector<std::vector<uint32_t>> paths;

  /// The indices of the paths that end with `edge_arc`.
  RoadSlice find_paths(uint32_t edge_arc) const;

  /// Whether `edge_arcs`, which is not empty, ends with one of the paths.
  bool has_suffix_of(std::span<const uint32_t> edge_arcs) const;
};

/// `edges` is the result of make_edge_graph. Adds an error for a restriction whose roads do not meet, or meet
/// more than once while it has no `at`.
ForbiddenPaths list_forbidden_paths(const Scenario& scenario, const WayGraph& edges, CompileErrors& errors);

}  // namespace throng
