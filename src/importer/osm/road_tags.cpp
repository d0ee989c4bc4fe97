#include "importer/osm/road_tags.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "importer/osm/osm_values.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

constexpr double kLaneWidthM = 3.5;
constexpr double kSidewalkWidthM = 1.5;
/// Pedestrians take a strip beside the lanes for a sidewalk from 0.75 m on.
constexpr double kMinClearSidewalkWidthM = 0.85;
/// Two cars cannot pass each other on a narrower carriageway.
constexpr double kMinTwoLaneWidthM = 4.1;
constexpr double kUnlimitedSpeedKmPerH = 130;
constexpr double kKmPerHInMPerS = 3.6;
constexpr const char* kDirectionSuffixes[] = {":forward", ":backward"};

/// 1 when cars follow the order of the nodes, -1 when they oppose it, 0 for both directions.
int read_direction(const TagReader& tags) {
  const std::string key =
      tags.find_key({"oneway:motorcar", "oneway:motor_vehicle", "oneway:vehicle", "oneway"});
  if (tags.is_set("oneway:conditional"))
    tags.add_note("ignored: conditional restrictions", "oneway:conditional");
  if (tags.has_value(key, {"yes", "true", "1"})) return 1;
  if (tags.has_value(key, {"-1", "reverse"})) return -1;
  if (!key.empty() && !tags.has_value(key, {"no", "false", "0", "alternating"}))
    tags.add_note("assumed: both directions for a 'oneway' that varies or is not understood", key);
  for (const int direction : {0, 1}) {
    const std::string suffix = kDirectionSuffixes[direction];
    if (tags.read_access({"motorcar" + suffix, "motor_vehicle" + suffix, "vehicle" + suffix}) == false)
      return direction == 0 ? -1 : 1;
  }
  if (!key.empty()) return 0;
  return tags.has_value("highway", {"motorway"}) || tags.has_value("junction", {"roundabout", "circular"})
             ? 1
             : 0;
}

/// The lanes that cars may not use, in the direction `suffix`; in all directions when that is empty.
uint32_t count_reserved_lanes(const TagReader& tags, const std::string& suffix) {
  uint32_t count = 0;
  const auto count_lane_values = [&](const std::string& mode, std::string_view value) {
    const auto values = split_tag_value(tags.get_value(mode + ":lanes" + suffix), '|');
    count = std::max<uint32_t>(count, std::ranges::count(values, value));
  };
  for (const std::string mode : {"bus", "psv"}) {
    count = std::max(count, tags.read_count("lanes:" + mode + suffix).value_or(0));
    count_lane_values(mode, "designated");
  }
  // These lists may include cycle lanes, which `lanes` does not count.
  if (tags.find_key({"bicycle:lanes" + suffix, "cycleway:lanes" + suffix}).empty()) {
    for (const char* mode : {"access", "vehicle", "motor_vehicle", "motorcar"}) count_lane_values(mode, "no");
  }
  return count;
}

/// The lanes that `busway` tags reserve in the direction of kDirectionSuffixes[index].
uint32_t count_busways(const TagReader& tags, int direction, int index) {
  const int main_index = direction < 0 ? 1 : 0;
  uint32_t count = 0;
  for (const std::string side : {"right", "left"}) {
    const std::string key = tags.find_key({"busway:" + side, "busway:both", "busway"});
    const bool is_contraflow = tags.has_value(key, {"opposite_lane"});
    if (!is_contraflow && !tags.has_value(key, {"lane"})) {
      if (tags.is_set(key)) tags.add_note("ignored: values that are not understood", key);
      continue;
    }
    // Without a side, the tag means one lane, except for the two of `lane` on a two-way road.
    if (key == "busway" && (direction != 0 || is_contraflow) && side == (is_contraflow ? "right" : "left"))
      continue;
    const int lane_index = direction == 0  ? (side == "right" ? 0 : 1)
                           : is_contraflow ? 1 - main_index
                                           : main_index;
    count += lane_index == index ? 1 : 0;
  }
  return count;
}

uint32_t subtract_lanes(uint32_t count, uint32_t subtrahend) {
  return count - std::min(count, subtrahend);
}

