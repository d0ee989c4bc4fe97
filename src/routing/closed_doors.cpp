#include "routing/closed_doors.h"

#include <algorithm>
#include <set>

namespace throng {

ClosedDoors::ClosedDoors(const World& world, const RouteGraph& graph, const ClosureState& state,
                         PatchStore& store)
    : doors_(world.get_file()) {
  const Mesh& mesh = world.get_mesh();
  std::ranges::copy_if(doors_.segments, std::back_inserter(segments_),
                       [&](const DoorSegment& segment) { return doors_.is_wall(mesh, state, segment); });
  index_segments();
  const auto min_gap_mm = static_cast<int32_t>(compute_min_gap_mm(world.get_header().min_radius_mm));
  std::vector<DoorSegment> sealed = segments_;
  for (const DoorSegment& door : segments_)
    std::ranges::copy(list_seals(mesh, door, min_gap_mm, free_ends_.emplace_back()),
                      std::back_inserter(sealed));
  segments_ = std::move(sealed);
  index_segments();

  const uint32_t max_radius_mm = world.get_header().max_radius_mm;
  const int32_t range_mm =
      std::max(kPortDoorClearanceMm, static_cast<int32_t>(max_radius_mm + kArrivalMarginMm));
  std::map<uint32_t, std::vector<DoorSegment>> screens;
  for (const DoorSegment& segment : segments_) {
    std::set<uint32_t> patches;
    const Box2 box = make_segment_box(segment.start, segment.end).get_grown(range_mm);
    for (const uint32_t surface : doors_.get_surfaces(segment))
      mesh.visit_cells(surface, box, [&](uint32_t cell) { patches.insert(graph.cell_slots[cell].patch); });
    for (const uint32_t patch : patches) screens[patch].push_back(segment);
  }
  graph_ = std::make_unique<const CutGateGraph>(graph, mesh, max_radius_mm, screens);
  for (const auto& [patch, screen] : screens) {
    std::vector<Point2> ends;
    for (const DoorSegment& segment : screen) ends.insert(ends.end(), {segment.start, segment.end});
    std::shared_ptr<const ClosedPatch>& closed = store[{patch, ends}];
    if (closed == nullptr) {
      auto layout = std::make_shared<const PatchLayout>(mesh, get_graph(), patch, screen);
      PatchCosts costs = compute_patch_costs(layout->legs, get_graph(), get_graph().patches[patch]);
      closed = std::make_shared<const ClosedPatch>(ClosedPatch{std::move(layout), std::move(costs)});
    }
    patches_.emplace(patch, closed);
    rooms_.insert(graph.patches[patch].room);
  }
}

void ClosedDoors::index_segments() {
  std::vector<Box2> boxes;
  for (const DoorSegment& segment : segments_) boxes.push_back(make_segment_box(segment.start, segment.end));
  tree_nodes_ = BoxTree::build_nodes(std::move(boxes));
  tree_ = BoxTree(tree_nodes_, segments_.size());
}

std::vector<DoorSegment> ClosedDoors::list_seals(const Mesh& mesh, const DoorSegment& door,
                                                 int32_t min_gap_mm, std::vector<Point2>& free_ends) const {
  const Box2 box = make_segment_box(door.start, door.end).get_grown(min_gap_mm);
  std::vector<DoorSegment> seals;
  const auto add_seal = [&](const Point2& from, const Point2& to) {
    const double length_mm = compute_distance(from, to);
    if (length_mm < 2 || length_mm >= min_gap_mm) return;
    seals.push_back(
        {.start = from, .end = to, .first_surface = door.first_surface, .surface_count = door.surface_count});
  };
  std::vector<Edge> walls;
  mesh.visit_cells(door.level, box, [&](uint32_t cell) {
    for (const Edge& edge : mesh.get_edges(cell)) {
      if (edge.is_wall()) {
        walls.push_back(edge);
      } else if (mesh.cells[edge.neighbor_cell].surface != door.level) {
        // The side between two adjacent connectors ends at no wall of the level.
        for (const Edge& side : mesh.get_edges(edge.neighbor_cell)) {
          if (side.is_wall() && side.start == edge.start) walls.push_back({edge.start, edge.start});
        }
      }
    }
  });
  for (const Edge& wall : walls) {
    const Point2 foot = find_nearest_point(door.start, door.end, wall.start);
    if (std::min(compute_distance(foot, door.start), compute_distance(foot, door.end)) > kOnDoorMm)
      add_seal(foot, wall.start);
  }
  for (const Point2& end : {door.start, door.end}) {
    const auto find_post = [&](const Edge& wall) { return find_nearest_point(wall.start, wall.end, end); };
    const auto nearest = std::ranges::min_element(
        walls, {}, [&](const Edge& wall) { return compute_squared_distance(end, find_post(wall)); });
    bool is_free = nearest == walls.end() || compute_distance(end, find_post(*nearest)) >= min_gap_mm;
    if (!is_free) add_seal(end, find_post(*nearest));
    tree_.visit_items(box, 0, segments_.size(), [&](uint32_t index) {
      const DoorSegment& other = segments_[index];
      if (other.level != door.level || &other == &door) return;
      const Point2 joint = find_nearest_point(other.start, other.end, end);
      if (other.door != door.door) add_seal(end, joint);
      is_free &= compute_distance(end, joint) >= (other.door != door.door ? min_gap_mm : kOnDoorMm);
    });
    if (is_free) free_ends.push_back(end);
  }
  return seals;
}

bool ClosedDoors::is_line_blocked(uint32_t surface, const Point2& from, const Point2& to) const {
  bool is_blocked = false;
  tree_.visit_items(make_segment_box(from, to), 0, segments_.size(), [&](uint32_t item) {
    const DoorSegment& segment = segments_[item];
    is_blocked |=
        segment.is_crossed(from, to) && std::ranges::count(doors_.get_surfaces(segment), surface) > 0;
  });
  return is_blocked;
}

bool ClosedDoors::is_cut_off(uint32_t anchor) const {
  const RouteGraph& graph = get_graph();
  const ClosedPatch* closed = find_patch(graph.anchors[anchor].patch);
  if (closed == nullptr) return false;
  const Patch& patch = graph.patches[graph.anchors[anchor].patch];
  const size_t index = anchor - patch.first_anchor;
  const auto row =
      std::span(closed->costs.anchor_costs).subspan(index * patch.anchor_count, patch.anchor_count);
  for (size_t other = 0; other < row.size(); ++other) {
    if (row[other] != kInfiniteCost && graph.get_anchors(patch)[other].edge != graph.anchors[anchor].edge)
      return false;
  }
  return true;
}

}  // namespace throng
