#include "compiler/households/car_origins.h"

#include <set>

#include "base/hash.h"
#include "compiler/households/site_search.h"
#include "compiler/roads/road_ways.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"
#include "world/sections.h"

namespace throng {
namespace {

constexpr int32_t kHomeSpacingMm = 50'000;
/// The middle of a shorter edge is in a junction.
constexpr int32_t kMinHomeEdgeMm = 24'000;
/// Around the box of the evacuation zones, for the rows that have no street in theirs.
constexpr int32_t kHomeMarginMm = 200'000;
/// 61 km/h. Nobody lives on a faster road, unless their area has no other.
constexpr int32_t kMaxHomeStepMm = 1700;

/// A site in a junction would start its cars further away than this, which would widen every halo.
constexpr double kMaxHomeBirthDistanceMm = 20'000;

bool are_births_near(const RoadNetwork& network, const VehicleFlow& flow) {
  return std::ranges::all_of(network.get_origins(flow), [&](const VehicleOrigin& origin) {
    const LanePath path = network.get_path(network.lanes[network.streets[origin.street].lanes.first]);
    const Point3 rear = path[find_segment(path, origin.offset_mm)].compute_point(origin.offset_mm);
    return compute_distance({rear.x, rear.y}, {flow.position.x, flow.position.y}) <= kMaxHomeBirthDistanceMm;
  });
}

bool has_vehicle_mode(const HouseholdsSpec& households) {
  return std::ranges::any_of(households.modes, &ModeSpec::is_vehicle);
}

/// The home sites on the level of `households` from which each of its modes has a route.
std::vector<uint32_t> list_usable_flows(const Scenario& scenario, const HouseholdsSpec& households,
                                        const RoadNetwork& network, const FlowRouteFinder& find_routes) {
  std::vector<uint32_t> flows;
  for (size_t flow = scenario.vehicles.size(); flow < network.flows.size(); ++flow) {
    if (network.flows[flow].position.z == scenario.levels[households.level].elevation_mm &&
        are_births_near(network, network.flows[flow]))
      flows.push_back(flow);
  }
  for (const ModeSpec& mode : households.modes) {
    if (!mode.is_vehicle) continue;
    const std::vector<bool> has_route = find_routes(network.flows[mode.first_spec].destination);
    std::erase_if(flows, [&](uint32_t flow) { return !has_route[flow]; });
  }
  return flows;
}

/// By row of `search`: its home sites, in the order in which they take its households.
std::vector<std::vector<uint32_t>> find_home_flows(const SiteSearch& search, const RoadNetwork& network,
                                                   std::span<const uint32_t> flows, std::string_view noun,
                                                   std::span<const uint32_t> modes,
                                                   size_t earlier_origin_count, CompileErrors& errors,
                                                   ThreadPool& pool) {
  std::vector<Point2> points;
  for (const uint32_t flow : flows)
    points.push_back({network.flows[flow].position.x, network.flows[flow].position.y});
  const BoxIndex index(make_point_boxes(points), pool);
  const auto is_fast = [&](uint32_t flow) {
    return network.streets[network.get_origins(network.flows[flow]).front().street].max_step_mm >
           kMaxHomeStepMm;
  };
  const auto find_flows = [&](const PlannedRow& row, const SiteArea& area) {
    std::vector<uint32_t> sites;
    index.visit_boxes(area.box, [&](uint32_t site) {
      if (area.contains(points[site])) sites.push_back(flows[site]);
    });
    if (!std::ranges::all_of(sites, is_fast)) std::erase_if(sites, is_fast);
    std::ranges::sort(sites, {}, [&](uint32_t flow) {
      const Point3& position = network.flows[flow].position;
      const uint64_t key =
          uint64_t{static_cast<uint32_t>(position.x)} << 32 | static_cast<uint32_t>(position.y);
      return std::pair(mix_bits(key + row.persons.first_id), flow);
    });
    sites.resize(std::min<size_t>(sites.size(), row.get_max_site_count()));
    sites.shrink_to_fit();
    return sites;
  };
  return search.find_sites<uint32_t>(find_flows, noun, modes, earlier_origin_count, errors, pool);
}

}  // namespace

std::vector<Point2> list_home_sites(const Scenario& scenario) {
  std::set<uint32_t> levels;
  for (const HouseholdsSpec& households : scenario.households) {
    if (has_vehicle_mode(households)) levels.insert(households.level);
  }
  if (levels.empty()) return {};
  Box2 box = scenario.evacuation_zones.empty() ? kEverywhere.get_footprint() : Box2();
  for (const EvacuationZoneSpec& zone : scenario.evacuation_zones)
    box.add_box(compute_area_box(zone.area).get_grown(kHomeMarginMm));
  std::vector<Point2> sites;
  for (const Way& edge : make_edge_graph(scenario).ways) {
    const int32_t length_mm = edge.get_length_mm();
    if (length_mm < kMinHomeEdgeMm || !levels.contains(scenario.roads[edge.parts[0].road].level)) continue;
    const int64_t count = std::max((length_mm + kHomeSpacingMm / 2) / kHomeSpacingMm, 1);
    for (int64_t index = 0; index < count; ++index) {
      const auto offset_mm = static_cast<int32_t>((2 * index + 1) * length_mm / (2 * count));
      const Point3 point = edge.center[find_segment(edge.center, offset_mm)].compute_point(offset_mm);
      if (const Point2 site = {point.x, point.y}; box.intersects({site, site})) sites.push_back(site);
    }
  }
  return sites;
}

std::vector<uint32_t> add_car_origin_sections(const Scenario& scenario, const HouseholdPlan& plan,
                                              const RoadNetwork& network, const FlowRouteFinder& find_routes,
                                              CompileErrors& errors, ThreadPool& pool,
                                              WorldFileWriter& writer) {
  if (std::ranges::none_of(scenario.households, has_vehicle_mode)) return {};
  std::vector<CarOrigin> origins;
  std::vector<EntityId> ids;
  std::vector<uint32_t> home_offsets = {0};
  std::vector<uint32_t> home_flows;
  for (const HouseholdsSpec& households : scenario.households) {
    const SiteSearch search(scenario, plan, households);
    std::vector<std::vector<uint32_t>> sites(search.get_rows().size());
    std::vector<uint32_t> modes;
    for (uint32_t mode = 0; mode < households.modes.size(); ++mode) {
      if (households.modes[mode].is_vehicle) modes.push_back(mode);
    }
    if (!modes.empty()) {
      sites = find_home_flows(search, network, list_usable_flows(scenario, households, network, find_routes),
                              fmt::format("road of level '{}' with a route to an exit",
                                          scenario.levels[households.level].name.id),
                              modes, origins.size(), errors, pool);
    }
    for (uint32_t index = 0; index < sites.size(); ++index) {
      const PlannedRow& row = search.get_rows()[index];
      home_flows.insert(home_flows.end(), sites[index].begin(), sites[index].end());
      home_offsets.push_back(static_cast<uint32_t>(home_flows.size()));
      for (const uint32_t mode : modes) {
        for (const OriginBirths& births :
             distribute_households(row, mode, sites[index].size(), ids, errors)) {
          origins.push_back({sites[index][births.site], plan.find_cohort(row, households.modes[mode]),
                             search.get_first_row() + index, births.first_index, births.birth_count,
                             births.person_count});
        }
      }
    }
  }
  errors.throw_if_any();
  // The model finds the origins of a box by bisection.
  std::ranges::stable_sort(origins, {},
                           [&](const CarOrigin& origin) { return network.flows[origin.flow].position.x; });
  std::vector<bool> is_used(network.flows.size());
  for (size_t flow = 0; flow < scenario.vehicles.size(); ++flow)
    is_used[flow] = !scenario.vehicles[flow].is_households;
  for (const uint32_t flow : home_flows) is_used[flow] = true;
  std::vector<uint32_t> unused_flows;
  for (uint32_t flow = 0; flow < is_used.size(); ++flow) {
    if (!is_used[flow]) unused_flows.push_back(flow);
  }
  writer.add_section(kCarOriginsSection, std::move(origins));
  writer.add_section(kCarIdsSection, std::move(ids));
  writer.add_section(kHomeOffsetsSection, std::move(home_offsets));
  writer.add_section(kHomeFlowsSection, std::move(home_flows));
  return unused_flows;
}

}  // namespace throng
