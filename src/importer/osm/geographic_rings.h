#pragma once

#include <optional>

#include "importer/planar.h"
#include "scenario/coordinate_converter.h"

namespace throng {

/// `ring`, whose edges are straight in degrees, in world millimetres. Long edges get more vertices, because
/// the projection bends them. Absent when a vertex is beyond kMaxCoordinateMm.
std::optional<std::vector<Point2>> project_ring(const VectorRing& ring, const CoordinateConverter& converter);

/// The size of `ring`, whose edges are straight in degrees, on the unit sphere.
double measure_spherical_ring(const VectorRing& ring);

}  // namespace throng
