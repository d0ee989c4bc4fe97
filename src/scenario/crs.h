#pragma once

#include <cstdint>
#include <string_view>

#include "scenario/coordinate_converter.h"

// Coordinate reference systems that a scenario or a geometry declares. Geometry is never reprojected, so a
// system is accepted only if its coordinates are true metres, or degrees on WGS 84.

namespace throng {

inline constexpr uint32_t kUndeclaredCrs = 0;
inline constexpr uint32_t kGeographicCrs = 4326;

/// The EPSG code of a name such as "EPSG:25832", "SRID=25832" or "urn:ogc:def:crs:OGC:1.3:CRS84". All systems
/// in degrees within 2 m of WGS 84 yield kGeographicCrs. Throws LineError for a system that is not accepted.
uint32_t parse_crs(std::string_view name, uint32_t line);

/// Sets `crs` to `other_crs` if that is declared. Throws LineError if both are declared and differ.
void merge_crs(uint32_t& crs, uint32_t other_crs, uint32_t line);

/// Throws LineError if `crs` is a Mercator projection that enlarges lengths at `point` by more than 1%.
void check_crs_scale(uint32_t crs, const ScenarioPoint& point, uint32_t line);

}  // namespace throng
