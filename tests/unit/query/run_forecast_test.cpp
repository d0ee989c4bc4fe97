#include "query/run_forecast.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

void add_ticks(RunForecast& forecast, Tick tick_count, uint64_t removals_per_tick,
               uint64_t trapped_count = 0) {
  for (Tick index = 0; index < tick_count; ++index)
    forecast.add_summary({.tally = {.removal_count = removals_per_tick, .trapped_count = trapped_count}});
}

TEST(RunForecast, ExtrapolatesTheRecentRateOnceATenthHasLeft) {
  RunForecast forecast(100'000, 864'000);
  add_ticks(forecast, 1001, 0);
  add_ticks(forecast, 900, 10);
  EXPECT_FALSE(forecast.predict_end());
  add_ticks(forecast, 1100, 10);
  EXPECT_EQ(forecast.predict_end().value().tick, 11'000);
  add_ticks(forecast, 2000, 5, 20'000);
  EXPECT_EQ(forecast.predict_end().value().tick, 15'000);
}

TEST(RunForecast, EndsAtTheLastTickAtTheLatest) {
  RunForecast forecast(100'000, 2000);
  add_ticks(forecast, 101, 0);
  EXPECT_FALSE(forecast.predict_end());
  add_ticks(forecast, 400, 0);
  EXPECT_EQ(forecast.predict_end().value().tick, 2000);
  EXPECT_EQ(forecast.predict_end().value().get_mean_load_share(), 1);
  add_ticks(forecast, 500, 40);
  EXPECT_EQ(forecast.predict_end().value().tick, 2000);
  EXPECT_EQ(forecast.predict_end().value().leaving_share, 0.5);
}

TEST(RunForecast, PredictsAFullDiskOnlyIfTheEmptyingRunFillsIt) {
  RunForecast forecast(20'010, 864'000);
  add_ticks(forecast, 1001, 10);
  EXPECT_EQ(forecast.predict_full_disk(1000, 600'000), std::nullopt);
  EXPECT_EQ(forecast.predict_full_disk(1000, 400'000), 1400);
  EXPECT_EQ(forecast.predict_full_disk(-1000, 0), std::nullopt);
}

}  // namespace
}  // namespace throng
