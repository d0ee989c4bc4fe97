#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <span>

#include "base/types.h"
#include "world/closures.h"
#include "world/road_geometry.h"
#include "world/world_file.h"

// The compiled roads (docs/roads.md). A street is one direction of travel between two junctions. Everything
// on it that is no conflict between vehicles is an offset: speed limits, stop lines, origins and arrivals. A
// movement leads from a street to a street, and has one turn for each lane of the first. Speeds are steps:
// millimetres per tick.

namespace throng {

inline constexpr int32_t kAccelerationMm = 26;
inline constexpr int32_t kDecelerationMm = 45;
inline constexpr int32_t kReactionTicks = 10;
inline constexpr int32_t kMaxVehicleStepMm = 6500;
/// A car fits on every street with 0.5 m to spare. A longer vehicle may not.
inline constexpr int32_t kMinStreetLengthMm = 5500;
/// The index of a movement in its street, plus 1, fits 4 bits.
inline constexpr uint32_t kMaxMovementCount = 15;
/// Bounds Street::restricted_nodes. The index of one, plus 1, fits 4 bits.
inline constexpr uint32_t kMaxRestrictedNodeCount = 15;
inline constexpr uint32_t kMaxStreetLaneCount = 8;
/// Bounds VehicleFlow::origins.
inline constexpr uint32_t kMaxOriginCount = 16;

/// The distance in which a vehicle that brakes after `delay_ticks` stops from `step_mm`.
constexpr int32_t compute_stopping_distance_mm(int32_t step_mm, int32_t delay_ticks) {
  return step_mm * step_mm / (2 * kDecelerationMm) + step_mm * delay_ticks;
}

/// Consecutive elements of an array of RoadNetwork.
struct RoadSlice {
  uint32_t first = 0;
  uint32_t count = 0;

  bool contains(uint32_t index) const { return index - first < count; }
  auto list_indices() const { return std::views::iota(first, first + count); }

  template <typename T>
  std::span<const T> select_from(std::span<const T> values) const {
    return values.subspan(first, count);
  }

  auto operator<=>(const RoadSlice&) const = default;
};

/// A way between two nodes of one junction. Its nodes are numbered within the junction.
struct JunctionArc {
  uint32_t from_node = 0;
  uint32_t to_node = 0;
  RoadSlice closables;
};

/// It is open while `closables` are, and the open `arcs` lead from `from_node` to `to_node`.
struct JunctionDetour {
  RoadSlice closables;
  /// In RoadNetwork::junction_arcs. Their nodes are below twice their count.
  RoadSlice arcs;
  uint32_t from_node = 0;
  uint32_t to_node = 0;
};

/// It is open while all of `direct` are, or else while `detour` is.
struct ClosableCondition {
  /// In RoadNetwork::closables.
  RoadSlice direct;
  /// Where the roads within a junction offer other paths: an index of RoadNetwork::detours. Otherwise
  /// kNoIndex.
  uint32_t detour = kNoIndex;
};

/// Applies to a vehicle's front from `offset_mm` to the next limit of the street.
struct SpeedLimit {
  int32_t offset_mm = 0;
  int32_t step_mm = 1;
};

/// While `closable` is closed, no front passes `offset_mm` on any lane of the street; a vehicle whose front
/// is beyond it drives on. It is the start of a road, or lies before a door. It has no effect while open.
struct StopLine {
  /// Positive, and at most the length of the street. One under kMinStreetLengthMm is also in the
  /// Movement::closables of the movements into the street.
  int32_t offset_mm = 0;
  /// An index of ClosableLayout.
  uint32_t closable = 0;
};

/// All its lanes have the same offsets, so a lane change keeps the offset. Its end is the stop line of
/// `end_junction`.
struct Street {
  /// The first is at the kerb.
  RoadSlice lanes;
  int32_t length_mm = 0;
  /// The highest of `speed_limits`.
  int32_t max_step_mm = 1;
  /// The free-flow time for the whole length; at least 1.
  uint32_t cost_ms = 1;
  /// kNoIndex at the dead end of a one-way road.
  uint32_t start_junction = kNoIndex;
  uint32_t end_junction = kNoIndex;
  /// The other direction of a two-way road, or kNoIndex.
  uint32_t opposite = kNoIndex;
  /// The SmallRing that it is a part of, or kNoIndex.
  uint32_t ring = kNoIndex;
  /// Ascending; the first has offset 0.
  RoadSlice speed_limits;
  /// Ascending by offset.
  RoadSlice stop_lines;
  /// Those that leave it; at most kMaxMovementCount.
  RoadSlice movements;
  /// In RoadNetwork::incoming_movements.
  RoadSlice incoming;
  /// Its route nodes other than its own index.
  RoadSlice restricted_nodes;
};

/// The nodes of the route graph are the streets, followed by these. A vehicle is at one while it is on
/// `street` and has driven the beginning of a turn restriction that ends in a later junction.
struct RestrictedNode {
  uint32_t street = 0;
  /// In RoadNetwork::restricted_successors, followed by one for each further movement of the street.
  uint32_t first_successor = 0;
};

struct Lane {
  RoadSlice segments;
  uint32_t street = 0;
  /// Street::length_mm.
  int32_t length_mm = 0;
  /// Turn `turns.first + i` belongs to movement `Street::movements.first + i`.
  RoadSlice turns;
};

/// An edge of the route graph. A forbidden turn has none.
struct Movement {
  uint32_t from_street = 0;
  uint32_t to_street = 0;
  /// The free-flow time from the end of `from_street` to the start of `to_street`, in the correct lane, with
  /// the penalty of a U-turn; at least 1.
  uint32_t cost_ms = 1;
  /// The roads that it enters and the doors that it crosses.
  ClosableCondition closables;
  /// The route node of `to_street` that it leads to from the node `from_street`.
  uint32_t to_node = 0;
  /// For a bypass, which follows other roads of the junction than the shortest path: the next shorter
  /// movement between its streets, which has a lower index. Otherwise kNoIndex.
  uint32_t shorter_movement = kNoIndex;

