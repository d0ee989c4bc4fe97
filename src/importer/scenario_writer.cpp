#include "importer/scenario_writer.h"

#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.h"
#include "base/hash.h"
#include "base/units.h"
#include "scenario/coordinate_converter.h"
#include "scenario/input_file.h"
#include "scenario/text.h"
#include "storage/file_system.h"

namespace throng {
namespace {

/// `text` as UTF-8, with a space for each non-ASCII character that YAML refuses or takes for a line break.
std::string replace_unprintable(std::string_view text) {
  static const std::regex kPattern("\xC2[\x80-\x9F]|\xE2\x80[\xA8\xA9]|\xEF\xBF[\xBE\xBF]");
  return std::regex_replace(replace_invalid_utf8(text), kPattern, " ");
}

/// A JSON string is a YAML string.
std::string quote_string(const std::string& text) {
  return nlohmann::json(replace_unprintable(text)).dump();
}

std::string format_distribution(const Distribution& value) {
  if (value.kind == Distribution::Kind::kConstant) return fmt::to_string(value.center);
  if (value.kind == Distribution::Kind::kUniform)
    return fmt::format("{{uniform: [{}, {}]}}", value.min, value.max);
  return fmt::format("{{{}: [{}, {}], min: {}, max: {}}}",
                     value.kind == Distribution::Kind::kNormal ? "normal" : "lognormal", value.center,
                     value.spread, value.min, value.max);
}

/// The results of `format_item` for `items`, separated by `separator`.
template <typename Range, typename Formatter>
std::string join_items(const Range& items, const Formatter& format_item, std::string_view separator = ", ") {
  std::string text;
  for (const auto& item : items) text.append(text.empty() ? "" : separator).append(format_item(item));
  return text;
}

class ScenarioWriter {
 public:
  explicit ScenarioWriter(const Scenario& scenario) : scenario_(scenario), converter_(scenario.frame) {}

  std::string format_document() {
    text_ = fmt::format("version: 1\nname: {}\nseed: {}\nduration: {}\n{}", quote_string(scenario_.name),
                        scenario_.seed, convert_ticks_to_seconds(scenario_.duration),
                        scenario_.frame.is_geographic != 0 ? "crs: EPSG:4326\n" : "");
    if (scenario_.driving_side == DrivingSide::kLeft) text_ += "driving_side: left\n";
    append_section("profiles", scenario_.profiles);
    append_section("exits", scenario_.exits);
    append_section("zones", scenario_.zones);
    append_section("groups", scenario_.groups);
    append_section("sources", scenario_.sources);
    append_section("vehicles", scenario_.vehicles);
    append_section("events", scenario_.events);
    append_section("doors", scenario_.doors);
    append_section("connectors", scenario_.connectors);
    append_section("junctions", scenario_.junctions);
    append_section("turn_restrictions", scenario_.turn_restrictions);
    append_section("crossings", scenario_.crossings);
    append_section("roads", scenario_.roads);
    append_section("levels", scenario_.levels);
    return std::move(text_);
  }

 private:
  template <typename Spec>
  void append_section(std::string_view key, const std::vector<Spec>& specs) {
    if (!specs.empty()) text_ += fmt::format("{}:\n", key);
    for (const Spec& spec : specs) text_ += fmt::format("  - {{{}}}\n", format_fields(spec));
  }

  template <typename Spec>
  static std::string format_id(const Spec& spec) {
    return quote_string(spec.name.id);
  }

  template <typename Spec>
  std::string format_id_and_level(const Spec& spec) const {
    return fmt::format("id: {}, level: {}", format_id(spec), format_id(scenario_.levels[spec.level]));
  }

  std::string format_pair(const Point2& point) const {
    const ScenarioPoint converted = converter_.convert_to_scenario(point);
    return fmt::format("[{}, {}]", converted.x, converted.y);
  }

  std::string format_pairs(std::span<const Point2> points) const {
    return "[" + join_items(points, [&](const Point2& point) { return format_pair(point); }) + "]";
  }

  std::string format_wkt_points(std::span<const Point2> points, bool is_ring) const {
    const auto format_point = [&](const Point2& point) {
      char text[kMaxPointTextSize];
      return std::string(text, converter_.write_point(text, point, ' '));
    };
    return "(" + join_items(points, format_point) + (is_ring ? ", " + format_point(points[0]) : "") + ")";
  }

