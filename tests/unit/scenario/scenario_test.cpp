#include "scenario/scenario.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "scenario/scenario_limits.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kRoom = R"yaml(levels:
  - {id: ground, walkable: "POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0))"}
exits:
  - {id: east, level: ground, area: "POLYGON ((19 0, 20 0, 20 2, 19 2, 19 0))"}
groups:
  - {id: crowd, level: ground, area: "POLYGON ((1 1, 9 1, 9 9, 1 9, 1 1))", count: 10}
)yaml";
constexpr const char* kRoomWalkable = R"wkt("POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0))")wkt";

std::string replace_text(std::string text, const std::string& old_text, const std::string& new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

std::string get_error(const std::string& text) {
  try {
    parse_scenario(text);
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

/// The room, with `contents` as the file of its walkable area.
Scenario parse_with_file(const std::string& contents) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "geometry", std::ios::binary) << contents;
  return parse_scenario(replace_text(kRoom, kRoomWalkable, "{file: geometry}"),
                        directory.get_path() / "scenario.yaml");
}

TEST(ScenarioTest, ParsesEverySection) {
  const Scenario scenario = load_scenario(THRONG_SOURCE_DIRECTORY "/examples/two-floors.yaml");
  EXPECT_EQ(scenario.seed, 42);
  EXPECT_EQ(scenario.duration, 18000);
  EXPECT_EQ(scenario.levels.at(1).elevation_mm, 4000);
  EXPECT_EQ(measure_area(scenario.levels[1].walkable), 28 * 40 + 6);
  EXPECT_EQ(scenario.connectors.at(0).from.level, 1);
  EXPECT_EQ(scenario.connectors[0].to.edge[1], (Point2{38000, 13000}));
  EXPECT_EQ(scenario.doors.at(0).line[0], (Point2{29000, 10000}));
  const CohortSpec& group = scenario.groups.at(0);
  EXPECT_EQ(scenario.profiles.at(group.profile).speed.max, 1.3);
  EXPECT_EQ(scenario.profiles[group.profile].radius.center, 0.2);
  EXPECT_EQ(group.start_delay.kind, Distribution::Kind::kUniform);
  EXPECT_EQ(group.via.at(0).until, 1200);
  EXPECT_THAT(group.exits, ElementsAre(0, 1));
  EXPECT_EQ(scenario.profiles.at(scenario.sources.at(0).profile).speed.center, 1.34);
  EXPECT_EQ(scenario.sources[0].end, 900);
  EXPECT_EQ(scenario.roads.at(0).lines.at(0).size(), 3);
  EXPECT_EQ(scenario.vehicles.at(0).from, (Point2{-200000, -10000}));
  EXPECT_EQ(scenario.events.at(1).tick, 2000);
  EXPECT_FALSE(scenario.events[1].is_close);
  EXPECT_EQ(describe_object(scenario, scenario.exits[0].name), scenario.path.string() + ":17: 'east'");
}

TEST(ScenarioTest, DefaultNameIsTheFileNameAsValidUtf8) {
  EXPECT_EQ(parse_scenario(kRoom, "plans/Geb\u00E4ude.yaml").name, "Geb\u00E4ude");
  EXPECT_EQ(parse_scenario(kRoom, "plans/Geb\xE4ude.yaml").name, "Geb\uFFFDude");
}

TEST(ScenarioTest, AcceptsJsonWithTabsAndSurrogatePairs) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBF{\r\n\t\"name\":\"\\ud83d\\ude00\",\"seed\":18446744073709551615,\r\n\t"
      R"json("levels":[{"id":"a","walkable":{"type":"Polygon","coordinates":[[[0,0],[9,0],[9,9]]]}}],
      "exits":[{"id":"b","area":"polygon((8 0,9 0,9 1))"}],"groups":[{"id":"c","positions":[[5,1]]}]})json");
  EXPECT_EQ(scenario.name, "\xF0\x9F\x98\x80");
  EXPECT_EQ(scenario.seed, UINT64_MAX);
  EXPECT_THAT(scenario.groups.at(0).positions, ElementsAre(Point2{5000, 1000}));
}

