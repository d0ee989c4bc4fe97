#include "compiler/checks/mistake_checks.h"

#include <map>
#include <set>

#include "base/units.h"
#include "compiler/population/cohort_tables.h"
#include "routing/route_graph.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// An area that fills a room has a smaller share in the room's exits.
constexpr double kMaxExitShare = 0.25;
constexpr int32_t kMaxRoadDistanceMm = 100000;

/// A point at which the levels overlap, if they do so by more than kMaxOverlapM2. `box` contains the overlap.
std::optional<Point2> find_overlap(const Mesh& mesh, uint32_t level, uint32_t other_level, const Box2& box) {
  double size_m2 = 0;
  std::optional<Point2> point;
  mesh.visit_cells(level, box, [&](uint32_t cell) {
    mesh.visit_cells(
        other_level, point ? Box2{} : mesh.cell_tree.get_item_box(cell), [&](uint32_t other_cell) {
          if (point) return;
          const Area overlap =
              intersect_areas({make_cell_polygon(mesh, cell)}, {make_cell_polygon(mesh, other_cell)});
          size_m2 += measure_area(overlap);
          if (size_m2 > kMaxOverlapM2) point = find_interior_point(overlap);
        });
  });
  return point;
}

void check_levels(const Scenario& scenario, const Mesh& mesh, CompileErrors& errors, ThreadPool& pool) {
  std::vector<Box2> boxes;
  for (const LevelSpec& level : scenario.levels) boxes.push_back(compute_area_box(level.walkable));
  const BoxIndex index(boxes, pool);
  pool.run_loop(boxes.size(), [&](size_t level, size_t) {
    const LevelSpec& spec = scenario.levels[level];
    if (spec.covered_polygon) {
      errors.add_warning(
          spec.name,
          "the polygon at {} lies inside another, so it changes nothing; draw an obstacle or a "
          "wall as a hole, that is, as a further ring of the outer polygon",
          describe_point(scenario, *spec.covered_polygon));
    }
    if (spec.outer_obstacle) {
      errors.add_warning(spec.name,
                         "the ring at {} is outside the first ring of its polygon, so it changes nothing; "
                         "write separate areas as a MULTIPOLYGON",
                         describe_point(scenario, *spec.outer_obstacle));
    }
    bool is_reported = false;
    index.visit_boxes(boxes[level], [&](uint32_t other) {
      const int32_t height_mm = std::abs(spec.elevation_mm - scenario.levels[other].elevation_mm);
      if (is_reported || other >= level || height_mm >= kMinStoreyMm) return;
      const std::optional<Point2> point = find_overlap(mesh, level, other, boxes[other]);
      is_reported = point.has_value();
      if (!point) return;
      errors.add_warning(
          spec.name,
          "the level overlaps '{}' at {}, but their 'elevation' differs by only {} m; agents on "
          "the two pass through each other",
          scenario.levels[other].name.id, describe_point(scenario, *point), convert_mm_to_metres(height_mm));
    });
  });
}

void check_connectors(const Scenario& scenario, uint32_t min_radius_mm, CompileErrors& errors) {
  for (const ConnectorSpec& spec : scenario.connectors) {
    const LevelSpec& from = scenario.levels[spec.from.level];
    const LevelSpec& to = scenario.levels[spec.to.level];
    if (spec.kind == ConnectorSpec::Kind::kStairs && &from != &to && from.elevation_mm == to.elevation_mm) {
      errors.add_warning(spec.name, "the stairs join '{}' and '{}', which have the same 'elevation' of {} m",
                         from.name.id, to.name.id, convert_mm_to_metres(from.elevation_mm));
    }
    const double width_mm = std::min(compute_distance(spec.from.edge[0], spec.from.edge[1]),
                                     compute_distance(spec.to.edge[0], spec.to.edge[1]));
    if (width_mm < compute_min_gap_mm(min_radius_mm)) {
      errors.add_warning(spec.name, "the connector is {:.2f} m wide, and routes need {} m",
                         width_mm / kMillimetresPerMetre,
                         convert_mm_to_metres(compute_min_gap_mm(min_radius_mm)));
    }
  }
}

/// Whether the events leave `exit` closed at `tick`.
bool is_closed_at(const Scenario& scenario, const AreaSpec& exit, Tick tick) {
  const EventSpec* last = nullptr;
  for (const EventSpec& event : scenario.events) {
    if (event.target_id == exit.name.id && event.tick <= tick &&
        (last == nullptr || event.tick >= last->tick))
      last = &event;
  }
  return last != nullptr && last->is_close;
}

