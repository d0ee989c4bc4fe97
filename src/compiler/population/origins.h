#pragma once

#include <functional>
#include <vector>

#include "compiler/population/row_packing.h"
#include "routing/carriageway.h"
#include "scenario/scenario.h"

// Places the origins of households on foot, and of the sources with a `departure` (docs/world-file.md).

namespace throng {

/// A source has enough spawn points when each has this long from one birth to the next.
inline constexpr double kBirthIntervalTicks = 40;

struct OriginRequest {
  uint32_t cohort_index = 0;
  int32_t radius_mm = 0;
  /// Contains the area.
  Box2 box;
  /// Whether the area contains each point.
  std::function<std::vector<bool>(std::span<const Point2>)> locate;
  uint32_t min_count = 1;
  uint32_t max_count = 1;
  /// These vary the samples and the choice among them, so that requests with one area get different points.
  uint32_t sample_key = 0;
  EntityId first_id = 0;
};

struct FoundOrigins {
  std::vector<Point2> points;
  Packing::Outcome outcome;
};

/// Finds origins along the walls of one level, as the front doors of its buildings.
class OriginFinder {
 public:
  OriginFinder(const Scenario& scenario, const Mesh& mesh, const Reachability& reachability,
               const Carriageways& carriageways, uint32_t level);

  /// At least `request.min_count` origins in the request's area, or as many as fit, and more where they would
  /// be over 50 m apart. They avoid the carriageways, unless no other position is near. There are none if the
  /// area has no wall with room beside it.
  FoundOrigins find_wall_origins(const OriginRequest& request) const;

  /// The same, on a grid over the walkable part of the area.
  FoundOrigins find_open_origins(const OriginRequest& request) const;

 private:
  /// Points beside the walls in the request's box, `pitch_mm` apart.
  std::vector<Point2> sample_walls(const OriginRequest& request, double pitch_mm) const;
  /// Those of `samples` in the request's area at which one of its bodies has room and a route.
  FoundOrigins filter_samples(const OriginRequest& request, std::span<const Point2> samples) const;
  bool has_room(const Point2& point, int32_t radius_mm) const;
  void remove_carriageway_points(std::vector<Point2>& points) const;

  const Mesh& mesh_;
  const Reachability& reachability_;
  uint32_t level_;
  uint32_t exit_count_;
  const Carriageways& carriageways_;
};

/// The origins that `person_count` persons of `cohort` need, so that none delays its births at the rate of
/// the middle half.
uint32_t count_required_origins(const Population& population, const Cohort& cohort, uint32_t person_count);

/// A multiplier near `count` times the golden ratio that permutes the residues modulo `count`.
uint64_t find_scattering_multiplier(uint32_t count);

/// Makes the origins among the spawn points of one level take turns with the points that are too near to give
/// birth in the same step.
void assign_origin_phases(std::span<SpawnPoint> points, const Population& population, ThreadPool& pool);

}  // namespace throng
