#include "compiler/roads/road_turn_separation.h"

#include <algorithm>
#include <array>

#include "compiler/roads/road_sweeps.h"

namespace throng {
namespace {

/// The distances between two paths that are tried, in this order.
constexpr std::array<float, 3> kTurnDistancesMm = {2800, 3200, 3600};

/// The position of a point relative to the nearest segment of a path.
struct PathOffset {
  const LaneSegment* segment = nullptr;
  /// Positive to the left.
  float lateral_mm = 0;
  double distance_mm = 0;
};

PathOffset compute_path_offset(LanePath path, const Point3& point) {
  const Projection projection = project_onto_path(path, point);
  const LaneSegment& segment = path[find_segment(path, projection.offset_mm)];
  return {&segment, segment.compute_lateral_mm(point), projection.distance_mm};
}

/// 1 if both ends of `path` are to the left of `other`, -1 if both are to the right, and otherwise 0.
int find_path_side(LanePath path, LanePath other) {
  const bool is_start_left = compute_path_offset(other, path.front().start).lateral_mm > 0;
  const bool is_end_left = compute_path_offset(other, compute_end_point(path.back())).lateral_mm > 0;
  if (is_start_left != is_end_left) return 0;
  return is_start_left ? 1 : -1;
}

/// Points at equal distances along `path`, from its start to its end.
std::vector<Point3> sample_path(LanePath path) {
  constexpr int32_t kMinSegmentCount = 6;
  constexpr int32_t kMaxSpacingMm = 4000;
  const int32_t length_mm = get_path_length_mm(path);
  const int32_t count = std::max(length_mm / kMaxSpacingMm + 1, kMinSegmentCount);
  std::vector<Point3> points;
  for (int32_t index = 0; index <= count; ++index) {
    const auto offset_mm = static_cast<int32_t>(int64_t{length_mm} * index / count);
    points.push_back(path[find_segment(path, offset_mm)].compute_point(offset_mm));
  }
  return points;
}

class TurnSeparator {
 public:
  TurnSeparator(const RoadLayout& layout, RoadSlice entries, std::span<std::vector<MovementPlan>> movements) {
    for (const uint32_t street : entries.list_indices()) {
      for (MovementPlan& movement : movements[street]) add_through_turns(layout, street, movement);
    }
    neighbors_.resize(turns_.size());
    for (uint32_t first = 0; first < turns_.size(); ++first) {
      for (uint32_t second = 0; second < first; ++second) add_parallel_pair(first, second);
    }
  }

  void separate_paths() {
    size_t min_touching_count = count_touching_pairs(turns_, pairs_);
    std::vector<std::vector<LaneSegment>> best_paths;
    for (const float distance_mm : kTurnDistancesMm) {
      if (min_touching_count == 0) break;
      std::vector<std::vector<LaneSegment>> paths = compute_separated_paths(distance_mm);
      std::vector<TurnPaths> turns = turns_;
      for (size_t turn = 0; turn < turns.size(); ++turn) turns[turn].turn = paths[turn];
      const size_t touching_count = count_touching_pairs(turns, pairs_);
      if (touching_count >= min_touching_count) continue;
      min_touching_count = touching_count;
      best_paths = std::move(paths);
    }
    for (size_t turn = 0; turn < best_paths.size(); ++turn) plans_[turn]->path = std::move(best_paths[turn]);
  }

 private:
  struct Neighbor {
    uint32_t turn = 0;
    /// The result of find_path_side for the turn that lists this neighbour.
    int side = 0;
  };

  /// A through turn starts from a correct lane, and is straight or runs beside another of its movement. The
  /// turns of a single track overlap by design.
  void add_through_turns(const RoadLayout& layout, uint32_t street, MovementPlan& movement) {
    const uint32_t to_street = movement.path.to_street;
    const auto is_single_track = [&](const ArcSpan& span) {
      return layout.get_map().graph.get_way(span.arc).is_single_track;
    };
    if (std::ranges::any_of(movement.path.spans, is_single_track) || movement.is_bypass() ||
        layout.is_on_roundabout(street) || layout.is_on_roundabout(to_street) ||
        (!movement.is_straight() &&
         (movement.is_u_turn() || std::ranges::count(movement.turns, 0U, &TurnPlan::wrong_lane_count) < 2)))
      return;
    for (size_t lane = 0; lane < movement.turns.size(); ++lane) {
      TurnPlan& plan = movement.turns[lane];
      if (plan.wrong_lane_count > 0) continue;
      plans_.push_back(&plan);
      turns_.push_back({layout.get_streets()[street].lanes.paths[lane], plan.path,
                        layout.get_streets()[to_street].lanes.paths[plan.to_lane]});
    }
  }