  bool is_bypass() const { return shorter_movement != kNoIndex; }
};

/// `turn` no longer obstructs the turn that lists this conflict once the rear of its holder is
/// `clear_offset_mm` past the start of `turn`. The relation is symmetric. Turns from one lane, and turns into
/// one lane, are listed only if their order on that lane does not keep the bodies apart.
struct TurnConflict {
  uint32_t turn = 0;
  /// From 0 to the length of `turn`.
  int32_t clear_offset_mm = 0;
};

/// The path from the end of a lane to the start of a lane.
struct Turn {
  RoadSlice segments;
  /// Positive.
  int32_t length_mm = 0;
  int32_t max_step_mm = 1;
  uint32_t from_lane = 0;
  uint32_t to_lane = 0;
  uint32_t movement = 0;
  /// The number of lanes between `from_lane` and the nearest one that is meant for the movement.
  uint32_t wrong_lane_count = 0;
  /// The turn into `to_lane` that closes a short cycle of one-way streets, if that is another; or kNoIndex.
  uint32_t feeder = kNoIndex;
  /// Nonzero if it merges with equal priority at a zipper.
  uint8_t is_zipper = 0;
  /// Nonzero if it needs no room on `to_lane`. Only a zipper without crossing streams has such turns.
  uint8_t is_room_exempt = 0;
  /// Nonzero if it leads from another street onto one of a roundabout.
  uint8_t enters_roundabout = 0;
  /// Nonzero if a vehicle requests it as soon as it has a grant to enter `from_lane`, which is short.
  uint8_t is_requested_early = 0;
  /// In RoadNetwork::priorities, followed by one for each further phase of its junction.
  uint32_t first_priority = 0;
  /// Ascending by turn.
  RoadSlice conflicts;
};

/// Added to the cost of a turn for each of Turn::wrong_lane_count.
inline constexpr uint32_t kWrongLanePenaltyMs = 5000;

/// Values of RoadNetwork::priorities. The higher has right of way. At a signal, a turn is kRedPriority,
/// kYieldingPriority or at least kProtectedPriority.
inline constexpr uint8_t kRedPriority = 0;
inline constexpr uint8_t kYieldingPriority = 1;
inline constexpr uint8_t kProtectedPriority = 2;
inline constexpr uint8_t kMaxTurnPriority = 8;

enum class JunctionControl : uint32_t { kPriority, kZipper, kActuatedSignal, kFixedSignal };

struct Junction {
  /// The centre of its turns.
  Point3 position;
  JunctionControl control = JunctionControl::kPriority;
  /// The streets that end at it are consecutive, and so are their lanes and their turns.
  RoadSlice streets;
  RoadSlice lanes;
  RoadSlice turns;
  /// 1 without a signal; at most kMaxPhaseCount.
  uint32_t phase_count = 1;
  /// kFixedSignal: in RoadNetwork::phase_end_seconds, followed by one for each further phase.
  uint32_t first_phase_end = 0;
  /// kFixedSignal: the first phase starts at this second, which is less than the cycle time.
  uint32_t offset_seconds = 0;
  /// The SmallRing that passes through it, or kNoIndex.
  uint32_t ring = kNoIndex;
};

inline constexpr uint32_t kMaxPhaseCount = 64;

struct FixedPhase {
  uint32_t phase = 0;
  uint32_t elapsed_seconds = 0;
};

/// A roundabout with a street under 20 m. Its lanes pool their room.
struct SmallRing {
  /// In RoadNetwork::ring_streets; ascending. Their `end_junction`s are the junctions of the ring.
  RoadSlice streets;
};

/// One way to reach a destination: the front passes `offset_mm` on any lane of `street`.
struct Arrival {
  uint32_t street = 0;
  /// Positive. It is the street's length for a target in the junction after it.
  int32_t offset_mm = 0;
  /// The exit that it is in, or kNoIndex.
  uint32_t exit = kNoIndex;
  /// Its exit, and the roads and doors between `offset_mm` and the target.
  ClosableCondition closables;
};

struct Destination {
  /// Ascending by street and offset.
  RoadSlice arrivals;
  /// For a point in an exit: that exit.
  uint32_t exit = kNoIndex;
  /// For a point in an exit, and for some exits: the destination of a vehicle that has no route to this one.
  uint32_t fallback = kNoIndex;
};

/// One direction in which the vehicles of a flow can start, on any lane of `street`.
struct VehicleOrigin {
  uint32_t street = 0;
  /// The offset of the rear. The body of a car is within the street.
  int32_t offset_mm = 0;
  /// The road that it is on, and the roads and doors up to the front. Nothing is born while it is closed.
  ClosableCondition closables;
};

struct VehicleFlow {
  /// The position of its spawn point: the road point nearest to `from`.
  Point3 position;
  /// One for each direction of the road; in a junction, one for each street that can be reached. Flows with
  /// equal positions share them.
  RoadSlice origins;
  uint32_t destination = 0;
  int32_t vehicle_length_mm = 2 * kVehicleHalfLengthMm;
};

/// The result of compute_road_header (road_ranges.h).
struct RoadHeader {
  /// Bounds the distance, along every axis, from an entity to a wide entity that it reads.
  int32_t wide_range_mm = 0;
  /// Bounds a vehicle's displacement in one tick and its distance at birth from its spawn point, likewise.
  int32_t max_displacement_mm = 0;
  /// The same for all steps of a second but one, in which it can be born, change lanes, park or re-enter.
  int32_t max_driving_displacement_mm = 0;
  /// The highest speed limit.
  int32_t max_step_mm = 0;
  /// Nonzero if the kerb is on the left. compute_road_header does not set it.
  uint32_t is_left_hand = 0;
};

/// The arrays of a road network, each as an `Array<element type>`.
template <template <typename> typename Array>
struct RoadSections {
  Array<LaneSegment> segments;
  Array<Street> streets;
  Array<Lane> lanes;
  Array<Movement> movements;
  /// Indices of `movements`, grouped by Movement::to_street.
  Array<uint32_t> incoming_movements;
  Array<RestrictedNode> restricted_nodes;
  /// Route nodes; kNoIndex for a forbidden movement.
  Array<uint32_t> restricted_successors;
  /// A nested dissection of the route graph; empty up to kMaxSearchedDestinationCount. A front is a set of
  /// nodes. An edge joins a front to itself or to an ancestor. A parent has a higher index than its children,
  /// and the root has kNoIndex.
  Array<uint32_t> front_parents;
  /// By route node.
  Array<uint32_t> node_fronts;
  Array<Turn> turns;
  Array<TurnConflict> conflicts;
  Array<uint8_t> priorities;
  Array<Junction> junctions;
  /// Seconds from the start of the cycle; ascending within a junction.
  Array<uint32_t> phase_end_seconds;
  Array<SmallRing> rings;
  Array<uint32_t> ring_streets;
  Array<SpeedLimit> speed_limits;
  Array<StopLine> stop_lines;
  /// Indices of ClosableLayout.
  Array<uint32_t> closables;
  Array<JunctionArc> junction_arcs;
  Array<JunctionDetour> detours;
  Array<Arrival> arrivals;
  Array<Destination> destinations;
  Array<VehicleOrigin> origins;
  Array<VehicleFlow> flows;
};

/// Calls `visit(section name, array...)` for each array, with that member of each of `sections`.
template <typename Visitor, typename... Sections>
void visit_road_sections(Visitor&& visit, Sections&... sections) {
  visit("road.segments", sections.segments...);
  visit("road.streets", sections.streets...);
  visit("road.lanes", sections.lanes...);
  visit("road.movements", sections.movements...);
  visit("road.incoming_movements", sections.incoming_movements...);
  visit("road.restricted_nodes", sections.restricted_nodes...);
  visit("road.restricted_successors", sections.restricted_successors...);
  visit("road.front_parents", sections.front_parents...);
  visit("road.node_fronts", sections.node_fronts...);
  visit("road.turns", sections.turns...);
  visit("road.conflicts", sections.conflicts...);
  visit("road.priorities", sections.priorities...);
  visit("road.junctions", sections.junctions...);
  visit("road.phase_end_seconds", sections.phase_end_seconds...);
  visit("road.rings", sections.rings...);
  visit("road.ring_streets", sections.ring_streets...);
  visit("road.speed_limits", sections.speed_limits...);
  visit("road.stop_lines", sections.stop_lines...);
  visit("road.closables", sections.closables...);
  visit("road.junction_arcs", sections.junction_arcs...);
  visit("road.detours", sections.detours...);
  visit("road.arrivals", sections.arrivals...);
  visit("road.destinations", sections.destinations...);
  visit("road.origins", sections.origins...);
  visit("road.flows", sections.flows...);
}

template <typename T>
using RoadArrayView = std::span<const T>;

/// Views of the road sections, which are empty in a world without vehicles.
struct RoadNetwork : RoadSections<RoadArrayView> {
  RoadHeader header;

