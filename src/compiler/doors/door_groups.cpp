#include "compiler/doors/door_groups.h"

#include <map>
#include <set>

#include "base/units.h"
#include "compiler/doors/exit_openings.h"
#include "routing/route_graph.h"
#include "spatial/noding.h"
#include "world/gait.h"
#include "world/opening_flow.h"

namespace throng {
namespace {

using Scope = DoorSegment::Scope;
using DoorPieces = std::vector<DoorPiece>;

/// A door acts on the border of an exit up to this far in front of it, and up to this far beside a wall at
/// which it ends.
constexpr double kMaxBorderDistanceMm = 2000;
constexpr double kMaxBorderOverhangMm = 500;
/// A door this near to a border is drawn on it, or along it.
constexpr double kOnBorderMm = 50;
constexpr double kAlongBorderMm = 300;
/// Doors span a border if they leave at most this much of it.
constexpr double kMaxUncoveredMm = 100;
constexpr double kRoundingMm = 3;
/// The weight of a border between two exits, which agents cross only if the first does not remove them.
constexpr double kSharedBorderWeight = 0.25;

/// The length of the usable lines of `segments` that are not on a border between two exits.
double measure_outer_length(std::span<const DoorPiece> segments) {
  double length_mm = 0;
  for (const DoorPiece& segment : segments)
    length_mm += segment.is_shared ? 0 : measure_line(segment.usable_line);
  return length_mm;
}

/// The persons per second that `flow_limit` allows on `width_mm`.
std::optional<double> compute_flow(const std::optional<double>& flow_limit, double width_mm) {
  return flow_limit ? std::optional(*flow_limit * width_mm / kMillimetresPerMetre) : std::nullopt;
}

/// Spreads `flow` over the usable lines of `pieces`, and appends them to `group`.
void append_pieces(DoorPieces pieces, const std::optional<double>& flow, DoorGroup& group) {
  const auto get_weight = [](const DoorPiece& piece) {
    return measure_line(piece.usable_line) * (piece.is_shared ? kSharedBorderWeight : 1);
  };
  double length_mm = measure_outer_length(pieces);
  if (length_mm == 0)
    for (const DoorPiece& piece : pieces) length_mm += get_weight(piece);
  for (DoorPiece& piece : pieces)
    piece.flow = flow.value_or(0) * get_weight(piece) / std::max(length_mm, 1.0);
  group.pieces.insert(group.pieces.end(), pieces.begin(), pieces.end());
}

/// The range along `frame` that the usable lines of `segments` cover.
Range project_usable_lines(std::span<const DoorPiece> segments, const LineFrame& frame) {
  Range range = {kMaxCoordinateMm, -kMaxCoordinateMm};
  for (const DoorPiece& segment : segments) {
    if (segment.usable_line[0] == segment.usable_line[1]) continue;
    for (const Point2& point : segment.usable_line) range.add_value(frame.measure_along(point));
  }
  return range;
}

/// The rectangle between the door `line`, which agents approach from its left, and those of its `segments` on
/// a border that are in front of it.
std::array<Point2, 4> compute_front_corners(const Line& line, std::span<const DoorPiece> segments) {
  const LineFrame frame(line);
  Range along = {0, frame.get_length()};
  Range across = {0, 0};
  for (const DoorPiece& segment : segments) {
    for (const Point2& point : {segment.start, segment.end}) {
      along.add_value(frame.measure_along(point));
      across.add_value(std::max(frame.measure_across(point), -2 * kRoundingMm));
    }
  }
  return {frame.make_point(along.begin - kRoundingMm, across.begin - kRoundingMm),
          frame.make_point(along.end + kRoundingMm, across.begin - kRoundingMm),
          frame.make_point(along.end + kRoundingMm, across.end + kRoundingMm),
          frame.make_point(along.begin - kRoundingMm, across.end + kRoundingMm)};
}

/// A part of a door line that is wholly inside or outside the exits.
struct DoorPart {
  DoorLine line;
  /// An exit cell that it is in, or kNoIndex.
  uint32_t exit_cell = kNoIndex;
  /// By end: whether the door line continues there.
  std::array<bool, 2> is_cut = {};
};

/// The range along `part` in which it acts on `border`, with `overhang_mm` at each end on a wall. Where the
/// door ends or leaves the exit near a corner, it includes that corner: a narrow remainder would attract
/// routes to a gap that no body passes.
Range compute_border_span(const DoorPart& part, const ExitBorder& border, double overhang_mm) {
  const LineFrame frame(part.line.line);
  Range extent = {0, frame.get_length()};
  for (const BorderPortal& portal : border.portals) {
    for (const Point2& point : portal.line) extent.add_value(frame.measure_along(point));
  }
  const auto get_overhang = [&](int end, double remainder_mm) {
    if (part.line.is_on_wall[end]) return overhang_mm;
    const double max_remainder_mm = part.is_cut[end] ? kMaxBorderOverhangMm : kAlongBorderMm;
    return remainder_mm < max_remainder_mm ? remainder_mm + kRoundingMm : 0;
  };
  return {-get_overhang(0, -extent.begin),
          frame.get_length() + get_overhang(1, extent.end - frame.get_length())};
}

class GroupBuilder {
 public:
  GroupBuilder(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh, CompileErrors& errors)
      : scenario_(scenario),
        header_(header),
        mesh_(mesh),
        errors_(errors),
        borders_(scenario, mesh, header.min_radius_mm) {}

