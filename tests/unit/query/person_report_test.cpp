#include "query/person_report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace throng {
namespace {

/// 4 cars with 10 persons in the west, and 10 walkers in the east.
Catalog make_district_catalog() {
  return {.exit_ids = {"out"},
          .cohorts = {{"r/walk/east", 10, 0, 1, "walk"}, {"r/car/west", 4, 6, 0, "car"}},
          .evacuation_zone_ids = {"west", "east"}};
}

TEST(PersonReport, BalancesPassengersAndTheCaught) {
  const Catalog catalog = make_district_catalog();
  PersonReport report(catalog);
  TickSummary births = {.tick = 2, .tally = {.birth_count = 3}};
  births.tally.add_count(TallyKind::kHouseholdBirths, 1, 3);
  births.tally.add_count(TallyKind::kPassengerBirths, 1, 5);
  report.add_summary(births);
  TickSummary removals = {.tick = 3};
  removals.tally.cohort_removal_counts.add_count(1, 2);
  removals.tally.add_count(TallyKind::kPassengerRemovals, 1, 3);
  removals.tally.add_count(TallyKind::kCaughtPersons, 1, 2);
  removals.tally.add_count(TallyKind::kCaughtUnbornPersons, 0, 4);
  removals.tally.exit_counts.add_count(0);
  removals.tally.add_count(TallyKind::kExitPassengers, 0, 2);
  report.add_summary(removals);
  const auto document = convert_persons_to_json(report, catalog);
  EXPECT_EQ(document["person_count"], 20);
  EXPECT_EQ(document["at_home_count"], 8);
  EXPECT_EQ(document["present_count"], 3);
  EXPECT_EQ(document["exited_count"], 3);
  EXPECT_EQ(document["caught_count"], 6);
  EXPECT_EQ(document["evacuation_zones"]["east"]["caught_count"], 4);
  EXPECT_EQ(document["modes"]["car"]["at_home_count"], 2);
  EXPECT_EQ(report.get_exit_count(0), 3);
}

TEST(PersonReport, ClearsAShareOnlyOnceNobodyReturns) {
  const Catalog catalog = make_district_catalog();
  PersonReport report(catalog);
  for (Tick tick = 1; const uint32_t outside_count : {0, 5, 9, 8, 9, 9}) {
    TickSummary summary = {.tick = std::exchange(tick, tick + 10)};
    summary.tally.add_count(TallyKind::kOutsidePersons, 0, outside_count);
    report.add_summary(summary);
  }
  EXPECT_EQ(report.find_clearance_ticks(select_cohorts(catalog, 1)), (ClearanceTicks{10, 40}));
  EXPECT_EQ(report.find_clearance_ticks(select_cohorts(catalog)), ClearanceTicks{});
}

TEST(Catalog, StoresHouseholdsAndCountsThePersonsOfACar) {
  Catalog catalog = make_district_catalog();
  catalog.household_rows = {{100, 12, 5}};
  catalog = parse_catalog_header(serialize_catalog(catalog));
  EXPECT_EQ(catalog.count_persons(), 20);
  EXPECT_EQ(catalog.cohorts[1].mode, "car");
  std::vector<uint32_t> counts;
  for (const EntityId id : {99, 100, 102, 104, 107, 109, 112})
    counts.push_back(catalog.count_persons({.id = id, .flags = static_cast<uint8_t>(EntityKind::kVehicle)}));
  EXPECT_EQ(counts, (std::vector<uint32_t>{1, 2, 2, 3, 2, 3, 1}));
}

}  // namespace
}  // namespace throng
