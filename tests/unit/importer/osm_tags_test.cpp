#include "osm_fixture.h"

namespace throng {
namespace {

using testing::HasSubstr;

class OsmTagsTest : public OsmImportTest {
 protected:
  /// Way 1 runs 200 m east through node 2. A footway joins its ends by a detour.
  Scenario import_way(std::string_view way_tags, std::string_view node_tags = "") {
    return import_objects(format_node(1, 0, 0) + format_node(2, 100, 0, node_tags) +
                          format_nodes(3, {{200, 0}, {200, 50}, {0, 50}}) +
                          format_way(1, {1, 2, 3}, way_tags) +
                          format_way(2, {3, 4, 5, 1}, "highway=footway"));
  }

  /// The least width of way 1 near node 2, in metres, with that of its connector if it has one.
  double measure_width(std::string_view way_tags, std::string_view node_tags = "") {
    const Scenario scenario = import_way(way_tags, node_tags);
    for (const ConnectorSpec& connector : scenario.connectors)
      return measure_line(connector.from.edge).back();
    double width = INFINITY;
    for (int step = -10; step < 10; ++step) {
      const Box2 slice = {convert_to_world(scenario, 100 + 0.1 * step, -20),
                          convert_to_world(scenario, 100.1 + 0.1 * step, 20)};
      width =
          std::min(width, measure_area(intersect_areas(scenario.levels[0].walkable, make_box_area(slice))) *
                              1000 / (slice.max.x - slice.min.x));
    }
    return width;
  }