  void add_door_line(const DoorLine& line) {
    const DoorSpec& spec = scenario_.doors[line.door];
    // A line that its ends have turned is no wider for that.
    const LineFrame drawn({spec.line[0], spec.line[1]});
    DoorGroup group = {.flow = compute_flow(line.flow_limit, drawn.measure_extent(line.line))};
    for (const DoorPart& part : split_at_exits(line)) {
      const std::optional<double> flow = compute_flow(line.flow_limit, drawn.measure_extent(part.line.line));
      const std::vector<DoorPieces> borders = list_door_borders(part, line);
      DoorPieces pieces = split_line(spec.level, part.line);
      for (DoorPiece& piece : pieces) {
        if (borders.empty() || part.exit_cell == kNoIndex) continue;
        piece.scope = Scope::kPassing;
        piece.exit_cell = part.exit_cell;
      }
      append_pieces(std::move(pieces), flow, group);
      for (const DoorPieces& border : borders) append_pieces(border, flow, group);
    }
    for (DoorPiece& piece : group.pieces) {
      piece.door = line.door;
      piece.closable = header_.closables.get_door_closable(line.door);
    }
    groups.push_back(std::move(group));
  }

  void add_connector(uint32_t connector) {
    const ConnectorSpec& spec = scenario_.connectors[connector];
    const uint32_t surface_index = header_.level_count + connector;
    const Surface& surface = mesh_.surfaces[surface_index];
    for (const bool is_to_end : {false, true}) {
      // People cannot wait on a belt.
      if (is_to_end && surface.kind == Surface::Kind::kEscalator) continue;
      DoorPieces pieces;
      double width_mm = 0;
      for (uint32_t cell = surface.first_cell; cell < surface.first_cell + surface.cell_count; ++cell) {
        for (const Edge& edge : mesh_.get_edges(cell)) {
          if (edge.is_wall() || mesh_.cells[edge.neighbor_cell].surface == surface_index ||
              is_at_to_end(surface, edge) != is_to_end) {
            continue;
          }
          pieces.push_back(make_segment(is_to_end ? spec.to.level : spec.from.level, {edge.start, edge.end}));
          width_mm += compute_distance(edge.start, edge.end);
        }
      }
      add_limit(std::move(pieces), compute_flow(spec.flow_limit, width_mm));
    }
  }

  void add_exit(uint32_t exit) {
    for (const ExitBorder& border : borders_.get_borders(exit)) {
      DoorPieces pieces = make_border_pieces(border);
      for (DoorPiece& segment : pieces) segment.exit = exit;
      // A side that it shares with another exit is not part of its width, unless it has no other.
      DoorPieces sides = pieces;
      if (measure_outer_length(sides) > 0)
        std::erase_if(sides, [](const DoorPiece& segment) { return segment.is_shared; });
      const Line longest = std::ranges::max(sides, {}, [](const DoorPiece& segment) {
                             return measure_line(segment.usable_line);
                           }).usable_line;
      const double width_mm =
          longest[0] == longest[1] ? 0 : project_usable_lines(sides, LineFrame(longest)).get_length();
      add_limit(std::move(pieces), compute_flow(scenario_.exits[exit].flow_limit, width_mm));
    }
  }

