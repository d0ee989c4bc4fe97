// Members whose values differ from the others', and intact ones that must not be taken for such.

#include "runtime/etcd/etcd_monitor.h"
#include "unit/runtime/etcd_fixture.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

TEST_F(EtcdTest, DamagedValueIsNotReadAndItsMemberExitsAndRejoins) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  wait_for_database(0);
  kill_all_members();
  flip_database_bit(0, "seed 4242");
  // It starts before the others have a quorum with which it could be compared.
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  EXPECT_EQ(read_from_first_member(0), "seed 4242");
  wait_for_replacement(0);
  expect_value_on_all_members("seed 4242");
}

TEST_F(EtcdTest, DamagedValueWithoutAChecksumIsNotRead) {
  // As an earlier release stored it. The value is "seed 4242".
  call_method("kv/put", {{"key", encode_etcd_key("key")}, {"value", "c2VlZCA0MjQy"}});
  wait_for_database(0);
  kill_all_members();
  flip_database_bit(0, "seed 4242");
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  EXPECT_EQ(read_from_first_member(0), "seed 4242");
}

TEST_F(EtcdTest, DamagedMemberIsReplacedAtItsStart) {
  // The damaged value is not on the first page of a scan.
  for (int index = 0; index < 70; ++index)
    call_method("kv/put", {{"key", encode_etcd_key(std::to_string(index))}});
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  wait_for_database(0);
  kill_member(0);
  flip_database_bit(0, "seed 4242");
  ASSERT_EQ(get_value(1).second, "seed 4242");
  start_member(0);
  wait_for_replacement(0);
  expect_value_on_all_members("seed 4242");
}

TEST_F(EtcdTest, ValueThatIsDamagedOnAllMembersIsDeleted) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  for (size_t index = 0; index < kMemberCount; ++index) wait_for_database(index);
  kill_all_members();
  for (size_t index = 0; index < kMemberCount; ++index) flip_database_bit(index, "seed 4242");
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  EXPECT_EQ(get_value(), std::pair(Outcome::kSucceeded, Value()));
  EXPECT_TRUE(write_value(std::nullopt, "restored"));
}

TEST_F(EtcdTest, ValueThatIsDamagedOnAllRunningMembersIsDeleted) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  for (size_t index = 0; index < kMemberCount; ++index) wait_for_database(index);
  kill_all_members();
  for (size_t index = 1; index < kMemberCount; ++index) flip_database_bit(index, "seed 4242");
  for (size_t index = 1; index < kMemberCount; ++index) start_member(index);
  EXPECT_EQ(get_value(), std::pair(Outcome::kSucceeded, Value()));
  EXPECT_TRUE(write_value(std::nullopt, "restored"));
}

TEST_F(EtcdTest, DamagedMajorityDoesNotOutvoteTheIntactMember) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  for (size_t index = 0; index < kMemberCount; ++index) wait_for_database(index);
  kill_all_members();
  for (const size_t index : {0, 1}) flip_database_bit(index, "seed 4242");
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  const EtcdMemberConfig config = make_config(2);
  EtcdPeers peers(config);
  for (size_t index = 0; index < kMemberCount; ++index) {
    ASSERT_TRUE(
        wait_until([&] { return is_process_etcd(index) && peers.get_client(index).probe_read(); }, kTimeout));
  }
  EXPECT_NE(EtcdMonitor(config).check_member(), EtcdMonitor::Health::kRejected);
  EXPECT_EQ(get_values("key"), (MetadataStore::Values{{"key", "seed 4242"}}));
}

