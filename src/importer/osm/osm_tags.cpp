#include "importer/osm/osm_tags.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "importer/osm/road_tags.h"

namespace throng {
namespace {

constexpr double kEscalatorWidthM = 1;
constexpr double kTurnstileWidthM = 0.6;
/// A slip road gives way to the roads that it joins, from tertiary upwards.
constexpr int32_t kLinkPriority = 20;
/// A signed priority road precedes the others of its class.
constexpr int32_t kSignedPriorityBonus = 5;
constexpr const char* kClosedNote = "left out: ways and areas that are closed to pedestrians";

/// The defaults for a value of `highway`, a platform or a pier.
struct HighwayClass {
  std::string_view name;
  int rank = 0;
  /// Only for a way without vehicles.
  double width_m = 0;
  /// Zero when the way is not imported as a road.
  double speed_km_per_h = 0;
  int32_t priority = 0;
};

constexpr HighwayClass kHighwayClasses[] = {
    {"motorway", 3, 0, 100, 70},
    {"trunk", 3, 0, 80, 60},
    {"primary", 3, 0, 50, 50},
    {"secondary", 3, 0, 50, 40},
    {"tertiary", 2, 0, 50, 30},
    {"residential", 2, 0, 30, 10},
    {"unclassified", 2, 0, 30, 10},
    {"road", 2, 0, 30, 10},
    {"living_street", 2, 0, 10},
    {"service", 1, 4},
    {"busway", 1, 4},
    {"pedestrian", 1, 6},
    {"track", 0, 3},
    {"footway", 0, 2.5},
    {"cycleway", 0, 2.5},
    {"path", 0, 2},
    {"bridleway", 0, 2},
    {"corridor", 0, 2.5},
    {"platform", 0, 3},
    {"pier", 0, 2},
    {"steps", 0, 2.5},
};

bool is_platform(const TagReader& tags) {
  return tags.has_value("railway", {"platform"}) || tags.has_value("public_transport", {"platform"}) ||
         tags.has_value("highway", {"platform"});
}

bool is_railway_platform(const TagReader& tags) {
  return tags.has_value("railway", {"platform"}) ||
         (is_platform(tags) && (tags.is_set("train") || tags.is_set("subway")));
}

/// Only a pier is walkable unless its tags say so.
bool is_pier(const TagReader& tags) {
  return tags.has_value("man_made", {"pier"}) ||
         (tags.has_value("man_made", {"quay", "breakwater", "groyne", "dyke"}) &&
          tags.read_access({"foot"}) == true);
}

/// "construction" or "proposed" for an object that is not built yet, otherwise empty.
std::string_view get_unbuilt_state(const TagReader& tags) {
  // A street stays open while a railway is planned along it.
  const char* key =
      tags.is_set("highway") && !tags.has_value("highway", {"platform"}) ? "highway" : "railway";
  return tags.has_value(key, {"construction", "proposed"}) ? tags.get_value(key) : "";
}

/// A platform is known by its `ref`, and most other objects by their `name`.
std::string read_name(const TagReader& tags) {
  return std::string(tags.get_value(is_platform(tags) ? tags.find_key({"local_ref", "ref", "name"})
                                                      : tags.find_key({"name", "ref"})));
}

int read_incline(const TagReader& tags) {
  const std::string_view incline = tags.get_value("incline");
  if (incline == "down" || incline.starts_with('-')) return -1;
  return incline == "up" || incline.find_first_of("123456789") != std::string_view::npos ? 1 : 0;
}

int32_t read_priority(const TagReader& tags, const HighwayClass& highway) {
  return (tags.get_value("highway").ends_with("_link") ? kLinkPriority : highway.priority) +
         (tags.has_value("priority_road", {"designated", "yes", "yes_unposted"}) ? kSignedPriorityBonus : 0);
}

void parse_control_tags(const TagReader& tags, NodeProperties& node) {
  if (tags.has_value("highway", {"mini_roundabout"}))
    tags.add_note("assumed: a plain junction for a mini-roundabout");
  if (tags.has_value("highway", {"stop", "give_way"})) node.control = NodeProperties::Control::kGiveWay;
  if (tags.has_value("highway", {"traffic_signals"}) &&
      !tags.has_value("traffic_signals", {"blinker", "continuous_green", "crossing", "emergency",
                                          "level_crossing", "pedestrian_crossing", "ramp_meter"})) {
    node.control = NodeProperties::Control::kSignal;
  } else if (tags.has_value("highway", {"traffic_signals"}) ||
             tags.has_value("crossing", {"traffic_signals"})) {
    tags.add_note("ignored: traffic signals for pedestrians or other purposes");
  }
  const std::string key = tags.find_key({"traffic_signals:direction", "stop:direction", "direction"});
  node.control_direction = tags.has_value(key, {"forward"}) ? 1 : tags.has_value(key, {"backward"}) ? -1 : 0;
}

void parse_path_tags(const TagReader& tags, const HighwayClass& highway, WayProperties& way) {
  if (highway.name == "steps") way.kind = WayProperties::Kind::kSteps;
  if (highway.name == "steps" && tags.has_value("conveying", {"forward", "backward"})) {
    way.kind = WayProperties::Kind::kEscalator;
    way.belt_direction = tags.has_value("conveying", {"forward"}) ? 1 : -1;
  } else if (tags.is_set("conveying")) {
    tags.add_note("assumed: moving walkways, and escalators without a direction, stand still");
  }
  const double default_width_m = tags.is_set("conveying") ? kEscalatorWidthM : highway.width_m;
  const std::optional<double> width_m = tags.read_width({"maxwidth:physical", "width", "est_width"});
  if (!width_m) {
    const char* key = highway.name == "pier"     ? "man_made"
                      : tags.is_set("conveying") ? "conveying highway"
                                                 : "highway";
    tags.add_note(fmt::format("assumed: {} m for {}={} without 'width'", default_width_m, key, highway.name));
  }
  way.is_width_tagged = width_m.has_value();
  way.width_m = width_m.value_or(default_width_m);
}

}  // namespace

std::optional<WayProperties> parse_way_tags(const TagReader& tags) {
  std::string_view name = tags.is_set("highway") ? tags.get_value("highway")
                          : is_platform(tags)    ? "platform"
                                                 : "pier";
  if (name.ends_with("_link")) name.remove_suffix(std::string_view("_link").size());
  const HighwayClass* highway = std::ranges::find(kHighwayClasses, name, &HighwayClass::name);
  const std::string_view state = get_unbuilt_state(tags);
  if (highway == std::end(kHighwayClasses) || !state.empty()) {
    tags.add_note("left out: other kinds of way", name == "platform" ? "railway" : "highway");
    // This is a closed way: it keeps the ways at its ends apart.
    return state == "construction" ? std::optional(WayProperties()) : std::nullopt;
  }
  WayProperties way;
  way.name = read_name(tags);
  way.rank = highway->rank;
  way.is_railway_platform = is_railway_platform(tags);
  way.is_pier = name == "pier";
  way.is_crossing = tags.has_value(tags.find_key({"footway", "path", "cycleway"}), {"crossing"});
  way.is_walkable = read_pedestrian_access(tags) != false;
  if (!way.is_walkable) tags.add_note(kClosedNote);
  if (highway->speed_km_per_h > 0) {
    parse_road_tags(tags, highway->speed_km_per_h, way);
    if (way.road) way.road->priority = read_priority(tags, *highway);
  } else if (way.is_walkable) {
    parse_path_tags(tags, *highway, way);
  }
  if (!way.is_walkable && !way.road) return way;
  if (tags.is_set("oneway:foot") || (tags.is_set("oneway") && !tags.is_set("conveying") &&
                                     tags.has_value("highway", {"footway", "steps", "corridor"})))
    tags.add_note("ignored: one-way rules for pedestrians");
  way.floors = tags.read_floors();
  way.incline = read_incline(tags);
  return way;
}

NodeProperties parse_node_tags(const TagReader& tags) {
  NodeProperties node;
  parse_control_tags(tags, node);
  node.is_crossing =
      !tags.has_value("crossing", {"no"}) &&
      (tags.has_value("highway", {"crossing"}) || (tags.is_set("crossing") && !tags.is_set("railway")));
  node.is_elevator = tags.has_value("highway", {"elevator"});
  node.is_dead_end = tags.is_set("noexit") || tags.has_value("highway", {"turning_circle", "turning_loop"});
  node.is_entrance = tags.is_set("entrance") || tags.has_value("barrier", {"gate", "entrance", "turnstile"});
  const FloorRange floors = tags.read_floors();
  node.is_repeated = floors.min != floors.max || tags.is_set("repeat_on");
  if (floors.source == FloorRange::Source::kLevel && !node.is_repeated) node.floor = floors.min;
  if (!tags.is_set("barrier") && !tags.is_set("entrance") && !tags.is_set("door")) return node;

  const bool is_turnstile =
      tags.has_value("barrier", {"turnstile", "full-height_turnstile", "kissing_gate", "stile"});
  // A locked boom stops cars, and pedestrians walk round it.
  const bool is_boom = tags.has_value("barrier", {"lift_gate", "swing_gate", "chain", "bollard", "block"});
  const bool is_gate =
      tags.has_value("barrier", {"", "no", "gate", "sliding_gate", "lift_gate", "swing_gate", "bump_gate",
                                 "hampshire_gate", "entrance", "toll_booth", "border_control", "cattle_grid",
                                 "sally_port", "height_restrictor", "arch", "kerb"});
  const bool is_locked = tags.has_value("locked", {"yes"});
  const std::optional<bool> has_pedestrian_access =
      is_boom ? tags.read_access({"foot"}) : read_pedestrian_access(tags);
  // A node marks a cliff beside its way.
  const bool is_wall = is_fence(tags) && !tags.has_value("natural", {"cliff"});
  node.blocks_pedestrians = !has_pedestrian_access.value_or(!is_wall) ||
                            (is_locked && !is_boom && tags.read_access({"foot"}) != true);
  // The general `access` of a bollard opens it only to those who fit through.
  const std::optional<bool> has_vehicle_access =
      is_gate ? read_vehicle_access(tags) : tags.read_access({"motorcar", "motor_vehicle", "vehicle"});
  node.blocks_vehicles = !has_vehicle_access.value_or(is_gate) || is_locked;
  // Fire exits are closed to the public until there is an evacuation.
  if (!is_locked && (tags.has_value("entrance", {"emergency"}) || tags.has_value("exit", {"emergency"})))
    node.blocks_pedestrians = false;
  node.is_opening =
      !node.blocks_pedestrians && !tags.has_value("barrier", {"kerb"}) &&
      (is_gate || is_turnstile || is_boom || node.is_entrance || has_pedestrian_access == true ||
       tags.has_value("barrier",
                      {"wicket_gate", "door", "cycle_barrier", "motorcycle_barrier", "horse_stile"}));
  node.opening_width_m = tags.read_width({"maxwidth:physical", "width"});
  if (is_boom && node.opening_width_m) {
    tags.add_note("ignored: the widths of bollards and booms, which pedestrians pass on either side");
    node.opening_width_m.reset();
  }
  if (is_gate && node.opening_width_m.value_or(INFINITY) < kCarWidthM) node.blocks_vehicles = true;
  if (is_turnstile && !node.opening_width_m) {
    tags.add_note(fmt::format("assumed: one opening of {} m for a turnstile or stile without 'width'",
                              kTurnstileWidthM));
    node.opening_width_m = kTurnstileWidthM;
  }
  return node;
}

std::optional<OsmArea::Kind> get_area_kind(const TagReader& tags) {
  if (tags.has_value("leisure", {"stadium"}) || tags.has_value("building", {"stadium"}))
    return OsmArea::Kind::kStadium;
  if (tags.has_value("area", {"no"})) return std::nullopt;
  if (is_railway_platform(tags)) return OsmArea::Kind::kRailwayPlatform;
  const bool is_area = tags.is_relation() || tags.has_value("area", {"yes"});
  if ((is_area &&
       tags.has_value("highway", {"pedestrian", "footway", "corridor", "living_street", "service"})) ||
      (is_pier(tags) && (is_area || !tags.is_set("highway"))) || is_platform(tags) ||
      tags.has_value("place", {"square"}) || tags.has_value("indoor", {"corridor", "area"}) ||
      tags.has_value("area:highway", {"pedestrian", "footway"})) {
    return OsmArea::Kind::kSquare;
  }
  return std::nullopt;
}

std::optional<OsmArea> parse_area_tags(const TagReader& tags, OsmArea::Kind kind) {
  OsmArea area = {kind, read_name(tags)};
  if (kind == OsmArea::Kind::kStadium) {
    area.capacity = tags.read_large_count("capacity");
    return area;
  }
  if (!get_unbuilt_state(tags).empty()) {
    tags.add_note("left out: areas that are proposed or under construction");
    return std::nullopt;
  }
  if (read_pedestrian_access(tags) == false) {
    tags.add_note(kClosedNote);
    return std::nullopt;
  }
  area.floors = tags.read_floors();
  if (area.floors.min == area.floors.max) return area;
  tags.add_note("left out: areas on several levels", "level");
  return std::nullopt;
}

bool is_fence(const TagReader& tags) {
  return tags.has_value("barrier", {"fence", "wall", "retaining_wall", "city_wall", "hedge", "ditch",
                                    "guard_rail", "handrail"}) ||
         tags.has_value("indoor", {"wall"}) || tags.has_value("natural", {"cliff"});
}

bool is_route(const TagReader& tags) {
  return tags.is_set("highway") || is_platform(tags) || is_pier(tags);
}

std::optional<OsmTerminal::Kind> get_terminal_kind(const TagReader& tags) {
  if (tags.has_value("amenity", {"ferry_terminal"})) return OsmTerminal::Kind::kFerry;
  if (tags.has_value("railway", {"station", "halt"})) return OsmTerminal::Kind::kStation;
  return std::nullopt;
}

}  // namespace throng
