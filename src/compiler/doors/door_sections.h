#pragma once

#include <span>
#include <vector>

#include "compiler/doors/door_lines.h"
#include "compiler/space/mesh_builder.h"
#include "world/world.h"

namespace throng {

/// Route choice compares the capacities of portals, so a limited or one-way door must consist of whole ones.
/// Returns the lines of those that do not, by level, or nothing when there is none.
std::vector<std::vector<Segment>> list_missing_portals(const Scenario& scenario, const Mesh& mesh,
                                                       std::span<const DoorLine> lines);

/// Adds the sections that Doors and TokenCounters read, and marks the limited and the one-way portals of
/// `arrays`.
void add_door_sections(const Scenario& scenario, const WorldHeader& header, std::span<const DoorLine> lines,
                       MeshArrays& arrays, WorldFileWriter& writer, CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
