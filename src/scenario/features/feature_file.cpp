#include "scenario/features/feature_file.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <iterator>

#include "base/stream_hasher.h"
#include "scenario/features/feature_formats.h"
#include "scenario/input_file.h"
#include "scenario/text.h"

namespace throng {
namespace {

constexpr size_t kMaxListedNameCount = 40;

std::string get_lower_case_extension(const std::filesystem::path& path) {
  return convert_to_lower_case(path.extension().string());
}

template <typename Visitor>
void visit_point_lists(const RawGeometry& geometry, const Visitor& visit) {
  visit(geometry.points);
  for (const PointList& line : geometry.lines) visit(line);
  for (const std::vector<PointList>& rings : geometry.polygons) {
    for (const PointList& ring : rings) visit(ring);
  }
}

/// The bytes of one file would not do: SQLite's log and the parts of a shapefile are separate files.
Hash128 hash_features(const FeatureFile& file) {
  StreamHasher hasher;
  const auto add_size = [&](size_t size) { hasher.add_bytes(view_array_bytes(std::span(&size, 1))); };
  const auto add_array = [&](const auto& values) {
    add_size(values.size());
    if (!values.empty()) hasher.add_bytes(view_array_bytes(std::span(values)));
  };
  add_size(file.crs);
  for (const Feature& feature : file.features) {
    add_size(feature.number);
    add_size(feature.geometry.lines.size());
    add_size(feature.geometry.polygons.size());
    for (const std::vector<PointList>& rings : feature.geometry.polygons) add_size(rings.size());
    visit_point_lists(feature.geometry, add_array);
    for (const std::string& value : feature.values) add_array(value);
  }
  return hasher.get_hash();
}

}  // namespace

size_t find_name_index(std::span<const std::string> names, const std::string& name, std::string_view noun) {
  auto match = std::ranges::find(names, name);
  if (match == names.end())
    match = std::ranges::find(names, convert_to_lower_case(name), convert_to_lower_case);
  if (match != names.end()) return match - names.begin();
  std::vector<std::string> quoted_names;
  for (const std::string& other_name : names.first(std::min(names.size(), kMaxListedNameCount)))
    quoted_names.push_back(quote_text(other_name));
  if (names.size() > kMaxListedNameCount) quoted_names.emplace_back("...");
  throw InputError("{}; its {}s are [{}]",
                   name.empty() ? fmt::format("expected the key '{}'", noun)
                                : fmt::format("it has no {} {}", noun, quote_text(name)),
                   noun, fmt::join(quoted_names, ", "));
}

void check_feature_count(size_t feature_count, const FeatureRequest& request) {
  if (feature_count > request.max_feature_count)
    throw InputError("it exceeds the limit of {} features", request.max_feature_count);
}

void count_feature_vertices(const RawGeometry& geometry, size_t& vertex_count) {
  visit_point_lists(geometry, [&](const PointList& points) {
    vertex_count += points.size();
    for (const auto& [x, y] : points) {
      if (!std::isfinite(x) || !std::isfinite(y)) throw InputError("({}, {}) is not finite", x, y);
    }
  });
  if (vertex_count > kMaxScenarioVertexCount)
    throw InputError("the geometry exceeds the limit of {} vertices", kMaxScenarioVertexCount);
}

bool is_binary_feature_file(const std::filesystem::path& path) {
  const std::string extension = get_lower_case_extension(path);
  return extension == ".gpkg" || extension == ".shp";
}

FeatureFile read_feature_file(const std::filesystem::path& path, const FeatureRequest& request) {
  const bool is_text = !is_binary_feature_file(path);
  const bool is_geopackage = get_lower_case_extension(path) == ".gpkg";
  if (!request.layer.empty() && !is_geopackage)
    throw InputError("{}: only a GeoPackage (.gpkg) has layers; remove the key 'layer'", path.string());
  if (!is_text) check_input_file(path);
  const std::string contents = is_text ? read_input_file(path) : "";
  try {
    FeatureFile file = is_text         ? read_geojson_features(contents, request)
                       : is_geopackage ? read_geopackage(path, request)
                                       : read_shapefile(path, request);
    file.hash = hash_features(file);
    return file;
  } catch (const LineError& error) {
    throw InputError("{}{}: {}", path.string(), is_text ? fmt::format(":{}", error.get_line()) : "",
                     error.what());
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

RawGeometry merge_features(FeatureFile file) {
  RawGeometry result = {.crs = file.crs};
  for (Feature& feature : file.features) {
    std::ranges::move(feature.geometry.points, std::back_inserter(result.points));
    std::ranges::move(feature.geometry.lines, std::back_inserter(result.lines));
    std::ranges::move(feature.geometry.polygons, std::back_inserter(result.polygons));
  }
  return result;
}

}  // namespace throng
