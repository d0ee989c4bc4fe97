#include "compiler/compiler.h"

#include <unordered_map>

#include "compiler/catalog_builder.h"
#include "compiler/checks/area_checks.h"
#include "compiler/checks/connector_checks.h"
#include "compiler/checks/mistake_checks.h"
#include "compiler/population/cohort_tables.h"
#include "compiler/population/placement.h"
#include "compiler/roads/road_compiler.h"
#include "compiler/roads/road_narrow_sections.h"
#include "compiler/routes/routing_compiler.h"
#include "compiler/routes/sidewalk_compiler.h"
#include "compiler/space/carriageways.h"
#include "compiler/space/space_compiler.h"
#include "compiler/space/visibility_compiler.h"
#include "world/sections.h"
#include "world/world.h"

namespace throng {
namespace {

WorldHeader make_header(const Scenario& scenario, const Box3& bounds, const Population& population) {
  const auto get_size = [](const auto& specs) { return static_cast<uint32_t>(specs.size()); };
  WorldHeader header{.seed = scenario.seed,
                     .duration = scenario.duration,
                     .bounds = bounds,
                     .closables = {get_size(scenario.exits), get_size(scenario.doors),
                                   get_size(scenario.connectors), get_size(scenario.roads)},
                     .level_count = get_size(scenario.levels),
                     .zone_count = get_size(scenario.zones)};
  for (const Cohort& cohort : population.cohorts) {
    if (cohort.kind == Cohort::Kind::kVehicleFlow || cohort.count == 0) continue;
    const uint32_t min_radius_mm = population.quantiles[cohort.radius_mm.first];
    header.min_radius_mm =
        header.min_radius_mm == 0 ? min_radius_mm : std::min(header.min_radius_mm, min_radius_mm);
    header.max_radius_mm = std::max(header.max_radius_mm, cohort.max_radius_mm);
    header.max_speed_mm_per_s = std::max<uint32_t>(
        header.max_speed_mm_per_s,
        population.quantiles[cohort.speed_mm_per_s.first + cohort.speed_mm_per_s.interval_count]);
  }
  return header;
}

void add_event_sections(const Scenario& scenario, WorldFileWriter& writer) {
  std::string ids;
  std::unordered_map<std::string_view, uint32_t> closables;
  visit_closable_sections(scenario, [&](const ObjectSection&, const auto& specs) {
    for (const auto& spec : specs) {
      closables.emplace(spec.name.id, closables.size());
      ids += spec.name.id + '\0';
    }
  });
  std::vector<Event> events;
  for (const EventSpec& event : scenario.events) {
    events.push_back({event.tick, closables.at(event.target_id), event.is_close ? 1U : 0U});
  }
  std::ranges::stable_sort(events, {}, &Event::tick);
  writer.add_section(kEventsSection, events);
  writer.add_section_bytes(kClosableIdsSection, view_as_bytes(ids));
}

/// Adds everything that World reads.
void add_core_sections(const Scenario& scenario, WorldFileWriter& writer, CompileErrors& errors,
                       ThreadPool& pool) {
  const Catalog catalog = build_catalog(scenario);
  const CohortTables tables = build_cohort_tables(scenario);
  const WorldHeader header = make_header(scenario, catalog.bounds, tables.get_view());
  add_space_sections(scenario, header, writer, errors, pool);
  const Mesh mesh = view_mesh(writer.get_view());
  check_connector_slopes(scenario, mesh, header, errors);
  check_exits_and_zones(scenario, mesh, header.min_radius_mm, errors);
  const std::vector<ShallowExit> shallow_exits =
      list_shallow_exits(scenario, mesh, tables.get_view(), errors);
  report_shallow_exits(scenario, shallow_exits, errors);
  add_carriageway_sections(scenario, writer, pool);
  add_placement_sections(scenario, mesh, tables.get_view(), writer, errors, pool);
  // A cohort's other exits may have turned out to be unreachable.
  report_shallow_exits(scenario, shallow_exits, errors);
  errors.throw_if_any();
  check_likely_mistakes(scenario, mesh, header.min_radius_mm, errors, pool);
  writer.add_section(kHeaderSection, std::vector{header});
  writer.add_section(kCatalogSection, serialize_catalog(catalog));
  writer.add_section(kCohortsSection, tables.cohorts);
  writer.add_section(kViasSection, tables.vias);
  writer.add_section(kQuantilesSection, tables.quantiles);
  writer.add_section(kExitSetOffsetsSection, tables.exit_sets.get_offsets());
  writer.add_section(kExitSetMembersSection, tables.exit_sets.get_members());
  add_event_sections(scenario, writer);
}

/// Runs both on `pool`, side by side. If both throw, the error is that of `first`, on any number of threads.
void run_compile_stages(ThreadPool& pool, const std::function<void()>& first,
                        const std::function<void()>& second) {
  std::exception_ptr second_error;
  pool.run_loop(2, [&](size_t index, size_t) {
    if (index == 0) return first();
    try {
      second();
    } catch (...) {
      second_error = std::current_exception();
    }
  });
  if (second_error) std::rethrow_exception(second_error);
}

}  // namespace

Bytes compile_world(const Scenario& scenario, ThreadPool& pool, std::vector<std::string>& warnings) {
  WorldFileWriter writer;
  CompileErrors errors(scenario);
  WorldFileWriter road_writer;
  CompileErrors road_errors(scenario);
  run_compile_stages(
      pool, [&] { add_core_sections(scenario, writer, errors, pool); },
      [&] { add_road_sections(scenario, road_errors, pool, road_writer); });
  writer.add_sections(road_writer);
  errors.add_warnings(road_errors);
  const World world(writer.get_view());
  WorldFileWriter routing_writer;
  run_compile_stages(
      pool,
      [&] {
        add_narrow_sections(world, view_road_network(writer.get_view()), pool, writer);
        add_visibility_sections(world.get_mesh(), writer);
        add_sidewalk_sections(scenario, world, writer, errors, pool);
      },
      [&] { add_routing_sections(world, routing_writer, pool); });
  writer.add_sections(routing_writer);
  warnings = errors.list_warnings();
  return writer.serialize();
}

Bytes compile_world(const Scenario& scenario, ThreadPool& pool) {
  std::vector<std::string> warnings;
  return compile_world(scenario, pool, warnings);
}

std::vector<Area> find_unreachable_areas(const Scenario& scenario, ThreadPool& pool) {
  WorldFileWriter writer;
  CompileErrors errors(scenario);
  const CohortTables tables = build_cohort_tables(scenario);
  add_space_sections(scenario, make_header(scenario, build_catalog(scenario).bounds, tables.get_view()),
                     writer, errors, pool);
  const Mesh mesh = view_mesh(writer.get_view());
  const Reachability reachability(mesh, tables.get_view(), false, pool);
  std::vector<Area> areas(scenario.levels.size());
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    if (mesh.cells[cell].surface < areas.size() && !reachability.reaches_exit(cell, 0))
      areas[mesh.cells[cell].surface].push_back(make_cell_polygon(mesh, cell));
  }
  return areas;
}

std::vector<uint32_t> list_protruding_exits(const Scenario& scenario, ThreadPool& pool) {
  WorldFileWriter writer;
  CompileErrors errors(scenario);
  add_space_sections(
      scenario,
      make_header(scenario, build_catalog(scenario).bounds, build_cohort_tables(scenario).get_view()), writer,
      errors, pool);
  std::vector<uint32_t> exits;
  for (uint32_t exit = 0; exit < scenario.exits.size(); ++exit) {
    if (errors.has_warning(scenario.exits[exit].name)) exits.push_back(exit);
  }
  return exits;
}

}  // namespace throng
