#include "compiler/roads/contraflow_plans.h"

#include <algorithm>
#include <map>
#include <set>

#include "compiler/roads/road_paths.h"
#include "entity/congestion_schedule.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

double measure_plan_distance_mm(const Point2& from, const Point2& to) {
  return compute_distance_mm(Point3{from.x, from.y}, Point3{to.x, to.y});
}

/// By vertex of the roads of `event`: the cost of driving along those roads, and then leaving them straight
/// for `toward`. The straight part costs more, so a bend that leads away keeps the direction of its road,
/// while each carriageway of a divided road still runs to its own end.
std::map<Point2, double> compute_vertex_costs(const Scenario& scenario, const EventSpec& event) {
  constexpr double kStraightCostFactor = 3;
  std::multimap<Point2, Point2> neighbors;
  std::set<std::pair<double, Point2>> queue;
  for (const uint32_t road : event.roads) {
    for (const std::vector<Point2>& line : scenario.roads[road].lines) {
      for (size_t index = 0; index < line.size(); ++index) {
        queue.emplace(kStraightCostFactor * measure_plan_distance_mm(line[index], event.toward), line[index]);
        if (index > 0) neighbors.insert({{line[index - 1], line[index]}, {line[index], line[index - 1]}});
      }
    }
  }
  std::map<Point2, double> costs;
  while (!queue.empty()) {
    const auto [cost, vertex] = queue.extract(queue.begin()).value();
    if (!costs.emplace(vertex, cost).second) continue;
    for (auto [entry, end] = neighbors.equal_range(vertex); entry != end; ++entry)
      queue.emplace(cost + measure_plan_distance_mm(vertex, entry->second), entry->second);
  }
  return costs;
}

/// Sets the direction of each road of `event` in `directions`: whether it is against the road's line.
void direct_roads(const Scenario& scenario, const EventSpec& event, std::map<uint32_t, bool>& directions) {
  const std::map<Point2, double> costs = compute_vertex_costs(scenario, event);
  for (const uint32_t index : event.roads) {
    const RoadSpec& road = scenario.roads[index];
    double gain = 0;
    for (const std::vector<Point2>& line : road.lines) gain += costs.at(line.front()) - costs.at(line.back());
    if (gain == 0 || road.is_roundabout) continue;
    if (road.is_oneway && gain > 0) {
      directions.erase(index);
    } else {
      directions[index] = gain < 0;
    }
  }
}

/// The events of one congestion table's interval take effect together, with the next table.
std::vector<ContraflowChange> plan_changes(const Scenario& scenario,
                                           std::span<const EventSpec> variant_events,
                                           std::vector<NetworkPlan>& networks) {
  std::map<Tick, std::vector<const EventSpec*>> events_by_tick;
  for (const std::span<const EventSpec> events : {std::span(scenario.events), variant_events}) {
    for (const EventSpec& event : events) {
      if (event.kind == EventSpec::Kind::kContraflow)
        events_by_tick[get_table_last_tick(event.tick)].push_back(&event);
    }
  }
  std::vector<ContraflowChange> changes;
  std::map<uint32_t, bool> directions;
  for (auto& [tick, events] : events_by_tick) {
    std::ranges::stable_sort(events, {}, &EventSpec::tick);
    for (const EventSpec* event : events) direct_roads(scenario, *event, directions);
    NetworkPlan plan = {.parent = changes.empty() ? 0 : changes.back().network,
                        .name = {events[0]->target_id, events[0]->line}};
    for (const auto& [road, is_against_line] : directions) plan.reversals.push_back({road, is_against_line});
    if (plan.reversals == networks[plan.parent].reversals) {
      throw InputError(
          "{}: contraflow: these roads are one-way toward that point already, or are roundabouts",
          describe_object(scenario, plan.name));
    }
    const auto same = std::ranges::find_if(networks, [&](const NetworkPlan& other) {
      return other.parent == plan.parent && other.reversals == plan.reversals;
    });
    changes.push_back({tick, static_cast<uint32_t>(same - networks.begin())});
    if (same != networks.end()) continue;
    if (networks.size() > kMaxScenarioNetworkCount) {
      throw InputError(
          "{}: contraflow: the scenario and its variants exceed the limit of {} different road networks",
          describe_object(scenario, plan.name), kMaxScenarioNetworkCount);
    }
    networks.push_back(std::move(plan));
  }
  return changes;
}

/// Whether `junction` can be one that `road` passes.
bool is_junction_near(const JunctionSpec& junction, const RoadSpec& road) {
  constexpr double kMaxDistanceMm = 50'000;
  return std::ranges::any_of(road.lines | std::views::join, [&](const Point2& vertex) {
    return measure_plan_distance_mm(vertex, junction.at) <= kMaxDistanceMm;
  });
}

}  // namespace

ContraflowPlans plan_contraflows(const Scenario& scenario) {
  ContraflowPlans plans = {.networks = {{}}};
  plans.baseline_changes = plan_changes(scenario, {}, plans.networks);
  for (const VariantSpec& variant : scenario.variants) {
    const bool has_own =
        std::ranges::count(variant.events, EventSpec::Kind::kContraflow, &EventSpec::kind) > 0;
    plans.variant_changes.push_back(has_own ? plan_changes(scenario, variant.events, plans.networks)
                                            : plans.baseline_changes);
  }
  return plans;
}

Scenario apply_reversals(const Scenario& scenario, const NetworkPlan& plan) {
  Scenario result = scenario;
  std::vector<bool> is_changed(scenario.roads.size());
  for (const auto& [index, is_against_line] : plan.reversals) {
    RoadSpec& road = result.roads[index];
    is_changed[index] = true;
    if (is_against_line) std::ranges::for_each(road.lines, std::ranges::reverse);
    if (road.is_oneway) {
      // No fixed phase provides for its new direction.
      for (JunctionSpec& junction : result.junctions) {
        if (!junction.phases.empty() && is_junction_near(junction, road)) junction.phases.clear();
      }
    } else if (!road.is_single_track) {
      road.lane_count = std::min(road.lane_count + road.backward_lane_count.value_or(road.lane_count),
                                 kMaxScenarioLaneCount);
    }
    road.is_oneway = true;
  }
  std::erase_if(result.turn_restrictions, [&](const TurnRestrictionSpec& restriction) {
    return is_changed[restriction.from_road] || is_changed[restriction.to_road] ||
           std::ranges::any_of(restriction.via_roads, [&](uint32_t road) { return is_changed[road]; });
  });
  return result;
}

}  // namespace throng
