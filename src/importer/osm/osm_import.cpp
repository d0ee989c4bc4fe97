#include "importer/osm/osm_import.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "base/error.h"
#include "importer/osm/osm_exits.h"
#include "importer/osm/osm_ground.h"
#include "importer/osm/osm_traffic.h"
#include "importer/planar.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// In persons per square metre of walkable area.
constexpr double kDefaultDensity = 0.02;
constexpr double kMaxDensity = 3;
constexpr double kStadiumDensity = 0.75;
constexpr uint32_t kMinDefaultAgentCount = 20;
/// At most one agent in this many is in a stadium, and one in this many is a vehicle.
constexpr uint32_t kStadiumDivisor = 4;
constexpr uint32_t kVehicleDivisor = 100;
constexpr Distribution kResidentDelay = {Distribution::Kind::kUniform, 30, 0, 0, 60};
constexpr Distribution kSpectatorDelay = {Distribution::Kind::kUniform, 10, 0, 0, 20};

constexpr int32_t kSeparatedElevationMm = -8000;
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
      if ((character & 0x80) != 0 || std::isalnum(character) != 0) {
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
  explicit MapImporter(const std::filesystem::path& path)
      : map_(read_osm_map(path)), ground_(build_ground(map_)), bounds_(compute_area_box(ground_.network)) {
    const std::string file_name = path.filename().string();
    scenario_.name = file_name.substr(0, file_name.find('.', 1));
  }

  Scenario build_scenario(std::optional<uint32_t> agent_count) {
    scenario_.frame = map_.frame;
    scenario_.seed = 1;
    scenario_.duration = kDefaultScenarioDuration;
    scenario_.profiles = {make_default_profile()};
    ids_.allocate_id(scenario_.profiles[0].name.id);
    scenario_.levels.emplace_back().name.id = ids_.allocate_id("ground");
    scenario_.levels[0].walkable = ground_.walkable;
    scenario_.connectors = ground_.stairs;
    for (ConnectorSpec& stairs : scenario_.connectors)
      stairs.name.id = ids_.allocate_id("steps " + stairs.name.id);
    add_roads();
    const std::vector<Point2> exit_points = add_exits();

    const double size = measure_area(ground_.walkable);
    const uint32_t total =
        agent_count.value_or(std::max(kMinDefaultAgentCount, static_cast<uint32_t>(size * kDefaultDensity)));
    if (total == 0 || total > size * kMaxDensity) {
      throw InputError(
          "--agents {} is outside the range 1 to {:.0f}: the extract has {:.0f} m2 of walkable area", total,
          std::floor(size * kMaxDensity), size);
    }
    scenario_.vehicles = plan_vehicle_flows(scenario_, exit_points, total / kVehicleDivisor);
    for (VehicleFlowSpec& flow : scenario_.vehicles) flow.name.id = ids_.allocate_id("cars");
    add_groups(total - (scenario_.vehicles.empty() ? 0 : total / kVehicleDivisor));
    spdlog::info(
        "imported {:.0f} m2 of walkable area, {} stairs, {} stadiums, {} exits, {} roads and {} agents; left "
        "out {:.0f} m2 that is not connected to the rest",
        size, ground_.stairs.size(), ground_.stadiums.size(), scenario_.exits.size(), scenario_.roads.size(),
        total, ground_.dropped_size);
    return std::move(scenario_);
  }

 private:
  /// Tunnels and bridges without pavements get a level of their own, on which they meet no pedestrian.
  void add_roads() {
    Area separated;
    for (const auto& [id, way, points, is_clipped] : map_.ways) {
      if (!way.is_drivable) continue;
      RoadSpec& road = scenario_.roads.emplace_back();
      road.name.id = ids_.allocate_id(fmt::format("road {} {}", id, way.name));
      road.level = way.is_grade_separated ? 1 : 0;
      road.lines = {points};
      if (way.direction < 0) std::ranges::reverse(road.lines[0]);
      road.lane_count = way.lane_count;
      road.speed_limit = way.speed_limit;
      road.is_oneway = way.direction != 0;
      if (way.is_grade_separated)
        std::ranges::copy(buffer_line(points, kMillimetresPerMetre, true), std::back_inserter(separated));
    }
    if (separated.empty()) return;
    LevelSpec& level = scenario_.levels.emplace_back();
    level.name.id = ids_.allocate_id("tunnels and flyovers");
    level.elevation_mm = kSeparatedElevationMm;
    level.walkable = unite_polygons(separated);
  }

  /// Returns the centres of the exits.
  std::vector<Point2> add_exits() {
    std::vector<Point2> points;
    for (const ExitSite& site : choose_exit_sites(map_, ground_.walkable)) {
      AreaSpec& exit = scenario_.exits.emplace_back();
      exit.name.id = ids_.allocate_id("exit " + site.name);
      const double reach = 0.75 * site.width_m;
      exit.area = {{round_to_millimetres(
          Pose{convert_to_vector(site.point)}.make_rectangle(-reach, -reach, reach, reach))}};
      points.push_back(site.point);
    }
    return points;
  }

  void add_group(const std::string& name, const Area& area, uint32_t count, const Distribution& start_delay) {
    if (count == 0) return;
    CohortSpec& group = scenario_.groups.emplace_back();
    group.name.id = ids_.allocate_id(name);
    group.area = area;
    group.count = count;
    group.start_delay = start_delay;
  }

  void add_groups(uint32_t pedestrian_count) {
    std::vector<double> capacities;
    double capacity = 0;
    for (const OsmStadium& stadium : ground_.stadiums) {
      capacity += capacities.emplace_back(measure_area(stadium.outline) * kStadiumDensity);
    }
    const uint32_t spectator_count =
        std::min(static_cast<uint32_t>(capacity), pedestrian_count / kStadiumDivisor);
    for (size_t index = 0; const uint32_t count : apportion_count(spectator_count, capacities)) {
      const OsmStadium& stadium = ground_.stadiums[index++];
      add_group("spectators " + stadium.name, stadium.outline, count, kSpectatorDelay);
    }

    add_group("residents", make_box_area(bounds_), pedestrian_count - spectator_count, kResidentDelay);
  }

  OsmMap map_;
  OsmGround ground_;
  Box2 bounds_;
  IdAllocator ids_;
  Scenario scenario_;
};

}  // namespace

Scenario import_osm(const std::filesystem::path& path, std::optional<uint32_t> agent_count) {
  return MapImporter(path).build_scenario(agent_count);
}

}  // namespace throng
