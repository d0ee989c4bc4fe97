// A crash after each message of an epoch change with its migrations, and of a recovery.

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

constexpr RunId kRun = TestCluster::kRun;

enum class CrashedEnd : uint8_t { kSender, kReceiver };

Server& find_server(TestCluster& cluster, const Address& address) {
  std::deque<Server>& servers =
      address.starts_with("node") ? cluster.get_nodes() : cluster.get_coordinators();
  return *std::ranges::find(servers, address, &Server::address);
}

/// Every tick has a new map. Cuts the power of one end of the message with `message_index`, counted from a
/// commit or from the loss of a node. Returns false if two more ticks were committed before that message.
bool crash_at_message(int message_index, CrashedEnd crashed_end, bool is_recovery) {
  TestCluster cluster({4, 4, 2});
  cluster.options.changes_epoch_every_tick = true;
  cluster.start_run(10);
  const Tick end_count = cluster.get_checker().get_committed_tick_count(kRun) + 2;
  if (is_recovery) cluster.stop_server(cluster.find_busiest_node());
  Server* crashed = nullptr;
  int message_count = 0;
  cluster.get_system().send_listener = [&](const Address& sender, const Address& receiver,
                                           const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).has_ping() || message_count++ != message_index)
      return;
    crashed = &find_server(cluster, crashed_end == CrashedEnd::kSender ? sender : receiver);
    cluster.get_system().events.schedule_event({}, [&] { cluster.stop_server(*crashed, true); });
  };
  cluster.run_until("the crash or two commits", [&] {
    return crashed != nullptr || cluster.get_checker().get_committed_tick_count(kRun) >= end_count;
  });
  cluster.get_system().send_listener = nullptr;
  cluster.run_until_committed(kRun, end_count + 20);
  cluster.read_tick(kRun, end_count + 19);
  cluster.check_disks(kRun, 1);
  return crashed != nullptr;
}

void crash_at_each_message(bool is_recovery) {
  for (const CrashedEnd crashed_end : {CrashedEnd::kSender, CrashedEnd::kReceiver}) {
    int message_index = 0;
    while (crash_at_message(message_index, crashed_end, is_recovery)) ++message_index;
    EXPECT_GT(message_index, 40);
  }
}

SIMULATION_TEST(CrashPointTest, SurvivesACrashAtEachMessageOfAnEpochChange) {
  crash_at_each_message(false);
}

SIMULATION_TEST(CrashPointTest, SurvivesACrashAtEachMessageOfARecovery) {
  crash_at_each_message(true);
}

}  // namespace
}  // namespace throng
