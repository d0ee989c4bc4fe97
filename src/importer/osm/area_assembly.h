#pragma once

#include "importer/osm/osm_map.h"

namespace throng {

/// A run of the nodes of a closed way, or of a member of a multipolygon.
struct RingPiece {
  enum class Role : uint8_t { kUnknown, kOuter, kInner };
  Role role = Role::kUnknown;
  /// Two or more.
  std::vector<Point2> points;
};

struct AssembledArea {
  Area area;
  /// Whether a straight line closes a gap in a ring.
  bool has_gaps = false;
};

/// Joins `pieces` into rings, which may touch or cross each other and themselves. A ring is a hole if most of
/// it lies in the area of the larger rings, because the roles in maps are often wrong. Unless `is_complete`,
/// the shell of an inner ring may be missing, so an inner ring never adds to the area.
AssembledArea assemble_area(std::vector<RingPiece> pieces, bool is_complete);

}  // namespace throng
