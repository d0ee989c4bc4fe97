// One opening has one limit: it passes its stated flow within 5%, however it is drawn or divided and from
// whichever side people come. THRONG_SEED_COUNT and THRONG_FIRST_SEED select the seeds.

#include <map>

#include "random_sketch.h"
#include "world/token_counters.h"

namespace throng {
namespace {

constexpr double kFlowTolerance = 0.05;

/// A hall above y = 0 with a passage from x = 0 to `width`, which ends at y = -`depth`.
void add_hall_with_passage(RandomSketch& sketch, double width, double depth) {
  sketch.add_level("floor", 0,
                   {{{-12, 0},
                     {0, 0},
                     {0, -depth},
                     {width, -depth},
                     {width, 0},
                     {width + 12, 0},
                     {width + 12, 12},
                     {-12, 12}}});
}

/// A crowd in that hall, to the left of the passage, in front of it or to its right.
void add_hall_crowd(RandomSketch& sketch, double width, int count, const std::string& id = "crowd",
                    const std::string& fields = "") {
  const double min_x = std::array{-12.0, width / 2 - 5.5, width + 1}[sketch.generator() % 3];
  sketch.add_area("groups", id, "floor", ScenarioSketch::make_box(min_x, 3.5, min_x + 11, 12),
                  fmt::format("count: {}, {}", count, fields));
}

/// Enough people for a queue of 40 s at `flow` persons per second, and for a precise mean.
int count_queueing_people(double flow) {
  return std::clamp(static_cast<int>(40 * flow), 90, 260);
}

/// The counts of all exits, or of all doors, at each tick of a run of `sketch`.
std::map<uint32_t, std::vector<Tick>> list_passage_ticks(const ScenarioSketch& sketch, bool is_by_door) {
  CrowdSimulation simulation(sketch.format_scenario(900));
  std::map<uint32_t, std::vector<Tick>> ticks;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    const StepTally& tally = simulation.get_output().tally;
    for (const SparseCounts::Entry& entry :
         (is_by_door ? tally.door_counts : tally.exit_counts).get_entries())
      ticks[entry.index].insert(ticks[entry.index].end(), entry.count, simulation.get_tick());
  }
  EXPECT_EQ(simulation.get_agent_count(), 0);
  return ticks;
}

/// In persons per second, from 25% to 85% of `ticks`.
double measure_queue_flow(std::vector<Tick> ticks) {
  std::ranges::sort(ticks);
  const size_t first = ticks.size() / 4;
  const size_t last = ticks.size() * 85 / 100;
  return static_cast<double>((last - first) * kTicksPerSecond) / (ticks.at(last) - ticks.at(first));
}

TEST(Admission, DividedOpeningPassesItsFlowAndNoLeafExceedsItsOwn) {
  for (const uint32_t seed : list_test_seeds(16)) {
    RandomSketch sketch(seed);
    const bool has_doors = seed % 2 == 0;
    const int leaf_count = 1 + static_cast<int>(seed / 2 % 4);
    const double leaf_width = sketch.draw_length(leaf_count == 1 ? 0.8 : 0.5, 4.0 / leaf_count);
    const double width = leaf_count * leaf_width;
    const double limit = seed % 5 < 2 ? 1.33 : sketch.draw_length(0.4, 1.3);
    const double depth = sketch.draw_length(0.4, 3);
    const double door_y = -sketch.draw_length(0, 0.1);
    add_hall_with_passage(sketch, width, depth);
    add_hall_crowd(sketch, width, count_queueing_people(width * limit));
    if (has_doors)
      sketch.add_area("exits", "out", "floor", ScenarioSketch::make_box(0, -depth, width, 0.4 - depth));
    for (int leaf = 0; leaf < leaf_count; ++leaf) {
      const std::string id = fmt::format("leaf-{}", leaf);
      const std::string fields = fmt::format("flow_limit: {}", limit);
      const double x = leaf * leaf_width;
      if (has_doors) {
        sketch.add_door(id, "floor", {{x, door_y}, {x + leaf_width, door_y}}, fields);
      } else {
        sketch.add_area("exits", id, "floor", ScenarioSketch::make_box(x, -depth, x + leaf_width, 0), fields);
      }
    }
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, sketch.format_scenario(900)));
    std::vector<Tick> all_ticks;
    for (const auto& [leaf, ticks] : list_passage_ticks(sketch, has_doors)) {
      EXPECT_LE(measure_burst(ticks, leaf_width * limit), 2 + 3 * leaf_width) << "leaf " << leaf;
      all_ticks.insert(all_ticks.end(), ticks.begin(), ticks.end());
    }
    EXPECT_NEAR(measure_queue_flow(all_ticks) / (width * limit), 1, kFlowTolerance);
  }
}

