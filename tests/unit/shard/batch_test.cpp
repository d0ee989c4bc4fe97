#include "shard/batch.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

namespace throng {
namespace {

TEST(EarlyStep, TakingTheOutputWaitsForARunningStep) {
  EarlyStep step;
  std::latch started(1);
  const std::jthread worker([&] {
    step.compute_output([&](StepOutput& output) {
      started.count_down();
      output.candidate_count = 7;
    });
  });
  started.wait();
  EXPECT_EQ(step.take_output().value_or(StepOutput{}).candidate_count, 7);
}

TEST(EarlyStep, DoesNotStartAfterTheOutputWasAskedFor) {
  EarlyStep step;
  EXPECT_FALSE(step.take_output());
  step.compute_output([](StepOutput&) { FAIL(); });
}

TEST(EarlyStep, HasNoOutputAfterAnError) {
  EarlyStep step;
  EXPECT_THROW(step.compute_output([](StepOutput&) { throw Error("failed step"); }), Error);
  EXPECT_FALSE(step.take_output());
}

}  // namespace
}  // namespace throng
