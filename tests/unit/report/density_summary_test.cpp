#include "report/density_summary.h"

#include <gtest/gtest.h>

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
  DensitySummary summary{{4000, 10, {0, 8000}}};
  summary.add_sample(WalkableCoverage(catalog, summary.grid), 0, sample);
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
  DensitySummary summary{{4000, 10, {0, 2200}}};
  summary.add_sample(WalkableCoverage(catalog, summary.grid), 0, {{1, 0, 0, 40}, {1, 0, 1, 20}});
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
  DensitySummary summary{{8000, 10, {0, 2200}}};
  summary.add_sample(WalkableCoverage(catalog, summary.grid), 0, sample);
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

}  // namespace
}  // namespace throng