TEST(ScenarioTest, ResolvesAliasesAndMergeKeys) {
  const Scenario scenario = parse_scenario(replace_text(kRoom, "{id: crowd", "&first {id: crowd") +
                                           "  - {<<: *first, id: second, count: 3e2}\n");
  EXPECT_EQ(scenario.groups.at(1).count, 300);
  EXPECT_EQ(scenario.groups[1].area, scenario.groups[0].area);
}

TEST(ScenarioTest, AcceptsGeometryAsToolsWriteIt) {
  for (
      const char* contents : {
          "\xEF\xBB\xBFPOLYGON((0 0,20 0,20 10,0 10,0 0))\r\n\r\n",
          "SRID=25832;Polygon Z ((0 0 3, 0 10 3, 20 10 3, 20 10 3, 2e1 0 3))",
          "MultiPolygonZM (((0 0 1 nan, 20 0 1 nan, 20 10 1 nan)), EMPTY, ((0 0 1 1, 20 10 1 1, 0 10 1 1)))",
          "GEOMETRYCOLLECTION(POINT(1 1),GEOMETRYCOLLECTION(POLYGON((0 0,20 0,20 10,0 10))),POINT EMPTY)",
          "\"POLYGON ((0 0, 12 0, 12 10, 0 10))\"\n\"POLYGON ((8 0, 20 0, 20 10, 8 10))\"\n",
          "LINESTRING (0 0, 20 0, 20 10, 0 10, 0 0)",
          "\tGEOMETRYCOLLECTION (\t\nPOLYGON ((0 0, 20 0, 20 10, 0 10)))\n",
          "WKT,id\r\n\"POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0))\",1\r\n",
          "n;g\n\"a;\n(b\";SRID=2056;POLYGON((0 0,20 0,20 10))\n;\nc;POLYGON((0 0,20 10,0 10))",
          "WKT,id\r\"POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0))\",1\r",
          "wkt_geom\tname\nPolygon ((0 0, 20 0, 20 10, 0 10, 0 0))\tHall (1, 2)\n",
          R"({"type": "Polygon", "id": "}\"{", "coordinates": [[[0,0],[9,0],[9,10],[0,10]]]}
             {"type": "Polygon", "coordinates": [[[9,0],[20,0],[20,10],[9,10]]]})",
          "\x1E{\"type\": \"Polygon\", \"coordinates\": [[[0,0],[20,0],[20,10],[0,10]]]}\n",
          "POLYGON ((0 0, 20 0, 25 0, 20 0, 20 10, 0 10, 0 0), (3 3, 4 4, 3 3))",
          R"({"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": null}, {"type": "Feature",
           "properties": {}, "geometry": {"type": "MultiPolygon", "coordinates": [[[[0,0,1],[20,0,1],[20,10,1],[0,10,1]]]]}}]})",
      }) {
    const Area walkable = parse_with_file(contents).levels[0].walkable;
    EXPECT_EQ(measure_area(walkable), 200) << contents;
    EXPECT_EQ(walkable.size(), 1) << contents;
  }
}

TEST(ScenarioTest, RepairsSelfTouchingRingsAndTouchingPillars) {
  const auto measure_file = [](const char* wkt) {
    return measure_area(parse_with_file(wkt).levels[0].walkable);
  };
  EXPECT_EQ(
      measure_file("POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0), (2 2, 3 2, 3 3, 2 3), (3 2, 4 2, 4 3, 3 3))"),
      198);
  EXPECT_EQ(measure_file("POLYGON ((0 0, 5 0, 5 2, 4 2, 4 4, 6 4, 6 2, 5 2, 5 0, 20 0, 20 10, 0 10, 0 0))"),
            196);
}

