#include "importer/osm/osm_import.h"

#include <map>
#include <set>
#include <utility>

#include "base/error.h"
#include "compiler/checks/mistake_checks.h"
#include "compiler/compiler.h"
#include "importer/osm/driving_side.h"
#include "importer/osm/osm_exits.h"
#include "importer/osm/osm_population.h"
#include "importer/osm/osm_roads.h"
#include "importer/osm/road_rules.h"
#include "importer/planar.h"
#include "scenario/scenario_limits.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// In persons per square metre of walkable area.
constexpr double kDefaultDensity = 0.02;
constexpr uint32_t kMinDefaultAgentCount = 20;
/// One agent in this many is a vehicle.
constexpr uint32_t kVehicleDivisor = 100;
/// Nobody starts this close to an exit.
constexpr double kExitMarginMm = 500;
/// Covers the rounding of the scenario file's coordinates.
constexpr double kPocketMarginMm = 10;
constexpr size_t kMaxNameSize = 80;

/// Makes IDs that are unique, and need no quotes on a command line.
class IdAllocator {
 public:
  /// `name` in lower case, with a hyphen for each run of spaces and punctuation, and a number if it is taken.
  std::string allocate_id(std::string_view name) {
    std::string stem;
    for (const char character : convert_to_lower_case(name)) {
      const bool is_continuation = (character & 0xC0) == 0x80;
      if (stem.size() >= kMaxNameSize && !is_continuation) break;
      if ((character & 0x80) != 0 || std::isalnum(character) != 0 ||
          (character == '.' && !stem.empty() && std::isdigit(static_cast<unsigned char>(stem.back())) != 0)) {
        stem += character;
      } else if (!stem.empty() && stem.back() != '-') {
        stem += '-';
      }
    }
    if (stem.ends_with('-')) stem.pop_back();
    std::string id = stem;
    for (int& number = use_counts_[stem]; !ids_.insert(id).second;)
      id = fmt::format("{}-{}", stem, ++number + 1);
    return id;
  }

 private:
  std::set<std::string> ids_;
  std::map<std::string, int> use_counts_;
};

class MapImporter {
 public:
  MapImporter(const std::filesystem::path& path, const OsmImportOptions& options, const OsmMap& map,
              ImportSummary summary)
      : options_(options), summary_(std::move(summary)), map_(map), roads_(list_roads(map_, summary_)) {
    const std::string file_name = path.filename().string();
    scenario_.name = file_name.substr(0, file_name.find('.', 1));
  }

  OsmImportResult build_scenario() {
    scenario_.frame = map_.frame;
    scenario_.seed = 1;
    scenario_.duration = kDefaultScenarioDuration;
    scenario_.profiles = {make_default_profile()};
    ids_.allocate_id(scenario_.profiles[0].name.id);
    const PartGraph parts = build_parts();
    floors_ = parts.list_floors();
    add_levels();
    add_connectors(parts);
    add_gates(parts);
    add_exits();
    add_roads();
    double size = 0;
    for (const auto& [floor, area] : floors_) size += measure_area(area);
    const uint64_t agent_count = add_agents(size);
    shorten_protruding_exits();

    std::vector<std::string> lines = summary_.format_lines();
    lines.insert(lines.begin(), fmt::format("imported {:.0f} m2 of walkable area on {} levels, {} "
                                            "connectors, {} stadium gates, {} exits, {} roads and {} agents",
                                            size, scenario_.levels.size(), scenario_.connectors.size(),
                                            scenario_.doors.size(), scenario_.exits.size(),
                                            scenario_.roads.size(), agent_count));
    return {std::move(scenario_), std::move(lines)};
  }

 private:
  /// Builds the floors, the stadiums and the exits, and keeps what is connected to an exit.
  PartGraph build_parts() {
    ThreadPool pool(get_core_count());
    WalkNetwork network = build_walk_network(map_, summary_);
    WalkLayout layout = lay_out_network(map_, network, summary_, pool);
    stadiums_ = add_stadiums(map_, layout, summary_);
    const FloorAreas floors = merge_floors(map_, layout, pool);
    if (floors.empty())
      throw InputError("the extract has no street, path or square on which pedestrians may walk");
    PartGraph parts(floors, std::move(layout.connectors));
    exits_ = choose_boundary_exits(map_, network, layout, parts, summary_);
    for (const auto& [kind, flow, option] :
         {std::tuple(OsmTerminal::Kind::kStation, options_.station_flow, "--station-exits"),
          std::tuple(OsmTerminal::Kind::kFerry, options_.ferry_flow, "--ferry-exits")}) {
      if (flow) {
        const std::vector<ExitSite> sites =
            choose_terminal_exits(map_, network, parts, kind, *flow, summary_);
        if (sites.empty()) throw InputError("{}: the extract has no such terminal near a way", option);
        exits_.insert(exits_.end(), sites.begin(), sites.end());
      }
      for (const OsmTerminal& terminal : map_.terminals) {
        if (!flow && terminal.kind == kind)
          summary_.add_note(fmt::format("assumed: no exit at these terminals, without {}", option),
                            quote_text(terminal.name));
      }
    }
    std::vector<FloorPoint> centers;
    for (const ExitSite& exit : exits_) centers.push_back(exit.center);
    parts.remove_unreachable_parts(centers, summary_);
    return parts;
  }

