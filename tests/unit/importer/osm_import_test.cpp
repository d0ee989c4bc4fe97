#include "importer/osm/osm_import.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "importer/scenario_writer.h"
#include "support/evacuation.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

using testing::HasSubstr;
using testing::IsSupersetOf;
using testing::ThrowsMessage;

/// A node about `x` and `y` metres from a point on the equator.
std::string format_node(int id, double x, double y, const std::string& tags = "") {
  return fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}">{}</node>)", id, 10 + x / 111319, y / 110574,
                     tags);
}

std::string format_tags(std::initializer_list<std::pair<const char*, const char*>> tags) {
  std::string text;
  for (const auto& [key, value] : tags) text += fmt::format(R"(<tag k="{}" v="{}"/>)", key, value);
  return text;
}

std::string format_way(int id, std::initializer_list<int> nodes, const std::string& tags) {
  std::string text = fmt::format(R"(<way id="{}">)", id);
  for (const int node : nodes) text += fmt::format(R"(<nd ref="{}"/>)", node);
  return text + tags + "</way>";
}

/// A main road whose eastern end is clipped, a one-way side street, steps up to a square with a fountain, a
/// stadium, a tunnel, a station and a stray path. The ways precede their nodes, and some IDs are negative.
std::string format_town() {
  std::string text =
      format_way(1, {1, 2, 3, 4, 999},
                 format_tags({{"highway", "primary"},
                              {"name", "Rue de l'&quot;&#201;glise&quot;"},
                              {"maxspeed", "30 mph"},
                              {"lanes", "4"}})) +
      format_way(-2, {2, -5}, format_tags({{"highway", "residential"}, {"oneway", "-1"}})) +
      format_way(3, {3, 6}, format_tags({{"highway", "steps"}, {"width", "3,0 m"}})) +
      format_way(4, {6, 7, 8, 9, 6}, "") + format_way(5, {10, 11, 12, 10}, "") +
      format_way(6, {13, 14, 15, 16, 13}, format_tags({{"leisure", "stadium"}, {"name", "Town Park"}})) +
      format_way(7, {17, 18}, format_tags({{"highway", "footway"}})) +
      format_way(8, {3, 19}, format_tags({{"highway", "tertiary"}, {"tunnel", "yes"}})) +
      format_way(9, {997, 998}, format_tags({{"highway", "residential"}})) +
      R"(<relation id="1"><member type="way" ref="4" role="outer"/><member type="way" ref="5" role="inner"/>)" +
      format_tags({{"type", "multipolygon"}, {"highway", "pedestrian"}}) + "</relation>";
  const double nodes[][3] = {{1, 0, 0},     {2, 80, 0},    {3, 160, 0},   {4, 240, 5},   {-5, 80, -70},
                             {6, 160, 30},  {7, 185, 45},  {8, 160, 70},  {9, 135, 45},  {10, 155, 45},
                             {11, 165, 45}, {12, 160, 55}, {13, 50, 15},  {14, 110, 15}, {15, 110, 65},
                             {16, 50, 65},  {17, 0, -60},  {18, 30, -60}, {19, 160, -60}};
  for (const auto& [id, x, y] : nodes) text += format_node(static_cast<int>(id), x, y);
  return text + format_node(20, 84, -66, format_tags({{"railway", "station"}, {"name", "Central"}}));
}

class OsmImportTest : public testing::Test {
 protected:
  Scenario import_text(const std::string& text, std::optional<uint32_t> agent_count,
                       const char* name = "town.osm") {
    std::ofstream(directory_.get_path() / name) << text;
    return parse_scenario(format_scenario(import_osm(directory_.get_path() / name, agent_count)));
  }

  Scenario import_objects(const std::string& objects, std::optional<uint32_t> agent_count = std::nullopt) {
    return import_text(R"(<?xml version="1.0" encoding="UTF-8"?><osm version="0.6">)" + objects + "</osm>",
                       agent_count);
  }

 private:
  TemporaryDirectory directory_;
};

