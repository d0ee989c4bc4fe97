#include "validation/road_validation.h"

#include <cmath>

#include "validation/requirements.h"
#include "world/driving_parameters.h"
#include "world/narrow_sections.h"
#include "world/road_footprint.h"

namespace throng {
namespace {

constexpr int32_t kMaxPathLengthMm = 1'000'000'000;

template <typename T>
bool is_slice_of(const RoadSlice& slice, std::span<const T> values) {
  return is_range(slice.first, slice.count, values.size());
}

bool is_step(int32_t step_mm) {
  return step_mm > 0 && step_mm <= kMaxVehicleStepMm;
}

/// Each step relies on the earlier ones.
class RoadValidator {
 public:
  RoadValidator(const World& world, size_t closable_count)
      : world_(world), roads_(view_road_network(world.get_file())), closable_count_(closable_count) {}

  void validate_network() const {
    THRONG_REQUIRE(are_indices(roads_.closables, closable_count_));
    for (const JunctionDetour& detour : roads_.detours) validate_detour(detour);
    THRONG_REQUIRE(are_indices(roads_.incoming_movements, roads_.movements.size()));
    for (const Movement& movement : roads_.movements) {
      THRONG_REQUIRE(movement.from_street < roads_.streets.size() &&
                     movement.to_street < roads_.streets.size());
      THRONG_REQUIRE(movement.cost_ms > 0 && is_condition(movement.closables));
    }
    for (uint32_t street = 0; street < roads_.streets.size(); ++street) validate_street(street);
    validate_route_nodes();
    validate_dissection();
    for (uint32_t lane = 0; lane < roads_.lanes.size(); ++lane) validate_lane(lane);
    for (const Street& street : roads_.streets) validate_opposite(street);
    for (uint32_t junction = 0; junction < roads_.junctions.size(); ++junction) validate_junction(junction);
    for (uint32_t turn = 0; turn < roads_.turns.size(); ++turn) validate_turn(turn);
    validate_rings();
    validate_flows();
    validate_crossings();
  }

 private:
  bool is_condition(const ClosableCondition& condition) const {
    return is_slice_of(condition.direct, roads_.closables) &&
           is_optional_index(condition.detour, roads_.detours.size());
  }

  void validate_detour(const JunctionDetour& detour) const {
    THRONG_REQUIRE(is_slice_of(detour.closables, roads_.closables) &&
                   is_slice_of(detour.arcs, roads_.junction_arcs));
    THRONG_REQUIRE(std::max(detour.from_node, detour.to_node) / 2 < detour.arcs.count);
    for (const JunctionArc& arc : detour.arcs.select_from(roads_.junction_arcs)) {
      THRONG_REQUIRE(std::max(arc.from_node, arc.to_node) / 2 < detour.arcs.count &&
                     is_slice_of(arc.closables, roads_.closables));
    }
  }

  void validate_path(const RoadSlice& segments, int32_t length_mm) const {
    THRONG_REQUIRE(is_slice_of(segments, roads_.segments) && length_mm > 0 && length_mm <= kMaxPathLengthMm);
    int64_t offset_mm = 0;
    for (const LaneSegment& segment : segments.select_from(roads_.segments)) {
      THRONG_REQUIRE(kEverywhere.contains(segment.start));
      THRONG_REQUIRE(segment.offset_mm == offset_mm && segment.length_mm > 0 &&
                     segment.length_mm < kMaxCoordinateMm / 8);
      THRONG_REQUIRE(std::abs(segment.direction_x) < 2 && std::abs(segment.direction_y) < 2);
      THRONG_REQUIRE(segment.stretch >= kMinLaneStretch && segment.stretch <= kMaxLaneStretch);
      offset_mm += segment.length_mm;
    }
    THRONG_REQUIRE(offset_mm == length_mm);
  }

