#include "validation/world_validation.h"

#include "routing/route_graph.h"
#include "routing/sidewalk_graph.h"
#include "validation/requirements.h"
#include "validation/road_validation.h"
#include "world/barriers.h"
#include "world/doors.h"
#include "world/placement_run.h"
#include "world/sections.h"
#include "world/token_counters.h"

namespace throng {
namespace {

/// In persons per second; the tokens of a whole run then fit in 64 bits.
constexpr float kMaxCounterFlow = 1e6F;
constexpr uint32_t kMaxBodyRadiusMm = 500;
constexpr uint32_t kMaxWalkingSpeedMmPerS = 5000;
constexpr float kMaxCostFactor = 100;

/// Each step relies on the earlier ones.
class WorldValidator {
 public:
  explicit WorldValidator(const World& world) : world_(world) {}

  void validate_sections() const {
    validate_header();
    validate_mesh();
    validate_doors();
    validate_token_counters();
    validate_cohorts();
    validate_placement();
    validate_patches();
    validate_route_graph();
    THRONG_REQUIRE(SidewalkGraph(file_).has_valid_indices(mesh_));
    validate_roads(world_, closable_count_);
  }

 private:
  void validate_header() const {
    const Box3& bounds = header_.bounds;
    THRONG_REQUIRE(!bounds.is_empty() && kEverywhere.get_intersection(bounds) == bounds);
    THRONG_REQUIRE(
        std::cmp_equal(std::ranges::count(file_.get_section_bytes(kClosableIdsSection), 0), closable_count_));
    THRONG_REQUIRE(size_t{header_.level_count} + closables_.connector_count == mesh_.surfaces.size());
    THRONG_REQUIRE(header_.min_radius_mm <= header_.max_radius_mm &&
                   header_.max_radius_mm <= kMaxBodyRadiusMm);
    THRONG_REQUIRE(header_.max_speed_mm_per_s <= kMaxWalkingSpeedMmPerS);
  }

  void validate_tree(std::string_view section, size_t item_count) const {
    const std::span<const Box2> nodes = file_.get_section<Box2>(section);
    THRONG_REQUIRE(nodes.size() >= item_count);
    const std::span<const Box2> items = nodes.first(item_count);
    THRONG_REQUIRE(nodes.size() == BoxTree::build_nodes({items.begin(), items.end()}).size());
  }

  void validate_mesh() const {
    for (const Surface& surface : mesh_.surfaces) {
      THRONG_REQUIRE(surface.kind <= Surface::Kind::kEscalator);
      THRONG_REQUIRE(std::max(surface.from_level, surface.to_level) < header_.level_count);
      THRONG_REQUIRE(is_optional_index(surface.closable, closable_count_));
      THRONG_REQUIRE(is_range(surface.first_cell, surface.cell_count, mesh_.cells.size()));
    }
    const size_t area_set_count = mesh_.area_set_offsets.size() - 1;
    THRONG_REQUIRE(are_offsets(mesh_.area_set_offsets, area_set_count, mesh_.area_set_members.size()));
    THRONG_REQUIRE(are_indices(mesh_.area_set_members, area_count_));
    for (size_t index = 0; index < area_set_count; ++index)
      THRONG_REQUIRE((mesh_.area_set_offsets[index] == mesh_.area_set_offsets[index + 1]) == (index == 0));
    size_t edge_count = 0;
    for (const Cell& cell : mesh_.cells) {
      THRONG_REQUIRE(cell.first_edge == edge_count && cell.edge_count >= 3);
      THRONG_REQUIRE(cell.surface < mesh_.surfaces.size() && cell.area_set < area_set_count);
      edge_count += cell.edge_count;
    }
    THRONG_REQUIRE(edge_count == mesh_.edges.size());
    for (uint32_t cell = 0; cell < mesh_.cells.size(); ++cell) {
      Point2 previous_end = mesh_.get_edges(cell).back().end;
      for (const Edge& edge : mesh_.get_edges(cell)) {
        THRONG_REQUIRE(edge.start == previous_end);
        previous_end = edge.end;
      }
    }
    for (const Edge& edge : mesh_.edges) {
      if (edge.is_wall() && edge.twin_edge == kNoIndex) continue;
      THRONG_REQUIRE(edge.neighbor_cell < mesh_.cells.size() &&
                     has_portal(edge.neighbor_cell, edge.twin_edge));
      THRONG_REQUIRE(mesh_.edges[edge.twin_edge].twin_edge == &edge - mesh_.edges.data());
    }
    validate_tree(kCellTreeSection, mesh_.cells.size());
  }