template <typename Spec>
std::vector<std::string> list_ids(const std::vector<Spec>& specs) {
  std::vector<std::string> ids;
  for (const Spec& spec : specs) ids.push_back(spec.name.id);
  return ids;
}

TEST_F(OsmImportTest, ImportsEachKindOfObject) {
  const Scenario scenario = import_objects(format_town(), 1000);
  EXPECT_THAT(list_ids(scenario.exits),
              IsSupersetOf({"exit-west-rue-de-l-\xC3\x89glise", "exit-east-rue-de-l-\xC3\x89glise"}));
  EXPECT_THAT(list_ids(scenario.groups), testing::ElementsAre("spectators-town-park", "residents"));
  EXPECT_EQ(scenario.groups[0].count + scenario.groups[1].count, 990);
  EXPECT_EQ(scenario.vehicles.at(0).count, 10);
  EXPECT_THAT(list_ids(scenario.connectors), testing::ElementsAre("steps-3"));
  // The steps divide the ground, and the stray path is left out.
  EXPECT_EQ(scenario.levels.at(0).walkable.size(), 2);
  ASSERT_EQ(scenario.roads.size(), 3);
  EXPECT_EQ(scenario.roads[0].lane_count, 2);
  EXPECT_EQ(scenario.roads[0].speed_limit, 13.4);
  EXPECT_TRUE(scenario.roads[1].is_oneway);
  EXPECT_EQ(scenario.roads[1].lines[0].back(), scenario.roads[0].lines[0][1]);
  EXPECT_EQ(scenario.roads[2].level, 1);
}

TEST_F(OsmImportTest, TerminalIsAnExit) {
  const std::string station =
      format_node(30, 160, 28, format_tags({{"railway", "halt"}, {"name", "Old Town"}}));
  EXPECT_THAT(list_ids(import_objects(format_town() + station).exits),
              testing::Contains("exit-station-old-town"));
}

TEST_F(OsmImportTest, MultipolygonMayHaveANodeMember) {
  const std::string square =
      format_node(1, 0, 0) + format_node(2, 40, 0) + format_node(3, 40, 30) + format_node(4, 0, 30) +
      format_node(5, 20, 15) + format_way(1, {1, 2, 3, 4, 1}, "") +
      R"(<relation id="1"><member type="node" ref="5" role="label"/><member type="way" ref="1" role="outer"/>)" +
      format_tags({{"type", "multipolygon"}, {"place", "square"}}) + "</relation>";
  EXPECT_NEAR(measure_area(import_objects(square).levels.at(0).walkable), 1200, 5);
}

TEST_F(OsmImportTest, TownEvacuates) {
  expect_complete_evacuation(import_objects(format_town(), 1000), 1000);
}

TEST_F(OsmImportTest, SinglePathEvacuates) {
  const std::string path = format_node(1, 0, 0) + format_node(2, 30, 20) +
                           format_way(1, {1, 2}, format_tags({{"highway", "path"}}));
  expect_complete_evacuation(import_objects(path), 20);
}

TEST_F(OsmImportTest, BadInputNamesTheCause) {
  EXPECT_THAT([&] { import_objects(format_node(1, 0, 0)); },
              ThrowsMessage<InputError>(HasSubstr("no street")));
  EXPECT_THAT([&] { import_objects(format_town(), 1'000'000); },
              ThrowsMessage<InputError>(HasSubstr("--agents 1000000")));
  EXPECT_THAT([&] { import_objects(format_town() + format_node(999, 900'000, 0)); },
              ThrowsMessage<InputError>(HasSubstr("beyond the limit")));
  EXPECT_THAT([&] { import_text("<osm version=\"0.6\"><node", 1); },
              ThrowsMessage<InputError>(HasSubstr("XML parsing error")));
  EXPECT_THAT([&] { import_text("text", 1, "town.osm.pbf"); },
              ThrowsMessage<InputError>(HasSubstr("PBF error")));
  EXPECT_THROW(import_osm("absent.osm", 1), InputError);
}

}  // namespace
}  // namespace throng
