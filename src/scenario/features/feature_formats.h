#pragma once

#include <span>

#include "scenario/features/feature_file.h"

// The readers behind read_feature_file. They throw InputError without the file's name, and set no hash.

namespace throng {

FeatureFile read_geojson_features(std::string_view contents, const FeatureRequest& request);
FeatureFile read_geopackage(const std::filesystem::path& path, const FeatureRequest& request);
FeatureFile read_shapefile(const std::filesystem::path& path, const FeatureRequest& request);

/// Parses ISO WKB, and appends its parts to `geometry`.
void append_wkb(RawGeometry& geometry, ByteSpan bytes);

/// The index of `name` in `names`; an exact match precedes one in another letter case. `noun` says what the
/// names are.
size_t find_name_index(std::span<const std::string> names, const std::string& name, std::string_view noun);

void check_feature_count(size_t feature_count, const FeatureRequest& request);

/// Adds the vertices of `geometry` to `vertex_count`, and checks their limit and that they are finite.
void count_feature_vertices(const RawGeometry& geometry, size_t& vertex_count);

}  // namespace throng
