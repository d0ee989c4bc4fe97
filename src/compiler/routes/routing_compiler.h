#pragma once

#include "base/thread_pool.h"
#include "world/world.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections that Router reads. Of `world`, it reads the mesh and the header.
void add_routing_sections(const World& world, WorldFileWriter& writer, ThreadPool& pool);

}  // namespace throng
