#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "importer/osm/osm_import.h"
#include "importer/osm/osm_values.h"
#include "importer/planar.h"
#include "importer/scenario_writer.h"
#include "scenario/coordinate_converter.h"
#include "support/temporary_directory.h"

namespace throng {

/// The longitude and latitude about `x` and `y` metres from a point on the equator.
inline ScenarioPoint convert_to_degrees(double x, double y) {
  return {10 + x / 111319, y / 110574};
}

/// `tags` is "KEY=VALUE#KEY=VALUE".
inline std::string format_tags(std::string_view tags) {
  std::string text;
  for (const std::string_view tag : split_tag_value(tags, '#')) {
    if (!tag.empty())
      text +=
          fmt::format(R"(<tag k="{}" v="{}"/>)", tag.substr(0, tag.find('=')), tag.substr(tag.find('=') + 1));
  }
  return text;
}

inline std::string format_node(int id, double x, double y, std::string_view tags = "") {
  const auto [longitude, latitude] = convert_to_degrees(x, y);
  return fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}">{}</node>)", id, longitude, latitude,
                     format_tags(tags));
}

/// Untagged nodes with consecutive IDs.
inline std::string format_nodes(int first_id, std::initializer_list<Vector2> points) {
  std::string text;
  for (const auto& [x, y] : points) text += format_node(first_id++, x, y);
  return text;
}

inline std::string format_way(int id, std::initializer_list<int> nodes, std::string_view tags) {
  std::string text = fmt::format(R"(<way id="{}">)", id);
  for (const int node : nodes) text += fmt::format(R"(<nd ref="{}"/>)", node);
  return text + format_tags(tags) + "</way>";
}

inline std::string format_bounds(double x0, double y0, double x1, double y1) {
  const ScenarioPoint min = convert_to_degrees(x0, y0);
  const ScenarioPoint max = convert_to_degrees(x1, y1);
  return fmt::format(R"(<bounds minlon="{:.7f}" minlat="{:.7f}" maxlon="{:.7f}" maxlat="{:.7f}"/>)", min.x,
                     min.y, max.x, max.y);
}

/// A line of GeoJSONL with a rectangle.
inline std::string format_feature(double x0, double y0, double x1, double y1, const std::string& properties) {
  const ScenarioPoint min = convert_to_degrees(x0, y0);
  const ScenarioPoint max = convert_to_degrees(x1, y1);
  return fmt::format(
      R"({{"type": "Feature", "properties": {{{0}}}, "geometry": {{"type": "Polygon", "coordinates": [[[{1}, {2}], [{3}, {2}], [{3}, {4}], [{1}, {4}]]]}}}})"
      "\n",
      properties, min.x, min.y, max.x, max.y);
}

template <typename Spec>
std::vector<std::string> list_ids(const std::vector<Spec>& specs) {
  std::vector<std::string> ids;
  for (const Spec& spec : specs) ids.push_back(spec.name.id);
  return ids;
}

inline Point2 convert_to_world(const Scenario& scenario, double x, double y) {
  return *CoordinateConverter(scenario.frame).convert_to_world(convert_to_degrees(x, y));
}

class OsmImportTest : public testing::Test {
 protected:
  std::filesystem::path write_file(const char* name, const std::string& text) {
    std::ofstream(directory_.get_path() / name) << text;
    return directory_.get_path() / name;
  }

  Scenario import_text(const std::string& text, const OsmImportOptions& options = {},
                       const char* name = "town.osm") {
    const OsmImportResult result = import_osm(write_file(name, text), options);
    summary_ = fmt::to_string(fmt::join(result.summary, "\n"));
    return parse_scenario(format_scenario(result.scenario));
  }

  Scenario import_objects(const std::string& objects, const OsmImportOptions& options = {}) {
    return import_text(R"(<?xml version="1.0" encoding="UTF-8"?><osm version="0.6">)" + objects + "</osm>",
                       options);
  }

  /// Of the last import.
  std::string summary_;

 private:
  TemporaryDirectory directory_;
};

}  // namespace throng
