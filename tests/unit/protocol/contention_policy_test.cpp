#include "protocol/coordinator/cluster/contention_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

class ContentionTest : public testing::Test {
 protected:
  void create_members(uint32_t count, double steal_fraction) {
    members_.clear();
    for (NodeId id{}; id < count; ++id) {
      members_[id] = {.id = id, .host = fmt::format("host-{}", id), .is_reachable = true};
      set_steal_fraction(id, steal_fraction);
    }
  }

  void set_steal_fraction(uint32_t node, double fraction) {
    members_[NodeId(node)].steal_fraction = fraction;
  }

  std::vector<uint32_t> list_contended_nodes(Duration elapsed = 1s) {
    update_contention(members_, now_ += elapsed);
    std::vector<uint32_t> nodes;
    for (const auto& [id, member] : members_) {
      if (member.contention.is_contended) nodes.push_back(id);
    }
    return nodes;
  }

  MemberTable members_;
  Time now_{};
};

TEST_F(ContentionTest, AnOutlierReturnsLaterAfterEachRelapse) {
  create_members(20, 0.03);
  for (const Duration duration : {5s, 10s, 20s}) {
    set_steal_fraction(7, 0.3);
    EXPECT_EQ(list_contended_nodes(), std::vector<uint32_t>{7});
    set_steal_fraction(7, 0.01);
    EXPECT_EQ(list_contended_nodes(duration - 1s).size(), 1);
    EXPECT_EQ(list_contended_nodes().size(), 0);
  }
  set_steal_fraction(7, 0.3);
  list_contended_nodes();
  set_steal_fraction(7, 0.1);
  EXPECT_EQ(list_contended_nodes(1h).size(), 1);
}

TEST_F(ContentionTest, CommonStealTimeAndSmallClustersLeaveNobodyOut) {
  create_members(20, 0.2);
  set_steal_fraction(7, 0.4);
  EXPECT_EQ(list_contended_nodes().size(), 0);
  create_members(5, 0);
  set_steal_fraction(2, 0.3);
  EXPECT_EQ(list_contended_nodes().size(), 0);
}

TEST_F(ContentionTest, OnlyTheWorstFifthIsLeftOut) {
  create_members(10, 0);
  for (const uint32_t node : {1, 2, 3}) set_steal_fraction(node, 0.2 + 0.01 * node);
  EXPECT_EQ(list_contended_nodes(), (std::vector<uint32_t>{2, 3}));
  set_steal_fraction(1, 0.3);
  EXPECT_EQ(list_contended_nodes(), (std::vector<uint32_t>{2, 3}));
  set_steal_fraction(1, 0.6);
  EXPECT_EQ(list_contended_nodes(), (std::vector<uint32_t>{1, 3}));
}

}  // namespace
}  // namespace throng
