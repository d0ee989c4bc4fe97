#include "compiler/routes/routing_compiler.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "compiler/routes/routing_passages.h"
#include "compiler/routes/routing_patches.h"
#include "routing/patch_visibility.h"
#include "world/gait.h"

namespace throng {
namespace {

/// The distance between the ports of a gate. Those of an exit are closer, since they decide which is nearest.
constexpr float kPortSpacingMm = 4000;
constexpr float kExitPortSpacingMm = 1500;
/// Every port is an anchor if the matrices then hold at most this many costs, which bounds a search's time.
constexpr size_t kMaxExactCostCount = 500000;
constexpr uint32_t kMaxGatePortCount = 6;
constexpr uint32_t kMaxExitGatePortCount = 12;
constexpr uint32_t kMaxLargeWorldPortCount = 7;
/// A gate shorter than this has one port, at its centre.
constexpr float kSinglePortGateMm = 1300;
constexpr float kPortInsetMm = 250;
/// The cost of a millimetre of a carriageway without a sidewalk. It makes routes prefer a footway beside the
/// road, and is low enough for a queue there to send a crowd onto the road.
constexpr float kCarriagewayCostFactor = 1.15F;
/// The cost of entering such a carriageway, which keeps routes from cutting a corner over it.
constexpr uint32_t kCarriagewayEntryCost = 15000;
/// Scaled coordinates in a patch must fit in 30 bits.
constexpr int32_t kMaxCellExtentMm = (1 << 30) / kPortFractionScale;

/// The cost of a horizontal millimetre of `connector`, on the way to its gate `edge`.
float compute_cost_factor(const Surface& connector, const Edge& edge) {
  constexpr float kMinStepMm = 5;
  const Gait gait = compute_gait(connector);
  const bool is_up = (connector.incline > 0) == is_at_to_end(connector, edge);
  const float step_mm = gait.compute_free_step(kTypicalSpeedMmPerS, is_up ? gait.uphill : FloatVector{});
  return Gait().compute_free_step(kTypicalSpeedMmPerS, {}) / std::max(step_mm, kMinStepMm);
}

/// The fields that all ports and anchors of a gate share.
struct GateDescription {
  Port port;
  Anchor anchor;
};

/// A pedestrian arrives when its centre enters an area, which it cannot do in a sliver along a wall. Narrows
/// `gate`, which is `side`, accordingly if it enters an exit or a zone.
void restrict_arrival(const Mesh& mesh, CellEdge side, uint32_t max_radius_mm, GateDescription& gate) {
  auto& [port, anchor] = gate;
  const Edge& edge = mesh.edges[side.edge];
  if (!enters_area(mesh, edge)) return;
  const auto limit_mm = static_cast<float>(max_radius_mm + kArrivalMarginMm);
  const auto distances_mm = measure_edge_clearances(mesh, edge, limit_mm);
  const float best_mm = std::ranges::max(distances_mm);
  if (best_mm < limit_mm) anchor.restrict_gaps(best_mm);
  // Steering keeps a body's width from the ends, so a gate that meets its walls steeply stays whole.
  const int slack = 1 + static_cast<int>(2 * limit_mm / compute_length(compute_offset(edge.start, edge.end)) *
                                         kPortFractionScale);
  // A centre cannot cross a border that is exactly its radius from a wall.
  const auto is_usable = [&](float distance_mm) { return distance_mm >= best_mm - kArrivalMarginMm / 2.0F; };
  const int first = static_cast<int>(std::ranges::find_if(distances_mm, is_usable) - distances_mm.begin());
  const int from_end = static_cast<int>(std::find_if(distances_mm.rbegin(), distances_mm.rend(), is_usable) -
                                        distances_mm.rbegin());
  if (first > slack) port.usable_fractions[0] = std::min(first, kPortFractionScale - 1);
  if (from_end > slack)
    port.usable_fractions[1] = std::max(kPortFractionScale - from_end, port.usable_fractions[0] + 1);
}

/// Sets the alias table of `triangles`, by Vose's method.
void assign_aliases(std::span<ZoneTriangle> triangles) {
  std::vector<double> weights;
  for (const auto& [vertices, own_share, alias] : triangles)
    weights.push_back(static_cast<double>(compute_orientation(vertices[0], vertices[1], vertices[2])));
  const double mean =
      std::accumulate(weights.begin(), weights.end(), 0.0) / static_cast<double>(weights.size());
  std::vector<uint32_t> light;
  std::vector<uint32_t> heavy;
  for (uint32_t index = 0; index < weights.size(); ++index)
    (weights[index] < mean ? light : heavy).push_back(index);
  while (!light.empty() && !heavy.empty()) {
    const uint32_t index = light.back();
    const uint32_t alias = heavy.back();
    light.pop_back();
    triangles[index].own_share = static_cast<uint32_t>(weights[index] / mean * triangles[index].own_share);
    triangles[index].alias = alias;
    weights[alias] -= mean - weights[index];
    if (weights[alias] >= mean) continue;
    light.push_back(alias);
    heavy.pop_back();
  }
}

/// Appends the triangles of the zone that consists of `patches`.
void append_zone_triangles(const Mesh& mesh, const RouteGraph& graph, std::span<const uint32_t> patches,
                           std::vector<ZoneTriangle>& triangles) {
  const size_t first_triangle = triangles.size();
  for (const uint32_t patch : patches) {
    for (const uint32_t cell : graph.get_cells(graph.patches[patch])) {
      const Point2 apex = mesh.get_edges(cell).front().start;
      for (const Edge& edge : mesh.get_edges(cell)) {
        if (compute_orientation(apex, edge.start, edge.end) > 0)
          triangles.push_back({{apex, edge.start, edge.end}});
      }
    }
  }
  assign_aliases(std::span(triangles).subspan(first_triangle));
}

class RouteGraphBuilder {
 public:
  RouteGraphBuilder(const World& world, ThreadPool& pool)
      : world_(world), mesh_(world.get_mesh()), pool_(pool), partition_(partition_mesh(world, pool)) {}