TEST(ScenarioTest, RefusesARingOutsideItsShell) {
  for (const char* contents : {
           "POLYGON ((0 0, 20 0, 20 10, 0 10), (30 0, 40 0, 40 10, 30 10))",
           "POLYGON ((0 0, 30 0, 30 10, 0 10), (30 0, 40 0, 40 10, 30 10))",
           "POLYGON ((0 0, 30 0, 35 5, 40 0, 40 10, 0 10), (30 0, 40 0, 35 5))",
           "MULTIPOLYGON (((0 0, 20 0, 20 10, 0 10)), (EMPTY, (30 0, 40 0, 40 10)))",
           "MULTIPOLYGON (((0 0, 20 0, 20 10, 0 10)), ((38 1, 39 1, 39 2), (30 0, 40 0, 40 10)))",
       }) {
    EXPECT_THAT(
        [&] { parse_with_file(contents); },
        testing::ThrowsMessage<InputError>(HasSubstr("the ring at (30, 0) is outside the first ring")))
        << contents;
  }
}

TEST(ScenarioTest, SubtractsAHoleThatIsMostlyOutsideItsShell) {
  const Scenario scenario = parse_with_file("POLYGON ((0 0, 20 0, 20 10, 0 10), (5 9, 6 9, 6 900, 5 900))");
  EXPECT_EQ(measure_area(scenario.levels[0].walkable), 199);
}

TEST(ScenarioTest, AcceptsAWallAlongTheOutsideOfTheShell) {
  const Scenario scenario =
      parse_with_file("POLYGON ((0 0, 20 0, 20 10, 0 10), (0 0, 0 -0.2, 20 -0.2, 20 0))");
  EXPECT_EQ(measure_area(scenario.levels[0].walkable), 200);
}

TEST(ScenarioTest, ReadsCsvWithTextThatResemblesWkt) {
  for (const char* name :
       {"Catering (staff)", "Catering (10 - 20 staff)", "Engineering empty room", "Point (north)",
        "Triangle (2)", "Point empty", "Polygon (id=7)", "Triangle (north wi", "Surface (m2)",
        R"("a ""b"" c")", R"("a \"b\" c")", R"("C:\")"}) {
    for (const char* format : {"WKT,name\n{1},{0}\n{2},{0}\n", "Point (name),WKT\n{0},{1}\n{0},{2}\n"}) {
      const std::string contents = fmt::format(fmt::runtime(format), name, "\"POLYGON ((0 0, 20 0, 20 10))\"",
                                               "POLYGON ((0 0, 20 10, 0 10))");
      EXPECT_EQ(measure_area(parse_with_file(contents).levels[0].walkable), 200) << contents;
    }
  }
}

TEST(ScenarioTest, RefusesAMisspeltCsvGeometryAfterADecimalComma) {
  EXPECT_THAT(
      [] {
        parse_with_file("width;WKT\n2,5;POLYGON ((0 0, 20 0, 20 10))\n3;POLYGN ( (0 0, 20 10, 0 10) )\n");
      },
      testing::ThrowsMessage<InputError>(HasSubstr("geometry:3: ")));
}

TEST(ScenarioTest, RefusesWkbButNotAHashInAShiftedCsvRow) {
  const auto parse_with_cell = [](const std::string& prefix) {
    return parse_with_file("name,WKT\nHall,POLYGON ((0 0, 20 0, 20 10, 0 10))\nRoom, east," + prefix +
                           std::string(54, '0') + "\n");
  };
  for (const char* prefix : {"0103000000", "0106000020", "01EB030000", "0000000003", "\\x01030000a0"}) {
    EXPECT_THAT([&] { parse_with_cell(prefix); },
                testing::ThrowsMessage<InputError>(HasSubstr("geometry:3: ")))
        << prefix;
  }
  EXPECT_EQ(measure_area(parse_with_cell("01c4a9e27b").levels[0].walkable), 200);
}