  void add_exit_openings(std::span<const DoorLine> doors) {
    ExitBorders merged_borders(scenario_, mesh_, header_.min_radius_mm);
    merged_borders.merge_unlimited_exits();
    for (const ExitOpening& opening : list_exit_openings(scenario_, mesh_, doors, merged_borders, errors_)) {
      const double flow_limit = compute_max_opening_flow(opening.width_mm) * opening.flow_factor;
      add_limit(opening.border != nullptr ? make_border_pieces(*opening.border)
                                          : split_line(opening.level, {.line = opening.line}),
                compute_flow(flow_limit, opening.width_mm));
      groups.back().opening_width_mm = opening.width_mm;
      for (const DoorPiece& piece : list_inner_segments(opening.border, merged_borders))
        append_pieces({piece}, compute_flow(flow_limit, measure_line(piece.usable_line)), groups.back());
    }
  }

  /// The fronts of the doors that span a whole border, each alone or together.
  std::vector<DoorFront> list_fronts() const {
    std::vector<DoorFront> fronts;
    uint32_t group = 0;
    for (const auto& [key, covers] : border_covers_) {
      const ExitBorder* border = key.second;
      const double length_mm = measure_outer_length(make_border_pieces(*border)) - kMaxUncoveredMm;
      std::map<uint32_t, double> door_lengths_mm;
      for (const BorderCover& cover : covers) door_lengths_mm[cover.door] += cover.length_mm;
      const auto add_group = [&](const auto& is_member) {
        double covered_mm = 0;
        for (const BorderCover& cover : covers) covered_mm += is_member(cover.door) ? cover.length_mm : 0;
        if (covered_mm < length_mm) return;
        for (const BorderCover& cover : covers) {
          if (is_member(cover.door))
            fronts.push_back(
                {key.first, group, header_.closables.get_door_closable(cover.door), cover.corners});
        }
        ++group;
      };
      for (const auto& entry : door_lengths_mm) add_group([&](uint32_t door) { return door == entry.first; });
      add_group([&](uint32_t door) { return door_lengths_mm.at(door) < length_mm; });
    }
    return fronts;
  }

  std::vector<DoorGroup> groups;

 private:
  /// The piece of a border on which a part of a door acts.
  struct BorderCover {
    uint32_t door = 0;
    double length_mm = 0;
    std::array<Point2, 4> corners;
  };

  void add_limit(DoorPieces pieces, const std::optional<double>& flow) {
    groups.push_back({.flow = flow});
    append_pieces(std::move(pieces), flow, groups.back());
  }

  /// The segments between the exits that are merged behind `border`, which may be null. Agents reach them
  /// through an exit that is closed, or not theirs.
  DoorPieces list_inner_segments(const ExitBorder* border, const ExitBorders& merged_borders) {
    DoorPieces segments;
    if (border == nullptr) return segments;
    std::vector<uint32_t> exits;
    const auto add_exits = [&](uint32_t cell, bool is_on_border) {
      for (const uint32_t area : mesh_.get_areas(cell)) {
        if (area < scenario_.exits.size() && merged_borders.get_merged_exit(area) == border->exit &&
            std::ranges::count(exits, area) == 0 && (is_on_border || is_behind_exits(area)))
          exits.push_back(area);
      }
    };
    std::set<Line> lines;
    for (const BorderPortal& portal : border->portals) {
      add_exits(portal.exit_cell, true);
      lines.insert(portal.line);
    }
    for (size_t next = 0; next < exits.size();) {
      for (const ExitBorder& own_border : borders_.get_borders(exits[next++])) {
        for (const BorderPortal& portal : own_border.portals) {
          if (portal.source_cell == kNoIndex || !lines.insert(portal.line).second) continue;
          segments.push_back(make_border_segment(portal));
          add_exits(portal.source_cell, false);
        }
      }
    }
    return segments;
  }

