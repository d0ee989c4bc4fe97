#include "scenario/area.h"

#define GEOS_USE_ONLY_R_API
#include <geos_c.h>

#include <cmath>
#include <memory>
#include <string>

#include "base/error.h"

namespace throng {
namespace {

constexpr double kGridSizeMm = 1;
constexpr double kMitreLimit = 2;

/// The GEOS context of one thread, with its last error message.
struct GeosContext {
  GeosContext() {
    const auto store_message = [](const char* message, void* output) {
      *static_cast<std::string*>(output) = message;
    };
    GEOSContext_setErrorMessageHandler_r(handle, store_message, &error_message);
  }
  GeosContext(const GeosContext&) = delete;
  ~GeosContext() { GEOS_finish_r(handle); }

  GEOSContextHandle_t handle = GEOS_init_r();
  std::string error_message;
};

thread_local GeosContext context;

struct GeometryDeleter {
  void operator()(GEOSGeometry* geometry) const { GEOSGeom_destroy_r(context.handle, geometry); }
};
using Geometry = std::unique_ptr<GEOSGeometry, GeometryDeleter>;

/// Takes ownership of the result of a GEOS call.
Geometry adopt_geometry(GEOSGeometry* geometry) {
  if (geometry == nullptr) throw Error("polygon operation failed: {}", context.error_message);
  return Geometry(geometry);
}

std::vector<GEOSGeometry*> release_geometries(std::vector<Geometry> geometries) {
  std::vector<GEOSGeometry*> pointers;
  for (Geometry& geometry : geometries) pointers.push_back(geometry.release());
  return pointers;
}

GEOSCoordSequence* make_sequence(std::span<const Point2> points, bool is_closed) {
  std::vector<double> coordinates;
  coordinates.reserve(2 * points.size() + 2);
  for (const Point2& point : points) coordinates.insert(coordinates.end(), {1.0 * point.x, 1.0 * point.y});
  if (is_closed) coordinates.insert(coordinates.end(), {1.0 * points[0].x, 1.0 * points[0].y});
  return GEOSCoordSeq_copyFromBuffer_r(context.handle, coordinates.data(), coordinates.size() / 2, 0, 0);
}

Geometry make_ring(std::span<const Point2> ring) {
  return adopt_geometry(GEOSGeom_createLinearRing_r(context.handle, make_sequence(ring, true)));
}

Geometry make_polygon(std::span<const Point2> shell, std::span<const std::vector<Point2>> holes) {
  if (shell.size() < 3) return adopt_geometry(GEOSGeom_createEmptyPolygon_r(context.handle));
  std::vector<Geometry> rings;
  for (const auto& hole : holes) {
    if (hole.size() >= 3) rings.push_back(make_ring(hole));
  }
  Geometry outer = make_ring(shell);
  std::vector<GEOSGeometry*> inner = release_geometries(std::move(rings));
  return adopt_geometry(
      GEOSGeom_createPolygon_r(context.handle, outer.release(), inner.data(), inner.size()));
}

Geometry make_collection(int type, std::vector<Geometry> parts) {
  std::vector<GEOSGeometry*> pointers = release_geometries(std::move(parts));
  return adopt_geometry(GEOSGeom_createCollection_r(context.handle, type, pointers.data(), pointers.size()));
}

Geometry make_multipolygon(std::span<const Polygon> polygons) {
  std::vector<Geometry> parts;
  for (const Polygon& polygon : polygons) parts.push_back(make_polygon(polygon.shell, polygon.holes));
  return make_collection(GEOS_MULTIPOLYGON, std::move(parts));
}

/// Twice the signed area of `ring` in square millimetres; positive when counter-clockwise.
double compute_double_area(std::span<const Point2> ring) {
  __int128_t sum = 0;
  for (size_t i = 2; i < ring.size(); ++i) sum += compute_orientation(ring[0], ring[i - 1], ring[i]);
  return static_cast<double>(sum);
}

Point2 round_point(double x, double y) {
  return {static_cast<int32_t>(std::lround(x)), static_cast<int32_t>(std::lround(y))};
}

std::vector<Point2> read_ring(const GEOSGeometry* ring, bool is_shell) {
  const GEOSCoordSequence* sequence = GEOSGeom_getCoordSeq_r(context.handle, ring);
  unsigned size = 0;
  GEOSCoordSeq_getSize_r(context.handle, sequence, &size);
  std::vector<double> coordinates(2 * size_t{size});
  GEOSCoordSeq_copyToBuffer_r(context.handle, sequence, coordinates.data(), 0, 0);
  std::vector<Point2> points;
  for (size_t i = 0; i < size; ++i) points.push_back(round_point(coordinates[2 * i], coordinates[2 * i + 1]));
  points.erase(std::unique(points.begin(), points.end()), points.end());
  points.pop_back();
  if ((compute_double_area(points) > 0) != is_shell) std::reverse(points.begin() + 1, points.end());
  return points;
}

/// Calls `visit` for each polygon of `geometry` that is not empty.
template <typename Visitor>
void visit_polygons(const GEOSGeometry* geometry, const Visitor& visit) {
  const int type = GEOSGeomTypeId_r(context.handle, geometry);
  if (type == GEOS_POLYGON && GEOSisEmpty_r(context.handle, geometry) == 0) visit(geometry);
  if (type != GEOS_MULTIPOLYGON && type != GEOS_GEOMETRYCOLLECTION) return;
  for (int i = 0; i < GEOSGetNumGeometries_r(context.handle, geometry); ++i) {
    visit_polygons(GEOSGetGeometryN_r(context.handle, geometry, i), visit);
  }
}

/// `geometry` has integer coordinates.
Area read_area(const Geometry& geometry) {
  Area area;
  visit_polygons(geometry.get(), [&](const GEOSGeometry* part) {
    Polygon& polygon = area.emplace_back();
    polygon.shell = read_ring(GEOSGetExteriorRing_r(context.handle, part), true);
    for (int i = 0; i < GEOSGetNumInteriorRings_r(context.handle, part); ++i) {
      polygon.holes.push_back(read_ring(GEOSGetInteriorRingN_r(context.handle, part, i), false));
    }
  });
  return area;
}

/// Snap-rounds the valid `geometry`, which has fractional coordinates.
Area round_geometry(const Geometry& geometry) {
  return read_area(adopt_geometry(GEOSGeom_setPrecision_r(context.handle, geometry.get(), kGridSizeMm, 0)));
}

bool is_valid(const Geometry& geometry) {
  return GEOSisValid_r(context.handle, geometry.get()) == 1;
}

/// The region that `ring` encloses; a loop of a self-intersecting ring counts as enclosed.
Area repair_ring(std::span<const Point2> ring) {
  const Geometry polygon = make_polygon(ring, {});
  if (is_valid(polygon)) return read_area(polygon);
  GEOSMakeValidParams* parameters = GEOSMakeValidParams_create_r(context.handle);
  GEOSMakeValidParams_setMethod_r(context.handle, parameters, GEOS_MAKE_VALID_STRUCTURE);
  GEOSMakeValidParams_setKeepCollapsed_r(context.handle, parameters, 0);
  GEOSGeometry* repaired = GEOSMakeValidWithParams_r(context.handle, polygon.get(), parameters);
  GEOSMakeValidParams_destroy_r(context.handle, parameters);
  return round_geometry(adopt_geometry(repaired));
}

void append_area(Area& output, Area area) {
  output.insert(output.end(), std::make_move_iterator(area.begin()), std::make_move_iterator(area.end()));
}

/// The union of polygons that are each valid.
Area unite_valid_polygons(Area polygons) {
  const Geometry parts = make_multipolygon(polygons);
  if (polygons.size() <= 1 || is_valid(parts)) return polygons;
  return read_area(adopt_geometry(GEOSUnaryUnionPrec_r(context.handle, parts.get(), kGridSizeMm)));
}

/// The shell minus the holes. GEOS's own repair would turn a hole outside the shell into walkable area.
Area repair_polygon(const Polygon& polygon) {
  const Geometry geometry = make_polygon(polygon.shell, polygon.holes);
  if (is_valid(geometry)) return read_area(geometry);
  Area holes;
  for (const auto& hole : polygon.holes) append_area(holes, repair_ring(hole));
  return subtract_areas(repair_ring(polygon.shell), unite_valid_polygons(std::move(holes)));
}

Area buffer_geometry(const Geometry& geometry, double distance_mm, int cap_style) {
  return round_geometry(adopt_geometry(GEOSBufferWithStyle_r(context.handle, geometry.get(), distance_mm, 2,
                                                             cap_style, GEOSBUF_JOIN_MITRE, kMitreLimit)));
}

enum class RingSide : uint8_t { kInside, kBoundary, kOutside };

RingSide locate_point(std::span<const Point2> ring, const Point2& point) {
  bool is_inside = false;
  Point2 from = ring.back();
  for (const Point2& to : ring) {
    const int64_t orientation = compute_orientation(from, to, point);
    if (orientation == 0 && std::min(from, to) <= point && point <= std::max(from, to)) {
      return RingSide::kBoundary;
    }
    if ((from.y > point.y) != (to.y > point.y) && (orientation > 0) == (to.y > from.y))
      is_inside = !is_inside;
    from = to;
  }
  return is_inside ? RingSide::kInside : RingSide::kOutside;
}

}  // namespace

Area unite_polygons(std::span<const Polygon> polygons) {
  Area parts;
  for (const Polygon& polygon : polygons) append_area(parts, repair_polygon(polygon));
  return unite_valid_polygons(std::move(parts));
}

Area intersect_areas(const Area& first, const Area& second) {
  if (first.empty() || second.empty()) return {};
  return read_area(adopt_geometry(GEOSIntersectionPrec_r(context.handle, make_multipolygon(first).get(),
                                                         make_multipolygon(second).get(), kGridSizeMm)));
}

Area subtract_areas(const Area& minuend, const Area& subtrahend) {
  if (minuend.empty() || subtrahend.empty()) return minuend;
  return read_area(adopt_geometry(GEOSDifferencePrec_r(context.handle, make_multipolygon(minuend).get(),
                                                       make_multipolygon(subtrahend).get(), kGridSizeMm)));
}

Area buffer_area(const Area& area, double distance_mm) {
  return buffer_geometry(make_multipolygon(area), distance_mm, GEOSBUF_CAP_FLAT);
}

Area buffer_line(std::span<const Point2> line, double distance_mm, bool has_caps) {
  const Geometry geometry =
      adopt_geometry(GEOSGeom_createLineString_r(context.handle, make_sequence(line, false)));
  return buffer_geometry(geometry, distance_mm, has_caps ? GEOSBUF_CAP_SQUARE : GEOSBUF_CAP_FLAT);
}

Area simplify_area(const Area& area, double tolerance_mm) {
  return unite_polygons(read_area(adopt_geometry(
      GEOSTopologyPreserveSimplify_r(context.handle, make_multipolygon(area).get(), tolerance_mm))));
}

Point2 find_interior_point(const Area& area) {
  THRONG_CHECK(!area.empty());
  const Geometry point = adopt_geometry(GEOSPointOnSurface_r(context.handle, make_multipolygon(area).get()));
  double x = 0;
  double y = 0;
  GEOSGeomGetX_r(context.handle, point.get(), &x);
  GEOSGeomGetY_r(context.handle, point.get(), &y);
  return round_point(x, y);
}

bool contains_point(const Area& area, const Point2& point) {
  return std::ranges::any_of(area, [&](const Polygon& polygon) {
    return locate_point(polygon.shell, point) != RingSide::kOutside &&
           std::ranges::none_of(polygon.holes, [&](const auto& hole) {
             return locate_point(hole, point) == RingSide::kInside;
           });
  });
}

std::vector<bool> locate_points(const Area& area, std::span<const Point2> points) {
  const Geometry geometry = make_multipolygon(area);
  const auto destroy = [](const GEOSPreparedGeometry* index) {
    GEOSPreparedGeom_destroy_r(context.handle, index);
  };
  const std::unique_ptr<const GEOSPreparedGeometry, decltype(destroy)> index(
      GEOSPrepare_r(context.handle, geometry.get()));
  std::vector<bool> is_inside;
  for (const Point2& point : points) {
    const Geometry probe = adopt_geometry(GEOSGeom_createPointFromXY_r(context.handle, point.x, point.y));
    is_inside.push_back(GEOSPreparedIntersects_r(context.handle, index.get(), probe.get()) == 1);
  }
  return is_inside;
}

double measure_polygon(const Polygon& polygon) {
  double double_area = std::abs(compute_double_area(polygon.shell));
  for (const auto& hole : polygon.holes) double_area -= std::abs(compute_double_area(hole));
  return double_area / 2e6;
}

double measure_area(const Area& area) {
  double size = 0;
  for (const Polygon& polygon : area) size += measure_polygon(polygon);
  return size;
}

}  // namespace throng
