#include <gtest/gtest-spi.h>

#include "map_builder.h"
#include "support/evacuation.h"

namespace throng {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class OsmPopulationTest : public OsmImportTest {
 protected:
  /// A street of 10 m width along the x axis, and steps from it to a tunnel that runs north.
  Scenario import_population(const std::string& features) {
    return import_objects(format_bounds(-200, -200, 200, 500) +
                              format_nodes(1, {{-250, 0}, {0, 0}, {250, 0}, {0, 15}, {0, 450}}) +
                              format_way(1, {1, 2, 3}, "highway=residential") +
                              format_way(2, {2, 4}, "highway=steps") +
                              format_way(3, {4, 5}, "highway=footway#level=-1"),
                          {.population_path = write_file("census.geojsonl", features)});
  }

  std::string find_start_level(const std::string& feature) {
    const Scenario scenario = import_population(feature);
    return scenario.levels[scenario.sources.at(0).level].name.id;
  }

  /// Five streets in each direction, 100 m apart and 600 m long, around the origin.
  Scenario import_grid(const std::string& bounds, const std::string& features, double turns = 0) {
    MapBuilder map(turns);
    for (double offset = -200; offset <= 200; offset += 100) {
      for (double start = -300; start < 300; start += 100) {
        map.add_way({{start, offset}, {start + 100, offset}}, "highway=residential");
        map.add_way({{offset, start}, {offset, start + 100}}, "highway=residential");
      }
    }
    return import_objects(bounds + map.format_objects(),
                          {.population_path = write_file("census.geojsonl", features)});
  }

