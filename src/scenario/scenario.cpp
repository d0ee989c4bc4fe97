#include "scenario/scenario.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <unordered_map>

#include "base/units.h"
#include "scenario/distribution_reader.h"
#include "scenario/geometry_reader.h"
#include "scenario/geometry_text.h"
#include "scenario/input_file.h"
#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr std::string_view kDefaultProfileId = "adult";
constexpr Distribution kDefaultSpeed = {Distribution::Kind::kNormal, 1.34, 0.26, 0.56, 2.12};
constexpr Distribution kDefaultRadius = {Distribution::Kind::kConstant, 0.15, 0, 0.15, 0.15};

/// A section of the file that lists objects with IDs.
struct Section {
  std::string_view key;
  std::string_view noun;

  bool operator==(const Section&) const = default;
};

constexpr Section kLevels = {"levels", "level"};
constexpr Section kConnectors = {"connectors", "connector"};
constexpr Section kDoors = {"doors", "door"};
constexpr Section kExits = {"exits", "exit"};
constexpr Section kZones = {"zones", "zone"};
constexpr Section kProfiles = {"profiles", "profile"};
constexpr Section kGroups = {"groups", "group"};
constexpr Section kSources = {"sources", "source"};
constexpr Section kRoads = {"roads", "road"};
constexpr Section kVehicles = {"vehicles", "vehicle flow"};

const std::string& parse_id(const YamlNode& node) {
  const std::string& id = parse_text(node);
  if (id.size() > kMaxScenarioIdSize) {
    throw LineError(node.line, "{} is longer than the limit of {} bytes", quote_text(id), kMaxScenarioIdSize);
  }
  if (std::ranges::any_of(id, [](unsigned char byte) { return byte < ' ' || byte == 0x7F; })) {
    throw LineError(node.line, "{} contains a line break or another control character", quote_text(id));
  }
  return id;
}

/// Calls `visit` for each item of a list, or for a value that stands for a list of one.
template <typename Visitor>
void visit_items(const YamlNode& node, size_t max_size, const Visitor& visit) {
  if (node.kind != YamlNode::Kind::kSequence) return visit(node);
  for (const YamlNode* item : parse_list(node, max_size)) visit(*item);
}

/// Reads the sections in an order in which each references only earlier ones.
class ScenarioParser {
  struct OmittedProfileKeys {
    bool is_speed_omitted = false;
    bool is_radius_omitted = false;
    bool is_share_omitted = false;
  };

 public:
  explicit ScenarioParser(const std::filesystem::path& path) : errors_(path), geometry_(path.parent_path()) {
    scenario_.path = path;
    scenario_.name = replace_invalid_utf8(path.stem().string());
    scenario_.duration = kDefaultScenarioDuration;
  }

  Scenario parse_document(const std::string& text) {
    try {
      check_vertex_limit(count_text_vertices(text), 1);
      const YamlDocument document(text);
      geometry_.check_vertex_count(document.get_root());
      if (document.get_root().kind == YamlNode::Kind::kNull) throw LineError(1, "the scenario is empty");
      MappingReader::read_mapping(errors_, document.get_root(), "", [&](MappingReader& root) {
        read_settings(root);
        read_sections(root);
      });
    } catch (const LineError& error) {
      errors_.add_error(error.get_line(), error.what());
    }
    errors_.throw_if_any();
    return std::move(scenario_);
  }

 private:
  struct Definition {
    Section section;
    uint32_t index = 0;
    uint32_t line = 0;
  };

  void read_settings(MappingReader& root) {
    root.read_optional("$schema", parse_text);
    root.read_optional("version", [](auto& value) {
      if (parse_number(value) != 1)
        throw LineError(value.line, "{} is not supported; expected 1", value.text);
    });
    root.read_optional("name", [&](auto& value) {
      if (value.kind != YamlNode::Kind::kScalar || !value.text.empty()) scenario_.name = parse_text(value);
    });
    root.read_optional("seed", [&](auto& value) { scenario_.seed = parse_integer(value, 0, UINT64_MAX); });
    root.read_optional("duration", [&](auto& value) { scenario_.duration = parse_time(value); });
    root.read_optional("crs", [&](auto& value) { geometry_.read_crs(value); });
  }

