#include <gtest/gtest.h>

#include <latch>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/thread_pool.h"

namespace throng {
namespace {

TEST(Bytes, VarintsRoundTripAndTruncationThrows) {
  Bytes bytes;
  for (const uint64_t value : {0ULL, 127ULL, 128ULL, ~0ULL}) append_varint(bytes, value);
  ByteReader reader(bytes);
  for (const uint64_t value : {0ULL, 127ULL, 128ULL, ~0ULL}) EXPECT_EQ(reader.read_varint(), value);
  EXPECT_THROW(reader.read_varint(), CorruptDataError);
}

TEST(Hash, SumCarriesAndTextRoundTrips) {
  Hash128 sum{~0ULL, 1};
  sum += {2, 3};
  EXPECT_EQ(sum, (Hash128{1, 5}));
  EXPECT_EQ(parse_hash(format_hash(sum)), sum);
  EXPECT_THROW(parse_hash("12"), CorruptDataError);
}

TEST(ThreadPool, RunsEachItemOnceAndRethrows) {
  ThreadPool pool(4);
  for (size_t item_count = 0; item_count < 300; ++item_count) {
    std::vector<int> call_counts(item_count);
    pool.run_loop(item_count, [&](size_t item, size_t) { ++call_counts[item]; });
    EXPECT_EQ(call_counts, std::vector<int>(item_count, 1));
  }
  EXPECT_THROW(pool.run_loop(10, [](size_t item, size_t) { throw InputError("item {}", item); }), InputError);
}

TEST(ThreadPool, WorkersPreferForegroundItemsToBackgroundItems) {
  ThreadPool pool(2);
  std::latch background_started(1);
  std::latch foreground_started(2);
  std::latch foreground_registered(1);
  std::atomic<size_t> background_count = 0;
  ThreadPool::Loop background(
      pool, 5,
      [&](size_t index, size_t) {
        if (index == 0) background_started.count_down();
        foreground_registered.wait();
        ++background_count;
      },
      ThreadPool::Priority::kBackground);
  background_started.wait();
  pool.run_loop(2, [&](size_t, size_t worker_index) {
    if (worker_index == 0) {
      foreground_registered.count_down();
    } else {
      EXPECT_EQ(background_count, 1);
    }
    foreground_started.arrive_and_wait();
  });
  background.finish_items();
  EXPECT_EQ(background_count, 5);
}

TEST(ThreadPool, ADestroyedLoopSkipsItsRemainingItems) {
  ThreadPool pool(1);
  {
    const ThreadPool::Loop loop(pool, 5, [](size_t, size_t) { FAIL(); }, ThreadPool::Priority::kBackground);
  }
}

}  // namespace
}  // namespace throng
