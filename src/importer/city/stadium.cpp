#include <fmt/format.h>

#include <numbers>

#include "importer/city/venues.h"

namespace throng {
namespace {

// A radius is the minor semi-axis of an ellipse; all lengths are in metres.
constexpr double kAspectRatio = 1.2;
constexpr double kMinRadius = 28;
constexpr double kMaxTownRadius = 52;
constexpr double kSectorLength = 24;
constexpr double kWallThickness = 0.6;
constexpr double kTierRise = 3.5;
constexpr double kStairRun = 6;
/// The stairwells through the floors of a large stadium start this far inside the wall.
constexpr double kStairwellInset = 16;
constexpr double kMinStairwellRadius = 50;
constexpr double kRowSpacing = 6;
/// In persons per square metre.
constexpr double kDensity = 2;
/// In persons per metre of gate and second.
constexpr double kGateFlow = 1.8;
/// The same, measured for a crowd that walks in among people who have stopped (journal/benchmark-city.md).
constexpr double kEntryFlow = 1.4;
/// The gates are sized to empty the stadium in this time, where they fit into the wall.
constexpr double kEgressTimeS = 480;
constexpr double kMinGateWidth = 1.2;
constexpr double kMaxGateWidth = 8;

/// The last birth of the surge, which leaves 30 s to pass the gates, and the end of the event.
constexpr int kBirthEndS = 150;
constexpr int kEventEndS = 240;
constexpr int kMaxWedgeCount = 16;
/// The walkway, the stairs and the barriers take the rest of the floors.
constexpr double kUsableShare = 0.9;
constexpr double kArenaElevation = 1;
constexpr double kRampLength = 30;

/// An elliptical bowl of equal sectors. Floor 0 is the pitch and the concourse; each tier above it is a ring
/// that reaches the outer wall and overhangs the floor below.
class Bowl {
 public:
  Bowl(const Pose& pose, double radius)
      : pose_(pose),
        radius_(radius),
        sector_count_(
            4 * std::max(2, static_cast<int>(std::lround(std::numbers::pi * radius / 2 / kSectorLength)))) {}

  double get_radius() const { return radius_; }
  int get_sector_count() const { return sector_count_; }
  int get_floor_count() const { return radius_ < 100 ? 3 : 4; }

  double get_inner_radius(int floor) const {
    return floor == 0 ? 0 : std::max(13.0, 0.4 * radius_) + (floor - 1) * std::max(9.0, 0.15 * radius_);
  }

  /// The point at `fraction` of the straight side of `sector`; sector 0 is centred on the major axis.
  Vector2 get_point(int sector, double fraction, double radius) const {
    const auto get_corner = [&](int index) {
      const Vector2 direction = make_direction((index % sector_count_ - 0.5) / sector_count_);
      return pose_.transform_point(direction.x * radius * kAspectRatio, direction.y * radius);
    };
    return interpolate_points(get_corner(sector), get_corner(sector + 1), fraction);
  }

  double get_side_length(int sector, double radius) const {
    return (get_point(sector, 1, radius) - get_point(sector, 0, radius)).get_length();
  }

  /// At the middle of the side of `sector`; x points outwards.
  Pose get_side_pose(int sector, double radius) const {
    const Vector2 middle = get_point(sector, 0.5, radius);
    return {middle, (get_point(sector, 0, radius) - middle).get_unit().get_left()};
  }

  VectorRing make_ring(double radius) const {
    VectorRing ring;
    for (int sector = 0; sector < sector_count_; ++sector) ring.push_back(get_point(sector, 0, radius));
    return ring;
  }

  /// The sectors from `first` up to `end`, between two radii.
  VectorRing make_wedge(int first, int end, double inner_radius, double outer_radius) const {
    VectorRing ring;
    for (int sector = first; sector <= end; ++sector) ring.push_back(get_point(sector, 0, outer_radius));
    for (int sector = end; sector >= (inner_radius > 0 ? first : end); --sector) {
      ring.push_back(get_point(sector, 0, inner_radius));
    }
    return ring;
  }

  double measure_floor(int floor) const {
    return measure_ring(make_ring(radius_)) - measure_ring(make_ring(get_inner_radius(floor)));
  }

  double get_capacity() const {
    double size = 0;
    for (int floor = 0; floor < get_floor_count(); ++floor) size += measure_floor(floor);
    return size * kDensity;
  }

  double get_gate_width(double population) const {
    return std::clamp(population / (kGateFlow * kEgressTimeS * sector_count_), kMinGateWidth, kMaxGateWidth);
  }

