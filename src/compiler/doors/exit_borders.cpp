#include "compiler/doors/exit_borders.h"

#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "compiler/disjoint_sets.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// Whether only a small pillar keeps a body from moving from `portal` to `next`.
bool is_divided_by_pillar(const Mesh& mesh, const BorderPortal& portal, const BorderPortal& next) {
  constexpr double kMaxPillarWidthMm = 750;
  const Line gap = {portal.usable_line[1], next.usable_line[0]};
  return measure_line(gap) <= kMaxPillarWidthMm &&
         is_at_small_pillar(mesh, mesh.cells[portal.exit_cell].surface, get_midpoint(gap));
}

/// All `borders` of an exit as one, if only small pillars divide them and they protrude from a wall. A
/// straight row of them is one of doorways.
std::optional<ExitBorder> join_across_pillars(const Mesh& mesh, std::span<const ExitBorder> borders,
                                              int32_t radius_mm) {
  constexpr size_t kMaxBorderCount = 4;
  if (borders.size() < 2 || borders.size() > kMaxBorderCount) return std::nullopt;
  ExitBorder joined = {borders[0].exit};
  // By border: its first and its last portal.
  std::vector<std::array<BorderPortal, 2>> ends;
  for (const ExitBorder& border : borders) {
    const std::optional<Line> chord = find_chord(border);
    if (!chord) return std::nullopt;
    const auto find_end = [&, line = *chord](int end) {
      return *std::ranges::find(border.portals, line[end],
                                [&](const BorderPortal& portal) { return portal.line[end]; });
    };
    ends.push_back({find_end(0), find_end(1)});
    joined.portals.insert(joined.portals.end(), border.portals.begin(), border.portals.end());
  }
  size_t joint_count = 0;
  for (const auto& from : ends) {
    for (const auto& to : ends) {
      if (&from == &to || !is_divided_by_pillar(mesh, from[1], to[0])) continue;
      ++joint_count;
      const Line bridge = {from[1].line[1], to[0].line[0]};
      if (bridge[0] != bridge[1])
        joined.portals.push_back({bridge, {to[0].usable_line[0], to[0].usable_line[0]}, to[0].exit_cell});
    }
  }
  const std::optional<Line> chord = find_chord(joined);
  if (!chord || joint_count + 1 != borders.size()) return std::nullopt;
  const LineFrame frame(*chord);
  const bool protrudes = std::ranges::any_of(joined.portals, [&](const BorderPortal& portal) {
    return frame.measure_across(portal.line[0]) > radius_mm;
  });
  return protrudes ? std::optional(joined) : std::nullopt;
}

}  // namespace

bool is_at_small_pillar(const Mesh& mesh, uint32_t level, const Point2& point) {
  constexpr int32_t kRangeMm = 500;
  constexpr float kMaxPerimeterMm = 2500;
  std::tuple<double, uint32_t, uint32_t> nearest = {kRangeMm, kNoIndex, kNoIndex};
  mesh.visit_cells(level, Box2{point, point}.get_grown(kRangeMm), [&](uint32_t cell) {
    for (const Edge& edge : mesh.get_edges(cell)) {
      if (!edge.is_wall()) continue;
      nearest = std::min(nearest, {compute_distance(point, find_nearest_point(edge.start, edge.end, point)),
                                   cell, &edge - mesh.edges.data()});
    }
  });
  const auto [distance_mm, cell, edge] = nearest;
  return cell != kNoIndex && measure_perimeter(mesh, {cell, edge}, kMaxPerimeterMm) < kMaxPerimeterMm;
}

std::optional<Line> find_chord(const ExitBorder& border) {
  std::set<Point2> starts;
  std::set<Point2> ends;
  for (const BorderPortal& portal : border.portals) starts.insert(portal.line[0]);
  for (const BorderPortal& portal : border.portals) {
    if (starts.erase(portal.line[1]) == 0) ends.insert(portal.line[1]);
  }
  if (starts.size() != 1 || ends.size() != 1) return std::nullopt;
  return Line{*starts.begin(), *ends.begin()};
}

ExitBorders::ExitBorders(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm)
    : scenario_(scenario),
      mesh_(mesh),
      radius_mm_(static_cast<float>(radius_mm)),
      merged_exits_(scenario.exits.size()),
      exit_cells_(scenario.exits.size()),
      borders_(scenario.exits.size()) {
  std::iota(merged_exits_.begin(), merged_exits_.end(), 0);
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) {
      if (area < exit_cells_.size()) exit_cells_[area].push_back(cell);
    }
  }
}