TEST(ScenarioTest, ReadsCsvWhoseTitleHasAnotherDelimiter) {
  const Scenario scenario =
      parse_with_file("Town hall, floor 1\nname;WKT\nHall [1];POLYGON ((0 0, 20 0, 20 10, 0 10))\n");
  EXPECT_EQ(measure_area(scenario.levels[0].walkable), 200);
}

TEST(ScenarioTest, RefusesACsvQuoteThatHidesGeometry) {
  for (const char* name : {R"("5\" pipe")", R"("pipe 5\"")", R"("5" pipe")", R"("pipe)"}) {
    for (const char* quote : {"", "\""}) {
      const std::string contents = fmt::format(
          "WKT,name\n{1}POLYGON ((0 0, 20 0, 20 10)){1},{0}\n{1}POLYGON ((0 0, 20 10, 0 10)){1},{0}\n", name,
          quote);
      EXPECT_THAT(
          [&] { parse_with_file(contents); },
          testing::ThrowsMessage<InputError>(AllOf(HasSubstr("geometry:2: "), HasSubstr("unmatched quote"))))
          << contents;
    }
  }
}

TEST(ScenarioTest, ReadsJsonThatIsNotYaml) {
  for (const std::string& member : std::vector<std::string>{
           "\"a\"\n: 1", "\"a\": \"\x7F\xC2\x9F\uFFFF\"", "\"a\u2028b\": 1", R"("<<": 1)",
           R"("a": "\ud83d", "b": "\ude00\ud83d\ud83d\ude00")", R"("a": 123456789012345678901234567890)",
           '"' + std::string(1100, 'k') + "\": 1"}) {
    const std::string contents =
        "\t"
        R"({"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {)" +
        member +
        R"(}, "geometry": {"type": "Polygon", "coordinates": [[[0,0],[2e1,0],[20.0,10],[-0,10]]]}},
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": []}}]})"
        "\n\t\n";
    EXPECT_EQ(measure_area(parse_with_file(contents).levels[0].walkable), 200) << member;
  }
}

TEST(ScenarioTest, ErrorsInJsonHaveTheirLines) {
  EXPECT_THAT(get_error("\n{\"seed\":\n-1\n,\n\"sead\"\n: 1}"),
              AllOf(HasSubstr(":3: seed"), HasSubstr(":5: unknown key")));
  EXPECT_THAT(get_error(std::string(1000, '[') + std::string(1000, ']')), HasSubstr("nesting is deeper"));
}

TEST(ScenarioTest, ErrorInFileNamesBothFiles) {
  EXPECT_THAT([] { parse_with_file("POLYGON ((0 0,\n 20 0 20 10, 0 10))"); },
              testing::ThrowsMessage<InputError>(AllOf(HasSubstr("scenario.yaml:2: 'ground': walkable: "),
                                                       HasSubstr(":2: invalid WKT at character 7"))));
}

TEST(ScenarioTest, RefusesWebMercatorWhereItIsNotMetres) {
  for (
      const char* contents : {
          "SRID=3857;POLYGON ((1490000 6890000, 1490020 6890000, 1490020 6890010))",
          R"({"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::3857"}},
           "features": [{"type": "Polygon", "coordinates": [[[0, -6890000], [20, -6890000], [20, -6890010]]]}]})",
      }) {
    EXPECT_THAT([&] { parse_with_file(contents); },
                testing::ThrowsMessage<InputError>(
                    HasSubstr("Web Mercator (3857), which enlarges its lengths by a factor of 1.64")));
  }
  EXPECT_EQ(measure_area(parse_with_file("SRID=3857;POLYGON ((0 0, 20 0, 20 10, 0 10))").levels[0].walkable),
            200);
}

TEST(ScenarioTest, ReadsUtf16Geometry) {
  std::string little_endian = "\xFF\xFE";
  std::string big_endian = "\xFE\xFF";
  for (const char character : std::string_view("POLYGON ((0 0, 20 0, 20 10, 0 10))")) {
    little_endian += {character, '\0'};
    big_endian += {'\0', character};
  }
  EXPECT_EQ(measure_area(parse_with_file(little_endian).levels[0].walkable), 200);
  EXPECT_EQ(measure_area(parse_with_file(big_endian).levels[0].walkable), 200);
}

