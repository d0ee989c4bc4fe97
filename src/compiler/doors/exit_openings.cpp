#include "compiler/doors/exit_openings.h"

#include <cmath>
#include <map>

#include "base/units.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// A wider opening would get a limit that no crowd reaches.
constexpr double kMaxWidthMm = 6000;
/// From this far behind a doorway on, an exit leaves enough bodies in it.
constexpr double kMaxSetbackMm = 490;
/// An exit that reaches into the room by up to kFullLimitDepthMm is an opening. One of kNoLimitDepthMm,
/// or of over kMaxDepthMm after rounding, is an area.
constexpr double kFullLimitDepthMm = 500;
constexpr double kMaxDepthMm = 990;
constexpr double kNoLimitDepthMm = 1000;
/// A flatter border spans a corridor or a doorway.
constexpr double kMinDepthMm = 100;
/// An exit stands for the doorways that it covers while it is at most this much wider.
constexpr double kMaxExcessWidthMm = 1250;
/// Two lines within this distance, one in front of the other, are in the same opening.
constexpr double kSameOpeningMm = 1500;
/// The distance in front of a doorway at which the floor must be wider than it.
constexpr double kProbeMm = 300;
/// A rounded or chamfered jamb turns by over 45 degrees within this distance.
constexpr double kJambRangeMm = 500;
constexpr double kRoundingMm = 3;

/// Rises about geometrically from an opening to an area, which minimizes the greatest relative change per
/// millimetre.
double compute_flow_factor(double depth_mm, double width_mm) {
  // Through its sides, an area needs the permits of an opening that is this much wider.
  constexpr double kAreaExtraWidthMm = 4500;
  const double share = std::max(depth_mm - kFullLimitDepthMm, 0.0) / (kNoLimitDepthMm - kFullLimitDepthMm);
  // More of the permits lapse at a deeper exit.
  const double exponent = share * (0.7 + 0.3 * share);
  // Square roots are equal on all platforms, which std::pow is not.
  double root = 1 + kAreaExtraWidthMm / std::max(width_mm, 1.0);
  double factor = 1;
  for (auto bits = static_cast<uint8_t>(exponent * UINT8_MAX); bits != 0; bits <<= 1) {
    root = std::sqrt(root);
    if (bits > UINT8_MAX / 2) factor *= root;
  }
  return factor;
}

bool is_same_opening(const Line& line, const Line& other) {
  const LineFrame frame(line);
  return frame.project_near_part(other, kSameOpeningMm).get_length() >
         std::min(frame.get_length(), measure_line(other)) / 2;
}

/// The size of the usable part of `border` along `line`, and its greatest distance to the left of it.
std::pair<double, double> measure_border(const ExitBorder& border, const Line& line) {
  const LineFrame frame(line);
  Range range = {kMaxCoordinateMm, -kMaxCoordinateMm};
  double depth_mm = 0;
  for (const BorderPortal& portal : border.portals) {
    for (const Point2& point : portal.usable_line) {
      range.add_value(frame.measure_along(point));
      depth_mm = std::max(depth_mm, frame.measure_across(point));
    }
  }
  return {range.get_length(), depth_mm};
}

/// Whether `border` encloses the gap `line`, so that those who cross the border are on their way to the gap.
/// It does not if the gap is beside the exit: a side doorway, or the space between a pillar and the exit's
/// wall.
bool is_enclosed(const Line& line, const ExitBorder& border) {
  const LineFrame frame(line);
  const std::optional<Line> chord = find_chord(border);
  if (!chord) return measure_border(border, {line[1], line[0]}).second <= kSameOpeningMm;
  const double along_mm = frame.measure_along((*chord)[1]) - frame.measure_along((*chord)[0]);
  return along_mm > std::abs(frame.measure_across((*chord)[1]) - frame.measure_across((*chord)[0]));
}

/// A gap between walls that agents cross from left to right, at the `border` of an exit.
struct Doorway {
  Line line;
  const ExitBorder* border = nullptr;
  /// How far the border is in front of the line; negative behind it.
  double depth_mm = 0;
};