  LanePath get_path(const Lane& lane) const { return lane.segments.select_from(segments); }
  LanePath get_path(const Turn& turn) const { return turn.segments.select_from(segments); }

  const Street& get_street(uint32_t lane) const { return streets[lanes[lane].street]; }

  std::span<const SpeedLimit> get_speed_limits(const Street& street) const {
    return street.speed_limits.select_from(speed_limits);
  }

  std::span<const StopLine> get_stop_lines(const Street& street) const {
    return street.stop_lines.select_from(stop_lines);
  }

  std::span<const uint32_t> get_incoming_movements(const Street& street) const {
    return street.incoming.select_from(incoming_movements);
  }

  size_t get_node_count() const { return streets.size() + restricted_nodes.size(); }

  uint32_t get_node_street(uint32_t node) const {
    return node < streets.size() ? node : restricted_nodes[node - streets.size()].street;
  }

  /// The route node after `movement`, which leaves the street of `node`; kNoIndex if it is forbidden there.
  uint32_t get_successor(uint32_t node, uint32_t movement) const {
    if (node < streets.size()) return movements[movement].to_node;
    const RestrictedNode& restricted = restricted_nodes[node - streets.size()];
    return restricted_successors[restricted.first_successor + movement -
                                 streets[restricted.street].movements.first];
  }

