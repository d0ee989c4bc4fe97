#include "exporter/geopackage/result_layers.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "exporter/geopackage/geopackage_writer.h"
#include "query/evacuation_report.h"
#include "report/density_summary.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

struct LayerCall {
  RunReader& reader;
  std::span<const Period> periods;
  std::string_view name;
  GeoPackageWriter& writer;
};

template <GeometryType Type>
void write_series_layer(const LayerCall& call) {
  const SeriesTable table = find_series_table(call.name);
  call.writer.start_layer(call.name, Type, table.columns);
  table.visit_rows(call.reader, call.periods, [&](const SeriesRow& row) { call.writer.add_shape(row); });
}

void write_density_layer(const LayerCall& call) {
  using enum SeriesColumn::Type;
  constexpr SeriesColumn kColumns[] = {
      {"z", kReal}, {"pedestrian_count", kReal}, {"density", kReal}, {"peak_density", kReal}};
  call.writer.start_layer(call.name, GeometryType::kPolygon, kColumns);
  const DensityGrid grid = get_stored_density_grid(call.reader);
  const WalkableCoverage coverage(call.reader.get_catalog(), grid);
  for (const Period& period : call.periods) {
    const DensitySummary summary =
        summarize_samples(call.reader, coverage, grid, {period.first_tick, period.last_tick - 1});
    const Tick sample_count = (period.last_tick - 1 - period.first_tick) / grid.interval_ticks + 1;
    for (const CellHistory& history : summary.cells) {
      const DensityCell& cell = history.cell;
      const Point2 corner = {cell.column * grid.cell_size_mm, cell.row * grid.cell_size_mm};
      const double mean_count = static_cast<double>(history.count_sum) / sample_count;
      const SeriesValue values[] = {
          convert_mm_to_metres(grid.layer_elevations_mm.at(cell.layer)), make_real_value(mean_count),
          make_real_value(mean_count / history.area_m2), make_real_value(history.get_peak_density())};
      call.writer.add_rectangle(
          period, {corner, {corner.x + grid.cell_size_mm, corner.y + grid.cell_size_mm}}, values);
    }
  }
}

/// The persons who have yet to leave an origin, or the spawn point of a vehicle flow; otherwise zero.
uint32_t count_persons_at_home(const Catalog& catalog, const Entity& entity) {
  if (get_entity_class(entity) == EntityClass::kVehicleSpawnPoint)
    return catalog.cohorts.at(entity.cohort).count - entity.progress;
  return entity.is_agent() ? 0 : catalog.count_persons(entity);
}

void write_origin_layer(const LayerCall& call) {
  using enum SeriesColumn::Type;
  constexpr SeriesColumn kColumns[] = {
      {"z", kReal}, {"group", kText}, {"at_home_at_start", kInteger}, {"at_home_at_end", kInteger}};
  call.writer.start_layer(call.name, GeometryType::kPoint, kColumns);
  if (call.periods.empty()) return;
  const Catalog& catalog = call.reader.get_catalog_header();
  Box3 box = kEverywhere;
  const auto read_origins = [&](Tick tick) {
    std::vector<Entity> entities = call.reader.read_entities(tick, box);
    std::erase_if(entities,
                  [&](const Entity& entity) { return count_persons_at_home(catalog, entity) == 0; });
    box = kEmptyBox;
    for (const Entity& origin : entities) box = box.get_union(make_point_box(origin.position));
    return entities;
  };
  std::vector<Entity> origins = read_origins(call.periods.front().first_tick);
  for (const Period& period : call.periods) {
    if (origins.empty()) return;
    std::vector<Entity> later_origins = read_origins(period.last_tick);
    for (const Entity& origin : origins) {
      const auto later = std::ranges::lower_bound(later_origins, origin.id, {}, &Entity::id);
      const bool remains = later != later_origins.end() && later->id == origin.id;
      const SeriesValue values[] = {convert_mm_to_metres(origin.position.z),
                                    catalog.cohorts.at(origin.cohort).id,
                                    make_count_value(count_persons_at_home(catalog, origin)),
                                    make_count_value(remains ? count_persons_at_home(catalog, *later) : 0)};
      call.writer.add_point(period, {origin.position.x, origin.position.y}, values);
    }
    origins = std::move(later_origins);
  }
}

void write_caught_layer(const LayerCall& call) {
  using enum SeriesColumn::Type;
  constexpr SeriesColumn kColumns[] = {
      {"time", kReal}, {"hazard", kText}, {"level", kText}, {"group", kText}, {"person_count", kInteger}};
  call.writer.start_layer(call.name, GeometryType::kPoint, kColumns);
  const Catalog& catalog = call.reader.get_catalog_header();
  if (catalog.hazards.empty()) return;
  const EvacuationReport report = build_evacuation_report(call.reader);
  for (const auto& [tick, site_index, cohort, person_count] : report.hazards.catches) {
    const auto period = std::ranges::upper_bound(call.periods, tick, {}, &Period::last_tick);
    if (period == call.periods.end() || tick < period->first_tick) continue;
    const HazardSite site = locate_hazard_site(catalog, site_index);
    const SeriesValue values[] = {convert_ticks_to_seconds(tick), catalog.hazards[site.hazard].id,
                                  catalog.levels.at(site.level).id, catalog.cohorts.at(cohort).id,
                                  make_count_value(person_count)};
    call.writer.add_point(*period, get_box_center(site.box), values);
  }
}

struct ResultLayer {
  std::string_view name;
  /// As in SeriesTable.
  bool is_sampled;
  void (*write_features)(const LayerCall&);
};

constexpr ResultLayer kResultLayers[] = {
    {"roads", true, write_series_layer<GeometryType::kMultiLine>},
    {"density", true, write_density_layer},
    {"origins", true, write_origin_layer},
    {"exits", false, write_series_layer<GeometryType::kMultiPolygon>},
    {"measurements", false, write_series_layer<GeometryType::kAny>},
    {"caught", false, write_caught_layer},
};

}  // namespace

std::vector<std::string> list_result_layer_names() {
  std::vector<std::string> names;
  for (const ResultLayer& layer : kResultLayers) names.emplace_back(layer.name);
  return names;
}

void write_result_layers(RunReader& reader, std::span<const std::string> names, const PeriodRequest& request,
                         const std::filesystem::path& path, uint64_t max_size) {
  std::vector<ResultLayer> layers;
  std::ranges::copy_if(kResultLayers, std::back_inserter(layers),
                       [&](const ResultLayer& layer) { return std::ranges::count(names, layer.name) > 0; });
  const std::vector<Period> periods =
      list_periods(reader, request, std::ranges::any_of(layers, &ResultLayer::is_sampled));
  GeoPackageWriter writer(path, reader.get_catalog_header(), max_size);
  for (const ResultLayer& layer : layers) {
    spdlog::debug("exporting the layer {}", layer.name);
    layer.write_features({reader, periods, layer.name, writer});
  }
  writer.finish_file();
}

}  // namespace throng