  bool is_portal(uint32_t edge) const { return edge < mesh_.edges.size() && !mesh_.edges[edge].is_wall(); }

  bool has_portal(uint32_t cell, uint32_t edge) const {
    return is_portal(edge) && edge - mesh_.cells[cell].first_edge < mesh_.cells[cell].edge_count;
  }

  void validate_doors() const {
    const Doors doors(file_);
    THRONG_REQUIRE(are_indices(doors.surfaces, mesh_.surfaces.size()));
    for (const DoorSegment& segment : doors.segments) {
      THRONG_REQUIRE(segment.level < header_.level_count && segment.color < DoorSegment::kColorCount);
      THRONG_REQUIRE(is_optional_index(segment.door, closables_.door_count));
      THRONG_REQUIRE(is_optional_index(segment.closable, closable_count_));
      THRONG_REQUIRE(is_optional_index(segment.exit_cell, mesh_.cells.size()));
      THRONG_REQUIRE(segment.scope == DoorSegment::Scope::kEveryone || segment.exit_cell != kNoIndex);
      THRONG_REQUIRE(is_optional_index(segment.bucket, TokenCounters(file_).buckets.size()));
      THRONG_REQUIRE(is_optional_index(segment.source_cell, mesh_.cells.size()));
      THRONG_REQUIRE(is_optional_index(segment.exit, closables_.exit_count));
      THRONG_REQUIRE(is_range(segment.first_surface, segment.surface_count, doors.surfaces.size()));
    }
    const auto barriers = file_.get_section<Barrier>(BarrierIndex::kBarrierSection);
    for (const Barrier& barrier : barriers) {
      THRONG_REQUIRE(barrier.portal_edge == kNoIndex || is_portal(barrier.portal_edge));
      THRONG_REQUIRE(is_optional_index(barrier.door_segment, doors.segments.size()));
    }
    const auto barrier_offsets = file_.get_section<uint32_t>(BarrierIndex::kOffsetSection);
    THRONG_REQUIRE(are_offsets(barrier_offsets, mesh_.surfaces.size(), barriers.size()));
    validate_tree(BarrierIndex::kTreeSection, barriers.size());
  }

  void validate_token_counters() const {
    const TokenCounters tokens(file_);
    for (const TokenBucket& bucket : tokens.buckets) {
      THRONG_REQUIRE(is_optional_index(bucket.exit, closables_.exit_count));
      THRONG_REQUIRE(bucket.flow >= 0 && bucket.opening_width_mm >= 0 &&
                     bucket.color < DoorSegment::kColorCount);
    }
    const auto has_tokens = [](const TokenBucket& bucket) {
      return bucket.flow > 0 || !bucket.is_flow_limit();
    };
    THRONG_REQUIRE(!tokens.counters.empty() || std::ranges::none_of(tokens.buckets, has_tokens));
    THRONG_REQUIRE(std::ranges::is_partitioned(tokens.buckets, &TokenBucket::is_flow_limit));
    THRONG_REQUIRE(std::ranges::is_sorted(tokens.counters, {}, &TokenCounter::bucket));
    const std::span<const DoorSegment> segments = Doors(file_).segments;
    for (const TokenCounter& counter : tokens.counters) {
      THRONG_REQUIRE(counter.cell < mesh_.cells.size() && counter.bucket < tokens.buckets.size());
      THRONG_REQUIRE(counter.flow >= 0 && counter.flow <= kMaxCounterFlow);
      THRONG_REQUIRE(is_range(counter.first_neighbor, counter.neighbor_count, tokens.links.size()));
      THRONG_REQUIRE(is_range(counter.first_segment, counter.segment_count, tokens.links.size()));
      THRONG_REQUIRE(is_range(counter.first_surface, counter.surface_count, tokens.links.size()));
      THRONG_REQUIRE(are_indices(tokens.get_surfaces(counter), mesh_.surfaces.size()));
      THRONG_REQUIRE(are_indices(tokens.get_neighbors(counter), tokens.counters.size()));
      THRONG_REQUIRE(are_indices(tokens.get_segments(counter), segments.size()));
      for (const uint32_t segment : tokens.get_segments(counter))
        THRONG_REQUIRE(segments[segment].is_limited());
    }
  }

