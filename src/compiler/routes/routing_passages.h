#pragma once

#include <span>
#include <vector>

#include "compiler/routes/routing_patches.h"
#include "routing/route_graph.h"

namespace throng {

/// RouteGraph::passages, passage_anchors and room_offsets.
struct PassageTables {
  std::vector<Passage> passages;
  std::vector<uint32_t> anchors;
  std::vector<uint32_t> room_offsets;
};

/// Groups gates into passages, and sets Anchor::passage.
PassageTables build_passages(const Mesh& mesh, const MeshPartition& partition, std::span<const Patch> patches,
                             std::span<Anchor> anchors);

}  // namespace throng
