// THRONG_SEED_COUNT and THRONG_FIRST_SEED select the seeds of the random platforms.

#include <gmock/gmock.h>

#include "reference/reference_simulation.h"
#include "support/crowd_invariants.h"
#include "support/grouped_step.h"
#include "support/seed_range.h"
#include "support/train_scenarios.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Tick kFirstArrivalTick = 600;
constexpr Tick kHeadwayTicks = 900;
constexpr Tick kDwellTicks = 400;

/// A platform of 24 m by 8 m with a street exit at one end, and a train with two doors of 1.4 m.
std::string format_platform(std::string_view train_keys, std::string_view sections) {
  return fmt::format(R"(
levels: [{{id: platform, walkable: {}}}]
exits:
  - {{id: line, area: 'MULTIPOLYGON (((6 7.5, 7.4 7.5, 7.4 8, 6 8, 6 7.5)), ((18 7.5, 19.4 7.5, 19.4 8, 18 8, 18 7.5)))',
     timetable: {{start: 60, headway: 90, dwell: 40}}, {}}}
  - {{id: street, area: {}}}
{}
)",
                     format_rectangle(0, 0, 24, 8), train_keys, format_rectangle(0, 0, 1, 8), sections);
}

std::string format_passengers(int count) {
  return fmt::format("groups: [{{id: rail, area: {}, count: {}, exits: [line], fallback: false}}]\n",
                     format_rectangle(1, 0, 24, 7), count);
}

/// What the trains of format_platform did, by arrival.
struct TrainLog {
  /// Expects that nobody boards or alights outside a dwell.
  explicit TrainLog(CrowdSimulation&& simulation) {
    while (!simulation.is_finished()) {
      const Tick tick = simulation.get_tick();
      simulation.advance_tick();
      const StepTally& tally = simulation.get_output().tally;
      max_trapped_count = std::max(max_trapped_count, tally.trapped_count);
      for (const auto [index, count] : tally.get_counts(TallyKind::kServiceWaiting))
        max_waiting_count = std::max(max_waiting_count, count);
      for (const auto [index, count] : tally.get_counts(TallyKind::kServiceBoardings))
        add_count(boardings, tick, count);
      for (const auto [index, count] : tally.get_counts(TallyKind::kServiceAlightings))
        add_count(alightings, tick, count);
    }
    remaining_count = simulation.get_agent_count();
    total = simulation.get_total();
    last_tick = simulation.get_tick();
  }

  static void add_count(std::vector<uint64_t>& counts, Tick tick, uint64_t count) {
    ASSERT_GE(tick, kFirstArrivalTick);
    EXPECT_LT((tick - kFirstArrivalTick) % kHeadwayTicks, kDwellTicks) << "tick " << tick;
    counts.resize((tick - kFirstArrivalTick) / kHeadwayTicks + 1);
    counts.back() += count;
  }

  std::vector<uint64_t> boardings;
  std::vector<uint64_t> alightings;
  uint64_t max_trapped_count = 0;
  uint64_t max_waiting_count = 0;
  uint64_t remaining_count = 0;
  Tick last_tick = 0;
  StepTally total;
};

TEST(Train, EachArrivalTakesItsCapacityAndTheOthersWait) {
  const TrainLog log(CrowdSimulation(format_platform("capacity: 50", format_passengers(160))));
  EXPECT_THAT(log.boardings, ElementsAre(50, 50, 50, 10));
  EXPECT_THAT(log.total.exit_counts.get_entries(), ElementsAre(SparseCounts::Entry{0, 160}));
  EXPECT_EQ(log.max_trapped_count, 0);
  EXPECT_NEAR(log.max_waiting_count, 160, 3);
}

TEST(Train, DoorsLimitATrainWithoutACapacity) {
  const TrainLog log(CrowdSimulation(format_platform("flow_limit: 0.5", format_passengers(160))));
  // 2 doors of 1.4 m for 40 s; each saves up one person while it is shut.
  EXPECT_NEAR(log.boardings.at(0), 2 * 1.4 * 0.5 * 40 + 2, 2);
  EXPECT_EQ(log.remaining_count, 0);
}

TEST(Train, NobodyLeavesBetweenTrains) {
  const TrainLog log(CrowdSimulation(format_platform(
      "capacity: 200", fmt::format(R"(
zones: [{{id: middle, area: {}}}]
groups:
  - {{id: rail, area: {}, count: 100, via: [middle], exits: [line]}}
  - {{id: other, area: {}, count: 10, exits: [street]}}
)",
                                   format_rectangle(8, 0, 24, 7), format_rectangle(1, 0, 12, 7),
                                   format_rectangle(12, 0, 24, 7)))));
  EXPECT_THAT(log.total.exit_counts.get_entries(),
              ElementsAre(SparseCounts::Entry{0, 100}, SparseCounts::Entry{1, 10}));
}

TEST(Train, PassengersAlightIntoAWaitingCrowd) {
  for (const uint32_t seed : list_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CrowdSimulation simulation(
        format_platform(
            "capacity: 60",
            format_passengers(250) + "sources: [{id: off, alight_from: line, count: 50, per_arrival: 20}]"),
        seed);
    // The last person who alights has crossed the crowd and left before the next train.
    simulation.advance_to_tick(kFirstArrivalTick + kHeadwayTicks);
    EXPECT_THAT(simulation.get_total().exit_counts.get_entries(),
                ElementsAre(SparseCounts::Entry{0, 60}, SparseCounts::Entry{1, 20}));
    const TrainLog log(std::move(simulation));
    EXPECT_THAT(log.alightings, ElementsAre(0, 20, 10));
    EXPECT_EQ(log.remaining_count, 0);
  }
}

