#include "importer/osm/osm_tags.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string_view>

namespace throng {
namespace {

constexpr double kLaneWidthM = 3.5;
constexpr double kPavementWidthM = 1.5;
constexpr double kMinPathWidthM = 1.5;
constexpr double kMaxPathWidthM = 30;
constexpr double kMaxLaneCount = 4;

/// The defaults for a value of `highway`.
struct HighwayClass {
  std::string_view name;
  int rank = 0;
  /// Only for a way without vehicles.
  double width_m = 0;
  /// Zero when the way is not imported as a road.
  double speed_km_per_h = 0;
};

constexpr HighwayClass kHighwayClasses[] = {
    {"motorway", 3, 0, 100},
    {"trunk", 3, 0, 80},
    {"primary", 3, 0, 50},
    {"secondary", 3, 0, 50},
    {"tertiary", 2, 0, 50},
    {"residential", 2, 0, 30},
    {"unclassified", 2, 0, 30},
    {"road", 2, 0, 30},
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
    {"steps", 0, 2.5},
};

std::string_view get_tag(const osmium::TagList& tags, const char* key) {
  return tags.get_value_by_key(key, "");
}

bool has_any_value(const osmium::TagList& tags, const char* key,
                   std::initializer_list<std::string_view> values) {
  return std::ranges::find(values, get_tag(tags, key)) != values.end();
}

/// The positive number that starts a tag such as "2,5 m" or "30 mph", converted to metres or km/h.
std::optional<double> parse_quantity(const osmium::TagList& tags, const char* key) {
  std::string text(get_tag(tags, key));
  std::ranges::replace(text, ',', '.');
  double value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  if (!std::isfinite(value) || value <= 0) return std::nullopt;
  if (text.ends_with("mph")) return value * 1.609344;
  if (text.ends_with("cm")) return value / 100;
  return text.ends_with("ft") || text.find('\'') != std::string::npos ? value * 0.3048 : value;
}

void parse_road_tags(const osmium::TagList& tags, const HighwayClass& highway, WayProperties& way) {
  const bool is_implied_oneway =
      highway.name == "motorway" || has_any_value(tags, "junction", {"roundabout", "circular"});
  if (has_any_value(tags, "oneway", {"yes", "true", "1"}) ||
      (is_implied_oneway && get_tag(tags, "oneway") != "no")) {
    way.direction = 1;
  }
  if (has_any_value(tags, "oneway", {"-1", "reverse"})) way.direction = -1;
  const int direction_count = way.direction == 0 ? 2 : 1;
  way.lane_count = static_cast<uint32_t>(
      std::clamp(parse_quantity(tags, "lanes").value_or(1) / direction_count, 1.0, kMaxLaneCount));
  const double speed_km_per_h =
      std::clamp(parse_quantity(tags, "maxspeed").value_or(highway.speed_km_per_h), 5.0, 130.0);
  way.speed_limit = std::round(speed_km_per_h / 3.6 * 10) / 10;
  way.width_m = direction_count * way.lane_count * kLaneWidthM + 2 * kPavementWidthM;
  way.is_drivable =
      std::ranges::none_of(std::array{"access", "vehicle", "motor_vehicle", "motorcar"},
                           [&](const char* key) { return has_any_value(tags, key, {"no", "private"}); });

  const bool is_tunnel = !has_any_value(tags, "tunnel", {"", "no", "building_passage"});
  const bool has_pavement = has_any_value(tags, "foot", {"yes", "designated"}) ||
                            has_any_value(tags, "sidewalk", {"both", "left", "right", "yes"});
  if ((is_tunnel || highway.name == "motorway" || get_tag(tags, "motorroad") == "yes") && !has_pavement) {
    way.is_walkable = false;
  }
  way.is_grade_separated = !way.is_walkable && (is_tunnel || !has_any_value(tags, "bridge", {"", "no"}));
}

}  // namespace

std::optional<WayProperties> parse_way_tags(const osmium::TagList& tags) {
  std::string_view name = get_tag(tags, "highway");
  if (name.ends_with("_link")) name.remove_suffix(std::string_view("_link").size());
  const HighwayClass* highway = std::ranges::find(kHighwayClasses, name, &HighwayClass::name);
  if (highway == std::end(kHighwayClasses)) return std::nullopt;
  WayProperties way;
  way.name = tags.get_value_by_key("name", tags.get_value_by_key("ref", ""));
  way.rank = highway->rank;
  way.is_walkable = get_tag(tags, "foot") != "no";
  way.is_steps = name == "steps";
  way.width_m =
      std::clamp(parse_quantity(tags, "width").value_or(highway->width_m), kMinPathWidthM, kMaxPathWidthM);
  if (highway->speed_km_per_h > 0) parse_road_tags(tags, *highway, way);
  if (!way.is_walkable && !way.is_drivable) return std::nullopt;
  return way;
}

bool is_square(const osmium::TagList& tags, bool is_relation) {
  const bool is_area = is_relation || get_tag(tags, "area") == "yes";
  return (is_area && has_any_value(tags, "highway", {"pedestrian", "footway", "living_street", "service"})) ||
         get_tag(tags, "place") == "square" || has_any_value(tags, "area:highway", {"pedestrian", "footway"});
}

std::optional<std::string> get_terminal_name(const osmium::TagList& tags) {
  const std::string name(get_tag(tags, "name"));
  if (get_tag(tags, "amenity") == "ferry_terminal") return "ferry " + name;
  if (!has_any_value(tags, "railway", {"station", "halt"}) ||
      !has_any_value(tags, "station", {"", "train"})) {
    return std::nullopt;
  }
  return "station " + name;
}

bool is_stadium(const osmium::TagList& tags) {
  return get_tag(tags, "leisure") == "stadium" || get_tag(tags, "building") == "stadium";
}

}  // namespace throng
