#include <gtest/gtest-spi.h>

#include "base/hash.h"
#include "compiler/compiler.h"
#include "osm_fixture.h"
#include "spatial/plane_geometry.h"
#include "support/evacuation.h"

namespace throng {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

/// A main road whose eastern end is clipped, a one-way side street, steps up to a square with a fountain, a
/// stadium, a tunnel, a station and a stray path. The ways precede their nodes, and some IDs are negative.
std::string format_town() {
  return format_way(1, {1, 2, 3, 4, 999},
                    "highway=primary#name=Rue de l'&quot;\xC3\x89glise&quot;#maxspeed=30 mph#lanes=4") +
         format_way(-2, {2, -5}, "highway=residential#oneway=-1") +
         format_way(3, {3, 6}, "highway=steps#width=3,0 m") + format_way(4, {6, 7, 8, 9, 6}, "") +
         format_way(5, {10, 11, 12, 10}, "") +
         format_way(6, {13, 14, 15, 16, 13}, "leisure=stadium#name=Town Park") +
         format_way(7, {17, 18}, "highway=footway") + format_way(8, {3, 19}, "highway=tertiary#tunnel=yes") +
         format_way(9, {997, 998}, "highway=residential") +
         R"(<relation id="1"><member type="way" ref="4" role="outer"/><member type="way" ref="5" role="inner"/>)" +
         format_tags("type=multipolygon#highway=pedestrian") + "</relation>" +
         format_nodes(1, {{0, 0}, {80, 0}, {160, 0}, {240, 5}}) + format_node(-5, 80, -70) +
         format_nodes(6, {{160, 30},
                          {185, 45},
                          {160, 70},
                          {135, 45},
                          {155, 45},
                          {165, 45},
                          {160, 55},
                          {50, 15},
                          {110, 15},
                          {110, 65},
                          {50, 65},
                          {0, -60},
                          {30, -60},
                          {160, -60}}) +
         format_node(20, 160, 28, "railway=halt#name=Old Town");
}

/// Two main roads of 400 m that cross at the origin, from the west and from the south.
std::string format_crossing(const std::string& bridge_tags) {
  return format_nodes(1, {{-200, 0}, {200, 0}, {0, -200}, {0, -15}, {0, 15}, {0, 200}}) +
         format_way(1, {1, 2}, "highway=primary") + format_way(2, {3, 4}, "highway=primary") +
         format_way(3, {4, 5}, "highway=primary#" + bridge_tags) + format_way(4, {5, 6}, "highway=primary");
}

/// A street, a passage that runs north from its middle, and a platform under the passage's end.
std::string format_station() {
  return format_nodes(1, {{0, 0}, {50, 0}, {100, 0}, {50, 40}, {30, 35}, {90, 35}, {90, 45}, {30, 45}}) +
         format_way(1, {1, 2, 3}, "highway=primary") + format_way(2, {2, 4}, "highway=footway#level=0") +
         format_way(3, {5, 6, 7, 8, 5}, "railway=platform#level=-1#ref=1;2");
}

std::vector<int32_t> list_elevations(const Scenario& scenario) {
  std::vector<int32_t> elevations;
  for (const LevelSpec& level : scenario.levels) elevations.push_back(level.elevation_mm);
  return elevations;
}

/// Replaces the agents by one pedestrian at (`x`, `y`) on the level `level_id`, and returns its time to
/// leave.
double measure_walk_time(Scenario scenario, const std::string& level_id, double x, double y) {
  const std::vector<std::string> level_ids = list_ids(scenario.levels);
  scenario.profiles[0].speed = {Distribution::Kind::kConstant, 1, 0, 1, 1};
  scenario.vehicles.clear();
  scenario.sources.clear();
  scenario.groups = {
      {.name = {"probe"},
       .level = static_cast<uint32_t>(std::ranges::find(level_ids, level_id) - level_ids.begin()),
       .positions = {convert_to_world(scenario, x, y)},
       .count = 1}};
  return 1.0 * expect_complete_evacuation(scenario, 1) / kTicksPerSecond;
}

std::vector<std::string> list_warnings(const Scenario& scenario) {
  ThreadPool pool(1);
  std::vector<std::string> warnings;
  compile_world(scenario, pool, warnings);
  return warnings;
}

TEST_F(OsmImportTest, ImportedStepsOnOneFloorAreSlowerUpwards) {
  const auto measure_steps = [&](std::initializer_list<int> nodes, const std::string& incline) {
    return measure_walk_time(import_objects(format_bounds(-90, -90, 50, 90) +
                                            format_nodes(1, {{-9, 0}, {0, 0}, {30, 0}, {60, 0}}) +
                                            format_way(1, {1, 2}, "highway=footway") +
                                            format_way(2, nodes, "highway=steps#incline=" + incline) +
                                            format_way(3, {3, 4}, "highway=footway")),
                             "ground", -5, 0);
  };
  const double expected_difference_s = 30 / 0.42 - 30 / 0.54;
  EXPECT_NEAR(measure_steps({2, 3}, "up") - measure_steps({2, 3}, "down"), expected_difference_s, 1);
  EXPECT_NEAR(measure_steps({3, 2}, "-40%") - measure_steps({3, 2}, "40%"), expected_difference_s, 1);
  EXPECT_THAT(summary_, Not(HasSubstr("descending speed")));
  EXPECT_NEAR(measure_steps({2, 3}, "yes"), measure_steps({3, 2}, "yes"), 0.2);
  EXPECT_THAT(summary_, HasSubstr("descending speed"));
}

TEST_F(OsmImportTest, StepsBetweenNodesWithElevationsAreSlowerUpwards) {
  const auto measure_steps = [&](const std::string& start_tags, const std::string& end_tags,
                                 const std::string& way_tags = "highway=steps") {
    return measure_walk_time(
        import_objects(format_bounds(-90, -90, 50, 90) + format_nodes(1, {{-9, 0}, {60, 0}}) +
                       format_node(3, 0, 0, start_tags) + format_node(4, 30, 0, end_tags) +
                       format_way(1, {1, 3}, "highway=footway") + format_way(2, {3, 4}, way_tags) +
                       format_way(3, {4, 2}, "highway=footway")),
        "ground", -5, 0);
  };
  const double descent_time_s = measure_steps("ele=112", "ele=100");
  EXPECT_THAT(summary_, Not(HasSubstr("descending speed")));
  const double ascent_time_s = descent_time_s + 30 / 0.42 - 30 / 0.54;
  EXPECT_NEAR(measure_steps("ele=100", "ele=112"), ascent_time_s, 1);
  EXPECT_NEAR(measure_steps("ele=-12.5", "ele=0"), ascent_time_s, 1);
  EXPECT_NEAR(measure_steps("ele=100", "ele=112", "highway=steps#incline=down"), descent_time_s, 0.2);
  for (const char* end_tags : {"ele=100", "ele=high", "ele=nan", "name=top"}) {
    EXPECT_NEAR(measure_steps("ele=100", end_tags), descent_time_s, 0.2) << end_tags;
    EXPECT_THAT(summary_, HasSubstr("descending speed")) << end_tags;
  }
}

TEST_F(OsmImportTest, AnEscalatorClearsAWayOnAFloorInBetween) {
  for (const double x : {4.0, 8.0, 11.0}) {
    const Scenario scenario = import_objects(
        format_bounds(-50, -50, 50, 50) +
        format_nodes(1, {{-40, 0}, {0, 0}, {16, 0}, {90, 0}, {x, -40}, {x, 90}}) +
        format_way(1, {1, 2}, "highway=footway#level=-1") +
        format_way(2, {2, 3}, "highway=steps#conveying=forward#level=-1;1") +
        format_way(3, {3, 4}, "highway=footway#level=1") + format_way(4, {5, 6}, "highway=footway"));
    EXPECT_THAT(list_warnings(scenario), ElementsAre()) << x;
    EXPECT_THAT(list_ids(scenario.connectors), ElementsAre("escalator-2", "escalator-2-2"));
    EXPECT_THAT(summary_, HasSubstr("shortened to clear a way"));
    EXPECT_GT(measure_walk_time(scenario, "level-minus-1", -5, 0), 50);
  }
}

TEST_F(OsmImportTest, AnExitDoesNotReachIntoAJunctionAtTheBounds) {
  for (const double x : {46.7, 46.8, 46.9}) {
    const Scenario scenario = import_objects(
        format_bounds(-50, -50, 50, 50) + format_nodes(1, {{x, -30}, {x, 0}, {x, 30}, {60, 0}}) +
        format_way(1, {1, 2, 3}, "highway=footway#width=4") + format_way(2, {2, 4}, "highway=footway"));
    EXPECT_THAT(list_warnings(scenario), ElementsAre()) << x;
    EXPECT_LT(measure_walk_time(scenario, "ground", x, 10), 13);
  }
}

TEST_F(OsmImportTest, APasserByDoesNotCrossAnImportedStadium) {
  Scenario scenario = import_objects(
      format_bounds(-90, -90, 100, 150) +
      format_nodes(
          1, {{0, 0}, {60, 0}, {60, 40}, {0, 40}, {-20, 20}, {-20, 70}, {80, 70}, {80, 20}, {120, 20}}) +
      format_node(10, 0, 20, "entrance=yes") + format_node(11, 60, 20, "entrance=yes") +
      format_way(1, {1, 2, 11, 3, 4, 10, 1}, "leisure=stadium") +
      format_way(2, {5, 6, 7, 8, 9}, "highway=footway"));
  const double open_gate_s = measure_walk_time(scenario, "ground", -20, 20);
  EventSpec& closure = scenario.events.emplace_back();
  closure.target_id = scenario.doors.at(0).name.id;
  closure.is_close = true;
  const double closed_gate_s = measure_walk_time(scenario, "ground", -20, 20);
  EXPECT_NEAR(open_gate_s, closed_gate_s, 5);
  scenario.events.clear();
  EXPECT_LT(measure_walk_time(scenario, "ground", 30, 20), 75);
}

TEST_F(OsmImportTest, ImportsEachKindOfObject) {
  const Scenario scenario = import_objects(format_town(), {1000});
  EXPECT_THAT(list_ids(scenario.exits),
              UnorderedElementsAre("exit-west-rue-de-l-\xC3\x89glise", "exit-east-rue-de-l-\xC3\x89glise",
                                   "exit-southwest", "exit-southeast"));
  EXPECT_THAT(list_ids(scenario.groups), ElementsAre("spectators-town-park"));
  EXPECT_THAT(list_ids(scenario.sources), ElementsAre("residents"));
  EXPECT_EQ(scenario.groups.at(0).count + scenario.sources.at(0).count, 990);
  EXPECT_EQ(scenario.vehicles.at(0).count, 10);
  EXPECT_THAT(list_ids(scenario.connectors), ElementsAre("steps-3"));
  // The steps divide the ground, and the stray path is left out.
  EXPECT_EQ(scenario.levels.at(0).walkable.size(), 2);
  EXPECT_THAT(summary_, HasSubstr("left out: walkable area that is connected to no exit"));
  ASSERT_EQ(scenario.roads.size(), 3);
  EXPECT_EQ(scenario.roads[0].lane_count, 2);
  EXPECT_EQ(scenario.roads[0].speed_limit, 13.4);
  EXPECT_TRUE(scenario.roads[1].is_oneway);
  EXPECT_EQ(scenario.roads[1].lines[0].back(), scenario.roads[0].lines[0][1]);
  EXPECT_EQ(scenario.roads[2].level, 1);
}

TEST_F(OsmImportTest, TerminalIsAnExitOnlyOnRequest) {
  const AreaSpec exit = import_objects(format_town(), {.station_flow = 3}).exits.back();
  EXPECT_EQ(exit.name.id, "exit-station-old-town");
  EXPECT_NEAR(*exit.flow_limit * std::sqrt(measure_area(exit.area)), 3, 0.01);
  EXPECT_THAT([&] { import_objects(format_town(), {.ferry_flow = 1}); },
              ThrowsMessage<InputError>(HasSubstr("--ferry-exits")));
  EXPECT_THAT([&] { import_objects(format_town(), {.station_flow = NAN}); },
              ThrowsMessage<InputError>(HasSubstr("outside the range 0.02 to 20")));
}

TEST_F(OsmImportTest, InteriorDeadEndIsNoExit) {
  const std::string spur = format_node(7, 30, -40) + format_way(5, {4, 7}, "highway=primary");
  EXPECT_THAT(list_ids(import_objects(format_crossing("") + spur).exits),
              UnorderedElementsAre("exit-west", "exit-east", "exit-south", "exit-north"));
}

TEST_F(OsmImportTest, WaysEndInExitsOnTheDeclaredBounds) {
  const Scenario scenario =
      import_objects(format_bounds(-100, -100, 100, 100) + format_crossing("") + format_node(7, 98, -40) +
                     format_way(5, {4, 7}, "highway=residential"));
  ASSERT_EQ(scenario.exits.size(), 4);
  for (const AreaSpec& exit : scenario.exits)
    EXPECT_NEAR(compute_distance(find_interior_point(exit.area), convert_to_world(scenario, 0, 0)), 100'000,
                2000);
}

TEST_F(OsmImportTest, BridgesAndTunnelsDoNotMeetWhatTheyCross) {
  for (const auto& [tags, elevation_mm] :
       {std::pair("bridge=yes", 4000), std::pair("tunnel=yes#layer=-2#sidewalk=both", -8000)}) {
    Scenario scenario = import_objects(format_crossing(tags), {400});
    EXPECT_THAT(list_elevations(scenario), ElementsAre(0, elevation_mm));
    EXPECT_EQ(scenario.roads.at(2).level, 1);
    expect_complete_evacuation(scenario, 400);
    // Only the exits of the road below remain, which a pedestrian on the other road cannot reach.
    std::erase_if(scenario.exits, [](const AreaSpec& exit) { return exit.name.id.ends_with("th"); });
    EXPECT_NEAR(measure_walk_time(scenario, "ground", 10, 0), 187, 3);
    EXPECT_THAT([&] { measure_walk_time(scenario, "ground", 0, 100); },
                ThrowsMessage<InputError>(HasSubstr("no route")));
  }
}

TEST_F(OsmImportTest, RoadsOnTwoFloorsJoinInASharedNode) {
  const std::string roads =
      format_nodes(1, {{0, 0}, {100, 0}, {100, 60}, {200, 0}, {100, -60}, {0, 80}, {200, 80}}) +
      format_way(1, {1, 2, 3}, "highway=primary#foot=no") +
      format_way(2, {4, 2, 5}, "highway=primary#tunnel=yes") + format_way(3, {6, 7}, "highway=footway");
  Scenario scenario = import_objects(roads);
  scenario.sources.clear();
  scenario.vehicles = {{{"car"}, 1, convert_to_world(scenario, 30, 0), convert_to_world(scenario, 170, 0)}};
  expect_complete_evacuation(scenario, 1);
}

TEST_F(OsmImportTest, StationHasFloorsStairsAndEscalators) {
  const Scenario scenario = import_objects(
      format_station() + format_nodes(9, {{60, 40}, {50, 41.8}, {60, 41.8}}) +
          format_way(4, {4, 9}, "highway=steps#level=-1;0") + format_way(5, {4, 10}, "highway=footway") +
          format_way(6, {10, 11}, "highway=steps#conveying=backward#level=-1;0#incline=down"),
      {200});
  EXPECT_THAT(list_elevations(scenario), ElementsAre(0, -4000));
  ASSERT_THAT(list_ids(scenario.connectors), ElementsAre("steps-4", "escalator-6"));
  EXPECT_EQ(scenario.connectors[0].to.level, 1);
  EXPECT_EQ(scenario.connectors[1].kind, ConnectorSpec::Kind::kEscalator);
  EXPECT_EQ(scenario.connectors[1].from.level, 1);
  EXPECT_EQ(scenario.groups.at(0).name.id, "passengers-platform-1-2");
  expect_complete_evacuation(scenario, 200);
}

TEST_F(OsmImportTest, InboundEscalatorStandsStillIfItIsTheOnlyWayOut) {
  const Scenario scenario =
      import_objects(format_station() + format_node(9, 60, 40) +
                     format_way(4, {4, 9}, "highway=steps#conveying=forward#level=-1;0"));
  EXPECT_EQ(scenario.connectors.at(0).kind, ConnectorSpec::Kind::kStairs);
}

TEST_F(OsmImportTest, FlightThatIsTooSteepToClimbIsLeftOut) {
  const auto import_flight = [&](double length_m) {
    return import_objects(format_station() + format_node(9, 50 + length_m, 40) +
                              format_way(4, {4, 9}, "highway=steps#level=-1;0"),
                          {100});
  };
  EXPECT_THAT(list_elevations(import_flight(0.6)), ElementsAre(0));
  EXPECT_THAT(summary_, HasSubstr("changes of floor that have no room"));
  const Scenario scenario = import_flight(1.6);
  EXPECT_THAT(list_elevations(scenario), ElementsAre(0, -4000));
  expect_complete_evacuation(scenario, 100);
}

TEST_F(OsmImportTest, ElevatorIsNoWayOut) {
  const std::string elevator = format_node(9, 55, 40, "highway=elevator") + format_node(10, 70, 40) +
                               format_way(4, {4, 9}, "highway=footway") +
                               format_way(5, {9, 10}, "highway=footway#level=-1");
  EXPECT_THAT(list_elevations(import_objects(format_station() + elevator)), ElementsAre(0));
  EXPECT_THAT(summary_, HasSubstr("platforms that are connected to no exit: '1;2'"));
}

TEST_F(OsmImportTest, StairwellMayReuseItsNodesOnEachTurn) {
  std::string text = format_nodes(1, {{-50, 0}, {0, 0}, {6, 0}, {6, 3}, {0, 3}, {-10, 3}}) +
                     format_way(1, {1, 2}, "highway=footway#level=0");
  for (const int level : {0, 1}) {
    text +=
        format_way(10 + level, {2, 3}, fmt::format("highway=steps#level={0};{0}.5", level)) +
        format_way(20 + level, {3, 4}, fmt::format("highway=footway#level={}.5", level)) +
        format_way(30 + level, {4, 5}, fmt::format("highway=steps#level={}.5;{}", level, level + 1)) +
        format_way(40 + level, {5, level == 0 ? 2 : 6}, fmt::format("highway=footway#level={}", level + 1));
  }
  const Scenario scenario = import_objects(text);
  EXPECT_THAT(list_ids(scenario.connectors),
              UnorderedElementsAre("steps-10", "steps-11", "steps-30", "steps-31"));
  EXPECT_GT(measure_walk_time(scenario, "level-2", -5, 3), 50 + 4 * 6);
}

TEST_F(OsmImportTest, FenceDividesASquareExceptAtItsGate) {
  const auto import_square = [&](const char* gate_tags) {
    return import_objects(
        format_nodes(1,
                     {{0, 0}, {40, 0}, {40, 20}, {0, 20}, {20, -5}, {20, 25}, {5, 10}, {30, 10}, {90, 10}}) +
        format_node(10, 20, 10, gate_tags) + format_way(1, {1, 2, 3, 4, 1}, "place=square") +
        format_way(2, {5, 10, 6}, "barrier=fence") + format_way(3, {7, 10, 8}, "highway=footway") +
        format_way(4, {8, 9}, "highway=residential"));
  };
  const Scenario open = import_square("barrier=gate");
  EXPECT_NEAR(measure_walk_time(open, "ground", 18, 1), 8 + 67, 3);
  const Scenario locked = import_square("barrier=gate#locked=yes");
  EXPECT_FALSE(contains_point(locked.levels[0].walkable, convert_to_world(locked, 18, 1)));
}

TEST_F(OsmImportTest, StadiumIsLeftOnlyThroughItsGates) {
  const std::string stadium = format_node(1, 0, 0) + format_node(2, 30, 0, "entrance=main#width=2") +
                              format_nodes(3, {{60, 0}, {60, 40}}) + format_node(5, 0, 40, "entrance=yes") +
                              format_nodes(6, {{-60, -10}, {120, -10}}) +
                              format_way(1, {1, 2, 3, 4, 5, 1}, "leisure=stadium#name=Arena#capacity=60") +
                              format_way(2, {6, 7}, "highway=primary");
  Scenario scenario = import_objects(stadium, {400});
  EXPECT_THAT(list_ids(scenario.doors), ElementsAre("gate-arena-1", "gate-arena-2"));
  EXPECT_EQ(scenario.groups.at(0).count, 60);
  expect_complete_evacuation(scenario, 400, "gate-arena-1");
  Area open_area = scenario.levels[0].walkable;
  for (const DoorSpec& gate : scenario.doors)
    open_area = subtract_areas(open_area, buffer_line(gate.line, 10, false));
  EXPECT_EQ(open_area.size(), 2);
}

TEST_F(OsmImportTest, PopulationFilePlacesEveryHeadCount) {
  const std::filesystem::path path = write_file(
      "census.geojsonl", format_feature(100, -50, 300, 50, R"("name": "East", "POP": 120, "area": 2)") +
                             format_feature(-100, 20, -60, 60, R"("name": "Block", "POP": "30")") +
                             format_feature(-150, -1, -144, 1, R"("name": "Tower", "POP": 50)") +
                             format_feature(5000, 0, 5100, 50, R"("name": "Farm", "POP": 7)"));
  const Scenario scenario = import_objects(format_crossing(""), {.population_path = path});
  ASSERT_THAT(list_ids(scenario.sources),
              ElementsAre("residents-east", "residents-block", "residents-tower"));
  EXPECT_EQ(scenario.sources[0].count, 120);
  EXPECT_EQ(scenario.sources[2].count, 50);
  EXPECT_THAT(summary_, HasSubstr("'Farm' with 7 people"));
  expect_complete_evacuation(scenario, 200);
}

TEST_F(OsmImportTest, BadPopulationFileNamesTheCause) {
  const auto import_population = [&](const std::string& text, const char* property = "") {
    return import_objects(format_crossing(""), {.population_path = write_file("census.geojson", text),
                                                .population_property = property});
  };
  const std::string ambiguous = format_feature(0, -9, 90, 9, R"("day": 40, "night": 9)");
  EXPECT_EQ(import_population(ambiguous, "night").sources.at(0).count, 9);
  EXPECT_THAT([&] { import_population(ambiguous); },
              ThrowsMessage<InputError>(HasSubstr("[day, night] with --population-property")));
  EXPECT_THAT([&] { import_population(format_feature(0, 0, 9, 9, R"("pop": -1)")); },
              ThrowsMessage<InputError>(HasSubstr("census.geojson:1: -1 is outside")));
  EXPECT_THAT([&] { import_population(format_feature(9e5, 0, 91e4, 9, R"("pop": 1)")); },
              ThrowsMessage<InputError>(HasSubstr("longitude, then latitude")));
}

TEST_F(OsmImportTest, MultipolygonMayHaveANodeMember) {
  const std::string square =
      format_nodes(1, {{0, 0}, {40, 0}, {40, 30}, {0, 30}, {20, 15}}) + format_way(1, {1, 2, 3, 4, 1}, "") +
      R"(<relation id="1"><member type="node" ref="5" role="label"/><member type="way" ref="1" role="outer"/>)" +
      format_tags("type=multipolygon#place=square") + "</relation>";
  EXPECT_NEAR(measure_area(import_objects(square).levels.at(0).walkable), 1200, 5);
}

TEST_F(OsmImportTest, ReadsInlineGeometryOfOverpass) {
  const Scenario scenario = import_objects(
      R"(<way id="1"><nd ref="1" lat="0" lon="10"/><nd ref="2" lat="0" lon="10.0017966"/><tag k="highway" v="primary"/></way>
         <relation id="1"><center lat="0" lon="10"/><member type="way" ref="2" role="outer"><nd lat="0" lon="10.0005"/>
         <nd lat="0" lon="10.001"/><nd lat="0.0005" lon="10.001"/><nd lat="0" lon="10.0005"/></member>)" +
      format_tags("type=multipolygon#place=square#name=A &amp; B") + "</relation>");
  EXPECT_NEAR(measure_line(scenario.roads.at(0).lines[0]).back(), 200, 0.1);
  EXPECT_TRUE(contains_point(scenario.levels[0].walkable, convert_to_world(scenario, 105, 30)));
}