  bool has_positive_quantiles(const QuantileTable& table, uint32_t max_value) const {
    return std::ranges::all_of(
        population_.quantiles.subspan(table.first, table.interval_count + 1),
        [=](int32_t value) { return value > 0 && std::cmp_less_equal(value, max_value); });
  }

  void validate_cohorts() const {
    const size_t exit_set_count = population_.exit_set_offsets.size() - 1;
    THRONG_REQUIRE(
        are_offsets(population_.exit_set_offsets, exit_set_count, population_.exit_set_members.size()));
    THRONG_REQUIRE(exit_set_count > 0 && are_indices(population_.exit_set_members, closables_.exit_count));
    for (const Via& via : population_.vias) THRONG_REQUIRE(via.zone < header_.zone_count);
    THRONG_REQUIRE(std::ranges::is_sorted(population_.cohorts, {}, &Cohort::kind));
    uint64_t agent_count = 0;
    for (const Cohort& cohort : population_.cohorts) {
      THRONG_REQUIRE(cohort.kind <= Cohort::Kind::kVehicleFlow && cohort.first_id == agent_count);
      agent_count += cohort.count;
      THRONG_REQUIRE(is_range(cohort.first_via, cohort.via_count, population_.vias.size()));
      THRONG_REQUIRE(cohort.exit_set < exit_set_count);
      if (cohort.kind == Cohort::Kind::kVehicleFlow) continue;
      THRONG_REQUIRE(cohort.level < header_.level_count);
      for (const QuantileTable& table :
           {cohort.speed_mm_per_s, cohort.radius_mm, cohort.start_delay_ticks, cohort.departure_ticks})
        THRONG_REQUIRE(uint64_t{table.first} + table.interval_count < population_.quantiles.size());
      THRONG_REQUIRE(has_positive_quantiles(cohort.speed_mm_per_s, kMaxWalkingSpeedMmPerS));
      THRONG_REQUIRE(has_positive_quantiles(cohort.radius_mm, kMaxBodyRadiusMm));
      THRONG_REQUIRE(cohort.max_radius_mm <= kMaxBodyRadiusMm);
    }
    THRONG_REQUIRE(agent_count + population_.spawn_points.size() <= kFirstOriginId);
    THRONG_REQUIRE(population_.spawn_points.size() <=
                   get_class_info(EntityClass::kExitCounter).first_id - kFirstOriginId);
  }

