#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "scenario/coordinate_converter.h"

// Coordinate reference systems that a scenario or a geometry declares. Geometry is never reprojected, so a
// system is accepted only if its coordinates are true metres, or degrees on WGS 84.

namespace throng {

inline constexpr uint32_t kUndeclaredCrs = 0;
inline constexpr uint32_t kGeographicCrs = 4326;
/// A projection in metres without an EPSG code. The fingerprint of its definition is added, if that is known.
inline constexpr uint32_t kCodelessCrs = 1U << 31;

constexpr bool is_codeless_crs(uint32_t crs) {
  return crs >= kCodelessCrs;
}

/// The EPSG code of a name such as "EPSG:25832", "SRID=25832" or "urn:ogc:def:crs:OGC:1.3:CRS84". All systems
/// in degrees within 2 m of WGS 84 yield kGeographicCrs. Throws LineError for a system that is not accepted.
uint32_t parse_crs(std::string_view name, uint32_t line);

/// As parse_crs, for a definition in WKT 1, such as a .prj file. ESRI's dialect has no code: a UTM zone is
/// recognised by its name, and another local projection in metres yields kCodelessCrs with its fingerprint.
uint32_t parse_crs_definition(std::string_view definition);

/// Sets `crs` to `other_crs` if that is declared, and prefers an EPSG code to a fingerprint. Throws LineError
/// if both are declared and differ.
void merge_crs(uint32_t& crs, uint32_t other_crs, uint32_t line);

/// For messages, such as "EPSG:25832".
std::string describe_crs(uint32_t crs);

/// Throws LineError if `crs` is a Mercator projection that enlarges lengths at `point` by more than 1%.
void check_crs_scale(uint32_t crs, const ScenarioPoint& point, uint32_t line);

}  // namespace throng
