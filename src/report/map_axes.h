#pragma once

#include <string>

#include "scenario/coordinate_converter.h"

namespace throng {

/// The scenario's coordinates along the left and bottom sides of a map. Lengths are in the units of the view
/// box, in which the map spans from (0, 0) to (`width`, `height`).
struct MapAxes {
  ScenarioPoint top_left;
  ScenarioPoint bottom_right;
  double width = 0;
  double height = 0;
  /// The space between the map and the axes.
  double margin = 0;
  double font_size = 0;

  /// It contains the map, the margin and the axes.
  std::string format_view_box() const;
  std::string render_svg() const;
};

}  // namespace throng
