#include "compiler/roads/road_control.h"

#include <algorithm>
#include <limits>
#include <map>
#include <tuple>
#include <utility>

#include "world/driving_parameters.h"

namespace throng {
namespace {

/// These exceed every RoadSpec::priority.
constexpr int32_t kRoundaboutRank = 1000;
constexpr int32_t kListedRank = 2000;

constexpr uint8_t kMajorPriority = 4;
constexpr uint8_t kMinorPriority = 2;

/// A street that ends at the junction and has a movement.
struct JunctionArm {
  uint32_t street = 0;
  int32_t rank = 0;
  LaneSegment last_segment;
  /// Those of its way, up to the junction's first node; the last is at the junction.
  std::vector<uint32_t> roads;
  /// Its room would limit the flow if each vehicle claimed it until the usual request.
  bool is_short = false;

  bool is_listed_in(std::span<const uint32_t> listed) const {
    return std::ranges::find_first_of(roads, listed) != roads.end();
  }
};

struct ArmTurn {
  uint32_t arm = 0;
  const MovementPlan* movement = nullptr;
  int32_t exit_rank = 0;
  bool is_regular = false;
};

/// Chooses the control of one junction. Turns are numbered from its first.
class ControlBuilder {
 public:
  ControlBuilder(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                 std::vector<const JunctionSpec*> specs, Junction& junction, RoadArrays& arrays)
      : map_(layout.get_map()),
        specs_(std::move(specs)),
        junction_(junction),
        arrays_(arrays),
        turns_(std::span(arrays.turns).subspan(junction.turns.first, junction.turns.count)) {
    for (const uint32_t street : junction.streets.list_indices()) {
      if (!movements[street].empty()) add_arm(layout.get_streets()[street], street, movements[street]);
    }
    top_rank_ = std::ranges::max(arms_, {}, &JunctionArm::rank).rank;
  }

  void add_control(CompileErrors& errors) {
    const JunctionSpec* spec = choose_spec(errors);
    const std::vector<std::vector<uint32_t>> axes = list_axes();
    if (spec != nullptr && !spec->phases.empty()) {
      add_fixed_phases(*spec, errors);
    } else if (spec != nullptr ? spec->control == JunctionSpec::Control::kSignal : needs_signal(axes)) {
      add_actuated_phases(axes);
    }
    if (phases_.empty()) add_priorities(spec);
    junction_.phase_count = phases_.size();
    for (size_t turn = 0; turn < turns_.size(); ++turn) {
      turns_[turn].first_priority = arrays_.priorities.size();
      for (const std::vector<uint8_t>& phase : phases_) arrays_.priorities.push_back(phase[turn]);
    }
  }

 private:
  int32_t compute_rank(uint32_t arc, std::span<const uint32_t> roads, uint32_t road) const {
    const auto is_listed = [&](std::vector<uint32_t> JunctionSpec::* list) {
      return std::ranges::any_of(specs_, [&](const JunctionSpec* spec) {
        return std::ranges::find_first_of(roads, spec->*list) != roads.end();
      });
    };
    if (is_listed(&JunctionSpec::minor_roads)) return -kListedRank;
    if (is_listed(&JunctionSpec::major_roads)) return kListedRank;
    return map_.graph.get_way(arc).is_roundabout ? kRoundaboutRank : map_.scenario.roads[road].priority;
  }

  std::vector<uint32_t> list_roads(const ArcSpan& span) const {
    std::vector<uint32_t> roads;
    for (const WayPart& part : map_.graph.list_parts(span.arc)) {
      if (part.begin_mm <= span.begin_mm) roads.clear();
      if (roads.empty() || part.begin_mm < span.end_mm) roads.push_back(part.road);
    }
    return roads;
  }

