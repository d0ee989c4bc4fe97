#include "osm_fixture.h"
#include "support/crowd_simulation.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OsmStepFreeTest : public OsmImportTest {
 protected:
  /// A street, a passage that runs north from its middle to node 4, and steps from there down to a platform.
  Scenario import_station(const std::string& objects, const std::string& step_tags = "") {
    return import_objects(
        format_nodes(
            1, {{0, 0}, {50, 0}, {100, 0}, {50, 40}, {20, 35}, {90, 35}, {90, 45}, {20, 45}, {64, 40}}) +
            format_way(1, {1, 2, 3}, "highway=primary") + format_way(2, {2, 4}, "highway=footway#level=0") +
            format_way(3, {5, 6, 7, 8, 5}, "railway=platform#level=-1") +
            format_way(4, {4, 9}, "highway=steps#level=-1;0#" + step_tags) + objects,
        {20});
  }

  /// Whether a wheelchair user on the platform leaves.
  static bool can_wheelchair_leave(Scenario scenario) {
    scenario.profiles[0].radius = {Distribution::Kind::kConstant, 0.4, 0, 0.4, 0.4};
    scenario.profiles[0].is_step_free = true;
    scenario.sources.clear();
    scenario.vehicles.clear();
    scenario.groups = {
        {.name = {"wheelchair"}, .level = 1, .positions = {convert_to_world(scenario, 80, 38)}, .count = 1}};
    CrowdSimulation simulation(compile_test_world(scenario), 1);
    simulation.advance_to_end();
    return simulation.get_agent_count() == 0;
  }

  const std::string approach_ = format_way(5, {4, 10}, "highway=footway#level=0");
};

TEST_F(OsmStepFreeTest, StepsAloneTrapAWheelchairUser) {
  EXPECT_FALSE(can_wheelchair_leave(import_station("")));
}

TEST_F(OsmStepFreeTest, ElevatorBecomesALiftInEachDirection) {
  const std::string with_ways = format_node(10, 40, 40, "highway=elevator") + format_node(11, 30, 40) +
                                format_way(6, {10, 11}, "highway=footway#level=-1");
  const std::string in_platform = format_node(10, 40, 40, "highway=elevator#level=-1;0");
  const std::string shaft = format_nodes(10, {{40, 40}, {40, 41}, {38, 41}, {38, 40}}) +
                            format_way(10, {10, 11, 12, 13, 10}, "highway=elevator#level=-1;0");
  for (const std::string& elevator : {with_ways, in_platform, shaft}) {
    const Scenario scenario = import_station(approach_ + elevator);
    ASSERT_THAT(list_ids(scenario.lifts),
                ElementsAre("lift-10-level-minus-1-to-ground", "lift-10-ground-to-level-minus-1"));
    EXPECT_EQ(scenario.lifts[0].travel_seconds, 10);
    EXPECT_TRUE(can_wheelchair_leave(scenario));
  }
}

TEST_F(OsmStepFreeTest, UnusableElevatorIsLeftOutWithANote) {
  for (const auto& [tags, note] : {std::pair("level=-1;0#wheelchair=no", "not for wheelchairs: node 10"),
                                   {"level=-1;0#access=private", "not for wheelchairs: node 10"},
                                   {"level=0;1", "lead to an exit on foot: node 10"}}) {
    EXPECT_THAT(
        import_station(approach_ + format_node(10, 40, 40, std::string("highway=elevator#") + tags)).lifts,
        IsEmpty());
    EXPECT_THAT(summary_, HasSubstr(note));
  }
}

TEST_F(OsmStepFreeTest, StepsWithARampAreStepFree) {
  const Scenario scenario = import_station("", "ramp:wheelchair=yes");
  EXPECT_THAT(list_ids(scenario.connectors), ElementsAre("steps-4", "ramp-4"));
  EXPECT_TRUE(can_wheelchair_leave(scenario));
  EXPECT_THAT(list_ids(import_station("", "ramp:wheelchair=yes#width=1.5").connectors),
              ElementsAre("steps-4"));
  EXPECT_THAT(summary_, HasSubstr("too narrow or too steep for them: way 4"));
}

}  // namespace
}  // namespace throng
