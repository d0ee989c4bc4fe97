#pragma once

#include "base/thread_pool.h"
#include "world/road_network.h"
#include "world/world.h"

namespace throng {

/// Finds the narrow sections of `network` in the mesh of `world`, and adds what NarrowSections reads.
void add_narrow_sections(const World& world, const RoadNetwork& network, ThreadPool& pool,
                         WorldFileWriter& writer);

}  // namespace throng
