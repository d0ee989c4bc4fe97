#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "routing/cost_field.h"
#include "routing/queue_table.h"
#include "routing/router.h"
#include "support/district_scenario.h"
#include "world/initial_state.h"

namespace throng {
namespace {

constexpr Tick kTableTick = 100;

/// Each district has a group for its own shelter. The middle one also has one for the distant exit.
const std::shared_ptr<const World>& get_district_world() {
  static const auto world = [] {
    std::string text =
        format_district_geometry() + "profiles: [{id: mixed, uninformed_share: 0.5}]\ngroups:\n";
    const auto add_group = [&](int district, const std::string& exit) {
      const int x = get_district_x(district);
      text += fmt::format("  - {{id: to-{0}, area: {1}, count: 300, profile: mixed, exits: [{0}]}}\n", exit,
                          format_rectangle(x, 0, x + 186, 166));
    };
    for (int district = 0; district < kDistrictCount; ++district)
      add_group(district, fmt::format("shelter-{}", district));
    add_group(1, "first");
    return compile_test_world(text);
  }();
  return world;
}

std::vector<Entity> place_middle_district() {
  std::vector<Entity> agents = place_initial_entities(*get_district_world(), 1, kEverywhere);
  std::erase_if(agents,
                [](const Entity& agent) { return agent.cohort != 1 && agent.cohort != kDistrictCount; });
  for (Entity& agent : agents) agent.speed = kTypicalSpeedMmPerS;
  return agents;
}

PatchList list_middle_patches(const Router& router) {
  Box2 box;
  for (const Entity& agent : place_middle_district()) box.add_point({agent.position.x, agent.position.y});
  return router.get_field_context().patch_index.list_read_patches({&box, 1}, 0);
}

/// The router of one process, with a table that has a long queue at every third passage.
struct RoutingProcess {
  explicit RoutingProcess(const std::vector<std::string>& closures = {})
      : router(get_district_world(), make_definition(closures)),
        table(load_table()),
        fields(router.list_fields(table, kTableTick)) {}

  static RunDefinition make_definition(const std::vector<std::string>& closures) {
    RunDefinition definition = make_run_definition(*get_district_world());
    for (const std::string& id : closures)
      add_closure(definition, *get_district_world(), id, kTableTick + 20);
    return definition;
  }

  QueueTable load_table() const {
    KeyedSums sums;
    for (uint32_t passage = 0; passage < read_route_graph(get_district_world()->get_file()).passages.size();
         ++passage) {
      if (mix_bits(passage) % 3 == 0)
        add_queue_sample(passage, 500, 0, 100 + mix_bits(~passage) % 2000, sums);
    }
    ThreadPool pool(1);
    return router.load_table(kTableTick, router.encode_table(0, sums.combine_terms(), {}), pool);
  }

  /// The agents of the middle district after each has been revised and has reviewed its passage.
  std::vector<Entity> steer_middle_district() const {
    std::vector<Entity> agents = place_middle_district();
    RouteWorkspace workspace;
    for (Tick tick = kTableTick; tick < kTableTick + 130; ++tick)
      router.steer_agents(tick, table, agents, workspace);
    return agents;
  }

  /// The same with searches of the whole graph.
  std::vector<Entity> steer_without_slices() const {
    for (const TableField& field : fields) field.costs->get_area().is_unbounded = true;
    return steer_middle_district();
  }

  void add_slices(const RoutingProcess& solver, const PatchList& patches,
                  const PatchList& covered_patches) const {
    for (size_t index = 0; index < fields.size(); ++index)
      fields[index].costs->add_encoded_slice(
          solver.fields.at(index).costs->encode_slice(patches, covered_patches, false));
  }

  uint64_t get_search_count() const { return router.get_field_context().search_count; }

