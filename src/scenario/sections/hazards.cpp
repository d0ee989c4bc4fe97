#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/features/geotiff.h"
#include "scenario/sections/sections.h"
#include "scenario/text.h"

namespace throng {
namespace {

void read_raster_file(SectionParser& parser, const YamlNode& name, HazardSpec& hazard) {
  try {
    hazard.raster = std::make_shared<ArrivalRaster>(read_arrival_raster(parser.geometry.locate_file(name)));
  } catch (const InputError& error) {
    throw LineError(name.line, "{}", error.what());
  }
  try {
    parser.geometry.add_file(hazard.raster->compute_hash(), hazard.raster->crs, name.line);
  } catch (const LineError&) {
    throw LineError(name.line,
                    "the raster is in {}, which is not the scenario's 'crs'; convert it with "
                    "'gdalwarp -t_srs'",
                    describe_crs(hazard.raster->crs));
  }
}

void read_feature_arrivals(SectionParser& parser, const YamlNode& name, const FeatureRequest& request,
                           HazardSpec& hazard) {
  for (const Feature& feature : parser.geometry.read_features(name, request).features) {
    const RawGeometry& geometry = feature.geometry;
    if (geometry.points.empty() && geometry.lines.empty() &&
        std::ranges::all_of(geometry.polygons, [](const auto& rings) { return rings.empty(); }))
      continue;
    try {
      const std::optional<double> seconds = try_parse_number(feature.values[0]);
      if (!seconds || *seconds < kTimeRange.min || *seconds > kTimeRange.max) {
        throw InputError("expected a number of seconds from {} to {} in {}, found {}", kTimeRange.min,
                         kTimeRange.max, quote_text(request.attributes[0]),
                         feature.values[0].empty() ? "no value" : quote_text(feature.values[0]));
      }
      hazard.areas.push_back(
          {parser.geometry.convert_area(geometry, name.line), convert_arrival_seconds(*seconds)});
    } catch (const InputError& error) {
      throw LineError(name.line, "{}: feature {}: {}", name.text, feature.number, error.what());
    }
  }
}

void read_arrival_file(SectionParser& parser, MappingReader& reader, const YamlNode& name,
                       HazardSpec& hazard) {
  FeatureRequest request;
  bool has_attribute = false;
  if (!is_geotiff_file(name.text)) {
    reader.read_optional("layer", [&](auto& value) { request.layer = parse_text(value); });
    has_attribute =
        reader.read_required("time", [&](auto& value) { request.attributes = {parse_text(value)}; });
  }
  reader.read_required("file", [&](auto&) {
    if (is_geotiff_file(name.text)) read_raster_file(parser, name, hazard);
    if (has_attribute) read_feature_arrivals(parser, name, request, hazard);
  });
}

void read_arrival(SectionParser& parser, MappingReader& reader, const YamlNode& node, HazardSpec& hazard) {
  if (const YamlNode* name = node.find_value("file")) {
    reader.read_nested(node, [&](MappingReader& file) { read_arrival_file(parser, file, *name, hazard); });
    return;
  }
  visit_items(node, kMaxScenarioSectionSize, [&](const YamlNode& item) {
    reader.read_nested(item, [&](MappingReader& entry) {
      HazardSpec::ArrivalArea& arrival = hazard.areas.emplace_back();
      entry.read_required("area", [&](auto& value) { arrival.area = parser.geometry.read_area(value); });
      entry.read_optional("time", [&](auto& value) {
        arrival.delay = convert_arrival_seconds(parse_number(value, kTimeRange));
      });
    });
  });
}

void read_hazard_levels(SectionParser& parser, MappingReader& reader, std::vector<uint32_t>& levels) {
  reader.read_optional("levels", [&](auto& list) {
    visit_items(list, kMaxScenarioSectionSize,
                [&](auto& item) { levels.push_back(parser.resolve_reference(item, {kLevelSection})); });
    if (levels.empty()) throw LineError(list.line, "the list is empty; omit the key for all levels");
  });
  std::ranges::sort(levels);
  levels.erase(std::unique(levels.begin(), levels.end()), levels.end());
  if (!levels.empty()) return;
  levels.resize(parser.scenario.levels.size());
  std::iota(levels.begin(), levels.end(), 0);
}

void read_hazard(SectionParser& parser, MappingReader& reader, HazardSpec& hazard) {
  reader.read_required("arrival", [&](auto& value) { read_arrival(parser, reader, value, hazard); });
  reader.read_optional("start", [&](auto& value) { hazard.start = parse_time(value); });
  read_hazard_levels(parser, reader, hazard.levels);
  reader.read_optional("cell_size", [&](auto& value) {
    hazard.cell_size_mm = std::lround(parse_number(value, kHazardCellSizeRange) * kMillimetresPerMetre);
  });
  reader.read_optional("blocks", [&](auto& value) { hazard.is_blocking = parse_boolean(value); });
  reader.read_optional("catches", [&](auto& value) { hazard.is_catching = parse_boolean(value); });
}

}  // namespace

void read_hazards(SectionParser& parser, MappingReader& root) {
  root.read_optional(kHazardSection.key, [&](auto& list) {
    parse_list(list, kMaxHazardCount);
    parser.read_objects(list, kHazardSection, parser.scenario.hazards, read_hazard);
  });
}

}  // namespace throng