TEST(Admission, DoorAnywhereInAnExitLimitsThoseWhoLeaveAndThoseWhoWalkOnTogether) {
  // With these seeds, the queue of one group blocks a member of the other that has a grant.
  std::vector<uint32_t> seeds = {39, 77, 211};
  std::ranges::copy(list_test_seeds(12), std::back_inserter(seeds));
  for (const uint32_t seed : seeds) {
    RandomSketch sketch(seed);
    const double width = sketch.draw_length(1, 3);
    const double limit = sketch.draw_length(0.3, 1.2);
    const double exit_depth = sketch.draw_length(0.3, 1.9);
    const double door_y = -std::array{0.0, exit_depth, sketch.draw_length(0, exit_depth)}[seed / 3 % 3];
    const int count = count_queueing_people(width * limit);
    const int passing_count = static_cast<int>(count * sketch.draw_length(0.2, 0.8));
    add_hall_with_passage(sketch, width, 4);
    sketch.add_door("door", "floor", {{0, door_y}, {width, door_y}}, fmt::format("flow_limit: {}", limit));
    sketch.add_area("exits", "near", "floor", ScenarioSketch::make_box(0, -exit_depth, width, 0));
    sketch.add_area("exits", "far", "floor", ScenarioSketch::make_box(0, -4, width, -3.5));
    add_hall_crowd(sketch, width, count - passing_count, "leaving");
    add_hall_crowd(sketch, width, passing_count, "passing", "exits: [far]");
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, sketch.format_scenario(900)));
    const std::vector<Tick> ticks = list_passage_ticks(sketch, true).at(0);
    EXPECT_EQ(ticks.size(), count);
    EXPECT_NEAR(measure_queue_flow(ticks) / (width * limit), 1, kFlowTolerance);
  }
}

TEST(Admission, FreeStandingExitPassesItsFlowFromAnySide) {
  for (const uint32_t seed : list_test_seeds(8)) {
    RandomSketch sketch(seed);
    const double length = sketch.draw_length(2, 10);
    const double depth = sketch.draw_length(1, length);
    const double flow = sketch.draw_length(0.8, 2.5);
    sketch.add_level("floor", 0, {ScenarioSketch::make_box(-14, -14, 24, 24)});
    sketch.add_area("exits", "out", "floor", ScenarioSketch::make_box(0, 0, length, depth),
                    fmt::format("flow_limit: {}", flow / length));
    sketch.add_area(
        "groups", "crowd", "floor",
        seed % 2 == 0 ? ScenarioSketch::make_box(-13, -4, -2, 6) : ScenarioSketch::make_box(-4, -13, 6, -2),
        "count: 150");
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, sketch.format_scenario(900)));
    const std::vector<Tick> ticks = list_passage_ticks(sketch, false).at(0);
    EXPECT_NEAR(measure_queue_flow(ticks) / flow, 1, kFlowTolerance);
    EXPECT_LE(static_cast<double>(ticks.size() - 1) * kTicksPerSecond / (ticks.back() - ticks.front()) / flow,
              1 + kFlowTolerance);
    EXPECT_LE(measure_burst(ticks, flow), 6);
  }
}

