#pragma once

#include "importer/osm/osm_map.h"

namespace throng {

/// A feature of a population file.
struct PopulationArea {
  /// From its properties, or else its number in the file.
  std::string name;
  /// Without the parts that lie far from the map.
  Area area;
  /// The share of the feature's size that `area` has.
  double area_share = 1;
  double count = 0;
  /// From the property `level`.
  std::optional<Floor> floor;
};

/// Reads GeoJSON or GeoJSONL polygons in degrees. The head count is the property `property`; if that is
/// empty, the one with a usual name. Throws InputError.
std::vector<PopulationArea> read_population_file(const std::filesystem::path& path,
                                                 const std::string& property, const CoordinateFrame& frame,
                                                 ImportSummary& summary);

}  // namespace throng