  /// WKT with a line for each ring.
  std::string format_area(const Area& area) const {
    static constexpr std::string_view kRingSeparator = ",\n      ";
    const auto format_polygon = [&](const Polygon& polygon) {
      std::string text = "(" + format_wkt_points(polygon.shell, true);
      for (const auto& hole : polygon.holes)
        text.append(kRingSeparator).append(format_wkt_points(hole, true));
      return text + ")";
    };
    const std::string polygons = join_items(area, format_polygon, kRingSeparator);
    return area.size() == 1 ? "\"POLYGON " + polygons + "\"" : "\"MULTIPOLYGON (" + polygons + ")\"";
  }

  static std::string format_flow_limit(const std::optional<double>& limit) {
    return limit ? fmt::format(", flow_limit: {}", *limit) : "";
  }

  std::string format_fields(const LevelSpec& level) const {
    return fmt::format("id: {}, elevation: {}, walkable: {}", format_id(level),
                       convert_mm_to_metres(level.elevation_mm), format_area(level.walkable));
  }

  std::string format_fields(const ConnectorSpec& connector) const {
    const auto format_end = [&](const ConnectorSpec::End& end) {
      return fmt::format("{{level: {}, edge: {}}}", format_id(scenario_.levels[end.level]),
                         format_pairs(end.edge));
    };
    constexpr const char* kInclines[] = {", incline: down", "", ", incline: up"};
    const std::string kinds[] = {"stairs", "ramp", fmt::format("escalator, speed: {}", connector.speed)};
    return fmt::format("id: {}, kind: {}, from: {}, to: {}{}{}", format_id(connector),
                       kinds[static_cast<int>(connector.kind)], format_end(connector.from),
                       format_end(connector.to), kInclines[connector.incline + 1],
                       format_flow_limit(connector.flow_limit));
  }

  std::string format_fields(const DoorSpec& door) const {
    return fmt::format("{}, line: {}{}{}", format_id_and_level(door), format_pairs(door.line),
                       format_flow_limit(door.flow_limit), door.is_oneway ? ", oneway: true" : "");
  }

  std::string format_fields(const AreaSpec& spec) const {
    return fmt::format("{}, area: {}{}{}", format_id_and_level(spec), format_area(spec.area),
                       format_flow_limit(spec.flow_limit),
                       spec.capacity ? fmt::format(", capacity: {}", *spec.capacity) : "");
  }

  static std::string format_fields(const ProfileSpec& profile) {
    return fmt::format(
        "id: {}, speed: {}, radius: {}{}", format_id(profile), format_distribution(profile.speed),
        format_distribution(profile.radius),
        profile.uninformed_share == 0 ? "" : fmt::format(", uninformed_share: {}", profile.uninformed_share));
  }

  template <typename Spec>
  static std::string format_period(const Spec& spec) {
    if (spec.end == 0) return "";
    return fmt::format(", start: {}, end: {}", convert_ticks_to_seconds(spec.start),
                       convert_ticks_to_seconds(spec.end));
  }

  std::string format_fields(const CohortSpec& cohort) const {
    const auto format_via = [&](const ViaSpec& via) {
      return fmt::format("{{zone: {}{}}}", format_id(scenario_.zones[via.zone]),
                         via.until ? fmt::format(", until: {}", convert_ticks_to_seconds(*via.until)) : "");
    };
    std::string text = fmt::format("{}, profile: {}{}", format_id_and_level(cohort),
                                   format_id(scenario_.profiles[cohort.profile]), format_period(cohort));
    if (cohort.start_delay.max > 0) text += ", start_delay: " + format_distribution(cohort.start_delay);
    if (cohort.departure) text += ", departure: " + format_distribution(*cohort.departure);
    if (!cohort.via.empty()) text += ", via: [" + join_items(cohort.via, format_via) + "]";
    text += format_exits(cohort.exits);
    if (cohort.area.empty()) return text + ", positions: " + format_pairs(cohort.positions);
    return fmt::format("{}, count: {}, area: {}", text, cohort.count, format_area(cohort.area));
  }

  std::string format_exits(const std::vector<uint32_t>& exits) const {
    const auto format_exit = [&](uint32_t exit) { return format_id(scenario_.exits[exit]); };
    return exits.empty() ? "" : ", exits: [" + join_items(exits, format_exit) + "]";
  }

