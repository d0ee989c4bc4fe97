// `throng etcd --recover`, and the members that return after it.

#include "unit/runtime/etcd_fixture.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

TEST_F(EtcdTest, RecoversFromOneMemberOnlyWhenNoOtherRuns) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  ASSERT_TRUE(write_value("value", "last"));
  ASSERT_EQ(get_value(1).second, "last");
  kill_member(0);
  kill_member(1);
  EXPECT_FALSE(recover_member(1));
  kill_member(2);
  for (const size_t index : {0, 2}) {
    fs::remove_all(get_data_directory(index));
    start_member(index);
  }
  ASSERT_TRUE(recover_member(1));
  start_member(1);
  for (const size_t index : {1, 0, 2}) EXPECT_EQ(get_value(index).second, "last");
  EXPECT_TRUE(write_value("last", "next"));
  for (size_t index = 0; index < kMemberCount; ++index) EXPECT_EQ(get_value(index).second, "next");
  EXPECT_EQ(list_member_ids().size(), kMemberCount);
}

TEST_F(EtcdTest, RecoveryOfRenamedMembersRequiresThePreviousUrlOfAnother) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  wait_for_database(1);
  kill_all_members();
  const std::string previous_url = make_config(0).member_urls[0];
  rename_members();
  // This is also what the data of another cluster looks like.
  EXPECT_FALSE(recover_member(1));
  EXPECT_TRUE(is_start_refused(make_config(1)));
  EtcdMemberConfig config = make_config(1);
  config.member_urls = {config.member_urls[1]};
  config.index = 0;
  EXPECT_FALSE(has_process_succeeded(fork_process([&] { recover_etcd_member(config); })));
  config.member_urls.push_back(previous_url);
  ASSERT_TRUE(has_process_succeeded(fork_process([&] { recover_etcd_member(config); })));
  for (const size_t index : {0, 2}) fs::remove_all(get_data_directory(index));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  expect_value_on_all_members("value");
}

TEST_F(EtcdTest, RecoveryIsRefusedWhileAMemberThatOnlyTheDataNamesRuns) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  wait_for_database(0);
  kill_member(0);
  kill_member(1);
  EtcdMemberConfig config = make_config(0);
  const auto recover_with_config = [&] {
    return has_process_succeeded(fork_process([&] { recover_etcd_member(config); }));
  };
  for (const size_t url_count : {2, 1}) {
    config.member_urls.resize(url_count);
    ASSERT_FALSE(recover_with_config()) << url_count;
  }
  kill_member(2);
  ASSERT_TRUE(recover_with_config());
  start_member(config);
  EXPECT_EQ(get_value(0).second, "value");
}

TEST_F(EtcdTest, RecoveryGivesMembersNewNames) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  wait_for_database(0);
  kill_all_members();
  rename_members(2);
  EXPECT_TRUE(is_start_refused(make_config(0)));
  for (const size_t index : {1, 2}) fs::remove_all(get_data_directory(index));
  ASSERT_TRUE(recover_member(0));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  expect_value_on_all_members("value");
}

TEST_F(EtcdTest, MemberWhoseDataHasTheOldNameOfAnotherDoesNotStart) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  wait_for_database(1);
  kill_all_members();
  EtcdMemberConfig config = make_config(1);
  rename_members();
  config.member_urls[0] = make_config(0).member_urls[0];
  EXPECT_TRUE(is_start_refused(config));
  EXPECT_TRUE(has_etcd_data(config.data_directory));
}

TEST_F(EtcdTest, RecoveryDeletesADamagedValue) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  wait_for_database(0);
  kill_all_members();
  flip_database_bit(0, "seed 4242");
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0), std::pair(Outcome::kSucceeded, Value()));
}

TEST_F(EtcdTest, MemberWhoseLogIsOlderThanItsDatabaseDoesNotVoteButCanBeRecovered) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_member(2);
  const fs::path log_directory = get_data_directory(0) / "member/wal";
  fs::copy(log_directory, get_data_directory(kMemberCount));
  ASSERT_TRUE(write_value("old", "only in the database"));
  wait_for_database(0);
  kill_all_members();
  fs::remove_all(log_directory);
  fs::rename(get_data_directory(kMemberCount), log_directory);
  start_member(0);
  start_member(2);
  EXPECT_EQ(get_value(std::nullopt, std::chrono::seconds(3)).first, Outcome::kUnavailable);
  kill_all_members();
  ASSERT_TRUE(recover_member(0));
  start_with_recovered_member();
  expect_value_on_all_members("only in the database");
  ASSERT_TRUE(write_value("only in the database", "new"));
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, IntactMembersThatStartWithARecoveredOneJoinIt) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  wait_for_database(0);
  kill_all_members();
  ASSERT_TRUE(recover_member(0));
  start_with_recovered_member();
  // A member that has answered is not restarted.
  EXPECT_TRUE(is_process_etcd(0));
  ASSERT_TRUE(wait_until(
      [&] {
        return fs::exists(get_data_directory(1) / "member.replaced") &&
               fs::exists(get_data_directory(2) / "member.replaced");
      },
      4 * kTimeout));
  expect_value_on_all_members("value");
}