  void validate_street(uint32_t index) const {
    const Street& street = roads_.streets[index];
    THRONG_REQUIRE(is_slice_of(street.lanes, roads_.lanes) && street.lanes.count > 0 &&
                   street.lanes.count <= kMaxStreetLaneCount);
    THRONG_REQUIRE(street.length_mm >= kMinStreetLengthMm && is_step(street.max_step_mm) &&
                   street.cost_ms > 0);
    THRONG_REQUIRE(is_optional_index(street.start_junction, roads_.junctions.size()));
    THRONG_REQUIRE(is_optional_index(street.end_junction, roads_.junctions.size()));
    THRONG_REQUIRE(street.end_junction == kNoIndex
                       ? street.movements.count == 0
                       : roads_.junctions[street.end_junction].streets.contains(index));
    THRONG_REQUIRE(is_optional_index(street.ring, roads_.rings.size()));
    for (const Lane& lane : street.lanes.select_from(roads_.lanes)) THRONG_REQUIRE(lane.street == index);
    THRONG_REQUIRE(is_slice_of(street.speed_limits, roads_.speed_limits) && street.speed_limits.count > 0);
    THRONG_REQUIRE(roads_.get_speed_limits(street)[0].offset_mm == 0);
    THRONG_REQUIRE(std::ranges::is_sorted(roads_.get_speed_limits(street), {}, &SpeedLimit::offset_mm));
    for (const SpeedLimit& limit : roads_.get_speed_limits(street))
      THRONG_REQUIRE(limit.offset_mm <= street.length_mm && limit.step_mm > 0 &&
                     limit.step_mm <= street.max_step_mm);
    THRONG_REQUIRE(is_slice_of(street.stop_lines, roads_.stop_lines));
    for (const StopLine& line : roads_.get_stop_lines(street))
      THRONG_REQUIRE(line.offset_mm > 0 && line.offset_mm <= street.length_mm &&
                     line.closable < closable_count_);
    THRONG_REQUIRE(is_slice_of(street.movements, roads_.movements) &&
                   street.movements.count <= kMaxMovementCount);
    for (const Movement& movement : street.movements.select_from(roads_.movements)) {
      THRONG_REQUIRE(movement.from_street == index &&
                     roads_.streets[movement.to_street].start_junction == street.end_junction);
    }
    THRONG_REQUIRE(is_slice_of(street.incoming, roads_.incoming_movements));
    for (const uint32_t incoming : roads_.get_incoming_movements(street)) {
      const Movement& movement = roads_.movements[incoming];
      THRONG_REQUIRE(movement.to_street == index &&
                     roads_.streets[movement.from_street].movements.contains(incoming));
    }
  }

  void validate_route_nodes() const {
    const auto is_node_of = [&](uint32_t node, uint32_t street) {
      return node == street || roads_.streets[street].restricted_nodes.contains(node);
    };
    for (uint32_t index = 0; index < roads_.streets.size(); ++index) {
      const RoadSlice& nodes = roads_.streets[index].restricted_nodes;
      THRONG_REQUIRE(nodes.count <= kMaxRestrictedNodeCount &&
                     is_range(nodes.first, nodes.count, roads_.get_node_count()));
      for (const uint32_t node : nodes.list_indices())
        THRONG_REQUIRE(node >= roads_.streets.size() && roads_.get_node_street(node) == index);
    }
    for (uint32_t index = 0; index < roads_.movements.size(); ++index) {
      const Movement& movement = roads_.movements[index];
      THRONG_REQUIRE(is_node_of(movement.to_node, movement.to_street) &&
                     is_optional_index(movement.shorter_movement, index));
      THRONG_REQUIRE(!movement.is_bypass() ||
                     roads_.streets[movement.from_street].movements.contains(movement.shorter_movement));
    }
    for (uint32_t node = roads_.streets.size(); node < roads_.get_node_count(); ++node) {
      const RestrictedNode& restricted = roads_.restricted_nodes[node - roads_.streets.size()];
      THRONG_REQUIRE(restricted.street < roads_.streets.size() && is_node_of(node, restricted.street));
      const RoadSlice& movements = roads_.streets[restricted.street].movements;
      THRONG_REQUIRE(
          is_slice_of({restricted.first_successor, movements.count}, roads_.restricted_successors));
      for (const uint32_t movement : movements.list_indices()) {
        const uint32_t successor = roads_.get_successor(node, movement);
        THRONG_REQUIRE(successor == kNoIndex || is_node_of(successor, roads_.movements[movement].to_street));
      }
    }
  }

