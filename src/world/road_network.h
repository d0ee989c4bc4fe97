#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <ranges>
#include <span>

#include "base/types.h"
#include "world/road_geometry.h"
#include "world/world_file.h"

// The compiled roads (docs/vehicles.md). Every place at which a body can overlap a body on another lane is
// inside a junction; links join the junctions. A body on a link can overlap only bodies that are less than
// kVehicleSpacingMm ahead of it or behind it along a route. Speeds are steps: millimetres per tick.

namespace throng {

inline constexpr int32_t kAccelerationMm = 26;
inline constexpr int32_t kDecelerationMm = 45;
inline constexpr int32_t kReactionTicks = 10;
inline constexpr int32_t kMaxVehicleStepMm = 6500;
/// Added to the cost of a route for each lane that it changes.
inline constexpr uint32_t kLaneChangePenaltyMs = 500;

/// The distance in which a vehicle that brakes after `delay_ticks` stops from `step_mm`.
constexpr int32_t compute_stopping_distance_mm(int32_t step_mm, int32_t delay_ticks) {
  return step_mm * step_mm / (2 * kDecelerationMm) + step_mm * delay_ticks;
}

/// A path with the highest speed limit of its segments.
struct Lane {
  uint32_t first_segment = 0;
  uint32_t segment_count = 0;
  int32_t length_mm = 0;
  int32_t max_step_mm = 1;

  /// The free-flow time for `distance_mm`.
  uint32_t compute_travel_ms(int32_t distance_mm) const {
    return static_cast<uint32_t>(int64_t{distance_mm} * (1000 / kTicksPerSecond) / max_step_mm);
  }
};

/// A lane between junctions, at least kVehicleSpacingMm long; or an origin of vehicles, which has no path.
struct Link {
  Lane lane;
  /// kNoIndex at a dead end.
  uint32_t start_junction = kNoIndex;
  uint32_t end_junction = kNoIndex;
  uint32_t first_turn = 0;
  uint32_t turn_count = 0;
  uint32_t first_incoming = 0;
  uint32_t incoming_count = 0;
  /// The result of find_link_components while all roads are open.
  uint32_t component = kNoIndex;
  /// How far a vehicle reads along the link, from its own offset or, in the junction before, from the start.
  int32_t window_mm = 0;
  /// Track::carriageway; kNoIndex for an origin.
  uint32_t carriageway = kNoIndex;

  bool is_origin() const { return lane.segment_count == 0; }

  /// A short link holds too few vehicles to pass a lane's capacity. Those that are admitted to the next
  /// junction therefore give up their room at once, and keep their admission when a road closes.
  bool is_short() const { return lane.length_mm <= 6 * kVehicleSpacingMm; }

  /// The distance from the end within which a vehicle takes part in the next junction.
  int32_t get_approach_mm() const { return compute_stopping_distance_mm(lane.max_step_mm, 5) + 500; }
};

/// A way from a link or an origin, through one junction, to a link or an arrival.
struct Turn {
  /// At least kVehicleSpacingMm long between two links. It has no path when the origin is on `to_link`.
  Lane lane;
  uint32_t from_link = 0;
  /// kNoIndex for a turn that ends at an arrival.
  uint32_t to_link = kNoIndex;
  /// For a turn to an arrival: the exit that it is in, or kNoIndex.
  uint32_t exit = kNoIndex;
  /// Where it joins `to_link`; zero for a turn with a path, except the U-turn of a DoorStop.
  int32_t entry_offset_mm = 0;
  /// kNoIndex for a turn without a path.
  uint32_t junction = kNoIndex;
  uint32_t index_in_junction = 0;
  /// Equal for turns that end on lanes of one direction of one street. These are consecutive.
  uint32_t carriageway = 0;
  /// The roads that it enters, in RoadNetwork::entered_roads.
  uint32_t first_road = 0;
  uint32_t road_count = 0;
  /// The free-flow time to the end of `to_link`; at least 1.
  uint32_t cost_ms = 1;
  /// Nonzero if routes form a cycle through `to_link`, as on a roundabout, and it enters that from outside.
  uint32_t enters_cycle = 0;
  /// For a turn from a lane that is meant for another street: the parallel link whose queue it bypasses.
  uint32_t bypassed_link = kNoIndex;
};

/// The fields of a turn that the route search reads, stored by Turn::to_link.
struct IncomingTurn {
  uint32_t turn = 0;
  uint32_t from_link = 0;
  uint32_t cost_ms = 0;
};

/// An edge of the graph of a junction that has too many detours to compile (RoadDetours).
struct JunctionArc {
  Lane lane;
  uint32_t junction = 0;
  uint32_t from_vertex = 0;
  uint32_t to_vertex = 0;
  uint32_t cost_ms = 0;
  /// Track::road. A path that comes from another one enters these roads of RoadNetwork::entered_roads.
  uint32_t road = 0;
  uint32_t first_road = 0;
  uint32_t road_count = 0;
};

/// What a detour in such a junction has in common with the compiled `turn`.
struct TurnEnds {
  uint32_t turn = 0;
  uint32_t start_vertex = 0;
  /// Track::road of its link; kNoIndex for an origin.
  uint32_t start_road = kNoIndex;
  uint32_t end_vertex = 0;
  /// Distinguishes the arrivals at `end_vertex`; kNoIndex for a turn to a link.
  uint32_t target = kNoIndex;
  /// RoadEndpoint::road of its origin and of its target, or kNoIndex.
  std::array<uint32_t, 2> endpoint_roads = {kNoIndex, kNoIndex};
};

/// One way to reach a destination: at an offset of `link` or, unless it is kNoIndex, at the end of `turn`,
/// which leaves `link`.
struct Arrival {
  uint32_t link = 0;
  uint32_t turn = kNoIndex;
  int32_t offset_mm = 0;
  /// The exit that it is in, or kNoIndex.
  uint32_t exit = kNoIndex;