  /// The ground comes first. A level needs a walkable area, so one that has only roads gets a strip under
  /// them.
  void add_levels() {
    FloorAreas floors = floors_;
    for (const OsmWay& road : roads_) {
      const Floor floor = road.properties.floors.min;
      if (!floors_.contains(floor))
        append_area(floors[floor], buffer_line(road.points, kMillimetresPerMetre, true));
    }
    const auto add_level = [&](Floor floor) {
      levels_[floor] = scenario_.levels.size();
      scenario_.levels.push_back(
          {{ids_.allocate_id(get_floor_name(floor))}, floor, unite_polygons(floors[floor])});
    };
    if (floors.contains(0)) add_level(0);
    for (const auto& [floor, area] : floors) {
      if (floor != 0) add_level(floor);
    }
  }

  template <typename Spec>
  void add_object(std::vector<Spec>& specs, Spec spec, const std::string& name, Floor floor) {
    spec.name.id = ids_.allocate_id(name);
    spec.level = levels_.at(floor);
    specs.push_back(std::move(spec));
  }

  void add_connectors(const PartGraph& parts) {
    for (const OsmConnector& connector : parts.get_connectors()) {
      ConnectorSpec& spec = scenario_.connectors.emplace_back(connector.spec);
      spec.name.id = ids_.allocate_id(spec.name.id);
      spec.from.level = levels_.at(connector.floors[0]);
      spec.to.level = levels_.at(connector.floors[1]);
    }
  }

  void add_gates(const PartGraph& parts) {
    for (const WalledStadium& stadium : stadiums_) {
      for (int number = 1; const DoorSpec& gate : stadium.gates) {
        if (parts.contains_point({interpolate_point(gate.line[0], gate.line[1], 0.5), 0}))
          add_object(scenario_.doors, gate, fmt::format("gate {} {}", stadium.area->name, number++), 0);
      }
    }
  }

  void add_exits() {
    for (const ExitSite& site : exits_)
      add_object(scenario_.exits, {.area = {site.area}, .flow_limit = site.flow_limit}, "exit " + site.name,
                 site.center.floor);
  }

  void add_roads() {
    for (const OsmWay& road : roads_) {
      add_object(scenario_.roads, make_road_spec(road),
                 fmt::format("road {} {}", road.id, road.properties.name), road.properties.floors.min);
    }
    scenario_.driving_side =
        options_.driving_side ? *options_.driving_side : infer_driving_side(roads_, summary_);
    for (const auto& [spec, floor] : list_junction_controls(map_, roads_, summary_))
      add_object(scenario_.junctions, spec, spec.name.id, floor);
    for (const auto& [spec, floor] : list_pedestrian_crossings(map_, roads_))
      add_object(scenario_.crossings, spec, spec.name.id, floor);
    scenario_.turn_restrictions = list_turn_restrictions(map_, roads_, summary_);
    for (TurnRestrictionSpec& spec : scenario_.turn_restrictions)
      spec.name.id = ids_.allocate_id(spec.name.id);
  }

