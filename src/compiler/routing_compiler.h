#pragma once

#include <cstdint>
#include <vector>

#include "base/thread_pool.h"
#include "world/mesh.h"
#include "world/world.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections that Router reads. Of `header`, it reads `closables` and `max_radius_mm`.
void compile_routing(const Mesh& mesh, const WorldHeader& header, ThreadPool& pool, WorldFileWriter& writer);

/// For each cell, whether a body of `radius_mm` in it has a route to one of `exits` (ascending indices) while
/// nothing is closed. It takes time linear in the size of the mesh.
std::vector<bool> find_cells_with_route(const Mesh& mesh, std::span<const uint32_t> exits,
                                        uint32_t radius_mm);

}  // namespace throng