  /// Whether agents reach `exit` only through other exits.
  bool is_behind_exits(uint32_t exit) {
    return std::ranges::all_of(borders_.get_borders(exit), [](const ExitBorder& border) {
      return std::ranges::count(border.portals, kNoIndex, &BorderPortal::source_cell) == 0;
    });
  }

  static DoorPiece make_segment(uint32_t level, const Line& line) {
    return {{.start = line[0], .end = line[1], .usable_line = line, .level = level}};
  }

  DoorPiece make_border_segment(const BorderPortal& portal) const {
    DoorPiece segment = make_segment(mesh_.cells[portal.exit_cell].surface, portal.line);
    segment.usable_line = portal.usable_line;
    segment.exit_cell = portal.exit_cell;
    segment.source_cell = portal.source_cell;
    segment.is_shared = portal.is_shared;
    segment.scope = Scope::kLeaving;
    return segment;
  }

  DoorPieces make_border_pieces(const ExitBorder& border) const {
    DoorPieces group;
    for (const BorderPortal& portal : border.portals) group.push_back(make_border_segment(portal));
    return group;
  }

  static DoorPieces split_line(uint32_t level, const DoorLine& line) {
    const int count = static_cast<int>(measure_line(line.line) / kMaxConstraintLengthMm) + 1;
    DoorPieces segments;
    for (int index = 0; index < count; ++index) {
      const Range fractions = {static_cast<double>(index) / count, (index + 1.0) / count};
      segments.push_back(make_segment(level, slice_line(line.line, fractions)));
      segments.back().is_between_walls = count == 1 && line.is_on_wall[0] && line.is_on_wall[1];
    }
    return segments;
  }

  /// The fractions of `line` that are in exits, each with one of its cells; ascending and disjoint.
  std::vector<std::pair<Range, uint32_t>> list_exit_ranges(uint32_t level, const Line& line) const {
    std::vector<std::pair<Range, uint32_t>> ranges;
    mesh_.visit_cells(level, make_segment_box(line[0], line[1]).get_grown(kRoundingMm), [&](uint32_t cell) {
      if (!mesh_.is_in_exit(cell, header_.closables.exit_count)) return;
      Range fractions;
      for (const Edge& edge : mesh_.get_edges(cell)) {
        const LineFrame side({edge.start, edge.end});
        fractions.keep_nonnegative(side.measure_across(line[0]) + kRoundingMm,
                                   side.measure_across(line[1]) + kRoundingMm);
      }
      if (fractions.get_length() > 0) ranges.emplace_back(fractions, cell);
    });
    std::ranges::sort(ranges);
    const auto get_exit = [&](uint32_t cell) { return std::ranges::min(mesh_.get_areas(cell)); };
    std::vector<std::pair<Range, uint32_t>> merged;
    for (const auto& [range, cell] : ranges) {
      if (merged.empty() || range.begin > merged.back().first.end) {
        merged.emplace_back(range, cell);
      } else if (get_exit(cell) == get_exit(merged.back().second)) {
        merged.back().first.end = std::max(merged.back().first.end, range.end);
      } else if (range.end > merged.back().first.end) {
        merged.emplace_back(Range{merged.back().first.end, range.end}, cell);
      }
    }
    return merged;
  }

  std::vector<DoorPart> split_at_exits(const DoorLine& line) const {
    std::vector<DoorPart> parts;
    double begin = 0;
    const auto add_part = [&](double end, uint32_t exit_cell) {
      const Line slice = slice_line(line.line, {begin, end});
      if (slice[0] == slice[1]) return;
      const std::array is_on_wall = {line.is_on_wall[0] && slice[0] == line.line[0],
                                     line.is_on_wall[1] && slice[1] == line.line[1]};
      parts.push_back(
          {{line.door, slice, is_on_wall}, exit_cell, {slice[0] != line.line[0], slice[1] != line.line[1]}});
      begin = end;
    };
    for (const auto& [range, cell] : list_exit_ranges(scenario_.doors[line.door].level, line.line)) {
      if (range.get_length() * measure_line(line.line) <= 3 * kRoundingMm) continue;
      add_part(range.begin, kNoIndex);
      add_part(range.end, cell);
    }
    add_part(1, kNoIndex);
    return parts;
  }