TEST(ScenarioTest, RefusesGeometryThatWouldBeMisread) {
  const auto format_geojson = [](const char* crs) {
    return fmt::format(R"({{"type": "Polygon", "crs": {}, "coordinates": [[[0,0],[20,0],[20,10]]]}})", crs);
  };
  for (const auto& [contents, expected] : std::initializer_list<std::pair<std::string, const char*>>{
           {format_geojson(R"({"properties": {"name": "urn:ogc:def:crs:EPSG::2263"}})"),
            "EPSG::2263' is not"},
           {format_geojson(R"({"properties": {"name": "urn:ogc:def:crs:EPSG:6.6:2227"}})"), "2227' is not"},
           {format_geojson(R"({"type": "EPSG", "properties": {"code": 4087}})"), "'4087' is not supported"},
           {format_geojson(R"("ESRI:102718")"), "'ESRI:102718' is not supported"},
           {format_geojson(R"("urn:ogc:def:crs:OGC:1.3:CRS84")"), "declares degrees"},
           {"SRID=3395;POLYGON ((0 6860000, 20 6860000, 20 6860010))", "World Mercator (3395)"},
           {"SRID=25832;POLYGON ((0 0, 9 0, 9 9))\nSRID=25833;POLYGON ((0 0, 9 0, 9 9))",
            "in EPSG:25833, but"},
           {"WKT,id\n\"POLYGN ((0 0, 9 0, 9 9))\",1\n\"POLYGON ((0 0, 9 0, 9 9))\",2", ":2: invalid WKT"},
           {"a,b\n\"POLYGON ((0 0, 9 0, 9 9))\",POINT (1 1)", "several columns of WKT"},
           {"WKT,id\nPOLYGON ((0 0, 9 0, 9 9)),1\n0103" + std::string(150, '0') + ",2", ":3: invalid WKT"},
           {"n,WKT\na;b,POLYGON ((0 0, 9 0, 9 9))\nc,POLYGN ((0 0, 9 0, 9 9))", "found 'POLYGN"},
           {"X,Y\n0,0\n9,0\n9,9\n", "the CSV table has no column of WKT"},
           {"<?xml version=\"1.0\"?><kml/>", "the file is XML"},
       }) {
    EXPECT_THAT([&file = contents] { parse_with_file(file); },
                testing::ThrowsMessage<InputError>(HasSubstr(expected)));
  }
}

TEST(ScenarioTest, ChecksTheScenariosCrs) {
  const std::string room = kRoom;
  for (const char* crs :
       {"EPSG:27700", "2056", "epsg:25832+5783", "http://www.opengis.net/def/crs/EPSG/0/2154"})
    EXPECT_EQ(get_error(room + "crs: " + crs), "no error") << crs;
  EXPECT_THAT(get_error(room + "crs: EPSG:2263"), HasSubstr("crs: the coordinate system 'EPSG:2263'"));
  EXPECT_THAT(get_error(replace_text(room, "POLYGON ((19", "SRID=2056;POLYGON ((19") + "crs: EPSG:27700"),
              HasSubstr("'east': area: the geometry is in EPSG:2056, but the rest is in EPSG:27700"));
}

TEST(ScenarioTest, RefusesTooManyVerticesBeforeParsingThem) {
  constexpr size_t kUseCount = 1000;
  // The parser would refuse this type.
  std::string geometry = "SHAPE (0 0";
  for (size_t i = 0; i < kMaxScenarioVertexCount / kUseCount; ++i) geometry += ",1 1";
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "geometry") << geometry;
  std::string text = std::string(kRoom) + "zones:\n";
  for (size_t i = 0; i < kUseCount; ++i)
    text += fmt::format("  - {{id: z{}, area: {{file: geometry}}}}\n", i);
  EXPECT_THAT([&] { parse_scenario(text, directory.get_path() / "scenario.yaml"); },
              testing::ThrowsMessage<InputError>(testing::EndsWith(
                  ":1007: the scenario's geometry exceeds the limit of 50000000 vertices")));
}