  /// An exit that reaches into a junction or a bend would pass more people than the way that it ends.
  void shorten_protruding_exits() {
    ThreadPool pool(get_core_count());
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      // Overlapping exits share one border, which the compiler attributes to one of them.
      FloorAreas protruding_areas;
      for (const uint32_t exit : list_protruding_exits(scenario_, pool))
        protruding_areas[exits_[exit].center.floor].push_back(exits_[exit].area);
      for (size_t exit = 0; exit < exits_.size(); ++exit) {
        if (intersect_areas({exits_[exit].area}, protruding_areas[exits_[exit].center.floor]).empty())
          continue;
        has_changed |= shorten_boundary_exit(exits_[exit]);
        scenario_.exits[exit].area = {exits_[exit].area};
      }
    }
  }

  /// Adds the default agents for a walkable area of `size` square metres, except the pedestrians, which it
  /// returns.
  std::vector<OsmCohort> plan_default_agents(const PopulationSite& site, double size) {
    const uint32_t total = options_.agent_count.value_or(
        std::max(kMinDefaultAgentCount, static_cast<uint32_t>(size * kDefaultDensity)));
    if (total == 0 || total > size * kMaxDensity) {
      throw InputError(
          "--agents {} is outside the range 1 to {:.0f}: the extract has {:.0f} m2 of walkable area", total,
          std::floor(size * kMaxDensity), size);
    }
    summary_.add_note("assumed: an even population, without --population", fmt::format("{} agents", total));
    const uint32_t vehicle_count = options_.vehicle_count.value_or(total / kVehicleDivisor);
    if (vehicle_count > total) {
      throw InputError("--vehicles {} exceeds the {} agents in all; raise --agents, which includes them",
                       vehicle_count, total);
    }
    add_vehicles(vehicle_count);
    if (scenario_.vehicles.empty() && vehicle_count > 0 && !roads_.empty()) {
      summary_.add_note(
          "changed: pedestrians replace the cars, which have no road to start on that leads to an exit",
          fmt::format("{} agents", vehicle_count));
    }
    return spread_population(site, total - (scenario_.vehicles.empty() ? 0 : vehicle_count), summary_);
  }

  /// Adds none if no road leads to an exit, which is an error with --vehicles.
  void add_vehicles(uint32_t count) {
    scenario_.vehicles = plan_vehicle_flows(roads_, exits_, count);
    assign_vehicle_routes(scenario_, exits_);
    if (scenario_.vehicles.empty() && options_.vehicle_count > 0)
      throw InputError("--vehicles {}: the extract has no road to start on that leads to an exit", count);
    for (VehicleFlowSpec& flow : scenario_.vehicles) flow.name.id = ids_.allocate_id("cars");
  }

  /// Adds the pockets to `site.excluded_areas` whose way out is too narrow for a body, so that nobody starts
  /// there.
  void exclude_unreachable_areas(PopulationSite& site) {
    ThreadPool pool(get_core_count());
    scenario_.groups = {{.count = 1}};
    const std::vector<Area> areas = find_unreachable_areas(scenario_, pool);
    scenario_.groups.clear();
    for (const auto& [floor, level] : levels_) {
      if (areas[level].empty() || !floors_.contains(floor)) continue;
      const Area pockets = unite_polygons(areas[level]);
      append_area(site.excluded_areas[floor], buffer_area(pockets, kPocketMarginMm));
      if (const double size = measure_area(pockets); size >= 1)
        summary_.add_note("assumed: nobody starts where the only way out is too narrow for a body",
                          fmt::format("{:.0f} m2 on {}", size, get_floor_name(floor)));
    }
  }

  /// Returns their number.
  uint64_t add_agents(double size) {
    PopulationSite site = {map_, floors_, {}, stadiums_};
    for (const ExitSite& exit : exits_) {
      append_area(site.excluded_areas[exit.center.floor], buffer_area({exit.area}, kExitMarginMm));
      if (exit.is_cut) site.cut_points.push_back(exit.center.point);
    }
    exclude_unreachable_areas(site);
    if (!options_.population_path.empty()) add_vehicles(options_.vehicle_count.value_or(0));
    const std::vector<OsmCohort> cohorts =
        options_.population_path.empty()
            ? plan_default_agents(site, size)
            : place_population(site,
                               read_population_file(options_.population_path, options_.population_property,
                                                    map_.frame, summary_),
                               summary_);
    uint64_t count = 0;
    for (const VehicleFlowSpec& flow : scenario_.vehicles) count += flow.count;
    for (const auto& [spec, floor] : cohorts) {
      add_object(spec.departure ? scenario_.sources : scenario_.groups, spec, spec.name.id, floor);
      count += spec.count;
    }
    if (cohorts.size() > kMaxScenarioCohortCount || count > kMaxScenarioAgentCount) {
      throw InputError("--population has {} areas with {} people, beyond the limits of {} and {}",
                       cohorts.size(), count, kMaxScenarioCohortCount, kMaxScenarioAgentCount);
    }
    return count;
  }

  const OsmImportOptions& options_;
  ImportSummary summary_;
  const OsmMap& map_;
  std::vector<OsmWay> roads_;
  std::vector<WalledStadium> stadiums_;
  std::vector<ExitSite> exits_;
  FloorAreas floors_;
  std::map<Floor, uint32_t> levels_;
  IdAllocator ids_;
  Scenario scenario_;
};

/// A floor between half storeys that overlaps another without headroom.
std::optional<Floor> find_low_floor(std::span<const LevelSpec> levels) {
  for (const LevelSpec& level : levels) {
    if (level.elevation_mm % kMinStoreyMm == 0) continue;
    for (const LevelSpec& other : levels) {
      if (&other != &level && std::abs(other.elevation_mm - level.elevation_mm) < kMinStoreyMm &&
          measure_area(intersect_areas(level.walkable, other.walkable)) > kMaxOverlapM2)
        return level.elevation_mm;
    }
  }
  return std::nullopt;
}

}  // namespace

OsmImportResult import_osm(const std::filesystem::path& path, const OsmImportOptions& options) {
  ImportSummary summary;
  OsmMap map = read_osm_map(path, summary);
  // Each floor moves once, so that the loop ends.
  for (std::set<Floor> moved_floors;;) {
    OsmImportResult result = MapImporter(path, options, map, summary).build_scenario();
    const std::optional<Floor> floor = find_low_floor(result.scenario.levels);
    if (!floor || !moved_floors.insert(*floor).second) return result;
    const auto new_floor = static_cast<Floor>(std::lround(1.0 * *floor / kMinStoreyMm) * kMinStoreyMm);
    map.replace_floor(*floor, new_floor);
    summary.add_note(
        "changed: a floor that overlaps another without headroom moves to the nearest half storey",
        fmt::format("{} to {}", get_floor_name(*floor), get_floor_name(new_floor)));
  }
}

}  // namespace throng