  void validate_placement() const {
    THRONG_REQUIRE(std::ssize(population_.origin_rows) ==
                   std::ranges::count(population_.cohorts, Cohort::Kind::kSource, &Cohort::kind));
    for (const SpawnPoint& point : population_.spawn_points) {
      THRONG_REQUIRE(point.cell < mesh_.cells.size() && point.cohort < population_.first_vehicle_cohort);
      THRONG_REQUIRE(!point.is_origin() || (point.row < population_.origin_rows.size() &&
                                            population_.origin_rows[point.row].household_count > 0));
      THRONG_REQUIRE(point.period > 0 && point.index_stride > 0);
      THRONG_REQUIRE(point.first_index < population_.cohorts[point.cohort].count);
    }
    const auto runs = file_.get_section<PlacementRun>(kPlacementRunsSection);
    for (const PlacementRun& run : runs) {
      THRONG_REQUIRE(run.cohort < population_.first_vehicle_cohort);
      THRONG_REQUIRE(run.total_count <= kMaxRunAgentCount &&
                     is_range(run.first_rank, run.count, run.total_count));
      THRONG_REQUIRE(is_range(run.first_id, run.count, population_.agent_count));
    }
    size_t item_count = 0;
    for (const PlacementBlock& block : file_.get_section<PlacementBlock>(kPlacementBlocksSection)) {
      const size_t size = block.has_spawn_points != 0 ? population_.spawn_points.size() : runs.size();
      THRONG_REQUIRE(is_range(block.first_item, block.item_count, size));
      THRONG_REQUIRE(block.entity_count <= uint64_t{block.item_count} * kMaxRunAgentCount);
      item_count += block.item_count;
    }
    THRONG_REQUIRE(item_count == runs.size() + population_.spawn_points.size());
  }

  void validate_patches() const {
    const size_t room_count = graph_.room_offsets.size() - 1;
    THRONG_REQUIRE(are_offsets(graph_.room_offsets, room_count, graph_.passages.size()));
    size_t cell_count = 0;
    size_t port_count = 0;
    size_t anchor_count = 0;
    for (const Patch& patch : graph_.patches) {
      THRONG_REQUIRE(patch.room < room_count && patch.first_cell == cell_count && patch.cell_count > 0);
      THRONG_REQUIRE(patch.first_port == port_count && patch.first_anchor == anchor_count);
      cell_count += patch.cell_count;
      port_count += patch.port_count;
      anchor_count += patch.anchor_count;
      const uint64_t row_size = patch.anchor_count;
      THRONG_REQUIRE(is_range(patch.first_anchor_cost, row_size * row_size, graph_.anchor_costs.size()));
      THRONG_REQUIRE(graph_.port_costs.empty() ? patch.port_count == row_size
                                               : is_range(patch.first_port_cost, row_size * patch.port_count,
                                                          graph_.port_costs.size()));
    }
    THRONG_REQUIRE(port_count == graph_.ports.size() && anchor_count == graph_.anchors.size());
    THRONG_REQUIRE(cell_count == graph_.patch_cells.size() && cell_count == graph_.cell_slots.size());
    THRONG_REQUIRE(cell_count == mesh_.cells.size());
    for (uint32_t cell = 0; cell < cell_count; ++cell) {
      const CellSlot& slot = graph_.cell_slots[cell];
      THRONG_REQUIRE(slot.patch < graph_.patches.size());
      const std::span<const uint32_t> patch_cells = graph_.get_cells(graph_.patches[slot.patch]);
      THRONG_REQUIRE(slot.index < patch_cells.size() && patch_cells[slot.index] == cell);
    }
  }