  void write_sections(WorldFileWriter& writer) {
    add_patches();
    if (!assign_ports()) {
      is_exact_ = false;
      assign_ports();
    }
    add_costs();
    passages_ = build_passages(mesh_, partition_, patches_, anchors_);
    add_areas();
    write_route_graph(get_graph(), writer);
  }

 private:
  RouteGraph get_graph() const {
    return {cell_slots_,
            patches_,
            patch_cells_,
            ports_,
            anchors_,
            anchor_costs_,
            port_costs_,
            passages_.passages,
            passages_.anchors,
            passages_.room_offsets,
            area_patch_offsets_,
            area_patches_,
            zone_triangle_offsets_,
            zone_triangles_};
  }

  void add_patches() {
    patches_.resize(partition_.patch_count);
    for (uint32_t cell = 0; cell < mesh_.cells.size(); ++cell) {
      Patch& patch = patches_[partition_.cell_patches[cell]];
      cell_slots_.push_back({partition_.cell_patches[cell], patch.cell_count++});
      patch.bounds.add_box(mesh_.cell_tree.get_item_box(cell));
      patch.room = partition_.cell_rooms[cell];
    }
    uint32_t cell_count = 0;
    for (Patch& patch : patches_) {
      patch.first_cell = std::exchange(cell_count, cell_count + patch.cell_count);
      const int32_t extent_mm =
          std::max(patch.bounds.max.x - patch.bounds.min.x, patch.bounds.max.y - patch.bounds.min.y);
      if (extent_mm >= kMaxCellExtentMm) {
        throw InputError("an open area or connector is {} m across; the limit is {} m",
                         extent_mm / kMillimetresPerMetre, kMaxCellExtentMm / kMillimetresPerMetre);
      }
    }
    patch_cells_.resize(cell_count);
    for (uint32_t cell = 0; cell < cell_count; ++cell) {
      patch_cells_[patches_[cell_slots_[cell].patch].first_cell + cell_slots_[cell].index] = cell;
    }
  }

