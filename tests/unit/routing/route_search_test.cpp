#include "routing/route_search.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "support/compiled_world.h"

namespace throng {
namespace {

/// A grid of streets, 2.4 km wide, with 16 exits. The front of a search in it has several parts.
std::shared_ptr<const World> compile_street_grid() {
  constexpr int kBlockCount = 40;
  constexpr int kPitch = 60;
  constexpr int kStreetWidth = 6;
  std::string walkable =
      fmt::format("(0 0, {0} 0, {0} {0}, 0 {0}, 0 0)", kBlockCount * kPitch + kStreetWidth);
  std::string exits;
  for (int block = 0; block < kBlockCount * kBlockCount; ++block) {
    const int x = block / kBlockCount * kPitch;
    const int y = block % kBlockCount * kPitch;
    walkable += fmt::format(", ({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1})", x + kStreetWidth,
                            y + kStreetWidth, x + kPitch, y + kPitch);
    if (block % 101 == 0)
      exits +=
          fmt::format("  - {{id: exit-{}, area: {}}}\n", block, format_rectangle(x + 2, y + 2, x + 4, y + 4));
  }
  return compile_test_world(
      fmt::format("levels: [{{id: ground, walkable: 'POLYGON ({})'}}]\ngroups: [{{id: walkers, area: {}, "
                  "count: 1}}]\nexits:\n{}",
                  walkable, format_rectangle(20, 0, 30, 6), exits));
}

/// The cost on entering a patch at `anchor`, from the costs beyond the anchors of that patch.
uint32_t compute_best_cost(const RouteQuery& query, const RouteField& field, uint32_t anchor) {
  const RouteGraph& graph = query.graph;
  const Patch& patch = graph.patches[graph.anchors[anchor].patch];
  uint64_t best_cost = kInfiniteCost;
  for (uint32_t offset = 0; offset < patch.anchor_count; ++offset) {
    const uint32_t exit = patch.first_anchor + offset;
    const uint64_t toll = field.is_crossing(exit) ? query.tolls[graph.anchors[exit].passage] : 0;
    const uint32_t leg_cost = graph.anchor_costs[patch.first_anchor_cost + offset * patch.anchor_count +
                                                 anchor - patch.first_anchor];
    best_cost = std::min(best_cost, toll + kGateCost + leg_cost + field.get_onward_cost(exit));
  }
  return best_cost;
}

TEST(RouteSearchTest, EveryCostIsThatOfTheBestWayOutOfItsPatch) {
  const auto world = compile_street_grid();
  const RouteGraph graph = read_route_graph(world->get_file());
  ClosedDoors::PatchStore store;
  const ClosureState state;
  const ClosedDoors no_doors(*world, graph, state, store);
  std::vector<uint32_t> tolls;
  for (uint32_t passage = 0; passage < graph.passages.size(); ++passage)
    tolls.push_back(mix_bits(passage) % 5 == 0 ? mix_bits(~passage) % 900'000 : 0);
  const RouteQuery query = {graph, {.min_gap_mm = 1}, state, no_doors, tolls};
  const EntryCosts costs = solve_entry_costs(*world, query);
  const RouteField field(query, costs);
  for (uint32_t anchor = 0; anchor < costs.size(); ++anchor) {
    if (costs[anchor] == 0) continue;
    ASSERT_EQ(costs[anchor], compute_best_cost(query, field, anchor)) << "anchor " << anchor;
  }
  EXPECT_EQ(std::ranges::count(costs, 0U), std::ssize(list_destination_anchors(*world, query)));

  for (uint32_t goal = 0; goal < costs.size(); goal += costs.size() / 40)
    EXPECT_EQ(solve_goal_costs(*world, query, {&goal, 1})[goal], costs[goal]) << "anchor " << goal;
}

}  // namespace
}  // namespace throng