 private:
  Pose pose_;
  double radius_;
  int sector_count_;
};

/// The outer wall, with a gate in the middle of each sector, and the pillars under the tiers.
void build_concourse(CityBuilder& builder, const std::string& id, const Bowl& bowl, uint32_t level,
                     double gate_width) {
  const double inside = bowl.get_radius();
  const auto get_jamb = [&](int sector, int side, double radius) {
    return bowl.get_point(sector, 0.5 + side * gate_width / 2 / bowl.get_side_length(sector, radius), radius);
  };
  for (int sector = 0; sector < bowl.get_sector_count(); ++sector) {
    const double outside = inside + kWallThickness;
    builder.add_obstacle(level, {get_jamb(sector, 1, inside), get_jamb(sector, 1, outside),
                                 bowl.get_point(sector + 1, 0, outside), get_jamb(sector + 1, -1, outside),
                                 get_jamb(sector + 1, -1, inside), bowl.get_point(sector + 1, 0, inside)});
    builder.add_door(fmt::format("{}-gate-{}", id, sector + 1), level,
                     {get_jamb(sector, -1, inside), get_jamb(sector, 1, inside)});
    for (double radius = inside - 5; radius > bowl.get_inner_radius(1) + 3; radius -= 2 * kRowSpacing) {
      const Pose pillar = {bowl.get_point(sector, 0, radius), bowl.get_side_pose(sector, radius).axis};
      builder.add_obstacle(level, pillar.make_rectangle(-0.4, -0.4, 0.4, 0.4));
    }
  }
}

/// The stairs from `floor`, which is `level`, to the floor below: inwards from the tier's edge in each
/// sector, and outwards through a stairwell in every second sector.
void build_stairs(CityBuilder& builder, const std::string& id, const Bowl& bowl, int floor, uint32_t level,
                  uint32_t lower_level) {
  const auto add_stairs = [&](std::string stairs_id, const Pose& pose, double top, double bottom,
                              double width) {
    const auto make_edge = [&](double x) {
      return VectorSegment{pose.transform_point(x, -width / 2), pose.transform_point(x, width / 2)};
    };
    builder.add_connector(std::move(stairs_id), ConnectorSpec::Kind::kStairs, level, make_edge(top),
                          lower_level, make_edge(bottom));
  };
  const double radius = bowl.get_inner_radius(floor);
  for (int sector = 0; sector < bowl.get_sector_count(); ++sector) {
    const double width = std::min(4.0, 0.45 * bowl.get_side_length(sector, radius - kStairRun));
    add_stairs(fmt::format("{}-aisle-{}", id, sector + 1), bowl.get_side_pose(sector, radius), 0.3,
               0.3 - kStairRun, width);
    if (bowl.get_radius() < kMinStairwellRadius || sector % 2 != floor % 2) continue;
    add_stairs(fmt::format("{}-stairwell-{}", id, sector + 1),
               bowl.get_side_pose(sector, bowl.get_radius() - kStairwellInset), 0, kStairRun, 5);
  }
}

/// Crush barriers in rows, which leave an aisle in the middle of each sector and keep clear of the stairs.
void build_barriers(CityBuilder& builder, const Bowl& bowl, int floor, uint32_t level) {
  for (double radius = bowl.get_inner_radius(floor) + 4; radius < bowl.get_radius() - 3;
       radius += kRowSpacing) {
    for (int sector = 0; sector < bowl.get_sector_count(); ++sector) {
      const double half_aisle = 4.5;
      const double fraction = 0.5 - half_aisle / bowl.get_side_length(sector, radius);
      if (fraction < 0.08) continue;
      const double outer = radius + 0.3;
      builder.add_obstacle(
          level, {bowl.get_point(sector, 1 - fraction, radius), bowl.get_point(sector, 1 - fraction, outer),
                  bowl.get_point(sector + 1, 0, outer), bowl.get_point(sector + 1, fraction, outer),
                  bowl.get_point(sector + 1, fraction, radius), bowl.get_point(sector + 1, 0, radius)});
    }
  }
}

/// Builds the bowl on `ground_level`, and returns the level of each floor.
std::vector<uint32_t> build_bowl(CityBuilder& builder, const std::string& id, const Bowl& bowl,
                                 uint32_t ground_level, double elevation, double gate_width) {
  build_concourse(builder, id, bowl, ground_level, gate_width);
  std::vector<uint32_t> levels = {ground_level};
  for (int floor = 1; floor < bowl.get_floor_count(); ++floor) {
    const std::string tier_id = fmt::format("{}-tier-{}", id, floor);
    levels.push_back(builder.add_level(tier_id, elevation + floor * kTierRise));
    builder.add_floor(levels[floor], bowl.make_ring(bowl.get_radius()));
    builder.add_obstacle(levels[floor], bowl.make_ring(bowl.get_inner_radius(floor)));
    build_barriers(builder, bowl, floor, levels[floor]);
    build_stairs(builder, tier_id, bowl, floor, levels[floor], levels[floor - 1]);
  }
  return levels;
}

/// Adds the sources of the surge: `arrival_count` walk in from the forecourt to the concourse, and the rest
/// are born on the pitch and the tiers. All wait in their wedge of the bowl until the event ends.
void add_surge(CityBuilder& builder, const Bowl& bowl, const std::vector<uint32_t>& levels,
               double forecourt_radius, uint32_t surge_count, uint32_t arrival_count) {
  const int sector_count = bowl.get_sector_count();
  const int wedge_count = std::min(sector_count / 2, kMaxWedgeCount);
  const double radius = bowl.get_radius();
  // Nobody waits in the walkway behind the gates.
  const double concourse_radius = radius - std::min(0.2 * radius, 25.0);
  const double concourse_share = arrival_count / (kDensity * measure_ring(bowl.make_ring(concourse_radius)));
  const double pitch_radius = concourse_radius * std::sqrt(1 - std::clamp(concourse_share, 0.2, 0.9));
  const auto add_wedges = [&](const std::string& id, uint32_t level, double inner, double outer,
                              bool is_arrival) {
    for (int wedge = 0; wedge < wedge_count; ++wedge) {
      const int first = wedge * sector_count / wedge_count;
      const int end = (wedge + 1) * sector_count / wedge_count;
      const VectorRing zone = bowl.make_wedge(first, end, inner, outer);
      const VectorRing area = is_arrival ? bowl.make_wedge(first, end, radius + 9, forecourt_radius) : zone;
      auto& zones = builder.get_scenario().zones;
      zones.push_back(builder.make_area(fmt::format("arena-{}-zone-{}", id, wedge + 1), level, zone));
      CohortSpec& source =
          builder.add_source(fmt::format("surge-{}-{}", is_arrival ? "arrivals" : id, wedge + 1), level, area,
                             measure_ring(zone), 0, kBirthEndS);
      source.via = {{static_cast<uint32_t>(zones.size() - 1), kEventEndS * kTicksPerSecond}};
    }
  };
  add_wedges("concourse", levels[0], pitch_radius, concourse_radius, true);
  builder.assign_population(arrival_count);
  add_wedges("pitch", levels[0], 0, pitch_radius, false);
  for (int floor = 1; floor < bowl.get_floor_count(); ++floor) {
    add_wedges(fmt::format("tier-{}", floor), levels[floor], bowl.get_inner_radius(floor), radius, false);
  }
  builder.assign_population(surge_count - arrival_count);
}

}  // namespace

void build_stadium(CityBuilder& builder, const std::string& id, const Pose& pose, double clearance_m,
                   const std::vector<uint32_t>& exits) {
  const Bowl bowl(pose, std::clamp((clearance_m - 8) / kAspectRatio, kMinRadius, kMaxTownRadius));
  const std::vector<uint32_t> levels =
      build_bowl(builder, id, bowl, CityBuilder::kGroundLevel, 0, bowl.get_gate_width(bowl.get_capacity()));
  for (int floor = 1; floor < bowl.get_floor_count(); ++floor) {
    builder
        .add_group(fmt::format("{}-tier-{}-fans", id, floor), levels[floor],
                   bowl.make_ring(bowl.get_radius()), bowl.measure_floor(floor) * kDensity)
        .exits = exits;
  }
}

std::pair<Vector2, double> build_arena(CityBuilder& builder, uint32_t surge_count,
                                       const VectorSegment& entrance, double min_x) {
  double radius = kMinRadius;
  while (Bowl({}, radius).get_capacity() * kUsableShare < surge_count) radius += 1;
  const double forecourt_radius = 1.1 * radius + 15;
  const Vector2 entrance_middle = interpolate_points(entrance[0], entrance[1], 0.5);
  const Vector2 center = {min_x + kRampLength + forecourt_radius * kAspectRatio, entrance_middle.y};
  const Bowl bowl({center}, radius);
  const int sector_count = bowl.get_sector_count();

  const uint32_t level = builder.add_level("arena-ground", kArenaElevation);
  builder.add_floor(level, bowl.make_ring(forecourt_radius));
  const double gate_width = bowl.get_gate_width(surge_count);
  const std::vector<uint32_t> levels = build_bowl(builder, "arena", bowl, level, kArenaElevation, gate_width);

  const Pose landing = bowl.get_side_pose(sector_count / 2, forecourt_radius);
  const Pose start = {entrance_middle, (entrance[0] - entrance[1]).get_unit().get_left()};
  builder.add_connector("arena-ramp", ConnectorSpec::Kind::kRamp, CityBuilder::kGroundLevel,
                        {start.transform_point(-0.3, -8), start.transform_point(-0.3, 8)}, level,
                        {landing.transform_point(-0.3, 8), landing.transform_point(-0.3, -8)});
  const int exit_reach = sector_count / 24;
  for (const auto& [name, quarter] : {std::pair{"a", 3}, {"b", 4}, {"c", 5}}) {
    const int sector = quarter * sector_count / 4;
    builder.get_scenario().exits.push_back(
        builder.make_area(fmt::format("arena-terminal-{}", name), level,
                          bowl.make_wedge(sector - exit_reach, sector + exit_reach + 1, forecourt_radius - 2,
                                          forecourt_radius)));
  }

  const auto gate_capacity = static_cast<uint32_t>(sector_count * gate_width * kEntryFlow * kBirthEndS);
  add_surge(builder, bowl, levels, forecourt_radius, surge_count, std::min(surge_count, gate_capacity));
  return {center, forecourt_radius * kAspectRatio + kRampLength};
}

}  // namespace throng
