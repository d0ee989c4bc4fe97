#include "compiler/space/mesh_builder.h"

#include <map>

#include "base/parallel.h"
#include "compiler/space/convex_cells.h"
#include "compiler/space/surface_outlines.h"
#include "spatial/plane_geometry.h"
#include "world/gait.h"
#include "world/sections.h"

namespace throng {
namespace {

/// Overlaps and overhangs up to this total length are drawing errors that the mesh absorbs.
constexpr double kToleratedLengthMm = 50;
/// In m/s: the least walking speed.
constexpr double kMinBeltSpeed = 0.05;

/// People walk a stopped escalator in both directions, as stairs, or as a ramp if it is flat.
Surface::Kind get_connector_kind(const Scenario& scenario, const ConnectorSpec& spec) {
  if (spec.kind == ConnectorSpec::Kind::kStairs) return Surface::Kind::kStairs;
  if (spec.kind == ConnectorSpec::Kind::kRamp) return Surface::Kind::kRamp;
  if (spec.speed >= kMinBeltSpeed) return Surface::Kind::kEscalator;
  const bool is_flat =
      scenario.levels[spec.from.level].elevation_mm == scenario.levels[spec.to.level].elevation_mm;
  return is_flat ? Surface::Kind::kRamp : Surface::Kind::kStairs;
}

std::vector<Surface> list_surfaces(const Scenario& scenario, const ClosableLayout& closables) {
  std::vector<Surface> surfaces;
  for (uint32_t level = 0; level < scenario.levels.size(); ++level) {
    const int32_t elevation_mm = scenario.levels[level].elevation_mm;
    surfaces.push_back({Surface::Kind::kLevel, level, level, elevation_mm, elevation_mm});
  }
  for (uint32_t index = 0; index < scenario.connectors.size(); ++index) {
    const ConnectorSpec& spec = scenario.connectors[index];
    const Surface::Kind kind = get_connector_kind(scenario, spec);
    const bool is_escalator = kind == Surface::Kind::kEscalator;
    const int32_t rise_mm =
        scenario.levels[spec.to.level].elevation_mm - scenario.levels[spec.from.level].elevation_mm;
    surfaces.push_back(
        {.kind = kind,
         .from_level = spec.from.level,
         .to_level = spec.to.level,
         .from_elevation_mm = scenario.levels[spec.from.level].elevation_mm,
         .to_elevation_mm = scenario.levels[spec.to.level].elevation_mm,
         .from_edge = {spec.from.edge[0], spec.from.edge[1]},
         .to_edge = {spec.to.edge[0], spec.to.edge[1]},
         .incline = rise_mm == 0 ? spec.incline : std::clamp(rise_mm, -1, 1),
         .belt_speed_mm_per_s = static_cast<uint32_t>(is_escalator ? std::lround(spec.speed * 1000) : 0),
         .closable = closables.get_connector_closable(index)});
  }
  return surfaces;
}

/// For each tag index whose `segments` are longer than kToleratedLengthMm in total, a point on them.
std::map<uint32_t, Point2> find_excess_lengths(std::span<const Segment> segments) {
  std::map<uint32_t, double> lengths;
  std::map<uint32_t, Point2> points;
  for (const Segment& segment : segments) {
    double& length = lengths[segment.tag.index];
    length += compute_distance(segment.start, segment.end);
    if (length > kToleratedLengthMm) {
      points.try_emplace(segment.tag.index, interpolate_point(segment.start, segment.end, 0.5));
    }
  }
  return points;
}

class MeshBuilder {
 public:
  MeshBuilder(const Scenario& scenario, const ClosableLayout& closables, CompileErrors& errors)
      : scenario_(scenario),
        errors_(errors),
        surfaces_(list_surfaces(scenario, closables)),
        parts_(surfaces_.size()),
        mouths_(2 * scenario.connectors.size()),
        is_end_settled_(mouths_.size(), 1) {}

