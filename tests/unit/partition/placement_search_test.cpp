#include "partition/placement_search.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/types.h"
#include "partition/border.h"

namespace throng {
namespace {

/// Regions of cost 1 and 100 entities in rows, each linked to the four next to it, and nodes of speed 1.
/// `get_border_count` gives the entities of a region that the owner of its neighbour needs.
PlacementProblem make_grid_problem(uint32_t column_count, uint32_t row_count, uint32_t node_count,
                                   const std::function<float(uint32_t column)>& get_border_count) {
  PlacementProblem problem = {.speeds = std::vector(node_count, 1.0),
                              .hosts = std::vector<uint32_t>(node_count),
                              .zones = std::vector<uint32_t>(node_count),
                              .bounds_ghosts = true};
  std::iota(problem.hosts.begin(), problem.hosts.end(), 0);
  problem.regions.assign(size_t{column_count} * row_count,
                         {.cost = 1, .entity_count = 100, .owner = kNoIndex});
  // The order of a Z curve.
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> cells;
  for (uint32_t index = 0; index < problem.regions.size(); ++index) {
    const uint32_t column = index / row_count;
    const uint32_t row = index % row_count;
    uint32_t key = 0;
    for (uint32_t bit = 1; bit <= column_count; bit *= 2) key |= bit * (2 * (column & bit) + (row & bit));
    cells[key] = {column, row};
  }
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> indices;
  for (const auto& [key, cell] : cells) indices.emplace(cell, indices.size());
  const auto get_load = [&](uint32_t column) {
    return BorderLoad{get_border_count(column) / 100, get_border_count(column)};
  };
  for (const auto& [cell, index] : indices) {
    const auto [column, row] = cell;
    for (const std::pair<uint32_t, uint32_t>& other : {std::pair(column + 1, row), {column, row + 1}}) {
      if (!indices.contains(other)) continue;
      problem.regions[index].links.push_back({indices.at(other), get_load(other.first), get_load(column)});
      problem.regions[indices.at(other)].links.push_back({index, get_load(column), get_load(other.first)});
    }
  }
  return problem;
}

void set_owners(PlacementProblem& problem, std::span<const uint32_t> owners) {
  for (size_t index = 0; index < owners.size(); ++index) problem.regions[index].owner = owners[index];
}

TEST(PlacementSearch, LimitedOwnersAreFastNodesThatAlreadyHaveRegions) {
  PlacementProblem problem = make_grid_problem(4, 1, 4, [](uint32_t) { return 0; });
  set_owners(problem, std::vector<uint32_t>{1, 1, 2, 3});
  problem.speeds[1] = 0.1;
  problem.max_owner_count = 2;
  EXPECT_EQ(search_placement(problem, false).get_owners(), (std::vector<uint32_t>{2, 2, 3, 3}));
  problem.max_owner_count = 1;
  const std::vector<uint32_t> owners = search_placement(problem, false).get_owners();
  EXPECT_TRUE(owners == std::vector<uint32_t>(4, 2) || owners == std::vector<uint32_t>(4, 3));
}

TEST(PlacementSearch, AFinePartitionUsesAllNodesAlthoughOneWouldBeFaster) {
  PlacementProblem problem = make_grid_problem(2, 2, 4, [](uint32_t) { return 200; });
  problem.bounds_ghosts = false;
  EXPECT_EQ(search_placement(problem, false).count_owners(), 4);
}

TEST(PlacementSearch, ACutAvoidsAQueue) {
  // A cut in the middle would pass a column with a long queue.
  const PlacementProblem problem =
      make_grid_problem(24, 2, 2, [](uint32_t column) { return column == 11 ? 300 : 5; });
  const Placement placement = search_placement(problem, false);
  ASSERT_EQ(placement.count_owners(), 2);
  for (const RangeLoad& load : placement.get_loads()) EXPECT_LT(load.count_foreign_entities(), 20);
}

TEST(PlacementSearch, AsManyNodesAsTheBoundOnGhostsAllowsAreOwnersAndStaySo) {
  // A square of 5 by 5 regions has 0.8 foreign entities per own one, and 16 of them fit exactly.
  PlacementProblem problem = make_grid_problem(20, 20, 40, [](uint32_t) { return 100; });
  const Placement first = search_placement(problem, false);
  EXPECT_TRUE(is_valid_placement(problem, first));
  EXPECT_GE(first.count_owners(), 10);
  set_owners(problem, first.get_owners());
  for (int search = 0; search < 3; ++search)
    set_owners(problem, search_placement(problem, false).get_owners());
  const uint32_t owner_count = get_current_placement(problem).count_owners();
  EXPECT_EQ(search_placement(problem, false).count_owners(), owner_count);
}

TEST(PlacementSearch, AHotSpotTakesNodesFromElsewhereAndMovesLittleElse) {
  PlacementProblem problem = make_grid_problem(40, 40, 64, [](uint32_t) { return 10; });
  set_owners(problem, search_placement(problem, false).get_owners());
  for (PlacementRegion& region : problem.regions) region.cost *= region.owner == 20 ? 4 : 1;
  const Placement placement = search_placement(problem, false);
  EXPECT_LT(placement.estimate_step_time(), 1.05 * placement.estimate_balanced_step_time());
  EXPECT_LT(placement.compute_moved_fraction(), 0.25);
}

TEST(Border, AQueueAtOneSideCountsOnlyForTheNeighborThere) {
  const Region source = {.bounds = {{0, 0, 0}, {200'000, 200'000, 1}}};
  const Region east = {.bounds = {{200'000, 0, 0}, {400'000, 200'000, 1}}};
  const Region west = {.bounds = {{-200'000, 0, 0}, {0, 200'000, 1}}};
  // The four halo steps of a round of 5 ticks are 3.5, 7, 10.5 and 14 m deep.
  EXPECT_NEAR(estimate_border_fractions(east, source, measure_side_fractions(source.bounds, {}), 5).stepped,
              7.0 / 200, 0.002);
  const SideFractions sides =
      measure_side_fractions(source.bounds, std::vector<Point3>{{192'000, 100'000, 0}});
  EXPECT_NEAR(estimate_border_fractions(east, source, sides, 5).stepped, 7 / 16.4, 0.01);
  EXPECT_EQ(estimate_border_fractions(west, source, sides, 5).stepped, 0);
}

}  // namespace
}  // namespace throng
