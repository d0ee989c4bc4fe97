#include "random_sketch.h"

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;
constexpr uint32_t kAgentCount = 60;

/// A wall between a crowd and its exit has a one-way door, and a narrow distant door `detour`.
RandomSketch make_hall(uint32_t seed, bool is_towards_exit) {
  RandomSketch sketch(seed);
  const double top = 2 + sketch.draw_length(0.8, 6);
  sketch.add_level("floor", 0,
                   {make_box(0, 0, 20, 30), make_box(10, -1, 11, 2), make_box(10, top, 11, 29.4)});
  sketch.add_door("gate", "floor", {{10.5, is_towards_exit ? 2 : top}, {10.5, is_towards_exit ? top : 2}},
                  seed % 2 == 0 ? "oneway: true" : "oneway: true, flow_limit: 1.3");
  sketch.add_door("detour", "floor", {{10.5, 29.4}, {10.5, 30}});
  sketch.add_area("exits", "out", "floor", make_box(19, 0, 20, 5));
  sketch.add_area("groups", "crowd", "floor", make_box(1, 1, 9, 9), fmt::format("count: {}", kAgentCount));
  return sketch;
}

uint32_t count_gate_crossings(const ScenarioSketch& sketch) {
  const SketchOutcome outcome = run_sketch(sketch);
  EXPECT_EQ(outcome.removal_ticks.size(), kAgentCount);
  const auto [door, count] = outcome.total.door_counts.get_entries().front();
  return door == 0 ? count : 0;
}

TEST(OnewayDoor, IsUsedOnlyInItsDirectionDespiteAQueue) {
  for (const uint32_t seed : list_test_seeds(4)) {
    EXPECT_GT(count_gate_crossings(make_hall(seed, true)), kAgentCount / 2) << "seed " << seed;
    EXPECT_EQ(count_gate_crossings(make_hall(seed, false)), 0) << "seed " << seed;
  }
}

TEST(OnewayDoor, TrapsNobody) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch sketch = make_hall(seed, false);
    sketch.add_closure("detour", 5);
    EXPECT_EQ(count_gate_crossings(sketch), kAgentCount) << "seed " << seed;
  }
}

}  // namespace
}  // namespace throng
