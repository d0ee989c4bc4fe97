#include <gmock/gmock.h>

#include <set>

#include "world/initial_state.h"
#include "world/placement_run.h"
#include "world/sections.h"
#include "world_checks.h"

namespace throng {
namespace {

using testing::HasSubstr;

/// A hall from (0, 0) with the profiles `wide` and `wheelchair`, followed by `rest`.
std::string make_hall(double width, double height, const std::string& rest) {
  return fmt::format(
      "levels: [{{id: hall, walkable: {}}}]\nexits: [{{id: out, area: {}}}]\n"
      "profiles: [{{id: wide, speed: 1, radius: 0.2}}, {{id: broad, speed: 1, radius: 0.25}}, {{id: "
      "wheelchair, speed: 1, radius: 0.45}}]\n{}",
      format_rectangle(0, 0, width, height), format_rectangle(0, 0, 1, 1), rest);
}

std::string make_cohort(const std::string& id, const std::string& area, uint32_t count,
                        const std::string& rest = "") {
  return fmt::format("- {{id: {}, area: {}, count: {}{}}}\n", id, area, count,
                     rest.empty() ? "" : ", " + rest);
}

size_t count_in_box(std::span<const Entity> entities, const Box3& box, uint32_t cohort) {
  return std::ranges::count_if(entities, [&](const Entity& entity) {
    return entity.cohort == cohort && box.contains(entity.position);
  });
}

TEST(Placement, FillsACorridorToSixPerSquareMetre) {
  for (const double width : {0.5, 1.0, 1.8, 10.0}) {
    const auto count = static_cast<uint32_t>(6 * 100 * width);
    expect_valid_placement(
        *compile_test_world(make_hall(
            100, width, "groups:\n" + make_cohort("all", format_rectangle(0, 0, 100, width), count))),
        1);
  }
}

TEST(Placement, FitsFourWideBodiesPerSquareMetreInSmallRoomsAndAisles) {
  for (const auto& [width, height] :
       {std::pair(2.0, 2.0), {1.0, 1.0}, {30.0, 0.5}, {0.5, 30.0}, {0.8, 10.0}, {8.0, 5.0}}) {
    const std::string group = make_cohort("all", format_rectangle(0, 0, width, height),
                                          static_cast<uint32_t>(4 * width * height), "profile: wide");
    SCOPED_TRACE(group);
    const std::string error = get_compile_error(make_hall(width, height, "groups:\n" + group));
    ASSERT_EQ(error, "");
    expect_valid_placement(*compile_test_world(make_hall(width, height, "groups:\n" + group)), 2);
  }
}

TEST(Placement, FitsFourBodiesOfHalfAMetrePerSquareMetreInAHall) {
  for (const auto& [width, height] : {std::pair(10.0, 10.0), {30.0, 20.0}, {150.0, 40.0}}) {
    const std::string area = format_rectangle(0, 0, width, height);
    const auto count = static_cast<uint32_t>(2 * width * height);
    expect_valid_placement(
        *compile_test_world(make_hall(width, height,
                                      "groups:\n" + make_cohort("a", area, count, "profile: broad") +
                                          make_cohort("b", area, count, "profile: broad"))),
        6);
  }
}

TEST(Placement, GroupsShareSpaceWithEachOtherAndWithGivenPositions) {
  const std::string whole = format_rectangle(0, 0, 40, 40);
  const auto world = compile_test_world(
      make_hall(40, 40,
                "groups:\n" + make_cohort("a", whole, 3000) + make_cohort("b", whole, 2000, "profile: wide") +
                    make_cohort("c", format_rectangle(10, 10, 20, 20), 300) +
                    "- {id: d, positions: [[15, 15], [3, 4]]}\n"));
  const std::vector<Entity> entities = expect_valid_placement(*world, 3);
  EXPECT_EQ(count_in_box(entities, {{10000, 10000, 0}, {20000, 20000, 1}}, 2), 300U);
  EXPECT_EQ(entities[5301].position, (Point3{3000, 4000, 0}));
  for (const int32_t x : {0, 30000}) {
    EXPECT_NEAR(count_in_box(entities, {{x, 30000, 0}, {x + 10000, 40000, 1}}, 1), 2000.0 / 16, 25);
  }
}

TEST(Placement, GroupsOfOneSpreadOverTheirSharedArea) {
  std::string groups = "groups:\n";
  for (int index = 0; index < 20; ++index)
    groups += make_cohort(fmt::format("g{}", index), format_rectangle(0, 0, 10, 10), 1);
  std::set<std::pair<bool, bool>> quadrants;
  for (const Entity& agent : expect_valid_placement(*compile_test_world(make_hall(10, 10, groups)), 1)) {
    quadrants.emplace(agent.position.x < 5000, agent.position.y < 5000);
  }
  EXPECT_EQ(quadrants.size(), 4U);
}

TEST(Placement, FewLargeBodiesDoNotThinOutTheRest) {
  const std::string whole = format_rectangle(0, 0, 20, 20);
  expect_valid_placement(
      *compile_test_world(make_hall(
          20, 20,
          "groups:\n" + make_cohort("a", whole, 1590) + make_cohort("b", whole, 10, "profile: wheelchair"))),
      4);
}

TEST(Placement, AdjacentGroupsAndTinyAreasFit) {
  std::string groups = "groups:\n";
  for (int index = 0; index < 100; ++index) {
    const int x = index % 10;
    const int y = index / 10;
    groups +=
        make_cohort(fmt::format("tile{}", index), format_rectangle(x, y, x + 1, y + 1), 4, "profile: wide");
    groups += make_cohort(fmt::format("seat{}", index),
                          format_rectangle(12 + x * 0.5, 1 + y * 0.8, 12.1 + x * 0.5, 1.1 + y * 0.8), 1);
  }
  expect_valid_placement(*compile_test_world(make_hall(20, 10, groups)), 5);
}

TEST(Placement, SeedMovesAgentsAndBoxesPartitionThem) {
  const auto world = compile_test_world(
      make_hall(300, 200, "groups:\n" + make_cohort("a", format_rectangle(0, 0, 300, 200), 30000)));
  const std::vector<Entity> first = expect_valid_placement(*world, 1);
  const std::vector<Entity> second = expect_valid_placement(*world, 2);
  size_t unmoved_count = 0;
  for (size_t index = 0; index < first.size(); ++index)
    unmoved_count += first[index] == second[index] ? 1 : 0;
  EXPECT_LT(unmoved_count, 300U);

  std::vector<Entity> joined;
  for (int32_t x = 0; x < 300000; x += 50000) {
    const std::vector<Entity> part = place_initial_entities(*world, 1, {{x, 0, 0}, {x + 50000, 200000, 1}});
    EXPECT_NEAR(part.size(), 5000, 100);
    joined.insert(joined.end(), part.begin(), part.end());
  }
  std::ranges::sort(joined, {}, &Entity::id);
  EXPECT_EQ(joined, first);
  uint32_t block_total = 0;
  for (const PlacementBlock& block : world->get_file().get_section<PlacementBlock>(kPlacementBlocksSection)) {
    block_total += block.entity_count;
  }
  EXPECT_EQ(block_total, 30000U);
}

TEST(Placement, SkipsASmallUnreachablePartAndRefusesALargeOne) {
  const auto make_rooms = [](double unreachable_width) {
    return fmt::format(
        "levels: [{{id: l, walkable: 'MULTIPOLYGON (((0 0, 20 0, 20 9, 0 9, 0 0)), ((21 0, 40 0, 40 9, 21 9, "
        "21 0)))'}}]\n"
        "exits: [{{id: out, area: {}}}]\ngroups:\n{}",
        format_rectangle(0, 0, 1, 1),
        make_cohort("a", format_rectangle(0, 0, 21 + unreachable_width, 9), 200));
  };
  EXPECT_EQ(
      place_initial_entities(*compile_test_world(make_rooms(1)), 1, {{0, 0, 0}, {20000, 9000, 1}}).size(),
      200U);
  EXPECT_THAT(get_compile_error(make_rooms(19)),
              HasSubstr("scenario.yaml:4: 'a': 49% of the area is unreachable"));
}

TEST(Placement, GapMustBeWideEnoughForTheBody) {
  const auto get_error = [](double radius) {
    return get_compile_error(fmt::format(
        "levels: [{{id: l, walkable: 'POLYGON ((0 0, 20 0, 20 10, 11 10, 10 0.6, 9 10, 0 10, 0 0))'}}]\n"
        "exits: [{{id: out, area: {}}}]\nprofiles: [{{id: p, speed: 1, radius: {}}}]\ngroups:\n{}",
        format_rectangle(0, 0, 1, 1), radius,
        make_cohort("a", format_rectangle(12, 0, 20, 10), 5, "profile: p")));
  };
  EXPECT_EQ(get_error(0.2), "");
  EXPECT_THAT(get_error(0.35), HasSubstr("'a': 100% of the area is unreachable"));
}

/// Checks that the spawn points of each source share out its agents, and returns how many there are.
size_t expect_all_births_assigned(const World& world) {
  const Population& population = world.get_population();
  std::set<EntityId> ids;
  for (const SpawnPoint& point : population.spawn_points) {
    const Cohort& cohort = population.cohorts[point.cohort];
    for (uint32_t birth = 0; birth < point.birth_count; ++birth) {
      EXPECT_LT(point.get_agent_index(birth), cohort.count);
      EXPECT_TRUE(ids.insert(cohort.first_id + point.get_agent_index(birth)).second);
    }
  }
  EXPECT_EQ(ids.size(), population.agent_count);
  expect_valid_placement(world, 1);
  return population.spawn_points.size();
}

TEST(Placement, SearchForOverlapsIsBounded) {
  std::string group = "groups: [{id: crowd, positions: [[5, 5]";
  for (int index = 0; index < 2000; ++index) group += ", [5, 5]";
  EXPECT_THAT(get_compile_error(make_hall(20, 20, group + "]}]")),
              HasSubstr("more than 1000 bodies on level 'hall' overlap others"));
}

TEST(SpawnPoints, FollowTheBirthRateAndSpreadEarlyBirths) {
  const auto world = compile_test_world(make_hall(
      200, 100,
      "sources:\n" + make_cohort("a", format_rectangle(0, 0, 200, 100), 90000, "start: 10, end: 190")));
  EXPECT_NEAR(expect_all_births_assigned(*world), 2000, 10);
  const Population& population = world->get_population();
  EXPECT_EQ(population.cohorts[0].get_due_tick(0), 100U);
  EXPECT_EQ(population.cohorts[0].get_due_tick(45000), 1000U);
  EXPECT_NEAR(std::ranges::count_if(population.spawn_points,
                                    [](const SpawnPoint& point) {
                                      return point.first_index < 200 && point.position.x < 100000;
                                    }),
              100, 20);
}

TEST(SpawnPoints, ManySourcesShareOneArea) {
  for (const double side : {0.2, 1.0, 10.0}) {
    std::string sources = "sources:\n";
    for (int index = 0; index < 30; ++index) {
      sources += make_cohort(fmt::format("train{}", index), format_rectangle(5, 5, 5 + side, 5 + side), 500,
                             "start: 0, end: 10");
    }
    EXPECT_GE(expect_all_births_assigned(*compile_test_world(make_hall(20, 20, sources))), 30U);
  }
}

}  // namespace
}  // namespace throng
