#include "compiler/routes/sidewalk_compiler.h"

#include <numeric>
#include <optional>
#include <utility>

#include "base/parallel.h"
#include "compiler/routes/sidewalk_lines.h"
#include "routing/route_graph.h"
#include "routing/sidewalk_graph.h"
#include "spatial/box_index.h"

namespace throng {
namespace {

/// Ends of lines that are nearer to each other share a node.
constexpr int32_t kNodeMergeMm = 400;
/// A loose end is joined to this many nodes, by links that reach at most this far into a carriageway.
constexpr size_t kMaxJoinCount = 2;
constexpr int32_t kMaxJoinDepthMm = 500;
/// The distances from its line at which a sidewalk may pass an obstacle.
constexpr std::array kBypassOffsetsMm = {600.0F, 1200.0F, 2000.0F, 3200.0F};
/// A sidewalk goes on across a side street of up to this width.
constexpr int32_t kMaxSideStreetMm = 30000;
/// The corners of a junction are at most this far from it, plus twice the width of their carriageway.
constexpr int32_t kJunctionRangeMm = 8000;
/// A crossing extends over parallel carriageways in these steps, up to a limit.
constexpr float kCrossingStepMm = 500;
constexpr int kMaxCrossingStepCount = 40;
constexpr uint32_t kJunctionCrossingCost = 8000;
constexpr uint32_t kMarkedCrossingCost = 4000;
constexpr float kMaxSpreadMm = 1500;

/// A straight walk between two points, which become nodes.
struct SidewalkPiece {
  std::array<Point2, 2> ends;
  uint32_t crossing_cost = 0;
  /// Away from the carriageway at each end; zero where it is unknown.
  std::array<FloatVector, 2> outward = {};
};

/// The end of a SidewalkLine at a junction.
struct SidewalkCorner {
  Point2 position;
  FloatVector outward;
  int32_t half_width_mm = 0;
};

struct DraftNode {
  Point2 position;
  FloatVector outward;
  /// With indices of draft nodes.
  std::vector<SidewalkLink> links;

  bool is_loose_end() const { return std::ranges::count(links, 0U, &SidewalkLink::crossing_cost) < 2; }
  bool is_linked(uint32_t node) const { return std::ranges::count(links, node, &SidewalkLink::node) != 0; }
};

/// Builds the graph of one level.
class SidewalkBuilder {
 public:
  SidewalkBuilder(const SidewalkSpace& space, ThreadPool& pool) : space_(space), pool_(pool) {
    const SidewalkLines traced = trace_sidewalk_lines(space, pool);
    for (const auto& [ends, outward, half_width_mm] : traced.lines)
      pieces_.push_back({{ends[0].position, ends[1].position}, 0, {outward, outward}});
    add_junction_crossings(traced);
  }

  /// Adds a crossing through `point` if it is walkable. Returns false if `point` is on no carriageway.
  bool add_marked_crossing(const Point2& point) {
    const Carriageway* carriageway = space_.carriageways.find_carriageway(space_.level, point);
    if (carriageway == nullptr) return false;
    const Point2 center = find_nearest_point(carriageway->start, carriageway->end, point);
    const FloatVector normal = carriageway->compute_normal();
    const auto reach_mm = static_cast<float>(carriageway->half_width_mm + kSidewalkOffsetMm);
    const std::optional<Point2> start = find_crossing_end(shift_point(center, normal * reach_mm), normal);
    const std::optional<Point2> end = find_crossing_end(shift_point(center, normal * -reach_mm), normal * -1);
    if (start && end) append_crossing({{*start, *end}, kMarkedCrossingCost, {normal, normal * -1}}, pieces_);
    return true;
  }

