#pragma once

#include "importer/city/street_grid.h"

namespace throng {

/// Builds the roads of the town's avenues and of suburbs large enough for `vehicle_count` cars, and the flows
/// that drive them outwards. No road enters `excluded_circle`, a centre and a radius.
void build_traffic(CityBuilder& builder, const StreetGrid& grid, uint32_t vehicle_count,
                   const std::pair<Vector2, double>& excluded_circle);

}  // namespace throng
