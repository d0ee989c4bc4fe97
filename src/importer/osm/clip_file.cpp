#include "importer/osm/clip_file.h"

#include "importer/osm/geographic_rings.h"
#include "scenario/features/feature_file.h"
#include "scenario/input_file.h"

namespace throng {
namespace {

constexpr double kMaxClipMarginM = 100'000;
/// Bounds the vertices of an outline that follows the streets, relative to the margin.
constexpr double kClipToleranceShare = 0.02;

/// Throws LineError.
Area project_clip_polygons(const RawGeometry& geometry, const CoordinateFrame& frame) {
  uint32_t crs = kGeographicCrs;
  merge_crs(crs, geometry.crs, 1);
  const CoordinateConverter converter(frame);
  Area polygons;
  for (const std::vector<PointList>& rings : geometry.polygons) {
    Polygon& polygon = polygons.emplace_back();
    for (const PointList& points : rings) {
      std::optional<std::vector<Point2>> ring = project_ring(read_geographic_ring(points, 1), converter);
      if (!ring) throw LineError(1, "the polygon at ({}, {}) is far from the map", points[0].x, points[0].y);
      (&points == rings.data() ? polygon.shell : polygon.holes.emplace_back()) = std::move(*ring);
    }
  }
  polygons = unite_polygons(polygons);
  if (polygons.empty()) throw LineError(1, "the file has no polygon");
  return polygons;
}

}  // namespace

Area read_clip_area(const std::filesystem::path& path, double margin_m, const CoordinateFrame& frame) {
  if (!(margin_m >= 0 && margin_m <= kMaxClipMarginM))
    throw InputError("--margin {} is outside the range 0 to {} m", margin_m, kMaxClipMarginM);
  const double margin_mm = margin_m * kMillimetresPerMetre;
  try {
    const RawGeometry geometry = is_binary_feature_file(path) ? merge_features(read_feature_file(path, {}))
                                                              : parse_geometry_text(read_input_file(path));
    Area area = project_clip_polygons(geometry, frame);
    if (margin_m > 0) area = buffer_area(simplify_area(area, kClipToleranceShare * margin_mm), margin_mm);
    // The ways through a hole connect the parts around it.
    for (Polygon& polygon : area) polygon.holes.clear();
    return unite_polygons(area);
  } catch (const LineError& error) {
    throw InputError("--clip {}:{}: {}", path.string(), error.get_line(), error.what());
  }
}

}  // namespace throng
