#pragma once

#include <filesystem>

#include "query/series/time_series.h"

namespace throng {

/// SQLite stores this comment with the schema, which tells an export from other GeoPackages.
inline constexpr std::string_view kGeoPackageMarker = "/* The results of a run of Throng. */";

std::vector<std::string> list_result_layer_names();

/// Writes the layers `names` to the empty file `path`, with a feature for each object and period
/// (docs/measurements.md#geopackage). Throws InputError for a faulty `request`, and once the file exceeds
/// `max_size` bytes.
void write_result_layers(RunReader& reader, std::span<const std::string> names, const PeriodRequest& request,
                         const std::filesystem::path& path, uint64_t max_size);

}  // namespace throng