  /// A border in front of a door, and the door's line with that border on its left.
  struct BorderHit : ExitBorders::Hit {
    Line line;
    /// Whether the door also acts on the sides of the exit behind `line`. It does not where it is in a wall,
    /// and those sides are in another room.
    bool includes_sides = false;
    /// That of the whole DoorLine.
    bool has_free_end = false;
  };

  static double measure_depth_behind(const BorderHit& hit) {
    const LineFrame frame(hit.line);
    double depth_mm = 0;
    for (const BorderPortal& portal : hit.border->portals) {
      for (const Point2& point : portal.line) depth_mm = std::max(depth_mm, -frame.measure_across(point));
    }
    return depth_mm;
  }

  /// The borders on either side of `part` at which agents leave on their way to it, nearest first.
  std::vector<BorderHit> find_border_hits(const DoorPart& part) {
    const uint32_t level = scenario_.doors[part.line.door].level;
    const LineFrame frame(part.line.line);
    const double middle = frame.get_length() / 2;
    bool has_exit = false;
    const Point2 midpoint = get_midpoint(part.line.line);
    mesh_.visit_cells(level, Box2{midpoint, midpoint}.get_grown(kMaxBorderDistanceMm), [&](uint32_t cell) {
      has_exit |= mesh_.is_in_exit(cell, header_.closables.exit_count);
    });
    const uint32_t own_cell = mesh_.find_cell(level, midpoint);
    if (!has_exit ||
        (part.exit_cell == kNoIndex && (own_cell == kNoIndex || borders_.is_approached(own_cell))))
      return {};
    const Line& line = part.line.line;
    std::vector<BorderHit> hits;
    for (const double sign : {-1.0, 1.0}) {
      // It starts behind the door, which may be on the border.
      Point2 from = frame.make_point(middle, -2 * sign * kRoundingMm);
      if (mesh_.find_cell(level, from) == kNoIndex) from = midpoint;
      const auto hit =
          borders_.find_approached_border(level, from, frame.make_point(middle, sign * kMaxBorderDistanceMm));
      if (hit) hits.push_back({*hit, sign > 0 ? line : Line{line[1], line[0]}});
    }
    std::ranges::stable_sort(hits, {}, &ExitBorders::Hit::distance_mm);
    if (hits.size() > 1 && hits[0].distance_mm <= kOnBorderMm) hits.pop_back();
    return hits;
  }

  /// The segments of the border of `hit` whose coordinate along `frame` is in `span`.
  DoorPieces clip_border(const BorderHit& hit, const LineFrame& frame, const Range& span) const {
    const LineFrame door(hit.line);
    // `sign` is 1 for the part in front of the door, and -1 for that behind it.
    const auto clip_line = [&](const Line& line, double sign) {
      const double start = frame.measure_along(line[0]);
      const double end = frame.measure_along(line[1]);
      Range fractions;
      fractions.keep_nonnegative(start - span.begin, end - span.begin);
      fractions.keep_nonnegative(span.end - start, span.end - end);
      fractions.keep_nonnegative(sign * (door.measure_across(line[0]) + 2 * kRoundingMm),
                                 sign * (door.measure_across(line[1]) + 2 * kRoundingMm));
      return fractions.get_length() > 0 ? slice_line(line, fractions) : Line{};
    };
    DoorPieces segments;
    for (const auto& [line, usable_line, exit_cell, source_cell, is_shared] : hit.border->portals) {
      for (const double sign : {1.0, -1.0}) {
        const BorderPortal clipped = {clip_line(line, sign), clip_line(usable_line, sign), exit_cell,
                                      source_cell, is_shared};
        if (clipped.line[0] == clipped.line[1] || (sign < 0 && !hit.includes_sides)) continue;
        DoorPiece& segment = segments.emplace_back(make_border_segment(clipped));
        // No body can enter the exit within its radius of a closed door, so routes must not end there.
        segment.has_free_end = hit.has_free_end && door.measure_across(segment.get_midpoint()) >
                                                       header_.max_radius_mm + kArrivalMarginMm;
      }
    }
    return segments;
  }