  /// CostHierarchy checks that its fronts separate the graph.
  void validate_dissection() const {
    const std::span<const uint32_t> parents = roads_.front_parents;
    THRONG_REQUIRE(roads_.node_fronts.size() == (parents.empty() ? 0 : roads_.get_node_count()) &&
                   are_indices(roads_.node_fronts, parents.size()));
    for (uint32_t front = 0; front < parents.size(); ++front)
      THRONG_REQUIRE(parents[front] > front && is_optional_index(parents[front], parents.size()));
  }

  void validate_lane(uint32_t index) const {
    const Lane& lane = roads_.lanes[index];
    THRONG_REQUIRE(lane.street < roads_.streets.size());
    const Street& street = roads_.streets[lane.street];
    THRONG_REQUIRE(street.lanes.contains(index) && lane.length_mm == street.length_mm);
    validate_path(lane.segments, lane.length_mm);
    THRONG_REQUIRE(is_slice_of(lane.turns, roads_.turns) && lane.turns.count == street.movements.count);
    for (uint32_t choice = 0; choice < lane.turns.count; ++choice) {
      const Turn& turn = roads_.turns[lane.turns.first + choice];
      THRONG_REQUIRE(turn.from_lane == index && turn.movement == street.movements.first + choice);
    }
  }

  void validate_opposite(const Street& street) const {
    if (street.opposite == kNoIndex) return;
    THRONG_REQUIRE(street.opposite < roads_.streets.size());
    THRONG_REQUIRE(roads_.lanes[roads_.streets[street.opposite].lanes.first].segments.count ==
                   roads_.lanes[street.lanes.first].segments.count);
  }

  void validate_junction(uint32_t index) const {
    const Junction& junction = roads_.junctions[index];
    THRONG_REQUIRE(world_.get_header().bounds.contains(junction.position) &&
                   junction.control <= JunctionControl::kFixedSignal);
    THRONG_REQUIRE(is_slice_of(junction.streets, roads_.streets) &&
                   is_slice_of(junction.lanes, roads_.lanes) && is_slice_of(junction.turns, roads_.turns) &&
                   junction.turns.count > 0);
    for (const Street& street : junction.streets.select_from(roads_.streets)) {
      THRONG_REQUIRE(street.end_junction == index && junction.lanes.contains(street.lanes.first) &&
                     junction.lanes.contains(street.lanes.first + street.lanes.count - 1));
    }
    for (const Lane& lane : junction.lanes.select_from(roads_.lanes))
      THRONG_REQUIRE(junction.streets.contains(lane.street));
    for (const Turn& turn : junction.turns.select_from(roads_.turns))
      THRONG_REQUIRE(junction.lanes.contains(turn.from_lane));
    THRONG_REQUIRE(junction.phase_count > 0 && junction.phase_count <= kMaxPhaseCount);
    THRONG_REQUIRE(is_optional_index(junction.ring, roads_.rings.size()));
    if (junction.control != JunctionControl::kFixedSignal) return;
    const RoadSlice phases = {junction.first_phase_end, junction.phase_count};
    THRONG_REQUIRE(is_slice_of(phases, roads_.phase_end_seconds));
    const std::span<const uint32_t> ends = phases.select_from(roads_.phase_end_seconds);
    THRONG_REQUIRE(std::ranges::is_sorted(ends) && junction.offset_seconds < ends.back() &&
                   ends.back() <= UINT16_MAX);
  }

  void validate_turn(uint32_t index) const {
    const Turn& turn = roads_.turns[index];
    THRONG_REQUIRE(turn.from_lane < roads_.lanes.size() &&
                   roads_.lanes[turn.from_lane].turns.contains(index));
    THRONG_REQUIRE(roads_.streets[roads_.movements[turn.movement].to_street].lanes.contains(turn.to_lane));
    validate_path(turn.segments, turn.length_mm);
    THRONG_REQUIRE(is_step(turn.max_step_mm) && turn.wrong_lane_count < kMaxStreetLaneCount);
    const Junction& junction = roads_.junctions[roads_.get_street(turn.from_lane).end_junction];
    THRONG_REQUIRE(junction.turns.contains(index) &&
                   (turn.feeder == kNoIndex || junction.turns.contains(turn.feeder)));
    const RoadSlice priorities = {turn.first_priority, junction.phase_count};
    THRONG_REQUIRE(is_slice_of(priorities, roads_.priorities));
    THRONG_REQUIRE(std::ranges::max(priorities.select_from(roads_.priorities)) <= kMaxTurnPriority);
    THRONG_REQUIRE(is_slice_of(turn.conflicts, roads_.conflicts));
    for (const TurnConflict& conflict : roads_.get_conflicts(turn)) {
      THRONG_REQUIRE(junction.turns.contains(conflict.turn) && conflict.clear_offset_mm >= 0 &&
                     conflict.clear_offset_mm <= roads_.turns[conflict.turn].length_mm);
    }
  }