  void read_sections(MappingReader& root) {
    root.read_required(kLevels.key, [&](auto& list) { read_levels(list); });
    read_section(root, kConnectors, scenario_.connectors, &ScenarioParser::read_connector);
    read_section(root, kDoors, scenario_.doors, &ScenarioParser::read_door);
    if (read_section(root, kExits, scenario_.exits, &ScenarioParser::read_exit) && scenario_.exits.empty()) {
      root.add_error("'exits' is required, with at least one exit");
    }
    read_section(root, kZones, scenario_.zones, &ScenarioParser::read_area);
    read_section(root, kProfiles, scenario_.profiles, &ScenarioParser::read_profile);
    add_default_profile();
    read_section(root, kGroups, scenario_.groups, &ScenarioParser::read_group);
    read_section(root, kSources, scenario_.sources, &ScenarioParser::read_source);
    read_section(root, kRoads, scenario_.roads, &ScenarioParser::read_road);
    read_section(root, kVehicles, scenario_.vehicles, &ScenarioParser::read_vehicle_flow);
    root.read_optional("events", [&](auto& list) { read_events(list); });
    if (geometry_.get_crs() != kGeographicCrs) scenario_.projected_crs = geometry_.get_crs();
    if (errors_.get_error_count() == 0 && agent_count_ == 0) {
      root.add_error(
          "the scenario has no agents; add 'groups', 'sources' or 'vehicles' with a count above 0");
    }
  }

  /// Appends a Spec for each item of `list`, a faulty one too, so that references to it cause no more errors.
  template <typename Spec, typename FieldReader>
  void read_objects(const YamlNode& list, const Section& section, std::vector<Spec>& specs,
                    const FieldReader& read_fields) {
    for (const YamlNode* item : parse_list(list, kMaxScenarioSectionSize)) {
      const auto index = static_cast<uint32_t>(specs.size());
      Spec& spec = specs.emplace_back();
      spec.name.line = item->line;
      const std::string prefix = fmt::format("{} number {}: ", section.noun, index + 1);
      MappingReader::read_mapping(errors_, *item, prefix, [&](MappingReader& reader) {
        if (reader.read_required("id", [&](auto& value) { spec.name.id = parse_id(value); })) {
          reader.set_prefix(fmt::format("'{}': ", spec.name.id));
          const auto [first, is_new] =
              definitions_.emplace(spec.name.id, Definition{section, index, item->line});
          if (!is_new) {
            reader.add_error(fmt::format("duplicate ID; the {} on line {} has it too",
                                         first->second.section.noun, first->second.line));
          }
        }
        std::invoke(read_fields, *this, reader, spec);
      });
    }
  }

  /// Returns whether the section is absent or has no fault.
  template <typename Spec, typename FieldReader>
  bool read_section(MappingReader& root, const Section& section, std::vector<Spec>& specs,
                    const FieldReader& read_fields) {
    return root.read_optional(section.key, [&](auto& list) {
      read_objects(list, section, specs, read_fields);
    }) || !root.has_value(section.key);
  }

  /// The index of the object of one of `sections` that `node` names.
  uint32_t resolve_reference(const YamlNode& node, std::initializer_list<Section> sections) const {
    const auto is_accepted = [&](const Definition& definition) {
      return std::ranges::find(sections, definition.section) != sections.end();
    };
    const auto entry = definitions_.find(parse_text(node));
    if (entry != definitions_.end() && is_accepted(entry->second)) return entry->second.index;
    std::vector<std::string_view> nouns;
    for (const Section& section : sections) nouns.push_back(section.noun);
    std::vector<std::string_view> candidates;
    for (const auto& [id, definition] : definitions_) {
      if (is_accepted(definition)) candidates.push_back(id);
    }
    throw LineError(
        node.line, "no {} has the ID {}{}", fmt::join(nouns, " or "), node.describe_value(),
        entry == definitions_.end()
            ? suggest_spelling(node.text, candidates)
            : fmt::format("; it names the {} on line {}", entry->second.section.noun, entry->second.line));
  }

  /// `level` may be omitted when the scenario has only one.
  void read_level_reference(MappingReader& reader, uint32_t& level) {
    const auto resolve = [&](const YamlNode& value) {
      if (!scenario_.levels.empty()) level = resolve_reference(value, {kLevels});
    };
    scenario_.levels.size() > 1 ? reader.read_required("level", resolve)
                                : reader.read_optional("level", resolve);
  }

