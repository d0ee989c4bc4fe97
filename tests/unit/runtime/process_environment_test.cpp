#include "runtime/process_environment.h"

#include <gtest/gtest.h>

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
  EXPECT_FALSE(environment.get_compute_task());
}

}  // namespace
}  // namespace throng