/// Whether `cover`, which has all cells of `exit`, takes everybody in the same way whenever `exit` is closed.
bool is_replaced_by(const Scenario& scenario, const AreaSpec& exit, const AreaSpec& cover) {
  const auto is_cover_closed = [&](const EventSpec& event) {
    return event.is_close && event.target_id == cover.name.id;
  };
  return !exit.capacity && !exit.flow_limit && !cover.capacity && !cover.flow_limit &&
         std::ranges::none_of(scenario.events, is_cover_closed) &&
         // Vehicles also leave by the parts that are not walkable.
         (scenario.vehicles.empty() || subtract_areas(exit.area, cover.area).empty());
}

/// Warns of an exit that lies wholly in another which replaces it, unless cohorts choose their exits.
void check_covered_exits(const Scenario& scenario, const Mesh& mesh, CompileErrors& errors) {
  const auto has_own_exits = [](const auto& spec) { return !spec.exits.empty(); };
  if (std::ranges::any_of(scenario.groups, has_own_exits) ||
      std::ranges::any_of(scenario.sources, has_own_exits) ||
      std::ranges::any_of(scenario.vehicles, has_own_exits))
    return;
  // By exit: the other exits that contain all of its cells so far.
  std::map<uint32_t, std::vector<uint32_t>> covers;
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    const std::span<const uint32_t> areas = mesh.get_areas(cell);
    for (const uint32_t area : areas) {
      if (area >= scenario.exits.size()) continue;
      std::erase_if(covers.try_emplace(area, areas.begin(), areas.end()).first->second, [&](uint32_t other) {
        return other == area || other >= scenario.exits.size() || !std::ranges::binary_search(areas, other);
      });
    }
  }
  for (const auto& [exit, others] : covers) {
    const AreaSpec& spec = scenario.exits[exit];
    const auto cover = std::ranges::find_if(
        others, [&](uint32_t other) { return is_replaced_by(scenario, spec, scenario.exits[other]); });
    if (cover == others.end()) continue;
    errors.add_warning(spec.name, "the exit lies inside the exit '{}', so closing it changes nothing",
                       scenario.exits[*cover].name.id);
  }
}

void check_cohorts_in_exits(const Scenario& scenario, CompileErrors& errors, ThreadPool& pool) {
  std::vector<Box2> boxes;
  for (const AreaSpec& exit : scenario.exits) boxes.push_back(compute_area_box(exit.area));
  const BoxIndex index(boxes, pool);
  pool.run_loop(scenario.groups.size() + scenario.sources.size(), [&](size_t cohort, size_t) {
    const CohortSpec& spec = get_cohort_spec(scenario, cohort);
    if (spec.count == 0 || !spec.via.empty()) return;
    Box2 box = compute_area_box(spec.area);
    for (const Point2& position : spec.positions) box.add_point(position);
    index.visit_boxes(box, [&](uint32_t exit) {
      const AreaSpec& exit_spec = scenario.exits[exit];
      if (exit_spec.level != spec.level ||
          (!spec.exits.empty() && !std::ranges::binary_search(spec.exits, exit)))
        return;
      const double share =
          spec.positions.empty()
              ? measure_area(intersect_areas(spec.area, exit_spec.area)) / measure_area(spec.area)
              : static_cast<double>(std::ranges::count(locate_points(exit_spec.area, spec.positions), true)) /
                    spec.count;
      if (share <= kMaxExitShare || is_closed_at(scenario, exit_spec, spec.start)) return;
      errors.add_warning(
          spec.name, "{:.0f}% of the {} inside the exit '{}', which removes the agents there at once",
          100 * share, spec.positions.empty() ? "area is" : "positions are", exit_spec.name.id);
    });
  });
}

void check_vehicle_ends(const Scenario& scenario, CompileErrors& errors, ThreadPool& pool) {
  if (scenario.vehicles.empty()) return;
  std::vector<Box2> boxes(scenario.roads.size());
  for (size_t road = 0; road < boxes.size(); ++road) {
    for (const std::vector<Point2>& line : scenario.roads[road].lines) {
      for (const Point2& point : line) boxes[road].add_point(point);
    }
  }
  const BoxIndex index(boxes, pool);
  const auto check_point = [&](const ObjectName& name, std::string_view key, const Point2& point) {
    bool is_near = false;
    index.visit_boxes(Box2{point, point}.get_grown(kMaxRoadDistanceMm), [&](uint32_t road) {
      for (const std::vector<Point2>& line : scenario.roads[road].lines) {
        for (size_t end = 1; end < line.size() && !is_near; ++end)
          is_near = compute_distance(point, find_nearest_point(line[end - 1], line[end], point)) <=
                    kMaxRoadDistanceMm;
      }
    });
    if (is_near) return;
    errors.add_warning(name,
                       "'{}' at {} is more than {} m from any road; the vehicles use the nearest road point",
                       key, describe_point(scenario, point), convert_mm_to_metres(kMaxRoadDistanceMm));
  };
  for (const VehicleFlowSpec& flow : scenario.vehicles) {
    check_point(flow.name, "from", flow.from);
    if (flow.to) check_point(flow.name, "to", *flow.to);
  }
}