  void add_arm(const StreetPlan& plan, uint32_t street, std::span<const MovementPlan> movements) {
    const uint32_t arc = plan.span.arc;
    JunctionArm arm = {street, 0, plan.lanes.paths[0].back(),
                       list_roads({arc, plan.span.begin_mm, movements[0].path.spans[0].end_mm})};
    arm.rank = compute_rank(arc, arm.roads, arm.roads.back());
    // Room for two cars, and for four on a single track, where a gap in a platoon turns the direction.
    const Way& way = map_.graph.get_way(arc);
    arm.is_short = !way.is_roundabout && plan.lanes.get_length_mm() < (way.is_single_track ? 35500 : 20300);
    for (size_t lane = 0; lane < plan.lanes.paths.size(); ++lane) {
      for (const MovementPlan& movement : movements) {
        const ArcSpan& exit = movement.path.spans.back();
        const std::vector<uint32_t> exit_roads = list_roads(exit);
        arm_turns_.push_back(
            {static_cast<uint32_t>(arms_.size()), &movement,
             compute_rank(exit.arc, exit_roads, exit_roads[0]),
             !movement.is_u_turn() && !movement.is_bypass() && movement.turns[lane].wrong_lane_count == 0});
      }
    }
    arms_.push_back(std::move(arm));
  }

  /// Maps tag several nodes of one junction. A fixed-time signal precedes an actuated one, and so on.
  const JunctionSpec* choose_spec(CompileErrors& errors) const {
    if (specs_.empty()) return nullptr;
    const JunctionSpec* chosen = std::ranges::min(
        specs_, {}, [](const JunctionSpec* spec) { return std::pair(spec->phases.empty(), spec->control); });
    for (const JunctionSpec* spec : specs_) {
      if (!spec->phases.empty() &&
          std::tie(spec->phases, spec->offset_seconds) != std::tie(chosen->phases, chosen->offset_seconds))
        errors.add_error(spec->name,
                         "'{}' is in the same junction, and has other 'phases' or another 'offset'",
                         chosen->name.id);
    }
    return chosen;
  }

  /// Whether `predicate(other)` holds for a regular turn of another arm that crosses `turn` or merges with
  /// it.
  template <typename Predicate>
  bool has_rival(size_t turn, Predicate&& predicate) const {
    const auto is_rival = [&](size_t other) {
      return arm_turns_[other].is_regular && arm_turns_[other].arm != arm_turns_[turn].arm &&
             predicate(other);
    };
    for (const TurnConflict& conflict : turns_[turn].conflicts.select_from<TurnConflict>(arrays_.conflicts)) {
      if (is_rival(conflict.turn - junction_.turns.first)) return true;
    }
    return std::ranges::any_of(list_turns(), [&](size_t other) {
      return turns_[other].to_lane == turns_[turn].to_lane && is_rival(other);
    });
  }

  /// Whether `predicate(turn, other)` holds for two regular turns of different arms that cross or merge.
  template <typename Predicate>
  bool has_rival_pair(Predicate&& predicate) const {
    return std::ranges::any_of(list_turns(), [&](size_t turn) {
      return arm_turns_[turn].is_regular &&
             has_rival(turn, [&](size_t other) { return predicate(turn, other); });
    });
  }

  std::ranges::iota_view<size_t, size_t> list_turns() const { return {0, turns_.size()}; }
  int32_t get_rank(size_t turn) const { return arms_[arm_turns_[turn].arm].rank; }

  bool are_crossing(size_t turn, size_t other) const {
    return arm_turns_[turn].movement->path.to_street != arm_turns_[other].movement->path.to_street;
  }

  bool has_rank_conflict() const {
    return has_rival_pair([&](size_t turn, size_t other) { return get_rank(turn) != get_rank(other); });
  }

  /// Each has one arm, or two that face each other. The most nearly opposite arms are paired first.
  std::vector<std::vector<uint32_t>> list_axes() const {
    constexpr double kMaxOppositeCosine = -0.7;
    std::multimap<double, std::vector<uint32_t>> candidates;
    for (uint32_t first = 0; first < arms_.size(); ++first) {
      candidates.emplace(kMaxOppositeCosine, std::vector{first});
      for (uint32_t second = 0; second < first; ++second) {
        const double cosine = compute_cosine(arms_[first].last_segment, arms_[second].last_segment);
        if (cosine < kMaxOppositeCosine) candidates.emplace(cosine, std::vector{second, first});
      }
    }
    std::vector<std::vector<uint32_t>> axes;
    std::vector<uint32_t> used_arms;
    for (const auto& [cosine, axis] : candidates) {
      if (std::ranges::find_first_of(axis, used_arms) != axis.end()) continue;
      used_arms.insert(used_arms.end(), axis.begin(), axis.end());
      axes.push_back(axis);
    }
    // The signal starts with the axis of the highest rank.
    std::ranges::sort(axes, {}, [&](const std::vector<uint32_t>& axis) {
      return std::pair(-arms_[axis[0]].rank, axis[0]);
    });
    return axes;
  }