  /// A stadium's grounds of 200 x 160 m inside a footway, around a building with two entrances.
  Scenario import_nested_stadium(const std::string& grounds_tags, const std::string& entrance_tags = "") {
    MapBuilder map;
    map.add_way({{-120, -100}, {120, -100}, {120, 100}, {-120, 100}, {-120, -100}}, "highway=footway");
    map.add_way({{120, 100}, {300, 100}}, "highway=residential");
    map.add_way({{-100, -80}, {0, -80}, {100, -80}, {100, 80}, {0, 80}, {-100, 80}, {-100, -80}},
                "leisure=stadium#name=Park#" + grounds_tags);
    map.add_way({{-70, -40}, {70, -40}, {70, 0}, {70, 40}, {-70, 40}, {-70, 0}, {-70, -40}},
                "building=stadium#capacity=300");
    for (const double side : {-1, 1}) {
      map.add_node({70 * side, 0}, "entrance=yes#width=2");
      map.add_node({0, 80 * side}, entrance_tags);
    }
    return import_objects(map.format_objects(), {.agent_count = 2000, .vehicle_count = 0});
  }
};

TEST_F(OsmPopulationTest, SummaryNamesAFeatureWithoutAGeometry) {
  const Scenario scenario = import_population(
      format_feature(-50, -9, 50, 9, R"("pop": 30, "<<": "")") +
      R"({"type": "Feature", "properties": {"name": "abroad", "pop": 7}, "geometry": null})");
  EXPECT_EQ(scenario.sources.at(0).count, 30);
  EXPECT_THAT(summary_, HasSubstr("without a geometry: 'abroad' with 7 persons"));
}

TEST_F(OsmPopulationTest, RefusesTextWhosePointMaySeparateThousands) {
  const auto import_count = [&](const std::string& value) {
    return import_population(format_feature(-50, -9, 50, 9, R"("pop": )" + value)).sources.at(0).count;
  };
  for (const char* value : {R"("4.300")", R"("4.300",)", "'4.300'", R"("+4.300")"}) {
    EXPECT_THAT([&] { import_count(value); }, ThrowsMessage<InputError>(HasSubstr("may separate thousands")));
  }
  EXPECT_EQ(import_count("4.300"), 4);
  EXPECT_EQ(import_count(R"("4.3")"), 4);
}

TEST_F(OsmPopulationTest, ReadsUnambiguousSeparators) {
  const auto import_count = [&](const std::string& value) {
    return import_population(format_feature(-150, -9, 150, 9, R"("pop": )" + value)).sources.at(0).count;
  };
  for (const char* value : {R"("1 204")", "\"1\u00A0204\"", R"("1'204")", R"("1,204.0")", R"("1.204,0")",
                            R"("1204,2")", R"(" 1204 ")"})
    EXPECT_EQ(import_count(value), 1204) << value;
  EXPECT_THAT([&] { import_count(R"("1,204")"); },
              ThrowsMessage<InputError>(HasSubstr("the comma in the head count '1,204' may separate")));
  EXPECT_THAT([&] { import_count(R"("12 04")"); }, ThrowsMessage<InputError>(HasSubstr("found '12 04'")));
}

TEST_F(OsmPopulationTest, HeadCountIsOnlyAPropertyThatNamesTheWholePopulation) {
  const auto import_count = [&](const std::string& properties) {
    return import_population(format_feature(-50, -9, 50, 9, properties)).sources.at(0).count;
  };
  for (const char* name : {"TOTAL_POP", "TotPop", "POP20", "Population 2021", "Einwohner", "count"})
    EXPECT_EQ(import_count(fmt::format(R"("OBJECTID": 1, "pop_male": 20, "{}": "41")", name)), 41) << name;
  EXPECT_EQ(import_count(R"("count": 3, "pop2010": 30, "population": 41)"), 41);
  for (const std::string name :
       {"objectid", "shape_area", "pop_density", "pop_65", "pop_10_20", "households"}) {
    EXPECT_THAT([&] { import_count(fmt::format(R"("{}": 7)", name)); },
                ThrowsMessage<InputError>(HasSubstr("[" + name + "] with --population-property")));
  }
  EXPECT_THAT([&] { import_count(R"("pop2010": 30, "pop2020": "1 200")"); },
              ThrowsMessage<InputError>(HasSubstr("[pop2010, pop2020]")));
}

TEST_F(OsmPopulationTest, ErrorNamesWhyNobodyStarts) {
  for (const auto& [text, cause] : std::initializer_list<std::pair<std::string, const char*>>{
           {format_feature(-50, -9, 50, 9, R"("pop": 9, "level": 3)"), "their property 'level'"},
           {format_feature(-50, -9, 50, 9, R"("pop": 0)"), "add up to 0"},
           {format_feature(5000, -9, 5050, 9, R"("pop": 9)"), "outside the extract"},
           {format_feature(-50, -9, 50, 9, R"("name": "a")"), "no feature has a numeric property"},
           {R"({"type": "FeatureCollection", "features": []})", "has no features"},
           {R"({"type": "Feature" "properties": {}})", "invalid JSON in column 20"},
           {"id,lon,lat,population\n1,10,0,9\n", "expected GeoJSON, found 'id,lon"}}) {
    EXPECT_THAT(
        [&] { import_population(text); },
        ThrowsMessage<InputError>(testing::AllOf(
            HasSubstr(cause), testing::Conditional(std::string_view(cause) == "outside the extract",
                                                   HasSubstr("latitude"), Not(HasSubstr("latitude"))))));
  }
}

TEST_F(OsmPopulationTest, GeoJsonMayHaveComments) {
  const Scenario scenario = import_population(
      "// The ward's census {\n" +
      format_feature(-50, -9, 50, 9, "\"name\": \"a // b\", /* \"pop\": 3,\n */ \"pop\": 30 // it's [\n") +
      "# end");
  EXPECT_EQ(scenario.sources.at(0).count, 30);
  EXPECT_EQ(scenario.sources.at(0).name.id, "residents-a-b");
}

TEST_F(OsmPopulationTest, AreaOfAnySizeKeepsItsShare) {
  // One person for 1,000 m2, of which 200 x 700 m lie in the bounds.
  for (const double width_m : {50e3, 130e3, 900e3}) {
    const Scenario scenario = import_population(
        format_feature(-width_m, -5000, 0, 5000, fmt::format(R"("pop": {})", width_m * 10)));
    EXPECT_NEAR(scenario.sources.at(0).count, 140, 1) << width_m;
  }
}

TEST_F(OsmPopulationTest, AreaIsReducedToAnExtractWithoutUsableBounds) {
  // One person for 100 m2. The convex hull of the streets, which are 10 m wide, has about 344,000 m2.
  const std::string district = format_feature(-1000, -1000, 1000, 1000, R"("name": "North", "pop": 40000)");
  // No bounds, bounds that the ways contradict, and the box of a polygon.
  for (const auto& [bounds, turns] : {std::pair(std::string(), 0.0),
                                      {format_bounds(-50, -50, 50, 50), 0.0},
                                      {format_bounds(-354, -354, 354, 354), 0.125}}) {
    EXPECT_NEAR(import_grid(bounds, district, turns).sources.at(0).count, 3440, 30) << bounds;
    EXPECT_THAT(summary_, HasSubstr("inside the convex hull of the ways: 'North' from 40000 to 34"));
  }
}

TEST_F(OsmPopulationTest, AreaKeepsItsCountInsideTrueBoundsOrNearTheWays) {
  const auto format_square = [](double reach_m) {
    return format_feature(-reach_m, -reach_m, reach_m, reach_m, R"("name": "North", "pop": 900)");
  };
  EXPECT_EQ(import_grid(format_bounds(-1100, -1100, 1100, 1100), format_square(1000)).sources.at(0).count,
            900);
  EXPECT_EQ(import_grid("", format_square(200)).sources.at(0).count, 900);
  EXPECT_THAT(summary_, Not(HasSubstr("'North'")));
  EXPECT_THAT(summary_, HasSubstr("the extract covers the convex hull of its ways: 34"));
  EXPECT_EQ(import_grid("", format_square(380)).sources.at(0).count, 900);
  EXPECT_THAT(summary_, HasSubstr("at most 200 m beyond the convex hull of the ways: 'North'"));
}

TEST_F(OsmPopulationTest, AreaWithTooLittleWayForItsCountUsesTheWaysAroundIt) {
  // The block overlaps the sidewalk by 4 x 1.5 m.
  const auto measure_source = [&](int count) {
    return measure_area(import_population(format_feature(50, 3.5, 54, 60,
                                                         fmt::format(R"("name": "Block", "pop": {})", count)))
                            .sources.at(0)
                            .area);
  };
  EXPECT_NEAR(measure_source(10), 4 * 56.5, 2);
  EXPECT_THAT(summary_, Not(HasSubstr("'Block'")));
  EXPECT_NEAR(measure_source(1000), 54 * 106.5, 10);
  EXPECT_THAT(summary_, HasSubstr("too little way for them also start on the ways around it: 'Block'"));
  EXPECT_NEAR(measure_source(2500), 104 * 156.5, 10);
  EXPECT_THAT(summary_, Not(HasSubstr("longer to come out")));
  EXPECT_GT(measure_source(50'000), 400 * 450);
  EXPECT_THAT(summary_, HasSubstr("longer to come out: 'Block'"));
}

TEST_F(OsmPopulationTest, StadiumCapacityMayHaveAThousandsSeparator) {
  for (const std::string capacity : {"1.200", "1,200", "1 200", "1200", "1200.0"}) {
    const Scenario scenario =
        import_objects(format_nodes(1, {{0, 0}, {100, 0}, {100, 80}, {0, 80}, {-200, -10}, {320, -10}}) +
                           format_way(1, {1, 2, 3, 4, 1}, "leisure=stadium#capacity=" + capacity) +
                           format_way(2, {5, 6}, "highway=residential"),
                       {6000});
    EXPECT_EQ(scenario.groups.at(0).count, 1200) << capacity;
    EXPECT_EQ(summary_.find("separates thousands") == std::string::npos, capacity.starts_with("1200"));
  }
}

TEST_F(OsmPopulationTest, StadiumHasTheCapacityAndEntrancesOfTheBuildingInItsGrounds) {
  const Scenario scenario = import_nested_stadium("");
  ASSERT_EQ(scenario.groups.size(), 1);
  EXPECT_EQ(scenario.groups[0].count, 300);
  ASSERT_EQ(scenario.doors.size(), 2);
  for (const DoorSpec& gate : scenario.doors) {
    EXPECT_NEAR(std::abs(gate.line[0].y - gate.line[1].y), 2300, 10);
    EXPECT_NEAR(gate.line[0].y + gate.line[1].y, 2 * convert_to_world(scenario, 0, 0).y, 100);
  }
  EXPECT_THAT(summary_, HasSubstr("stadiums inside another are part of it: 1 in 'Park'"));
  EXPECT_NO_THROW(compile_test_world(scenario));
}

TEST_F(OsmPopulationTest, CapacityAndEntrancesOfTheGroundsTakePrecedence) {
  const Scenario scenario = import_nested_stadium("capacity=400", "entrance=yes");
  EXPECT_EQ(scenario.groups.at(0).count, 400);
  ASSERT_EQ(scenario.doors.size(), 2);
  EXPECT_GT(std::abs(scenario.doors[0].line[0].x - scenario.doors[0].line[1].x), 4000);
  EXPECT_THAT(summary_,
              HasSubstr("ignored: the entrances of a stadium inside another that has its own: node"));
}

TEST_F(OsmPopulationTest, LevelIsANumberOrTheIdOfALevel) {
  const auto format_area = [](const char* level) {
    return format_feature(-30, -10, 30, 100, fmt::format(R"("name": "Mall", "pop": 9, "level": {})", level));
  };
  EXPECT_EQ(find_start_level(format_area("-1")), "level-minus-1");
  EXPECT_EQ(find_start_level(format_area(R"("level-minus-1")")), "level-minus-1");
  EXPECT_EQ(find_start_level(format_area(R"("basement")")), "ground");
  EXPECT_THAT(summary_, HasSubstr("name no floor: 'basement' in 'Mall'"));
}

TEST_F(OsmPopulationTest, AreaAboveATunnelStartsOnTheGroundIfThatIsNear) {
  EXPECT_EQ(find_start_level(format_feature(-30, 25, 30, 100, R"("pop": 9)")), "ground");
  EXPECT_EQ(find_start_level(format_feature(-30, 350, 30, 400, R"("name": "Hill", "pop": 9)")),
            "level-minus-1");
  EXPECT_THAT(summary_, HasSubstr("start on another floor: 'Hill' on level minus 1"));
}

TEST_F(OsmPopulationTest, AreasThatShareAWayCompile) {
  std::string features =
      format_feature(100, -5, 110, 5, R"("pop": 190)") + format_feature(110, -5, 120, 5, R"("pop": 190)");
  for (int index = 0; index < 30; ++index)
    features += format_feature(-100, 10 + 0.1 * index, -90, 15, R"("pop": 900)");
  const Scenario scenario = import_population(features);
  EXPECT_EQ(scenario.sources.size(), 32);
  EXPECT_NO_THROW(compile_test_world(scenario));
}

TEST_F(OsmPopulationTest, StripAlongAWallIsNoRoom) {
  expect_complete_evacuation(import_population(format_feature(20, -50, 180, -4.9, R"("pop": 5)")), 5);
}

TEST_F(OsmPopulationTest, OnlySpectatorsStartInAStadiumWithACapacity) {
  const std::string map = format_nodes(1, {{0, 0}, {100, 0}, {100, 80}, {0, 80}, {-20, -10}, {120, -10}}) +
                          format_way(1, {1, 2, 3, 4, 1}, "leisure=stadium#capacity=100") +
                          format_way(2, {5, 6}, "highway=footway");
  const Scenario scenario = import_objects(map, {600});
  ASSERT_EQ(scenario.groups.size(), 1);
  ASSERT_EQ(scenario.sources.size(), 1);
  EXPECT_EQ(scenario.groups[0].count, 100);
  EXPECT_EQ(scenario.sources[0].count, 500);
  EXPECT_LT(measure_area(intersect_areas(scenario.groups[0].area, scenario.sources[0].area)), 1);
  EXPECT_THAT([&] { import_objects(map, {15'000}); }, ThrowsMessage<InputError>(HasSubstr("has room for")));
}

using OsmPopulationKnownIssueTest = OsmImportTest;

// population-without-bounds. The extract is an L of 100 m width, and the district lies in its inner corner.
TEST_F(OsmPopulationKnownIssueTest, DistrictInTheBayOfAConcaveExtractIsReduced) {
  MapBuilder map;
  for (const double offset : {0, 100})
    map.add_way({{2000, offset}, {offset, offset}, {offset, 2000}}, "highway=residential");
  map.add_way({{0, 0}, {100, 100}}, "highway=residential");
  const Scenario scenario = import_objects(
      map.format_objects(),
      {.population_path = write_file("census.geojsonl", format_feature(0, 0, 1000, 1000, R"("pop": 1000)"))});
  const uint32_t count = scenario.sources.at(0).count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(count, 500), "count");
}

}  // namespace
}  // namespace throng
