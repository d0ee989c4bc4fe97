#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "district_files.h"
#include "scenario/scenario_limits.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string make_households(std::string_view keys = "departure: 0") {
  return make_street(300) + fmt::format("households: [{{id: r, {}}}, {}}}]\n", kCensusKeys, keys);
}

/// "X Y COUNT" of each row.
std::vector<std::string> read_rows(std::string_view census, const std::string& yaml = make_households()) {
  const Scenario scenario = parse_district(yaml, census);
  std::vector<std::string> rows;
  for (const CensusRow& row : scenario.households[0].census.rows)
    rows.push_back(fmt::format("{} {}", describe_point(scenario, row.center), row.person_count));
  return rows;
}

std::string read_error(const std::string& yaml, std::string_view census = "x,y,population\n1,1,1") {
  try {
    parse_district(yaml, census);
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

TEST(Census, IsTheSameHoweverItWasSaved) {
  for (const char* census : {
           "x,y,population\n10.5,-2,1200\n20,3.25,7\n",
           "\xEF\xBB\xBFX;Y;Population\r\n10,5;-2;1200\r\n;;\r\n20;3,25;7\r\n\r\n",
           "Census of 2020\n\nname\tpopulation\ty\tx\nA\t1 200\t-2\t10.5\nB\t7\t3.25\t20\nAll\t1207\t\t",
           "block,x,y,population\nA,10.5,-2,1200\nB,20,3.25,7\nTOTAL,30.5,1.25,1207",
           "sep=|\n\"x\"| \"y\" |population|note\n10.5|-2|\"1200.0\"|\"a|\"\"b\"\"\nc\"\n 20 |3.25|7.0",
           "x,y,population\r\"10,5\",-2,1200,,\r5,5,0\r5,5,\rx,y,population\r2e1,3.25,7",
       })
    EXPECT_THAT(read_rows(census), ElementsAre("(10.5, -2) 1200", "(20, 3.25) 7")) << census;
}

TEST(Census, CarriesFractionsForward) {
  EXPECT_THAT(read_rows("x,y,population\n1,0,0.4\n2,0,0.4\n3,0,1.125\n4,0,0.4"),
              ElementsAre("(2, 0) 1", "(3, 0) 1"));
}

TEST(Census, ReadsPolygonsFromAWktColumn) {
  EXPECT_THAT(read_rows("WKT,n\n\"POLYGON ((0 0, 30 0, 0 30, 0 0))\",4",
                        make_street(300) +
                            "households: [{id: r, census: {file: census.csv, count: N}, departure: 0}]"),
              ElementsAre("(10, 10) 4"));
}

TEST(Census, NamesTheLineAndTheCauseOfAFault) {
  for (const auto& [census, message] : {
           std::pair("x,y,people\n1,1,1",
                     "census.csv:1: no column is named 'population'; the columns are 'x', 'y', 'people'"),
           {"x,y,population\n1,1,5\n1,1,1.008",
            "census.csv:3: the point in the head count '1.008' may separate"},
           {"x,y,population\n1,1,-3", "census.csv:2: -3"},
           {"x,y,population\n1,1,n/a", "census.csv:2: expected a finite number"},
           {"x,y,population\n1,,3", "census.csv:2: expected a coordinate in the column 'y'"},
           {"x,y,population\n1,1,1,200", "census.csv:2: the row has 4 fields"},
           {"x,y,population\n1,1,\"3\n2,2,2", "census.csv:2: a quote is never closed"},
           {"x,y,population\n1,1,600000000\n1,1,600000000", "census.csv:3: the persons exceed the limit"},
           {"x,y,population\n1,1,0", "has no row with persons"},
           {"", "the file is empty"},
       })
    EXPECT_THAT(read_error(make_households(), census), HasSubstr(message));
}

TEST(Census, IsRefusedBeyondAMillionRows) {
  std::string census = "x,y,population\n";
  for (size_t row = 0; row <= kMaxCensusRowCount; ++row) census += "1,1,1\n";
  EXPECT_THAT(read_error(make_households(), census), HasSubstr("the rows exceed the limit of 1000000"));
}

TEST(HouseholdKeys, AreChecked) {
  std::string long_curve = "departure: {cumulative: [";
  for (int point = 0; point <= 256; ++point) long_curve += fmt::format("[{}, {}], ", point, point / 256.0);
  for (const auto& [keys, message] : {
           std::pair<std::string, std::string>("size: 9, departure: 0", "1 to 8"),
           {"departure: {cumulative: [[0, 0], [9, 0.9]]}", "last share is 1"},
           {"departure: {cumulative: [[0, 0], [9, 0.6], [12, 0.5], [20, 1]]}", "may decrease"},
           {long_curve + "]}", "256"},
           {"departure: 0, modes: [{id: a, share: 0.5}, {id: b, share: 0.3}]", "the shares add up to 0.8"},
           {"departure: 0, modes: [{id: a, share: 0.5}, {id: a, share: 0.5}]", "another mode has the ID 'a'"},
           {"departure: 0, modes: [{id: a, share: 1, kind: vehicle, profile: adult}]", "profile"},
       })
    EXPECT_THAT(read_error(make_households(keys)), HasSubstr(message));
}

std::string make_zones(size_t count, double pitch_m) {
  std::string text = "evacuation_zones:\n";
  for (size_t zone = 0; zone < count; ++zone)
    text += fmt::format("- {{id: z{}, area: {}}}\n", zone,
                        format_rectangle(zone * pitch_m, 0, zone * pitch_m + 9, 9));
  return text;
}

TEST(EvacuationZoneKeys, AreChecked) {
  EXPECT_EQ(read_error(make_households() + make_zones(1000, 9)), "");
  EXPECT_THAT(read_error(make_households() + make_zones(1001, 9)), HasSubstr("1000"));
  EXPECT_THAT(read_error(make_households() + make_zones(2, 8)), HasSubstr("overlaps 'z0' by 9 m2"));
  EXPECT_THAT(read_error(make_households() + make_zones(1, 9), "x,y,population\n50,1,1"),
              HasSubstr("the first is at (50, 1)"));
  std::string modes;
  for (int mode = 0; mode < 66; ++mode)
    modes += fmt::format("{{id: m{}, share: {}}}, ", mode, mode == 0 ? 1 : 0);
  EXPECT_THAT(read_error(make_households("departure: 0, modes: [" + modes + "]") + make_zones(1000, 9)),
              HasSubstr("exceed the limit of 65535"));
}

}  // namespace
}  // namespace throng
