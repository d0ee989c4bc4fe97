#include "validation/household_validation.h"

#include "spatial/area_index.h"
#include "validation/requirements.h"
#include "world/road_network.h"
#include "world/sections.h"

namespace throng {
namespace {

/// Whether `row` has all of the `count` elements of `ids` from `first`.
bool are_row_members(const Population& population, uint32_t row, std::span<const EntityId> ids,
                     uint32_t first, uint32_t count) {
  if (row >= population.origin_rows.size() || count == 0 || count > kMaxOriginPersonCount ||
      !is_range(first, count, ids.size()))
    return false;
  const HouseholdRow& persons = population.origin_rows[row];
  return std::ranges::all_of(ids.subspan(first, count),
                             [&](EntityId id) { return id - persons.first_id < persons.person_count; });
}

void validate_car_origins(const Population& population, const RoadNetwork& roads) {
  THRONG_REQUIRE(population.car_origins.size() <=
                 get_class_info(EntityClass::kSignal).first_id - kFirstCarOriginId);
  THRONG_REQUIRE(std::ranges::is_sorted(population.home_offsets) &&
                 are_indices(population.home_offsets, population.home_flows.size() + 1));
  THRONG_REQUIRE(are_indices(population.home_flows, roads.flows.size()));
  for (const CarOrigin& origin : population.car_origins) {
    THRONG_REQUIRE(origin.flow < roads.flows.size() && origin.person_count <= kMaxOriginPersonCount);
    THRONG_REQUIRE(origin.cohort >= population.first_vehicle_cohort &&
                   origin.cohort < population.cohorts.size() &&
                   population.cohorts[origin.cohort].is_households != 0);
    THRONG_REQUIRE(
        are_row_members(population, origin.row, population.car_ids, origin.first_index, origin.birth_count));
    THRONG_REQUIRE(size_t{origin.row} + 1 < population.home_offsets.size() &&
                   population.home_offsets[origin.row] < population.home_offsets[origin.row + 1]);
  }
}

}  // namespace

void validate_households(const World& world) {
  const Population& population = world.get_population();
  const size_t census_row_count =
      population.origin_rows.size() -
      std::ranges::count(population.cohorts, Cohort::Kind::kSource, &Cohort::kind);
  uint64_t next_id = 0;
  for (size_t index = 0; const HouseholdRow& row : population.origin_rows) {
    THRONG_REQUIRE(row.first_id >= next_id && row.household_count <= row.person_count &&
                   (row.household_count > 0 || row.person_count == 0));
    // A patch may reorder the IDs of the sources.
    if (index++ < census_row_count) next_id = uint64_t{row.first_id} + row.person_count;
  }
  THRONG_REQUIRE(next_id <= population.id_count);
  for (const Cohort& cohort : population.cohorts)
    THRONG_REQUIRE(is_optional_index(cohort.zone, world.get_start_ticks().size()));
  for (const SpawnPoint& point : population.spawn_points) {
    THRONG_REQUIRE(
        population.cohorts[point.cohort].is_households == 0 ||
        (point.index_stride == 1 && are_row_members(population, point.row, population.origin_agent_ids,
                                                    point.first_index, point.birth_count)));
  }
  validate_car_origins(population, view_road_network(world.get_file()));
  for (const auto& [start, end] :
       world.get_file().get_optional_section<AreaIndex::Edge>(kEvacuationAreaSection))
    THRONG_REQUIRE(kEverywhere.contains({start.x, start.y, 0}) && kEverywhere.contains({end.x, end.y, 0}));
}

}  // namespace throng
