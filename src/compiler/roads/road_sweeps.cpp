#include "compiler/roads/road_sweeps.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>

#include "base/parallel.h"
#include "world/driving_parameters.h"

namespace throng {
namespace {

constexpr int32_t kPoseSpacingMm = 500;
/// Covers what a body sweeps between two poses.
constexpr float kSweepMarginMm = 100;
/// Bounds the distance between the centres of two bodies that touch.
constexpr float kMaxTouchDistanceMm = 5700;

struct SweptRectangle {
  Point3 center;
  FloatVector direction;
  float half_length_mm = kVehicleHalfLengthMm + kSweepMarginMm;
  float half_width_mm = kVehicleHalfWidthMm + kSweepMarginMm;

  /// Half the length of its projection onto the unit vector `axis`.
  float measure_extent_mm(FloatVector axis) const {
    return half_length_mm * std::abs(compute_dot(direction, axis)) +
           half_width_mm * std::abs(compute_cross(direction, axis));
  }

  FloatVector compute_offset_to(const SweptRectangle& other) const {
    return compute_offset({center.x, center.y}, {other.center.x, other.center.y});
  }

  bool overlaps(const SweptRectangle& other) const {
    return std::abs(center.z - other.center.z) < kVehicleHeightMm && overlaps_in_plane(other);
  }

  bool overlaps_in_plane(const SweptRectangle& other) const {
    const FloatVector offset = compute_offset_to(other);
    const auto is_separating = [&](FloatVector axis) {
      return std::abs(compute_dot(offset, axis)) >= measure_extent_mm(axis) + other.measure_extent_mm(axis);
    };
    return !is_separating(rotate_left(direction)) && !is_separating(rotate_left(other.direction)) &&
           !is_separating(direction) && !is_separating(other.direction);
  }
};

/// A rectangle that contains `bodies` in the plane, with a margin for rounding.
SweptRectangle enclose_bodies(std::span<const SweptRectangle> bodies) {
  constexpr float kRoundingMarginMm = 5;
  SweptRectangle bounds = bodies[bodies.size() / 2];
  for (const SweptRectangle& body : bodies) {
    const auto measure_reach_mm = [&](FloatVector axis) {
      return std::abs(compute_dot(bounds.compute_offset_to(body), axis)) + body.measure_extent_mm(axis) +
             kRoundingMarginMm;
    };
    bounds.half_length_mm = std::max(bounds.half_length_mm, measure_reach_mm(bounds.direction));
    bounds.half_width_mm = std::max(bounds.half_width_mm, measure_reach_mm(rotate_left(bounds.direction)));
  }
  return bounds;
}

/// The body of a car whose centre is at `center_mm`. `find_pose(offset)` returns the segment that starts
/// there.
template <typename PoseFinder>
SweptRectangle make_body(const PoseFinder& find_pose, int32_t center_mm) {
  // A body is aligned with the chord between its axles.
  constexpr int32_t kAxleOffsetMm = 1500;
  const LaneSegment center = find_pose(center_mm);
  const Point3 back = find_pose(center_mm - kAxleOffsetMm).start;
  const Point3 front = find_pose(center_mm + kAxleOffsetMm).start;
  const FloatVector chord = compute_offset({back.x, back.y}, {front.x, front.y});
  return {center.start, compute_length(chord) > 1 ? normalize_vector(chord)
                                                  : FloatVector{center.direction_x, center.direction_y}};
}

LaneSegment find_path_pose(LanePath path, int32_t offset_mm) {
  LaneSegment pose = path[find_segment(path, offset_mm)];
  pose.start = pose.compute_point(offset_mm);
  return pose;
}

SweptRectangle make_lane_body(LanePath path, int32_t center_mm) {
  return make_body([&](int32_t offset_mm) { return find_path_pose(path, offset_mm); }, center_mm);
}

/// Whether a car with its centre at `center_mm` on `path`, a lane of `arc`, can touch another on the same
/// way.
bool touches_neighbor(const RoadMap& map, uint32_t arc, LanePath path, int32_t center_mm) {
  constexpr int32_t kRangeMm = 2 * kVehicleSpacingMm;
  const SweptRectangle body = make_lane_body(path, center_mm);
  const int32_t way_offset_mm =
      map.graph.convert_offset_mm(arc, map.lanes[arc].convert_to_arc_offset_mm(center_mm));
  for (const uint32_t other_arc : {arc, arc ^ 1}) {
    const LaneBundle& lanes = map.lanes[other_arc];
    for (const LanePath other : lanes.paths) {
      const int32_t beside_mm =
          lanes.convert_to_lane_offset_mm(map.graph.convert_offset_mm(other_arc, way_offset_mm));
      for (int32_t distance_mm = -kRangeMm; distance_mm <= kRangeMm; distance_mm += kVehicleSpacingMm / 8) {
        const int32_t other_mm = beside_mm + distance_mm;
        if (other_mm < 0 || other_mm > lanes.get_length_mm() ||
            (other.data() == path.data() && std::abs(distance_mm) < kVehicleSpacingMm - kPoseSpacingMm))
          continue;
        if (body.overlaps(make_lane_body(other, other_mm))) return true;
      }
    }
  }
  return false;
}

/// The bodies of a car on one turn, from its front at the stop line to its rear at the start of the next
/// lane.
class TurnSweep {
 public:
  TurnSweep(LanePath from, LanePath turn, LanePath to) : length_mm_(get_path_length_mm(turn)) {
    const auto find_pose = [&](int32_t offset_mm) {
      if (offset_mm < 0) return find_path_pose(from, get_path_length_mm(from) + offset_mm);
      return offset_mm > length_mm_ ? find_path_pose(to, offset_mm - length_mm_)
                                    : find_path_pose(turn, offset_mm);
    };
    for (int32_t rear_mm = get_rear_offset_mm(0); rear_mm < length_mm_ + kPoseSpacingMm;
         rear_mm += kPoseSpacingMm) {
      const Point3& center =
          bodies_.emplace_back(make_body(find_pose, std::min(rear_mm, length_mm_) + kVehicleHalfLengthMm))
              .center;
      box_.add_point({center.x, center.y});
    }
    widen_swinging_bodies();
    for (size_t first = 0; first < bodies_.size(); first += kGroupSize)
      groups_.push_back(
          enclose_bodies(std::span(bodies_).first(get_group_end(groups_.size())).subspan(first)));
    box_ = box_.get_grown(static_cast<int32_t>(kMaxTouchDistanceMm / 2));
  }