TEST(ScenarioTest, MovesTheOriginOfDistantCoordinates) {
  const Scenario scenario = parse_scenario(R"yaml(
levels: [{id: a, walkable: "POLYGON ((19999900 -5000000, 20000000 -5000000, 20000000 -4999900))"}]
exits: [{id: b, area: "POLYGON ((19999990 -5000000, 20000000 -5000000, 20000000 -4999990))"}]
groups: [{id: c, positions: [[19999950.001, -4999999]]}])yaml");
  EXPECT_EQ(scenario.groups[0].positions.at(0), (Point2{-49999, 1000}));
  EXPECT_EQ(describe_point(scenario, scenario.groups[0].positions[0]), "(19999950.001, -4999999)");
}

TEST(ScenarioTest, ProjectsDegreesAcrossTheAntimeridian) {
  const std::string text = R"yaml(
levels: [{id: a, walkable: "POLYGON ((179.9995 0, -179.9995 0, -179.9995 0.001, 179.9995 0.001))"}]
exits: [{id: b, area: "POLYGON ((179.9995 0, 180 0, 180 0.001))"}]
groups: [{id: c, positions: [[-179.9999, 0.0005]]}]
crs: EPSG:4326)yaml";
  EXPECT_NEAR(measure_area(parse_scenario(text).levels[0].walkable), 111.319 * 110.574, 1);
}

TEST(ScenarioTest, ListsAllErrorsInFileOrder) {
  const std::string text =
      replace_text(replace_text(kRoom, "count", "cuont"), "level: ground", "level: Ground");
  EXPECT_EQ(get_error(text),
            "scenario.yaml:4: 'east': level: no level has the ID 'Ground'; did you mean 'ground'?\n"
            "scenario.yaml:6: 'crowd': the required key 'count' is missing or has no value\n"
            "scenario.yaml:6: 'crowd': unknown key 'cuont'; did you mean 'count'?");
}