TEST(Train, AClosedTrainNeitherBringsNorTakesAnybody) {
  const std::string sections =
      format_passengers(70) + "sources: [{id: off, alight_from: line, count: 30, per_arrival: 10}]\n";
  const TrainLog reopened(CrowdSimulation(format_platform(
      "capacity: 30", sections + "events: [{time: 120, close: line}, {time: 200, open: line}]")));
  EXPECT_THAT(reopened.boardings, ElementsAre(30, 0, 30, 10));
  EXPECT_THAT(reopened.alightings, ElementsAre(10, 0, 10, 10));
  const TrainLog closed(
      CrowdSimulation(format_platform("capacity: 30", sections + "events: [{time: 120, close: line}]")));
  EXPECT_THAT(closed.alightings, ElementsAre(10));
  EXPECT_EQ(closed.max_trapped_count, 40);
  EXPECT_LE(closed.last_tick, kFirstArrivalTick + kHeadwayTicks + 1);
}

TEST(Train, AStartEventChangesNoEarlierState) {
  const std::string text = format_platform(
      "capacity: 30",
      format_passengers(40) + "sources: [{id: off, alight_from: line, count: 5, per_arrival: 5}]\n");
  CrowdSimulation baseline(text);
  CrowdSimulation delayed(text + "events: [{time: 150, start: line}]");
  baseline.advance_to_tick(kFirstArrivalTick);
  delayed.advance_to_tick(kFirstArrivalTick);
  EXPECT_EQ(baseline.get_entities(), delayed.get_entities());
  const TrainLog log(std::move(delayed));
  EXPECT_THAT(log.boardings, ElementsAre(0, 30, 10));
  EXPECT_THAT(log.alightings, ElementsAre(0, 5));
}

TEST(Train, AWaitLongerThanTheStallTimeoutEndsNoRun) {
  std::string text = format_platform("capacity: 2", format_passengers(3));
  text.replace(text.find("headway: 90"), std::string_view("headway: 90").size(), "headway: 1200");
  const auto world = compile_test_world(text);
  const Model model(world, make_run_definition(*world));
  ThreadPool pool(1);
  ReferenceSimulation simulation(model, pool);
  while (!simulation.is_finished()) simulation.advance_tick();
  EXPECT_EQ(simulation.get_summary().state.agent_count, 0);
  EXPECT_GT(simulation.get_summary().tick, 12600);
}

TEST(Train, RandomPlatformsEmptyAndAreIndependentOfGroupingAndHalo) {
  for (const uint32_t seed : list_test_seeds(2)) {
    CrowdSimulation simulation(make_random_platform(seed), seed);
    std::mt19937 random(seed);
    while (simulation.get_tick() < 500) {
      simulation.advance_tick();
      SCOPED_TRACE(fmt::format("seed {}, tick {}", seed, simulation.get_tick()));
      ASSERT_NO_FATAL_FAILURE(check_grouped_step(simulation, random() % 2 == 0 ? 1 : 2500, random));
      if (simulation.get_tick() % 10 == 0) {
        ASSERT_EQ(StepInspector(simulation).find_violation(), "");
      }
    }
    simulation.advance_to_end();
    EXPECT_EQ(simulation.get_total().removal_count, 190) << "seed " << seed;
  }
}

TEST(Train, InvalidKeysAreNamed) {
  const std::pair<std::string, std::string> cases[] = {
      {format_platform("parking: 5", ""), "either 'timetable' or 'parking'"},
      {format_platform("", "  - {id: late, area: " + format_rectangle(10, 0, 12, 1) +
                               ", timetable: {headway: 30, dwell: 31}}"),
       "31 s exceeds the headway, 30 s"},
      {format_platform("", "  - {id: late, area: " + format_rectangle(10, 0, 12, 1) +
                               ", timetable: {headway: 0, dwell: 1}}"),
       "headway"},
      {format_platform("", "events: [{time: 5, start: street}]"), "the exit 'street' has no 'timetable'"},
      {format_platform("", "sources: [{id: off, alight_from: street, count: 5, per_arrival: 5}]"),
       "the exit 'street' has no 'timetable'"},
      {format_platform("", "sources: [{id: off, alight_from: line, count: 5}]"), "per_arrival"},
      {format_platform("", "sources: [{id: off, alight_from: line, count: 5, per_arrival: 5, start: 3}]"),
       "at its arrivals"},
      {format_platform("",
                       "sources: [{id: off, alight_from: line, count: 5, per_arrival: 5, exits: [line]}]"),
       "other than that train"},
      {format_platform("", "sources: [{id: off, alight_from: line, count: 500, per_arrival: 140}]"),
       "140 persons need 50.0 s to alight through its doors, which exceeds the dwell of 40 s"}};
  for (const auto& [text, message] : cases)
    EXPECT_THAT([&text = text] { compile_test_world(text); }, ThrowsMessage<InputError>(HasSubstr(message)));
}

}  // namespace
}  // namespace throng