  const Box2& get_box() const { return box_; }
  std::span<const SweptRectangle> get_bodies() const { return bodies_; }

  /// The rear offset from which this sweep no longer overlaps `other`; none if they never overlap. With
  /// `order_shift_mm`, one lane orders the two, and a rear offset of this plus that shift is level with the
  /// same rear offset of `other`.
  std::optional<int32_t> find_clear_offset_mm(const TurnSweep& other,
                                              std::optional<int32_t> order_shift_mm) const {
    const auto is_excluded_by_order = [&](size_t index, size_t other_index) {
      return order_shift_mm && std::abs(get_rear_offset_mm(index) + *order_shift_mm -
                                        other.get_rear_offset_mm(other_index)) < kVehicleSpacingMm;
    };
    for (size_t group = groups_.size(); group-- > 0;) {
      std::optional<size_t> last_index;
      for (size_t other_group = 0; other_group < other.groups_.size(); ++other_group) {
        if (!groups_[group].overlaps_in_plane(other.groups_[other_group])) continue;
        for (size_t index = get_group_end(group); index-- > last_index.value_or(group * kGroupSize);) {
          const SweptRectangle& body = bodies_[index];
          if (!body.overlaps_in_plane(other.groups_[other_group])) continue;
          const auto is_touching = [&](size_t other_index) {
            const SweptRectangle& other_body = other.bodies_[other_index];
            return !is_excluded_by_order(index, other_index) && body.overlaps(other_body) &&
                   compute_length(body.compute_offset_to(other_body)) <= kMaxTouchDistanceMm;
          };
          if (std::ranges::any_of(
                  std::views::iota(other_group * kGroupSize, other.get_group_end(other_group)), is_touching))
            last_index = index;
        }
      }
      if (last_index) return std::max(get_rear_offset_mm(*last_index + 1), 0);
    }
    return std::nullopt;
  }

  int32_t get_length_mm() const { return length_mm_; }

  /// For the body with this index.
  int32_t get_rear_offset_mm(size_t index) const {
    return std::min(static_cast<int32_t>(index) * kPoseSpacingMm - 2 * kVehicleHalfLengthMm, length_mm_);
  }

 private:
  static constexpr size_t kGroupSize = 7;

  size_t get_group_end(size_t group) const { return std::min((group + 1) * kGroupSize, bodies_.size()); }

