#include "runtime/http/api_json.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

TEST(ApiJsonTest, SplitsAGenerationIntoNumbersThatJavaScriptRepresents) {
  const Generation generation = make_generation(Incarnation{1'800'000'000}, 4'000'000'001);
  const nlohmann::json status = ClusterStatus{.runs = {{.run = 1, .generation = generation}}};
  EXPECT_EQ(status.at("runs").at(0).at("incarnation"), 1'800'000'000);
  EXPECT_EQ(status.at("runs").at(0).at("generation"), 4'000'000'001);
  EXPECT_EQ(status.get<ClusterStatus>().runs.at(0).generation, generation);
}

TEST(ApiJsonTest, RefusesARunIdOfZero) {
  nlohmann::json request = RunRequest{.run = 0};
  EXPECT_THROW(request.get<RunRequest>(), InputError);
  request.erase("run");
  EXPECT_EQ(request.get<RunRequest>().run, 0);
}

}  // namespace
}  // namespace throng
