#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "compiler/doors/line_frame.h"
#include "world/mesh.h"

namespace throng {

/// One opening that a door spans.
struct DoorLine {
  uint32_t door = 0;
  Line line;
  std::array<bool, 2> is_on_wall = {};
  /// That of the door, unless another door in the same opening has one as strict.
  std::optional<double> flow_limit;
  /// Whether an end is at no wall or door.
  bool has_free_end = false;
};

/// The openings of all doors, in door order. A door loses the parts that are in or just in front of walls,
/// and each end that is nearer to a wall or to another door than `max_gap_mm` moves there. Reports the doors
/// that span nothing, and warns of those that agents can walk round.
std::vector<DoorLine> fit_door_lines(const Scenario& scenario, const Mesh& mesh, int32_t max_gap_mm,
                                     CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
