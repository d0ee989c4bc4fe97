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

/// measure_edge_clearances with `doors` as further walls. It is 0 beyond a door, seen from `fraction`.
EdgeClearances measure_door_clearances(const Mesh& mesh, const Edge& gate, int32_t fraction, DoorScreen doors,
                                       float limit_mm) {
  // A body moves away from a door that is behind it, within 45 degrees of the normal.
  constexpr double kMinBehindCosine = 0.7;
  EdgeClearances clearances_mm = measure_edge_clearances(mesh, gate, limit_mm);
  for (int32_t index = 0; index <= kPortFractionScale; ++index) {
    const Point2 point = interpolate_edge(gate, index);
    float& clearance_mm = clearances_mm[index];
    for (const DoorSegment& door : doors) {
      const Point2 nearest = find_nearest_point(door.start, door.end, point);
      const double distance_mm = compute_distance(point, nearest);
      const double behind_mm = static_cast<double>(compute_orientation(gate.start, gate.end, nearest)) /
                               compute_distance(gate.start, gate.end);
      // A seal is no obstacle.
      if (door.door != kNoIndex && behind_mm <= std::max<double>(kMinBehindCosine * distance_mm, 2))
        clearance_mm = std::min(clearance_mm, static_cast<float>(distance_mm));
      if (door.is_crossed(interpolate_edge(gate, fraction), point)) clearance_mm = 0;
    }
  }
  return clearances_mm;
}

/// The range of fractions with about the greatest of `clearances_mm` that is nearest to `fraction`. Walkers
/// miss a range of a few centimetres, so it is extended; `length_mm` is that of the whole gate.
std::array<uint8_t, 2> find_usable_fractions(const EdgeClearances& clearances_mm, int32_t fraction,
                                             double length_mm) {
  constexpr double kMinLengthMm = 120;
  const float min_clearance_mm = std::ranges::max(clearances_mm) - kArrivalMarginMm / 2.0F;
  const auto is_usable = [&](int32_t index) {
    return index >= 0 && index <= kPortFractionScale && clearances_mm[index] >= min_clearance_mm;
  };
  int32_t distance = 0;
  while (!is_usable(fraction - distance) && !is_usable(fraction + distance)) ++distance;
  int32_t first = is_usable(fraction - distance) ? fraction - distance : fraction + distance;
  int32_t last = first;
  while (is_usable(first - 1)) --first;
  while (is_usable(last + 1)) ++last;
  const auto get_clearance = [&](int32_t index) {
    return index >= 0 && index <= kPortFractionScale ? clearances_mm[index] : 0;
  };
  while ((last - first) * length_mm < kMinLengthMm * kPortFractionScale &&
         std::max(get_clearance(first - 1), get_clearance(last + 1)) > 0) {
    if (get_clearance(first - 1) > get_clearance(last + 1)) {
      --first;
    } else {
      ++last;
    }
  }
  first = std::min(first, kPortFractionScale - 1);
  return {static_cast<uint8_t>(first), static_cast<uint8_t>(std::max(last, first + 1))};
}

/// A centre cannot cross the border of an exit, zone or connector within its radius of a closed door. Narrows
/// `port`, which is at `fraction` of a border, and its `anchor` to the best part on its own side of `doors`.
void restrict_arrival(const Mesh& mesh, int32_t fraction, DoorScreen doors, float limit_mm, Port& port,
                      Anchor& anchor) {
  const Edge& gate = mesh.edges[port.edge];
  const EdgeClearances wall_clearances_mm = measure_edge_clearances(mesh, gate, limit_mm);
  const EdgeClearances clearances_mm = measure_door_clearances(mesh, gate, fraction, doors, limit_mm);
  if (clearances_mm == wall_clearances_mm) return;
  port.usable_fractions =
      find_usable_fractions(clearances_mm, fraction, compute_distance(gate.start, gate.end));
  const float best_mm = std::ranges::max(clearances_mm);
  if (port.is_anchor == 0 || best_mm == std::ranges::max(wall_clearances_mm)) return;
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
    for (Port& port : std::span(ports_).subspan(patches_[patch].first_port, patches_[patch].port_count)) {
      const Edge& gate = mesh.edges[port.edge];
      const int32_t fraction = find_open_fraction(gate, port.fraction, screen);
      Anchor& anchor = anchors_[port.anchor];
      if (port.is_anchor != 0) anchor.position = interpolate_edge(gate, fraction);
      const bool joins_surfaces = mesh.cells[port.cell].surface != mesh.cells[gate.neighbor_cell].surface;
      if (joins_surfaces || enters_area(mesh, gate) || enters_area(mesh, mesh.edges[gate.twin_edge]))
        restrict_arrival(mesh, fraction, screen, static_cast<float>(max_radius_mm + kArrivalMarginMm), port,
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
