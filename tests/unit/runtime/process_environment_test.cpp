#include "runtime/process_environment.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <latch>

namespace throng {
namespace {

TEST(ProcessEnvironmentTest, CountsTheProcessorTimeOfThePoolForTheComputeTask) {
  ProcessEnvironment environment(parse_endpoint("127.0.0.1:0"), std::nullopt, 2);
  EXPECT_FALSE(environment.get_compute_task());
  constexpr auto kWorkTime = std::chrono::milliseconds(50);
  std::latch both_started(2);
  std::latch work_done(1);
  std::latch release(1);
  const auto run_item = [&](size_t, size_t worker_index) {
    both_started.arrive_and_wait();
    if (worker_index != 0) {
      while (get_thread_cpu_time(::pthread_self()) < kWorkTime) continue;
      work_done.count_down();
    }
    release.wait();
  };
  bool is_completed = false;
  environment.post_task(
      Executor::kCompute, [&] { environment.get_compute_pool().run_loop(2, run_item); },
      [&](Duration) { is_completed = true; });
  work_done.wait();
  EXPECT_GE(environment.get_compute_task().value_or(ComputeTask()).cpu_time, kWorkTime);
  release.count_down();
  const auto work = asio::make_work_guard(environment.get_loop());
  while (!is_completed) environment.get_loop().run_one();
  environment.get_compute_pool().wait_for_jobs();
  EXPECT_FALSE(environment.get_compute_task());
}

TEST(ProcessEnvironmentTest, AJobOfTheComputePoolIsAComputeTaskThatEndsWithEachNotification) {
  ProcessEnvironment environment(parse_endpoint("127.0.0.1:0"), std::nullopt, 1);
  const auto work = asio::make_work_guard(environment.get_loop());
  int callback_count = 0;
  environment.post_task(Executor::kCompute, [] {}, [&](Duration) { ++callback_count; });
  while (callback_count < 1) environment.get_loop().run_one();
  std::latch release(1);
  environment.get_compute_pool().post_job([&, notify = environment.make_notifier([&] { ++callback_count; })] {
    notify();
    release.wait();
  });
  const std::optional<ComputeTask> first_task = environment.get_compute_task();
  while (callback_count < 2) environment.get_loop().run_one();
  const std::optional<ComputeTask> second_task = environment.get_compute_task();
  release.count_down();
  environment.get_compute_pool().wait_for_jobs();
  EXPECT_TRUE(first_task && second_task && first_task->number != second_task->number);
  EXPECT_FALSE(environment.get_compute_task());
}

/// Lets this process start only `thread_count` more threads, as at its memory limit.
void limit_new_threads(size_t thread_count) {
  constexpr size_t kStackBytes = 1 << 30;
  pthread_attr_t attributes;
  THRONG_CHECK(::pthread_attr_init(&attributes) == 0 &&
               ::pthread_attr_setstacksize(&attributes, kStackBytes) == 0 &&
               ::pthread_setattr_default_np(&attributes) == 0);
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  const rlim_t byte_count = page_count * ::getpagesize() + (thread_count + 1) * kStackBytes - (64 << 20);
  const rlimit limit{byte_count, byte_count};
  THRONG_CHECK(::setrlimit(RLIMIT_AS, &limit) == 0);
}

TEST(ProcessEnvironmentTest, AllExecutorsWorkAtTheMemoryLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_tasks = [] {
    ProcessEnvironment environment(parse_endpoint("127.0.0.1:0"), std::nullopt, 1);
    limit_new_threads(0);
    std::latch tasks_done(kExecutorCount);
    for (size_t index = 0; index < kExecutorCount; ++index)
      environment.post_task(static_cast<Executor>(index), [&] { tasks_done.count_down(); }, nullptr);
    tasks_done.wait();
    std::_Exit(0);
  };
  EXPECT_EXIT(run_tasks(), testing::ExitedWithCode(0), "");
}

TEST(ProcessEnvironmentTest, APoolThatCannotStartAllThreadsThrows) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto start_pool = [] {
    limit_new_threads(2);
    try {
      const ThreadPool pool(8);
    } catch (const std::system_error&) {
      std::_Exit(0);
    }
  };
  EXPECT_EXIT(start_pool(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace throng