  void build_surfaces(std::span<const std::vector<Segment>> constraints, ThreadPool& pool) {
    std::vector<LevelContents> contents = list_level_contents(scenario_, errors_);
    for (size_t level = 0; level < constraints.size(); ++level)
      contents[level].constraints = constraints[level];
    std::vector<double> costs;
    for (const LevelSpec& level : scenario_.levels) {
      double& cost = costs.emplace_back();
      visit_rings(level.walkable, [&](std::span<const Point2> ring) { cost += ring.size(); });
    }
    run_nested_tasks(pool, costs, [&](size_t level, ThreadPool& level_pool) {
      build_level(level, contents[level], level_pool);
    });
    pool.run_loop(scenario_.connectors.size(), [&](size_t connector, size_t) {
      ThreadPool serial_pool(1);
      const size_t surface = scenario_.levels.size() + connector;
      parts_[surface] = build_convex_cells(build_connector_outline(surfaces_[surface], mouths_[2 * connector],
                                                                   mouths_[2 * connector + 1], serial_pool),
                                           serial_pool);
    });
  }

  void join_surfaces() {
    area_sets_.add_set({});
    size_t edge_count = 0;
    for (const SurfaceCells& part : parts_) edge_count += part.edges.size();
    edges_.reserve(edge_count);
    for (uint32_t surface = 0; surface < surfaces_.size(); ++surface) append_surface(surface);
    stitch_mouths();
  }

  MeshArrays release_arrays() {
    std::vector<Box2> boxes(cells_.size());
    for (size_t cell = 0; cell < cells_.size(); ++cell) {
      for (const Edge& edge : std::span(edges_).subspan(cells_[cell].first_edge, cells_[cell].edge_count)) {
        boxes[cell].add_point(edge.start);
      }
    }
    return {std::move(surfaces_), std::move(cells_), std::move(edges_),
            BoxTree::build_nodes(std::move(boxes)), std::move(area_sets_)};
  }

 private:
  struct MouthEdge {
    uint32_t cell = 0;
    uint32_t edge = 0;
    /// The connector end, or kNoIndex for an edge of a level.
    uint32_t end = kNoIndex;
  };

  void build_level(uint32_t level, const LevelContents& contents, ThreadPool& pool) {
    const Outline outline = build_level_outline(
        scenario_, level, contents, std::span(surfaces_).subspan(scenario_.levels.size()), errors_, pool);
    for (const uint32_t end : contents.connector_ends) is_end_settled_[end] = 0;
    for (const Segment& segment : outline.mouths) mouths_[segment.tag.index].push_back(segment);
    for (const auto& [end, point] : find_excess_lengths(outline.unsupported_landings)) {
      report_end(end,
                 fmt::format("must lie on or inside level '{}' within 1 cm, and have walkable area in front "
                             "of it; there is none near {}",
                             scenario_.levels[level].name.id, describe_point(scenario_, point)));
    }
    for (const auto& [index, point] : find_excess_lengths(outline.closed_cracks)) {
      errors_.add_warning(
          scenario_.levels[level].name,
          "closed gaps under 1.5 mm in the walkable area, such as at {}; a wall must be 3 mm thick",
          describe_point(scenario_, point));
    }
    parts_[level] = build_convex_cells(outline, pool);
  }

  void report_end(uint32_t end, const std::string& problem) {
    const Point2(&edge)[2] = get_connector_end(scenario_, end).edge;
    errors_.add_error(scenario_.connectors[end / 2].name, "the '{}' edge from {} to {} {}",
                      end % 2 == 0 ? "from" : "to", describe_point(scenario_, edge[0]),
                      describe_point(scenario_, edge[1]), problem);
    is_end_settled_[end] = 1;
  }

  void append_surface(uint32_t surface) {
    const SurfaceCells part = std::move(parts_[surface]);
    const uint32_t first_cell = surfaces_[surface].first_cell = cells_.size();
    const uint32_t first_edge = edges_.size();
    surfaces_[surface].cell_count = part.cells.size();
    // The overlay also lists sets that no cell has.
    std::vector<uint32_t> area_sets(part.area_sets.size(), kNoIndex);
    for (const Cell& cell : part.cells) {
      if (area_sets[cell.area_set] == kNoIndex)
        area_sets[cell.area_set] = area_sets_.add_set(part.area_sets[cell.area_set]);
      cells_.push_back({first_edge + cell.first_edge, cell.edge_count, surface, area_sets[cell.area_set]});
    }
    for (Edge edge : part.edges) {
      if (!edge.is_wall()) {
        edge.neighbor_cell += first_cell;
        edge.twin_edge += first_edge;
      }
      edges_.push_back(edge);
    }
    for (const uint32_t edge : part.mouth_edges) {
      const auto cell =
          std::ranges::upper_bound(part.cells, edge, {}, &Cell::first_edge) - part.cells.begin() - 1;
      add_mouth_edge(surface, {static_cast<uint32_t>(first_cell + cell), first_edge + edge});
    }
  }