  /// The frame depends on all levels, so their geometry is converted in a second pass.
  void read_levels(const YamlNode& list) {
    std::vector<std::pair<const YamlNode*, std::string>> walkables;
    const auto read_level = [&](ScenarioParser&, MappingReader& reader, LevelSpec& level) {
      reader.read_optional("elevation", [&](auto& value) {
        level.elevation_mm = std::lround(parse_number(value, kElevationRange) * kMillimetresPerMetre);
      });
      reader.read_required("walkable", [&](auto& value) {
        geometry_.extend_frame(value);
        walkables.emplace_back(&value, reader.get_value_prefix());
      });
    };
    read_objects(list, kLevels, scenario_.levels, read_level);
    if (walkables.size() != scenario_.levels.size()) return;
    if (walkables.empty()) throw LineError(list.line, "expected at least one level");
    for (size_t index = 0; const auto& [node, prefix] : walkables) {
      try {
        if (index == 0) scenario_.frame = geometry_.choose_frame(node->line);
        scenario_.levels[index].walkable = geometry_.read_area(*node, &scenario_.levels[index]);
      } catch (const LineError& error) {
        errors_.add_error(error.get_line(), prefix + error.what());
      }
      ++index;
    }
  }

  static void read_flow_limit(MappingReader& reader, std::optional<double>& limit) {
    reader.read_optional("flow_limit", [&](auto& value) { limit = parse_number(value, kFlowLimitRange); });
  }

  void read_connector(MappingReader& reader, ConnectorSpec& connector) {
    constexpr std::string_view kKinds[] = {"stairs", "ramp", "escalator"};
    const auto read_end = [&](const YamlNode& node, ConnectorSpec::End& end) {
      reader.read_nested(node, [&](MappingReader& end_reader) {
        read_level_reference(end_reader, end.level);
        end_reader.read_required("edge", [&](auto& value) { geometry_.read_segment(value, end.edge); });
      });
    };
    const bool has_kind = reader.read_optional("kind", [&](auto& value) {
      connector.kind = static_cast<ConnectorSpec::Kind>(parse_choice(value, kKinds));
    });
    reader.read_required("from", [&](auto& value) { read_end(value, connector.from); });
    reader.read_required("to", [&](auto& value) { read_end(value, connector.to); });
    reader.read_optional("speed", [&](auto& value) {
      if (connector.kind != ConnectorSpec::Kind::kEscalator && has_kind == reader.has_value("kind")) {
        throw LineError(value.line, "only 'kind: escalator' has a belt speed");
      }
      connector.speed = parse_number(value, kBeltSpeedRange);
    });
    reader.read_optional("incline", [&](auto& value) {
      static constexpr std::string_view kInclines[] = {"up", "down"};
      connector.incline = parse_choice(value, kInclines) == 0 ? 1 : -1;
    });
    read_flow_limit(reader, connector.flow_limit);
  }

  void read_door(MappingReader& reader, DoorSpec& door) {
    read_level_reference(reader, door.level);
    reader.read_required("line", [&](auto& value) { geometry_.read_segment(value, door.line); });
    reader.read_optional("oneway", [&](auto& value) { door.is_oneway = parse_boolean(value); });
    read_flow_limit(reader, door.flow_limit);
  }

  void read_area(MappingReader& reader, AreaSpec& spec) {
    read_level_reference(reader, spec.level);
    reader.read_required("area", [&](auto& value) { spec.area = geometry_.read_area(value); });
  }

  void read_exit(MappingReader& reader, AreaSpec& exit) {
    read_area(reader, exit);
    read_flow_limit(reader, exit.flow_limit);
    reader.read_optional(
        "capacity", [&](auto& value) { exit.capacity = parse_integer(value, 1, kMaxScenarioAgentCount); });
  }

  void read_profile(MappingReader& reader, ProfileSpec& profile) {
    profile.speed = kDefaultSpeed;
    profile.radius = kDefaultRadius;
    OmittedProfileKeys& omitted = omitted_profile_keys_[&profile - scenario_.profiles.data()];
    omitted.is_speed_omitted = !reader.read_optional(
        "speed", [&](auto& value) { profile.speed = read_distribution(reader, value, kWalkingSpeedRange); });
    omitted.is_radius_omitted = !reader.read_optional(
        "radius", [&](auto& value) { profile.radius = read_distribution(reader, value, kBodyRadiusRange); });
    omitted.is_share_omitted = !reader.read_optional("uninformed_share", [&](auto& value) {
      profile.uninformed_share = parse_number(value, kShareRange);
    });
  }