  auto operator<=>(const Arrival&) const = default;
};

/// The turns that a vehicle on `link` may take: `first_turn` + i for each set bit i; none without a route.
/// They lead to the lanes of one street.
struct RouteChoice {
  uint32_t link = 0;
  uint32_t first_turn = 0;
  uint32_t turn_mask = 0;
  /// Those of them that begin a fastest route along that street.
  uint32_t fastest_mask = 0;

  bool contains(uint32_t turn) const {
    return turn - first_turn < 32 && ((turn_mask >> (turn - first_turn)) & 1) != 0;
  }

  /// There is a route.
  uint32_t get_first_fastest() const { return first_turn + std::countr_zero(fastest_mask); }

  /// `turn` is one of the choice.
  bool is_fastest(uint32_t turn) const { return ((fastest_mask >> (turn - first_turn)) & 1) != 0; }

  /// Ascending.
  auto list_turns() const {
    const auto end_turn = first_turn + static_cast<uint32_t>(std::bit_width(turn_mask));
    return std::views::iota(first_turn, end_turn) |
           std::views::filter([choice = *this](uint32_t turn) { return choice.contains(turn); });
  }
};

struct Destination {
  /// Sorted.
  uint32_t first_arrival = 0;
  uint32_t arrival_count = 0;
  /// The routes of its flows while everything is open and free of queues, sorted by link.
  uint32_t first_choice = 0;
  uint32_t choice_count = 0;
  /// For a point in an exit: that exit.
  uint32_t exit = kNoIndex;
  /// For a point in an exit, and for some exits: the destination of a vehicle that has no route to this one.
  uint32_t fallback = kNoIndex;
};

struct VehicleFlow {
  /// Of its spawn point.
  Point3 position;
  uint32_t origin_link = 0;
  uint32_t destination = 0;
};

/// A door across `link`, which has no effect while it is open. While it is closed, `approach_link` replaces
/// the part of `link` before it (DoorClosures).
struct DoorStop {
  uint32_t link = 0;
  /// Has the offsets of `link`, and ends where vehicles stop. On a two-way street its only turn is a U-turn.
  uint32_t approach_link = 0;
  /// A value of RoadNetwork::entered_roads.
  uint32_t door = 0;
  int32_t door_offset_mm = 0;
};

/// The offsets of `link` in (`begin_mm`, `end_mm`], at which a body can overlap one on a U-turn of
/// `junction`, which is before a door.
struct UTurnZone {
  uint32_t link = 0;
  uint32_t junction = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
};

/// An arrival in an exit that is so near `door` that it closes with it.
struct ArrivalDoor {
  Arrival arrival;
  /// A value of RoadNetwork::entered_roads.
  uint32_t door = 0;
};

struct RoadHeader {
  /// Bounds the distance, along every axis, from an entity to a wide entity that it reads.
  int32_t wide_range_mm = 0;
  /// Bounds a vehicle's displacement in one tick and its distance at birth from its spawn point, likewise.
  int32_t max_displacement_mm = 0;
  /// The highest speed limit.
  int32_t max_step_mm = 0;
};

/// Views of the road sections, which are empty in a world without vehicles.
struct RoadNetwork {
  RoadHeader header;
  std::span<const LaneSegment> segments;
  std::span<const Link> links;
  std::span<const Turn> turns;
  std::span<const IncomingTurn> incoming_turns;
  /// Each is a road, or the road count plus a door that crosses one.
  std::span<const uint32_t> entered_roads;
  std::span<const uint32_t> junction_turn_counts;
  std::span<const Arrival> arrivals;
  std::span<const Destination> destinations;
  std::span<const RouteChoice> route_choices;
  std::span<const VehicleFlow> flows;
  /// Sorted by `from_vertex`.
  std::span<const JunctionArc> junction_arcs;
  std::span<const TurnEnds> turn_ends;
  /// Sorted by link and offset. Their approach links are the last links, in this order.
  std::span<const DoorStop> door_stops;
  /// Sorted by link.
  std::span<const UTurnZone> u_turn_zones;
  std::span<const ArrivalDoor> arrival_doors;