void ExitBorders::merge_unlimited_exits() {
  joins_across_pillars_ = true;
  const auto is_unlimited = [&](uint32_t area) {
    return area < scenario_.exits.size() && !scenario_.exits[area].flow_limit;
  };
  DisjointSets sets(exit_cells_.size());
  for (uint32_t exit = 0; exit < exit_cells_.size(); ++exit) {
    if (!is_unlimited(exit)) continue;
    const auto unite_exits = [&](uint32_t cell) {
      for (const uint32_t area : mesh_.get_areas(cell)) {
        if (is_unlimited(area)) sets.unite_sets(exit, area);
      }
    };
    for (const uint32_t cell : exit_cells_[exit]) {
      unite_exits(cell);
      for (const Edge& edge : mesh_.get_edges(cell)) {
        if (!edge.is_wall()) unite_exits(edge.neighbor_cell);
      }
    }
  }
  for (uint32_t exit = 0; exit < exit_cells_.size(); ++exit) {
    merged_exits_[exit] = sets.find_root(exit);
    if (merged_exits_[exit] == exit) continue;
    std::vector<uint32_t> cells;
    std::ranges::set_union(exit_cells_[merged_exits_[exit]], std::exchange(exit_cells_[exit], {}),
                           std::back_inserter(cells));
    exit_cells_[merged_exits_[exit]] = std::move(cells);
  }
}

bool ExitBorders::is_in_merged_exit(uint32_t cell, uint32_t exit) const {
  return std::ranges::binary_search(exit_cells_[exit], cell);
}

bool ExitBorders::is_shared_edge(const Edge& edge) const {
  // A smaller overlap is a drawing error.
  constexpr double kMaxOverlapMm = 200;
  const LineFrame frame({edge.start, edge.end});
  const auto is_in_area = [&](uint32_t area, double across_mm) {
    const uint32_t cell = mesh_.find_cell(mesh_.cells[edge.neighbor_cell].surface,
                                          frame.make_point(frame.get_length() / 2, across_mm));
    return cell != kNoIndex && std::ranges::count(mesh_.get_areas(cell), area) > 0;
  };
  return std::ranges::any_of(mesh_.get_areas(edge.neighbor_cell), [&](uint32_t area) {
    return area < scenario_.exits.size() && is_in_area(area, -kMaxOverlapMm) &&
           !is_in_area(area, kMaxOverlapMm);
  });
}

std::vector<Range> ExitBorders::list_usable_ranges(uint32_t cell, const Line& edge) const {
  constexpr double kMinStepMm = 5;
  constexpr float kMaxStepMm = 2000;
  // Rounding would cut an edge that is exactly one radius from a wall into fragments.
  constexpr float kMinGapMm = 3;
  const LineFrame frame(edge);
  std::vector<Range> ranges;
  bool was_usable = false;
  for (double along = 0;;) {
    const float gap_mm =
        measure_wall_distance(mesh_, cell, frame.make_point(along), kMaxStepMm) - radius_mm_ - kMinGapMm;
    // No step passes the end of a range by more than kMinStepMm.
    if (gap_mm >= 0 && !was_usable) ranges.push_back({along, along});
    if (gap_mm >= 0 || was_usable) ranges.back().end = along;
    was_usable = gap_mm >= 0;
    if (along == frame.get_length()) return ranges;
    along = std::min(along + std::max<double>(std::abs(gap_mm), kMinStepMm), frame.get_length());
  }
}

std::span<const ExitBorder> ExitBorders::get_borders(uint32_t exit) {
  std::vector<ExitBorder>& borders = borders_[exit];
  if (!borders.empty()) return borders;
  std::vector<BorderPortal> portals;
  // The usable ends of the portals, and the portals that meet there.
  std::multimap<Point2, uint32_t> joints;
  for (const uint32_t cell : exit_cells_[exit]) {
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (edge.is_wall() || is_in_merged_exit(edge.neighbor_cell, exit)) continue;
      const LineFrame frame({edge.end, edge.start});
      const std::vector<Range> ranges = list_usable_ranges(cell, {edge.end, edge.start});
      double begin = 0;
      for (const Range& range : ranges) {
        const double end =
            &range == &ranges.back() ? frame.get_length() : (range.end + (&range)[1].begin) / 2;
        if (range.begin == 0) joints.emplace(edge.end, portals.size());
        if (range.end == frame.get_length()) joints.emplace(edge.start, portals.size());
        portals.push_back({{frame.make_point(begin), frame.make_point(end)},
                           {frame.make_point(std::max(range.begin - radius_mm_, begin)),
                            frame.make_point(std::min(range.end + radius_mm_, end))},
                           cell,
                           is_in_exit(edge.neighbor_cell) ? edge.neighbor_cell : kNoIndex,
                           is_shared_edge(edge)});
        begin = end;
      }
    }
  }
  DisjointSets sets(portals.size());
  for (const auto& [vertex, portal] : joints) sets.unite_sets(portal, joints.lower_bound(vertex)->second);
  for (size_t index = 0; const uint32_t border : sets.number_sets()) {
    if (border == borders.size()) borders.push_back({exit});
    borders[border].portals.push_back(portals[index++]);
  }
  if (!joins_across_pillars_) return borders;
  if (const auto joined = join_across_pillars(mesh_, borders, static_cast<int32_t>(radius_mm_)))
    borders = {*joined};
  return borders;
}

