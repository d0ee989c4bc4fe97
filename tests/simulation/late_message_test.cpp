#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

SIMULATION_TEST(LateMessageTest, MessagesOfAClosedConnectionChangeNothing) {
  TestCluster cluster;
  cluster.options.ticks_per_second = 10;
  Server& node = cluster.get_nodes()[0];
  std::vector<Message> messages;
  cluster.get_system().send_listener = [&](const Address&, const Address& target, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (target == node.address && (envelope.has_ping() || envelope.has_prepare() ||
                                   envelope.has_start_generation() || envelope.has_grant_generation()))
      messages.push_back(message);
  };
  cluster.start_run();
  cluster.get_system().send_listener = nullptr;
  cluster.block_links({cluster.find_leader()->address}, {node.address});
  cluster.run_for(1500ms);
  cluster.get_system().blocked_links.clear();
  cluster.run_until("the node owns regions again",
                    [&] { return cluster.get_node_status(node.id).region_count > 0; });
  for (const Message& message : messages) node.process->machine->handle_message(message);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
}

SIMULATION_TEST(LateMessageTest, AShortOutageCostsOneRecovery) {
  uint64_t late_message_count = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TestCluster cluster({4, 4, 1}, seed);
    cluster.options.ticks_per_second = 20;
    cluster.start_run();
    cluster.block_links({"coordinator-0"}, {cluster.find_busiest_node().address});
    cluster.run_for(1s);
    cluster.get_system().blocked_links.clear();
    EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1) << "seed " << seed;
    late_message_count += cluster.get_system().late_message_count;
  }
  EXPECT_GT(late_message_count, 0);
}

SIMULATION_TEST(LateMessageTest, TheLeaderNoticesANodeThatHasLostItsGeneration) {
  TestCluster cluster;
  cluster.start_run();
  // The leader logs an error, which fails every other test.
  cluster.disable_checks();
  Server& node = cluster.find_busiest_node();
  wire::Envelope ping;
  ping.set_wire_version(kWireVersion);
  ping.set_receiver(node.address);
  ping.mutable_ping();
  node.process->machine->handle_message({serialize_message(ping)});
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
  cluster.run_until("the run finishes",
                    [&] { return cluster.find_run_status(kRun)->state == RunState::kFinished; });
}

}  // namespace
}  // namespace throng
