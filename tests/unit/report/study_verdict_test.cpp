#include "report/study_verdict.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "report/district_statistics.h"

namespace throng {
namespace {

/// The verdict of a variant whose 100% time changes by 5 s, which is within chance.
std::string describe_unclear_change(double interval_start) {
  auto variant = nlohmann::ordered_json::parse(R"({
    "variant": "narrow", "agent_count": 10, "incomplete_count": 0, "statistics": {}, "groups": {},
    "runs": [{"trapped_count": 0, "end_reason": "evacuated"}, {"trapped_count": 0, "end_reason": "evacuated"}]})");
  for (const SubjectSection& section : kSubjectSections)
    variant[section.key] = nlohmann::ordered_json::object();
  const nlohmann::ordered_json study = {{"seed_count", 2}, {"baseline", variant}};
  variant["difference"]["evacuation_time"] = {{"mean", 5},
                                              {"confidence_interval", {interval_start, 10 - interval_start}},
                                              {"is_beyond_chance", false}};
  return describe_verdict(study, variant);
}

TEST(StudyVerdict, ExplainsAnIntervalThatExcludesZeroWithinChance) {
  const std::string verdict = describe_unclear_change(-1);
  EXPECT_TRUE(verdict.ends_with("is within chance: 100% time +5 s.")) << verdict;
  const std::string explained_verdict = describe_unclear_change(1);
  EXPECT_TRUE(explained_verdict.starts_with(verdict + " The 95% interval excludes zero for: 100% time. "))
      << explained_verdict;
  EXPECT_NE(explained_verdict.find("Holm's correction"), std::string::npos);
}

}  // namespace
}  // namespace throng