/// Sets the lanes of `road` that cars may use, and returns the number of all lanes.
uint32_t read_lanes(const TagReader& tags, std::optional<double> carriageway_width_m, RoadProperties& road) {
  const int direction = read_direction(tags);
  std::optional<uint32_t> total = tags.read_count("lanes");
  if (total == 0) total.reset();
  std::optional<uint32_t> counts[] = {tags.read_count("lanes:forward"), tags.read_count("lanes:backward")};
  const uint32_t default_count = tags.has_value("highway", {"motorway"}) ? 2 : 1;
  const bool is_untagged = !total && !counts[0] && !counts[1];
  const bool is_narrow = carriageway_width_m.value_or(INFINITY) < kMinTwoLaneWidthM;
  if (direction == 0 &&
      (total == 1 || is_narrow || (is_untagged && tags.has_value("oneway", {"alternating"})))) {
    if (is_narrow)
      tags.add_note(
          fmt::format("assumed: one shared lane on a two-way road under {} m wide", kMinTwoLaneWidthM));
    road.is_single_track = true;
    return 1;
  }
  if (is_untagged) tags.add_note("assumed: one lane in each direction, two on a motorway, without 'lanes'");
  const uint32_t directed_total =
      subtract_lanes(total.value_or(0), tags.read_count("lanes:both_ways").value_or(0));
  uint32_t reserved[2];
  for (const int index : {0, 1}) {
    reserved[index] = std::max(count_reserved_lanes(tags, kDirectionSuffixes[index]),
                               is_untagged ? 0 : count_busways(tags, direction, index));
  }
  const uint32_t undirected_reserved =
      subtract_lanes(count_reserved_lanes(tags, ""), reserved[0] + reserved[1]);
  const uint32_t open_total = subtract_lanes(directed_total, undirected_reserved);
  uint32_t lane_count = 0;
  for (const int index : {0, 1}) {
    uint32_t& count = road.lane_counts[index];
    count = 0;
    if (direction == (index == 0 ? -1 : 1)) continue;
    if (counts[index]) {
      count = subtract_lanes(*counts[index], direction != 0 && counts[1 - index]
                                                 ? 0
                                                 : undirected_reserved / (direction == 0 ? 2 : 1));
    } else if (!total) {
      count = default_count;
    } else if (counts[1 - index] || direction != 0) {
      count = subtract_lanes(open_total, counts[1 - index].value_or(reserved[1 - index]));
    } else {
      if (open_total % 2 == 1) tags.add_note("ignored: an odd lane whose direction is not tagged", "lanes");
      count = open_total / 2;
    }
    lane_count += std::max(count, 1U);
    count = subtract_lanes(count, reserved[index]);
    if (count == 0) tags.add_note("assumed: one lane where the lane tags leave none for cars");
    if (count > kMaxScenarioLaneCount)
      tags.add_note(fmt::format("changed: more than {0} lanes in a direction to {0}", kMaxScenarioLaneCount));
    count = std::clamp(count, 1U, kMaxScenarioLaneCount);
  }
  return std::min(total.value_or(lane_count), 3 * kMaxScenarioLaneCount);
}

/// In m/s.
double read_speed_limit(const TagReader& tags, double default_speed_km_per_h, const RoadProperties& road) {
  std::optional<double> speed;
  for (const char* key : {"maxspeed:motorcar", "maxspeed", "zone:maxspeed", "maxspeed:type"}) {
    if (!speed) speed = tags.read_speed(key);
  }
  if (tags.is_set("maxspeed:conditional"))
    tags.add_note("ignored: conditional restrictions", "maxspeed:conditional");
  std::vector<double> speeds;
  for (const int index : {0, 1}) {
    if (road.lane_counts[index] == 0) continue;
    const std::optional<double> directed =
        tags.read_speed(std::string("maxspeed") + kDirectionSuffixes[index]);
    if (!directed && !speed)
      tags.add_note("assumed: the speed limit of the road's class, without 'maxspeed'");
    speeds.push_back(directed.value_or(speed.value_or(default_speed_km_per_h)));
  }
  if (speeds.front() != speeds.back()) tags.add_note("assumed: the lower speed limit of the two directions");
  double limit = std::ranges::min(speeds);
  if (std::isinf(limit)) {
    tags.add_note(fmt::format("assumed: {} km/h where there is no speed limit", kUnlimitedSpeedKmPerH));
    limit = kUnlimitedSpeedKmPerH;
  }
  limit = std::round(limit / kKmPerHInMPerS * 10) / 10;
  const double clamped = std::clamp(limit, kSpeedLimitRange.min, kSpeedLimitRange.max);
  if (clamped != limit) {
    tags.add_note(fmt::format("changed: speed limits to the range {} to {} m/s", kSpeedLimitRange.min,
                              kSpeedLimitRange.max));
  }
  return clamped;
}