  /// The file may define the default profile itself, at any index. It supplies the keys that the others omit.
  void add_default_profile() {
    auto& profiles = scenario_.profiles;
    default_profile_ =
        std::ranges::find(profiles, kDefaultProfileId, [](auto& profile) { return profile.name.id; }) -
        profiles.begin();
    if (default_profile_ == profiles.size()) profiles.push_back(make_default_profile());
    const ProfileSpec defaults = profiles[default_profile_];
    for (const auto& [index, omitted] : omitted_profile_keys_) {
      if (omitted.is_speed_omitted) profiles[index].speed = defaults.speed;
      if (omitted.is_radius_omitted) profiles[index].radius = defaults.radius;
      if (omitted.is_share_omitted) profiles[index].uninformed_share = defaults.uninformed_share;
    }
  }

  /// Adds one cohort of `count` agents to the totals; each limit is reported once.
  void count_cohort(MappingReader& reader, uint32_t count) {
    if (++cohort_count_ == kMaxScenarioCohortCount + 1) {
      reader.add_error(fmt::format("groups, sources and vehicle flows together exceed the limit of {}",
                                   kMaxScenarioCohortCount));
      // Repairing the areas of the rest would only delay the refusal.
      errors_.throw_if_any();
    }
    if (agent_count_ <= kMaxScenarioAgentCount && agent_count_ + count > kMaxScenarioAgentCount) {
      reader.add_error(fmt::format("the agents together exceed the limit of {}", kMaxScenarioAgentCount));
    }
    agent_count_ += count;
  }

  static void read_count(MappingReader& reader, uint32_t& count) {
    reader.read_required("count",
                         [&](auto& value) { count = parse_integer(value, 0, kMaxScenarioAgentCount); });
  }

  static void read_period(MappingReader& reader, Tick& start, Tick& end) {
    reader.read_optional("start", [&](auto& value) { end = start = parse_time(value); });
    reader.read_optional("end", [&](auto& value) {
      end = parse_time(value);
      if (end < start) {
        throw LineError(value.line, "{} s is before start, {} s", value.text,
                        convert_ticks_to_seconds(start));
      }
    });
  }

  void read_via(MappingReader& reader, const YamlNode& node, ViaSpec& via) {
    const auto resolve_zone = [&](const YamlNode& value) { via.zone = resolve_reference(value, {kZones}); };
    if (node.kind == YamlNode::Kind::kScalar) return resolve_zone(node);
    reader.read_nested(node, [&](MappingReader& via_reader) {
      via_reader.read_required("zone", resolve_zone);
      via_reader.read_optional("until", [&](auto& value) { via.until = parse_time(value); });
    });
  }

  /// The keys that groups and sources share.
  void read_behavior(MappingReader& reader, CohortSpec& cohort) {
    cohort.profile = default_profile_;
    reader.read_optional("profile", [&](auto& value) {
      if (value.text != kDefaultProfileId) cohort.profile = resolve_reference(value, {kProfiles});
    });
    reader.read_optional("via", [&](auto& list) {
      visit_items(list, kMaxScenarioViaCount,
                  [&](auto& item) { read_via(reader, item, cohort.via.emplace_back()); });
    });
    read_exit_set(reader, cohort.exits);
    count_cohort(reader, cohort.count);
  }

  void read_exit_set(MappingReader& reader, std::vector<uint32_t>& exits) {
    reader.read_optional("exits", [&](auto& list) {
      visit_items(list, kMaxScenarioSectionSize,
                  [&](auto& item) { exits.push_back(resolve_reference(item, {kExits})); });
      if (exits.empty()) throw LineError(list.line, "the list is empty; omit the key to allow all exits");
      std::ranges::sort(exits);
      exits.erase(std::unique(exits.begin(), exits.end()), exits.end());
    });
  }

  void read_population(MappingReader& reader, CohortSpec& cohort) {
    reader.read_required("area", [&](auto& value) { cohort.area = geometry_.read_area(value); });
    read_count(reader, cohort.count);
  }

  void read_group(MappingReader& reader, CohortSpec& group) {
    read_level_reference(reader, group.level);
    reader.read_optional("positions", [&](auto& value) {
      group.positions = geometry_.read_points(value);
      group.count = group.positions.size();
    });
    if (reader.has_value("positions")) {
      for (const std::string_view key : {"area", "count"}) {
        reader.read_optional(key, [](auto& value) {
          throw LineError(value.line, "a group has either 'positions', or 'area' and 'count'");
        });
      }
    } else {
      read_population(reader, group);
    }
    reader.read_optional("start_delay", [&](auto& value) {
      group.start_delay = read_distribution(reader, value, kTimeRange);
    });
    read_behavior(reader, group);
  }