/// Finds the openings of the exits on one level.
class OpeningFinder {
 public:
  OpeningFinder(const Scenario& scenario, const Mesh& mesh, uint32_t level, ExitBorders& borders,
                CompileErrors& errors)
      : scenario_(scenario), mesh_(mesh), level_(level), borders_(borders), errors_(errors) {}

  /// `exits` are on the level, and so are the `limited_doors`.
  void add_openings(std::span<const uint32_t> exits, std::span<const Line> limited_doors,
                    std::vector<ExitOpening>& openings) {
    const auto add_opening = [&](const ExitOpening& opening) {
      if (std::ranges::none_of(limited_doors,
                               [&](const Line& door) { return is_same_opening(opening.line, door); }))
        openings.push_back(opening);
    };
    std::map<const ExitBorder*, std::vector<Doorway>> covered_doorways;
    for (const Doorway& doorway : list_doorways(exits)) {
      // In a narrow mouth, those without a permit would block those with one; behind it they are in file.
      if (doorway.depth_mm >= -kRoundingMm ||
          (find_chord(*doorway.border) &&
           measure_border(*doorway.border, doorway.line).first < measure_line(doorway.line) + kProbeMm)) {
        if (is_enclosed(doorway.line, *doorway.border) && !ends_at_free_pillar(doorway))
          covered_doorways[doorway.border].push_back(doorway);
      } else {
        add_opening({level_, nullptr, doorway.line, measure_line(doorway.line)});
      }
    }
    for (const uint32_t exit : exits) {
      for (const ExitBorder& border : borders_.get_borders(exit)) {
        std::optional<ExitOpening> opening = make_doorway_opening(border, covered_doorways[&border]);
        if (!opening) opening = make_wall_opening(border);
        if (opening) add_opening(*opening);
      }
    }
  }

 private:
  bool is_on_floor(const Point2& point) const { return mesh_.find_cell(level_, point) != kNoIndex; }

  /// Calls `visit(CellEdge)` for the walls of the cells that meet `box`.
  template <typename Visitor>
  void visit_walls(const Box2& box, const Visitor& visit) const {
    mesh_.visit_cells(level_, box, [&](uint32_t cell) {
      for (const Edge& edge : mesh_.get_edges(cell)) {
        if (edge.is_wall()) visit(CellEdge{cell, static_cast<uint32_t>(&edge - mesh_.edges.data())});
      }
    });
  }

  /// Whether the start of `wall` is a sharp corner, or one of several within kJambRangeMm that add up to one.
  bool is_jamb(CellEdge wall) const {
    constexpr Angle kStraightAngle = 2 * kQuarterTurn;
    // Rounding to millimetres bends a straight wall by less.
    constexpr Angle kMinTurn = kQuarterTurn / 45;
    const WallCorner corner = measure_wall_corner(mesh_, wall);
    if (corner.is_sharp() || corner.angle < kStraightAngle + kMinTurn) return corner.is_sharp();
    const Point2 start = mesh_.edges[wall.edge].start;
    std::map<Point2, CellEdge> walls_by_start;
    std::map<Point2, CellEdge> walls_by_end;
    visit_walls(Box2{start, start}.get_grown(kJambRangeMm), [&](CellEdge other) {
      const Edge& edge = mesh_.edges[other.edge];
      if (edge.start == start || compute_distance(edge.start, start) > kJambRangeMm) return;
      walls_by_start.emplace(edge.start, other);
      walls_by_end.emplace(edge.end, other);
    });
    WallCorner sum = corner;
    for (const auto& [walls, joint] :
         {std::pair(&walls_by_start, &Edge::end), {&walls_by_end, &Edge::start}}) {
      CellEdge side = wall;
      while (const auto next = walls->extract(mesh_.edges[side.edge].*joint)) {
        side = next.mapped();
        sum.angle += measure_wall_corner(mesh_, side).angle - kStraightAngle;
      }
      // A small round pillar.
      if (mesh_.edges[side.edge].*joint == start) return false;
    }
    return sum.is_sharp();
  }