  /// Whether routes take `movement` from `node`: it is allowed and open, and no shorter one to its street is.
  bool is_on_routes(uint32_t node, uint32_t movement, const ClosureState& closures) const;

  std::span<const TurnConflict> get_conflicts(const Turn& turn) const {
    return turn.conflicts.select_from(conflicts);
  }

  uint8_t get_priority(const Turn& turn, uint32_t phase) const {
    return priorities[turn.first_priority + phase];
  }

  std::span<const Arrival> get_arrivals(uint32_t destination) const {
    return destinations[destination].arrivals.select_from(arrivals);
  }

  std::span<const Arrival> find_arrivals(uint32_t destination, uint32_t street) const {
    return std::ranges::equal_range(get_arrivals(destination), street, {}, &Arrival::street);
  }

  std::span<const VehicleOrigin> get_origins(const VehicleFlow& flow) const {
    return flow.origins.select_from(origins);
  }

  bool is_open(const ClosableCondition& condition, const ClosureState& closures) const {
    return are_open(condition.direct, closures) ||
           (condition.detour != kNoIndex && is_open(detours[condition.detour], closures));
  }

  bool is_open(const JunctionDetour& detour, const ClosureState& closures) const;

  bool are_open(const RoadSlice& closable_slice, const ClosureState& closures) const {
    return std::ranges::none_of(closable_slice.select_from(closables),
                                [&](uint32_t closable) { return closures.is_closed(closable); });
  }

  /// The first closed stop line of `street` at or after `front_offset_mm`, or null.
  const StopLine* find_closed_stop_line(const Street& street, int32_t front_offset_mm,
                                        const ClosureState& closures) const {
    for (const StopLine& line : get_stop_lines(street)) {
      if (line.offset_mm >= front_offset_mm && closures.is_closed(line.closable)) return &line;
    }
    return nullptr;
  }

  /// The free-flow time from the start of `street` to `offset_mm`.
  uint32_t compute_travel_ms(const Street& street, int32_t offset_mm) const;

  /// The offset on `street.opposite` that is beside `offset_mm`, which is within `street`.
  int32_t find_opposite_offset_mm(const Street& street, int32_t offset_mm) const;

  /// The phase of a kFixedSignal during `second`.
  FixedPhase find_fixed_phase(const Junction& junction, uint32_t second) const;
};

inline constexpr std::string_view kRoadHeaderSection = "road.header";

RoadNetwork view_road_network(const WorldFile& file);

}  // namespace throng
