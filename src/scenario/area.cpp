#include "scenario/area.h"

#define GEOS_USE_ONLY_R_API
#include <geos_c.h>

#include <cmath>
#include <memory>
#include <string>

#include "base/error.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr double kMitreLimit = 2;
/// Rounding can move a ring of up to twice this width to the other side of another.
constexpr double kRingToleranceMm = 2;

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
  void operator()(const GEOSPreparedGeometry* index) const {
    GEOSPreparedGeom_destroy_r(context.handle, index);
  }
};
using Geometry = std::unique_ptr<GEOSGeometry, GeometryDeleter>;
using PreparedGeometry = std::unique_ptr<const GEOSPreparedGeometry, GeometryDeleter>;

/// Takes ownership of the result of a GEOS call.
Geometry adopt_geometry(GEOSGeometry* geometry) {
  if (geometry == nullptr) throw Error("polygon operation failed: {}", context.error_message);
  return Geometry(geometry);
}

bool intersects_geometry(const PreparedGeometry& index, const Geometry& geometry) {
  constexpr char kGeosException = 2;
  const char result = GEOSPreparedIntersects_r(context.handle, index.get(), geometry.get());
  if (result == kGeosException) throw Error("intersection test failed: {}", context.error_message);
  return result == 1;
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

std::vector<Point2> read_ring(const GEOSGeometry* ring) {
  const GEOSCoordSequence* sequence = GEOSGeom_getCoordSeq_r(context.handle, ring);
  unsigned size = 0;
  GEOSCoordSeq_getSize_r(context.handle, sequence, &size);
  std::vector<double> coordinates(2 * size_t{size});
  GEOSCoordSeq_copyToBuffer_r(context.handle, sequence, coordinates.data(), 0, 0);
  std::vector<Point2> points;
  for (size_t i = 0; i < size; ++i)
    points.push_back(round_to_point(coordinates[2 * i], coordinates[2 * i + 1]));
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

/// Rounds to millimetres, and repairs what that breaks.
Area read_area(const Geometry& geometry) {
  Area area;
  visit_polygons(geometry.get(), [&](const GEOSGeometry* part) {
    Polygon& polygon = area.emplace_back();
    polygon.shell = read_ring(GEOSGetExteriorRing_r(context.handle, part));
    for (int i = 0; i < GEOSGetNumInteriorRings_r(context.handle, part); ++i) {
      polygon.holes.push_back(read_ring(GEOSGetInteriorRingN_r(context.handle, part, i)));
    }
  });
  return unite_polygons(area);
}

Area buffer_geometry(const Geometry& geometry, double distance_mm, int cap_style) {
  return read_area(adopt_geometry(GEOSBufferWithStyle_r(context.handle, geometry.get(), distance_mm, 2,
                                                        cap_style, GEOSBUF_JOIN_MITRE, kMitreLimit)));
}

/// The strip of `distance_mm` on both sides of the rings of `area`, as one polygon for each corner.
Area buffer_corners(const Area& area, double distance_mm) {
  Area strips;
  visit_rings(area, [&](std::span<const Point2> ring) {
    for (size_t i = 0; i < ring.size(); ++i) {
      const Point2 corner[] = {ring[i], ring[(i + 1) % ring.size()], ring[(i + 2) % ring.size()]};
      std::ranges::move(buffer_line(corner, distance_mm, false), std::back_inserter(strips));
    }
  });
  return strips;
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

Area buffer_area(const Area& area, double distance_mm) {
  try {
    if (distance_mm >= 0 || area.size() <= 1)
      return buffer_geometry(make_multipolygon(area), distance_mm, GEOSBUF_CAP_FLAT);
    // Within a multipolygon, GEOS can take the inverted ring of a polygon that vanishes for a hole, and fail.
    Area parts;
    for (const Polygon& polygon : area)
      std::ranges::move(buffer_area({polygon}, distance_mm), std::back_inserter(parts));
    return unite_polygons(parts);
  } catch (const Error&) {
    // The floating-point noding of GEOS fails on some valid polygons; the integer overlay does not.
    Area strips = buffer_corners(area, std::abs(distance_mm));
    if (distance_mm < 0) return subtract_areas(area, strips);
    strips.insert(strips.end(), area.begin(), area.end());
    return unite_polygons(strips);
  }
}

Area buffer_line(std::span<const Point2> line, double distance_mm, bool has_caps) {
  const Geometry geometry =
      adopt_geometry(GEOSGeom_createLineString_r(context.handle, make_sequence(line, false)));
  return buffer_geometry(geometry, distance_mm, has_caps ? GEOSBUF_CAP_SQUARE : GEOSBUF_CAP_FLAT);
}

Area simplify_area(const Area& area, double tolerance_mm) {
  return read_area(adopt_geometry(
      GEOSTopologyPreserveSimplify_r(context.handle, make_multipolygon(area).get(), tolerance_mm)));
}

Area compute_convex_hull(std::span<const Polygon> polygons) {
  return read_area(adopt_geometry(GEOSConvexHull_r(context.handle, make_multipolygon(polygons).get())));
}

Point2 find_interior_point(const Area& area) {
  THRONG_CHECK(!area.empty());
  const Geometry point = adopt_geometry(GEOSPointOnSurface_r(context.handle, make_multipolygon(area).get()));
  double x = 0;
  double y = 0;
  GEOSGeomGetX_r(context.handle, point.get(), &x);
  GEOSGeomGetY_r(context.handle, point.get(), &y);
  return round_to_point(x, y);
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
  const PreparedGeometry index(GEOSPrepare_r(context.handle, geometry.get()));
  std::vector<bool> is_inside;
  for (const Point2& point : points) {
    const Geometry probe = adopt_geometry(GEOSGeom_createPointFromXY_r(context.handle, point.x, point.y));
    is_inside.push_back(intersects_geometry(index, probe));
  }
  return is_inside;
}

std::optional<Point2> find_covered_polygon(std::span<const Polygon> polygons) {
  if (polygons.size() < 2) return std::nullopt;
  std::vector<Box2> boxes(polygons.size());
  for (size_t index = 0; index < polygons.size(); ++index) {
    for (const Point2& point : polygons[index].shell) boxes[index].add_point(point);
  }
  ThreadPool pool(1);
  const BoxIndex box_index(boxes, pool);
  // The boxes and vertices that may still be read.
  int64_t budget = 2'000'000;
  std::optional<Point2> vertex;
  for (size_t index = 0; index < polygons.size() && budget > 0 && !vertex; ++index) {
    const Polygon& polygon = polygons[index];
    box_index.visit_boxes(boxes[index], [&](uint32_t other) {
      Box2 common = boxes[other];
      common.add_box(boxes[index]);
      if (--budget <= 0 || vertex || other == index || common.min != boxes[other].min ||
          common.max != boxes[other].max)
        return;
      const Area outer = {polygons[other]};
      visit_rings(outer, [&](std::span<const Point2> ring) { budget -= std::ssize(ring); });
      if (measure_polygon(polygon) > 0 && measure_polygon(polygon) < measure_area(outer) &&
          contains_point(outer, polygon.shell[0]) && subtract_areas({polygon}, outer).empty()) {
        vertex = polygon.shell[0];
      }
    });
  }
  return vertex;
}

std::optional<Point2> find_misplaced_hole(const Polygon& polygon, double ignored_width_mm) {
  if (polygon.holes.empty()) return std::nullopt;
  const Geometry shell = make_polygon(polygon.shell, {});
  const PreparedGeometry index(GEOSPrepare_r(context.handle, shell.get()));
  const auto meets_shell = [&](const Geometry& geometry) { return intersects_geometry(index, geometry); };
  const double shell_size = std::abs(measure_ring(polygon.shell));
  for (const std::vector<Point2>& hole : polygon.holes) {
    if (hole.size() < 3) continue;
    if (std::abs(measure_ring(hole)) > shell_size && subtract_areas({{polygon.shell}}, {{hole}}).empty())
      return hole[0];
    if (meets_shell(adopt_geometry(GEOSPointOnSurface_r(context.handle, make_polygon(hole, {}).get()))))
      continue;
    const Area area = unite_polygons(Area{{hole}});
    const Area core = buffer_area(area, -kRingToleranceMm);
    if (core.empty() || meets_shell(make_multipolygon(core))) continue;
    double perimeter_mm = 0;
    visit_area_edges(
        area, [&](const Point2& start, const Point2& end) { perimeter_mm += compute_distance(start, end); });
    const double mean_width_mm = 2e6 * measure_area(area) / perimeter_mm;
    if (mean_width_mm > ignored_width_mm + kRingToleranceMm) return hole[0];
  }
  return std::nullopt;
}

double measure_ring(std::span<const Point2> ring) {
  __int128_t double_size = 0;
  for (size_t i = 2; i < ring.size(); ++i) double_size += compute_orientation(ring[0], ring[i - 1], ring[i]);
  return static_cast<double>(double_size) / 2e6;
}

double measure_polygon(const Polygon& polygon) {
  double size = std::abs(measure_ring(polygon.shell));
  for (const auto& hole : polygon.holes) size -= std::abs(measure_ring(hole));
  return size;
}

double measure_area(const Area& area) {
  double size = 0;
  for (const Polygon& polygon : area) size += measure_polygon(polygon);
  return size;
}

}  // namespace throng