/// The widths of the left and the right sidewalk; absent when no tag mentions them. A sidewalk that is mapped
/// as a way of its own has none.
std::optional<std::array<double, 2>> read_sidewalk_widths(const TagReader& tags) {
  std::optional<std::array<double, 2>> widths;
  for (const std::string side : {"left", "right"}) {
    const std::string key = tags.find_key({"sidewalk:" + side, "sidewalk:both", "sidewalk"});
    const std::optional<double> width =
        tags.read_width({"sidewalk:" + side + ":width", "sidewalk:both:width", "sidewalk:width"});
    if (key.empty() && !width) continue;
    if (!widths) widths.emplace();
    if (tags.has_value(key, {"", "yes", "both", "lane", side})) {
      if (!width) tags.add_note(fmt::format("assumed: {} m for a sidewalk without a width", kSidewalkWidthM));
      (*widths)[side == "left" ? 0 : 1] = width.value_or(kSidewalkWidthM);
    } else if (!tags.has_value(key, {"no", "none", "separate", "left", "right"})) {
      tags.add_note("ignored: values that are not understood", key);
    }
  }
  return widths;
}

/// Sets the width and the offset of a street. Lanes have one width, whatever the carriageway's.
void set_street_width(const TagReader& tags, double carriageway_width_m,
                      std::array<double, 2> sidewalk_widths_m, WayProperties& way) {
  const uint32_t lane_count = !way.road ? 0
                              : way.road->is_single_track
                                  ? 1
                                  : way.road->lane_counts[0] + way.road->lane_counts[1];
  std::array<double, 2> extents_m = {};
  for (const int side : {0, 1}) {
    extents_m[side] = carriageway_width_m / 2 + sidewalk_widths_m[side];
    const double min_m =
        lane_count * kLaneWidthM / 2 + std::min(sidewalk_widths_m[side], kMinClearSidewalkWidthM);
    if (!way.is_walkable || sidewalk_widths_m[side] == 0 || extents_m[side] >= min_m) continue;
    tags.add_note(fmt::format(
        "changed: streets are widened, so that their sidewalks lie beside lanes of {} m", kLaneWidthM));
    extents_m[side] = min_m;
  }
  way.width_m = extents_m[0] + extents_m[1];
  way.offset_m = (extents_m[0] - extents_m[1]) / 2;
}

}  // namespace

std::optional<bool> read_vehicle_access(const TagReader& tags) {
  for (const char* key : {"maxwidth", "maxwidth:physical"}) {
    if (parse_osm_length(tags.get_value(key)).value_or(INFINITY) < kCarWidthM) return false;
  }
  return tags.read_access({"motorcar", "motor_vehicle", "vehicle", "access"});
}

std::optional<bool> read_pedestrian_access(const TagReader& tags) {
  return tags.read_access({"foot", "access"});
}

void parse_road_tags(const TagReader& tags, double default_speed_km_per_h, WayProperties& way) {
  const std::optional<double> carriageway_width_m =
      tags.read_width({"width:carriageway", "width", "est_width", "maxwidth:physical"});
  RoadProperties road;
  const uint32_t lane_count = read_lanes(tags, carriageway_width_m, road);
  road.speed_limit = read_speed_limit(tags, default_speed_km_per_h, road);
  road.is_ring = tags.has_value("junction", {"roundabout", "circular"});
  road.is_roundabout = tags.has_value("junction", {"roundabout"}) && std::ranges::min(road.lane_counts) == 0;
  if (tags.is_set("driving_side")) tags.add_note("ignored: the driving side of single ways", "driving_side");
  if (read_vehicle_access(tags) != false) {
    way.road = road;
  } else {
    tags.add_note("left out: roads that are closed to cars");
  }

  std::optional<std::array<double, 2>> sidewalk_widths_m = read_sidewalk_widths(tags);
  const bool has_sidewalk = sidewalk_widths_m && std::ranges::max(*sidewalk_widths_m) > 0;
  const bool is_tunnel = !tags.has_value("tunnel", {"", "no", "building_passage"});
  const bool is_motorway = tags.get_value("highway").starts_with("motorway") || tags.is_set("motorroad");
  if ((is_tunnel || is_motorway) && !has_sidewalk && tags.read_access({"foot"}) != true) {
    if (way.is_walkable && !is_motorway)
      tags.add_note("assumed: no pedestrians in a road tunnel without a sidewalk");
    way.is_walkable = false;
  }
  if (way.is_walkable && !carriageway_width_m) {
    tags.add_note(fmt::format("assumed: {} m for each lane of a street without 'width'", kLaneWidthM));
    if (!sidewalk_widths_m) {
      tags.add_note(fmt::format("assumed: two sidewalks of {} m on a street without 'width' and 'sidewalk'",
                                kSidewalkWidthM));
      sidewalk_widths_m = {kSidewalkWidthM, kSidewalkWidthM};
    }
  } else if (way.is_walkable && !sidewalk_widths_m) {
    tags.add_note("assumed: no sidewalk on a street with 'width' and without 'sidewalk'");
  }
  way.is_width_tagged = carriageway_width_m.has_value();
  set_street_width(tags, carriageway_width_m.value_or(lane_count * kLaneWidthM),
                   sidewalk_widths_m.value_or(std::array<double, 2>()), way);
}

}  // namespace throng