  std::string format_fields(const RoadSpec& road) const {
    const std::string lines =
        join_items(road.lines, [&](auto& line) { return format_wkt_points(line, false); });
    std::string lanes = fmt::format("lanes: {}", road.lane_count);
    if (road.backward_lane_count) lanes += fmt::format(", lanes_backward: {}", *road.backward_lane_count);
    if (road.is_single_track) lanes += ", single_track: true";
    if (road.priority != 0) lanes += fmt::format(", priority: {}", road.priority);
    if (road.is_roundabout) lanes += ", roundabout: true";
    return fmt::format("{}, {}, speed_limit: {}, oneway: {}, line: \"{}\"", format_id_and_level(road), lanes,
                       road.speed_limit, road.is_oneway,
                       road.lines.size() == 1 ? "LINESTRING " + lines : "MULTILINESTRING (" + lines + ")");
  }

  /// Empty without `roads`.
  std::string format_roads(std::string_view key, const std::vector<uint32_t>& roads) const {
    const auto format_road = [&](uint32_t road) { return format_id(scenario_.roads[road]); };
    return roads.empty() ? "" : fmt::format(", {}: [{}]", key, join_items(roads, format_road));
  }

  std::string format_fields(const JunctionSpec& junction) const {
    constexpr const char* kControls[] = {"signal", "priority", "zipper"};
    const auto format_phase = [&](const SignalPhaseSpec& phase) {
      return fmt::format("{{duration: {}{}}}", phase.duration_seconds, format_roads("roads", phase.roads));
    };
    const std::string phases = fmt::format(", offset: {}, phases: [{}]", junction.offset_seconds,
                                           join_items(junction.phases, format_phase));
    return fmt::format("{}, at: {}, control: {}{}{}{}", format_id_and_level(junction),
                       format_pair(junction.at), kControls[static_cast<int>(junction.control)],
                       format_roads("major", junction.major_roads),
                       format_roads("minor", junction.minor_roads), junction.phases.empty() ? "" : phases);
  }

  std::string format_fields(const CrossingSpec& crossing) const {
    return fmt::format("{}, at: {}", format_id_and_level(crossing), format_pair(crossing.at));
  }

  std::string format_fields(const TurnRestrictionSpec& restriction) const {
    return fmt::format("id: {}, from: {}{}, to: {}{}{}", format_id(restriction),
                       format_id(scenario_.roads[restriction.from_road]),
                       format_roads("via", restriction.via_roads),
                       format_id(scenario_.roads[restriction.to_road]),
                       restriction.at ? ", at: " + format_pair(*restriction.at) : "",
                       restriction.is_only ? ", only: true" : "");
  }

  std::string format_fields(const VehicleFlowSpec& flow) const {
    return fmt::format("id: {}, count: {}, from: {}{}{}", format_id(flow), flow.count, format_pair(flow.from),
                       flow.to ? ", to: " + format_pair(*flow.to) : format_exits(flow.exits),
                       format_period(flow));
  }

  static std::string format_fields(const EventSpec& event) {
    return fmt::format("time: {}, {}: {}", convert_ticks_to_seconds(event.tick),
                       event.is_close ? "close" : "open", quote_string(event.target_id));
  }

  const Scenario& scenario_;
  CoordinateConverter converter_;
  std::string text_;
};

/// The last line of a saved file, which reveals whether `body` has been edited.
std::string format_trailer(std::string_view body) {
  return fmt::format("# checksum as generated: {:016x}\n", compute_checksum(view_as_bytes(body)));
}

bool is_unedited(std::string_view text) {
  const size_t body_size = text.size() - std::min(text.size(), format_trailer("").size());
  return text.substr(body_size) == format_trailer(text.substr(0, body_size));
}

}  // namespace

std::string format_scenario(const Scenario& scenario) {
  return ScenarioWriter(scenario).format_document();
}

std::filesystem::path save_scenario(const Scenario& scenario, std::string_view comment,
                                    const std::filesystem::path& output_directory) {
  std::filesystem::path path = output_directory / "scenario.yaml";
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error)
    throw InputError("cannot create the directory {}: {}", output_directory.string(), error.message());
  if (std::filesystem::exists(path) && !is_unedited(read_input_file(path))) {
    throw InputError("{} exists and was edited or not generated; remove it or choose another --output",
                     path.string());
  }
  const std::string body = fmt::format("# {}\n{}", replace_unprintable(comment), format_scenario(scenario));
  get_system_file_system().replace_file(path, view_as_bytes(body + format_trailer(body)));
  return path;
}

}  // namespace throng
