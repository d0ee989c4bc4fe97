#include "query/run_outcome.h"

#include <gtest/gtest.h>

#include <cmath>

namespace throng {
namespace {

/// Ten agents are inside at tick 5000, of which `trapped_count` are trapped.
EvacuationReport make_report(uint64_t trapped_count) {
  EvacuationReport report(Catalog{.cohorts = {{"fans", 10}}});
  report.add_summary(
      {.tick = 5000,
       .state = {.agent_count = 10},
       .tally = {.birth_count = 10, .active_count = 10 - trapped_count, .trapped_count = trapped_count}});
  report.is_finished = true;
  return report;
}

TEST(RunOutcome, AnEarlyEndWithAgentsWhoHaveARouteIsAStall) {
  const RunDefinition definition{.model_version = 1, .last_tick = 9000};
  EXPECT_EQ(find_end_reason(make_report(10), {.last_tick = 5000, .events = {{6000, 0, 0}}}),
            EndReason::kUnknown);
  EXPECT_EQ(
      describe_outcome(make_report(3), definition),
      "stalled: it was ended for lack of progress at 500 s; 10 of 10 agents not evacuated (3 trapped, 7 "
      "still inside)");
  EXPECT_EQ(find_end_reason(make_report(10), definition), EndReason::kTrapped);
}

TEST(RunOutcome, AgentsWhoAwaitAnEventAreCutOff) {
  EXPECT_EQ(find_end_reason(
                make_report(10),
                {.model_version = 1, .last_tick = 5000, .events = {{6000, 0, 0}}, .duration_ticks = 5000}),
            EndReason::kDuration);
}

TEST(RunOutcome, AnUnfinishedRunHasNoEndReason) {
  EvacuationReport report = make_report(10);
  report.is_finished = false;
  EXPECT_EQ(find_end_reason(report, {}), std::nullopt);
  EXPECT_TRUE(is_cut_off(report, {}));
}

/// The tick of the last progress, when for ten minutes `agent_count` agents have the mean x of `get_x_mm`.
Tick find_last_progress(uint64_t agent_count, const std::function<double(Tick)>& get_x_mm) {
  ProgressMark mark;
  for (Tick tick = 1; tick <= 6000; ++tick) {
    const auto sum = static_cast<int64_t>(get_x_mm(tick) * static_cast<double>(agent_count));
    mark = advance_progress_mark(mark, tick, {.active_count = agent_count, .position_sum = {sum, 0, 0}});
  }
  return mark.tick;
}

TEST(ProgressMark, ASwayingJamMakesNoProgress) {
  EXPECT_EQ(find_last_progress(100, [](Tick tick) { return 1500 * std::sin(tick / 200.0); }), 0);
}

TEST(ProgressMark, ACrowdThatIsPushedBackAndForthMakesNoProgressAfterItsFirstCycle) {
  const Tick tick = find_last_progress(20, [](Tick tick) { return 15'000 * std::sin(tick / 200.0); });
  EXPECT_GT(tick, 0);
  EXPECT_LT(tick, 1257);
}

TEST(ProgressMark, TheSlowestCrowdMakesProgress) {
  for (const uint64_t agent_count : {1, 100, 1'000'000})
    EXPECT_GT(find_last_progress(agent_count, [](Tick tick) { return 2.0 * tick; }), 3000);
}

}  // namespace
}  // namespace throng