  /// Whether two streams cross that no rank orders. The turns into lesser roads are not streams.
  bool needs_signal(std::span<const std::vector<uint32_t>> axes) const {
    const auto passes_roundabout = [&](const ArmTurn& turn) {
      return !turn.movement->is_bypass() &&
             std::ranges::any_of(turn.movement->path.spans, [&](const ArcSpan& span) {
               return map_.graph.get_way(span.arc).is_roundabout;
             });
    };
    if (std::ranges::any_of(arm_turns_, passes_roundabout)) return false;
    const bool has_ranks = has_rank_conflict();
    const auto is_stream = [&](size_t turn) {
      return !has_ranks || (get_rank(turn) == top_rank_ && arm_turns_[turn].exit_rank >= top_rank_);
    };
    return has_rival_pair([&](size_t turn, size_t other) {
      const std::vector<uint32_t> arms = {std::min(arm_turns_[turn].arm, arm_turns_[other].arm),
                                          std::max(arm_turns_[turn].arm, arm_turns_[other].arm)};
      return are_crossing(turn, other) && is_stream(turn) && is_stream(other) &&
             std::ranges::find(axes, arms) == axes.end();
    });
  }

  /// The priorities while `green_arms` have green. A far-side turn yields to the other green arms.
  std::vector<uint8_t> make_phase(std::span<const uint32_t> green_arms) const {
    const auto is_green = [&](size_t turn) {
      return std::ranges::find(green_arms, arm_turns_[turn].arm) != green_arms.end();
    };
    std::vector<uint8_t> phase(turns_.size(), kRedPriority);
    for (const size_t turn : list_turns() | std::views::filter(is_green)) {
      const bool is_yielding = arm_turns_[turn].movement->is_far_side() && has_rival(turn, is_green);
      phase[turn] = is_yielding ? kYieldingPriority : kProtectedPriority;
    }
    return phase;
  }

  void add_fixed_phases(const JunctionSpec& spec, CompileErrors& errors) {
    junction_.control = JunctionControl::kFixedSignal;
    junction_.first_phase_end = arrays_.phase_end_seconds.size();
    std::vector<bool> has_green(arms_.size());
    uint32_t cycle_seconds = 0;
    for (const SignalPhaseSpec& phase : spec.phases) {
      std::vector<uint32_t> green_arms;
      for (uint32_t arm = 0; arm < arms_.size(); ++arm) {
        if (arms_[arm].is_listed_in(phase.roads)) has_green[green_arms.emplace_back(arm)] = true;
      }
      phases_.push_back(make_phase(green_arms));
      arrays_.phase_end_seconds.push_back(cycle_seconds += phase.duration_seconds);
    }
    junction_.offset_seconds = spec.offset_seconds % cycle_seconds;
    for (uint32_t arm = 0; arm < arms_.size(); ++arm) {
      if (has_green[arm]) continue;
      errors.add_error(spec.name, "road '{}' enters the junction, but no phase gives it green",
                       map_.scenario.roads[arms_[arm].roads.back()].name.id);
    }
  }

  /// Also lets the turns pass that meet no green one.
  void add_actuated_phase(std::span<const uint32_t> green_arms) {
    const std::vector<uint8_t> own = make_phase(green_arms);
    std::vector<uint8_t>& phase = phases_.emplace_back(own);
    for (const size_t turn : list_turns()) {
      if (own[turn] == kRedPriority &&
          !has_rival(turn, [&](size_t other) { return own[other] != kRedPriority; }))
        phase[turn] = kYieldingPriority;
    }
  }