  /// In a hairpin, a body swings further between two poses than kSweepMarginMm covers.
  void widen_swinging_bodies() {
    constexpr float kMaxCoveredCosine = 0.95F;
    for (size_t index = 1; index < bodies_.size(); ++index) {
      const float cosine =
          std::max(compute_dot(bodies_[index - 1].direction, bodies_[index].direction), 0.0F);
      if (cosine >= kMaxCoveredCosine) continue;
      const float swing_mm = kVehicleHalfLengthMm * std::sqrt((1 - cosine) / 2);
      for (SweptRectangle& body : std::span(bodies_).subspan(index - 1, 2)) {
        body.half_width_mm = std::max(body.half_width_mm, kVehicleHalfWidthMm + kSweepMarginMm + swing_mm);
        body.half_length_mm = kVehicleHalfLengthMm + 2 * kSweepMarginMm;
      }
    }
  }

  int32_t length_mm_;
  std::vector<SweptRectangle> bodies_;
  /// Each encloses kGroupSize consecutive bodies.
  std::vector<SweptRectangle> groups_;
  Box2 box_;
};

/// The lanes of the streets and the paths of the turns, as obstacles to the turns of other junctions.
class SweepObstacles {
 public:
  SweepObstacles(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements)
      : layout_(layout), streets_(layout.get_streets()), index_(list_paths(movements)) {}

  /// Appends the overlaps of the turn of `movement` from `lane` of `street`.
  void append_overlaps(uint32_t street, uint32_t lane, const MovementPlan& movement,
                       std::vector<WayOverlap>& overlaps) const {
    const TurnPlan& turn = movement.turns[lane];
    const uint32_t to_street = movement.path.to_street;
    const TurnSweep sweep(streets_[street].lanes.paths[lane], turn.path,
                          streets_[to_street].lanes.paths[turn.to_lane]);
    const ArcSpan own_point = get_inner_point(movement);
    index_.visit_items(sweep.get_box().get_grown(kLaneWidthMm / 2), 0, [&](const SegmentIndex::Item& item) {
      const Owner& owner = owners_[item.path];
      const bool is_lane = owner.movement == nullptr;
      if (!is_lane && streets_[owner.street].end_junction == streets_[street].end_junction) return;
      // A loop from a junction to itself is ordered at both of its ends.
      if (is_lane && owner.street == street && street == to_street) return;
      LaneRelation relation = {.is_target =
                                   is_lane && owner.street == to_street && owner.lane == turn.to_lane};
      if (is_lane && owner.street == street && owner.lane == lane)
        relation.source_length_mm = streets_[street].lanes.get_length_mm();
      std::optional<std::pair<int32_t, int32_t>> swept_mm =
          find_swept_offsets_mm(sweep, *item.segment, relation);
      if (!swept_mm && is_lane)
        swept_mm = find_swept_bend_mm(sweep, streets_[owner.street].lanes.paths[owner.lane], *item.segment,
                                      relation);
      if (!swept_mm) return;
      const StreetPlan& other = streets_[owner.street];
      const ArcSpan span =
          !is_lane ? get_inner_point(*owner.movement)
                   : ArcSpan{other.span.arc, other.lanes.convert_to_arc_offset_mm(swept_mm->first),
                             other.lanes.convert_to_arc_offset_mm(swept_mm->second)};
      overlaps.push_back(make_way_overlap(layout_.get_map().graph, span, own_point.arc, own_point.begin_mm));
    });
  }

 private:
  struct Owner {
    uint32_t street = 0;
    uint32_t lane = 0;
    /// Null for the lane itself.
    const MovementPlan* movement = nullptr;
  };

  /// On the lane before a turn and on the lane after it, cars keep their distance from the one on the turn.
  struct LaneRelation {
    /// The length of the lane, if it is the one before the turn.
    std::optional<int32_t> source_length_mm;
    bool is_target = false;

    /// The offsets of the lane between which other cars can be while a car is at the body `index` of `sweep`.
    std::pair<int32_t, int32_t> compute_free_offsets_mm(const TurnSweep& sweep, size_t index) const {
      const int32_t rear_mm = sweep.get_rear_offset_mm(index);
      return {is_target ? rear_mm - sweep.get_length_mm() + kVehicleSpacingMm : 0,
              source_length_mm ? *source_length_mm + rear_mm - kStandstillGapMm : INT32_MAX};
    }
  };

  /// A span without length in the junction of `movement`.
  static ArcSpan get_inner_point(const MovementPlan& movement) {
    const ArcSpan& span = movement.path.spans[0];
    const int32_t offset_mm =
        movement.path.spans.size() > 1 ? span.end_mm : std::midpoint(span.begin_mm, span.end_mm);
    return {span.arc, offset_mm, offset_mm};
  }

