#include "query/evacuation_report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "query/comparison.h"
#include "query/run_statistics.h"

namespace throng {
namespace {

/// A finished run of four agents, of which one leaves through `exit` at each of `removal_ticks`.
std::unique_ptr<RunReader> make_reader(const std::vector<Tick>& removal_ticks, uint32_t exit) {
  HistoryBatch batch{.commits = {{0, 1'000'000}, {removal_ticks.back(), 3'500'000}},
                     .final_tick = removal_ticks.back()};
  uint64_t agent_count = 4;
  for (Tick tick = 0; tick <= removal_ticks.back(); ++tick) {
    const uint32_t removal_count = std::ranges::count(removal_ticks, tick);
    agent_count -= removal_count;
    TickSummary summary{tick,
                        Generation{},
                        {.agent_count = agent_count, .digest = {agent_count}},
                        {tick == 0 ? 4U : 0U, removal_count}};
    summary.tally.exit_counts.add_count(exit, removal_count);
    summary.tally.cohort_removal_counts.add_count(0, removal_count);
    batch.ticks.push_back(summary);
  }
  const auto history = std::make_shared<History>();
  history->apply_batch(encode_history_batch(batch));
  return make_run_reader(
      {}, {.exit_ids = {"east", "west"}, .cohorts = {{"fans", 4}}},
      [history](const auto& use_history) { use_history(*history); }, nullptr);
}

nlohmann::ordered_json build_json(RunReader& reader) {
  return convert_report_to_json(build_evacuation_report(reader), reader.get_catalog(),
                                reader.get_definition());
}

nlohmann::ordered_json compare_runs(RunReader& run_a, RunReader& run_b) {
  return compare_reports(build_json(run_a), build_json(run_b), find_first_different_tick(run_a, run_b));
}

TEST(RunReader, ADeletedRunIsNotTakenForOneWithoutStates) {
  const auto deleted_run =
      make_run_reader({}, {}, [](const auto&) { throw InputError("the cluster has no run"); }, nullptr);
  EXPECT_THROW(has_stored_state(*deleted_run, 0), InputError);
}

TEST(EvacuationReport, GivesTimesPerRunExitAndGroup) {
  const auto report = build_json(*make_reader({5, 12, 12, 31}, 0));
  EXPECT_EQ(report["ticks"], 31);
  EXPECT_EQ(report["evacuation_time"], 3.1);
  EXPECT_EQ(report["evacuation_time_50"], 1.2);
  EXPECT_EQ(report["exits"].dump(), R"({"east":{"count":4,"first_time":0.5,"last_time":3.1,"flow":1.154},)"
                                    R"("west":{"count":0,"first_time":null,"last_time":null,"flow":null}})");
  EXPECT_EQ(report["groups"]["fans"]["evacuation_time_95"], 3.1);
}

TEST(EvacuationReport, HasNoEvacuationTimeWhileAnAgentRemains) {
  const auto report = build_json(*make_reader({5, 12, 20}, 0));
  EXPECT_TRUE(report["evacuation_time"].is_null());
  EXPECT_EQ(report["remaining_count"], 1);
}

TEST(Comparison, FindsTheFirstDifferenceAndTheChanges) {
  const auto baseline = make_reader({5, 12, 12, 31}, 0);
  const auto comparison = compare_runs(*baseline, *make_reader({5, 12, 20, 42}, 1));
  EXPECT_EQ(comparison["first_different_tick"], 12);
  EXPECT_EQ(comparison["evacuation_time"]["difference"], 1.1);
  EXPECT_EQ(comparison["exits"]["east"]["count"]["difference"], -4);
  EXPECT_TRUE(compare_runs(*baseline, *baseline)["first_different_tick"].is_null());
}

TEST(RunStatistics, GivesEachTickItsCommitTime) {
  const auto statistics = collect_run_statistics(*make_reader({1, 2, 2, 3}, 0));
  EXPECT_EQ(statistics["commit_seconds"].dump(), "[0.0,2.5,2.5,2.5]");
  EXPECT_EQ(statistics["agent_steps"], 4 + 3 + 1);
}

}  // namespace
}  // namespace throng
