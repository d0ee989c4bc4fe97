#include "compiler/routing_compiler.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "compiler/routing_patches.h"
#include "routing/gait.h"
#include "routing/patch_visibility.h"
#include "world/random.h"

namespace throng {
namespace {

/// The distance between the ports of a gate. Those of an exit are closer, since they decide which is nearest.
constexpr float kPortSpacingMm = 4000;
constexpr float kExitPortSpacingMm = 1500;
/// The first of these limits on the ports of a gate that keeps the cost matrices within kMaxCostCount
/// applies.
constexpr std::array<uint32_t, 4> kMaxGatePortCounts = {6, 4, 3, 2};
constexpr size_t kMaxCostCount = size_t{32} << 20;
constexpr uint32_t kMaxExitGatePortCount = 12;
/// A gate shorter than this has one port, at its centre.
constexpr float kSinglePortGateMm = 1300;
constexpr float kPortInsetMm = 250;
constexpr int32_t kMaxAlternativeDistanceMm = 60000;
/// A centre must be able to enter an exit or a zone by this much.
constexpr uint32_t kArrivalMarginMm = 10;
constexpr float kMaxPenalizedGateMm = 25000;
/// Squares of 66 m.
constexpr int kPenaltySquareBits = 16;
/// Scaled coordinates in a patch must fit in 30 bits.
constexpr int32_t kMaxCellExtentMm = (1 << 30) / kPortFractionScale;

/// The point at `fraction` / kPortFractionScale of `edge`; the same point for its twin.
Point2 interpolate_edge(const Edge& edge, int64_t fraction) {
  const auto interpolate = [&](int64_t start, int64_t end) {
    return static_cast<int32_t>((start * kPortFractionScale + (end - start) * fraction) / kPortFractionScale);
  };
  return {interpolate(edge.start.x, edge.end.x), interpolate(edge.start.y, edge.end.y)};
}

/// The cost of a horizontal millimetre of `connector`, on the way to its gate `edge`.
float compute_cost_factor(const Surface& connector, const Edge& edge) {
  constexpr uint16_t kTypicalSpeedMmPerS = 1340;
  constexpr float kMinStepMm = 5;
  const Gait gait = compute_gait(connector);
  const bool is_up =
      (connector.to_elevation_mm > connector.from_elevation_mm) == is_at_to_end(connector, edge);
  const float step_mm = gait.compute_free_step(kTypicalSpeedMmPerS, is_up ? gait.uphill : FloatVector{});
  return Gait().compute_free_step(kTypicalSpeedMmPerS, {}) / std::max(step_mm, kMinStepMm);
}

/// Port::penalty_variants of the gate `side`. Each variant penalises half of the squares of its own grid, so
/// the gates across one street mostly agree. Only gates between two walls have penalties: steering cuts
/// across any other.
uint8_t draw_penalty_variants(const Mesh& mesh, CellEdge side) {
  const Edge& edge = mesh.edges[side.edge];
  if (compute_length(compute_offset(edge.start, edge.end)) > kMaxPenalizedGateMm ||
      find_outgoing_wall(mesh, side).edge == kNoIndex ||
      find_outgoing_wall(mesh, get_twin_edge(mesh, side)).edge == kNoIndex) {
    return 0;
  }
  uint8_t variants = 0;
  for (uint32_t variant = 1; variant < kRouteVariantCount; ++variant) {
    const uint64_t offsets = mix_bits(variant);
    const auto get_square = [](int32_t start, int32_t end, uint16_t offset_mm) {
      return static_cast<uint32_t>((((start + end) >> 1) + offset_mm) >> kPenaltySquareBits);
    };
    const uint64_t square = uint64_t{get_square(edge.start.x, edge.end.x, offsets)} << 32 |
                            get_square(edge.start.y, edge.end.y, offsets >> 16);
    variants |= (mix_bits(square + offsets) >> 63) << variant;
  }
  return variants;
}

/// A pedestrian arrives when its centre enters an area, which it cannot do in a sliver along a wall. Narrows
/// `port` accordingly if its gate `side` enters an exit or a zone.
void restrict_arrival(const Mesh& mesh, CellEdge side, uint32_t max_radius_mm, Port& port) {
  const Edge& edge = mesh.edges[side.edge];
  if (std::ranges::includes(mesh.get_areas(side.cell), mesh.get_areas(edge.neighbor_cell))) return;
  const auto limit_mm = static_cast<float>(max_radius_mm + kArrivalMarginMm);
  std::array<float, kPortFractionScale + 1> distances_mm{};
  for (int fraction = 0; fraction <= kPortFractionScale; ++fraction)
    distances_mm[fraction] =
        measure_wall_distance(mesh, side.cell, interpolate_edge(edge, fraction), limit_mm);
  const float best_mm = std::ranges::max(distances_mm);
  if (best_mm < limit_mm) {
    const auto radius_mm = static_cast<uint32_t>(std::max(best_mm - kArrivalMarginMm, 0.0F));
    port.gap_mm = std::min<uint32_t>(port.gap_mm, compute_min_gap_mm(radius_mm));
    port.squeeze_gap_mm = static_cast<uint16_t>(std::max(2 * best_mm - kArrivalMarginMm, 0.0F));
  }
  // Steering keeps a body's width from the ends, so a gate that meets its walls steeply stays whole.
  const int slack = 1 + static_cast<int>(2 * limit_mm / compute_length(compute_offset(edge.start, edge.end)) *
                                         kPortFractionScale);
  const auto is_usable = [&](float distance_mm) { return distance_mm >= best_mm - kArrivalMarginMm; };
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
    for (const uint32_t max_port_count : kMaxGatePortCounts) {
      assign_ports(max_port_count);
      if (cost_count_ <= kMaxCostCount) break;
    }
    add_costs();
    add_bottlenecks();
    add_areas();
    write_route_graph(get_graph(), writer);
  }