  /// For an approach link: DoorStop::link. Otherwise `link`.
  uint32_t get_whole_link(uint32_t link) const {
    const size_t first_approach_link = links.size() - door_stops.size();
    return link < first_approach_link ? link : door_stops[link - first_approach_link].link;
  }

  std::span<const DoorStop> find_door_stops(uint32_t link) const {
    return std::ranges::equal_range(door_stops, get_whole_link(link), {}, &DoorStop::link);
  }

  std::span<const UTurnZone> find_u_turn_zones(uint32_t link) const {
    return std::ranges::equal_range(u_turn_zones, get_whole_link(link), {}, &UTurnZone::link);
  }

  /// The least offset at which vehicles enter `link` from a junction. It is positive behind a closed door.
  int32_t find_entry_offset_mm(uint32_t link) const {
    int32_t offset_mm = 0;
    for (const IncomingTurn& incoming : get_incoming_turns(link)) {
      if (turns[incoming.turn].junction == kNoIndex) continue;
      offset_mm = turns[incoming.turn].entry_offset_mm;
      if (offset_mm == 0) break;
    }
    return offset_mm;
  }

  LanePath get_path(const Lane& lane) const {
    return segments.subspan(lane.first_segment, lane.segment_count);
  }

  std::span<const IncomingTurn> get_incoming_turns(uint32_t link) const {
    return incoming_turns.subspan(links[link].first_incoming, links[link].incoming_count);
  }

  std::span<const Arrival> get_arrivals(uint32_t destination) const {
    return arrivals.subspan(destinations[destination].first_arrival, destinations[destination].arrival_count);
  }

  std::span<const RouteChoice> get_open_routes(uint32_t destination) const {
    return route_choices.subspan(destinations[destination].first_choice,
                                 destinations[destination].choice_count);
  }

  /// The choice on `link` while all roads are open; null unless a flow's route to `destination` passes it.
  const RouteChoice* find_open_route(uint32_t destination, uint32_t link) const {
    const std::span<const RouteChoice> choices = get_open_routes(destination);
    const auto choice = std::ranges::lower_bound(choices, link, {}, &RouteChoice::link);
    return choice != choices.end() && choice->link == link ? &*choice : nullptr;
  }

  /// Those on `link` and on its turns.
  std::span<const Arrival> find_arrivals(uint32_t destination, uint32_t link) const {
    return std::ranges::equal_range(get_arrivals(destination), link, {}, &Arrival::link);
  }
};

/// Calls `visit(section name, member)` for each array of `network`, a RoadNetwork or a type with like
/// members.
template <typename Network, typename Visitor>
void visit_road_sections(Network& network, Visitor&& visit) {
  visit("road.segments", network.segments);
  visit("road.links", network.links);
  visit("road.turns", network.turns);
  visit("road.incoming_turns", network.incoming_turns);
  visit("road.entered_roads", network.entered_roads);
  visit("road.junction_turn_counts", network.junction_turn_counts);
  visit("road.arrivals", network.arrivals);
  visit("road.destinations", network.destinations);
  visit("road.route_choices", network.route_choices);
  visit("road.flows", network.flows);
  visit("road.junction_arcs", network.junction_arcs);
  visit("road.turn_ends", network.turn_ends);
}

/// Likewise for the arrays whose sections are absent when they are empty.
template <typename Network, typename Visitor>
void visit_optional_road_sections(Network& network, Visitor&& visit) {
  visit("road.door_stops", network.door_stops);
  visit("road.u_turn_zones", network.u_turn_zones);
  visit("road.arrival_doors", network.arrival_doors);
}

inline constexpr std::string_view kRoadHeaderSection = "road.header";

inline RoadNetwork view_road_network(const WorldFile& file) {
  RoadNetwork network;
  network.header = ByteReader(file.get_section_bytes(kRoadHeaderSection)).read_value<RoadHeader>();
  visit_road_sections(network, [&]<typename T>(std::string_view name, std::span<const T>& member) {
    member = file.get_section<T>(name);
  });
  visit_optional_road_sections(network, [&]<typename T>(std::string_view name, std::span<const T>& member) {
    if (file.has_section(name)) member = file.get_section<T>(name);
  });
  return network;
}

}  // namespace throng