  void add_mouth_edge(uint32_t surface, MouthEdge mouth_edge) {
    const Edge& edge = edges_[mouth_edge.edge];
    uint32_t level = surface;
    if (surface >= scenario_.levels.size()) {
      const bool is_to_end = is_at_to_end(surfaces_[surface], edge);
      mouth_edge.end = 2 * (surface - scenario_.levels.size()) + (is_to_end ? 1 : 0);
      level = get_connector_end(scenario_, mouth_edge.end).level;
    }
    if (!mouth_edges_.try_emplace({level, edge.start, edge.end}, mouth_edge).second &&
        mouth_edge.end != kNoIndex && compute_distance(edge.start, edge.end) > kToleratedLengthMm &&
        is_end_settled_[mouth_edge.end] == 0) {
      report_end(mouth_edge.end, "overlaps the edge of another connector that leaves in the same direction");
    }
  }

  /// Joins each edge on the end of a connector to the opposite edge of its level, or of the next connector.
  void stitch_mouths() {
    for (const auto& [key, mouth_edge] : mouth_edges_) {
      const auto& [level, start, end] = key;
      Edge& edge = edges_[mouth_edge.edge];
      const auto opposite = mouth_edges_.find({level, end, start});
      if (opposite == mouth_edges_.end()) continue;
      edge.neighbor_cell = opposite->second.cell;
      edge.twin_edge = opposite->second.edge;
      if (mouth_edge.end != kNoIndex && compute_distance(start, end) > kToleratedLengthMm) {
        is_end_settled_[mouth_edge.end] = 1;
      }
    }
    for (uint32_t end = 0; end < is_end_settled_.size(); ++end) {
      if (is_end_settled_[end] != 0) continue;
      report_end(end,
                 "cannot be entered: it is too short, or another connector passes within 2 m above or below "
                 "the area in front of it");
    }
  }

  const Scenario& scenario_;
  CompileErrors& errors_;
  std::vector<Surface> surfaces_;
  std::vector<SurfaceCells> parts_;
  /// For each connector end: its fragments, and whether it has a portal or a reported error.
  std::vector<std::vector<Segment>> mouths_;
  std::vector<uint8_t> is_end_settled_;
  /// By level, start and end.
  std::map<std::tuple<uint32_t, Point2, Point2>, MouthEdge> mouth_edges_;
  std::vector<Cell> cells_;
  std::vector<Edge> edges_;
  IndexSets area_sets_;
};

}  // namespace

Mesh MeshArrays::get_view() const {
  return {.surfaces = surfaces,
          .cells = cells,
          .edges = edges,
          .cell_tree = BoxTree(cell_tree_nodes, cells.size()),
          .area_set_offsets = area_sets.get_offsets(),
          .area_set_members = area_sets.get_members()};
}

MeshArrays build_mesh(const Scenario& scenario, const ClosableLayout& closables,
                      std::span<const std::vector<Segment>> constraints, CompileErrors& errors,
                      ThreadPool& pool) {
  MeshBuilder builder(scenario, closables, errors);
  builder.build_surfaces(constraints, pool);
  builder.join_surfaces();
  return builder.release_arrays();
}

void add_mesh_sections(MeshArrays arrays, WorldFileWriter& writer) {
  writer.add_section(kSurfacesSection, std::move(arrays.surfaces));
  writer.add_section(kCellsSection, std::move(arrays.cells));
  writer.add_section(kEdgesSection, std::move(arrays.edges));
  writer.add_section(kCellTreeSection, std::move(arrays.cell_tree_nodes));
  writer.add_section(kAreaSetOffsetsSection, arrays.area_sets.get_offsets());
  writer.add_section(kAreaSetMembersSection, arrays.area_sets.get_members());
}

}  // namespace throng
