#pragma once

#include <string>

#include "storage/density.h"
#include "world/catalog.h"

// Describes positions by the scenario's own objects. Each call scans the catalog's shapes.

namespace throng {

/// The nearest exit, door or connector within 12 m on the layer of `position`; null if there is none.
const Catalog::Shape* find_nearby_passage(const Catalog& catalog, const DensityGrid& grid,
                                          const Point3& position);

/// A phrase such as "near the exit main" or "35 m east of the door d, on the level upper".
std::string describe_position(const Catalog& catalog, const DensityGrid& grid, const Point3& position);

/// What lies at `end`, which is one end of `road`: "the exit main", "the road avenue", or "the north".
std::string describe_road_end(const Catalog& catalog, const DensityGrid& grid, const Catalog::Shape& road,
                              const Point3& end);

}  // namespace throng
