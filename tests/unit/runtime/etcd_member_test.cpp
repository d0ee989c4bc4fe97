// How a member starts, with intact, old, damaged or no data.

#include "unit/runtime/etcd_fixture.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

TEST_F(EtcdTest, RestartedMemberKeepsItsIdAndCompletesAQuorum) {
  const std::set<std::string> ids = list_member_ids();
  Value current;
  for (const int delay_ms : {0, 50, 200}) {
    kill_member(0);
    ASSERT_TRUE(write_value(current, std::to_string(delay_ms)));
    current = std::to_string(delay_ms);
    start_member(0);
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
    kill_member(1);
    ASSERT_EQ(get_value(0).second, current);
    start_member(1);
    ASSERT_EQ(get_value(1).second, current);
  }
  EXPECT_EQ(list_member_ids(), ids);
}

TEST_F(EtcdTest, MemberWithAnOldDiskRejoinsWithTheCurrentData) {
  Value current;
  // Without its descriptor, the data is no evident copy.
  for (const bool has_descriptor : {true, false}) {
    kill_member(0);
    const fs::path backup = get_data_directory(kMemberCount);
    fs::copy(get_data_directory(0), backup, fs::copy_options::recursive);
    start_member(0);
    const Value previous = std::exchange(current, has_descriptor ? "first" : "second");
    ASSERT_TRUE(write_value(previous, current));
    ASSERT_EQ(get_value(0).second, current);
    kill_member(0);
    restore_member(0, backup);
    if (!has_descriptor) remove_descriptor(0);
    start_member(0);
    EXPECT_EQ(get_value(0).second, current);
    wait_for_descriptor(0);
  }
}

TEST_F(EtcdTest, CopiedMemberFormsNoQuorumWithALaggingMember) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_all_members();
  fs::copy(get_data_directory(0), get_data_directory(kMemberCount), fs::copy_options::recursive);
  for (const size_t index : {0, 1}) start_member(index);
  ASSERT_TRUE(write_value("old", "new"));
  kill_all_members();
  restore_member(0, get_data_directory(kMemberCount));
  for (const size_t index : {0, 2}) start_member(index);
  EXPECT_EQ(get_value(std::nullopt, std::chrono::seconds(3)).first, Outcome::kUnavailable);
  start_member(1);
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, MemberWithDamagedDataIsReplacedAndTheDataKept) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  kill_member(0);
  std::ofstream(get_data_directory(0) / "member/snap/db") << std::string(1 << 16, 'x');
  start_member(0);
  EXPECT_EQ(get_value(0).second, "value");
  EXPECT_TRUE(fs::exists(get_data_directory(0) / "member.replaced/wal"));
}

TEST_F(EtcdTest, MemberWhoseIdWasReplacedRejoins) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  kill_member(0);
  const fs::path backup = get_data_directory(kMemberCount);
  fs::rename(get_data_directory(0), backup);
  start_member(0);
  ASSERT_EQ(get_value(0).second, "value");
  kill_member(0);
  restore_member(0, backup);
  start_member(0);
  EXPECT_EQ(get_value(0).second, "value");
}

TEST_F(EtcdTest, IndexOfARunningMemberIsRefused) {
  const std::set<std::string> ids = list_member_ids();
  EtcdMemberConfig config = make_config(0);
  config.data_directory = get_data_directory(kMemberCount);
  EXPECT_FALSE(has_process_succeeded(fork_process([&] { execute_etcd_member(config); })));
  EXPECT_EQ(get_value(0).first, Outcome::kSucceeded);
  EXPECT_EQ(list_member_ids(), ids);
}

TEST_F(EtcdTest, MemberWithAnEmptyDiskFormsNoQuorumWithALaggingMember) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_member(2);
  ASSERT_TRUE(write_value("old", "new"));
  kill_member(0);
  kill_member(1);
  fs::remove_all(get_data_directory(0));
  start_member(0);
  start_member(2);
  EXPECT_EQ(get_value(std::nullopt, std::chrono::seconds(3)).first, Outcome::kUnavailable);
  start_member(1);
  EXPECT_EQ(get_value(0).second, "new");
}