  /// Does nothing for turns that have a common lane, or that must cross.
  void add_parallel_pair(uint32_t first, uint32_t second) {
    if (turns_[first].from.data() == turns_[second].from.data() ||
        turns_[first].to.data() == turns_[second].to.data())
      return;
    const int first_side = find_path_side(turns_[first].turn, turns_[second].turn);
    const int second_side = find_path_side(turns_[second].turn, turns_[first].turn);
    if (first_side == 0 || second_side == 0) return;
    pairs_.push_back({first, second});
    neighbors_[first].push_back({second, first_side});
    neighbors_[second].push_back({first, second_side});
  }

  /// The displacement of `point` on `turn` by half of what it lacks of `distance_mm` to the nearest neighbour
  /// on each side.
  FloatVector compute_push_mm(uint32_t turn, const Point3& point,
                              std::span<const std::vector<LaneSegment>> paths, float distance_mm) const {
    FloatVector push_mm;
    for (const Neighbor& neighbor : neighbors_[turn]) {
      const PathOffset offset = compute_path_offset(paths[neighbor.turn], point);
      const auto side = static_cast<float>(neighbor.side);
      const float deficit_mm = distance_mm - side * offset.lateral_mm;
      if (deficit_mm <= 0 || offset.distance_mm > distance_mm ||
          std::abs(offset.segment->start.z - point.z) >= kVehicleHeightMm)
        continue;
      const float shift_mm = side * deficit_mm / 3;
      push_mm = {push_mm.x - offset.segment->direction_y * shift_mm,
                 push_mm.y + offset.segment->direction_x * shift_mm};
    }
    return push_mm;
  }

  /// By turn. A relaxation pushes the inner points of each path away from its neighbours, and smooths their
  /// displacements. A path that nothing pushes stays as it is.
  std::vector<std::vector<LaneSegment>> compute_separated_paths(float distance_mm) const {
    constexpr int kRoundCount = 12;
    std::vector<std::vector<LaneSegment>> paths;
    std::vector<std::vector<Point3>> samples;
    std::vector<std::vector<FloatVector>> shifts_mm;
    for (const TurnPlan* plan : plans_) {
      paths.push_back(plan->path);
      shifts_mm.emplace_back(samples.emplace_back(sample_path(plan->path)).size());
    }
    const auto get_point = [&](uint32_t turn, size_t index) {
      const Point3& point = samples[turn][index];
      return Point3{point.x + round_to_integer(shifts_mm[turn][index].x),
                    point.y + round_to_integer(shifts_mm[turn][index].y), point.z};
    };
    for (int round = 0; round < kRoundCount; ++round) {
      std::vector<std::vector<LaneSegment>> next_paths = paths;
      for (uint32_t turn = 0; turn < paths.size(); ++turn) {
        std::vector<FloatVector>& shifts = shifts_mm[turn];
        std::vector<FloatVector> pushed = shifts;
        bool is_pushed = false;
        for (size_t index = 1; index + 1 < shifts.size(); ++index) {
          const FloatVector push_mm = compute_push_mm(turn, get_point(turn, index), paths, distance_mm);
          is_pushed |= compute_length(push_mm) > 0;
          pushed[index] = pushed[index] + push_mm;
        }
        if (!is_pushed) continue;
        std::vector<Point3> points = samples[turn];
        for (size_t index = 1; index + 1 < shifts.size(); ++index) {
          shifts[index] = pushed[index] * 0.75F + (pushed[index - 1] + pushed[index + 1]) * 0.125F;
          points[index] = get_point(turn, index);
        }
        next_paths[turn] = make_path(points, paths[turn].front());
      }
      paths = std::move(next_paths);
    }
    return paths;
  }

  /// By turn.
  std::vector<TurnPlan*> plans_;
  std::vector<TurnPaths> turns_;
  std::vector<std::vector<Neighbor>> neighbors_;
  std::vector<std::array<uint32_t, 2>> pairs_;
};

}  // namespace

void separate_turns(const RoadLayout& layout, RoadSlice entries,
                    std::span<std::vector<MovementPlan>> movements) {
  TurnSeparator(layout, entries, movements).separate_paths();
}

}  // namespace throng
