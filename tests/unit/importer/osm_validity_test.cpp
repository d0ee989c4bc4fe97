#include "osm_fixture.h"
#include "support/evacuation.h"

namespace throng {
namespace {

using OsmValidityTest = OsmImportTest;

TEST_F(OsmValidityTest, ImportsAPolygonThatGeosCannotBuffer) {
  // The failure depends on the rounding of these coordinates.
  std::string nodes;
  for (int id = 1; const auto& [x, y] : VectorRing{{-60, 0},
                                                   {0, 0},
                                                   {10, 0},
                                                   {20, 0},
                                                   {30, 0},
                                                   {40, 0},
                                                   {100, 0},
                                                   {43, 0},
                                                   {43, 10},
                                                   {40, 10},
                                                   {40, 30},
                                                   {22, 11},
                                                   {10, 10}})
    nodes +=
        fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}"/>)", id++, 8 + x / 71696, 50 + y / 111229);
  const Scenario scenario = import_objects(nodes + format_way(1, {1, 2, 3, 4, 5, 6, 7}, "highway=footway") +
                                               format_way(2, {6, 8, 9, 10, 6}, "railway=platform#level=-1") +
                                               format_way(3, {2, 3, 11}, "highway=corridor") +
                                               format_way(4, {5, 11}, "highway=footway") +
                                               format_way(5, {6, 11, 12, 13}, "highway=steps"),
                                           {200});
  // Way 1 alone has 160 x 2.5 m.
  EXPECT_GT(measure_area(scenario.levels[0].walkable), 400);
  expect_complete_evacuation(scenario, 200);
}

TEST_F(OsmValidityTest, CarsDoNotLeaveThroughAStation) {
  Scenario scenario = import_objects(format_nodes(1, {{-300, 0}, {-100, 0}, {0, 0}, {300, 0}, {0, -50}}) +
                                         format_node(6, 0, 20, "railway=station") +
                                         format_way(1, {1, 2, 3, 4}, "highway=residential") +
                                         format_way(2, {3, 5}, "highway=footway"),
                                     {.agent_count = 1000, .station_flow = 1});
  ASSERT_EQ(scenario.exits.size(), 3);
  ASSERT_EQ(scenario.exits[2].name.id, "exit-station");
  EXPECT_THAT(scenario.vehicles.at(0).exits, testing::ElementsAre(0, 1));
  scenario.sources.clear();
  expect_complete_evacuation(scenario, 10);
}

TEST_F(OsmValidityTest, SummaryNamesCarsWithoutARoute) {
  import_objects(format_bounds(-90, -90, 90, 90) + format_nodes(1, {{-100, 0}, {0, 0}, {50, 0}}) +
                     format_way(1, {1, 2}, "highway=footway") + format_way(2, {2, 3}, "highway=residential"),
                 {200});
  EXPECT_THAT(summary_, testing::HasSubstr("pedestrians replace the cars"));
}

TEST_F(OsmValidityTest, VehicleCountIsPartOfTheAgentsOrBesideThePopulation) {
  const std::string nodes = format_nodes(1, {{-200, 0}, {200, 0}});
  const std::string street = nodes + format_way(1, {1, 2}, "highway=residential");
  Scenario scenario = import_objects(street, {.agent_count = 100, .vehicle_count = 30});
  EXPECT_EQ(scenario.sources.at(0).count, 70);
  expect_complete_evacuation(scenario, 100);
  const auto census = write_file("census.geojson", format_feature(-50, -9, 50, 9, R"("pop": 20)"));
  scenario = import_objects(street, {.vehicle_count = 30, .population_path = census});
  EXPECT_EQ(scenario.sources.at(0).count, 20);
  EXPECT_EQ(scenario.vehicles.at(0).count, 30);
  EXPECT_THAT([&] { import_objects(street, {.agent_count = 10, .vehicle_count = 30}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("exceeds the 10 agents")));
  EXPECT_THAT([&] { import_objects(nodes + format_way(1, {1, 2}, "highway=footway"), {.vehicle_count = 3}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("no road to start on")));
}

TEST_F(OsmValidityTest, RoadThatIsMappedTwiceJoinsAnotherFloor) {
  const Scenario scenario = import_objects(format_bounds(-40, -40, 120, 120) +
                                               format_nodes(1, {{-60, 0}, {60, 0}, {140, 0}, {20, 80}}) +
                                               format_way(1, {1, 2, 3}, "highway=residential") +
                                               format_way(2, {2, 4, 2}, "highway=residential#level=-1"),
                                           {200});
  Scenario probe = scenario;
  probe.sources.clear();
  probe.vehicles = {{{"car"}, 1, convert_to_world(scenario, 40, 40)}};
  expect_complete_evacuation(probe, 1);
  EXPECT_NO_THROW(compile_test_world(scenario));
}

TEST_F(OsmValidityTest, CarsDoNotStartOnARoadWithoutARouteAboveTheirOwn) {
  // Way 1 is isolated, and lies above the middle of a segment of way 2.
  const Scenario scenario = import_objects(format_bounds(-190, -90, 190, 90) +
                                               format_nodes(1, {{-200, 0}, {-100, 0}, {100, 0}, {200, 0}}) +
                                               format_nodes(5, {{-100, 0}, {0, 0}, {50, 0}}) +
                                               format_way(1, {5, 7}, "highway=residential#level=1") +
                                               format_way(2, {1, 2, 3, 4}, "highway=residential"),
                                           {3000});
  uint32_t vehicle_count = 0;
  for (const VehicleFlowSpec& flow : scenario.vehicles) vehicle_count += flow.count;
  EXPECT_EQ(vehicle_count, 30);
  EXPECT_NO_THROW(compile_test_world(scenario));
}

}  // namespace
}  // namespace throng
