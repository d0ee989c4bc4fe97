// A recovered member that reaches no other cannot know of their writes. Stopped members stand for those
// behind a partition.

#include <gtest/gtest-spi.h>

#include "unit/runtime/etcd_fixture.h"

namespace throng {
namespace {

class EtcdKnownIssueTest : public EtcdTest {
 protected:
  /// Recovers `recovered_members`, lets `writing_members` acknowledge a write, and then starts only member 0.
  /// Returns whether it serves the previous value.
  bool is_write_lost(const std::vector<size_t>& recovered_members,
                     const std::vector<size_t>& writing_members) {
    for (size_t index = 0; index < kMemberCount; ++index) wait_for_database(index);
    kill_all_members();
    for (const size_t index : recovered_members) THRONG_CHECK(recover_member(index));
    for (const size_t index : writing_members) start_member(index);
    THRONG_CHECK(write_value(std::nullopt, "value"));
    kill_all_members();
    start_member(0);
    return get_value(0) == std::pair(Outcome::kSucceeded, Value());
  }
};

TEST_F(EtcdKnownIssueTest, ARecoveredMemberLosesNoWriteOfAQuorumThatFormedWithoutIt) {
  const bool is_lost = is_write_lost({0}, {1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

TEST_F(EtcdKnownIssueTest, TwoRecoveredMembersDoNotServeSeparateStores) {
  const bool is_lost = is_write_lost({0, 1}, {1});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

}  // namespace
}  // namespace throng
