#pragma once

#include <map>
#include <vector>

#include "routing/door_screen.h"
#include "routing/route_graph.h"

namespace throng {

/// A route graph in which every port of a gate that a closed door cuts is an anchor. With one anchor for such
/// a gate, searches would miss the routes through its other part. Only anchors have other indices than in the
/// compiled graph, and the costs of the patches with such gates must be replaced.
///
/// Its anchors are where their ports have moved, and their gaps into exits and zones allow for closed doors.
class CutGateGraph {
 public:
  /// The gaps that differ from those of the compiled graph are multiples of this.
  static constexpr uint16_t kGapStepMm = 10;

  /// `screens` has the closed segments near each patch that has any. `graph` outlives this.
  CutGateGraph(const RouteGraph& graph, const Mesh& mesh, uint32_t max_radius_mm,
               const std::map<uint32_t, std::vector<DoorSegment>>& screens);
  CutGateGraph(const CutGateGraph&) = delete;

  const RouteGraph& get_graph() const { return graph_; }

 private:
  /// Appends the anchors of `patch`, with new ones on the sorted `cut_edges`. Records where the old ones
  /// went.
  void add_anchors(const Mesh& mesh, Patch& patch, std::span<const uint32_t> cut_edges,
                   std::map<uint32_t, uint32_t>& moved_anchors);

  RouteGraph graph_;
  /// Empty while no door is closed.
  std::vector<Patch> patches_;
  std::vector<Port> ports_;
  std::vector<Anchor> anchors_;
  std::vector<uint32_t> passage_anchors_;
};

}  // namespace throng