  /// The least and greatest offset of the path of `segment` at which a car on it is within `sweep`.
  static std::optional<std::pair<int32_t, int32_t>> find_swept_offsets_mm(const TurnSweep& sweep,
                                                                          const LaneSegment& segment,
                                                                          const LaneRelation& relation) {
    constexpr float kClearanceMm = 300;
    const float scale = 1 + segment.stretch;
    auto min_mm = static_cast<float>(segment.length_mm);
    float max_mm = -1;
    for (size_t index = 0; index < sweep.get_bodies().size(); ++index) {
      const auto [free_begin_mm, free_end_mm] = relation.compute_free_offsets_mm(sweep, index);
      const int32_t begin_mm = std::max(segment.offset_mm, free_begin_mm);
      const int32_t end_mm = std::min(segment.get_end_offset_mm(), free_end_mm);
      if (begin_mm >= end_mm) continue;
      const SweptRectangle strip = {segment.compute_point(std::midpoint(begin_mm, end_mm)),
                                    {segment.direction_x, segment.direction_y},
                                    static_cast<float>(end_mm - begin_mm) * scale / 2};
      const SweptRectangle& body = sweep.get_bodies()[index];
      if (!strip.overlaps(body)) continue;
      const float along_mm = segment.compute_along_mm(body.center);
      const float extent_mm = (body.measure_extent_mm(strip.direction) + kClearanceMm) / scale;
      min_mm = std::min(min_mm, along_mm - extent_mm);
      max_mm = std::max(max_mm, along_mm + extent_mm);
    }
    if (max_mm < 0) return std::nullopt;
    return std::pair(segment.offset_mm + std::max(round_to_integer(min_mm), 0),
                     segment.offset_mm + std::min(round_to_integer(max_mm), segment.length_mm));
  }

  /// Likewise for the cars in a bend of `lane` at the start of `segment`. Their ends protrude from the lane.
  static std::optional<std::pair<int32_t, int32_t>> find_swept_bend_mm(const TurnSweep& sweep, LanePath lane,
                                                                       const LaneSegment& segment,
                                                                       const LaneRelation& relation) {
    constexpr double kMinGentleCosine = 0.98;
    if (&segment == lane.data() || compute_cosine((&segment)[-1], segment) > kMinGentleCosine)
      return std::nullopt;
    const int32_t last_rear_mm =
        std::min(segment.offset_mm, get_path_length_mm(lane) - 2 * kVehicleHalfLengthMm);
    for (int32_t rear_mm = last_rear_mm; rear_mm >= std::max(segment.offset_mm - 2 * kVehicleHalfLengthMm, 0);
         rear_mm -= kPoseSpacingMm / 2) {
      const SweptRectangle body = make_lane_body(lane, rear_mm + kVehicleHalfLengthMm);
      for (size_t index = 0; index < sweep.get_bodies().size(); ++index) {
        const auto [begin_mm, end_mm] = relation.compute_free_offsets_mm(sweep, index);
        if (rear_mm >= begin_mm && rear_mm + 2 * kVehicleHalfLengthMm <= end_mm &&
            body.overlaps(sweep.get_bodies()[index]))
          return std::pair(segment.offset_mm, segment.offset_mm);
      }
    }
    return std::nullopt;
  }

  /// Also fills `owners_`.
  std::vector<LanePath> list_paths(std::span<const std::vector<MovementPlan>> movements) {
    std::vector<LanePath> paths;
    for (uint32_t street = 0; street < streets_.size(); ++street) {
      for (uint32_t lane = 0; lane < streets_[street].lanes.paths.size(); ++lane) {
        for (const MovementPlan& movement : movements[street]) {
          paths.emplace_back(movement.turns[lane].path);
          owners_.push_back({street, lane, &movement});
        }
        if (streets_[street].is_compressed) continue;
        paths.emplace_back(streets_[street].lanes.paths[lane]);
        owners_.push_back({street, lane});
      }
    }
    return paths;
  }

