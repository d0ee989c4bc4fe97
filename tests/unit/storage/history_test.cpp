#include "storage/history.h"

#include <gtest/gtest.h>

#include "storage/untrusted_history.h"

namespace throng {
namespace {

HistoryBatch make_batch(uint32_t number, uint32_t sequence, Tick first_tick, Tick last_tick) {
  const Generation generation{number};
  HistoryBatch batch{generation, sequence};
  for (Tick tick = first_tick; tick <= last_tick; ++tick)
    batch.ticks.push_back({tick, generation, {.digest = {tick, 1}}});
  batch.layouts.push_back(
      {Epoch{number}, first_tick, {{9, 4, kEverywhere, NodeId{number}, NodeId{2}}}, {{NodeId{2}, "host"}}});
  return batch;
}

SharedBytes encode_batch(const HistoryBatch& batch) {
  return share_bytes(encode_history_batch(batch));
}

TEST(History, BatchesRoundTrip) {
  HistoryBatch batch = make_batch(2, 5, 10, 12);
  batch.ticks[0] = {10, Generation{2}, {1, 2, 3, {4, 5}}, {6, 7, 8, 9, 10, 11}, 12, 13, 14, 15};
  batch.ticks[0].tally.exit_counts.add_count(70, 3);
  batch.ticks[0].tally.exit_counts.add_count(2);
  batch.ticks[0].tally.door_counts.add_count(1);
  batch.ticks[0].tally.trapped_spawn_point_count = 16;
  batch.ticks[0].tally.cohort_removal_counts.add_count(0, 4);
  batch.layouts[0].regions.push_back({3, 1, {{-5, 6, 7}, {8, 9, 10}}, NodeId{7}, NodeId{8}});
  batch.commits = {{9, 1234}};
  batch.counters = {1.5, 2, 3, 4};
  batch.final_tick = 0;
  EXPECT_EQ(decode_history_batch(encode_history_batch(batch)), batch);
}

TEST(History, ALaterGenerationReplacesTicksAndOnlyMarkedTicksAreCommitted) {
  HistoryBatch recomputed = make_batch(5, 0, 3, 4);
  recomputed.commits = {{7, 0}};
  const History history = assemble_history(std::vector{encode_batch(recomputed), encode_batch(recomputed),
                                                       encode_batch(make_batch(1, 2, 20, 21)),
                                                       encode_batch(make_batch(1, 0, 0, 9))});
  EXPECT_EQ(history.get_known_tick_count(), 10);
  EXPECT_EQ(history.get_committed_tick_count(), 8);
  EXPECT_FALSE(history.is_finished());
  EXPECT_EQ(history.get_max_region_depth(), 4);
  for (const auto& [tick, generation] : {std::pair(2, 1), {3, 5}, {4, 5}, {5, 1}}) {
    EXPECT_EQ(history.get_layout(tick).epoch, generation);
    EXPECT_EQ(history.get_summary(tick), make_batch(generation, 0, tick, tick).ticks.front());
  }
}

TEST(History, StoredCpuSecondsThatAreNotANumberReadAsZero) {
  History history;
  history.apply_batch(encode_history_batch({.counters = {std::numeric_limits<double>::quiet_NaN(), 3}}));
  EXPECT_EQ(history.get_counters(), (RunCounters{0, 3}));
}

TEST(History, AnUntrustedBatchIsDecodedOnlyWithinTheLimits) {
  const auto decode_batch = [](const HistoryBatch& batch) {
    return decode_untrusted_history_batch(encode_history_batch(batch));
  };
  const TickSummary table_summary{.congestion_table = Bytes(kMaxUploadedBatchBytes / 4)};
  const Layout layout{.regions = std::vector<RegionPlacement>(kMaxUploadedBatchRegionCount / 2)};
  const HistoryBatch batch{.ticks = {table_summary}, .layouts = {layout, layout}};
  EXPECT_TRUE(decode_batch(batch) == batch);
  EXPECT_THROW(decode_batch({.ticks = std::vector(5, table_summary)}), CorruptDataError);
  EXPECT_THROW(decode_batch({.layouts = std::vector(3, layout)}), CorruptDataError);
  EXPECT_THROW(decode_batch({.ticks = std::vector<TickSummary>(kMaxUploadedBatchTickCount + 1)}),
               CorruptDataError);
  EXPECT_THROW(decode_batch({.commits = std::vector<CommitMark>(kMaxUploadedBatchTickCount + 1)}),
               CorruptDataError);
}

TEST(History, RejectsAGapAndAnotherDigest) {
  History history;
  EXPECT_TRUE(history.apply_batch(encode_history_batch(make_batch(1, 0, 0, 4))));
  EXPECT_FALSE(history.apply_batch(encode_history_batch(make_batch(1, 1, 6, 7))));
  HistoryBatch divergent = make_batch(2, 0, 3, 6);
  ++divergent.ticks[1].state.digest.high;
  EXPECT_THROW(history.apply_batch(encode_history_batch(divergent)), CorruptDataError);
  EXPECT_EQ(history.get_known_tick_count(), 5);
}

TEST(History, ABatchAfterAMissingOneIsIgnoredAlthoughItsTicksAreKnown) {
  HistoryBatch without_layout = make_batch(2, 2, 5, 6);
  without_layout.layouts.clear();
  const History history =
      assemble_history(std::vector{encode_batch(make_batch(1, 0, 0, 9)), encode_batch(make_batch(2, 0, 3, 3)),
                                   encode_batch(without_layout)});
  EXPECT_EQ(history.get_generation(3), 2);
  EXPECT_EQ(history.get_generation(5), 1);
}

TEST(History, KeepsEveryTickAndMarkOfALongRunWithRollbacks) {
  History history;
  std::vector<Generation> generations;
  std::vector<CommitMark> commits;
  for (Generation generation{1}; generation <= 20; generation = Generation(generation + 1)) {
    generations.resize(generations.size() * 2 / 3);
    for (uint32_t sequence = 0; sequence < 100; ++sequence) {
      const Tick tick = generations.size();
      HistoryBatch batch = make_batch(generation, sequence, tick, tick + generation);
      if (sequence > 0) batch.layouts.clear();
      if (commits.empty() || tick > commits.back().tick)
        batch.commits = {commits.emplace_back(CommitMark{tick, tick})};
      ASSERT_TRUE(history.apply_batch(encode_history_batch(batch)));
      generations.resize(tick + generation + 1, generation);
    }
  }
  EXPECT_EQ(history.list_commits(), commits);
  ASSERT_EQ(history.get_known_tick_count(), generations.size());
  for (Tick tick = 0; tick < generations.size(); ++tick) {
    ASSERT_EQ(history.get_summary(tick), make_batch(generations[tick], 0, tick, tick).ticks.front());
    ASSERT_EQ(history.get_layout(tick).epoch, generations[tick]);
  }
}

}  // namespace
}  // namespace throng
