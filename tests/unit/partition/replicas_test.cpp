#include "partition/replicas.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "base/types.h"

namespace throng {
namespace {

TEST(Replicas, JoiningNodesLeaveTheOnlyOwnerItsReplica) {
  for (uint32_t owner = 0; owner < 3; ++owner) {
    std::vector<uint32_t> replicas = {1, 0, 0};
    const uint32_t expected_replica = replicas[owner];
    while (replicas.size() < 8) {
      replicas.push_back(kNoIndex);
      std::vector<uint32_t> domains(replicas.size());
      std::iota(domains.begin(), domains.end(), 0);
      std::vector<bool> has_regions(replicas.size());
      has_regions[owner] = true;
      replicas = assign_replicas(domains, replicas, has_regions);
      EXPECT_EQ(replicas[owner], expected_replica);
      EXPECT_EQ(std::set(replicas.begin(), replicas.end()).size(), replicas.size());
    }
  }
}

}  // namespace
}  // namespace throng
