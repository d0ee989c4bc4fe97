#include "protocol/node/store/record_removal.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace throng {
namespace {

using Kind = RecordRemoval::Kind;

wire::RunLifecycle parse_lifecycle(const std::string& text) {
  wire::RunLifecycle lifecycle;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &lifecycle)) << text;
  return lifecycle;
}

struct RemovalCase {
  const char* description;
  /// In text format. The decision is on run 1.
  std::map<RunId, std::string> lifecycles;
  std::map<RunId, Tick> thinned_tick_counts;
  RecordRemoval expected;
};

TEST(RecordRemovalTest, DecidesFromTheNodesOwnLifecycles) {
  const std::string live = "are_forks_referenced: true";
  const std::string deleted = "are_forks_referenced: true is_deleted: true";
  const std::string fork = "ancestors: 1 shared_tick_count: 120";
  const std::vector<RemovalCase> cases = {
      {"an unknown run", {}, {}, {Kind::kNone}},
      {"a live run", {{1, live}}, {}, {Kind::kNone}},
      {"a cancelled run", {{1, live + " cancelled_tick_count: 7"}}, {}, {Kind::kNone}},
      {"a live run of an earlier release", {{1, "is_announced: true"}}, {}, {Kind::kNone}},
      {"another run is deleted and thinned", {{1, live}, {2, deleted}}, {{2, 100}}, {Kind::kNone}},
      {"a deleted run", {{1, deleted}}, {}, {Kind::kAll}},
      {"a deleted run that was thinned", {{1, deleted}}, {{1, 100}}, {Kind::kAll}},
      {"a deleted parent", {{1, deleted}, {2, fork}}, {}, {Kind::kNone}},
      {"a deleted parent of a thinned fork", {{1, deleted}, {2, fork}}, {{2, 200}}, {Kind::kNone}},
      {"a deleted parent of a deleted fork", {{1, deleted}, {2, deleted}}, {}, {Kind::kAll}},
      {"a deleted parent of one live fork", {{1, deleted}, {2, deleted}, {3, fork}}, {}, {Kind::kNone}},
      {"a deleted grandparent",
       {{1, deleted}, {2, deleted}, {3, "ancestors: [1, 2] shared_tick_count: 5"}},
       {},
       {Kind::kNone}},
      {"a deleted run beside a fork of another",
       {{1, deleted}, {3, "ancestors: 2 shared_tick_count: 5"}},
       {},
       {Kind::kAll}},
      {"a deleted run of an earlier release", {{1, "is_deleted: true"}}, {}, {Kind::kAwaitsCollection}},
      {"the same, with a known fork", {{1, "is_deleted: true"}, {2, fork}}, {}, {Kind::kAwaitsCollection}},
      {"a thinned run of an earlier release",
       {{1, "is_announced: true"}},
       {{1, 100}},
       {Kind::kAwaitsCollection}},
      {"a thinned run without a lifecycle", {}, {{1, 100}}, {Kind::kAwaitsCollection}},
      {"a thinned run", {{1, live}}, {{1, 100}}, {Kind::kThinnedTicks, 100}},
      {"a thinned parent", {{1, live}, {2, fork}}, {{1, 200}}, {Kind::kThinnedTicks, 200, {{0, 119}}}},
      {"a fork has thinned some shared ticks",
       {{1, live}, {2, fork}},
       {{1, 200}, {2, 100}},
       {Kind::kThinnedTicks, 200, {{100, 119}}}},
      {"a fork has thinned all shared ticks",
       {{1, live}, {2, fork}},
       {{1, 200}, {2, 120}},
       {Kind::kThinnedTicks, 200}},
      {"a thinned parent of a deleted fork",
       {{1, live}, {2, deleted}},
       {{1, 200}},
       {Kind::kThinnedTicks, 200}},
      {"a thinned parent and grandparent",
       {{1, live}, {2, fork}, {3, "ancestors: [1, 2] shared_tick_count: 60"}},
       {{1, 200}, {2, 100}, {3, 50}},
       {Kind::kThinnedTicks, 200, {{100, 119}, {50, 59}}}},
  };
  for (const RemovalCase& test_case : cases) {
    RunLifecycles lifecycles;
    for (const auto& [run, text] : test_case.lifecycles) lifecycles[run] = parse_lifecycle(text);
    const std::map<RunId, RecordRemoval> expected = {{1, test_case.expected}};
    EXPECT_EQ(decide_removals({1}, lifecycles, test_case.thinned_tick_counts), expected)
        << test_case.description;
  }
}

std::string merge_texts(const std::vector<std::string>& texts) {
  wire::RunLifecycle lifecycle;
  for (const std::string& text : texts) {
    const std::string previous = lifecycle.ShortDebugString();
    const bool is_changed = merge_lifecycle(lifecycle, parse_lifecycle(text));
    EXPECT_EQ(is_changed, lifecycle.ShortDebugString() != previous) << previous << " + " << text;
  }
  return lifecycle.ShortDebugString();
}

TEST(RunLifecycleTest, AMergeKeepsTheMostThatEitherSays) {
  EXPECT_EQ(merge_texts({"is_announced: true cancelled_tick_count: 9", "cancelled_tick_count: 4"}),
            "is_announced: true cancelled_tick_count: 9");
  EXPECT_EQ(merge_texts({"cancelled_tick_count: 0", ""}), "cancelled_tick_count: 0");
  EXPECT_EQ(merge_texts({"ancestors: [7, 3] shared_tick_count: 5", "ancestors: [3, 4] shared_tick_count: 2"}),
            "ancestors: 3 ancestors: 4 ancestors: 7 shared_tick_count: 5");
  EXPECT_EQ(merge_texts({"are_forks_referenced: true is_announced: true ancestors: 3", "is_deleted: true"}),
            "is_deleted: true are_forks_referenced: true");
}

TEST(RunLifecycleTest, MergesInAnyOrderAndAnyNumberOfTimesAgree) {
  const std::vector<std::string> texts = {"",
                                          "is_deleted: true",
                                          "are_forks_referenced: true",
                                          "is_announced: true",
                                          "cancelled_tick_count: 0",
                                          "cancelled_tick_count: 9",
                                          "ancestors: [3, 7] shared_tick_count: 5",
                                          "ancestors: [4, 7] shared_tick_count: 2"};
  for (const std::string& first : texts) {
    for (const std::string& second : texts) {
      for (const std::string& third : texts) {
        const std::string expected = merge_texts({first, second, third});
        EXPECT_EQ(merge_texts({third, first, second, first}), expected);
        EXPECT_EQ(merge_texts({merge_texts({third, second}), first}), expected);
      }
    }
  }
}

}  // namespace
}  // namespace throng
