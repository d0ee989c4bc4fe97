#pragma once

#include "importer/city/street_grid.h"

namespace throng {

/// Builds the ground level of `grid` with its blocks, squares, stadiums, stations and hubs, about
/// `shelter_count` minor exits, and the groups in all of them. The grid has at least 8 by 5 cells.
void build_town(CityBuilder& builder, const StreetGrid& grid, double shelter_count);

}  // namespace throng
