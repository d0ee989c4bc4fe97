#pragma once

#include <vector>

#include "compiler/population/row_packing.h"
#include "routing/carriageway.h"
#include "scenario/scenario.h"

// Places the origins of the sources with a `departure` (docs/world-file.md).

namespace throng {

/// Finds origins along the walls of one level, as the front doors of its buildings.
class OriginFinder {
 public:
  OriginFinder(const Scenario& scenario, const Mesh& mesh, const Reachability& reachability,
               const Carriageways& carriageways, uint32_t level);

  /// At least `request.count` origins in the request's area, or as many as fit, and more where they would be
  /// over 50 m apart. They avoid the carriageways, unless no other position is near. There are none if the
  /// area has no wall with room beside it. The result has one outcome, and a run for each origin.
  Packing find_origins(const PackingRequest& request) const;

 private:
  struct Candidate {
    Point2 point;
    uint32_t cell = 0;
  };

  /// Points beside the walls in the request's area, `pitch_mm` apart, at which one of its bodies has room.
  std::vector<Candidate> sample_walls(const PackingRequest& request, double pitch_mm) const;
  bool has_room(const Point2& point, int32_t radius_mm) const;
  void remove_carriageway_points(std::vector<Point2>& points) const;

  const Mesh& mesh_;
  const Reachability& reachability_;
  uint32_t level_;
  uint32_t exit_count_;
  const Carriageways& carriageways_;
};

/// Makes the origins among the spawn points of one level take turns with the points that are too near to give
/// birth in the same step.
void assign_origin_phases(std::span<SpawnPoint> points, const Population& population, ThreadPool& pool);

}  // namespace throng
