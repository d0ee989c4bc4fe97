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
/// An exit along a wall without a doorway is an opening up to kFullLimitDepthMm. One of kNoLimitDepthMm, or
/// of over kMaxDepthMm after rounding, is an area.
constexpr double kFullLimitDepthMm = 500;
constexpr double kMaxDepthMm = 990;
constexpr double kNoLimitDepthMm = 1000;
/// A flatter border spans a corridor or a doorway.
constexpr double kMinDepthMm = 100;
/// An exit stands for the doorways that it covers while it is at most this much wider, and this deep.
constexpr double kMaxExcessWidthMm = 1250;
constexpr double kMaxDoorwayDepthMm = 6000;
/// A wider one does so up to this depth, if it passes through them.
constexpr double kMaxWideDepthMm = 3000;
/// If it is this much wider, a doorway that leads nowhere is only a recess in its wall.
constexpr double kMaxRecessExcessWidthMm = 4000;
/// The distance from the line of a doorway at which the floor in front of it and behind it is sampled.
constexpr double kDoorwayOffsetMm = 20;
/// Two lines within this distance, one in front of the other, are in the same opening.
constexpr double kSameOpeningMm = 1500;
/// The distance in front of a doorway at which the floor must be wider than it.
constexpr double kProbeMm = 300;
/// A rounded or chamfered jamb turns by over 45 degrees within this distance.
constexpr double kJambRangeMm = 500;
constexpr double kGapRoundingMm = 3;

