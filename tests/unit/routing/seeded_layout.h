#pragma once

#include "scenario/area.h"
#include "spatial/plane_geometry.h"
#include "support/crowd_scenarios.h"

namespace throng {

/// A seeded random stream, and a sketch at a random angle. Lengths are metres.
class SeededLayout {
 public:
  explicit SeededLayout(uint64_t seed) : values_(seed), sketch(draw_real(-3, 3)) {}

  double draw_real(double min, double max) { return values_.draw_uniform(min, max); }

  /// From `min` to `max`, inclusive.
  int draw_integer(int min, int max) { return min + static_cast<int>(draw_real(0, max - min + 1)); }

  /// Adds the level "ground" as the union of `parts`, which is connected.
  void add_union_level(const std::vector<ScenarioSketch::Ring>& parts) {
    std::vector<Polygon> polygons;
    for (const ScenarioSketch::Ring& part : parts) {
      Polygon& polygon = polygons.emplace_back();
      for (const auto& [x, y] : part) polygon.shell.push_back(round_to_point(1000 * x, 1000 * y));
    }
    add_ground_level(unite_polygons(polygons));
  }

  /// `area` is one polygon, in millimetres.
  void add_ground_level(const Area& area) {
    std::vector<ScenarioSketch::Ring> rings;
    visit_rings(area, [&](std::span<const Point2> points) {
      ScenarioSketch::Ring& ring = rings.emplace_back();
      for (const Point2& point : points) ring.push_back({point.x / 1000.0, point.y / 1000.0});
    });
    sketch.add_level("ground", 0, rings);
  }

 private:
  SeededValues values_;

 public:
  ScenarioSketch sketch;
};

}  // namespace throng
