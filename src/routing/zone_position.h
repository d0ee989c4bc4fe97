#pragma once

#include <cstdint>

#include "routing/route_graph.h"
#include "routing/steering.h"

namespace throng {

/// Where one pedestrian would like to wait in a zone: a ranked list of positions, each uniform over the zone.
/// It walks to the first that it can reach in a straight line.
class ZonePositions {
 public:
  static constexpr uint32_t kCandidateCount = 32;
  /// A last resort after the others: a position in the pedestrian's own cell.
  static constexpr uint32_t kOwnCell = kCandidateCount;

  /// `area` is the zone as a member of Mesh::area_set_members. `random_bits` is constant for the pedestrian.
  ZonePositions(const RouteView& view, uint32_t area, const Walker& walker, uint64_t random_bits);

  Point2 compute_position(uint32_t candidate) const;

  /// Whether the straight line to the candidate stays in the zone and passes no closed door.
  bool is_reachable(uint32_t candidate) const;

  /// The first reachable candidate, or kOwnCell.
  uint32_t find_first_reachable() const;

 private:
  const Mesh& mesh_;
  const RouteGraph& graph_;
  const ClosureState& state_;
  uint32_t area_;
  const Walker& walker_;
  uint64_t random_bits_;
};

inline bool is_in_area(const Mesh& mesh, uint32_t cell, uint32_t area) {
  const std::span<const uint32_t> areas = mesh.get_areas(cell);
  return std::ranges::find(areas, area) != areas.end();
}

}  // namespace throng
