#pragma once

#include <string_view>
#include <vector>

#include "scenario/crs.h"
#include "scenario/yaml_document.h"

namespace throng {

using PointList = std::vector<ScenarioPoint>;

/// The parts of a WKT or GeoJSON geometry as written: flattened, without Z and M values, and not validated.
struct RawGeometry {
  PointList points;
  std::vector<PointList> lines;
  /// Each is a shell followed by its holes; rings may be unclosed.
  std::vector<std::vector<PointList>> polygons;
  /// The result of parse_crs for the system that the geometry declares.
  uint32_t crs = kUndeclaredCrs;
};

/// Parses one or more WKT or EWKT geometries. Throws LineError with a line of `text`.
RawGeometry parse_wkt(std::string_view text);

/// Parses a GeoJSON geometry, feature or feature collection. Throws LineError.
RawGeometry parse_geojson(const YamlNode& node);

/// Parses the contents of a WKT, CSV, GeoJSON or GeoJSONL file. Throws LineError with a line of `contents`.
RawGeometry parse_geometry_text(std::string_view contents);

}  // namespace throng