 private:
  RouteGraph get_graph() const {
    return {cell_slots_,
            patches_,
            patch_cells_,
            ports_,
            costs_,
            bottlenecks_,
            area_patch_offsets_,
            area_patches_,
            zone_triangle_offsets_,
            zone_triangles_,
            min_cost_factor_};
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

  void assign_ports(uint32_t max_port_count) {
    ports_.clear();
    cost_count_ = 0;
    std::vector<uint32_t> edge_ports(mesh_.edges.size());
    for (uint32_t patch = 0; patch < patches_.size(); ++patch) {
      patches_[patch].first_port = ports_.size();
      for (const uint32_t cell : get_graph().get_cells(patches_[patch])) {
        const Cell& record = mesh_.cells[cell];
        for (uint32_t edge = record.first_edge; edge < record.first_edge + record.edge_count; ++edge) {
          if (mesh_.edges[edge].is_wall()) continue;
          if (partition_.is_barrier[edge] == 0 && cell_slots_[mesh_.edges[edge].neighbor_cell].patch == patch)
            continue;
          edge_ports[edge] = ports_.size();
          add_gate_ports({cell, edge}, max_port_count);
        }
      }
      const size_t port_count = ports_.size() - patches_[patch].first_port;
      patches_[patch].port_count = port_count;
      patches_[patch].first_cost = std::exchange(cost_count_, cost_count_ + port_count * port_count);
    }
    // Until here, Port::twin is relative to the first port of the twin's gate.
    for (Port& port : ports_) port.twin += edge_ports[mesh_.edges[port.edge].twin_edge];
  }

  /// A port of the gate `side` with the fields that all of them share.
  Port describe_gate(CellEdge side) const {
    const Edge& edge = mesh_.edges[side.edge];
    Port port = {.patch = cell_slots_[side.cell].patch, .cell = side.cell, .edge = side.edge};
    port.gap_mm = partition_.gaps_mm[side.edge];
    const uint32_t door = std::min(edge.door, mesh_.edges[edge.twin_edge].door);
    if (door != kNoIndex) port.door_closable = mesh_.doors[door].closable;
    const Surface& own = mesh_.surfaces[mesh_.cells[side.cell].surface];
    const Surface& other = mesh_.surfaces[mesh_.cells[edge.neighbor_cell].surface];
    port.connector_closable = other.closable;
    if (own.kind != Surface::Kind::kLevel) port.cost_factor = compute_cost_factor(own, edge);
    restrict_arrival(mesh_, side, world_.get_header().max_radius_mm, port);
    port.penalty_variants = draw_penalty_variants(mesh_, side);
    if (opposes_escalator(own, other, edge)) port.gap_mm = 0;
    port.squeeze_gap_mm = std::min(port.squeeze_gap_mm, port.gap_mm);
    return port;
  }

  void add_gate_ports(CellEdge side, uint32_t max_port_count) {
    const Edge& edge = mesh_.edges[side.edge];
    const float length_mm = compute_length(compute_offset(edge.start, edge.end));
    const bool is_exit_border = is_exit_cell(world_, side.cell) != is_exit_cell(world_, edge.neighbor_cell);
    const auto inner_count =
        static_cast<uint32_t>(length_mm / (is_exit_border ? kExitPortSpacingMm : kPortSpacingMm));
    const uint32_t count =
        length_mm < kSinglePortGateMm
            ? 1
            : std::min(2 + inner_count, is_exit_border ? kMaxExitGatePortCount : max_port_count);
    const uint32_t inset = std::max(static_cast<uint32_t>(kPortInsetMm / length_mm * kPortFractionScale), 1U);
    Port port = describe_gate(side);
    min_cost_factor_ = std::min(min_cost_factor_, port.cost_factor);
    for (uint32_t index = 0; index < count; ++index) {
      // Measured from the nearer end, so that both sides of the gate get the same points.
      const uint32_t mirrored = count - 1 - index;
      const uint32_t from_end = index == mirrored ? kPortFractionScale / 2
                                                  : inset + (kPortFractionScale - 2 * inset) *
                                                                std::min(index, mirrored) / (count - 1);
      port.fraction = index < mirrored ? from_end : kPortFractionScale - from_end;
      port.position = interpolate_edge(edge, port.fraction);
      port.twin = mirrored;
      ports_.push_back(port);
    }
  }

  void add_costs() {
    THRONG_CHECK(cost_count_ < kNoIndex);
    costs_.resize(cost_count_);
    const RouteGraph graph = get_graph();
    pool_.run_loop(patches_.size(), [&](size_t index, size_t) {
      Patch& patch = patches_[index];
      const PatchLegs legs = compute_patch_visibility(mesh_, graph, patch).legs;
      std::vector<uint32_t> exit_costs(patch.port_count, kInfiniteCost);
      for (uint32_t to = 0; to < patch.port_count; ++to) {
        exit_costs[to] = 0;
        const std::vector<NodePath> paths = find_node_paths(legs, graph.get_ports(patch), exit_costs);
        exit_costs[to] = kInfiniteCost;
        for (uint32_t from = 0; from < patch.port_count; ++from) {
          const uint32_t cost = paths[from].cost;
          costs_[patch.first_cost + size_t{to} * patch.port_count + from] = cost;
          if (cost != kInfiniteCost) patch.max_cost = std::max(patch.max_cost, cost);
        }
      }
    });
  }

  void add_bottlenecks() {
    for (uint32_t index = 0; index < ports_.size(); ++index) {
      Port& port = ports_[index];
      if (patches_[port.patch].room == patches_[ports_[port.twin].patch].room) continue;
      if (port.gap_mm < compute_min_gap_mm(world_.get_header().min_radius_mm)) continue;
      if (index == 0 || ports_[index - 1].edge != port.edge) bottlenecks_.push_back({.first_port = index});
      ++bottlenecks_.back().port_count;
      port.bottleneck = bottlenecks_.size() - 1;
    }
    struct Entry {
      uint32_t room = 0;
      Point2 position;
      uint32_t bottleneck = 0;
      auto operator<=>(const Entry&) const = default;
    };
    std::vector<Entry> entries;
    for (const Bottleneck& bottleneck : bottlenecks_) {
      const Port& port = ports_[bottleneck.first_port + bottleneck.port_count / 2];
      entries.push_back({patches_[port.patch].room, port.position, port.bottleneck});
    }
    std::ranges::sort(entries);
    pool_.run_loop(entries.size(), [&](size_t index, size_t) {
      const Entry& entry = entries[index];
      const auto find_entry = [&](int32_t offset_mm) {
        return std::ranges::lower_bound(entries, Entry{entry.room, {entry.position.x + offset_mm, 0}});
      };
      std::vector<std::pair<float, uint32_t>> others;
      for (const Entry& other :
           std::span(find_entry(-kMaxAlternativeDistanceMm), find_entry(kMaxAlternativeDistanceMm))) {
        const float distance_mm = compute_length(compute_offset(entry.position, other.position));
        if (&other != &entry && distance_mm < kMaxAlternativeDistanceMm)
          others.emplace_back(distance_mm, other.bottleneck);
      }
      std::ranges::sort(others);
      Bottleneck& bottleneck = bottlenecks_[entry.bottleneck];
      bottleneck.alternative_count = std::min(others.size(), bottleneck.alternatives.size());
      for (uint32_t rank = 0; rank < bottleneck.alternative_count; ++rank)
        bottleneck.alternatives[rank] = others[rank].second;
    });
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
  size_t cost_count_ = 0;
  std::vector<uint32_t> costs_;
  std::vector<Bottleneck> bottlenecks_;
  std::vector<uint32_t> area_patch_offsets_ = {0};
  std::vector<uint32_t> area_patches_;
  std::vector<uint32_t> zone_triangle_offsets_ = {0};
  std::vector<ZoneTriangle> zone_triangles_;
  float min_cost_factor_ = 1;
};

}  // namespace

void add_routing_sections(const World& world, WorldFileWriter& writer, ThreadPool& pool) {
  RouteGraphBuilder(world, pool).write_sections(writer);
}

}  // namespace throng