bool ExitBorders::is_approached(uint32_t cell) {
  if (is_approached_.empty()) mark_approached_cells();
  return is_approached_[cell];
}

void ExitBorders::mark_cells_from(uint32_t first_cell) {
  for (std::vector<uint32_t> stack = {first_cell}; !stack.empty();) {
    const uint32_t cell = stack.back();
    stack.pop_back();
    if (cell == kNoIndex || is_approached_[cell] || is_in_exit(cell)) continue;
    is_approached_[cell] = true;
    // An exit that is drawn a little narrower than its doorway leaves slivers, which lead nobody past it.
    const bool is_beside_exit = std::ranges::any_of(mesh_.get_edges(cell), [&](const Edge& edge) {
      return !edge.is_wall() && is_in_exit(edge.neighbor_cell);
    });
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (!edge.is_wall() && (!is_beside_exit || !list_usable_ranges(cell, {edge.start, edge.end}).empty()))
        stack.push_back(edge.neighbor_cell);
    }
  }
}

void ExitBorders::mark_approached_cells() {
  is_approached_.resize(mesh_.cells.size());
  for (const auto* cohorts : {&scenario_.groups, &scenario_.sources}) {
    for (const CohortSpec& cohort : *cohorts) {
      for (const Point2& position : cohort.positions)
        mark_cells_from(mesh_.find_cell(cohort.level, position));
      if (cohort.area.empty() || cohort.count == 0) continue;
      mark_cells_from(mesh_.find_cell(cohort.level, find_interior_point(cohort.area)));
      mesh_.visit_cells(cohort.level, compute_area_box(cohort.area), [&](uint32_t cell) {
        if (is_approached_[cell] || is_in_exit(cell)) return;
        Area outline(1);
        for (const Edge& edge : mesh_.get_edges(cell)) outline[0].shell.push_back(edge.start);
        if (!intersect_areas(outline, cohort.area).empty()) mark_cells_from(cell);
      });
    }
  }
}

std::optional<ExitBorders::Hit> ExitBorders::find_approached_border(uint32_t level, const Point2& from,
                                                                    const Point2& to) {
  // is_segment_free follows a line along an edge only through the cell on its left.
  uint32_t first_cell = kNoIndex;
  mesh_.visit_cells(level, {from, from}, [&](uint32_t cell) {
    const auto is_on_left = [&](const Edge& edge) { return compute_orientation(from, to, edge.start) > 0; };
    if (first_cell == kNoIndex && mesh_.contains_point(cell, from) &&
        std::ranges::any_of(mesh_.get_edges(cell), is_on_left))
      first_cell = cell;
  });
  if (first_cell == kNoIndex) return std::nullopt;
  std::optional<Hit> hit;
  is_segment_free(mesh_, first_cell, from, to, [&](const Edge& edge) {
    const uint32_t cell = mesh_.edges[edge.twin_edge].neighbor_cell;
    if (!is_in_exit(cell) || !is_approached(edge.neighbor_cell)) return true;
    for (const ExitBorder& border : get_borders(merged_exits_[std::ranges::min(mesh_.get_areas(cell))])) {
      for (const auto& [line, usable_line, exit_cell, source_cell, is_shared] : border.portals) {
        if (exit_cell == cell && compute_orientation(from, to, line[0]) >= 0 &&
            compute_orientation(from, to, line[1]) <= 0) {
          hit = {&border, compute_distance(from, find_nearest_point(line[0], line[1], from))};
        }
      }
    }
    return false;
  });
  return hit;
}

}  // namespace throng