  /// Each axis has a phase, followed by one for each of its arms that has a turn which yields in that phase.
  void add_actuated_phases(std::span<const std::vector<uint32_t>> axes) {
    for (const std::vector<uint32_t>& axis : axes) {
      const size_t shared_phase = phases_.size();
      add_actuated_phase(axis);
      for (const uint32_t arm : axis) {
        const auto is_yielding = [&](size_t turn) {
          return arm_turns_[turn].arm == arm && !arm_turns_[turn].movement->is_bypass() &&
                 phases_[shared_phase][turn] == kYieldingPriority;
        };
        if (std::ranges::any_of(list_turns(), is_yielding)) add_actuated_phase(std::array{arm});
      }
    }
    if (phases_.size() == 1 || phases_.size() > kMaxPhaseCount) {
      phases_.clear();
    } else {
      junction_.control = JunctionControl::kActuatedSignal;
      for (const size_t turn : list_turns()) {
        const auto is_protected = [&](const std::vector<uint8_t>& phase) {
          return phase[turn] == kProtectedPriority;
        };
        turns_[turn].is_requested_early =
            arms_[arm_turns_[turn].arm].is_short && std::ranges::any_of(phases_, is_protected) ? 1 : 0;
      }
    }
  }

  /// A far-side turn yields to the traffic of its own rank, unless it follows the major road.
  uint8_t compute_priority(size_t turn, bool has_ranks) const {
    const ArmTurn& arm_turn = arm_turns_[turn];
    if (arm_turn.movement->is_u_turn() && arrays_.streets[arms_[arm_turn.arm].street].movements.count > 1)
      return kYieldingPriority;
    const bool is_major = !has_ranks || get_rank(turn) == top_rank_;
    const bool is_yielding = arm_turn.movement->is_far_side() &&
                             !(has_ranks && is_major && arm_turn.exit_rank >= top_rank_) &&
                             has_rival(turn, [&](size_t other) { return are_crossing(turn, other); });
    return (is_major ? kMajorPriority : kMinorPriority) - (is_yielding ? 1 : 0);
  }

  bool is_merging(size_t turn) const {
    return arm_turns_[turn].is_regular && std::ranges::any_of(list_turns(), [&](size_t other) {
             return other != turn && arm_turns_[other].is_regular &&
                    turns_[other].to_lane == turns_[turn].to_lane;
           });
  }

  /// Whether the lane after the zipper's `turn` has too little room for the vehicles that hold a grant while
  /// they interleave and drive the roads within the junction.
  bool does_room_limit_grants(size_t turn) const {
    return arrays_.lanes[turns_[turn].to_lane].length_mm < kRoomHorizonMm ||
           !arm_turns_[turn].movement->path.get_inner_spans().empty();
  }

  /// Whether each regular turn into `to_lane` starts on a lane that passes a full flow although its vehicles
  /// keep their room on it, as those with a Turn::is_room_exempt grant do.
  bool has_long_approaches(uint32_t to_lane) const {
    // Room for three cars.
    constexpr int32_t kMinApproachLengthMm = 20300;
    return std::ranges::all_of(list_turns(), [&](size_t turn) {
      return turns_[turn].to_lane != to_lane || !arm_turns_[turn].is_regular ||
             arrays_.lanes[turns_[turn].from_lane].length_mm >= kMinApproachLengthMm;
    });
  }

  void add_priorities(const JunctionSpec* spec) {
    const bool is_zipper_specified = spec != nullptr && spec->control == JunctionSpec::Control::kZipper;
    const bool has_ranks = !is_zipper_specified && has_rank_conflict();
    std::vector<uint8_t>& priorities = phases_.emplace_back();
    for (const size_t turn : list_turns()) priorities.push_back(compute_priority(turn, has_ranks));
    const bool has_crossing =
        has_rival_pair([&](size_t turn, size_t other) { return are_crossing(turn, other); });
    bool is_zipper = is_zipper_specified;
    if (spec == nullptr && !has_ranks) {
      is_zipper = !has_crossing;
      // The vehicles on a cycle precede those that join it.
      for (const size_t turn : list_turns()) {
        if (turns_[turn].feeder == kNoIndex || priorities[turn] != kMajorPriority ||
            priorities[turns_[turn].feeder - junction_.turns.first] != kMajorPriority)
          continue;
        priorities[turn] = kMinorPriority;
        is_zipper = false;
      }
    }
    for (const size_t turn : list_turns()) {
      turns_[turn].is_requested_early =
          arms_[arm_turns_[turn].arm].is_short && priorities[turn] == kMajorPriority ? 1 : 0;
      if (!is_zipper || !is_merging(turn)) continue;
      junction_.control = JunctionControl::kZipper;
      turns_[turn].is_zipper = 1;
      if (has_crossing || !does_room_limit_grants(turn) || !has_long_approaches(turns_[turn].to_lane))
        continue;
      for (Turn& other : turns_) {
        if (other.to_lane == turns_[turn].to_lane) other.is_room_exempt = 1;
      }
    }
  }

