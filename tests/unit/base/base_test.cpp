#include <gtest/gtest.h>

#include <array>
#include <latch>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/stream_hasher.h"
#include "base/task_graph.h"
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

TEST(Hash, AFileIsNamedByItsSha256AndAStoredOneAlsoByItsXxh3) {
  const ByteSpan bytes = view_as_bytes(std::string_view("abc"));
  // The example of FIPS 180-4.
  EXPECT_EQ(format_hash(compute_file_hash(bytes)), "ba7816bf8f01cfea414140de5dae2223");
  StreamHasher hasher;
  hasher.add_bytes(bytes.first(1));
  hasher.add_bytes(bytes.subspan(1));
  EXPECT_EQ(hasher.get_hash(), compute_file_hash(bytes));
  for (const Hash128& hash : {compute_file_hash(bytes), hash_bytes(bytes)}) {
    EXPECT_TRUE(has_file_hash(bytes, hash));
    EXPECT_FALSE(has_file_hash(bytes.first(2), hash));
  }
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

TEST(TaskGraph, StartsReadyTasksByOrderAndReturnsAtEachEvent) {
  ThreadPool pool(1);
  std::array<TaskGraph::Task, 4> tasks;
  TaskGraph graph(pool);
  std::string log;
  graph.add_task(tasks[0], {.order = 2}, {}, [&] { log += 'a'; });
  graph.add_task(tasks[1], {.order = 1, .is_event = true}, {}, [&] { log += 'b'; });
  graph.add_task(tasks[2], {}, std::array{tasks.data()}, [&] { log += 'c'; });
  graph.add_task(tasks[3], {.is_held = true}, {}, [&] { log += 'd'; });
  graph.wait_for_event();
  EXPECT_EQ(log, "b");
  graph.take_event();
  graph.wait_for_event();
  EXPECT_EQ(log, "bac");
  EXPECT_FALSE(graph.is_active());
  graph.release_task(tasks[3]);
  EXPECT_TRUE(graph.is_active());
  graph.wait_for_event();
  EXPECT_EQ(log, "bacd");
}

TEST(TaskGraph, WorkersRunEachTaskAfterItsDependencies) {
  constexpr size_t kTaskCount = 2000;
  constexpr size_t kChainCount = 8;
  ThreadPool pool(4);
  std::vector<TaskGraph::Task> tasks(kTaskCount);
  std::vector<size_t> depths(kTaskCount);
  TaskGraph graph(pool);
  for (size_t index = 0; index < kChainCount; ++index) graph.add_task(tasks[index], {}, {}, [] {});
  for (size_t index = kChainCount; index < kTaskCount; ++index) {
    graph.add_task(tasks[index], {}, std::array{&tasks[index - kChainCount]},
                   [&depths, index] { depths[index] = depths[index - kChainCount] + 1; });
  }
  graph.wait_for_event();
  for (size_t index = 0; index < kTaskCount; ++index) ASSERT_EQ(depths[index], index / kChainCount);
}

TEST(TaskGraph, AllWorkersRunAtOnce) {
  ThreadPool pool(3);
  std::array<TaskGraph::Task, 3> tasks;
  std::latch started(3);
  TaskGraph graph(pool);
  for (TaskGraph::Task& task : tasks) graph.add_task(task, {}, {}, [&] { started.arrive_and_wait(); });
  graph.wait_for_event();
  for (const TaskGraph::Task& task : tasks) EXPECT_TRUE(graph.is_finished(task));
}

TEST(TaskGraph, RethrowsAnExceptionAndSkipsTheDependents) {
  for (const size_t thread_count : {1, 3}) {
    ThreadPool pool(thread_count);
    std::array<TaskGraph::Task, 2> tasks;
    TaskGraph graph(pool);
    graph.add_task(tasks[0], {}, {}, [] { throw InputError("failed task"); });
    graph.add_task(tasks[1], {}, std::array{tasks.data()}, [] { FAIL(); });
    graph.wait_for_event();
    EXPECT_THROW(graph.take_event(), InputError);
    EXPECT_FALSE(graph.is_active());
  }
}

TEST(TaskGraph, CallsTheListenerOncePerTakenEventAndForAnException) {
  ThreadPool pool(1, [] {});
  std::array<TaskGraph::Task, 3> tasks;
  int call_count = 0;
  TaskGraph graph(pool, [&] { ++call_count; });
  for (const size_t index : {0, 1}) graph.add_task(tasks[index], {.is_event = true}, {}, [] {});
  pool.wait_for_jobs();
  EXPECT_EQ(call_count, 1);
  graph.take_event();
  graph.add_task(tasks[2], {}, {}, [] { throw InputError("failed task"); });
  pool.wait_for_jobs();
  EXPECT_EQ(call_count, 2);
  EXPECT_THROW(graph.take_event(), InputError);
}

TEST(TaskGraph, CancellingLetsOnlyTheRunningTaskFinish) {
  ThreadPool pool(2);
  std::array<TaskGraph::Task, 2> tasks;
  std::latch started(1);
  std::latch cancelled(1);
  TaskGraph graph(pool);
  graph.add_task(tasks[0], {}, {}, [&] {
    started.count_down();
    cancelled.wait();
  });
  graph.add_task(tasks[1], {}, std::array{tasks.data()}, [] { FAIL(); });
  started.wait();
  EXPECT_TRUE(graph.cancel_tasks());
  cancelled.count_down();
  graph.wait_for_event();
  EXPECT_TRUE(graph.is_finished(tasks[0]));
}

}  // namespace
}  // namespace throng
