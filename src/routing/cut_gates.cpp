#include "routing/cut_gates.h"

#include <algorithm>

#include "routing/patch_visibility.h"

namespace throng {
namespace {

/// Equal for both twins.
Point2 compute_port_position(const Mesh& mesh, const Port& port) {
  const Edge& edge = mesh.edges[port.edge];
  return interpolate_point(edge.start, edge.end, static_cast<double>(port.fraction) / kPortFractionScale);
}

/// The gates of `patch`, ascending, that have a port which `doors` separate from its anchor.
std::vector<uint32_t> list_cut_edges(const RouteGraph& graph, const Mesh& mesh, const Patch& patch,
                                     DoorScreen doors) {
  std::vector<uint32_t> edges;
  for (const Port& port : graph.get_ports(patch)) {
    if (port.is_anchor == 0 &&
        is_leg_blocked(doors, compute_port_position(mesh, port), graph.anchors[port.anchor].position))
      edges.push_back(port.edge);
  }
  return edges;
}

/// A centre cannot enter an exit or a zone within its radius of a closed door. Narrows `anchor`, which is at
/// `fraction` of the border `gate`, to the best point on its own side of `doors`.
void restrict_arrival(const Mesh& mesh, const Edge& gate, int32_t fraction, DoorScreen doors, float limit_mm,
                      Anchor& anchor) {
  const auto wall_distances_mm = measure_edge_clearances(mesh, gate, limit_mm);
  float best_mm = 0;
  for (int32_t index = 0; index <= kPortFractionScale; ++index) {
    const Point2 point = interpolate_edge(gate, index);
    float clearance_mm = wall_distances_mm[index];
    for (const DoorSegment& door : doors) {
      const Point2 nearest = find_nearest_point(door.start, door.end, point);
      // A seal is no obstacle, and a body moves away from a door that is behind it.
      if (door.door != kNoIndex && compute_orientation(gate.start, gate.end, nearest) <= 0)
        clearance_mm = std::min(clearance_mm, static_cast<float>(compute_distance(point, nearest)));
      if (door.is_crossed(interpolate_edge(gate, fraction), point)) clearance_mm = 0;
    }
    best_mm = std::max(best_mm, clearance_mm);
  }
  if (best_mm == std::ranges::max(wall_distances_mm)) return;
  Anchor restricted;
  restricted.restrict_gaps(best_mm);
  for (uint16_t Anchor::* gap : {&Anchor::gap_mm, &Anchor::squeeze_gap_mm})
    anchor.*gap =
        std::min<uint16_t>(anchor.*gap, restricted.*gap - restricted.*gap % CutGateGraph::kGapStepMm);
}

}  // namespace

CutGateGraph::CutGateGraph(const RouteGraph& graph, const Mesh& mesh, uint32_t max_radius_mm,
                           const std::map<uint32_t, std::vector<DoorSegment>>& screens)
    : graph_(graph) {
  std::map<uint32_t, std::vector<uint32_t>> cut_edges;
  for (const auto& [patch, screen] : screens) {
    std::vector<uint32_t> edges = list_cut_edges(graph, mesh, graph.patches[patch], screen);
    if (!edges.empty()) cut_edges.emplace(patch, std::move(edges));
  }
  if (screens.empty()) return;
  patches_.assign(graph.patches.begin(), graph.patches.end());
  ports_.assign(graph.ports.begin(), graph.ports.end());
  anchors_.assign(graph.anchors.begin(), graph.anchors.end());
  passage_anchors_.assign(graph.passage_anchors.begin(), graph.passage_anchors.end());
  std::map<uint32_t, uint32_t> moved_anchors;
  for (const auto& [patch, edges] : cut_edges) add_anchors(mesh, patches_[patch], edges, moved_anchors);
  for (uint32_t& anchor : passage_anchors_) {
    if (const auto moved = moved_anchors.find(anchor); moved != moved_anchors.end()) anchor = moved->second;
  }
  graph_.patches = patches_;
  graph_.ports = ports_;
  graph_.anchors = anchors_;
  graph_.passage_anchors = passage_anchors_;
  for (const auto& [patch, edges] : cut_edges) {
    for (const Port& port : graph_.get_ports(patches_[patch])) {
      anchors_[port.anchor].twin = ports_[port.twin].anchor;
      anchors_[ports_[port.twin].anchor].twin = port.anchor;
    }
  }
  for (const auto& [patch, screen] : screens) {
    for (const Port& port : graph_.get_ports(patches_[patch])) {
      if (port.is_anchor == 0) continue;
      const Edge& gate = mesh.edges[port.edge];
      const int32_t fraction = find_open_fraction(gate, port.fraction, screen);
      Anchor& anchor = anchors_[port.anchor];
      anchor.position = interpolate_edge(gate, fraction);
      if (enters_area(mesh, gate))
        restrict_arrival(mesh, gate, fraction, screen, static_cast<float>(max_radius_mm + kArrivalMarginMm),
                         anchor);
    }
  }
}

void CutGateGraph::add_anchors(const Mesh& mesh, Patch& patch, std::span<const uint32_t> cut_edges,
                               std::map<uint32_t, uint32_t>& moved_anchors) {
  const std::span<Port> ports = std::span(ports_).subspan(patch.first_port, patch.port_count);
  patch.first_anchor = anchors_.size();
  for (Port& port : ports) {
    if (port.is_anchor == 0 && !std::ranges::binary_search(cut_edges, port.edge)) continue;
    if (port.is_anchor != 0) moved_anchors.emplace(port.anchor, anchors_.size());
    Anchor anchor = anchors_[port.anchor];
    if (port.is_anchor == 0) anchor.position = compute_port_position(mesh, port);
    port.anchor = anchors_.size();
    port.is_anchor = 1;
    anchors_.push_back(anchor);
  }
  patch.anchor_count = anchors_.size() - patch.first_anchor;
  for (Port& port : ports) {
    if (port.is_anchor == 0) port.anchor = moved_anchors.at(port.anchor);
  }
}

}  // namespace throng
