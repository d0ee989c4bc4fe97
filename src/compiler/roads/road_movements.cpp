#include "compiler/roads/road_movements.h"

#include <algorithm>
#include <utility>

#include "compiler/roads/road_bypasses.h"
#include "compiler/roads/road_turn_separation.h"

namespace throng {
namespace {

/// Consecutive lanes of a street, counted from the kerb.
struct LaneRange {
  int32_t first = 0;
  int32_t count = 0;
};

/// Plans the movements of one junction.
class MovementPlanner {
 public:
  MovementPlanner(const RoadLayout& layout, uint32_t junction, std::span<std::vector<MovementPlan>> movements)
      : layout_(layout),
        map_(layout.get_map()),
        streets_(layout.get_streets()),
        entries_(layout.get_entries(junction)),
        movements_(movements) {}

  void plan_junction() {
    for (const uint32_t street : entries_.list_indices()) add_movements(street);
    for (const uint32_t street : entries_.list_indices()) {
      for (MovementPlan& movement : movements_[street]) add_turns(street, movement);
    }
    for (const uint32_t street : entries_.list_indices()) {
      append_bypasses(layout_, movements_[street]);
      for (MovementPlan& movement : movements_[street]) {
        for (uint32_t lane = 0; lane < movement.turns.size(); ++lane)
          movement.turns[lane].path = make_turn_path(street, lane, movement);
      }
    }
    separate_turns(layout_, entries_, movements_);
  }

 private:
  int32_t count_lanes(uint32_t street) const {
    return static_cast<int32_t>(streets_[street].lanes.paths.size());
  }
  /// The least number of lanes on the path of `movement`, after the street that it leaves.
  int32_t count_path_lanes(const MovementPlan& movement) const {
    int32_t lane_count = count_lanes(movement.path.to_street);
    for (const ArcSpan& span : movement.path.get_inner_spans())
      lane_count = std::min(lane_count, static_cast<int32_t>(map_.graph.get_lane_count(span.arc)));
    return lane_count;
  }
  const LaneSegment& get_last_segment(uint32_t street) const {
    return streets_[street].lanes.paths[0].back();
  }
  const LaneSegment& get_first_segment(uint32_t street) const {
    return streets_[street].lanes.paths[0].front();
  }

  /// 1 if the centre of the road is on the left, and -1 otherwise.
  int32_t get_center_sign() const { return map_.scenario.driving_side == DrivingSide::kRight ? 1 : -1; }

  void add_movements(uint32_t street) {
    const ArcSpan& span = streets_[street].span;
    std::vector<MovementPlan>& movements = movements_[street];
    for (JunctionPath& path : layout_.list_paths(span.arc, span.end_mm)) {
      if (path.to_street == kNoIndex) continue;
      if (movements.size() == kMaxMovementCount) {
        const Point3 point = compute_end_point(get_last_segment(street));
        throw InputError("more than {} roads leave the junction at {}", kMaxMovementCount,
                         describe_point(map_.scenario, {point.x, point.y}));
      }
      Angle angle =
          get_center_sign() * compute_turn_angle(get_last_segment(street), get_first_segment(path.to_street));
      if (path.spans.size() == 1) angle = 0;
      if (path.spans.back().arc == (span.arc ^ 1)) angle = 2 * kQuarterTurn;
      movements.push_back({std::move(path), angle});
    }
  }

  /// Orders the movements of `street` from the kerb to the centre, also where their streets are parallel.
  Angle compute_order_key(uint32_t street, const MovementPlan& movement) const {
    const LaneSegment& from = get_last_segment(street);
    const Point3& to = get_first_segment(movement.path.to_street).start;
    return movement.angle +
           get_center_sign() * compute_angle({from.compute_along_mm(to) - static_cast<float>(from.length_mm),
                                              from.compute_lateral_mm(to)});
  }

  /// The only one of `regular`, the movements of a street other than U-turns, that stays on a road of the
  /// street's priority while all others lead to a lower one; or null.
  const MovementPlan* find_major_movement(std::span<const MovementPlan* const> regular) const {
    const auto get_priority = [&](const WayPart& part) { return map_.scenario.roads[part.road].priority; };
    const int32_t own_priority = get_priority(map_.graph.list_parts(regular[0]->path.spans[0].arc).back());
    const MovementPlan* major = nullptr;
    for (const MovementPlan* movement : regular) {
      const int32_t priority = get_priority(map_.graph.list_parts(movement->path.spans.back().arc).front());
      if (priority < own_priority) continue;
      if (priority > own_priority || major != nullptr) return nullptr;
      major = movement;
    }
    return major;
  }

