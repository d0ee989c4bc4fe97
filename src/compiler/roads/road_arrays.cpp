#include "compiler/roads/road_arrays.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "compiler/roads/road_bottlenecks.h"
#include "compiler/roads/road_sweeps.h"

namespace throng {
namespace {

constexpr uint32_t kUTurnCostMs = 15000;
/// The speed limit of a turn that is not straight.
constexpr int32_t kBendStepMm = 800;

uint32_t compute_duration_ms(int32_t length_mm, int32_t step_mm) {
  return static_cast<uint32_t>(
      std::min<int64_t>(int64_t{length_mm} * (1000 / kTicksPerSecond) / step_mm, INT32_MAX / 4));
}

class ArrayBuilder {
 public:
  ArrayBuilder(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
               ConditionBuilder& conditions, RoadArrays& arrays)
      : layout_(layout),
        map_(layout.get_map()),
        plans_(layout.get_streets()),
        movements_(movements),
        conditions_(conditions),
        arrays_(arrays) {}

  void add_arrays(ThreadPool& pool) {
    for (uint32_t street = 0; street < plans_.size(); ++street) add_street(street);
    for (uint32_t street = 0; street < plans_.size(); ++street) add_movements(street);
    add_incoming_movements();
    add_junctions();
    add_conflicts(pool);
    const RoadNetwork network = arrays_.get_view();
    for (Street& street : arrays_.streets)
      street.cost_ms = std::max(network.compute_travel_ms(street, street.length_mm), 1U);
  }

 private:
  /// The speed limits on `span`, at offsets along its arc. The first starts at or before the span.
  std::vector<SpeedLimit> list_speed_limits(const ArcSpan& span) const {
    std::vector<SpeedLimit> limits;
    for (const WayPart& part : map_.graph.list_parts(span.arc)) {
      if (part.begin_mm <= span.begin_mm) limits.clear();
      if (!limits.empty() && part.begin_mm >= span.end_mm) break;
      const int32_t step_mm = convert_speed_limit(map_.scenario.roads[part.road]);
      if (limits.empty() || limits.back().step_mm != step_mm) limits.push_back({part.begin_mm, step_mm});
    }
    return limits;
  }

  void add_street(uint32_t index) {
    const StreetPlan& plan = plans_[index];
    Street& street = arrays_.streets.emplace_back();
    street.length_mm = plan.lanes.get_length_mm();
    street.lanes = {static_cast<uint32_t>(arrays_.lanes.size()),
                    static_cast<uint32_t>(plan.lanes.paths.size())};
    for (const std::vector<LaneSegment>& path : plan.lanes.paths)
      arrays_.lanes.push_back({append_slice(arrays_.segments, path), index, street.length_mm});
    street.opposite = layout_.find_next_street(
        plan.span.arc ^ 1, map_.graph.get_way(plan.span.arc).get_length_mm() - plan.span.end_mm);
    std::vector<SpeedLimit> limits = list_speed_limits(plan.span);
    for (SpeedLimit& limit : limits) limit.offset_mm = plan.lanes.convert_to_lane_offset_mm(limit.offset_mm);
    street.speed_limits = append_slice(arrays_.speed_limits, limits);
    street.max_step_mm = std::ranges::max(limits, {}, &SpeedLimit::step_mm).step_mm;
    std::vector<StopLine> stop_lines;
    for (const ArcBarrier& barrier : map_.closables.get_barriers(plan.span.arc)) {
      if (barrier.offset_mm <= plan.span.begin_mm || barrier.stop_offset_mm > plan.span.end_mm) continue;
      stop_lines.push_back(
          {std::max(plan.lanes.convert_to_lane_offset_mm(barrier.stop_offset_mm), 1), barrier.closable});
    }
    street.stop_lines = append_slice(arrays_.stop_lines, stop_lines);
  }

  int32_t compute_turn_step_mm(const MovementPlan& plan) const {
    int32_t step_mm = plan.is_straight() ? kMaxVehicleStepMm : kBendStepMm;
    for (const ArcSpan& span : plan.path.spans) {
      for (const SpeedLimit& limit : list_speed_limits(span)) step_mm = std::min(step_mm, limit.step_mm);
    }
    return step_mm;
  }

  ClosableCondition add_movement_closables(const MovementPlan& plan) {
    const JunctionPath& path = plan.path;
    PassedRoads passed = {path.spans};
    // A car that waited at one of these stop lines would still be in the junction.
    for (const StopLine& line :
         arrays_.streets[path.to_street].stop_lines.select_from<StopLine>(arrays_.stop_lines)) {
      if (line.offset_mm < kMinStreetLengthMm) passed.closables.push_back(line.closable);
    }
    return plan.has_omitted_paths ? conditions_.add_condition(passed)
                                  : conditions_.add_direct_condition(passed);
  }

