#include "protocol/coordinator/execution/slow_node.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

class SlowLinkTest : public testing::Test {
 protected:
  static constexpr Time kNow = 10s;

  /// Replaces the round trips of `node` by constant ones that have lasted for `duration`.
  void set_round_trips(uint32_t node, Duration mean, Duration leader_mean, Duration duration = 2s) {
    Member& member = members_[node] = {.id = NodeId(node), .host = fmt::format("host-{}", node)};
    for (Duration age = 0s; age < duration; age += 250ms) {
      member.round_trip_delays.add_samples(kNow - age, mean, 1);
      member.leader_round_trip_delays.add_samples(kNow - age, leader_mean, 1);
    }
  }

  void set_all_round_trips(Duration mean) {
    for (uint32_t node = 0; node < members_.size(); ++node) set_round_trips(node, mean, mean);
  }

  std::optional<uint32_t> find_quarantined_node() const {
    std::vector<const Member*> members;
    for (const Member& member : members_) members.push_back(&member);
    const std::optional<SlowNode> slow_node = find_slow_node(members, {}, {20ms, 1s}, kNow);
    return slow_node ? std::optional<uint32_t>(slow_node->quarantine.node) : std::nullopt;
  }

  std::vector<Member> members_ = std::vector<Member>(8);
};

TEST_F(SlowLinkTest, RoundTripsThatPausesExplainCauseNoQuarantine) {
  for (const Duration median : {7ms, 12ms}) {
    set_all_round_trips(median);
    set_round_trips(3, 39ms, 39ms);
    EXPECT_EQ(find_quarantined_node(), std::nullopt);
    set_round_trips(3, median + 100ms, median + 100ms);
    EXPECT_EQ(find_quarantined_node(), 3);
  }
}

TEST_F(SlowLinkTest, StealTimeExplainsLongerRoundTrips) {
  set_all_round_trips(6ms);
  for (const Duration delay : {75ms, 300ms}) {
    set_round_trips(3, delay, delay);
    members_[3].steal_fraction = 0.3;
    EXPECT_EQ(find_quarantined_node().has_value(), delay == 300ms);
  }
}

TEST_F(SlowLinkTest, LostPacketsOnAFastNetworkCauseAQuarantine) {
  set_all_round_trips(3ms);
  set_round_trips(3, 39ms, 39ms);
  EXPECT_EQ(find_quarantined_node(), 3);
}

TEST_F(SlowLinkTest, TheSlowNodeIsQuarantinedWhenItsPeerShowsTheDelayFirst) {
  set_all_round_trips(1ms);
  set_round_trips(7, 47ms, 1ms);
  set_round_trips(6, 101ms, 101ms, 750ms);
  EXPECT_EQ(find_quarantined_node(), 6);
}

TEST_F(SlowLinkTest, APauseOfAnotherNodeDoesNotRedirectTheQuarantine) {
  set_all_round_trips(1ms);
  set_round_trips(7, 101ms, 101ms);
  set_round_trips(6, 150ms, 150ms, 250ms);
  EXPECT_EQ(find_quarantined_node(), 7);
}

}  // namespace
}  // namespace throng