TEST_F(EtcdTest, MemberWithoutLogFilesFormsNoQuorumWithALaggingMember) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_member(2);
  ASSERT_TRUE(write_value("old", "new"));
  kill_all_members();
  for (const fs::path& path : list_log_files(0)) fs::rename(path, path.parent_path() / "0.tmp");
  start_member(0);
  start_member(2);
  EXPECT_EQ(get_value(std::nullopt, std::chrono::seconds(3)).first, Outcome::kUnavailable);
  start_member(1);
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, JoiningMemberServesOnlyAfterItsLastRestart) {
  kill_member(0);
  fs::remove_all(get_data_directory(0));
  start_member(0);
  EtcdClient client({make_config(0).member_urls[0]}, std::nullopt);
  ASSERT_TRUE(wait_until([&] { return client.probe_read(); }, kTimeout));
  EXPECT_TRUE(is_process_etcd(0));
}

TEST_F(EtcdTest, MemberWhoseJoinWasInterruptedCompletesAQuorum) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  kill_member(0);
  fs::remove_all(get_data_directory(0) / "member");
  {
    const EtcdMemberConfig config = make_config(0);
    EtcdPeers peers(config);
    const auto is_registered = [&] {
      const std::optional<EtcdMemberView> member = peers.commit_barrier();
      return member && peers.replace_member(*member);
    };
    ASSERT_TRUE(wait_until(is_registered, kTimeout));
  }
  kill_member(1);
  start_member(0);
  EXPECT_EQ(get_value(0).second, "value");
}

TEST_F(EtcdTest, MembersJoinOneAtATime) {
  kill_all_members();
  for (const size_t index : {1, 2}) fs::remove_all(get_data_directory(index));
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  ASSERT_EQ(get_value(0).first, Outcome::kSucceeded);
  for (const size_t index : {1, 2}) start_member(index);
  const EtcdMemberConfig config = make_config(0);
  const EtcdPeers peers(config);
  std::ptrdiff_t max_unstarted_count = 0;
  const auto have_all_started = [&] {
    const nlohmann::json members = peers.fetch_view(0).value_or(EtcdMemberView()).members;
    const auto count =
        std::ranges::count_if(members, [](const auto& entry) { return !entry.contains("name"); });
    max_unstarted_count = std::max(max_unstarted_count, count);
    return members.size() == kMemberCount && count == 0;
  };
  ASSERT_TRUE(wait_until(have_all_started, 4 * kTimeout));
  EXPECT_LE(max_unstarted_count, 1);
}

TEST_F(EtcdTest, RemovesALogFileSoonAfterItIsFull) {
  const fs::path first_path = list_log_files(0).at(0);
  // The comparison fails, so that only the log grows.
  const nlohmann::json request = make_swap_request("key", std::string(1'000'000, 'x'), "value");
  while (list_log_files(0).back() == first_path) call_method("kv/txn", request);
  for (int count = 0; count < 200; ++count) call_method("kv/put", {{"key", encode_etcd_key("other")}});
  // etcd looks for such files every 30 s.
  EXPECT_TRUE(wait_until([&] { return !fs::exists(first_path); }, 4 * kTimeout));
}

TEST_F(EtcdTest, DataOfAnotherMemberAndASingleUrlAreRefused) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  wait_for_database(0);
  kill_all_members();
  EtcdMemberConfig config = make_config(1);
  config.data_directory = get_data_directory(0);
  EXPECT_TRUE(is_start_refused(config));
  config = make_config(0);
  config.member_urls.resize(1);
  EXPECT_TRUE(is_start_refused(config));
  config.data_directory = get_data_directory(kMemberCount);
  EXPECT_TRUE(is_start_refused(config));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  expect_value_on_all_members("value");
  EXPECT_FALSE(fs::exists(get_data_directory(0) / "member.replaced"));
}

TEST_F(EtcdTest, FilesOfTheOperatorInTheMemberDirectoryStay) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  const fs::path directory = get_data_directory(0) / "member";
  get_system_file_system().replace_file(directory / "key.pem", {});
  // The member joins again, first with a database that has no log, and then without data.
  for (const bool has_database : {true, false}) {
    kill_member(0);
    fs::remove_all(directory / "wal");
    if (!has_database) fs::remove_all(directory / "snap");
    start_member(0);
    ASSERT_EQ(get_value(0).second, "value");
    ASSERT_TRUE(fs::exists(directory / "key.pem"));
    EXPECT_TRUE(fs::exists(get_data_directory(0) / "member.replaced/snap"));
  }
}

}  // namespace
}  // namespace throng
