// Messages that reach another node than the one they are meant for.

#include "protocol/common/messenger.h"
#include "protocol/node.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

SIMULATION_TEST(StaleAddressTest, AnOwnerThatReachesItselfCommitsNoSingleCopy) {
  TestCluster cluster({3, 3, 1});
  cluster.options.split_threshold = 0;
  for (const Server& node : cluster.get_nodes()) {
    for (const Server& peer : cluster.get_nodes())
      cluster.get_system().stale_addresses[{node.address, peer.address}] = node.address;
  }
  cluster.start_run(0);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_checker().get_committed_tick_count(TestCluster::kRun), 0);
  cluster.get_system().stale_addresses.clear();
  cluster.finish_run();
}

SIMULATION_TEST(StaleAddressTest, ARunFinishesWithoutANodeWhoseNameIsStale) {
  TestCluster cluster({4, 4, 1});
  for (const Server& node : cluster.get_nodes())
    cluster.get_system().stale_addresses[{node.address, "node-1"}] = "node-0";
  cluster.start_run();
  cluster.run_until_finished(TestCluster::kRun);
  EXPECT_EQ(cluster.get_node_status(NodeId(1)).state, NodeState::kQuarantined);
}

SIMULATION_TEST(StaleAddressTest, ANodeAtTheAddressOfAnotherStoresNoneOfItsCopies) {
  TestCluster cluster({.max_rollback_tick_count = 60});
  SimulatedSystem& system = cluster.get_system();
  std::vector<Message> requests;
  system.send_listener = [&](const Address&, const Address& target, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (target == "node-0" && (envelope.has_store_frames_run() || envelope.has_store_manifest_request()))
      requests.push_back(message);
  };
  cluster.start_run(150);
  system.send_listener = nullptr;
  ASSERT_FALSE(requests.empty());
  for (Server& coordinator : cluster.get_coordinators()) cluster.stop_server(coordinator);
  Server& successor = cluster.add_node("host-1");
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  successor.address = "node-0";
  cluster.start_server(successor);
  for (const Message& request : requests) successor.process->machine->handle_message(request);
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.has_files(TestCluster::kRun));
}

SIMULATION_TEST(StaleAddressTest, RegistrationsAtAnAliasOfTheLeaderCauseNoRecovery) {
  TestCluster cluster({3, 3, 1});
  Server& coordinator = cluster.get_coordinators().front();
  for (Server& node : cluster.get_nodes()) {
    cluster.get_system().stale_addresses[{node.address, "alias"}] = coordinator.address;
    node.process->machine = make_node(
        {node.id, node.host, node.address, {"alias"}, fmt::format("/nodes/{}", node.id), {}, "/worlds"},
        *node.process);
  }
  cluster.options.ticks_per_second = 5;
  cluster.start_run(5);
  cluster.stop_server(coordinator);
  cluster.run_for(1s);
  cluster.start_server(coordinator);
  cluster.run_for(5s);
  const RunStatus earlier_status = cluster.find_run_status(TestCluster::kRun).value();
  cluster.run_for(10s);
  const RunStatus status = cluster.find_run_status(TestCluster::kRun).value();
  EXPECT_EQ(status.generation, earlier_status.generation);
  EXPECT_GT(status.committed_tick_count, earlier_status.committed_tick_count);
}

}  // namespace
}  // namespace throng