  /// The lanes of `street` that are meant for `movement`. The major or else the straightest movement has as
  /// many as it can use. The others on each side of it share the spare ones, or its outer lane.
  LaneRange choose_source_lanes(uint32_t street, const MovementPlan& movement) const {
    const int32_t lane_count = count_lanes(street);
    std::vector<const MovementPlan*> regular;
    for (const MovementPlan& other : movements_[street]) {
      if (!other.is_u_turn()) regular.push_back(&other);
    }
    if (regular.empty() || (regular.size() == 1 && !movement.is_u_turn())) return {0, lane_count};
    if (movement.is_u_turn()) return {lane_count - 1, 1};
    // Vehicles keep their lane through a roundabout, whichever of its movements is the straightest.
    if (layout_.is_on_roundabout(movement.path.to_street)) return {0, lane_count};
    if (layout_.is_on_roundabout(street)) return {0, std::min(lane_count, count_path_lanes(movement))};
    const MovementPlan* major = find_major_movement(regular);
    const MovementPlan& main =
        major != nullptr ? *major
                         : *std::ranges::min(regular, {}, [](auto* other) { return std::abs(other->angle); });
    const bool has_main = major != nullptr || main.is_straight();
    const auto is_kerb_side = [&](const MovementPlan& other) {
      return has_main ? compute_order_key(street, other) < compute_order_key(street, main) : other.angle < 0;
    };
    int32_t kerb_weight = 0;
    int32_t center_weight = 0;
    for (const MovementPlan* other : regular) {
      if (other == &main && has_main) continue;
      const bool is_minor = has_main && !other->is_straight();
      (is_kerb_side(*other) ? kerb_weight : center_weight) += is_minor ? 1 : count_path_lanes(*other);
    }
    const int32_t main_count = has_main ? std::min(lane_count, count_path_lanes(main)) : 0;
    const int32_t kerb_count = (lane_count - main_count) * kerb_weight / (kerb_weight + center_weight);
    if (has_main && movement.path.to_street == main.path.to_street) return {kerb_count, main_count};
    if (is_kerb_side(movement)) return {0, std::max(kerb_count, 1)};
    const int32_t center_count = std::max(lane_count - main_count - kerb_count, 1);
    return {lane_count - center_count, center_count};
  }

  /// The number of halves of the spare lanes of its street that `movement` leaves at the kerb. It keeps away
  /// from the side on which another joins, and a straight one counts more than one that turns.
  int32_t count_kerb_side_halves(uint32_t street, const MovementPlan& movement) const {
    if (!movement.is_straight()) return movement.is_far_side() ? 2 : 0;
    const LaneSegment& target = get_first_segment(movement.path.to_street);
    const auto measure_center_offset_mm = [&](uint32_t source) {
      const LaneSegment& last = get_last_segment(source);
      return static_cast<float>(get_center_sign()) *
             target.compute_lateral_mm(last.compute_point(last.get_end_offset_mm() - kVehicleSpacingMm));
    };
    int32_t kerb_weight = 0;
    int32_t center_weight = 0;
    for (const uint32_t other_street : entries_.list_indices()) {
      for (const MovementPlan& other : movements_[other_street]) {
        if (other_street == street || other.path.to_street != movement.path.to_street || other.is_u_turn())
          continue;
        int32_t& weight = measure_center_offset_mm(other_street) < measure_center_offset_mm(street)
                              ? kerb_weight
                              : center_weight;
        weight = std::max(weight, other.is_straight() ? 2 : 1);
      }
    }
    if (kerb_weight != center_weight) return kerb_weight > center_weight ? 2 : 0;
    if (kerb_weight != 0) return 1;
    if (count_path_lanes(movement) == count_lanes(movement.path.to_street)) return 0;
    // After a narrower road, it keeps to the lanes that are in line with that road.
    return map_.graph.get_way(movement.path.spans.back().arc).is_oneway() ? 1 : 2;
  }

  void add_turns(uint32_t street, MovementPlan& movement) const {
    const LaneRange source = choose_source_lanes(street, movement);
    const int32_t target_count = count_lanes(movement.path.to_street);
    const int32_t path_count = count_path_lanes(movement);
    const int32_t first_target =
        (target_count - std::min(source.count, path_count)) * count_kerb_side_halves(street, movement) / 2;
    // The turns merge into as many lanes as the narrowest road of the path has.
    const int32_t min_target = std::min(first_target, target_count - path_count);
    for (int32_t lane = 0; lane < count_lanes(street); ++lane) {
      TurnPlan& turn = movement.turns.emplace_back();
      turn.to_lane = std::clamp(first_target + lane - source.first, min_target, min_target + path_count - 1);
      turn.wrong_lane_count =
          std::abs(lane - std::clamp(lane, source.first, source.first + source.count - 1));
    }
  }

