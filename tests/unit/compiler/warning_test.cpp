#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "importer/city/city.h"
#include "support/compiled_world.h"

namespace throng {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> compile_warnings(const Scenario& scenario) {
  ThreadPool pool(1);
  std::vector<std::string> warnings;
  compile_world(scenario, pool, warnings);
  return warnings;
}

/// A hall of 20 x 10 m, unless `sections` has other levels, with an exit in the east and a group in the west.
std::vector<std::string> list_warnings(std::map<std::string, std::string> sections) {
  sections.insert(
      {{"levels", fmt::format("[{{id: hall, walkable: {}}}]", format_rectangle(0, 0, 20, 10))},
       {"exits", fmt::format("[{{id: east, level: hall, area: {}}}]", format_rectangle(19, 4, 20, 6))},
       {"groups", "[{id: crowd, level: hall, positions: [[1, 1]]}]"}});
  std::string text;
  for (const auto& [key, value] : sections) text += fmt::format("{}: {}\n", key, value);
  return compile_warnings(parse_scenario(text));
}

std::string make_level(const std::string& walkable) {
  return fmt::format("[{{id: hall, walkable: '{}'}}]", walkable);
}

std::string make_two_levels(const std::string& walkable, double elevation) {
  return fmt::format("[{{id: hall, walkable: {}}}, {{id: upper, elevation: {}, walkable: {}}}]",
                     format_rectangle(0, 0, 20, 10), elevation, walkable);
}

const std::string kSeparateRooms =
    make_level("MULTIPOLYGON (((0 0, 20 0, 20 10, 0 10)), ((20.01 0, 40 0, 40 10, 20.01 10)))");

TEST(Warnings, NarrowRingOutsideItsShell) {
  EXPECT_THAT(
      list_warnings({{"levels", make_level("POLYGON ((0 0, 20 0, 20 10, 0 10), (30 0, 31 0, 31 9, 30 9))")}}),
      ElementsAre(HasSubstr("the ring at (30, 0) is outside the first ring")));
  EXPECT_THROW(
      list_warnings({{"exits", "[{id: both, area: 'POLYGON ((19 4, 20 4, 20 6), (0 4, 1 4, 1 6))'}]"}}),
      InputError);
}

TEST(Warnings, DoorThatAgentsCanWalkRound) {
  EXPECT_THAT(list_warnings({{"doors", "[{id: d, line: [[15, 0.5], [15, 9.8]]}]"}}),
              ElementsAre(HasSubstr("scenario.yaml:1: 'd': the line ends at (15, 0.5), more than 0.39 m")));
  EXPECT_THAT(
      list_warnings(
          {{"doors", "[{id: a, line: [[15, 0.3], [15, 5]]}, {id: b, line: [[15.1, 5.2], [15, 11]]}]"}}),
      IsEmpty());
}

TEST(Warnings, DoorThatOverlapsAnotherOrSpansNothing) {
  EXPECT_THAT(
      list_warnings({{"doors", "[{id: a, line: [[15, 0], [15, 6]]}, {id: b, line: [[15, 4], [15, 10]]}]"}}),
      ElementsAre(HasSubstr("'b': the line overlaps the door 'a' at (15, 5)")));
  EXPECT_THAT(list_warnings({{"doors", "[{id: d, line: [[5, 0.02], [6, 0.02]]}]"}}),
              ElementsAre(HasSubstr("'d': the line at (5.5, 0.02) runs along a wall")));
}

TEST(Warnings, DoorThatAnExitBypasses) {
  const std::string levels = make_level(
      "POLYGON ((0 0, 20 0, 20 10, 0 10), (12 0, 12.3 0, 12.3 4, 12 4), (12 6, 12.3 6, 12.3 10, 12 10))");
  const auto list_exit_warnings = [&](double min_x) {
    return list_warnings(
        {{"levels", levels},
         {"doors", "[{id: d, line: [[12.1, 4], [12.1, 6]]}]"},
         {"exits", fmt::format("[{{id: e, area: {}}}]", format_rectangle(min_x, 0, 20, 10))}});
  };
  EXPECT_THAT(list_exit_warnings(11.9), IsEmpty());
  EXPECT_THAT(list_exit_warnings(11.5),
              ElementsAre(HasSubstr("'d': the exit 'e' reaches in front of the door"),
                          HasSubstr("'e': the exit reaches 0.5 m")));
  EXPECT_THAT(list_exit_warnings(8), ElementsAre(HasSubstr("'d': the line is inside the exit 'e'")));
}

TEST(Warnings, ExitThatReachesThroughItsDoorway) {
  const auto list_exit_warnings = [&](double min_x, double overlap = 0, double max_x = 21) {
    return list_warnings(
        {{"levels", make_level("POLYGON ((0 0, 20 0, 20 4, 21 4, 21 5, 20 5, 20 10, 0 10))")},
         {"exits",
          fmt::format("[{{id: e, area: {}}}]", format_rectangle(min_x, 4 - overlap, max_x, 5 + overlap))}});
  };
  for (const double min_x : {20.5, 20.0, 19.9, 19.5, 19.2, 18.0})
    EXPECT_THAT(list_exit_warnings(min_x), IsEmpty());
  EXPECT_THAT(list_exit_warnings(18, 1),
              ElementsAre(AllOf(HasSubstr("'e': the exit reaches 2.0 m in front of the doorway"),
                                HasSubstr("has the capacity of the doorway's 1.0 m"))));
  EXPECT_THAT(list_exit_warnings(19.2, 1, 20),
              ElementsAre(AllOf(HasSubstr("'e': the exit reaches 0.8 m in front of the doorway"),
                                HasSubstr("more agents leave than the doorway's 1.0 m would pass"))));
}

TEST(Warnings, PillarDrawnAsAPolygon) {
  for (const char* pillar : {"12 1, 14 1, 14 9, 12 9", "12 0, 12.2 0, 12.2 8, 12 8"}) {
    EXPECT_THAT(list_warnings(
                    {{"levels",
                      make_level(fmt::format("MULTIPOLYGON (((0 0, 20 0, 20 10, 0 10)), (({})))", pillar))}}),
                ElementsAre(HasSubstr("'hall': the polygon at (12, ")));
  }
  // Rooms that overlap, and a platform in a hole.
  for (const char* walkable :
       {"MULTIPOLYGON (((0 0, 12 0, 12 10, 0 10)), ((11 0, 20 0, 20 10, 11 10)))",
        "MULTIPOLYGON (((0 0, 20 0, 20 10, 0 10), (5 3, 9 3, 9 7, 5 7)), ((6 4, 9 4, 9 6, 6 6)))"}) {
    EXPECT_THAT(list_warnings({{"levels", make_level(walkable)}}), IsEmpty());
  }
}

TEST(Warnings, LevelsWithoutHeadroom) {
  EXPECT_THAT(list_warnings({{"levels", make_two_levels(format_rectangle(15, 0, 30, 10), 0.5)}}),
              ElementsAre(HasSubstr("'upper': the level overlaps 'hall' at")));
  EXPECT_THAT(list_warnings({{"levels", make_two_levels(format_rectangle(15, 0, 30, 10), 2)}}), IsEmpty());
  EXPECT_THAT(list_warnings({{"levels", make_two_levels(format_rectangle(19.95, 0, 30, 10), 0)}}), IsEmpty());
}

TEST(Warnings, StairsWithoutRiseOrWidth) {
  const auto list_stair_warnings = [](double elevation, double max_y) {
    return list_warnings(
        {{"levels", make_two_levels(format_rectangle(25, 0, 30, 10), elevation)},
         {"connectors", fmt::format("[{{id: s, from: {{level: hall, edge: [[20, 1], [20, {0}]]}}, "
                                    "to: {{level: upper, edge: [[25, 1], [25, {0}]]}}}}]",
                                    max_y)}});
  };
  EXPECT_THAT(list_stair_warnings(3, 2), IsEmpty());
  EXPECT_THAT(list_stair_warnings(0, 2), ElementsAre(HasSubstr("'s': the stairs join 'hall' and 'upper'")));
  EXPECT_THAT(list_stair_warnings(3, 1.2), ElementsAre(HasSubstr("'s': the connector is 0.20 m wide")));
}

TEST(Warnings, TargetsWithoutARoute) {
  const std::string east = format_rectangle(19, 4, 20, 6);
  const std::string beyond = format_rectangle(30, 2, 35, 7);
  EXPECT_THAT(
      list_warnings({{"levels", kSeparateRooms},
                     {"zones", fmt::format("[{{id: near, area: {}}}, {{id: far, area: {}}}]", east, beyond)},
                     {"groups", "[{id: crowd, positions: [[1, 1], [2, 1]], via: [near, far]}]"}}),
      ElementsAre(HasSubstr("'crowd': there is no route from (1, 1) on level 'hall' to the zone 'far'")));
  EXPECT_THAT(list_warnings(
                  {{"levels", kSeparateRooms},
                   {"exits", fmt::format("[{{id: near, area: {}}}, {{id: far, area: {}}}]", east, beyond)}}),
              ElementsAre(HasSubstr("'far': no group or source has a route to the exit")));
}

TEST(Warnings, ExitInsideAnother) {
  EXPECT_THAT(list_warnings(
                  {{"exits", fmt::format("[{{id: a, area: {}}}, {{id: b, area: {}}}]",
                                         format_rectangle(19, 4, 20, 6), format_rectangle(18, 0, 20, 10))}}),
              ElementsAre(HasSubstr("'a': the exit lies inside the exit 'b'")));
}

TEST(Warnings, NoneForAnExitInsideOneThatDoesNotReplaceIt) {
  const auto list_train_warnings = [](const std::string& first_fields, const std::string& second_fields,
                                      const std::string& events) {
    return list_warnings(
        {{"exits", fmt::format("[{{id: first, area: {0}, {1}}}, {{id: second, area: {0}, {2}}}]",
                               format_rectangle(19, 0, 20, 10), first_fields, second_fields)},
         {"events", events}});
  };
  EXPECT_THAT(list_train_warnings("", "", "[]"), testing::SizeIs(2));
  for (const char* fields : {"capacity: 60", "flow_limit: 1"}) {
    EXPECT_THAT(list_train_warnings(fields, fields, "[]"), IsEmpty());
    EXPECT_THAT(list_train_warnings(fields, "", "[]"), IsEmpty());
  }
  EXPECT_THAT(list_train_warnings(
                  "", "", "[{time: 0, close: second}, {time: 60, close: first}, {time: 240, open: second}]"),
              IsEmpty());
  EXPECT_THAT(list_train_warnings("", "", "[{time: 60, close: first}]"),
              ElementsAre(HasSubstr("'first': the exit lies inside the exit 'second'")));
}

TEST(Warnings, NoneForAGroupInsideAnExitThatOpensLater) {
  EXPECT_THAT(list_warnings({{"groups", "[{id: crowd, positions: [[19.5, 5]]}]"},
                             {"events", "[{time: 0, close: east}, {time: 60, open: east}]"}}),
              IsEmpty());
}

TEST(Warnings, ExitThatIsTooShallowForSomeBodies) {
  const auto list_exit_warnings = [](const std::string& walkable, double depth, const std::string& fields) {
    return list_warnings(
        {{"levels", make_level(walkable)},
         {"profiles", "[{id: wheelchair-user, radius: 0.4}]"},
         {"exits", fmt::format("[{{id: train, area: {}}}, {{id: street, area: {}}}]",
                               format_rectangle(2, 10 - depth, 8, 10), format_rectangle(18, 0, 20, 10))},
         {"groups",
          fmt::format("[{{id: adults, positions: [[1, 1]]}}, {{id: seated, profile: wheelchair-user, {}}}]",
                      fields)}});
  };
  const std::string hall = "POLYGON ((0 0, 20 0, 20 10, 0 10))";
  // The door in its wall is too narrow for a wheelchair.
  const std::string rooms =
      "POLYGON ((0 0, 12 0, 12 4, 12.3 4, 12.3 0, 20 0, 20 10, 12.3 10, 12.3 4.7, 12 4.7, 12 10, 0 10))";
  const auto names_exit = HasSubstr("'train': the bodies of 'seated' cannot enter the exit");
  for (const std::string& fields :
       {std::string("positions: [[5, 5]]"), "count: 3, area: " + format_rectangle(2, 2, 8, 6)}) {
    EXPECT_THAT(list_exit_warnings(hall, 0.42, fields + ", exits: [train]"), IsEmpty());
    for (const double depth : {0.3, 0.405}) {
      EXPECT_THAT(list_exit_warnings(hall, depth, fields), ElementsAre(names_exit));
      EXPECT_THAT([&] { list_exit_warnings(hall, depth, fields + ", exits: [train]"); },
                  testing::ThrowsMessage<InputError>(AllOf(names_exit, testing::Not(HasSubstr("no route")))));
      EXPECT_THAT([&] { list_exit_warnings(rooms, depth, fields); },
                  testing::ThrowsMessage<InputError>(names_exit));
    }
  }
}

TEST(Warnings, GroupInsideAnExit) {
  const auto list_group_warnings = [](const std::string& fields) {
    return list_warnings({{"groups", fmt::format("[{{id: crowd, {}}}]", fields)}});
  };
  EXPECT_THAT(list_group_warnings("count: 2, area: " + format_rectangle(18, 4, 20, 6)),
              ElementsAre(HasSubstr("'crowd': 50% of the area is inside the exit 'east'")));
  EXPECT_THAT(list_group_warnings("positions: [[19.5, 5]]"),
              ElementsAre(HasSubstr("100% of the positions are")));
  EXPECT_THAT(list_group_warnings("count: 2, area: " + format_rectangle(0, 0, 20, 10)), IsEmpty());
}

TEST(Warnings, VehiclesFarFromTheRoads) {
  EXPECT_THAT(list_warnings({{"roads", "[{id: r, line: [[-200, -9], [260, -9]]}]"},
                             {"vehicles", "[{id: cars, count: 1, from: [-200, 50], to: [200, 3000]}]"}}),
              ElementsAre(HasSubstr("'cars': 'to' at (200, 3000) is more than 100 m from any road")));
}

TEST(Warnings, TimesAndEventsWithoutEffect) {
  EXPECT_THAT(
      list_warnings({{"duration", "60"},
                     {"sources", fmt::format("[{{id: late, count: 1, start: 90, area: {}}}]",
                                             format_rectangle(1, 2, 5, 5))},
                     {"groups", "[{id: crowd, positions: [[1, 1]], start_delay: 100}]"},
                     {"events", "[{time: 70, close: east}, {time: 5, open: east}]"}}),
      ElementsAre(HasSubstr("'east': 'time' is 70 s, after the 'duration' of 60 s"),
                  HasSubstr("'east': it is already open at 5 s"),
                  HasSubstr("'crowd': 'start_delay' is 100 s"), HasSubstr("'late': 'start' is 90 s")));
}

TEST(Warnings, ExamplesAndTheGeneratedCityHaveNone) {
  for (const auto& entry : std::filesystem::directory_iterator(THRONG_SOURCE_DIRECTORY "/examples"))
    EXPECT_THAT(compile_warnings(load_scenario(entry.path())), IsEmpty());
  EXPECT_THAT(compile_warnings(generate_city({.agent_count = 20000, .surge_count = 8000})), IsEmpty());
}

TEST(KnownIssueTest, ARoomInUndeclaredMillimetresGetsAnErrorOrAWarning) {
  const auto is_scale_reported = [](double units_per_metre) {
    const auto format_box = [&](double min_x, double max_y) {
      return format_rectangle(min_x * units_per_metre, 0, 6 * units_per_metre, max_y * units_per_metre);
    };
    try {
      return !list_warnings({{"levels", fmt::format("[{{id: hall, walkable: {}}}]", format_box(0, 4))},
                             {"exits", fmt::format("[{{id: east, area: {}}}]", format_box(5.5, 4))}})
                  .empty();
    } catch (const InputError&) {
      return true;
    }
  };
  ASSERT_FALSE(is_scale_reported(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_scale_reported(1000)), "is_scale_reported");
}

}  // namespace
}  // namespace throng
