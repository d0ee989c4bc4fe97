#pragma once

#include <span>
#include <string_view>

#include "spatial/geometry.h"
#include "world/world_file.h"

namespace throng {

/// An area or a line of the scenario's `measurements`.
struct Measurement {
  /// Contains its edges. It spans the elevations that are nearer to its level than to another.
  Box3 box;
  uint32_t is_line = 0;
  /// In Measurements::edges.
  uint32_t first_edge = 0;
  uint32_t edge_count = 0;
};

struct MeasurementEdge {
  Point2 start;
  Point2 end;
  uint32_t measurement = 0;
};

inline constexpr std::string_view kMeasurementsSection = "measurements.objects";
inline constexpr std::string_view kMeasurementEdgesSection = "measurements.edges";

struct Measurements {
  explicit Measurements(const WorldFile& file)
      : objects(file.get_section<Measurement>(kMeasurementsSection)),
        edges(file.get_section<MeasurementEdge>(kMeasurementEdgesSection)) {}

  std::span<const Measurement> objects;
  std::span<const MeasurementEdge> edges;
};

}  // namespace throng