  const RoadMap& map_;
  std::vector<const JunctionSpec*> specs_;
  Junction& junction_;
  RoadArrays& arrays_;
  std::span<Turn> turns_;
  /// By turn.
  std::vector<ArmTurn> arm_turns_;
  std::vector<JunctionArm> arms_;
  int32_t top_rank_ = 0;
  /// By phase and turn: the priority.
  std::vector<std::vector<uint8_t>> phases_;
};

/// By junction: the number of ends of streets at it, counting the two directions of a road once.
std::vector<uint32_t> count_junction_sides(const JunctionZones& zones) {
  std::vector<uint32_t> counts(zones.junction_count);
  for (const std::vector<JunctionZone>& way_zones : zones.way_zones) {
    for (size_t index = 1; index < way_zones.size(); ++index) {
      ++counts[way_zones[index - 1].junction];
      ++counts[way_zones[index].junction];
    }
  }
  return counts;
}

}  // namespace

JunctionSpecLocations locate_junction_specs(const RoadLayout& layout) {
  // Maps tag a signal at its stop lines, whereas the phases of a fixed-time one name the roads of one
  // junction.
  constexpr int32_t kMaxDistanceMm = 30000;
  constexpr int32_t kMaxFixedDistanceMm = 10000;
  const RoadMap& map = layout.get_map();
  JunctionSpecLocations locations;
  if (map.scenario.junctions.empty()) return locations;
  const SegmentIndex index(map.graph.list_centers());
  const std::vector<uint32_t> side_counts = count_junction_sides(layout.get_zones());
  for (const JunctionSpec& spec : map.scenario.junctions) {
    const int32_t max_distance_mm = spec.phases.empty() ? kMaxDistanceMm : kMaxFixedDistanceMm;
    // A junction with a fork precedes one at which only the lanes change.
    std::tuple<bool, double, uint32_t> nearest_junction = {true, max_distance_mm, kNoIndex};
    std::tuple<double, uint32_t, int32_t> nearest_point = {max_distance_mm, kNoIndex, 0};
    index.visit_items(
        Box2{spec.at, spec.at}.get_grown(max_distance_mm), 0, [&](const SegmentIndex::Item& item) {
          if (std::abs(item.segment->start.z - map.scenario.levels[spec.level].elevation_mm) >=
              kVehicleHeightMm)
            return;
          const Projection projection = project_onto_path({item.segment, 1}, {spec.at.x, spec.at.y});
          nearest_point = std::min(nearest_point, {projection.distance_mm, item.path, projection.offset_mm});
          for (const JunctionZone& zone : layout.get_zones().way_zones[item.path]) {
            const double distance_mm =
                projection.distance_mm +
                std::abs(projection.offset_mm - std::clamp(projection.offset_mm, zone.begin_mm, zone.end_mm));
            if (distance_mm < max_distance_mm && side_counts[zone.junction] > 1)
              nearest_junction =
                  std::min(nearest_junction, {side_counts[zone.junction] == 2, distance_mm, zone.junction});
          }
        });
    const auto [distance_mm, way, offset_mm] = nearest_point;
    if (locations.junctions.emplace_back(std::get<2>(nearest_junction)) == kNoIndex && !spec.phases.empty() &&
        way != kNoIndex)
      locations.missing_junctions.push_back({way, offset_mm, offset_mm, way, offset_mm});
  }
  return locations;
}

void add_junction_controls(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                           std::span<const uint32_t> spec_junctions, CompileErrors& errors,
                           RoadArrays& arrays) {
  std::vector<std::vector<const JunctionSpec*>> specs(layout.get_zones().junction_count);
  for (size_t spec = 0; spec < spec_junctions.size(); ++spec) {
    if (spec_junctions[spec] != kNoIndex)
      specs[spec_junctions[spec]].push_back(&layout.get_map().scenario.junctions[spec]);
  }
  for (Junction& junction : arrays.junctions) {
    ControlBuilder(layout, movements,
                   std::move(specs[layout.get_streets()[junction.streets.first].end_junction]), junction,
                   arrays)
        .add_control(errors);
  }
}

}  // namespace throng
