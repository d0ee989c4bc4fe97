#include "compiler/doors/door_lines.h"

#include <optional>

#include "base/units.h"
#include "spatial/box_index.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// Exceeds the rounding error of a point on a wall.
constexpr double kWallRoundingMm = 2;
/// The part of a door that runs at most this far in front of a wall spans no opening.
constexpr double kMaxWallOffsetMm = 300;
/// Exceeds kMaxWallOffsetMm, so that a back wall at about that distance removes no part of a door.
constexpr double kMaxRecessDepthMm = 380;
/// Smaller distances are drawing errors.
constexpr double kToleranceMm = 50;

Box2 make_line_box(const Line& line, int32_t margin_mm) {
  return make_segment_box(line[0], line[1]).get_grown(margin_mm);
}

/// The point of `lines` that is nearest to `point`, if it is nearer than `range_mm`.
std::optional<Point2> find_nearest_on_lines(std::span<const Line> lines, const Point2& point,
                                            double range_mm) {
  std::optional<Point2> result;
  for (const Line& line : lines) {
    const Point2 nearest = find_nearest_point(line[0], line[1], point);
    if (compute_distance(point, nearest) >= range_mm) continue;
    range_mm = compute_distance(point, nearest);
    result = nearest;
  }
  return result;
}

Line get_drawn_line(const DoorSpec& door) {
  return {door.line[0], door.line[1]};
}

/// Fits one door to the walls around it.
class WallFitter {
 public:
  /// `neighbors` are the drawn lines of the other doors nearby.
  WallFitter(const Mesh& mesh, const DoorSpec& door, std::span<const Line> neighbors, int32_t max_gap_mm)
      : mesh_(mesh), level_(door.level), neighbors_(neighbors), max_gap_mm_(max_gap_mm) {
    mesh.visit_cells(level_, make_line_box(get_drawn_line(door), 3 * max_gap_mm), [&](uint32_t cell) {
      for (const Edge& edge : mesh.get_edges(cell)) {
        if (edge.is_wall()) {
          walls_.push_back({edge.start, edge.end});
        } else if (mesh.cells[edge.neighbor_cell].surface != level_) {
          mouths_.push_back({edge.start, edge.end});
        }
      }
    });
  }

  /// The parts of `line` that are on the level and not along a wall, as they are.
  std::vector<Line> list_walkable_parts(const Line& line) const {
    std::vector<Line> parts = list_open_parts(line, kWallRoundingMm, kWallRoundingMm);
    std::erase_if(parts,
                  [&](const Line& part) { return mesh_.find_cell(level_, get_midpoint(part)) == kNoIndex; });
    return parts;
  }

  /// Appends the openings of `source` to `lines`.
  void append_openings(const DoorLine& source, std::vector<DoorLine>& lines) const {
    for (const Line& piece : list_open_parts(source.line, kWallRoundingMm)) {
      std::vector<Line> openings = list_open_parts(piece, kMaxWallOffsetMm);
      // As in a shallow recess, whose back wall is behind the whole door.
      if (list_open_parts(piece, kMaxRecessDepthMm).empty()) openings = {piece};
      for (Line opening : openings) {
        if (!move_onto_level(opening)) continue;
        DoorLine line = {source.door, opening};
        const std::array posts = {find_post(opening[0], opening[1]), find_post(opening[1], opening[0])};
        for (const int end : {0, 1}) {
          std::optional<Point2> post = posts[end];
          // A line along a wall at about `max_gap_mm_` would turn, if only one of its ends moved there.
          if (post && !posts[1 - end] &&
              std::abs(LineFrame(opening).measure_across(*post)) > kMaxWallOffsetMm &&
              list_open_parts(opening, max_gap_mm_ + kToleranceMm).empty())
            post.reset();
          line.line[end] = post.value_or(opening[end]);
          line.is_on_wall[end] = post.has_value();
        }
        if (measure_line(line.line) > kToleranceMm) lines.push_back(line);
      }
    }
  }

 private:
  /// The parts of `line` that have no wall within `distance_mm` to either side, and are longer than
  /// `min_length_mm`.
  std::vector<Line> list_open_parts(const Line& line, double distance_mm,
                                    double min_length_mm = kToleranceMm) const {
    const LineFrame frame(line);
    std::vector<Range> covered = {{frame.get_length(), frame.get_length()}};
    for (const Line& wall : walls_) {
      const Range range = frame.project_near_part(wall, distance_mm);
      if (range.get_length() >= 0) covered.push_back(range);
    }
    std::ranges::sort(covered);
    std::vector<Line> parts;
    double begin = 0;
    for (const Range& range : covered) {
      if (range.begin - begin > min_length_mm)
        parts.push_back({frame.make_point(begin), frame.make_point(range.begin)});
      begin = std::max(begin, range.end);
    }
    return parts;
  }