  /// Returns false as soon as an exact graph has too many costs.
  bool assign_ports() {
    ports_.clear();
    anchors_.clear();
    anchor_cost_count_ = port_cost_count_ = 0;
    std::vector<uint32_t> edge_ports(mesh_.edges.size());
    for (uint32_t index = 0; index < patches_.size(); ++index) {
      Patch& patch = patches_[index];
      patch.first_port = ports_.size();
      patch.first_anchor = anchors_.size();
      for (const uint32_t cell : get_graph().get_cells(patch)) {
        const Cell& record = mesh_.cells[cell];
        for (uint32_t edge = record.first_edge; edge < record.first_edge + record.edge_count; ++edge) {
          if (mesh_.edges[edge].is_wall()) continue;
          if (partition_.is_barrier[edge] == 0 && cell_slots_[mesh_.edges[edge].neighbor_cell].patch == index)
            continue;
          edge_ports[edge] = ports_.size();
          add_gate_ports({cell, edge});
        }
      }
      patch.port_count = ports_.size() - patch.first_port;
      patch.anchor_count = anchors_.size() - patch.first_anchor;
      patch.first_anchor_cost = anchor_cost_count_;
      patch.first_port_cost = port_cost_count_;
      anchor_cost_count_ += size_t{patch.anchor_count} * patch.anchor_count;
      if (is_exact_ && anchor_cost_count_ > kMaxExactCostCount) return false;
      port_cost_count_ += is_exact_ ? 0 : size_t{patch.port_count} * patch.anchor_count;
    }
    for (Port& port : ports_) {
      // Until here, Port::twin is relative to the first port of the twin's gate.
      port.twin += edge_ports[mesh_.edges[port.edge].twin_edge];
      anchors_[port.anchor].twin = ports_[port.twin].anchor;
    }
    return true;
  }

  GateDescription describe_gate(CellEdge side) const {
    const Edge& edge = mesh_.edges[side.edge];
    const uint32_t patch = cell_slots_[side.cell].patch;
    GateDescription gate = {{.patch = patch, .cell = side.cell, .edge = side.edge},
                            {.patch = patch, .edge = side.edge, .gap_mm = partition_.gaps_mm[side.edge]}};
    Anchor& anchor = gate.anchor;
    const Surface& own = mesh_.surfaces[mesh_.cells[side.cell].surface];
    const Surface& other = mesh_.surfaces[mesh_.cells[edge.neighbor_cell].surface];
    anchor.connector_closable = other.closable;
    anchor.penalty_cost = edge.opposes_door != 0 ? kOpposedDoorCost : 0;
    if (own.kind != Surface::Kind::kLevel) gate.port.cost_factor = compute_cost_factor(own, edge);
    if (partition_.is_carriageway[side.cell] != 0) gate.port.cost_factor = kCarriagewayCostFactor;
    if (partition_.is_carriageway[side.cell] < partition_.is_carriageway[edge.neighbor_cell])
      anchor.penalty_cost += kCarriagewayEntryCost;
    restrict_arrival(mesh_, side, world_.get_header().max_radius_mm, gate);
    if (opposes_escalator(own, other, edge)) anchor.gap_mm = 0;
    anchor.squeeze_gap_mm = std::min(anchor.squeeze_gap_mm, anchor.gap_mm);
    return gate;
  }

  uint32_t count_gate_ports(CellEdge side, float length_mm) const {
    if (length_mm < kSinglePortGateMm) return 1;
    const uint32_t exit_count = world_.get_closables().exit_count;
    const bool is_exit_border = mesh_.is_in_exit(side.cell, exit_count) !=
                                mesh_.is_in_exit(mesh_.edges[side.edge].neighbor_cell, exit_count);
    const auto inner_count =
        static_cast<uint32_t>(length_mm / (is_exit_border ? kExitPortSpacingMm : kPortSpacingMm));
    const uint32_t count =
        std::min(2 + inner_count, is_exit_border ? kMaxExitGatePortCount : kMaxGatePortCount);
    // An odd count has a middle port.
    return is_exact_ ? count : std::min((count - 1) | 1, kMaxLargeWorldPortCount);
  }

