#include "protocol/coordinator/execution/horizon_window.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

/// The window after `duration` at 100 ticks/s, which begin 2 s after the generation.
Tick measure_window(size_t node_count, Duration duration) {
  HorizonWindow window;
  for (Time time = 0s; time <= 2s + duration; time += 50ms)
    window.record_commit(time, static_cast<Tick>(std::max<Duration>(time - 2s, 0s) / 10ms), 50ms, node_count);
  return window.get_size();
}

TEST(HorizonWindowTest, ASlowStartDoesNotShortenTheWindow) {
  EXPECT_NEAR(measure_window(64, 200ms), measure_window(64, 10s), 2);
}

TEST(HorizonWindowTest, ALargeClusterHasSeveralRoundsAndAFurtherSecond) {
  EXPECT_GE(measure_window(400, 0s), 40);
  EXPECT_GE(measure_window(400, 10s), measure_window(64, 10s) + 100);
}

}  // namespace
}  // namespace throng