  /// The line from the start of `wall`, if that is a protruding corner, to the nearest opposite wall.
  std::optional<Line> find_gap(CellEdge wall) const {
    // The sine of the angle by which a jamb may be askew.
    constexpr float kMaxSkew = 0.2F;
    const WallCorner corner = measure_wall_corner(mesh_, wall);
    if (!is_jamb(wall)) return std::nullopt;
    const Point2 start = mesh_.edges[wall.edge].start;
    std::optional<Line> gap;
    visit_walls(Box2{start, start}.get_grown(kMaxWidthMm), [&](CellEdge other) {
      const Edge& edge = mesh_.edges[other.edge];
      if (compute_orientation(edge.start, edge.end, start) <= 0) return;
      const Line line = {start, find_nearest_point(edge.start, edge.end, start)};
      const FloatVector direction = normalize_vector(compute_offset(start, line[1]));
      if (line[1] != start && measure_line(line) < (gap ? measure_line(*gap) : kMaxWidthMm) &&
          compute_dot(direction, corner.outgoing) < kMaxSkew &&
          compute_dot(direction, corner.incoming) > -kMaxSkew) {
        gap = line;
      }
    });
    return gap;
  }

  /// The gaps at the corners near the borders of `exits`, narrowest first.
  std::vector<Line> list_gaps(std::span<const uint32_t> exits) {
    std::map<uint32_t, CellEdge> walls;
    for (const uint32_t exit : exits) {
      for (const ExitBorder& border : borders_.get_borders(exit)) {
        for (const BorderPortal& portal : border.portals) {
          const Box2 box = make_segment_box(portal.line[0], portal.line[1]).get_grown(kNoLimitDepthMm);
          visit_walls(box, [&](CellEdge wall) {
            const Point2& start = mesh_.edges[wall.edge].start;
            if (box.intersects({start, start})) walls.emplace(wall.edge, wall);
          });
        }
      }
    }
    std::vector<Line> gaps;
    for (const auto& [edge, wall] : walls) {
      if (const std::optional<Line> gap = find_gap(wall)) gaps.push_back(*gap);
    }
    std::ranges::stable_sort(gaps, {}, measure_line);
    return gaps;
  }

  /// `line` as the doorway of those who come from its left, if it narrows their way at an exit.
  std::optional<Doorway> find_doorway(const Line& line) {
    const LineFrame frame(line);
    const double length_mm = frame.get_length();
    if (!is_on_floor(frame.make_point(length_mm / 2, kProbeMm)) ||
        (!is_on_floor(frame.make_point(-kProbeMm / 2, kProbeMm)) &&
         !is_on_floor(frame.make_point(length_mm + kProbeMm / 2, kProbeMm)))) {
      return std::nullopt;
    }
    // The floor may end anywhere behind the line.
    constexpr int kStartCount = 5;
    for (int index = kStartCount; index >= 0; --index) {
      const double setback_mm = kMaxSetbackMm * index / kStartCount;
      const auto hit = borders_.find_approached_border(level_, frame.make_point(length_mm / 2, -setback_mm),
                                                       frame.make_point(length_mm / 2, kNoLimitDepthMm));
      if (hit) return Doorway{line, hit->border, hit->distance_mm - setback_mm};
    }
    return std::nullopt;
  }

  /// One for each opening and direction.
  std::vector<Doorway> list_doorways(std::span<const uint32_t> exits) {
    std::vector<Doorway> doorways;
    for (const Line& gap : list_gaps(exits)) {
      const std::array sides = {find_doorway(gap), find_doorway({gap[1], gap[0]})};
      for (const std::optional<Doorway>& side : sides) {
        if (!side || !std::ranges::binary_search(exits, side->border->exit)) continue;
        // With agents on both sides, it is a side door that opens into the exit, and not their way out.
        if (sides[0] && sides[1] && side->depth_mm >= kMinDepthMm) continue;
        const FloatVector direction = compute_offset(side->line[0], side->line[1]);
        const auto same = std::ranges::find_if(doorways, [&](const Doorway& other) {
          return compute_dot(direction, compute_offset(other.line[0], other.line[1])) > 0 &&
                 is_same_opening(other.line, side->line);
        });
        if (same == doorways.end()) {
          doorways.push_back(*side);
        } else if (same->depth_mm < side->depth_mm && side->depth_mm < 0 &&
                   measure_line(side->line) < measure_line(same->line) + 2 * kRoundingMm) {
          *same = *side;
        } else {
          // The depth counts from the front of the wall.
          same->depth_mm = std::min(same->depth_mm, std::max(side->depth_mm, 0.0));
        }
      }
    }
    return doorways;
  }