TEST(Admission, CrowdFromOneSideSpreadsOverALongRowOfDoors) {
  constexpr double kWidth = 8;
  double divided_time_s = 0;
  double undivided_time_s = 0;
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch undivided(seed);
    const int leaf_count = 4 + static_cast<int>(seed % 5);
    const std::string fields =
        fmt::format("flow_limit: {}", seed % 2 == 0 ? 1.33 : undivided.draw_length(0.6, 1.3));
    add_hall_with_passage(undivided, kWidth, 2);
    undivided.add_area("exits", "out", "floor", ScenarioSketch::make_box(0, -2, kWidth, -1.5));
    undivided.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(-12, 1, -1, 12), "count: 250");
    RandomSketch divided = undivided;
    undivided.add_door("door", "floor", {{0, 0}, {kWidth, 0}}, fields);
    for (int leaf = 0; leaf < leaf_count; ++leaf) {
      divided.add_door(fmt::format("leaf-{}", leaf), "floor",
                       {{kWidth * leaf / leaf_count, 0}, {kWidth * (leaf + 1) / leaf_count, 0}}, fields);
    }
    divided_time_s += run_sketch(divided).get_time_s();
    undivided_time_s += run_sketch(undivided).get_time_s();
  }
  // The far leaves are idle until the first people have walked there.
  EXPECT_NEAR(divided_time_s / undivided_time_s, 1.05, kFlowTolerance);
}

TEST(Admission, BothDirectionsShareTheLimitOfADoor) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    const double half = sketch.draw_length(1, 2.5);
    const double limit = sketch.draw_length(0.15, 0.4);
    sketch.add_level("floor", 0, {ScenarioSketch::make_box(-16, -half, 16, half)});
    sketch.add_door("door", "floor", {{0, -half}, {0, half}}, fmt::format("flow_limit: {}", limit));
    for (const auto& [name, sign] : {std::pair<std::string, double>("east", 1), {"west", -1}}) {
      sketch.add_area("exits", name, "floor",
                      ScenarioSketch::make_box(15.5 * sign - 0.5, -half, 15.5 * sign + 0.5, half));
      sketch.add_area("sources", "to-" + name, "floor",
                      ScenarioSketch::make_box(-10 * sign - 3, -half, -10 * sign + 3, half),
                      fmt::format("count: 40, end: {:.0f}, exits: [{}]", 30 / (half * limit), name));
    }
    EXPECT_NEAR(measure_queue_flow(list_passage_ticks(sketch, true).at(0)) / (2 * half * limit), 1,
                kFlowTolerance)
        << "seed " << seed << "\n"
        << sketch.format_scenario(900);
  }
}

/// The most people in a square of 2 m, per square metre, in the first 60 s of `sketch`.
double measure_peak_density(const ScenarioSketch& sketch) {
  constexpr int32_t kCellMm = 2000;
  CrowdSimulation simulation(sketch.format_scenario(900));
  int max_count = 0;
  for (Tick tick = 0; tick <= 600; tick += kTicksPerSecond) {
    simulation.advance_to_tick(tick);
    std::map<Point2, int> counts;
    for (const Entity& entity : simulation.get_entities()) {
      const Point2 cell = {(entity.position.x + 100 * kCellMm) / kCellMm,
                           (entity.position.y + 100 * kCellMm) / kCellMm};
      if (entity.is_agent()) max_count = std::max(max_count, ++counts[cell]);
    }
  }
  return max_count / 4.0;
}

TEST(Admission, QueueAtALimitIsNoDenserThanAtAnOpenDoorwayOfItsWidth) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch open(seed);
    const double width = open.draw_length(1, 3);
    add_hall_with_passage(open, width, 4);
    open.add_area("exits", "out", "floor", ScenarioSketch::make_box(0, -4, width, -3));
    open.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(-12, 1, width + 12, 12), "count: 400");
    RandomSketch limited = open;
    limited.add_door("gate", "floor", {{0, 0}, {width, 0}},
                     fmt::format("flow_limit: {}", limited.draw_length(0.1, 1.33)));
    EXPECT_LE(measure_peak_density(limited), std::min(measure_peak_density(open), 5.0))
        << "seed " << seed << "\n"
        << limited.format_scenario(900);
  }
}

