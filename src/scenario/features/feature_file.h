#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/hash.h"
#include "scenario/geometry_formats.h"
#include "scenario/scenario_limits.h"

// Reads features, which are geometries with attributes, from GeoJSON, GeoPackage and Shapefile.

namespace throng {

struct FeatureRequest {
  /// The table of a GeoPackage; may be empty if the file has only one.
  std::string layer;
  /// The attributes to read. Names match in any letter case.
  std::vector<std::string> attributes;
  size_t max_feature_count = kMaxScenarioSectionSize;
};

struct Feature {
  /// Empty for a feature without a geometry. FeatureFile::crs is its coordinate system.
  RawGeometry geometry;
  /// The text of each of FeatureRequest::attributes; empty for null.
  std::vector<std::string> values;
  /// The position in the file, counted from 1.
  uint32_t number = 0;
};

struct FeatureFile {
  std::vector<Feature> features;
  /// The result of parse_crs for the system that the file declares.
  uint32_t crs = kUndeclaredCrs;
  /// Of all that was read.
  Hash128 hash;
};

/// Whether the extension of `path` is that of a GeoPackage or a shapefile.
bool is_binary_feature_file(const std::filesystem::path& path);

/// Reads a GeoPackage, a shapefile, or else GeoJSON or GeoJSONL. Throws InputError that names `path`.
FeatureFile read_feature_file(const std::filesystem::path& path, const FeatureRequest& request);

/// The geometries of all features as one.
RawGeometry merge_features(FeatureFile file);

}  // namespace throng