TEST_F(OsmImportTest, TownEvacuates) {
  expect_complete_evacuation(import_objects(format_town(), {1000}), 1000);
}

TEST_F(OsmImportTest, SinglePathEvacuates) {
  expect_complete_evacuation(
      import_objects(format_nodes(1, {{0, 0}, {30, 20}}) + format_way(1, {1, 2}, "highway=path")), 20);
}

TEST_F(OsmImportTest, AFloorWithoutHeadroomMovesToAHalfStorey) {
  EXPECT_THAT(list_elevations(import_objects(format_crossing("level=0.3"))), ElementsAre(0, 2000));
  EXPECT_THAT(summary_, HasSubstr("level 0.3 to level 0.5"));
}

/// Short ways of mixed kinds, widths and floors that cross each other at random.
std::string format_tangled_map(uint64_t seed) {
  constexpr const char* kKinds[] = {"footway", "steps", "residential", "steps#conveying=forward"};
  constexpr const char* kWidths[] = {"", "", "#width=0.6", "#width=12"};
  constexpr const char* kFloors[] = {"", "#level=1", "#level=-1", "#level=0;1", "#level=0.3"};
  auto draw_index = [state = seed << 32](size_t count) mutable {
    return static_cast<int>(mix_bits(++state) % count);
  };
  std::string text = format_node(1, 0, 0);
  for (int id = 2; id < 20; ++id) {
    const int x = draw_index(40);
    text += format_node(id, x, draw_index(40));
    std::string tags = std::string("highway=") + kKinds[draw_index(std::size(kKinds))];
    tags += kWidths[draw_index(std::size(kWidths))];
    tags += kFloors[draw_index(std::size(kFloors))];
    text += format_way(id, {1 + draw_index(id - 1), id}, tags);
  }
  return text;
}