  Router router;
  QueueTable table;
  std::vector<TableField> fields;
};

TEST(CostSliceTest, SlicesGiveTheChoicesOfWholeSearchesWithoutAnySearch) {
  for (const std::vector<std::string>& closures :
       {std::vector<std::string>{}, {"gate-1"}, {"shelter-1", "gate-2"}}) {
    SCOPED_TRACE(testing::PrintToString(closures));
    const RoutingProcess solver(closures);
    const RoutingProcess requester(closures);
    // In two parts, as for a node whose regions have grown.
    const PatchList patches = list_middle_patches(requester.router);
    const auto middle = patches.begin() + std::ssize(patches) / 2;
    requester.add_slices(solver, {patches.begin(), middle}, {patches.begin(), middle});
    requester.add_slices(solver, {middle, patches.end()}, patches);
    const std::vector<Entity> expected = RoutingProcess(closures).steer_without_slices();
    EXPECT_GT(std::ranges::count_if(expected,
                                    [](const Entity& agent) { return get_route_state(agent).is_diverted; }),
              50);
    EXPECT_TRUE(requester.steer_middle_district() == expected);
    EXPECT_EQ(requester.get_search_count(), 0);
    EXPECT_EQ(solver.router.get_field_context().miss_count, 0);
  }
}

TEST(CostSliceTest, MissingSlicesCostOnlySearches) {
  const std::vector<Entity> expected = RoutingProcess().steer_without_slices();
  EXPECT_TRUE(RoutingProcess().steer_middle_district() == expected);
  const RoutingProcess requester;
  PatchList patches = list_middle_patches(requester.router);
  std::erase_if(patches, [](uint32_t patch) { return patch % 2 == 0; });
  requester.add_slices(RoutingProcess(), patches, patches);
  EXPECT_TRUE(requester.steer_middle_district() == expected);
  EXPECT_GT(requester.get_search_count(), 0);
}

TEST(CostSliceTest, ASearchOfAnAreaGivesTheCostsAndRoutesOfAWholeSearch) {
  const RoutingProcess bounded;
  const RoutingProcess whole;
  size_t bounded_count = 0;
  for (size_t index = 0; index < bounded.fields.size(); ++index) {
    const CostField& field = *bounded.fields[index].costs;
    if (field.get_area().is_unbounded) continue;
    ++bounded_count;
    field.solve_area();
    whole.fields[index].costs->get_area().is_unbounded = true;
    const RouteField& expected = whole.fields[index].costs->get_routes();
    const RouteGraph& graph = expected.get_graph();
    for (uint32_t anchor = 0; anchor < graph.anchors.size(); ++anchor) {
      if (!field.get_area().box.intersects(graph.patches[graph.anchors[anchor].patch].bounds)) continue;
      ASSERT_EQ(field.get_routes().get_cost_beyond(anchor), expected.get_cost_beyond(anchor));
      ASSERT_EQ(field.get_routes().find_next_crossing(anchor), expected.find_next_crossing(anchor));
    }
  }
  EXPECT_EQ(bounded_count, 2 * kDistrictCount);
  EXPECT_EQ(bounded.router.get_field_context().miss_count, 0);
}

TEST(CostSliceTest, AReadOutsideTheAreaRemovesItsBound) {
  const RoutingProcess process;
  const auto field = std::ranges::find_if(
      process.fields, [](const TableField& candidate) { return !candidate.costs->get_area().is_unbounded; });
  const RouteField& routes = field->costs->get_routes();
  const auto anchor = std::ranges::max_element(routes.get_graph().anchors, {},
                                               [](const Anchor& candidate) { return candidate.position.x; });
  EXPECT_THAT(routes.get_cost_beyond(anchor->twin),
              testing::AllOf(testing::Gt(3'000'000), testing::Lt(3'300'000)));
  EXPECT_TRUE(field->costs->get_area().is_unbounded);
}

TEST(CostSliceTest, AClosedExitChangesOnlyTheFieldsOfItsExitSets) {
  const auto count_fields = [](const RoutingProcess& process) {
    std::set<const CostField*> fields;
    for (const TableField& field : process.fields) fields.insert(field.costs.get());
    return fields.size();
  };
  const size_t open_count = count_fields(RoutingProcess());
  // The shelter alone and all exits, with and without tolls.
  EXPECT_EQ(count_fields(RoutingProcess({"shelter-1"})), open_count + 4);
  EXPECT_EQ(count_fields(RoutingProcess({"gate-1"})), 2 * open_count);
}

TEST(CostSliceTest, RefusesOrBoundsDamagedBytes) {
  const RoutingProcess solver;
  const CostField& field = *solver.fields.front().costs;
  const RouteGraph& graph = field.get_routes().get_graph();
  const PatchList patches = list_middle_patches(solver.router);
  const Bytes bytes = field.encode_slice(patches, patches, true);
  size_t refusal_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Bytes damaged = bytes;
    damaged[mix_bits(seed) % bytes.size()] = static_cast<uint8_t>(mix_bits(~seed));
    if (seed % 3 == 0) damaged.resize(mix_bits(seed + 1) % bytes.size());
    try {
      for (const RouteLink& link : decode_cost_slice(damaged, graph, nullptr).links) {
        ASSERT_LT(link.anchor, graph.anchors.size());
        ASSERT_TRUE(link.next_anchor == kNoIndex || link.next_anchor < graph.anchors.size());
      }
    } catch (const CorruptDataError&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 50);
}

TEST(RoomTest, AHallIsDividedIntoBoundedRooms) {
  std::string pillars;
  for (int index = 0; index < 20 * 20; ++index) {
    pillars += fmt::format(", ({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1})", 10 + index / 20 * 20,
                           10 + index % 20 * 20, 11 + index / 20 * 20, 11 + index % 20 * 20);
  }
  const auto world = compile_test_world(fmt::format(R"(
levels: [{{id: hall, walkable: 'POLYGON ((0 0, 400 0, 400 400, 0 400, 0 0){})'}}]
exits: [{{id: exit, area: {}}}]
groups: [{{id: group, positions: [[5, 5]]}}])",
                                                    pillars, format_rectangle(198, 198, 202, 202)));
  const RouteGraph graph = read_route_graph(world->get_file());
  std::map<uint32_t, std::pair<Box2, int>> rooms;
  for (const Patch& patch : graph.patches) {
    rooms[patch.room].first.add_box(patch.bounds);
    ++rooms[patch.room].second;
  }
  EXPECT_GE(rooms.size(), 9);
  for (const auto& [box, patch_count] : rooms | std::views::values) {
    if (patch_count > 1) {
      EXPECT_LE(std::max(box.max.x - box.min.x, box.max.y - box.min.y), 160'000);
    }
  }
}

}  // namespace
}  // namespace throng