  void add_gate_ports(CellEdge side) {
    const Edge& edge = mesh_.edges[side.edge];
    const float length_mm = compute_length(compute_offset(edge.start, edge.end));
    const uint32_t count = count_gate_ports(side, length_mm);
    const uint32_t inset = std::max(static_cast<uint32_t>(kPortInsetMm / length_mm * kPortFractionScale), 1U);
    auto [port, anchor] = describe_gate(side);
    const uint32_t first_anchor = anchors_.size();
    for (uint32_t index = 0; index < count; ++index) {
      // Measured from the nearer end, so that both sides of the gate get the same points.
      const uint32_t mirrored = count - 1 - index;
      const uint32_t from_end = index == mirrored ? kPortFractionScale / 2
                                                  : inset + (kPortFractionScale - 2 * inset) *
                                                                std::min(index, mirrored) / (count - 1);
      port.fraction = index < mirrored ? from_end : kPortFractionScale - from_end;
      port.twin = mirrored;
      port.anchor = first_anchor + (is_exact_ ? index : 0);
      port.is_anchor = is_exact_ || index == mirrored ? 1 : 0;
      ports_.push_back(port);
      anchor.position = interpolate_edge(edge, port.fraction);
      if (port.is_anchor != 0) anchors_.push_back(anchor);
    }
  }

  void add_costs() {
    THRONG_CHECK(std::max(anchor_cost_count_, port_cost_count_) < kNoIndex);
    anchor_costs_.resize(anchor_cost_count_);
    port_costs_.resize(port_cost_count_);
    const RouteGraph graph = get_graph();
    pool_.run_loop(patches_.size(), [&](size_t index, size_t) { add_patch_costs(graph, patches_[index]); });
  }

  void add_patch_costs(const RouteGraph& graph, Patch& patch) {
    const PatchCosts costs =
        compute_patch_costs(compute_patch_visibility(mesh_, graph, patch).legs, graph, patch);
    patch.max_cost = costs.max_cost;
    std::ranges::copy(costs.anchor_costs, anchor_costs_.begin() + patch.first_anchor_cost);
    if (!is_exact_) std::ranges::copy(costs.port_costs, port_costs_.begin() + patch.first_port_cost);
  }

  void add_areas() {
    const uint32_t exit_count = world_.get_closables().exit_count;
    std::vector<std::vector<uint32_t>> areas(exit_count + world_.get_header().zone_count);
    for (uint32_t patch = 0; patch < patches_.size(); ++patch) {
      for (const uint32_t area : mesh_.get_areas(patch_cells_[patches_[patch].first_cell]))
        areas[area].push_back(patch);
    }
    for (const std::vector<uint32_t>& patches : areas) {
      area_patches_.insert(area_patches_.end(), patches.begin(), patches.end());
      area_patch_offsets_.push_back(area_patches_.size());
    }
    for (const std::vector<uint32_t>& patches : std::span(areas).subspan(exit_count)) {
      append_zone_triangles(mesh_, get_graph(), patches, zone_triangles_);
      zone_triangle_offsets_.push_back(zone_triangles_.size());
    }
  }

  const World& world_;
  const Mesh& mesh_;
  ThreadPool& pool_;
  MeshPartition partition_;
  std::vector<CellSlot> cell_slots_;
  std::vector<Patch> patches_;
  std::vector<uint32_t> patch_cells_;
  std::vector<Port> ports_;
  std::vector<Anchor> anchors_;
  /// Whether every port is an anchor.
  bool is_exact_ = true;
  size_t anchor_cost_count_ = 0;
  size_t port_cost_count_ = 0;
  std::vector<uint32_t> anchor_costs_;
  std::vector<uint32_t> port_costs_;
  PassageTables passages_;
  std::vector<uint32_t> area_patch_offsets_ = {0};
  std::vector<uint32_t> area_patches_;
  std::vector<uint32_t> zone_triangle_offsets_ = {0};
  std::vector<ZoneTriangle> zone_triangles_;
};

}  // namespace

void add_routing_sections(const World& world, WorldFileWriter& writer, ThreadPool& pool) {
  RouteGraphBuilder(world, pool).write_sections(writer);
}

}  // namespace throng