  /// Appends the links to `links`; the first node has the index `first_node`.
  std::vector<SidewalkNode> build_nodes(uint32_t first_node, std::vector<SidewalkLink>& links) {
    merge_piece_ends();
    join_loose_ends();
    std::vector<uint32_t> order(nodes_.size());
    std::iota(order.begin(), order.end(), 0);
    sort_items(order, [&](uint32_t node) { return nodes_[node].position; }, pool_);
    std::vector<SidewalkNode> result = collect_in_parallel<SidewalkNode>(
        pool_, order.size(),
        [&](size_t rank, auto& output) { output.push_back(make_node(nodes_[order[rank]])); });
    std::vector<uint32_t> ranks(order.size());
    for (uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
    for (uint32_t rank = 0; rank < order.size(); ++rank) {
      result[rank].first_link = links.size();
      for (const auto& [node, crossing_cost] : nodes_[order[rank]].links)
        links.push_back({first_node + ranks[node], crossing_cost});
    }
    return result;
  }

 private:
  bool is_walkable(const Point2& from, const Point2& to) const {
    return space_.list_obstructions(make_plane_ray(from, to)).empty();
  }

  bool is_sidewalk(const Point2& from, const Point2& to) const {
    return !space_.carriageways.intersects(space_.level, make_plane_ray(from, to), -kMaxJoinDepthMm) &&
           is_walkable(from, to);
  }

  /// The first point from `point` on along `direction` that is on no carriageway, unless one on the way is
  /// not at right angles to `direction`.
  std::optional<Point2> find_crossing_end(Point2 point, FloatVector direction) const {
    constexpr float kMinParallelCosine = 0.9F;
    for (int step = 0; step < kMaxCrossingStepCount; ++step) {
      const Carriageway* other = space_.carriageways.find_carriageway(space_.level, point);
      if (other == nullptr) return point;
      if (std::abs(compute_dot(other->compute_normal(), direction)) < kMinParallelCosine) break;
      point = shift_point(point, direction * kCrossingStepMm);
    }
    return std::nullopt;
  }

  void append_crossing(const SidewalkPiece& crossing, std::vector<SidewalkPiece>& pieces) const {
    const auto& [start, end] = crossing.ends;
    if (space_.mesh.find_cell(space_.level, start) != kNoIndex && is_walkable(start, end))
      pieces.push_back(crossing);
  }

  /// Adds what `append(corner, pieces)` appends for each of `corners`, in their order.
  void add_corner_pieces(std::span<const SidewalkCorner> corners, const auto& append) {
    const std::vector<SidewalkPiece> pieces = collect_in_parallel<SidewalkPiece>(
        pool_, corners.size(), [&](size_t index, auto& output) { append(corners[index], output); });
    pieces_.insert(pieces_.end(), pieces.begin(), pieces.end());
  }

  std::vector<SidewalkCorner> list_corners(const SidewalkLines& traced) const {
    const BoxIndex junctions(make_point_boxes(traced.junctions), pool_);
    return collect_in_parallel<SidewalkCorner>(pool_, traced.lines.size(), [&](size_t index, auto& output) {
      const auto& [ends, outward, half_width_mm] = traced.lines[index];
      for (const auto& [position, is_at_carriageway] : ends) {
        if (!is_at_carriageway) continue;
        bool is_corner = false;
        junctions.visit_boxes(Box2{position, position}.get_grown(kJunctionRangeMm + 4 * half_width_mm),
                              [&](uint32_t) { is_corner = true; });
        if (is_corner) output.push_back({position, outward, half_width_mm});
      }
    });
  }

  /// Adds, at each corner of a junction, the crossings of its own street and of the side street.
  void add_junction_crossings(const SidewalkLines& traced) {
    const std::vector<SidewalkCorner> corners = list_corners(traced);
    add_corner_pieces(corners, [&](const SidewalkCorner& corner, auto& pieces) {
      const FloatVector across = corner.outward * -1;
      const auto width_mm = static_cast<float>(2 * (corner.half_width_mm + kSidewalkOffsetMm));
      if (const auto end = find_crossing_end(shift_point(corner.position, across * width_mm), across))
        append_crossing({{corner.position, *end}, kJunctionCrossingCost, {corner.outward, across}}, pieces);
    });
    add_side_street_crossings(corners);
  }

  /// Joins each of `corners` to the nearest one at which its sidewalk goes on.
  void add_side_street_crossings(std::span<const SidewalkCorner> corners) {
    constexpr float kMinAlignmentCosine = 0.7F;
    constexpr float kMaxSkewSine = 0.5F;
    std::vector<Point2> positions(corners.size());
    std::ranges::transform(corners, positions.begin(), &SidewalkCorner::position);
    const BoxIndex index(make_point_boxes(positions), pool_);
    add_corner_pieces(corners, [&](const SidewalkCorner& corner, auto& pieces) {
      const Point2& start = corner.position;
      std::pair<float, uint32_t> nearest = {kMaxSideStreetMm, kNoIndex};
      index.visit_boxes(Box2{start, start}.get_grown(kMaxSideStreetMm), [&](uint32_t other) {
        const PlaneRay ray = make_plane_ray(start, positions[other]);
        if (&corners[other] != &corner &&
            compute_dot(corner.outward, corners[other].outward) > kMinAlignmentCosine &&
            std::abs(compute_dot(ray.direction, corner.outward)) < kMaxSkewSine &&
            space_.carriageways.intersects(space_.level, ray))
          nearest = std::min(nearest, {ray.length_mm, other});
      });
      if (nearest.second != kNoIndex)
        append_crossing({{start, positions[nearest.second]}, kJunctionCrossingCost}, pieces);
    });
  }

  void link_nodes(uint32_t first, uint32_t second, uint32_t crossing_cost) {
    if (first == second || nodes_[first].is_linked(second)) return;
    nodes_[first].links.push_back({second, crossing_cost});
    nodes_[second].links.push_back({first, crossing_cost});
  }

  /// Makes a node of each end of a piece that is not near an earlier node, and a link of each piece.
  void merge_piece_ends() {
    std::vector<Point2> points;
    for (const SidewalkPiece& piece : pieces_)
      points.insert(points.end(), piece.ends.begin(), piece.ends.end());
    const BoxIndex index(make_point_boxes(points), pool_);
    std::vector<uint32_t> point_nodes(points.size(), kNoIndex);
    for (size_t point = 0; point < points.size(); ++point) {
      if (point_nodes[point] != kNoIndex) continue;
      index.visit_boxes(Box2{points[point], points[point]}.get_grown(kNodeMergeMm), [&](uint32_t other) {
        if (point_nodes[other] == kNoIndex && compute_distance(points[point], points[other]) <= kNodeMergeMm)
          point_nodes[other] = nodes_.size();
      });
      nodes_.push_back({points[point], pieces_[point / 2].outward[point % 2]});
    }
    for (size_t piece = 0; piece < pieces_.size(); ++piece)
      link_nodes(point_nodes[2 * piece], point_nodes[2 * piece + 1], pieces_[piece].crossing_cost);
  }

  /// A way from a loose end to another node: straight, or by two points beside an obstacle.
  struct Join {
    uint32_t from = 0;
    uint32_t to = 0;
    std::optional<std::array<Point2, 2>> bypass;
  };

  std::optional<Join> find_join(uint32_t from, uint32_t to) const {
    const DraftNode& start = nodes_[from];
    const DraftNode& end = nodes_[to];
    if (is_sidewalk(start.position, end.position)) return Join{from, to};
    if (!end.is_loose_end() || compute_dot(start.outward, end.outward) <= 0) return std::nullopt;
    for (const float offset_mm : kBypassOffsetsMm) {
      const std::array points = {shift_point(start.position, start.outward * offset_mm),
                                 shift_point(end.position, end.outward * offset_mm)};
      if (!is_sidewalk(start.position, points[0]) || !is_sidewalk(end.position, points[1])) break;
      if (is_sidewalk(points[0], points[1])) return Join{from, to, points};
    }
    return std::nullopt;
  }

  /// Appends the joins of the loose end `node` to the nearest nodes that none of its links leads towards.
  void append_joins(uint32_t node, const BoxIndex& index, std::vector<Join>& joins) const {
    constexpr float kMaxJoinCosine = 0.7F;
    const Point2& position = nodes_[node].position;
    std::vector<std::pair<int64_t, uint32_t>> candidates;
    index.visit_boxes(
        Box2{position, position}.get_grown(static_cast<int32_t>(kMaxSidewalkLinkMm)), [&](uint32_t other) {
          if (other != node)
            candidates.emplace_back(compute_squared_distance(position, nodes_[other].position), other);
        });
    std::ranges::sort(candidates);
    const auto get_direction = [&](uint32_t other) {
      return make_plane_ray(position, nodes_[other].position).direction;
    };
    std::vector<uint32_t> neighbors;
    for (const SidewalkLink& link : nodes_[node].links) neighbors.push_back(link.node);
    for (const auto& candidate : candidates) {
      const auto is_aligned = [&](uint32_t neighbor) {
        return compute_dot(get_direction(neighbor), get_direction(candidate.second)) > kMaxJoinCosine;
      };
      if (std::ranges::any_of(neighbors, is_aligned)) continue;
      const std::optional<Join> join = find_join(node, candidate.second);
      if (!join) continue;
      joins.push_back(*join);
      neighbors.push_back(candidate.second);
      if (neighbors.size() == nodes_[node].links.size() + kMaxJoinCount) break;
    }
  }

  /// Closes the gaps at inner corners, changes of width, the ends of crossings, and obstacles.
  void join_loose_ends() {
    std::vector<Point2> positions(nodes_.size());
    std::ranges::transform(nodes_, positions.begin(), &DraftNode::position);
    const BoxIndex index(make_point_boxes(positions), pool_);
    const std::vector<Join> joins =
        collect_in_parallel<Join>(pool_, nodes_.size(), [&](size_t node, auto& output) {
          if (nodes_[node].is_loose_end()) append_joins(node, index, output);
        });
    for (const auto& [from, to, bypass] : joins) {
      uint32_t previous = from;
      for (size_t point = 0; bypass && point < bypass->size(); ++point) {
        nodes_.push_back({(*bypass)[point]});
        link_nodes(std::exchange(previous, nodes_.size() - 1), nodes_.size() - 1, 0);
      }
      link_nodes(previous, to, 0);
    }
  }

  SidewalkNode make_node(const DraftNode& draft) const {
    PlaneRay ray = {draft.position, draft.outward, kMaxSpreadMm};
    if (compute_dot(draft.outward, draft.outward) > 0) {
      for (const RayInterval& obstruction : space_.list_obstructions(ray))
        ray.length_mm = std::min(ray.length_mm, obstruction.begin_mm);
      if (space_.carriageways.intersects(space_.level, ray)) ray.length_mm = 0;
    }
    const FloatVector spread = draft.outward * ray.length_mm;
    return {.position = draft.position,
            .cell = space_.mesh.find_cell(space_.level, draft.position),
            .link_count = static_cast<uint32_t>(draft.links.size()),
            .spread_mm = {static_cast<int16_t>(spread.x), static_cast<int16_t>(spread.y)}};
  }

  const SidewalkSpace& space_;
  ThreadPool& pool_;
  std::vector<SidewalkPiece> pieces_;
  std::vector<DraftNode> nodes_;
};

}  // namespace

void add_sidewalk_sections(const Scenario& scenario, const World& world, WorldFileWriter& writer,
                           CompileErrors& errors, ThreadPool& pool) {
  const Carriageways carriageways(world.get_file());
  const auto clearance_mm = static_cast<float>(compute_min_gap_mm(world.get_header().max_radius_mm)) / 2;
  std::vector<std::vector<SidewalkNode>> levels;
  std::vector<SidewalkLink> links;
  uint32_t node_count = 0;
  for (uint32_t level = 0; level < scenario.levels.size(); ++level) {
    const SidewalkSpace space = {world.get_mesh(), carriageways, level, clearance_mm};
    SidewalkBuilder builder(space, pool);
    for (const CrossingSpec& crossing : scenario.crossings) {
      if (crossing.level != level || builder.add_marked_crossing(crossing.at)) continue;
      errors.add_warning(crossing.name, "has no effect: {} is on no road of level '{}'",
                         describe_point(scenario, crossing.at), scenario.levels[level].name.id);
    }
    node_count += levels.emplace_back(builder.build_nodes(node_count, links)).size();
  }
  LevelIndex<SidewalkNode>::add_sections(levels, SidewalkGraph::kNodeSection, writer);
  writer.add_section(SidewalkGraph::kLinkSection, std::move(links));
}

}  // namespace throng
