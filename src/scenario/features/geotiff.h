#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include "base/hash.h"
#include "base/types.h"
#include "scenario/crs.h"

namespace throng {

/// A raster of arrival times, in the coordinates of the scenario file.
struct ArrivalRaster {
  uint32_t column_count = 0;
  uint32_t row_count = 0;
  /// The corner of the first pixel, and the offsets to the next column and the next row.
  ScenarioPoint origin;
  ScenarioPoint column_step;
  ScenarioPoint row_step;
  /// Row by row, as convert_arrival_seconds gives them; kNoTick for nodata.
  std::vector<Tick> delays;
  /// The result of parse_crs for the system that the file declares.
  uint32_t crs = kUndeclaredCrs;

  ScenarioPoint convert_to_scenario(double column, double row) const {
    return {origin.x + column * column_step.x + row * row_step.x,
            origin.y + column * column_step.y + row * row_step.y};
  }

  double compute_determinant() const { return column_step.x * row_step.y - column_step.y * row_step.x; }

  /// The inverse of convert_to_scenario: the column and the row.
  ScenarioPoint convert_to_pixel(const ScenarioPoint& point) const {
    const ScenarioPoint offset = {point.x - origin.x, point.y - origin.y};
    return {(offset.x * row_step.y - offset.y * row_step.x) / compute_determinant(),
            (offset.y * column_step.x - offset.x * column_step.y) / compute_determinant()};
  }

  Hash128 compute_hash() const;
};

/// `seconds`, which are in kTimeRange, in ticks and rounded to a whole second.
Tick convert_arrival_seconds(double seconds);

/// Whether the extension of `path` is that of a GeoTIFF.
bool is_geotiff_file(const std::filesystem::path& path);

/// Reads a GeoTIFF with one band of seconds. Throws InputError that names `path`.
ArrivalRaster read_arrival_raster(const std::filesystem::path& path);

}  // namespace throng
