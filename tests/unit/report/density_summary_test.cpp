#include "report/density_summary.h"

#include <gtest/gtest.h>

#include <random>

#include "report/density_accumulator.h"

namespace throng {
namespace {

constexpr uint32_t kStairLayer = kFirstSurfaceLayer + 1;

/// The peak density of a cell of 4 m. A stair of 2 m by 3 m rises from its floor to 3 m, and so replaces 4 m2
/// of it.
double measure_peak_density(const std::vector<DensityCell>& sample) {
  using Kind = Catalog::Shape::Kind;
  const Catalog catalog{
      .shapes = {{Kind::kLevel, "floor", 0, {{{0, 0, 0}, {8000, 0, 0}, {8000, 4000, 0}, {0, 4000, 0}}}},
                 {Kind::kConnector,
                  "stair",
                  0,
                  {{{1000, 2000, 0}, {1000, 0, 0}, {9000, 0, 8000}, {9000, 2000, 8000}}}}}};
  const DensityGrid grid{4000, 10, {0, 8000}};
  const DensitySummary summary = summarize_sample(WalkableCoverage(catalog, grid), grid, 0, sample);
  return summary.cells.at(0).get_peak_density();
}

TEST(DensitySummary, AFloorUnderAStairExcludesThePartThatTheStairReplaces) {
  EXPECT_EQ(measure_peak_density({{0, 0, 0, 60}, {kSurfaceTotalLayer, 0, 0, 60}}), 5);
  EXPECT_EQ(measure_peak_density({{0, 0, 0, 60},
                                  {kConnectorLayerFlag, 0, 0, 48},
                                  {kStairLayer, 0, 0, 48},
                                  {kSurfaceTotalLayer, 0, 0, 108}}),
            8);
}

TEST(DensitySummary, ARecordOfAnEarlierReleaseKeepsItsDensity) {
  EXPECT_EQ(measure_peak_density({{0, 0, 0, 80}}), 5);
  EXPECT_EQ(measure_peak_density({{0, 0, 0, 16}, {kConnectorLayerFlag, 0, 0, 48}}), 8);
}

TEST(DensitySummary, AnEarlierRecordDoesNotAssignTheUpperHalfOfAStairToASliverOfItsLanding) {
  using Kind = Catalog::Shape::Kind;
  // In column 0, the upper level has 0.4 m2 and the upper half of the stair 7.6 m2. In column 1, that level
  // has a passage of 4 m2.
  const Catalog catalog{
      .shapes = {{Kind::kLevel, "lower", 0, {{{0, 0, 0}, {100, 0, 0}, {100, 4000, 0}, {0, 4000, 0}}}},
                 {Kind::kLevel,
                  "upper",
                  0,
                  {{{3900, 0, 2200},
                    {8000, 0, 2200},
                    {8000, 1000, 2200},
                    {4000, 1000, 2200},
                    {4000, 4000, 2200},
                    {3900, 4000, 2200}}}},
                 {Kind::kConnector,
                  "stair",
                  0,
                  {{{100, 4000, 0}, {100, 0, 0}, {3900, 0, 2200}, {3900, 4000, 2200}}}}}};
  const DensityGrid grid{4000, 10, {0, 2200}};
  const DensitySummary summary =
      summarize_sample(WalkableCoverage(catalog, grid), grid, 0, {{1, 0, 0, 40}, {1, 0, 1, 20}});
  ASSERT_EQ(summary.cells.size(), 2);
  for (const CellHistory& history : summary.cells)
    EXPECT_EQ(history.get_peak_density(), 5) << history.cell.column;
}

/// The peak density of a cell of 8 m with two landings of 2 m2, in layers 0 and 1, and a stair of 8 m2.
double measure_landing_peak_density(const std::vector<DensityCell>& sample) {
  using Kind = Catalog::Shape::Kind;
  const auto make_ring = [](const Point3& from, const Point3& to) {
    return std::vector<Point3>{{from.x, 2000, from.z}, from, to, {to.x, 2000, to.z}};
  };
  const Catalog catalog{
      .shapes = {{Kind::kLevel, "lower", 0, {make_ring({0, 0, 0}, {1000, 0, 0})}},
                 {Kind::kLevel, "upper", 0, {make_ring({5000, 0, 2200}, {6000, 0, 2200})}},
                 {Kind::kConnector, "stair", 0, {make_ring({1000, 0, 0}, {5000, 0, 2200})}}}};
  const DensityGrid grid{8000, 10, {0, 2200}};
  const DensitySummary summary = summarize_sample(WalkableCoverage(catalog, grid), grid, 0, sample);
  return summary.cells.back().get_peak_density();
}

TEST(DensitySummary, ALandingOfAnEarlierRecordIncludesItsHalfOfTheStair) {
  EXPECT_EQ(measure_landing_peak_density({{0, 0, 0, 30}}), 5);
  EXPECT_EQ(measure_landing_peak_density({{1, 0, 0, 30}}), 5);
}

TEST(DensitySummary, ALandingExcludesAStairWhoseCountHasTheConnectorFlag) {
  EXPECT_EQ(measure_landing_peak_density({{1, 0, 0, 10}, {1 | kConnectorLayerFlag, 0, 0, 1}}), 5);
  EXPECT_EQ(measure_landing_peak_density({{0, 0, 0, 10}, {kConnectorLayerFlag, 0, 0, 40}}), 5);
}

TEST(DensitySummary, RefusesASurfaceThatIsNoConnector) {
  EXPECT_THROW(
      measure_peak_density(
          {{kConnectorLayerFlag, 0, 0, 1}, {kStairLayer + 1, 0, 0, 1}, {kSurfaceTotalLayer, 0, 0, 1}}),
      CorruptDataError);
}

TEST(DensitySummary, BatchesOfSamplesGiveEachCellsPeakAndSums) {
  constexpr int32_t kSideMm = 400'000;
  const Catalog catalog{.shapes = {{Catalog::Shape::Kind::kLevel,
                                    "floor",
                                    0,
                                    {{{-kSideMm, -kSideMm, 0},
                                      {kSideMm, -kSideMm, 0},
                                      {kSideMm, kSideMm, 0},
                                      {-kSideMm, kSideMm, 0}}}}}};
  const DensityGrid grid{2000, 10, {0}};
  const WalkableCoverage coverage(catalog, grid);
  DensityAccumulator accumulator(coverage, grid);
  ThreadPool pool(3);
  std::mt19937 random(1);
  std::map<std::pair<int32_t, int32_t>, CellHistory> expected_cells;
  uint64_t congested_person_ticks = 0;
  std::vector<MeasuredSample> batch;
  for (Tick tick = 0; tick < 210; tick += grid.interval_ticks) {
    std::map<std::pair<int32_t, int32_t>, uint32_t> counts;
    std::vector<DensityCell> cells(tick * 7);
    for (DensityCell& cell : cells) {
      cell.row = static_cast<int32_t>(random() % 9) - 4;
      cell.column = static_cast<int32_t>(random() % 300) - 150;
      counts[{cell.row, cell.column}] += cell.count = 1 + random() % 12;
    }
    for (const auto& [position, count] : counts) {
      CellHistory& expected = expected_cells[position];
      if (count > expected.cell.count) {
        expected.cell = {0, position.first, position.second, count};
        expected.peak_tick = tick;
      }
      expected.count_sum += count;
      expected.congested_ticks += count > 16 ? 10 : 0;
      congested_person_ticks += count > 16 ? 10 * count : 0;
    }
    merge_density_cells(cells);
    batch.push_back(measure_sample(coverage, grid, tick, cells));
    if (batch.size() == 7) accumulator.add_samples(std::exchange(batch, {}), pool);
  }
  const DensitySummary summary = accumulator.build_summary();
  EXPECT_EQ(summary.congested_person_ticks, congested_person_ticks);
  ASSERT_EQ(summary.cells.size(), expected_cells.size());
  for (auto cell = summary.cells.begin(); const auto& [position, expected] : expected_cells) {
    ASSERT_EQ(std::tie(cell->cell, cell->peak_tick, cell->count_sum, cell->congested_ticks),
              std::tie(expected.cell, expected.peak_tick, expected.count_sum, expected.congested_ticks));
    ++cell;
  }
}

}  // namespace
}  // namespace throng