TEST(Admission, ExitDrawnThroughADoorwayKeepsItsCapacityAtAnyDepth) {
  for (const uint32_t seed : list_test_seeds(12)) {
    RandomSketch behind(seed);
    const double half = behind.draw_length(0.5, 1);
    const double thickness = behind.draw_length(0.1, 0.5);
    const double depth = behind.draw_length(0.5, seed % 2 == 0 ? 4 : 2.9);
    const double overlap = seed % 2 == 0 ? behind.draw_length(0, 0.5) : behind.draw_length(0.7, 5);
    behind.add_level(
        "floor", 0,
        {ScenarioSketch::make_box(-12, -6, 5, 6), ScenarioSketch::make_box(0, -7, thickness, -half),
         ScenarioSketch::make_box(0, half, thickness, 7)});
    behind.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(-12, -5, -4.5, 5), "count: 120");
    RandomSketch through = behind;
    behind.add_area("exits", "out", "floor", ScenarioSketch::make_box(thickness + 1, -6, 5, 6));
    through.add_area(
        "exits", "out", "floor",
        ScenarioSketch::make_box(-depth, -half - overlap, seed % 2 == 0 ? thickness : 2, half + overlap));
    EXPECT_NEAR(run_sketch(through).get_flow() / run_sketch(behind).get_flow(), 1, 0.12)
        << "seed " << seed << "\n"
        << through.format_scenario(900);
  }
}

TEST(Admission, LongExitOverARecessOrBetweenPillarsStaysAnArea) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    if (seed % 2 == 0) {
      add_hall_with_passage(sketch, 1, sketch.draw_length(0.3, 1));
    } else {
      sketch.add_level("floor", 0,
                       {ScenarioSketch::make_box(-12, -1, 13, 12), ScenarioSketch::make_box(-1, 0, 0, 1),
                        ScenarioSketch::make_box(1, 0, 2, 1)});
    }
    sketch.add_area("exits", "out", "floor",
                    ScenarioSketch::make_box(-10, -2, 10, sketch.draw_length(1.2, 3)));
    add_hall_crowd(sketch, 1, 10);
    const auto world = compile_test_world(sketch.format_scenario(900));
    EXPECT_TRUE(TokenCounters(world->get_file()).buckets.empty()) << "seed " << seed;
  }
}

/// The world of `sketch`, in which `gate` is the schedule of every bucket.
std::shared_ptr<const World> compile_gated_world(const ScenarioSketch& sketch, const GateSchedule& gate) {
  ThreadPool pool(1);
  Bytes bytes = compile_world(parse_scenario(sketch.format_scenario(900)), pool);
  for (const TokenBucket& bucket : TokenCounters(WorldFile(bytes, nullptr)).buckets)
    const_cast<TokenBucket&>(bucket).gate = gate;
  return make_world(std::move(bytes));
}

TEST(Admission, ShutGateStopsPeopleButTrapsAndReroutesNobody) {
  constexpr GateSchedule kGate = {.first_tick = 150, .period_ticks = 200, .open_ticks = 60};
  constexpr uint32_t kCount = 30;
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    const bool has_capacity = seed % 2 == 0;
    add_hall_with_passage(sketch, 2, 2);
    sketch.add_area("exits", "train", "floor", ScenarioSketch::make_box(0, -2, 2, 0),
                    has_capacity ? "flow_limit: 0.8, capacity: 100" : "flow_limit: 0.8");
    // A closure of their own exit would send them here.
    sketch.add_area("exits", "street", "floor", ScenarioSketch::make_box(-12, 10, -10, 12));
    sketch.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(-4, 1, 6, 8),
                    fmt::format("count: {}, exits: [train]", kCount));
    CrowdSimulation simulation(compile_gated_world(sketch, kGate), seed);
    std::map<Tick, uint64_t> period_counts;
    while (!simulation.is_finished()) {
      const Tick tick = simulation.get_tick();
      simulation.advance_tick();
      const StepTally& tally = simulation.get_output().tally;
      ASSERT_EQ(tally.trapped_count, 0) << "seed " << seed << ", tick " << tick;
      ASSERT_TRUE(is_open(kGate, tick) || tally.removal_count == 0) << "seed " << seed << ", tick " << tick;
      if (tally.removal_count != 0)
        period_counts[(tick - kGate.first_tick) / kGate.period_ticks] += tally.removal_count;
    }
    ASSERT_EQ(simulation.get_total().exit_counts.get_entries().size(), 1) << "seed " << seed;
    EXPECT_EQ(simulation.get_total().exit_counts.get_entries()[0], (SparseCounts::Entry{0, kCount}))
        << "seed " << seed;
    // 1.6 persons per second for 6 s; a shut gate saves up no more than its burst.
    for (const Tick period : {0, 1}) EXPECT_NEAR(period_counts[period], 10, 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace throng
