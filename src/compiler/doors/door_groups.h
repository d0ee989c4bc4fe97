#pragma once

#include <span>
#include <vector>

#include "compiler/doors/door_lines.h"
#include "world/doors.h"
#include "world/world.h"

namespace throng {

/// Segments that act as one: a permit is valid for all of them, and crossing several counts once.
using DoorGroup = std::vector<DoorSegment>;

struct DoorGroups {
  std::vector<DoorGroup> groups;
  /// In the order of Doors::fronts.
  std::vector<DoorFront> fronts;
};

/// The segments of the doors, whose `lines` are given, and of the flow limits of connectors and exits. Their
/// colors and surfaces are not set.
///
/// An exit would remove agents before they reach a door in or just behind it, so such a door gets segments on
/// the border of the exit too.
DoorGroups list_door_groups(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                            std::span<const DoorLine> lines, CompileErrors& errors);

}  // namespace throng