void check_times(const Scenario& scenario, CompileErrors& errors) {
  const auto check_time = [&](const ObjectName& name, std::string_view key, Tick tick,
                              std::string_view effect) {
    if (tick <= scenario.duration) return;
    errors.add_warning(name, "'{}' is {} s, after the 'duration' of {} s, so {}", key,
                       convert_ticks_to_seconds(tick), convert_ticks_to_seconds(scenario.duration), effect);
  };
  const auto check_births = [&](const auto& spec) {
    if (spec.start <= scenario.duration) return;
    check_time(spec.name, "start", spec.start, "none of its agents is born");
  };
  std::ranges::for_each(scenario.sources, check_births);
  std::ranges::for_each(scenario.vehicles, check_births);
  for (const CohortSpec& group : scenario.groups) {
    const auto delay = static_cast<Tick>(group.start_delay.min * kTicksPerSecond);
    check_time(group.name, "start_delay", delay, "none of its agents starts");
  }
  for (const CohortSpec& source : scenario.sources) {
    const auto delay = static_cast<Tick>(source.departure.value_or(Distribution()).min * kTicksPerSecond);
    check_time(source.name, "departure", delay, "none of its agents is born");
  }
  std::vector<const EventSpec*> events;
  for (const EventSpec& event : scenario.events) events.push_back(&event);
  std::ranges::stable_sort(events, {}, &EventSpec::tick);
  std::set<std::string_view> closed_ids;
  for (const EventSpec* event : events) {
    const ObjectName name = {event->target_id, event->line};
    check_time(name, "time", event->tick, "the event has no effect");
    if (event->is_close ? closed_ids.insert(event->target_id).second
                        : closed_ids.erase(event->target_id) != 0)
      continue;
    errors.add_warning(name, "it is already {} at {} s, so the event has no effect{}",
                       event->is_close ? "closed" : "open", convert_ticks_to_seconds(event->tick),
                       event->is_close ? "" : "; everything is open until an event closes it");
  }
}

}  // namespace

Polygon make_cell_polygon(const Mesh& mesh, uint32_t cell) {
  Polygon polygon;
  for (const Edge& edge : mesh.get_edges(cell)) polygon.shell.push_back(edge.start);
  return polygon;
}

void check_targets(const Scenario& scenario, const Reachability& reachability,
                   std::span<const StartPoint> starts, CompileErrors& errors) {
  std::map<Reachability::Origin, std::vector<bool>> reached_areas;
  std::set<std::pair<uint32_t, uint32_t>> reported_zones;
  for (const auto& [cohort, cell, position] : starts) {
    const auto [entry, is_new] = reached_areas.try_emplace(reachability.get_origin(cell, cohort));
    if (is_new)
      entry->second = reachability.find_areas(entry->first, scenario.exits.size() + scenario.zones.size());
    const CohortSpec& spec = get_cohort_spec(scenario, cohort);
    for (const ViaSpec& via : spec.via) {
      if (entry->second[scenario.exits.size() + via.zone] || !reported_zones.emplace(cohort, via.zone).second)
        continue;
      errors.add_warning(
          spec.name,
          "there is no route from {} on level '{}' to the zone '{}' in 'via', so the agents there skip it",
          describe_point(scenario, position), scenario.levels[spec.level].name.id,
          scenario.zones[via.zone].name.id);
    }
  }
  // With roads, an exit may be for vehicles.
  for (uint32_t exit = 0; exit < scenario.exits.size() && scenario.roads.empty(); ++exit) {
    if (std::ranges::any_of(reached_areas, [&](const auto& entry) { return entry.second[exit]; })) continue;
    errors.add_warning(scenario.exits[exit].name,
                       "no group or source has a route to the exit at {} on level '{}'",
                       describe_point(scenario, find_interior_point(scenario.exits[exit].area)),
                       scenario.levels[scenario.exits[exit].level].name.id);
  }
}

void check_likely_mistakes(const Scenario& scenario, const Mesh& mesh, uint32_t min_radius_mm,
                           CompileErrors& errors, ThreadPool& pool) {
  check_levels(scenario, mesh, errors, pool);
  check_connectors(scenario, min_radius_mm, errors);
  check_covered_exits(scenario, mesh, errors);
  check_cohorts_in_exits(scenario, errors, pool);
  check_vehicle_ends(scenario, errors, pool);
  check_times(scenario, errors);
}

}  // namespace throng
