#include <bzlib.h>

#include "osm_fixture.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

using OsmFileTest = OsmImportTest;

/// A street along the x axis, and node 4 north of its node 2.
std::string format_street() {
  return format_nodes(1, {{-100, 0}, {0, 0}, {100, 0}, {0, 100}}) +
         format_way(1, {1, 2, 3}, "highway=residential#name=main");
}

/// `element` with more `attributes`.
std::string add_attributes(std::string element, const std::string& attributes) {
  return element.insert(element.find(' '), " " + attributes);
}

std::string compress_bzip2(std::string text) {
  std::string output(2 * text.size() + 600, '\0');
  auto size = static_cast<unsigned>(output.size());
  EXPECT_EQ(BZ2_bzBuffToBuffCompress(output.data(), &size, text.data(), text.size(), 1, 0, 0), BZ_OK);
  return output.substr(0, size);
}

TEST_F(OsmFileTest, LeavesOutWhatAnEditorDeleted) {
  const std::string branch = format_way(2, {2, 4}, "highway=residential");
  EXPECT_EQ(import_objects(format_street() + add_attributes(branch, R"(action="modify")")).roads.size(), 2);
  EXPECT_EQ(import_objects(format_street() + add_attributes(branch, R"(action="delete" visible="true")"))
                .roads.size(),
            1);
  EXPECT_THAT(summary_, HasSubstr("left out: deleted objects: way 2"));
}

TEST_F(OsmFileTest, ReadsOnlyTheNewestVersionInAnyOrder) {
  const std::string old_objects =
      add_attributes(format_way(2, {2, 4}, "highway=residential"), R"(version="1")") +
      add_attributes(format_way(3, {3, 5}, "highway=residential"), R"(version="1")") +
      add_attributes(format_node(5, 150, 0, "barrier=wall"), R"(version="4")");
  const std::string new_objects =
      R"(<way id="2" version="2" visible="false"/>)" +
      add_attributes(format_way(3, {3, 5}, "highway=residential#lanes=4"), R"(version="3")") +
      add_attributes(format_node(5, 200, 0), R"(version="5")");
  for (const std::string& objects : {old_objects + new_objects, new_objects + old_objects}) {
    const Scenario scenario = import_objects(format_street() + objects);
    ASSERT_EQ(scenario.roads.size(), 2);
    EXPECT_EQ(scenario.roads[1].lane_count, 2);
    EXPECT_NEAR(measure_line(scenario.roads[1].lines[0]).back(), 100, 0.1);
  }
}

TEST_F(OsmFileTest, WayKeepsItsTagsAfterACopyWithoutThem) {
  const std::string square = format_nodes(5, {{50, 50}}) + format_way(2, {2, 5, 4, 2}, "") +
                             R"(<relation id="1"><member type="way" ref="2" role="outer"/>)" +
                             format_tags("type=multipolygon#place=square") + "</relation>";
  EXPECT_EQ(import_objects(format_street() + square + format_way(2, {2, 5, 4, 2}, "highway=residential"))
                .roads.size(),
            2);
}

TEST_F(OsmFileTest, SuffixMayBeInUpperCase) {
  EXPECT_EQ(import_text(R"(<osm version="0.6">)" + format_street() + "</osm>", {}, "TOWN.OSM").roads.size(),
            1);
}

TEST_F(OsmFileTest, ReadsEveryStreamOfABzip2File) {
  const std::string archive = compress_bzip2(R"(<osm version="0.6">)") + compress_bzip2("") +
                              compress_bzip2(format_street()) + compress_bzip2("</osm>");
  EXPECT_EQ(import_text(archive, {}, "town.osm.bz2").roads.size(), 1);
  EXPECT_THAT([&] { import_text(archive.substr(0, archive.size() - 3), {}, "town.osm.bz2"); },
              ThrowsMessage<InputError>(HasSubstr("incomplete")));
  EXPECT_THAT([&] { import_text("plain text", {}, "town.osm.bz2"); },
              ThrowsMessage<InputError>(HasSubstr("not in bzip2 format")));
}

TEST_F(OsmFileTest, SquareAcrossTheBoundsKeepsTheExitsOfOtherStreets) {
  const Scenario scenario =
      import_objects(format_bounds(-90, -50, 90, 50) + format_street() +
                     format_nodes(5, {{-70, 0}, {-50, 0}, {-50, 130}, {-70, 130}}) +
                     format_way(2, {2, 4}, "highway=primary#name=avenue") +
                     format_way(3, {4, 9, 2}, "highway=primary#name=lane") + format_node(9, 40, 20) +
                     format_way(4, {5, 6, 7, 8, 5}, "place=square"));
  EXPECT_EQ(scenario.exits.size(), 4);
  EXPECT_TRUE(contains_point(scenario.levels[0].walkable, convert_to_world(scenario, -60, 125)));
  EXPECT_FALSE(contains_point(scenario.levels[0].walkable, convert_to_world(scenario, 0, 70)));
}

TEST_F(OsmFileTest, WaysEndAtTheUnionOfSeveralBounds) {
  const Scenario scenario = import_objects(format_bounds(-90, -90, 90, 20) + format_bounds(-90, 20, 20, 90) +
                                           format_street() + format_nodes(5, {{60, 0}, {60, 60}}) +
                                           format_way(2, {2, 4}, "highway=residential#name=avenue") +
                                           format_way(3, {5, 6}, "highway=residential#name=lane"));
  ASSERT_EQ(scenario.roads.size(), 3);
  EXPECT_NEAR(measure_line(scenario.roads[1].lines[0]).back(), 91, 0.1);
  EXPECT_NEAR(measure_line(scenario.roads[2].lines[0]).back(), 21, 0.1);
  EXPECT_EQ(scenario.exits.size(), 4);
}

TEST_F(OsmFileTest, WideBoundsFollowTheirParallels) {
  // The street ends 5 m beyond each edge, whose chord deviates by 22 m.
  const Scenario scenario = import_objects(
      R"(<bounds minlon="9.78" minlat="52" maxlon="10.22" maxlat="52.002"/>
         <node id="1" lon="10" lat="51.999955"/><node id="2" lon="10" lat="52.002045"/>)" +
      format_way(1, {1, 2}, "highway=residential"));
  EXPECT_THAT(list_ids(scenario.exits), UnorderedElementsAre("exit-south", "exit-north"));
  EXPECT_NEAR(measure_line(scenario.roads.at(0).lines[0]).back(), 224.5, 0.2);
}

}  // namespace
}  // namespace throng
