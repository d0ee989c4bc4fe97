#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "scenario/yaml_document.h"

// Prepares the text of a geometry file for the WKT and GeoJSON parsers.

namespace throng {

/// `contents` in UTF-8 without a byte order mark and without comments in JSON; UTF-16 needs the mark. Throws
/// LineError that names the format of a file that is neither WKT nor GeoJSON.
std::string decode_geometry_text(std::string_view contents);

/// Whether `text` starts with a JSON object or array.
bool starts_with_json(std::string_view text);

/// Parses one JSON value, or a sequence of them (GeoJSONL, RFC 8142) as an array. Throws LineError.
std::unique_ptr<YamlDocument> parse_json_sequence(std::string text);

/// For a CSV or TSV table with a WKT column, `text` with spaces in place of all other fields, so that line
/// and character numbers stay valid. Other text is unchanged.
std::string extract_wkt_column(std::string text);

/// The number of points in WKT, GeoJSON or YAML `text`, without parsing it.
size_t count_text_vertices(std::string_view text);

}  // namespace throng
