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

  /// `random_bits` is constant for the pedestrian.
  ZonePositions(const RouteView& view, uint32_t zone, const Walker& walker, uint64_t random_bits);

  struct Choice {
    uint32_t candidate = 0;
    Point2 position;
  };

  /// The candidate `previous` while it is reachable. Otherwise, and for kNoIndex, the first that is, or
  /// kOwnCell.
  Choice choose_position(uint32_t previous) const;

  /// Replaces `choice` if `candidate` ranks before it, and the straight line to it stays in the zone and
  /// passes no closed door. Returns whether it did.
  bool try_candidate(uint32_t candidate, Choice& choice) const;

  Point2 compute_position(uint32_t candidate) const;

 private:
  const Mesh& mesh_;
  std::span<const ZoneTriangle> triangles_;
  const RouteView& view_;
  /// The zone as a member of Mesh::area_set_members.
  uint32_t area_;
  const Walker& walker_;
  uint64_t random_bits_;
};

}  // namespace throng
