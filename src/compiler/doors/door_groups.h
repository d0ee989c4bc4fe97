#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/doors/door_lines.h"
#include "world/doors.h"
#include "world/world.h"

namespace throng {

/// A DoorSegment with what only the compiler needs to know of it.
struct DoorPiece : DoorSegment {
  /// In persons per second: the part of a limit that routes expect here. The tokens move to the demand.
  double flow = 0;
  /// BorderPortal::is_shared, for a piece on the border of an exit.
  bool is_shared = false;
};

/// One opening. Its pieces have one limit, a token is valid for all of them, and crossing several counts
/// once.
struct DoorGroup {
  std::vector<DoorPiece> pieces;
  /// TokenBucket::flow; absent without a limit.
  std::optional<double> flow;
  /// TokenBucket::opening_width_mm.
  double opening_width_mm = 0;
};

struct DoorGroups {
  std::vector<DoorGroup> groups;
  /// In the order of Doors::fronts.
  std::vector<DoorFront> fronts;
};

/// The segments of the doors, whose `lines` are given, and of the flow limits of connectors and exits. Their
/// buckets, colors and surfaces are not set.
///
/// An exit would remove agents before they reach a door in or just behind it, so such a door gets segments on
/// the border of the exit too.
DoorGroups list_door_groups(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                            std::span<const DoorLine> lines, CompileErrors& errors);

}  // namespace throng