  void validate_rings() const {
    THRONG_REQUIRE(are_indices(roads_.ring_streets, roads_.streets.size()));
    for (uint32_t ring = 0; ring < roads_.rings.size(); ++ring) {
      THRONG_REQUIRE(is_slice_of(roads_.rings[ring].streets, roads_.ring_streets) &&
                     roads_.rings[ring].streets.count > 0);
      for (const uint32_t index : roads_.rings[ring].streets.select_from(roads_.ring_streets)) {
        const Street& street = roads_.streets[index];
        THRONG_REQUIRE(street.ring == ring && street.end_junction != kNoIndex &&
                       roads_.junctions[street.end_junction].ring == ring);
      }
    }
  }

  void validate_flows() const {
    const size_t exit_count = world_.get_closables().exit_count;
    for (const Arrival& arrival : roads_.arrivals) {
      THRONG_REQUIRE(arrival.street < roads_.streets.size() && is_condition(arrival.closables));
      THRONG_REQUIRE(arrival.offset_mm > 0 && arrival.offset_mm <= roads_.streets[arrival.street].length_mm);
      THRONG_REQUIRE(is_optional_index(arrival.exit, exit_count));
    }
    for (uint32_t index = 0; index < roads_.destinations.size(); ++index) {
      const Destination& destination = roads_.destinations[index];
      THRONG_REQUIRE(is_slice_of(destination.arrivals, roads_.arrivals));
      THRONG_REQUIRE(std::ranges::is_sorted(roads_.get_arrivals(index), {}, &Arrival::street));
      THRONG_REQUIRE(is_optional_index(destination.exit, exit_count) &&
                     is_optional_index(destination.fallback, index));
    }
    const Population& population = world_.get_population();
    THRONG_REQUIRE(population.first_vehicle_cohort + roads_.flows.size() == population.cohorts.size());
    for (const VehicleFlow& flow : roads_.flows) {
      THRONG_REQUIRE(world_.get_header().bounds.contains(flow.position));
      THRONG_REQUIRE(flow.destination < roads_.destinations.size() &&
                     roads_.destinations[flow.destination].arrivals.count > 0);
      THRONG_REQUIRE(flow.vehicle_length_mm >= 2 * kVehicleHalfLengthMm &&
                     flow.vehicle_length_mm <= kMaxVehicleLengthMm);
      THRONG_REQUIRE(is_slice_of(flow.origins, roads_.origins) && flow.origins.count > 0 &&
                     flow.origins.count <= kMaxOriginCount);
    }
    for (const VehicleOrigin& origin : roads_.origins) {
      THRONG_REQUIRE(origin.street < roads_.streets.size() && is_condition(origin.closables));
      THRONG_REQUIRE(origin.offset_mm >= 0 &&
                     origin.offset_mm <= roads_.streets[origin.street].length_mm - 2 * kVehicleHalfLengthMm);
    }
  }

  void validate_crossings() const {
    const NarrowSections narrow(world_.get_file());
    for (const NarrowSection& section : narrow.sections)
      THRONG_REQUIRE(is_range(section.first_axis, section.axis_count, narrow.axes.size()));
    for (const NarrowSpan& span : narrow.spans)
      THRONG_REQUIRE(span.segment < roads_.segments.size() && span.section < narrow.sections.size());
    THRONG_REQUIRE(RoadFootprint(world_.get_file()).has_valid_indices());
  }

  const World& world_;
  const RoadNetwork roads_;
  size_t closable_count_;
};

}  // namespace

void validate_roads(const World& world, size_t closable_count) {
  RoadValidator(world, closable_count).validate_network();
}

}  // namespace throng