/// Rises about geometrically from an opening to an area, which minimizes the greatest relative change per
/// millimetre.
double compute_flow_factor(double depth_mm, double width_mm) {
  // Through its sides, an area needs the tokens of an opening that is this much wider.
  constexpr double kAreaExtraWidthMm = 4500;
  const double share = std::max(depth_mm - kFullLimitDepthMm, 0.0) / (kNoLimitDepthMm - kFullLimitDepthMm);
  // Square roots are equal on all platforms, which std::pow is not.
  double root = 1 + kAreaExtraWidthMm / std::max(width_mm, 1.0);
  double factor = 1;
  for (auto bits = static_cast<uint8_t>(share * UINT8_MAX); bits != 0; bits <<= 1) {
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

/// The usable part of a border in the frame of a line.
struct BorderExtent {
  Range along;
  /// Its greatest distance to the left of the line.
  double depth_mm = 0;
};

BorderExtent measure_border(const ExitBorder& border, const Line& line) {
  const LineFrame frame(line);
  Range range = {kMaxCoordinateMm, -kMaxCoordinateMm};
  double depth_mm = 0;
  for (const BorderPortal& portal : border.portals) {
    for (const Point2& point : portal.usable_line) {
      range.add_value(frame.measure_along(point));
      depth_mm = std::max(depth_mm, frame.measure_across(point));
    }
  }
  return {range, depth_mm};
}

/// Whether `border` encloses the gap `line`, so that those who cross the border are on their way to the gap.
/// It does not if the gap is beside the exit: a side doorway, or the space between a pillar and the exit's
/// wall.
bool is_enclosed(const Line& line, const ExitBorder& border) {
  const LineFrame frame(line);
  const std::optional<Line> chord = find_chord(border);
  if (!chord) return measure_border(border, {line[1], line[0]}).depth_mm <= kSameOpeningMm;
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
    for (const Doorway& doorway : list_doorways(exits, kNoLimitDepthMm)) {
      // In a narrow mouth, those without a grant would block those with one; behind it they are in file.
      if (doorway.depth_mm >= -kGapRoundingMm ||
          (find_chord(*doorway.border) && measure_border(*doorway.border, doorway.line).along.get_length() <
                                              measure_line(doorway.line) + kProbeMm)) {
        if (is_enclosed(doorway.line, *doorway.border) && !ends_at_free_pillar(doorway))
          covered_doorways[doorway.border].push_back(doorway);
      } else {
        add_opening({level_, nullptr, doorway.line, measure_line(doorway.line)});
      }
    }
    std::map<const ExitBorder*, std::vector<Doorway>> deep_doorways;
    for (const Doorway& doorway : list_doorways(exits, kMaxDoorwayDepthMm)) {
      if (is_deep_in_exit(doorway)) deep_doorways[doorway.border].push_back(doorway);
    }
    for (const uint32_t exit : exits) {
      for (const ExitBorder& border : borders_.get_borders(exit)) {
        const auto& doorways =
            (covered_doorways.contains(&border) ? covered_doorways : deep_doorways)[&border];
        std::optional<ExitOpening> opening = make_doorway_opening(border, doorways);
        if (!opening) opening = make_wall_opening(border);
        if (opening) add_opening(*opening);
      }
    }
  }

 private:
  bool is_on_floor(const Point2& point) const { return mesh_.find_cell(level_, point) != kNoIndex; }

  bool is_in_exit(const Point2& point, uint32_t exit) const {
    const uint32_t cell = mesh_.find_cell(level_, point);
    return cell != kNoIndex && borders_.is_in_merged_exit(cell, exit);
  }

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

  /// The gaps at the corners within `range_mm` of the borders of `exits`, narrowest first.
  std::vector<Line> list_gaps(std::span<const uint32_t> exits, double range_mm) {
    std::map<uint32_t, CellEdge> walls;
    for (const uint32_t exit : exits) {
      for (const ExitBorder& border : borders_.get_borders(exit)) {
        for (const BorderPortal& portal : border.portals) {
          const Box2 box =
              make_segment_box(portal.line[0], portal.line[1]).get_grown(static_cast<int32_t>(range_mm));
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

  /// `line` as the doorway of those who come from its left, if it narrows their way at an exit
  /// whose border is at most `range_mm` in front of it.
  std::optional<Doorway> find_doorway(const Line& line, double range_mm) {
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
                                                       frame.make_point(length_mm / 2, range_mm));
      if (hit) return Doorway{line, hit->border, hit->distance_mm - setback_mm};
    }
    return std::nullopt;
  }

  /// One for each opening and direction within `range_mm` of a border.
  std::vector<Doorway> list_doorways(std::span<const uint32_t> exits, double range_mm) {
    std::vector<Doorway> doorways;
    for (const Line& gap : list_gaps(exits, range_mm)) {
      const std::array sides = {find_doorway(gap, range_mm), find_doorway({gap[1], gap[0]}, range_mm)};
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
                   measure_line(side->line) < measure_line(same->line) + 2 * kGapRoundingMm) {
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
    if (!chord || measure_border(*doorway.border, *chord).depth_mm < kMinDepthMm) return false;
    const LineFrame frame(*chord);
    return std::ranges::any_of(doorway.line, [&](const Point2& end) {
      return frame.measure_across(end) > kMinDepthMm && is_at_small_pillar(mesh_, level_, end);
    });
  }

  /// Whether the exit of `doorway` reaches from it far into the room.
  bool is_deep_in_exit(const Doorway& doorway) const {
    const LineFrame frame(doorway.line);
    return doorway.depth_mm > kFullLimitDepthMm && find_chord(*doorway.border) &&
           is_in_exit(frame.make_point(frame.get_length() / 2, kProbeMm), doorway.border->exit) &&
           is_enclosed(doorway.line, *doorway.border) && !ends_at_free_pillar(doorway);
  }

  /// Whether `doorways` are the only gaps of their wall in the range `along` the first.
  bool is_wall_closed(std::span<const Doorway> doorways, const Range& along) const {
    const LineFrame frame(doorways[0].line);
    for (int index = 0; index * kProbeMm < along.get_length(); ++index) {
      const double along_mm = along.begin + index * kProbeMm;
      const auto is_in_doorway = [&, point = frame.make_point(along_mm)](const Doorway& doorway) {
        return compute_distance(point, find_nearest_point(doorway.line[0], doorway.line[1], point)) <
               kJambRangeMm;
      };
      if (is_on_floor(frame.make_point(along_mm, kDoorwayOffsetMm)) &&
          is_on_floor(frame.make_point(along_mm, -kDoorwayOffsetMm)) &&
          std::ranges::none_of(doorways, is_in_doorway)) {
        return false;
      }
    }
    return true;
  }

  /// Whether an exit that is `excess_width_mm` wider than `doorway` passes through it, and not only covers a
  /// recess.
  bool is_passed_through(const Doorway& doorway, double excess_width_mm) const {
    const LineFrame frame(doorway.line);
    const auto is_covered = [&](double along_mm, double setback_mm) {
      return is_in_exit(frame.make_point(along_mm, -setback_mm), doorway.border->exit);
    };
    const auto is_wider_behind = [&](double setback_mm) {
      return is_covered(-kProbeMm, setback_mm) || is_covered(frame.get_length() + kProbeMm, setback_mm);
    };
    return is_covered(frame.get_length() / 2, kDoorwayOffsetMm) &&
           (excess_width_mm <= kMaxRecessExcessWidthMm ||
            std::ranges::any_of(std::array{kProbeMm, 2 * kProbeMm, 4 * kProbeMm}, is_wider_behind));
  }

  /// The opening of a border that stands for `doorways`.
  std::optional<ExitOpening> make_doorway_opening(const ExitBorder& border,
                                                  std::span<const Doorway> doorways) const {
    if (doorways.empty()) return std::nullopt;
    double width_mm = 0;
    for (const Doorway& doorway : doorways) width_mm += measure_line(doorway.line);
    const Doorway& doorway = doorways[0];
    const ExitOpening opening = {level_, &border, doorway.line, width_mm};
    const Range front = measure_border(border, doorway.line).along;
    const double excess_width_mm = front.get_length() - width_mm;
    const bool is_shallow = doorway.depth_mm <= kNoLimitDepthMm;
    if (!is_shallow && !is_wall_closed(doorways, front)) return std::nullopt;
    if (excess_width_mm <= kMaxExcessWidthMm) return opening;
    const bool is_limited = doorway.depth_mm <= kMaxWideDepthMm + kGapRoundingMm &&
                            is_passed_through(doorway, excess_width_mm) && is_wall_closed(doorways, front);
    if (doorway.depth_mm > kMinDepthMm + kGapRoundingMm && (is_limited || is_shallow)) {
      const double width_m = width_mm / kMillimetresPerMetre;
      errors_.add_warning(
          scenario_.exits[border.exit].name,
          "the exit reaches {:.1f} m in front of the doorway at {} on a width of {:.1f} m, {}",
          doorway.depth_mm / kMillimetresPerMetre, describe_point(scenario_, get_midpoint(doorway.line)),
          front.get_length() / kMillimetresPerMetre,
          is_limited
              ? fmt::format("and has the capacity of the doorway's {:.1f} m; draw the exit in the doorway, "
                            "or give it a 'flow_limit' if it is an area",
                            width_m)
              : fmt::format("so more agents leave than the doorway's {:.1f} m would pass; draw the exit in "
                            "the doorway",
                            width_m));
    }
    return is_limited ? std::optional(opening) : std::nullopt;
  }

  /// The opening of a border that leaves a wall and returns to it.
  std::optional<ExitOpening> make_wall_opening(const ExitBorder& border) const {
    const std::optional<Line> chord = find_chord(border);
    if (!chord) return std::nullopt;
    auto [along, depth_mm] = measure_border(border, *chord);
    const double width_mm = along.get_length();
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