TEST_F(OsmImportTest, TangledMapsGiveValidScenarios) {
  ThreadPool pool(1);
  int pocket_count = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::vector<std::string> warnings;
    compile_world(import_objects(format_tangled_map(seed)), pool, warnings);
    EXPECT_THAT(warnings, Not(Contains(AnyOf(HasSubstr("overlaps"), HasSubstr("no route")))));
    pocket_count += summary_.find("too narrow for a body") != std::string::npos ? 1 : 0;
  }
  EXPECT_GT(pocket_count, 0);
}

TEST_F(OsmImportTest, BadInputNamesTheCause) {
  EXPECT_THAT([&] { import_objects(format_node(1, 0, 0)); },
              ThrowsMessage<InputError>(HasSubstr("no street")));
  EXPECT_THAT([&] { import_objects(format_town(), {1'000'000}); },
              ThrowsMessage<InputError>(HasSubstr("--agents 1000000")));
  EXPECT_THAT([&] { import_objects(format_town() + format_node(999, 900'000, 0)); },
              ThrowsMessage<InputError>(HasSubstr("beyond the limit")));
  EXPECT_THAT([&] { import_objects(format_town() + "<remark> runtime error: Query timed out </remark>"); },
              ThrowsMessage<InputError>(HasSubstr("incomplete")));
  EXPECT_THAT([&] { import_text("<osm version=\"0.6\"><node"); },
              ThrowsMessage<InputError>(HasSubstr("XML parsing error")));
  EXPECT_THAT([&] { import_text(R"({"elements": []})"); }, ThrowsMessage<InputError>(HasSubstr("[out:xml]")));
  EXPECT_THAT([&] { import_text("text", {}, "town.osm.pbf"); },
              ThrowsMessage<InputError>(HasSubstr("PBF error")));
  EXPECT_THROW(import_osm("absent.osm", {}), InputError);
}

using OsmKnownIssueTest = OsmImportTest;

TEST_F(OsmKnownIssueTest, UntaggedStepsOnAHillsideAreClimbedAtAscendingSpeed) {
  // Only the footways at both ends of the steps have elevations.
  const auto measure_steps = [&](const std::string& step_tags) {
    return measure_walk_time(
        import_objects(format_bounds(-90, -90, 50, 90) + format_node(1, -9, 0, "ele=100") +
                       format_nodes(2, {{0, 0}, {30, 0}}) + format_node(4, 60, 0, "ele=112") +
                       format_way(1, {1, 2}, "highway=footway") + format_way(2, {2, 3}, step_tags) +
                       format_way(3, {3, 4}, "highway=footway")),
        "ground", -5, 0);
  };
  const double ascent_time_s = measure_steps("highway=steps#incline=up");
  const double untagged_time_s = measure_steps("highway=steps");
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(untagged_time_s, ascent_time_s, 1), "untagged_time_s");
}

TEST_F(OsmKnownIssueTest, ABuildingOnASquareIsNotWalkable) {
  const Scenario scenario = import_objects(
      format_bounds(-50, -50, 50, 50) +
      format_nodes(
          1, {{-20, -20}, {20, -20}, {20, 20}, {-20, 20}, {-5, -5}, {5, -5}, {5, 5}, {-5, 5}, {90, 20}}) +
      format_way(1, {1, 2, 3, 4, 1}, "highway=pedestrian#area=yes") +
      format_way(2, {5, 6, 7, 8, 5}, "building=yes") + format_way(3, {3, 9}, "highway=footway"));
  const Area& walkable = scenario.levels.at(0).walkable;
  ASSERT_TRUE(contains_point(walkable, convert_to_world(scenario, 10, 0)));
  const bool is_building_walkable = contains_point(walkable, convert_to_world(scenario, 0, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_building_walkable), "is_building_walkable");
}

}  // namespace
}  // namespace throng
