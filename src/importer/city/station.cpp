#include <fmt/format.h>

#include "importer/city/venues.h"

// All lengths are in metres, in the station's own frame; x runs along the upper platforms.

namespace throng {
namespace {

/// In persons per square metre.
constexpr double kConcourseDensity = 1.9;
constexpr double kPlatformDensity = 1.6;
constexpr double kTrainCapacity = 500;
constexpr double kPlatformHalfLength = 60;
constexpr double kPlatformHalfWidth = 5;
/// From the station's axis to the axis of each upper platform.
constexpr double kPlatformOffset = 12;

/// Four L-shaped walls, which leave a door in the middle of each side.
void build_hall(CityBuilder& builder, const std::string& id, const Pose& pose) {
  constexpr double kHalfLength = 16;
  constexpr double kHalfWidth = 10;
  constexpr double kHalfDoor = 2;
  constexpr double kWall = 0.4;
  int door_number = 0;
  for (const double x : {-1, 1}) {
    for (const double y : {-1, 1}) {
      const auto get_corner = [&](double along, double across) {
        return pose.transform_point(x * along, y * across);
      };
      VectorRing wall = {get_corner(kHalfLength, kHalfDoor),
                         get_corner(kHalfLength, kHalfWidth),
                         get_corner(kHalfDoor, kHalfWidth),
                         get_corner(kHalfDoor, kHalfWidth - kWall),
                         get_corner(kHalfLength - kWall, kHalfWidth - kWall),
                         get_corner(kHalfLength - kWall, kHalfDoor)};
      const VectorSegment door = x == y ? VectorSegment{wall[0], get_corner(kHalfLength, -kHalfDoor)}
                                        : VectorSegment{wall[2], get_corner(-kHalfDoor, kHalfWidth)};
      builder.add_door(fmt::format("{}-door-{}", id, ++door_number), CityBuilder::kGroundLevel, door);
      if (x != y) std::ranges::reverse(wall);
      builder.add_obstacle(CityBuilder::kGroundLevel, wall);
    }
  }
}

/// Stairs with an escalator beside them, which rise along x of `pose` from `bottom` to `top`.
void build_flight(CityBuilder& builder, const std::string& id, const Pose& pose, uint32_t lower_level,
                  double bottom, uint32_t upper_level, double top, double stairs_width) {
  constexpr double kEscalatorWidth = 1.2;
  constexpr double kBalustradeWidth = 0.2;
  const auto add_connector = [&](const char* suffix, ConnectorSpec::Kind kind, double y0, double y1) {
    builder.add_connector(id + suffix, kind, lower_level,
                          {pose.transform_point(bottom, y0), pose.transform_point(bottom, y1)}, upper_level,
                          {pose.transform_point(top, y0), pose.transform_point(top, y1)});
  };
  const double edge = (stairs_width + kBalustradeWidth + kEscalatorWidth) / 2;
  add_connector("-stairs", ConnectorSpec::Kind::kStairs, -edge, stairs_width - edge);
  add_connector("-escalator", ConnectorSpec::Kind::kEscalator, edge - kEscalatorWidth, edge);
}

/// An island platform along x of `pose`, with its passengers and one train that arrives at `arrival_s`.
void build_platform(CityBuilder& builder, const std::string& id, const Pose& pose, uint32_t level,
                    int arrival_s) {
  const VectorRing floor =
      pose.make_rectangle(-kPlatformHalfLength, -kPlatformHalfWidth, kPlatformHalfLength, kPlatformHalfWidth);
  builder.add_floor(level, floor);
  for (const double x : {-52, -44, 44, 52})
    builder.add_obstacle(level, pose.make_rectangle(x - 0.4, -0.4, x + 0.4, 0.4));
  builder.add_group(id + "-passengers", level, floor, measure_ring(floor) * kPlatformDensity);
  const VectorRing edge =
      pose.make_rectangle(-kPlatformHalfLength, 3, kPlatformHalfLength, kPlatformHalfWidth);
  builder.add_source(id + "-train", level, edge, kTrainCapacity, arrival_s, arrival_s + 30);
}

}  // namespace

void build_station(CityBuilder& builder, const std::string& id, const Pose& pose) {
  build_hall(builder, id, pose);
  const uint32_t concourse = builder.add_level(id + "-concourse", -5);
  const uint32_t platforms = builder.add_level(id + "-platforms", -10);
  const uint32_t deep_platform = builder.add_level(id + "-deep-platform", -15);

  const VectorRing floor = pose.make_rectangle(-36, -18, 36, 18);
  builder.add_floor(concourse, floor);
  for (const double x : {-32, -22, 22, 32}) {
    for (const double y : {-4, 4})
      builder.add_obstacle(concourse, pose.make_rectangle(x - 0.4, y - 0.4, x + 0.4, y + 0.4));
  }
  builder.add_group(id + "-concourse-passengers", concourse, floor, measure_ring(floor) * kConcourseDensity);

  // The station is symmetric under a half turn, apart from the deep platform.
  for (const int side : {1, 2}) {
    const Pose half = {pose.origin, pose.axis * (side == 1 ? 1 : -1)};
    build_flight(builder, fmt::format("{}-hall-{}", id, side), half, concourse, 12, CityBuilder::kGroundLevel,
                 3, 7);
    const Pose platform = {half.transform_point(0, kPlatformOffset), half.axis};
    const std::string platform_id = fmt::format("{}-platform-{}", id, side);
    build_platform(builder, platform_id, platform, platforms, 45 * side);
    build_flight(builder, platform_id + "a", platform, platforms, 29, concourse, 20, 3);
    build_flight(builder, platform_id + "b", platform, platforms, -29, concourse, -20, 3);
  }
  // The deep platform crosses under the others, and its stairs rise along it to their middles.
  const Pose deep = {pose.origin, pose.axis.get_left()};
  build_platform(builder, id + "-platform-3", deep, deep_platform, 135);
  build_flight(builder, id + "-platform-3a", deep, deep_platform, 23, platforms, kPlatformOffset + 2, 3);
  build_flight(builder, id + "-platform-3b", deep, deep_platform, -23, platforms, -kPlatformOffset - 2, 3);
}

}  // namespace throng