TEST_F(EtcdTest, RecoveredMemberDoesNotRemoveARunningQuorum) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  wait_for_database(0);
  kill_all_members();
  ASSERT_TRUE(recover_member(0));
  for (const size_t index : {1, 2}) start_member(index);
  // More entries than the recovery has written.
  for (int count = 0; count < 100; ++count) call_method("kv/put", {{"key", encode_etcd_key("other")}});
  ASSERT_TRUE(write_value("old", "new"));
  // Their trial starts have ended, so they keep the quorum.
  for (const size_t index : {1, 2}) {
    ASSERT_TRUE(wait_until([&] { return is_process_etcd(index); }, kTimeout));
  }
  for (const size_t index : {1, 2}) ASSERT_EQ(get_value(index).second, "new");
  EXPECT_TRUE(is_start_refused(make_config(0)));
  for (const size_t index : {1, 2}) EXPECT_EQ(get_value(index).second, "new");
  kill_all_members();
  EXPECT_TRUE(is_start_refused(make_config(0)));
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0).second, "old");
}

TEST_F(EtcdTest, RecoveredMembersThatStartAtOnceLeaveAtMostOneStore) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  expect_value_on_all_members("value");
  kill_all_members();
  for (size_t index = 0; index < kMemberCount; ++index) ASSERT_TRUE(recover_member(index));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  std::set<size_t> ended_members;
  const auto have_members_ended = [&] {
    for (size_t index = 0; index < kMemberCount; ++index) {
      if (has_member_ended(index)) ended_members.insert(index);
    }
    return ended_members.size() + 1 >= kMemberCount;
  };
  ASSERT_TRUE(wait_until(have_members_ended, kTimeout));
  kill_all_members();
  for (const size_t index : ended_members) EXPECT_TRUE(is_start_refused(make_config(index))) << index;
  ASSERT_TRUE(recover_member(*ended_members.begin()));
  start_member(*ended_members.begin());
  EXPECT_EQ(get_value().second, "value");
}

TEST_F(EtcdTest, MemberThatMissedARecoveryRejoins) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_all_members();
  for (const size_t index : {0, 1}) fs::remove_all(get_data_directory(index));
  ASSERT_TRUE(recover_member(0));
  for (const size_t index : {0, 1}) start_member(index);
  ASSERT_EQ(get_value(1).first, Outcome::kSucceeded);
  ASSERT_TRUE(write_value(std::nullopt, "new"));
  start_member(2);
  wait_for_replacement(2);
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, RecoveryKeepsAWriteWhoseCommitTheLogDoesNotRecord) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  wait_for_database(0);
  const fs::path database = get_data_directory(0) / "member/snap/db";
  kill_member(0);
  fs::copy(database, get_data_directory(kMemberCount));
  start_member(0);
  ASSERT_EQ(get_value(0).second, "old");
  ASSERT_TRUE(write_value("old", "last"));
  ASSERT_EQ(get_value(0).second, "last");
  kill_all_members();
  // As after a crash before the database has stored the write.
  fs::rename(get_data_directory(kMemberCount), database);
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0).second, "last");
}

TEST_F(EtcdTest, RemovedMemberWithAnEmptyLogRejoins) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  ASSERT_EQ(get_value(1).second, "value");
  kill_all_members();
  // As after a join that ended before the first entry: the records of the checksum, the IDs and a snapshot.
  const fs::path path = list_etcd_log_files(get_data_directory(0)).at(0);
  const Bytes start = get_system_file_system().open_file(path)->read_range(0, 256);
  size_t size = 0;
  for (int record = 0; record < 3; ++record) size += 8 + (start.at(size) + 7) / 8 * 8;
  fs::resize_file(path, size);
  fs::remove(get_data_directory(0) / "member/snap/db");
  ASSERT_TRUE(recover_member(1));
  start_member(1);
  ASSERT_EQ(get_value(1).second, "value");
  start_member(0);
  wait_for_replacement(0);
  EXPECT_EQ(get_value(0).second, "value");
}

}  // namespace
}  // namespace throng
