#include "compiler/routes/routing_passages.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "compiler/disjoint_sets.h"
#include "world/gait.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// What the movement rules achieve in front of a queue, in persons per metre and second.
constexpr float kLevelFlow = 1.9F;
constexpr float kEscalatorFlow = 1.3F;
constexpr float kStairsDownFlow = 1.05F;
constexpr float kStairsUpFlow = 0.93F;
/// A shorter gate is one passage with the gates that adjoin it.
constexpr float kMaxFragmentMm = 3000;
/// A centre may be unable to cross a shorter fragment, so nobody aims at one.
constexpr float kMinTargetMm = 700;

/// A gate that belongs to a passage.
struct PassageGate {
  /// Equal for all gates of a passage, and in the order of the passages.
  struct Kind {
    bool is_border = false;
    uint32_t source_room = 0;
    uint32_t target_room = 0;
    uint32_t target_area_set = 0;
    uint32_t flow_limit_milli = 0;

    auto operator<=>(const Kind&) const = default;
  };

  Kind kind;
  Point2 start;
  Point2 end;
  uint32_t edge = 0;
  uint32_t first_anchor = 0;
  uint32_t anchor_count = 0;

  float compute_length_mm() const { return compute_length(compute_offset(start, end)); }
};

/// In persons per metre and second.
float compute_specific_flow(const Mesh& mesh, const Edge& edge) {
  const Surface& source = mesh.surfaces[mesh.cells[mesh.edges[edge.twin_edge].neighbor_cell].surface];
  const Surface& target = mesh.surfaces[mesh.cells[edge.neighbor_cell].surface];
  const Surface& connector = source.kind == Surface::Kind::kLevel ? target : source;
  float flow = kLevelFlow;
  if (connector.kind == Surface::Kind::kEscalator) flow = kEscalatorFlow;
  if (connector.kind == Surface::Kind::kStairs) {
    const bool is_towards_to_end = is_at_to_end(connector, edge) == (&connector == &source);
    const bool is_up = connector.incline == (is_towards_to_end ? 1 : -1);
    flow = is_up ? kStairsUpFlow : kStairsDownFlow;
  }
  return edge.flow_limit_milli == 0 ? flow : std::min(flow, static_cast<float>(edge.flow_limit_milli) / 1000);
}

/// Sorted by kind, then by start.
std::vector<PassageGate> list_gates(const Mesh& mesh, const MeshPartition& partition,
                                    std::span<const Patch> patches, std::span<const Anchor> anchors) {
  std::vector<PassageGate> gates;
  for (uint32_t index = 0; index < anchors.size(); ++index) {
    const Anchor& anchor = anchors[index];
    const Edge& edge = mesh.edges[anchor.edge];
    const bool is_border = partition.is_barrier[anchor.edge] == 0;
    if (is_border && !enters_area(mesh, edge)) continue;
    if (index == 0 || anchors[index - 1].edge != anchor.edge) {
      // The sides of an exit have different shares of its limit, but one queue.
      const uint32_t flow_limit_milli = enters_area(mesh, edge) ? 0 : edge.flow_limit_milli;
      gates.push_back({{is_border, patches[anchor.patch].room, partition.cell_rooms[edge.neighbor_cell],
                        mesh.cells[edge.neighbor_cell].area_set, flow_limit_milli},
                       edge.start,
                       edge.end,
                       anchor.edge,
                       index});
    }
    ++gates.back().anchor_count;
  }
  std::ranges::sort(
      gates, {}, [](const PassageGate& gate) { return std::tie(gate.kind, gate.start, gate.first_anchor); });
  return gates;
}

/// Whether `next`, which is of the same kind and starts where `gate` ends, is part of the same passage.
bool is_continuation(const Mesh& mesh, const PassageGate& gate, const PassageGate& next) {
  if (std::min(gate.compute_length_mm(), next.compute_length_mm()) >= kMaxFragmentMm) return false;
  if (gate.kind.is_border || gate.kind.source_room != gate.kind.target_room) return true;
  // Within one room, the kind does not tell the directions apart, nor the two sides of a pillar.
  const uint32_t twin = mesh.edges[next.edge].twin_edge;
  return twin != gate.edge &&
         find_outgoing_wall(mesh, {mesh.edges[twin].neighbor_cell, next.edge}).edge == kNoIndex;
}

/// The passage of each of `gates`.
std::vector<uint32_t> merge_fragments(const Mesh& mesh, std::span<const PassageGate> gates) {
  DisjointSets passages(gates.size());
  for (uint32_t index = 0; index < gates.size(); ++index) {
    const PassageGate& gate = gates[index];
    const auto following_gates =
        std::ranges::equal_range(gates, std::tie(gate.kind, gate.end), {},
                                 [](const PassageGate& other) { return std::tie(other.kind, other.start); });
    for (const PassageGate& next : following_gates) {
      if (is_continuation(mesh, gate, next)) passages.unite_sets(index, &next - gates.data());
    }
  }
  return passages.number_sets();
}

}  // namespace

PassageTables build_passages(const Mesh& mesh, const MeshPartition& partition, std::span<const Patch> patches,
                             std::span<Anchor> anchors) {
  const std::vector<PassageGate> gates = list_gates(mesh, partition, patches, anchors);
  const std::vector<uint32_t> gate_passages = merge_fragments(mesh, gates);
  std::vector<uint32_t> order(gates.size());
  std::iota(order.begin(), order.end(), 0);
  // The longest gate of each passage comes first.
  std::ranges::sort(order, {}, [&](uint32_t index) {
    return std::tuple(gate_passages[index], -gates[index].compute_length_mm(), index);
  });
  PassageTables tables;
  tables.room_offsets.resize(partition.room_count + 1);
  for (const uint32_t index : order) {
    const PassageGate& gate = gates[index];
    const bool is_first = gate_passages[index] == tables.passages.size();
    if (is_first) {
      tables.passages.push_back({.source_room = gate.kind.source_room,
                                 .target_room = gate.kind.target_room,
                                 .first_anchor = static_cast<uint32_t>(tables.anchors.size())});
      tables.passages.back().is_inner_cross_section =
          gate.kind.source_room == gate.kind.target_room ? partition.is_cross_section[gate.edge] : 0;
      tables.room_offsets[gate.kind.source_room + 1] += gate.kind.is_border ? 0 : 1;
    }
    Passage& passage = tables.passages.back();
    passage.bounds.add_point(gate.start);
    passage.bounds.add_point(gate.end);
    const Edge& edge = mesh.edges[anchors[gate.first_anchor].edge];
    passage.capacity += compute_specific_flow(mesh, edge) * gate.compute_length_mm() / kMillimetresPerMetre;
    for (uint32_t anchor = gate.first_anchor; anchor < gate.first_anchor + gate.anchor_count; ++anchor) {
      anchors[anchor].passage = gate_passages[index];
      if (is_first || gate.compute_length_mm() >= kMinTargetMm) tables.anchors.push_back(anchor);
    }
    passage.anchor_count = tables.anchors.size() - passage.first_anchor;
  }
  for (Passage& passage : tables.passages)
    passage.reverse = anchors[anchors[tables.anchors[passage.first_anchor]].twin].passage;
  std::partial_sum(tables.room_offsets.begin(), tables.room_offsets.end(), tables.room_offsets.begin());
  return tables;
}

}  // namespace throng