  void add_movements(uint32_t index) {
    Street& street = arrays_.streets[index];
    const std::vector<MovementPlan>& plans = movements_[index];
    street.movements = {static_cast<uint32_t>(arrays_.movements.size()), static_cast<uint32_t>(plans.size())};
    std::vector<int32_t> steps_mm;
    for (const MovementPlan& plan : plans) {
      const int32_t step_mm = steps_mm.emplace_back(compute_turn_step_mm(plan));
      const int32_t length_mm =
          get_path_length_mm(std::ranges::min_element(plan.turns, {}, &TurnPlan::wrong_lane_count)->path);
      arrays_.movements.push_back(
          {index, plan.path.to_street,
           std::max(compute_duration_ms(length_mm, step_mm), 1U) + (plan.is_u_turn() ? kUTurnCostMs : 0),
           add_movement_closables(plan), plan.path.to_street,
           plan.is_bypass() ? street.movements.first + plan.shorter_index : kNoIndex});
    }
    for (const uint32_t lane : street.lanes.list_indices()) {
      arrays_.lanes[lane].turns = {static_cast<uint32_t>(arrays_.turns.size()), street.movements.count};
      for (uint32_t choice = 0; choice < plans.size(); ++choice) {
        const TurnPlan& plan = plans[choice].turns[lane - street.lanes.first];
        arrays_.turns.push_back(
            {.segments = append_slice(arrays_.segments, plan.path),
             .length_mm = get_path_length_mm(plan.path),
             .max_step_mm = steps_mm[choice],
             .from_lane = lane,
             .to_lane = arrays_.streets[plans[choice].path.to_street].lanes.first + plan.to_lane,
             .movement = street.movements.first + choice,
             .wrong_lane_count = plan.wrong_lane_count,
             .enters_roundabout =
                 !layout_.is_on_roundabout(index) && layout_.is_on_roundabout(plans[choice].path.to_street)});
      }
    }
  }

  void add_incoming_movements() {
    std::vector<std::vector<uint32_t>> incoming(arrays_.streets.size());
    for (uint32_t movement = 0; movement < arrays_.movements.size(); ++movement)
      incoming[arrays_.movements[movement].to_street].push_back(movement);
    for (size_t street = 0; street < incoming.size(); ++street)
      arrays_.streets[street].incoming = append_slice(arrays_.incoming_movements, incoming[street]);
  }

  /// The vertex of a turn that is nearest to the middle of them all.
  Point3 choose_position(const RoadSlice& turns) const {
    const RoadNetwork network = arrays_.get_view();
    std::vector<Point3> points;
    Box2 box;
    for (const Turn& turn : turns.select_from(network.turns)) {
      for (const LaneSegment& segment : network.get_path(turn)) {
        const Point3& point =
            points.emplace_back(segment.compute_point(segment.offset_mm + segment.length_mm / 2));
        box.add_point({point.x, point.y});
      }
    }
    const Point3 middle = {std::midpoint(box.min.x, box.max.x), std::midpoint(box.min.y, box.max.y)};
    return std::ranges::min(points, {},
                            [&](const Point3& point) { return compute_distance_mm(point, middle); });
  }

  void add_junctions() {
    const auto join_slices = [](const RoadSlice& first, const RoadSlice& last) {
      return RoadSlice{first.first, last.first + last.count - first.first};
    };
    std::vector<uint32_t> indices(layout_.get_zones().junction_count, kNoIndex);
    for (uint32_t junction = 0; junction < indices.size(); ++junction) {
      const RoadSlice streets = layout_.get_entries(junction);
      if (streets.count == 0) continue;
      const RoadSlice lanes = join_slices(arrays_.streets[streets.first].lanes,
                                          arrays_.streets[streets.first + streets.count - 1].lanes);
      const RoadSlice turns =
          join_slices(arrays_.lanes[lanes.first].turns, arrays_.lanes[lanes.first + lanes.count - 1].turns);
      if (turns.count == 0) continue;
      indices[junction] = arrays_.junctions.size();
      arrays_.junctions.push_back(
          {.position = choose_position(turns), .streets = streets, .lanes = lanes, .turns = turns});
    }
    for (size_t street = 0; street < plans_.size(); ++street) {
      arrays_.streets[street].start_junction = indices[plans_[street].start_junction];
      arrays_.streets[street].end_junction = indices[plans_[street].end_junction];
    }
  }

  void add_conflicts(ThreadPool& pool) {
    const RoadNetwork network = arrays_.get_view();
    std::vector<std::vector<std::vector<TurnConflict>>> conflicts(network.junctions.size());
    pool.run_loop(conflicts.size(), [&](size_t junction, size_t) {
      conflicts[junction] = list_turn_conflicts(network, network.junctions[junction]);
      add_bottleneck_conflicts(map_, movements_, network, network.junctions[junction], conflicts[junction]);
    });
    auto turn = arrays_.turns.begin();
    for (const std::vector<TurnConflict>& list : conflicts | std::views::join)
      (turn++)->conflicts = append_slice(arrays_.conflicts, list);
  }

  const RoadLayout& layout_;
  const RoadMap& map_;
  std::span<const StreetPlan> plans_;
  /// By street.
  std::span<const std::vector<MovementPlan>> movements_;
  ConditionBuilder& conditions_;
  RoadArrays& arrays_;
};

}  // namespace

void add_street_network(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                        ConditionBuilder& conditions, ThreadPool& pool, RoadArrays& arrays) {
  ArrayBuilder(layout, movements, conditions, arrays).add_arrays(pool);
}

}  // namespace throng
