#include "runtime/http/api_json.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

TEST(ApiJsonTest, ReadsTheClusterStatusOfTheFirstRelease) {
  const auto status = nlohmann::json::parse(R"({"is_audit_pending": false, "is_confirmed": true,
      "is_leader": true, "leader_url": "", "nodes": [], "runs": [], "under_replicated_record_count": 7})")
                          .get<ClusterStatus>();
  EXPECT_EQ(status.under_replicated_record_count, 7);
  EXPECT_EQ(status.unlisted_run_count, 0);
}

TEST(ApiJsonTest, RefusesARunIdOfZero) {
  nlohmann::json request = RunRequest{.run = 0};
  EXPECT_THROW(request.get<RunRequest>(), InputError);
  request.erase("run");
  EXPECT_EQ(request.get<RunRequest>().run, 0);
}

}  // namespace
}  // namespace throng