TEST(ScenarioTest, NamesTheCauseOfEachError) {
  struct Case {
    std::string old_text;
    std::string new_text;
    std::string expected;
  };
  const std::string end = "count: 10}\n";
  for (const Case& test_case : std::vector<Case>{
           {"count: 10", "count: 10, count: 11", ":6: 'crowd': duplicate key 'count'"},
           {"id: crowd", "id: east", ":6: 'east': duplicate ID; the exit on line 4"},
           {"id: crowd, ", "", ":6: group number 1: the required key 'id'"},
           {"count: 10", "count: -1", "count: expected an integer from 0 to 1000000000, found '-1'"},
           {"count: 10", "count: 1.5", "found '1.5'"},
           {"count: 10", "count: 2.000", "without separators"},
           {"count: 10", "count: 5000000000", "found '5000000000'"},
           {"count: 10", "count: 0", "the scenario has no agents"},
           {"count: 10", "count: 1, positions: [[1, 1]]", "either 'positions'"},
           {"count: 10", "count: 1, start_delay: .nan", "start_delay: expected a finite number"},
           {"count: 10", "count: 1, start_delay: {uniform: [9, 1]}", "min 9 is greater than max 1"},
           {"count: 10", "count: 1, start_delay: {normal: [9, -1]}", "start_delay: normal: -1 is outside"},
           {"count: 10", "count: 1, exits: [ground]",
            "no exit has the ID 'ground'; it names the level on line 2"},
           {"count: 10", "count: 1, via: [{zone: x}]", "via: zone: no zone has the ID 'x'"},
           {"20 0, 20 10", "20 0, inf 10", ":2: 'ground': walkable: invalid WKT"},
           {"20 0, 20 10", "20 0, 3e7 10", "(30000000, 10) is outside the range"},
           {"20 0, 20 10", "20 0, 3e5 10", "beyond the limit of 200000 m"},
           {"19 0, 20 0, 20 2, 19 2", "19 0, 20 0",
            ":4: 'east': area: the polygon at (19, 0) encloses no area"},
           {"20 2, 19 2", "20 2, 900000 2", "(900000, 2) is more than 120 km"},
           {kRoomWalkable, "'POLYGON ((7.42 43.7, 7.43 43.7, 7.43 43.71))'", "add 'crs: EPSG:4326'"},
           {kRoomWalkable, "'LINESTRING (0 0, 5 5)'", "found a line that starts at (0, 0)"},
           {kRoomWalkable, "{file: absent.wkt}", ":2: 'ground': walkable: cannot read absent.wkt"},
           {"levels:", "crs: EPSG:4326\nlevels:", "remove 'crs' if it is in metres"},
           {"levels:", "version: 2\nlevels:", ":1: version: 2 is not supported"},
           {"exits:", "exit:", ":3: unknown key 'exit'; did you mean 'exits'?"},
           {"  - {id: east", "\t- {id: east", "indent with spaces"},
           {"levels:", "seed:\u00A01\nname: a\nlevels:", "replace the no-break space"},
           {"levels:", "// plan\nlevels:", "comments start with #"},
           {"crowd", "cr\xF6wd", ":6: invalid trailing UTF-8 octet; save the file as UTF-8"},
           {end, end + "---\nseed: 1", ":8: a second YAML document"},
           {end, end + "events: [{time: 1, close: crowd}]",
            "no exit or door or connector or road has the ID"},
           {end, end + "events: [{time: 1}]", "exactly one of 'close' and 'open'"},
           {end, end + "doors: [{id: d, line: [[1, 1], [1, 1]]}]",
            "'d': line: the line at (1, 1) has no length"},
           {end, end + "profiles: [{id: p, speed: 50}]", "speed: 50 is outside the range"},
           {end, end + "vehicles: [{id: v, count: 1, from: [0, 0], to: [1, 1]}]", "need at least one entry"},
           {end, end + "vehicles: [{id: v, count: 1, from: [0, 0], to: [1, 1], exits: [x]}]",
            "at most one of 'to' and 'exits'"},
           {end, end + "roads: [{id: r, line: [[0, 0], [9, 0]], oneway: true, lanes_backward: 1}]",
            "has no 'lanes_backward'"},
           {end, end + "roads: [{id: r, line: [[0, 0], [9, 0]], single_track: true, lanes: 2}]",
            "has one lane"},
           {end, end + "sources: [{id: s, count: 1, start: 9, end: 1}]", "end: 1 s is before start, 9 s"},
       }) {
    EXPECT_THAT(get_error(replace_text(kRoom, test_case.old_text, test_case.new_text)),
                HasSubstr(test_case.expected));
  }
  EXPECT_THAT(get_error(""), HasSubstr("the scenario is empty"));
}

TEST(ScenarioTest, RefusesInputPastTheLimits) {
  std::string groups = kRoom;
  for (size_t i = 0; i < kMaxScenarioCohortCount; ++i)
    groups += fmt::format("  - {{id: g{}, positions: []}}\n", i);
  EXPECT_THAT(get_error(groups), HasSubstr("exceed the limit of 65535"));
  EXPECT_THAT(get_error(std::string(kRoom) + "sources: [{id: s, count: 1e9}]"),
              HasSubstr("the agents together"));
  EXPECT_THAT(get_error(std::string(100'000, '[')), HasSubstr("nesting is deeper"));

  std::string aliases = "a0: &a0 [x]\n";
  for (int i = 1; i < 30; ++i) aliases += fmt::format("a{0}: &a{0} [*a{1}, *a{1}, *a{1}]\n", i, i - 1);
  EXPECT_THAT(get_error(aliases), HasSubstr("aliases expand"));
}

}  // namespace
}  // namespace throng