  /// Whether one road runs the length of way 1.
  bool is_drivable(std::string_view way_tags, std::string_view node_tags = "") {
    return import_way(way_tags, node_tags).roads.size() == 1;
  }
};

TEST_F(OsmTagsTest, ReadsWidths) {
  for (const auto& [tags, width] : std::initializer_list<std::pair<const char*, double>>{
           {"highway=footway", 2.5},
           {"highway=footway#width=0.8", 0.8},
           {"highway=steps#width=0,9 m", 0.9},
           {"highway=footway#width=2000 mm", 2},
           {"highway=footway#width=48&quot;", 1.219},
           {"highway=footway#width=6'6&quot;", 1.981},
           {"highway=footway#width=0.8-1.2", 0.8},
           {"highway=footway#width=6-10 ft", 1.829},
           {"highway=footway#width=80 - 160cm", 0.8},
           {"highway=footway#width=90cm-2", 0.9},
           {"highway=footway#width=3;1-2", 1},
           {"highway=footway#width=6'-6&quot;", 1.981},
           {"highway=footway#width=~1", 1},
           {"highway=footway#width=3#maxwidth:physical=1.2", 1.2},
           {"highway=path#est_width=120cm", 1.2},
           {"highway=pedestrian#width=36", 36},
           {"highway=residential", 10},
           {"highway=residential#width=3#lanes=1#sidewalk=no", 3},
           {"highway=residential#width=6", 6},
           {"highway=residential#width=6#sidewalk=left", 7.5},
           {"highway=residential#width=9#width:carriageway=5#sidewalk:both=yes#sidewalk:right:width=3", 9.85},
           {"highway=primary#lanes=3#sidewalk=separate", 10.5},
       }) {
    EXPECT_NEAR(measure_width(tags), width, 0.01) << tags;
  }
}

TEST_F(OsmTagsTest, ReadsLanesAndDirections) {
  for (const auto& [tags, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "1+1"},
           {"lanes=1", "shared"},
           {"width=3", "shared"},
           {"oneway=alternating", "shared"},
           {"lanes=4", "2+2"},
           {"lanes=4#busway=lane", "1+1"},
           {"lanes=4#busway:left=lane", "2+1"},
           {"oneway=yes#lanes=3#busway=lane", "2 east"},
           {"oneway=yes#lanes=3#lanes:bus=1#busway:right=lane", "2 east"},
           {"oneway=yes#lanes=2#busway:left=opposite_lane", "1 east"},
           {"oneway=-1#lanes=3#busway=opposite_lane", "2 west"},
           {"oneway=yes#lanes=4#busway:left=opposite_lane#busway:right=lane", "2 east"},
           {"oneway=yes#lanes=3#busway:both=lane", "1 east"},
           {"lanes=2#width=3.5", "shared"},
           {"oneway=no#motor_vehicle:forward=no", "1 west"},
           {"lanes=3#lanes:forward=2#lanes:backward=1", "2+1"},
           {"lanes=3#lanes:backward=2", "1+2"},
           {"lanes=5#lanes:both_ways=1", "2+2"},
           {"lanes=4#lanes:psv:forward=1", "1+2"},
           {"lanes=6#lanes:bus=2", "2+2"},
           {"oneway=yes#lanes=6", "6 east"},
           {"oneway=yes#lanes=2#lanes:bus=1", "1 east"},
           {"oneway=-1#lanes=3#bus:lanes=||designated", "2 west"},
           {"oneway=yes#lanes=3#lanes:psv:backward=1", "2 east"},
           {"oneway=no#oneway:motor_vehicle=yes", "1 east"},
           {"junction=roundabout", "1 east"},
       }) {
    const RoadSpec road = import_way(std::string("highway=tertiary#") + tags).roads.at(0);
    const char* direction = road.lines[0].front().x < road.lines[0].back().x ? "east" : "west";
    EXPECT_EQ(road.is_single_track ? "shared"
              : road.is_oneway
                  ? fmt::format("{} {}", road.lane_count, direction)
                  : fmt::format("{}+{}", road.lane_count, road.backward_lane_count.value_or(road.lane_count)),
              expected)
        << tags;
  }
}

TEST_F(OsmTagsTest, CarsDoNotPassWhatIsNarrowerThanThey) {
  EXPECT_FALSE(is_drivable("highway=residential#maxwidth=1.5"));
  EXPECT_FALSE(is_drivable("highway=residential", "barrier=gate#width=1.2"));
  EXPECT_FALSE(is_drivable("highway=residential", "barrier=gate#maxwidth:physical=1.2"));
  EXPECT_TRUE(is_drivable("highway=residential#maxwidth=2.1", "barrier=gate#width=3"));
}

TEST_F(OsmTagsTest, PiersAreWalkable) {
  EXPECT_NEAR(measure_width("man_made=pier"), 2, 0.05);
  EXPECT_THAT(summary_, HasSubstr("2 m for man_made=pier without 'width': way 1"));
  EXPECT_NEAR(measure_width("man_made=pier#foot=yes#width=5"), 5, 0.05);
  EXPECT_NEAR(measure_width("man_made=pier#highway=footway"), 2.5, 0.05);
  EXPECT_NEAR(measure_width("man_made=breakwater#foot=yes"), 2, 0.05);
  EXPECT_EQ(measure_width("man_made=breakwater"), 0);
  EXPECT_EQ(measure_width("man_made=pier#access=private"), 0);
  EXPECT_THAT(summary_, HasSubstr("closed to pedestrians: way 1"));
}

TEST_F(OsmTagsTest, NotesOneWayPaths) {
  import_way("highway=steps#oneway=yes");
  EXPECT_THAT(summary_, HasSubstr("ignored: one-way rules for pedestrians: way 1"));
}

TEST_F(OsmTagsTest, ReadsSpeeds) {
  for (const auto& [tags, speed_km_per_h] : std::initializer_list<std::pair<const char*, double>>{
           {"", 50},
           {"maxspeed=walk", 6},
           {"maxspeed=20 mph", 32.2},
           {"maxspeed=DE:zone30", 30},
           {"zone:maxspeed=DE:30", 30},
           {"maxspeed:type=GB:nsl_single", 96.6},
           {"maxspeed=40#zone:maxspeed=DE:30", 40},
           {"maxspeed=none", 130},
           {"maxspeed:forward=30#maxspeed:backward=30", 30},
           {"maxspeed=70#maxspeed:backward=40", 40},
           {"oneway=yes#maxspeed=70#maxspeed:backward=40", 70}}) {
    EXPECT_NEAR(import_way(std::string("highway=secondary#") + tags).roads.at(0).speed_limit * 3.6,
                speed_km_per_h, 0.2)
        << tags;
  }
}

struct AccessCase {
  const char* tags = "";
  bool is_walkable = false;
  bool is_drivable = false;
};

TEST_F(OsmTagsTest, SpecificAccessOverridesGeneralAccess) {
  for (const AccessCase& expected :
       std::initializer_list<AccessCase>{{"access=no", false, false},
                                         {"access=private#foot=yes", true, false},
                                         {"access=no#motor_vehicle=yes", false, true},
                                         {"vehicle=no#motorcar=destination", true, true},
                                         {"access=yes#motor_vehicle=no", true, false},
                                         {"foot=no", false, true},
                                         {"motorroad=yes#access=yes", false, true}}) {
    const std::string tags = std::string("highway=residential#") + expected.tags;
    EXPECT_EQ(measure_width(tags) > 0, expected.is_walkable) << tags;
    EXPECT_EQ(is_drivable(tags), expected.is_drivable) << tags;
  }
}

TEST_F(OsmTagsTest, BarriersStopThoseWhoCannotPass) {
  for (const AccessCase& expected :
       std::initializer_list<AccessCase>{{"barrier=gate", true, true},
                                         {"barrier=gate#locked=yes", false, false},
                                         {"barrier=gate#access=private#foot=yes", true, false},
                                         {"barrier=bollard", true, false},
                                         {"barrier=bollard#motor_vehicle=yes", true, true},
                                         {"barrier=lift_gate#access=private", true, false},
                                         {"barrier=wall", false, false},
                                         {"barrier=toll_booth", true, true}}) {
    EXPECT_EQ(measure_width("highway=residential", expected.tags) > 0, expected.is_walkable) << expected.tags;
    EXPECT_EQ(is_drivable("highway=residential", expected.tags), expected.is_drivable) << expected.tags;
  }
  EXPECT_NEAR(measure_width("highway=footway", "barrier=gate#width=1.1"), 1.1, 0.01);
  EXPECT_NEAR(measure_width("highway=footway", "barrier=turnstile"), 0.6, 0.01);
}

TEST_F(OsmTagsTest, SummaryNamesEachValueThatIsNotUsedAsItIs) {
  for (const auto& [tags, note] : std::initializer_list<std::pair<const char*, const char*>>{
           {"highway=footway#width=narrow", "not understood: way 1 'width=narrow'"},
           {"highway=footway#width=0.2", "widths under 0.5 m to 0.5 m: way 1 'width=0.2'"},
           {"highway=primary#oneway=yes#lanes=12", "more than 8 lanes in a direction to 8: way 1"},
           {"highway=primary#maxspeed=300", "changed: speed limits"},
           {"highway=primary#access:conditional=no @ Su", "conditional restrictions: way 1"},
           {"highway=construction", "other kinds of way: way 1 'highway=construction'"},
       }) {
    import_way(tags);
    EXPECT_THAT(summary_, HasSubstr(note));
  }
}

}  // namespace
}  // namespace throng
