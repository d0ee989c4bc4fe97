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

TEST_F(EtcdTest, MemberWhoseBackupIsNewerThanTheOthersAdoptsTheirValues) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_all_members();
  for (const size_t index : {1, 2})
    fs::copy(get_data_directory(index), get_data_directory(kMemberCount + index),
             fs::copy_options::recursive);
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  // More entries than the others commit after their restore.
  for (int count = 0; count < 50; ++count) call_method("kv/put", {{"key", encode_etcd_key("other")}});
  ASSERT_TRUE(write_value("old", "only in one backup"));
  wait_for_database(0);
  kill_all_members();
  const std::vector directories = {get_data_directory(1), get_data_directory(0), get_data_directory(2)};
  EXPECT_FALSE(is_inconsistent_etcd_backup(directories));
  for (const size_t index : {1, 2}) restore_member(index, get_data_directory(kMemberCount + index));
  EXPECT_TRUE(is_inconsistent_etcd_backup(directories));
  EXPECT_EQ(sort_etcd_data_by_recency(directories).front(), 1);
  for (const size_t index : {1, 2}) start_member(index);
  ASSERT_TRUE(write_value("old", "new"));
  start_member(0);
  wait_for_replacement(0);
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, MemberIsNotRejectedWhileASnapshotArrives) {
  // As a member of another cluster, member 2 appends nothing to its log.
  kill_all_members();
  fs::remove_all(get_data_directory(0));
  ASSERT_TRUE(recover_member(0));
  const EtcdMemberConfig config = make_config(2);
  start_member(config);
  ASSERT_TRUE(wait_until([&] { return EtcdPeers(config).is_own_member_running(); }, kTimeout));
  start_member(0);
  ASSERT_TRUE(write_value(std::nullopt, "new"));
  for (const auto end_time = Clock::now() + kRejectionDelay; Clock::now() < end_time;) {
    std::ofstream(get_data_directory(2) / "member/snap/tmp1", std::ios::app) << 'x';
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  EXPECT_FALSE(fs::exists(get_data_directory(2) / "member.replaced"));
  wait_for_replacement(2);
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
  httplib::Server server;
  std::atomic<int> limit = 0;
  server.Post("/v3/kv/range", [&](const httplib::Request& request, httplib::Response& response) {
    if (const auto body = nlohmann::json::parse(request.body); body.contains("range_end"))
      limit = body.value("limit", INT_MAX);
    response.set_content(R"({"header": {}})", "application/json");
  });
  const std::string url = fmt::format("http://127.0.0.1:{}", server.bind_to_any_port("127.0.0.1"));
  const std::jthread thread([&] { server.listen_after_bind(); });
  ASSERT_TRUE(wait_until([&] { return server.is_running(); }, std::chrono::seconds(30)));
  const TemporaryDirectory directory;
  const EtcdMemberConfig config{.member_urls = {url, url}, .data_directory = directory.get_path()};
  const auto has_scanned = [&] {
    return EtcdMonitor(config, std::nullopt).check_member() == EtcdMonitor::Health::kServing && limit > 0;
  };
  EXPECT_TRUE(wait_until(has_scanned, std::chrono::seconds(30)));
  EXPECT_LE(limit, 32);
  server.stop();
}

}  // namespace
}  // namespace throng