  /// The parts of the path of `movement` on which a turn keeps to the lanes. It cuts across the rest in one
  /// curve each. A bypass passes the middle of each of its ways.
  std::vector<ArcSpan> list_followed_spans(const MovementPlan& movement) const {
    const JunctionPath& path = movement.path;
    constexpr int32_t kMaxCurveReachMm = 25000;
    constexpr int32_t kMinFollowedMm = 1000;
    if (path.spans.size() == 1) return path.spans;
    int32_t remaining_mm = 0;
    for (const ArcSpan& span : path.spans)
      remaining_mm += std::min(span.end_mm - span.begin_mm, kMaxCurveReachMm);
    std::vector<ArcSpan> followed;
    int32_t curve_mm = 0;
    for (size_t index = 0; index < path.spans.size(); ++index) {
      ArcSpan span = path.spans[index];
      const int32_t length_mm = span.end_mm - span.begin_mm;
      const int32_t reach_mm = std::min(length_mm, kMaxCurveReachMm);
      remaining_mm -= reach_mm;
      curve_mm += reach_mm;
      if (index == 0) {
        span.end_mm -= reach_mm;
      } else if (index + 1 == path.spans.size()) {
        span.begin_mm += reach_mm;
      } else {
        const bool is_long =
            !layout_.get_zones().way_zones[span.arc / 2][0].is_clustered &&
            (length_mm > kMaxCurveReachMm || std::min(curve_mm, remaining_mm + reach_mm) > kMaxCurveReachMm);
        if (!is_long && !movement.is_bypass()) continue;
        const int32_t cut_mm = std::min((length_mm - kMinFollowedMm) / 2, kMaxCurveReachMm / 2);
        if (cut_mm < 0) continue;
        span = {span.arc, cut_mm, length_mm - cut_mm};
        curve_mm = cut_mm;
      }
      if (span.end_mm - span.begin_mm >= kMinFollowedMm) followed.push_back(span);
    }
    return followed;
  }

  std::vector<LaneSegment> make_turn_path(uint32_t street, uint32_t lane,
                                          const MovementPlan& movement) const {
    const JunctionPath& junction_path = movement.path;
    const uint32_t to_lane = movement.turns[lane].to_lane;
    constexpr double kMaxJointGapMm = 100;
    std::vector<LaneSegment> path;
    const auto connect_to = [&](const LaneSegment& next) {
      const LaneSegment last = path.empty() ? streets_[street].lanes.paths[lane].back() : path.back();
      if (compute_distance_mm(compute_end_point(last), next.start) < kMaxJointGapMm) return;
      const std::vector<LaneSegment> curve = make_curve(last, next);
      append_path(curve, 0, get_path_length_mm(curve), path);
    };
    for (const ArcSpan& span : list_followed_spans(movement)) {
      if (span.begin_mm == span.end_mm) continue;
      const LaneBundle lanes = map_.lanes[span.arc].cut_bundle(span.begin_mm, span.end_mm);
      const bool is_last =
          span.arc == junction_path.spans.back().arc && span.end_mm == junction_path.spans.back().end_mm;
      const LanePath part = lanes.paths[std::min<size_t>(is_last ? to_lane : lane, lanes.paths.size() - 1)];
      connect_to(part.front());
      append_path(part, 0, lanes.get_length_mm(), path);
    }
    const LaneSegment& target = streets_[junction_path.to_street].lanes.paths[to_lane].front();
    connect_to(target);
    return path.empty() ? make_path(std::array{target.start}, target) : path;
  }

  const RoadLayout& layout_;
  const RoadMap& map_;
  std::span<const StreetPlan> streets_;
  RoadSlice entries_;
  /// By street.
  std::span<std::vector<MovementPlan>> movements_;
};

}  // namespace

std::vector<std::vector<MovementPlan>> plan_movements(const RoadLayout& layout, ThreadPool& pool) {
  std::vector<std::vector<MovementPlan>> movements(layout.get_streets().size());
  pool.run_loop(layout.get_zones().junction_count, [&](size_t junction, size_t) {
    MovementPlanner(layout, junction, movements).plan_junction();
  });
  return movements;
}

}  // namespace throng
