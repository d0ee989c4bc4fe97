#pragma once

#include <osmium/osm/box.hpp>

#include "importer/osm/osm_map.h"

namespace throng {

/// A point this close to the bounds lies on them.
inline constexpr double kBoundsToleranceM = 1;

/// The union of `boxes` in world millimetres; empty when they reach beyond kMaxCoordinateMm.
Area project_bounds(std::span<const osmium::Box> boxes, const CoordinateFrame& frame);

/// Cuts off the ways of `map` at its bounds, which extracts with complete ways overrun by kilometres. The cut
/// lies further out around a square or a platform that does. Clears bounds that many ways lie outside of.
void clip_to_bounds(OsmMap& map, ImportSummary& summary);

/// How far `point` lies inside `bounds`, in metres; negative outside.
double measure_depth(const Area& bounds, const Point2& point);

}  // namespace throng