  void validate_route_graph() const {
    for (uint32_t index = 0; index < graph_.anchors.size(); ++index) {
      const Anchor& anchor = graph_.anchors[index];
      THRONG_REQUIRE(anchor.patch < graph_.patches.size() && is_portal(anchor.edge));
      const Patch& patch = graph_.patches[anchor.patch];
      THRONG_REQUIRE(index - patch.first_anchor < patch.anchor_count);
      THRONG_REQUIRE(anchor.twin < graph_.anchors.size() && graph_.anchors[anchor.twin].twin == index);
      THRONG_REQUIRE(graph_.cell_slots[mesh_.edges[anchor.edge].neighbor_cell].patch ==
                     graph_.anchors[anchor.twin].patch);
      THRONG_REQUIRE(mesh_.edges[anchor.edge].twin_edge == graph_.anchors[anchor.twin].edge);
      THRONG_REQUIRE(is_optional_index(anchor.connector_closable, closable_count_));
      THRONG_REQUIRE(is_optional_index(anchor.passage, graph_.passages.size()));
    }
    for (uint32_t index = 0; index < graph_.ports.size(); ++index) {
      const Port& port = graph_.ports[index];
      THRONG_REQUIRE(port.cell < mesh_.cells.size() && has_portal(port.cell, port.edge));
      const Patch& patch = graph_.get_cell_patch(port.cell);
      THRONG_REQUIRE(port.patch == graph_.cell_slots[port.cell].patch &&
                     index - patch.first_port < patch.port_count);
      THRONG_REQUIRE(port.cost_factor >= 1 / kMaxCostFactor && port.cost_factor <= kMaxCostFactor);
      THRONG_REQUIRE(port.anchor - patch.first_anchor < patch.anchor_count);
      THRONG_REQUIRE(!graph_.port_costs.empty() || (port.anchor == index && port.is_anchor != 0));
      THRONG_REQUIRE(port.twin < graph_.ports.size() && graph_.ports[port.twin].twin == index);
      THRONG_REQUIRE(mesh_.edges[port.edge].twin_edge == graph_.ports[port.twin].edge);
    }
    const size_t room_count = graph_.room_offsets.size() - 1;
    for (const Passage& passage : graph_.passages) {
      THRONG_REQUIRE(std::max(passage.source_room, passage.target_room) < room_count);
      THRONG_REQUIRE(is_range(passage.first_anchor, passage.anchor_count, graph_.passage_anchors.size()));
      THRONG_REQUIRE(passage.anchor_count > 0 && std::isfinite(passage.capacity) && passage.capacity >= 0);
      THRONG_REQUIRE(is_optional_index(passage.reverse, graph_.passages.size()));
    }
    for (const std::span<const uint32_t> costs : {graph_.anchor_costs, graph_.port_costs})
      THRONG_REQUIRE(costs.empty() || std::ranges::max(costs) <= kInfiniteCost);
    THRONG_REQUIRE(are_indices(graph_.passage_anchors, graph_.anchors.size()));
    for (const uint32_t anchor : graph_.passage_anchors)
      THRONG_REQUIRE(graph_.anchors[anchor].passage != kNoIndex);
    THRONG_REQUIRE(are_offsets(graph_.area_patch_offsets, area_count_, graph_.area_patches.size()));
    THRONG_REQUIRE(are_indices(graph_.area_patches, graph_.patches.size()));
    THRONG_REQUIRE(
        are_offsets(graph_.zone_triangle_offsets, header_.zone_count, graph_.zone_triangles.size()));
    for (uint32_t zone = 0; zone < header_.zone_count; ++zone) {
      const std::span<const ZoneTriangle> triangles = graph_.get_zone_triangles(zone);
      for (const ZoneTriangle& triangle : triangles) THRONG_REQUIRE(triangle.alias < triangles.size());
    }
    for (const Via& via : population_.vias) THRONG_REQUIRE(!graph_.get_zone_triangles(via.zone).empty());
  }

  const World& world_;
  const WorldFile& file_ = world_.get_file();
  const WorldHeader& header_ = world_.get_header();
  const ClosableLayout& closables_ = header_.closables;
  const Mesh& mesh_ = world_.get_mesh();
  const Population& population_ = world_.get_population();
  const RouteGraph graph_ = read_route_graph(file_);
  const size_t area_count_ = size_t{closables_.exit_count} + header_.zone_count;
  const size_t closable_count_ = size_t{closables_.exit_count} + closables_.door_count +
                                 closables_.connector_count + closables_.road_count;
};

}  // namespace

void validate_world(const World& world) {
  WorldValidator(world).validate_sections();
}

}  // namespace throng