TEST_F(EtcdTest, StalledMemberIsRejectedUnlessASnapshotArrives) {
  const EtcdMemberConfig config = make_config(2);
  const EtcdMemberView view = EtcdPeers(config).fetch_view(2).value();
  kill_member(2);
  // It stands for a member that runs and appends nothing to its log.
  httplib::Server peer_port;
  peer_port.Get("/members", [&](const httplib::Request&, httplib::Response& response) {
    response.set_header("X-Etcd-Cluster-ID", view.store_id);
    response.set_content(view.members.dump(), "application/json");
  });
  const fs::path socket_path = get_data_directory(0).parent_path() / "a/b/etcd-2:1";
  fs::remove(socket_path);
  peer_port.set_address_family(AF_UNIX).set_keep_alive_max_count(1);
  ASSERT_TRUE(peer_port.bind_to_port(socket_path.string(), 1));
  const std::jthread thread([&] { peer_port.listen_after_bind(); });
  EtcdMonitor monitor(config);
  const auto is_rejected = [&] { return monitor.check_member() == EtcdMonitor::Health::kRejected; };
  const auto is_rejected_during_transfer = [&] {
    std::ofstream(get_data_directory(2) / "member/snap/tmp1", std::ios::app) << 'x';
    return is_rejected();
  };
  EXPECT_FALSE(wait_until(is_rejected_during_transfer, kRejectionDelay));
  EXPECT_TRUE(wait_until(is_rejected, 2 * kTimeout));
  peer_port.stop();
}

TEST_F(EtcdTest, MemberThatStartsWithoutALinkToTheLeaderKeepsItsData) {
  const std::set<std::string> ids = list_member_ids();
  kill_member(0);
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  const nlohmann::json leader_id =
      call_method("maintenance/status", nlohmann::json::object()).value("leader", "");
  const nlohmann::json members = call_method("cluster/member/list", nlohmann::json::object()).at("members");
  // In another directory, the member reaches only the sockets that are linked there.
  EtcdMemberConfig config = make_config(0);
  const fs::path directory = get_data_directory(0).parent_path() / "a/c";
  for (std::string& url : config.member_urls)
    url = "unix://" + (directory / fs::path(url).filename()).string();
  create_private_directory(directory);
  const auto link_sockets = [&](bool is_leader) {
    for (const nlohmann::json& member : members) {
      const std::string name = member.at("name");
      if (name == "etcd-0" || (member.at("ID") == leader_id) != is_leader) continue;
      for (const char* port : {":0", ":1"})
        fs::create_symlink("../b/" + name + port, directory / (name + port));
    }
  };
  link_sockets(false);
  start_member(config);
  std::this_thread::sleep_for(kRejectionDelay);
  link_sockets(true);
  fs::remove(directory / "../b/etcd-0:1");
  fs::create_symlink(directory / "etcd-0:1", directory / "../b/etcd-0:1");
  EtcdClient client({config.member_urls[0]}, std::nullopt);
  EXPECT_TRUE(wait_until([&] { return client.probe_read(); }, 2 * kTimeout));
  EXPECT_EQ(list_member_ids(), ids);
}

TEST(EtcdMonitorTest, LimitsTheKeysOfEachScanRequest) {
  const TemporaryDirectory directory;
  httplib::Server server;
  std::atomic<int> limit = 0;
  server.Post("/v3/kv/range", [&](const httplib::Request& request, httplib::Response& response) {
    if (const auto body = nlohmann::json::parse(request.body); body.contains("range_end"))
      limit = body.value("limit", INT_MAX);
    response.set_content(R"({"header": {}})", "application/json");
  });
  const std::string socket_path = directory.get_path() / "etcd:0";
  const std::string url = "unix://" + socket_path;
  ASSERT_TRUE(server.set_address_family(AF_UNIX).bind_to_port(socket_path, 1));
  const std::jthread thread([&] { server.listen_after_bind(); });
  ASSERT_TRUE(wait_until([&] { return server.is_running(); }, std::chrono::seconds(30)));
  const EtcdMemberConfig config{.member_urls = {url, url}, .data_directory = directory.get_path()};
  const auto has_scanned = [&] {
    return EtcdMonitor(config).check_member() == EtcdMonitor::Health::kServing && limit > 0;
  };
  EXPECT_TRUE(wait_until(has_scanned, std::chrono::seconds(30)));
  EXPECT_LE(limit, 32);
  server.stop();
}

}  // namespace
}  // namespace throng