  void read_source(MappingReader& reader, CohortSpec& source) {
    read_level_reference(reader, source.level);
    read_population(reader, source);
    read_period(reader, source.start, source.end);
    read_behavior(reader, source);
  }

  void read_road(MappingReader& reader, RoadSpec& road) {
    read_level_reference(reader, road.level);
    reader.read_required("line", [&](auto& value) { road.lines = geometry_.read_lines(value); });
    reader.read_optional(
        "lanes", [&](auto& value) { road.lane_count = parse_integer(value, 1, kMaxScenarioLaneCount); });
    reader.read_optional("speed_limit",
                         [&](auto& value) { road.speed_limit = parse_number(value, kSpeedLimitRange); });
    reader.read_optional("oneway", [&](auto& value) { road.is_oneway = parse_boolean(value); });
    reader.read_optional("lanes_backward", [&](auto& value) {
      road.backward_lane_count = parse_integer(value, 1, kMaxScenarioLaneCount);
    });
    reader.read_optional("single_track", [&](auto& value) { road.is_single_track = parse_boolean(value); });
    if (road.is_oneway && road.backward_lane_count)
      reader.add_error("a one-way road has no 'lanes_backward'");
    if (road.is_single_track && std::max(road.lane_count, road.backward_lane_count.value_or(1)) > 1)
      reader.add_error("a 'single_track' road has one lane; omit 'lanes' and 'lanes_backward'");
  }

  void read_vehicle_flow(MappingReader& reader, VehicleFlowSpec& flow) {
    if (scenario_.roads.empty()) reader.add_error("vehicles need at least one entry in 'roads'");
    read_count(reader, flow.count);
    reader.read_required("from", [&](auto& value) { flow.from = geometry_.read_point(value); });
    reader.read_optional("to", [&](auto& value) { flow.to = geometry_.read_point(value); });
    read_exit_set(reader, flow.exits);
    if (reader.has_value("to") && reader.has_value("exits"))
      reader.add_error("expected at most one of 'to' and 'exits'");
    read_period(reader, flow.start, flow.end);
    count_cohort(reader, flow.count);
  }

  void read_events(const YamlNode& list) {
    for (const YamlNode* item : parse_list(list, kMaxScenarioSectionSize)) {
      EventSpec& event = scenario_.events.emplace_back();
      event.line = item->line;
      const std::string prefix = fmt::format("event number {}: ", scenario_.events.size());
      MappingReader::read_mapping(errors_, *item, prefix, [&](MappingReader& reader) {
        const auto read_target = [&](const YamlNode& value) {
          resolve_reference(value, {kExits, kDoors, kConnectors, kRoads});
          event.target_id = value.text;
        };
        reader.read_required("time", [&](auto& value) { event.tick = parse_time(value); });
        reader.read_optional("close", read_target);
        reader.read_optional("open", read_target);
        event.is_close = reader.has_value("close");
        if (event.is_close == reader.has_value("open"))
          reader.add_error("expected exactly one of 'close' and 'open'");
      });
    }
  }

  ErrorList errors_;
  GeometryReader geometry_;
  Scenario scenario_;
  std::unordered_map<std::string, Definition> definitions_;
  uint32_t default_profile_ = 0;
  /// By the index of the profile.
  std::map<size_t, OmittedProfileKeys> omitted_profile_keys_;
  size_t cohort_count_ = 0;
  uint64_t agent_count_ = 0;
};

}  // namespace

ProfileSpec make_default_profile() {
  return {{std::string(kDefaultProfileId)}, kDefaultSpeed, kDefaultRadius};
}

Scenario load_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_input_file(path), path);
}

Scenario parse_scenario(const std::string& text, const std::filesystem::path& path) {
  return ScenarioParser(path).parse_document(text);
}

std::string describe_object(const Scenario& scenario, const ObjectName& name) {
  return fmt::format("{}:{}: '{}'", scenario.path.string(), name.line, name.id);
}

std::string describe_point(const Scenario& scenario, const Point2& point) {
  return CoordinateConverter(scenario.frame).describe_point(point);
}

}  // namespace throng