  /// Moves an opening that is drawn on the first step of a connector to the connector's edge. Returns whether
  /// the opening is on the level then.
  bool move_onto_level(Line& opening) const {
    if (mesh_.find_cell(level_, get_midpoint(opening)) != kNoIndex) return true;
    if (!find_nearest_on_lines(mouths_, get_midpoint(opening), max_gap_mm_)) return false;
    for (Point2& end : opening) end = find_nearest_on_lines(mouths_, end, max_gap_mm_).value_or(end);
    return opening[0] != opening[1];
  }

  /// The point of a wall at which the opening from `tail` to `tip` ends.
  std::optional<Point2> find_post(const Point2& tip, const Point2& tail) const {
    const std::optional<Point2> post = find_nearest_on_lines(walls_, tip, max_gap_mm_);
    if (!post) return std::nullopt;
    // Another door may go on from here, as opposed to lying on this one.
    const auto has_neighbor = [&](double along_mm) {
      return find_nearest_on_lines(neighbors_, LineFrame({tip, tail}).make_point(along_mm), kToleranceMm)
          .has_value();
    };
    const bool is_continued = has_neighbor(0) && has_neighbor(-2 * kToleranceMm) &&
                              !has_neighbor(compute_distance(tip, tail) / 2) &&
                              !has_neighbor(4 * kToleranceMm);
    if (is_continued && compute_distance(tip, *post) > kToleranceMm) return std::nullopt;
    std::vector<Line> vertices;
    for (const Line& wall : walls_) vertices.insert(vertices.end(), {{wall[0], wall[0]}, {wall[1], wall[1]}});
    return find_nearest_on_lines(vertices, *post, kToleranceMm).value_or(*post);
  }

  const Mesh& mesh_;
  uint32_t level_;
  std::span<const Line> neighbors_;
  int32_t max_gap_mm_;
  std::vector<Line> walls_;
  /// The portals to connectors.
  std::vector<Line> mouths_;
};

class DoorFitter {
 public:
  DoorFitter(const Scenario& scenario, const Mesh& mesh, int32_t max_gap_mm, CompileErrors& errors,
             ThreadPool& pool)
      : scenario_(scenario),
        mesh_(mesh),
        max_gap_mm_(max_gap_mm),
        errors_(errors),
        boxes_(list_boxes(scenario, 3 * max_gap_mm)),
        index_(boxes_, pool),
        lines_(scenario.doors.size()) {}

  std::vector<DoorLine> fit_doors(ThreadPool& pool) {
    pool.run_loop(lines_.size(), [&](size_t door, size_t) { fit_to_walls(door); });
    // Where two ends meet, that of a door that only counts moves, so that it changes no trajectory.
    for (const bool is_limited : {false, true}) {
      for (uint32_t door = 0; door < lines_.size(); ++door) {
        if (scenario_.doors[door].flow_limit.has_value() == is_limited) join_free_ends(door);
      }
    }
    std::vector<DoorLine> result;
    for (const std::vector<DoorLine>& lines : lines_) {
      for (const DoorLine& line : lines) result.emplace_back(line).flow_limit = select_flow_limit(line);
    }
    return result;
  }

 private:
  static std::vector<Box2> list_boxes(const Scenario& scenario, int32_t margin_mm) {
    std::vector<Box2> boxes;
    for (const DoorSpec& door : scenario.doors)
      boxes.push_back(make_line_box(get_drawn_line(door), margin_mm));
    return boxes;
  }

  template <typename Visitor>
  void visit_neighbors(uint32_t door, const Visitor& visit) const {
    index_.visit_boxes(boxes_[door], [&](uint32_t other) {
      if (other != door && scenario_.doors[other].level == scenario_.doors[door].level) visit(other);
    });
  }