  /// The segments that `part` gets on the borders of an exit, for each side from which agents come.
  /// It is a part of `line`.
  std::vector<DoorPieces> list_door_borders(const DoorPart& part, const DoorLine& line) {
    const LineFrame frame(part.line.line);
    std::vector<BorderHit> hits = find_border_hits(part);
    if (2 * frame.get_length() < measure_line(line.line)) {
      // A line that only passes through an exit is not its door, unless it runs along the border.
      std::erase_if(hits, [](const ExitBorders::Hit& hit) { return hit.distance_mm > kAlongBorderMm; });
      if (hits.empty()) return {};
    }
    // A border on both sides of the door is divided between them.
    const bool is_divided = hits.size() == 2 && hits[0].border == hits[1].border;
    for (BorderHit& hit : hits) {
      hit.has_free_end = line.has_free_end;
      hit.includes_sides =
          !is_divided && (line.has_free_end || measure_depth_behind(hit) <= kMaxBorderOverhangMm);
    }
    std::vector<DoorPieces> borders;
    const auto add_border = [&](const BorderHit& hit, DoorPieces segments) {
      border_covers_[{hit.border->exit, hit.border}].push_back(
          {part.line.door, measure_outer_length(segments), compute_front_corners(hit.line, segments)});
      borders.push_back(std::move(segments));
    };
    for (const BorderHit& hit : hits) {
      const Range span = compute_border_span(part, *hit.border, kMaxBorderOverhangMm);
      DoorPieces segments = clip_border(hit, frame, compute_border_span(part, *hit.border, kMaxCoordinateMm));
      const Range usable = project_usable_lines(segments, frame);
      if (usable.begin >= span.begin - kRoundingMm && usable.end <= span.end + kRoundingMm)
        add_border(hit, std::move(segments));
    }
    const DoorSpec& spec = scenario_.doors[part.line.door];
    if (borders.empty() && !hits.empty()) {
      errors_.add_warning(
          spec.name,
          "the exit '{}' reaches in front of the door and more than {} m beside it, so agents "
          "can leave without passing the door; draw the exit behind the door",
          scenario_.exits[hits[0].border->exit].name.id, kMaxBorderOverhangMm / kMillimetresPerMetre);
      add_border(hits[0], clip_border(hits[0], frame,
                                      compute_border_span(part, *hits[0].border, kMaxBorderOverhangMm)));
    } else if (hits.empty() && part.exit_cell != kNoIndex && frame.get_length() > kMaxBorderOverhangMm) {
      errors_.add_warning(
          spec.name,
          "the line is inside the exit '{}' at {}, and no border that agents come to is within "
          "{} m; those who take that exit never pass the door",
          scenario_.exits[std::ranges::min(mesh_.get_areas(part.exit_cell))].name.id,
          describe_point(scenario_, get_midpoint(part.line.line)),
          kMaxBorderDistanceMm / kMillimetresPerMetre);
    }
    return borders;
  }

  const Scenario& scenario_;
  const WorldHeader& header_;
  const Mesh& mesh_;
  CompileErrors& errors_;
  ExitBorders borders_;
  /// By exit and border; the borders of one exit are in one array.
  std::map<std::pair<uint32_t, const ExitBorder*>, std::vector<BorderCover>> border_covers_;
};

}  // namespace

DoorGroups list_door_groups(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                            std::span<const DoorLine> lines, CompileErrors& errors) {
  GroupBuilder builder(scenario, header, mesh, errors);
  for (const DoorLine& line : lines) builder.add_door_line(line);
  for (uint32_t connector = 0; connector < scenario.connectors.size(); ++connector) {
    if (scenario.connectors[connector].flow_limit) builder.add_connector(connector);
  }
  for (uint32_t exit = 0; exit < scenario.exits.size(); ++exit) {
    if (scenario.exits[exit].flow_limit) builder.add_exit(exit);
  }
  builder.add_exit_openings(lines);
  std::erase_if(builder.groups, [](const DoorGroup& group) { return group.pieces.empty(); });
  return {std::move(builder.groups), builder.list_fronts()};
}

}  // namespace throng
