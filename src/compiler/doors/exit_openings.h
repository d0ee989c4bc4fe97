#pragma once

#include <span>
#include <vector>

#include "compiler/doors/door_lines.h"
#include "compiler/doors/exit_borders.h"

namespace throng {

/// A doorway at an exit, or the door that a thin exit along a wall stands for. The exit removes the bodies
/// that would slow the crowd in it, so it needs a flow limit to keep its capacity.
struct ExitOpening {
  uint32_t level = 0;
  /// The limit acts on this border, or on `line` if it is null.
  const ExitBorder* border = nullptr;
  Line line;
  double width_mm = 0;
  /// From 1. Without a doorway it rises with the distance by which the exit reaches into the room, so that an
  /// opening turns into an area without a jump in the flow.
  double flow_factor = 1;
};

/// The openings of the exits that have no `flow_limit`, except those in which one of `doors` has one. Warns
/// of an exit that is much wider than a doorway that it covers.
std::vector<ExitOpening> list_exit_openings(const Scenario& scenario, const Mesh& mesh,
                                            std::span<const DoorLine> doors, ExitBorders& borders,
                                            CompileErrors& errors);

}  // namespace throng
