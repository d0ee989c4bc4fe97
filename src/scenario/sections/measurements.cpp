#include "scenario/scenario_limits.h"
#include "scenario/sections/sections.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr ObjectSection kMeasurementSection = {"measurements", "measurement"};

size_t count_measurement_vertices(const MeasurementSpec& spec) {
  size_t vertex_count = 0;
  visit_rings(spec.area, [&](std::span<const Point2> ring) { vertex_count += ring.size(); });
  for (const std::vector<Point2>& line : spec.lines) vertex_count += line.size();
  return vertex_count;
}

}  // namespace

void read_measurements(SectionParser& parser, MappingReader& root) {
  size_t vertex_count = 0;
  const auto read_measurement = [&](SectionParser&, MappingReader& reader, MeasurementSpec& spec) {
    parser.read_level_reference(reader, spec.level);
    const bool is_within_limit = vertex_count <= kMaxMeasurementVertexCount;
    reader.read_optional("area", [&](auto& value) {
      if (is_within_limit) spec.area = parser.geometry.read_area(value);
    });
    reader.read_optional("line", [&](auto& value) {
      if (is_within_limit) spec.lines = parser.geometry.read_lines(value);
    });
    if (reader.has_value("area") == reader.has_value("line"))
      reader.add_error("expected either 'area' or 'line'");
    vertex_count += count_measurement_vertices(spec);
    if (is_within_limit && vertex_count > kMaxMeasurementVertexCount) {
      reader.add_error(fmt::format("the measurements up to this one have {} vertices; the limit is {}",
                                   vertex_count, kMaxMeasurementVertexCount));
    }
  };
  root.read_optional(kMeasurementSection.key, [&](auto& list) {
    parse_list(list, kMaxMeasurementCount);
    parser.read_objects(list, kMeasurementSection, parser.scenario.measurements, read_measurement);
  });
}

}  // namespace throng
