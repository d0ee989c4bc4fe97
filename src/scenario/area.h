#pragma once

#include <optional>
#include <span>
#include <vector>

#include "spatial/polygon.h"

// Polygon operations in world millimetres. Results have no overlaps or crossings, and are snap-rounded to
// whole millimetres; lines and points that an operation collapses to are dropped. All functions are
// thread-safe. Buffering, simplification and point location use GEOS, and throw Error when it fails.

namespace throng {

/// The union of `polygons`, which may overlap and may be invalid: any orientation, repeated vertices,
/// self-intersections (even-odd rule), and holes that touch or cross each other or the shell. Polygons and
/// holes are sorted, and each ring starts at its least vertex.
Area unite_polygons(std::span<const Polygon> polygons);

/// Each operand is taken as by unite_polygons.
Area intersect_areas(const Area& first, const Area& second);

/// Each operand is taken as by unite_polygons.
Area subtract_areas(const Area& minuend, const Area& subtrahend);

/// `area` grown by `distance_mm`, or shrunk when that is negative; corners are mitred.
Area buffer_area(const Area& area, double distance_mm);

/// The points within `distance_mm` of the polyline; the ends are square, and extended only if `has_caps`.
Area buffer_line(std::span<const Point2> line, double distance_mm, bool has_caps);

/// `area` without the vertices that deviate less than `tolerance_mm`; keeps the topology.
Area simplify_area(const Area& area, double tolerance_mm);

/// The least convex polygon that contains `polygons`, which may overlap.
Area compute_convex_hull(std::span<const Polygon> polygons);

/// A point in the interior of `area`, which is not empty, rounded to millimetres.
Point2 find_interior_point(const Area& area);

/// Whether `point` is inside `area` or on its boundary. Exact, and linear in the vertex count.
bool contains_point(const Area& area, const Point2& point);

/// Whether `area` contains each of `points`; faster than contains_point for many points.
std::vector<bool> locate_points(const Area& area, std::span<const Point2> points);

/// The first vertex of one of `polygons` that lies inside a larger one. The search has a bounded cost, so it
/// can miss one among many large polygons.
std::optional<Point2> find_covered_polygon(std::span<const Polygon> polygons);

/// The first vertex of a hole of `polygon` that encloses its shell, or lies outside it and is wider than
/// `ignored_width_mm`.
std::optional<Point2> find_misplaced_hole(const Polygon& polygon, double ignored_width_mm = 0);

/// The signed size of `ring` in square metres; positive when it is counter-clockwise.
double measure_ring(std::span<const Point2> ring);

/// The size of `polygon` in square metres.
double measure_polygon(const Polygon& polygon);

/// The size of `area` in square metres.
double measure_area(const Area& area);

}  // namespace throng