  const RoadLayout& layout_;
  std::span<const StreetPlan> streets_;
  /// By path of `index_`.
  std::vector<Owner> owners_;
  SegmentIndex index_;
};

}  // namespace

std::vector<WayOverlap> list_tight_bends(const RoadMap& map, ThreadPool& pool) {
  constexpr double kMinGentleCosine = 0.85;
  const auto add_arc_overlaps = [&](size_t index, std::vector<WayOverlap>& overlaps) {
    const auto arc = static_cast<uint32_t>(index);
    const LaneBundle& lanes = map.lanes[arc];
    for (const LanePath path : lanes.paths) {
      int32_t center_mm = 0;
      for (const LaneSegment& segment : path.subspan(1)) {
        const int32_t end_mm = segment.offset_mm + kVehicleHalfLengthMm;
        const LaneSegment before = find_path_pose(path, segment.offset_mm - kVehicleHalfLengthMm);
        if (segment.stretch > -0.2F &&
            std::min(compute_cosine(before, segment), compute_cosine(before, find_path_pose(path, end_mm))) >
                kMinGentleCosine)
          continue;
        for (center_mm = std::max(center_mm, segment.offset_mm - 2 * kVehicleHalfLengthMm);
             center_mm <= std::min(end_mm, lanes.get_length_mm()); center_mm += 2 * kPoseSpacingMm) {
          if (!touches_neighbor(map, arc, path, center_mm)) continue;
          const ArcSpan span = {arc, lanes.convert_to_arc_offset_mm(center_mm - kVehicleHalfLengthMm),
                                lanes.convert_to_arc_offset_mm(center_mm + kVehicleHalfLengthMm)};
          overlaps.push_back(make_way_overlap(map.graph, span, arc, span.begin_mm));
        }
      }
    }
  };
  return collect_in_parallel<WayOverlap>(pool, map.lanes.size(), add_arc_overlaps, 256);
}

std::vector<WayOverlap> list_swept_overlaps(const RoadLayout& layout,
                                            std::span<const std::vector<MovementPlan>> movements,
                                            ThreadPool& pool) {
  const SweepObstacles obstacles(layout, movements);
  const auto add_street_overlaps = [&](size_t street, std::vector<WayOverlap>& overlaps) {
    for (const MovementPlan& movement : movements[street]) {
      for (uint32_t lane = 0; lane < movement.turns.size(); ++lane)
        obstacles.append_overlaps(street, lane, movement, overlaps);
    }
  };
  return collect_in_parallel<WayOverlap>(pool, movements.size(), add_street_overlaps, 256);
}

size_t count_touching_pairs(std::span<const TurnPaths> turns,
                            std::span<const std::array<uint32_t, 2>> pairs) {
  std::vector<std::optional<TurnSweep>> sweeps(turns.size());
  const auto ensure_sweep = [&](uint32_t index) -> const TurnSweep& {
    std::optional<TurnSweep>& sweep = sweeps[index];
    return sweep ? *sweep : sweep.emplace(turns[index].from, turns[index].turn, turns[index].to);
  };
  return std::ranges::count_if(pairs, [&](const std::array<uint32_t, 2>& pair) {
    return ensure_sweep(pair[0]).find_clear_offset_mm(ensure_sweep(pair[1]), std::nullopt).has_value();
  });
}

std::vector<std::vector<TurnConflict>> list_turn_conflicts(const RoadNetwork& network,
                                                           const Junction& junction) {
  const std::span<const Turn> turns = junction.turns.select_from(network.turns);
  std::vector<TurnSweep> sweeps;
  for (const Turn& turn : turns) {
    sweeps.emplace_back(network.get_path(network.lanes[turn.from_lane]), network.get_path(turn),
                        network.get_path(network.lanes[turn.to_lane]));
  }
  const auto find_clear_offset_mm = [&](uint32_t holder, uint32_t other) {
    std::optional<int32_t> order_shift_mm;
    if (turns[holder].from_lane == turns[other].from_lane) {
      order_shift_mm = 0;
    } else if (turns[holder].to_lane == turns[other].to_lane) {
      order_shift_mm = turns[other].length_mm - turns[holder].length_mm;
    }
    return sweeps[holder].find_clear_offset_mm(sweeps[other], order_shift_mm);
  };
  std::vector<std::vector<TurnConflict>> conflicts(turns.size());
  for (uint32_t first = 0; first < turns.size(); ++first) {
    for (uint32_t second = first; second < turns.size(); ++second) {
      if (!sweeps[first].get_box().intersects(sweeps[second].get_box())) continue;
      const std::optional<int32_t> second_clear_mm = find_clear_offset_mm(second, first);
      if (!second_clear_mm) continue;
      conflicts[first].push_back({junction.turns.first + second, *second_clear_mm});
      if (second == first) continue;
      conflicts[second].push_back({junction.turns.first + first,
                                   find_clear_offset_mm(first, second).value_or(turns[first].length_mm)});
    }
  }
  return conflicts;
}

}  // namespace throng
