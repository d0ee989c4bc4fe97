#pragma once

#include "world/mesh.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections that BarrierIndex reads.
void add_visibility_sections(const Mesh& mesh, WorldFileWriter& writer);

}  // namespace throng
