#include "importer/osm/osm_lifts.h"

#include <fmt/format.h>

#include <algorithm>

#include "importer/planar.h"

namespace throng {
namespace {

constexpr double kLiftDoorWidthM = 0.9;
/// The door and its landing keep this far from the elevator's node, which may be on a wall.
constexpr double kLiftDoorOffsetM = 0.1;
constexpr double kLiftLandingDepthM = 1.5;
constexpr int kDoorDirectionCount = 16;
/// A ride takes this long, plus a second for each metre of height.
constexpr uint32_t kBaseTravelSeconds = 6;

/// By floor.
using ElevatorDoors = std::map<Floor, LiftSpec::Door>;

/// A door at `center` with a walkable landing, which faces `axis` if possible.
std::optional<LiftSpec::Door> place_lift_door(const PartGraph& parts, const FloorPoint& center,
                                              const Vector2& axis) {
  for (int index = 0; index < kDoorDirectionCount; ++index) {
    const Vector2 turn = make_direction(1.0 * index / kDoorDirectionCount);
    const Pose pose = {convert_to_vector(center.point), axis * turn.x + axis.get_left() * turn.y};
    const std::vector<Point2> corners = round_to_millimetres(pose.make_rectangle(
        kLiftDoorOffsetM, -kLiftDoorWidthM / 2, kLiftDoorOffsetM + kLiftLandingDepthM, kLiftDoorWidthM / 2));
    const FloorPoint front = {round_to_millimetres(pose.transform_point(2 * kLiftDoorOffsetM, 0)),
                              center.floor};
    const auto is_connected = [&](const Point2& corner) {
      return parts.is_same_part(front, {corner, center.floor});
    };
    if (parts.contains_point(front) && std::ranges::all_of(corners, is_connected))
      return LiftSpec::Door{{0, {corners[3], corners[0]}}};
  }
  return std::nullopt;
}

/// By the name of each elevator, such as "node 12".
std::map<std::string, ElevatorDoors> list_elevator_doors(const OsmMap& map, const WalkNetwork& network,
                                                         const PartGraph& parts, ImportSummary& summary) {
  std::map<std::string, ElevatorDoors> elevators;
  for (const WalkNode& node : network.nodes) {
    const NodeProperties properties = map.get_node_properties(node.id);
    if (!properties.is_elevator || node.ends.empty()) continue;
    const std::string name = properties.elevator_way_id ? fmt::format("way {}", *properties.elevator_way_id)
                                                        : fmt::format("node {}", node.id);
    if (!properties.is_accessible) {
      summary.add_note("left out: elevators that are private or not for wheelchairs", name);
      continue;
    }
    const auto& [edge, end] = node.ends.front();
    const std::vector<Point2>& points = network.edges[edge].points;
    const Vector2 axis =
        (convert_to_vector(points[end == 0 ? 1 : points.size() - 2]) - convert_to_vector(node.point))
            .get_unit();
    ElevatorDoors& doors = elevators[name];
    const auto add_door = [&](Floor floor) {
      if (const auto door = place_lift_door(parts, {node.point, floor}, axis))
        doors.try_emplace(floor, *door);
    };
    add_door(node.floor);
    // An elevator often stands in a platform or a square, without a way on that floor.
    const auto [min_floor, max_floor, source] = properties.elevator_floors;
    for (const OsmArea& area : map.areas) {
      if (source == FloorRange::Source::kLevel && area.floors.min >= min_floor &&
          area.floors.min <= max_floor && area.box.intersects({node.point, node.point}))
        add_door(area.floors.min);
    }
  }
  return elevators;
}

}  // namespace

std::vector<OsmLift> list_lifts(const OsmMap& map, const WalkNetwork& network, const PartGraph& parts,
                                ImportSummary& summary) {
  std::vector<OsmLift> lifts;
  for (const auto& [name, doors] : list_elevator_doors(map, network, parts, summary)) {
    if (doors.size() < 2) {
      summary.add_note(
          "left out: elevators with a landing on fewer than two floors that lead to an exit on foot", name);
      continue;
    }
    summary.add_note("assumed: an elevator has a cabin for 2 wheelchairs for each direction and floor", name);
    const auto& main_door =
        *std::ranges::min_element(doors, {}, [](const auto& door) { return std::abs(door.first); });
    const auto add_lift = [&, &elevator = name](const auto& from, const auto& to) {
      OsmLift& lift = lifts.emplace_back(OsmLift{LiftSpec(), {from.first, to.first}});
      lift.spec.name.id = fmt::format("lift {} {} to {}", elevator.substr(elevator.find(' ') + 1),
                                      get_floor_name(from.first), get_floor_name(to.first));
      lift.spec.from = from.second;
      lift.spec.to = to.second;
      lift.spec.travel_seconds = kBaseTravelSeconds + std::abs(to.first - from.first) / kMillimetresPerMetre;
    };
    for (const auto& door : doors) {
      if (door.first == main_door.first) continue;
      add_lift(door, main_door);
      add_lift(main_door, door);
    }
  }
  return lifts;
}

}  // namespace throng
