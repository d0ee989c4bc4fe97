#pragma once

#include <nlohmann/json_fwd.hpp>

#include "report/density_summary.h"
#include "scenario/coordinate_converter.h"

// Finds the locations with the largest values of a density map, and names them.

namespace throng {

struct HotSpot {
  /// The cell with the largest value.
  DensityCell cell;
  /// Over that cell and those around it.
  double value_sum = 0;
};

/// Up to `max_count` separate locations around the largest positive `values`, which are sorted by cell; the
/// largest first.
std::vector<HotSpot> find_hot_spots(const std::vector<MapValue>& values, size_t max_count);

Point3 get_cell_center(const DensityGrid& grid, const DensityCell& cell);

/// {x, y, z} in scenario coordinates.
nlohmann::ordered_json convert_position(const CoordinateConverter& converter, const Point3& position);

/// The position of `cell`, and as `near` the ID of the nearest exit, door or connector, or null.
nlohmann::ordered_json locate_cell(const Catalog& catalog, const DensityGrid& grid, const DensityCell& cell);

/// A result of locate_cell in words.
std::string describe_location(const nlohmann::ordered_json& location);

/// The locations with the largest sums of positive `changes`, which are of CellHistory::crowded_person_ticks.
std::vector<HotSpot> find_worsened_locations(std::vector<MapValue> changes);

/// As locate_cell, and `added_person_seconds`.
nlohmann::ordered_json convert_worsened_location(const Catalog& catalog, const DensityGrid& grid,
                                                 const HotSpot& spot);

}  // namespace throng