  void fit_to_walls(uint32_t door) {
    const DoorSpec& spec = scenario_.doors[door];
    const LineFrame frame(get_drawn_line(spec));
    std::vector<Line> neighbors;
    visit_neighbors(door, [&](uint32_t other) {
      neighbors.push_back(get_drawn_line(scenario_.doors[other]));
      const Range overlap = frame.project_near_part(neighbors.back(), kWallRoundingMm);
      if (other > door || overlap.get_length() <= 2 * kToleranceMm) return;
      const Point2 point = frame.make_point((overlap.begin + overlap.end) / 2);
      if (mesh_.find_cell(spec.level, point) == kNoIndex) return;
      errors_.add_warning(spec.name, "the line overlaps the door '{}' at {}, so both count the agents there",
                          scenario_.doors[other].name.id, describe_point(scenario_, point));
    });
    const WallFitter fitter(mesh_, spec, neighbors, max_gap_mm_);
    // An end that moves to the face of a wall leaves a part along that wall, which the second pass removes.
    std::vector<DoorLine> first_lines;
    fitter.append_openings({door, get_drawn_line(spec)}, first_lines);
    for (const DoorLine& line : first_lines) fitter.append_openings(line, lines_[door]);
    if (!lines_[door].empty()) return;
    for (const Line& part : fitter.list_walkable_parts(get_drawn_line(spec)))
      lines_[door].push_back({door, part, {true, true}});
    if (!lines_[door].empty()) {
      errors_.add_warning(spec.name, "the line at {} runs along a wall, and spans no opening",
                          describe_point(scenario_, get_midpoint(lines_[door][0].line)));
      return;
    }
    errors_.add_error(spec.name,
                      "the line from {} to {} does not cross the walkable area of level '{}'; a door "
                      "needs walkable area on both sides",
                      describe_point(scenario_, spec.line[0]), describe_point(scenario_, spec.line[1]),
                      scenario_.levels[spec.level].name.id);
  }

  /// Whether two lines are close together, with only walls between their ends.
  bool is_same_opening(const DoorLine& first, DoorLine second) const {
    constexpr double kMaxDepthMm = 1000;
    const LineFrame frame(first.line);
    if (frame.measure_along(second.line[0]) > frame.measure_along(second.line[1]))
      std::swap(second.line[0], second.line[1]);
    return std::ranges::all_of(std::array{0, 1}, [&](int end) {
      const Line side = {first.line[end], second.line[end]};
      if (measure_line(side) <= kToleranceMm) return true;
      const uint32_t cell = mesh_.find_cell(scenario_.doors[first.door].level, get_midpoint(side));
      return measure_line(side) <= kMaxDepthMm &&
             (cell == kNoIndex ||
              measure_wall_distance(mesh_, cell, get_midpoint(side), kToleranceMm) < kToleranceMm);
    });
  }

  /// Only the stricter of two limits in one opening has an effect, so the other needs no counters.
  std::optional<double> select_flow_limit(const DoorLine& line) const {
    std::optional<double> limit = scenario_.doors[line.door].flow_limit;
    const auto get_strictness = [&](const DoorLine& source) {
      return std::pair(*scenario_.doors[source.door].flow_limit * measure_line(source.line), source.door);
    };
    visit_neighbors(line.door, [&](uint32_t door) {
      for (const DoorLine& other : lines_[door]) {
        if (limit && scenario_.doors[door].flow_limit && get_strictness(other) < get_strictness(line) &&
            is_same_opening(line, other)) {
          limit.reset();
        }
      }
    });
    return limit;
  }

  void join_free_ends(uint32_t door) {
    std::vector<Line> others;
    visit_neighbors(door, [&](uint32_t other) {
      for (const DoorLine& line : lines_[other]) others.push_back(line.line);
    });
    std::vector<std::string> free_ends;
    for (DoorLine& line : lines_[door]) {
      for (const int end : {0, 1}) {
        if (line.is_on_wall[end]) continue;
        const std::optional<Point2> joint = find_nearest_on_lines(others, line.line[end], max_gap_mm_);
        if (!joint) {
          line.has_free_end = true;
          free_ends.push_back(describe_point(scenario_, line.line[end]));
        } else if (compute_distance(*joint, line.line[1 - end]) > kToleranceMm) {
          line.line[end] = *joint;
        }
      }
    }
    if (free_ends.empty()) return;
    errors_.add_warning(scenario_.doors[door].name,
                        "the line ends at {}, more than {} m from any wall or door; agents who walk round it "
                        "are not counted or limited, and closing it does not stop them",
                        fmt::join(free_ends, " and "), convert_mm_to_metres(max_gap_mm_));
  }

  const Scenario& scenario_;
  const Mesh& mesh_;
  int32_t max_gap_mm_;
  CompileErrors& errors_;
  /// By door; a box contains the door's lines and all that they may be joined to.
  std::vector<Box2> boxes_;
  BoxIndex index_;
  std::vector<std::vector<DoorLine>> lines_;
};

}  // namespace

std::vector<DoorLine> fit_door_lines(const Scenario& scenario, const Mesh& mesh, int32_t max_gap_mm,
                                     CompileErrors& errors, ThreadPool& pool) {
  return DoorFitter(scenario, mesh, max_gap_mm, errors, pool).fit_doors(pool);
}

}  // namespace throng