  /// Whether `doorway` is only the space beside a small pillar in front of the exit's wall.
  bool ends_at_free_pillar(const Doorway& doorway) const {
    const std::optional<Line> chord = find_chord(*doorway.border);
    if (!chord || measure_border(*doorway.border, *chord).second < kMinDepthMm) return false;
    const LineFrame frame(*chord);
    return std::ranges::any_of(doorway.line, [&](const Point2& end) {
      return frame.measure_across(end) > kMinDepthMm && is_at_small_pillar(mesh_, level_, end);
    });
  }

  /// The opening of a border that stands for `doorways`.
  std::optional<ExitOpening> make_doorway_opening(const ExitBorder& border,
                                                  std::span<const Doorway> doorways) const {
    if (doorways.empty()) return std::nullopt;
    double width_mm = 0;
    for (const Doorway& doorway : doorways) width_mm += measure_line(doorway.line);
    const Doorway& doorway = doorways[0];
    const double front_mm = measure_border(border, doorway.line).first;
    const bool is_too_wide = front_mm > width_mm + kMaxExcessWidthMm;
    if (doorway.depth_mm > (is_too_wide ? kMinDepthMm : kFullLimitDepthMm) + kRoundingMm) {
      errors_.add_warning(
          scenario_.exits[border.exit].name,
          "the exit reaches {:.1f} m in front of the doorway at {} on a width of {:.1f} m, so "
          "more agents leave than the doorway's {:.1f} m would pass; draw the exit in the "
          "doorway",
          doorway.depth_mm / kMillimetresPerMetre, describe_point(scenario_, get_midpoint(doorway.line)),
          front_mm / kMillimetresPerMetre, width_mm / kMillimetresPerMetre);
    }
    if (is_too_wide || doorway.depth_mm > kMaxDepthMm) return std::nullopt;
    return ExitOpening{level_, &border, doorway.line, width_mm,
                       compute_flow_factor(doorway.depth_mm, width_mm)};
  }

  /// The opening of a border that leaves a wall and returns to it.
  std::optional<ExitOpening> make_wall_opening(const ExitBorder& border) const {
    const std::optional<Line> chord = find_chord(border);
    if (!chord) return std::nullopt;
    auto [width_mm, depth_mm] = measure_border(border, *chord);
    if (depth_mm < kMinDepthMm || width_mm > kMaxWidthMm) return std::nullopt;
    // In a corner of the room, the chord is a diagonal of the exit.
    for (const BorderPortal& portal : border.portals) {
      depth_mm = std::max<double>(
          depth_mm, measure_wall_distance(mesh_, portal.exit_cell, portal.line[0], kNoLimitDepthMm));
    }
    if (depth_mm > kMaxDepthMm) return std::nullopt;
    return ExitOpening{level_, &border, *chord, width_mm, compute_flow_factor(depth_mm, width_mm)};
  }

  const Scenario& scenario_;
  const Mesh& mesh_;
  uint32_t level_;
  ExitBorders& borders_;
  CompileErrors& errors_;
};

}  // namespace

std::vector<ExitOpening> list_exit_openings(const Scenario& scenario, const Mesh& mesh,
                                            std::span<const DoorLine> doors, ExitBorders& borders,
                                            CompileErrors& errors) {
  std::map<uint32_t, std::vector<uint32_t>> level_exits;
  for (uint32_t exit = 0; exit < scenario.exits.size(); ++exit) {
    if (!scenario.exits[exit].flow_limit) level_exits[scenario.exits[exit].level].push_back(exit);
  }
  std::map<uint32_t, std::vector<Line>> limited_doors;
  for (const DoorLine& door : doors) {
    if (door.flow_limit) limited_doors[scenario.doors[door.door].level].push_back(door.line);
  }
  std::vector<ExitOpening> openings;
  for (const auto& [level, exits] : level_exits)
    OpeningFinder(scenario, mesh, level, borders, errors).add_openings(exits, limited_doors[level], openings);
  return openings;
}

}  // namespace throng
