#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "support/hall_scenarios.h"

namespace throng {
namespace {

using testing::ElementsAre;

TEST(AddedEvents, OverriddenEventsAreNotListed) {
  const auto world = compile_test_world(PartitionedHall(1, 0, 0).text);
  RunDefinition definition = make_run_definition(*world);
  add_closure(definition, *world, "exit0", 50);
  add_opening(definition, *world, "exit0", 305);
  add_opening(definition, *world, "exit1", 305);
  add_closure(definition, *world, "exit0", 100);
  EXPECT_THAT(definition.added_closures, ElementsAre("exit0@5", "exit0@10"));
  EXPECT_THAT(definition.added_openings, ElementsAre("exit1@30.5"));
  add_opening(definition, *world, "exit0", 100);
  EXPECT_THAT(definition.added_closures, ElementsAre("exit0@5"));
  EXPECT_THAT(definition.added_openings, ElementsAre("exit1@30.5", "exit0@10"));
}

}  // namespace
}  // namespace throng
