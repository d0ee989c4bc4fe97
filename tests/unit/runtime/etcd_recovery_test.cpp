// `throng etcd --recover`, restored backups, and the members that return after either.

#include <gtest/gtest-spi.h>
#include <httplib.h>
#include <sys/prctl.h>

#include <atomic>
#include <cstring>

#include "runtime/etcd/etcd_address.h"
#include "unit/runtime/etcd_fixture.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// As after a kill before the first entry: keeps the records of the checksum, the IDs and a snapshot.
void erase_log_entries(const fs::path& path) {
  const Bytes start = get_system_file_system().open_file(path)->read_range(0, 256);
  size_t size = 0;
  for (int record = 0; record < 3; ++record) size += 8 + (start.at(size) + 7) / 8 * 8;
  fs::resize_file(path, size);
}

TEST_F(EtcdTest, RecoversFromOneMemberOnlyWhenNoOtherRuns) {
  ASSERT_TRUE(write_value(std::nullopt, "archived value"));
  wait_for_database(1);
  kill_member(0);
  kill_member(1);
  EXPECT_FALSE(recover_member(1));
  kill_member(2);
  for (const size_t index : {0, 2}) {
    fs::remove_all(get_data_directory(index));
    start_member(index);
  }
  const std::string database = read_database(1);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(recover_member(1));
  const Bytes archived =
      get_system_file_system().read_file(get_data_directory(1) / "member.before-recovery-1/snap/db");
  EXPECT_TRUE(view_as_text(archived) == database);
  start_member(1);
  for (const size_t index : {1, 0, 2}) EXPECT_EQ(get_value(index), std::pair(Outcome::kSucceeded, Value()));
  EXPECT_TRUE(write_value(std::nullopt, "next"));
  expect_value_on_all_members("next");
  EXPECT_EQ(list_member_ids().size(), kMemberCount);
}

TEST_F(EtcdTest, RecoveryImportsTheValuesOfAnEarlierRelease) {
  // The value is "seed 4242", without a checksum.
  call_method("kv/put", {{"key", encode_etcd_key("key")}, {"value", "c2VlZCA0MjQy"}});
  wait_for_database(1);
  kill_all_members();
  remove_descriptor(1);
  rename_members();
  ASSERT_TRUE(recover_member(1));
  for (const size_t index : {0, 2}) fs::remove_all(get_data_directory(index));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  expect_value_on_all_members("seed 4242");
}

TEST_F(EtcdTest, ARepeatedRecoveryImportsTheSameValuesUntilTheMemberStarts) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  wait_for_database(0);
  kill_all_members();
  remove_descriptor(0);
  ASSERT_TRUE(recover_member(0));
  // As if the recovery had been killed after it archived the data.
  fs::remove_all(get_data_directory(0) / "member");
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0).second, "seed 4242");
  kill_member(0);
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0), std::pair(Outcome::kSucceeded, Value()));
}

TEST_F(EtcdTest, RecoveryImportsNoDamagedValue) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  wait_for_database(0);
  kill_all_members();
  remove_descriptor(0);
  flip_database_bit(0, "seed 4242");
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0), std::pair(Outcome::kSucceeded, Value()));
}

TEST_F(EtcdTest, RecoveryIsRefusedWhileAMemberThatOnlyTheDataNamesRuns) {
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
  EXPECT_EQ(get_value(0).first, Outcome::kSucceeded);
}

TEST_F(EtcdTest, RecoveryGivesMembersNewNames) {
  kill_all_members();
  const std::string previous_url = make_config(0).member_urls[0];
  rename_members();
  EXPECT_TRUE(is_start_refused(make_config(1)));
  // The runbook of earlier releases named another member's previous URL.
  EtcdMemberConfig config = make_config(1);
  config.member_urls = {config.member_urls[1], previous_url};
  config.index = 0;
  ASSERT_TRUE(has_process_succeeded(fork_process([&] { recover_etcd_member(config); })));
  for (const size_t index : {0, 2}) fs::remove_all(get_data_directory(index));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  expect_value_on_all_members("value");
}

TEST_F(EtcdTest, MemberWhoseDataHasTheOldNameOfAnotherDoesNotStart) {
  kill_all_members();
  EtcdMemberConfig config = make_config(1);
  rename_members();
  config.member_urls[0] = make_config(0).member_urls[0];
  EXPECT_TRUE(is_start_refused(config));
  EXPECT_TRUE(has_etcd_data(config.data_directory));
}

TEST_F(EtcdTest, RenamingTwoOfThreeMembersLeavesOneStore) {
  kill_all_members();
  rename_members(2);
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  ASSERT_EQ(get_value(0).first, Outcome::kSucceeded);
  for (const size_t index : {1, 2}) {
    EXPECT_TRUE(is_start_refused(make_config(index))) << index;
    EXPECT_TRUE(has_etcd_data(get_data_directory(index))) << index;
    fs::remove_all(get_data_directory(index));
    start_member(index);
  }
  wait_for_one_store();
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  expect_value_on_all_members("value");
}

TEST_F(EtcdTest, IntactMembersThatStartTogetherWithARecoveredOneEndInOneStore) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_all_members();
  ASSERT_TRUE(recover_member(0));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  wait_for_one_store();
  // Either store may prevail.
  const Value value = get_value().second;
  EXPECT_TRUE(!value || value == "old");
  ASSERT_TRUE(write_value(value, "new"));
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, IntactMembersThatStartAfterARecoveredOneJoinIt) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_all_members();
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  ASSERT_EQ(get_value(0).first, Outcome::kSucceeded);
  // A member that has answered is not restarted.
  EXPECT_TRUE(is_process_etcd(0));
  ASSERT_TRUE(write_value(std::nullopt, "new"));
  for (const size_t index : {1, 2}) {
    start_member(index);
    wait_for_replacement(index);
  }
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, RecoveredMemberJoinsAQuorumThatFormedWithoutIt) {
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_all_members();
  ASSERT_TRUE(recover_member(0));
  for (const size_t index : {1, 2}) start_member(index);
  ASSERT_TRUE(write_value("old", "new"));
  // Their trial starts have ended, so they keep the quorum.
  for (const size_t index : {1, 2}) {
    ASSERT_TRUE(wait_until([&] { return is_process_etcd(index); }, kTimeout));
  }
  for (const size_t index : {1, 2}) ASSERT_EQ(get_value(index).second, "new");
  start_member(0);
  wait_for_replacement(0);
  expect_value_on_all_members("new");
}

TEST_F(EtcdTest, RecoveredMembersThatStartAtOnceEndInOneStore) {
  kill_all_members();
  for (size_t index = 0; index < kMemberCount; ++index) ASSERT_TRUE(recover_member(index));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  wait_for_one_store();
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  expect_value_on_all_members("value");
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

TEST_F(EtcdTest, RemovedMemberWithAnEmptyLogRejoins) {
  kill_all_members();
  erase_log_entries(list_log_files(0).at(0));
  fs::remove(get_data_directory(0) / "member/snap/db");
  ASSERT_TRUE(recover_member(1));
  start_member(1);
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  start_member(0);
  wait_for_replacement(0);
  EXPECT_EQ(get_value(0).second, "value");
}

/// The parameter is the number of members that are restored from copies.
class EtcdBackupTest : public EtcdTest, public testing::WithParamInterface<size_t> {};

TEST_P(EtcdBackupTest, AMajorityOfCopiesFormsAnEmptyStoreThatTheRestJoins) {
  // Each copy's database is ahead of its log, as when a running member is copied.
  for (size_t index = 0; index < GetParam(); ++index) {
    fs::create_directories(get_data_directory(kMemberCount + index) / "member");
    for (const char* name : {"member/wal", "member/throng.json"})
      fs::copy(get_data_directory(index) / name, get_data_directory(kMemberCount + index) / name);
  }
  ASSERT_TRUE(write_value(std::nullopt, "only in the databases"));
  for (size_t index = 0; index < GetParam(); ++index) wait_for_database(index);
  kill_all_members();
  for (size_t index = 0; index < GetParam(); ++index) {
    fs::copy(get_data_directory(index) / "member/snap",
             get_data_directory(kMemberCount + index) / "member/snap");
    restore_member(index, get_data_directory(kMemberCount + index));
  }
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  ASSERT_TRUE(write_value(std::nullopt, "new"));
  expect_value_on_all_members("new");
  for (size_t index = 0; index < kMemberCount; ++index) {
    EXPECT_FALSE(has_member_ended(index));
    EXPECT_TRUE(fs::exists(get_data_directory(index) / "member.replaced/snap/db"));
  }
}

INSTANTIATE_TEST_SUITE_P(Copies, EtcdBackupTest, testing::Values(2, 3));

class EtcdRestoreTest : public EtcdTest {
 protected:
  void SetUp() override {
    EtcdTest::SetUp();
    kill_all_members();
    for (size_t index = 0; index < kMemberCount; ++index) {
      fs::create_directory(get_data_directory(kMemberCount + index));
      fs::rename(get_data_directory(index) / "member", get_data_directory(kMemberCount + index) / "member");
      restore_backup(index);
    }
  }

  void restore_backup(size_t index) const {
    fs::remove_all(get_data_directory(index));
    fs::copy(get_data_directory(kMemberCount + index), get_data_directory(index),
             fs::copy_options::recursive);
  }

  /// Starts the member, and kills it when `is_ready` holds. The etcd of its trial start ends after it, and
  /// holds the socket and the files until then.
  void run_member_until(const EtcdMemberConfig& config, const std::function<bool()>& is_ready) {
    const pid_t group = fork_process([&] {
      ::setpgid(0, 0);
      execute_etcd_member(config);
    });
    EXPECT_TRUE(wait_until(is_ready, kTimeout));
    EXPECT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
    ::kill(group, SIGKILL);
    while (::waitpid(-group, nullptr, 0) > 0) continue;
    EXPECT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 0), 0);
  }

  /// Runs the member until it publishes its token.
  void run_member_alone(size_t index) {
    const EtcdMemberConfig config = make_config(index);
    run_member_until(config, [&] {
      const std::optional<EtcdMemberView> view = EtcdPeers(config).fetch_view(index);
      return view && !view->members.empty();
    });
  }

  /// Kills the member once it has moved its copy aside, and removes any log that it has written since.
  void interrupt_start(const EtcdMemberConfig& config) {
    run_member_until(config, [&] { return fs::exists(config.data_directory / "member.replaced"); });
    fs::remove_all(config.data_directory / "member");
  }

  std::string get_store_id(size_t index) const {
    const EtcdMemberConfig config = make_config(index);
    std::optional<EtcdMemberView> view;
    wait_until([&] { return (view = EtcdPeers(config).fetch_view(index)) && !view->members.empty(); },
               kTimeout);
    return view.value().store_id;
  }
};

TEST_F(EtcdRestoreTest, CopiesThatWereKilledWithoutALogFormAStore) {
  for (size_t index = 0; index < kMemberCount; ++index) interrupt_start(make_config(index));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  ASSERT_NO_FATAL_FAILURE(wait_for_one_store());
  for (size_t index = 0; index < kMemberCount; ++index)
    EXPECT_TRUE(fs::exists(get_data_directory(index) / "member.replaced/wal"));
}

TEST_F(EtcdRestoreTest, CopiesThatHaveStartedAloneFormOneStore) {
  for (const size_t index : {0, 1}) run_member_alone(index);
  for (const size_t index : {1, 0}) start_member(index);
  EXPECT_TRUE(write_value(std::nullopt, "new"));
}

TEST_F(EtcdRestoreTest, CopiesThatWereKilledWithAnEmptyLogFormOneStore) {
  for (const size_t index : {0, 1}) {
    run_member_alone(index);
    erase_log_entries(list_log_files(index).at(0));
  }
  for (const size_t index : {1, 0}) start_member(index);
  EXPECT_TRUE(write_value(std::nullopt, "new"));
}

TEST_F(EtcdRestoreTest, APartlyReplayedMemberListIsNoMajority) {
  // A member sends two requests per check, and counts the members only after the first 500 ms.
  constexpr int kRequestCount = 8;
  constexpr auto kCountDelay = std::chrono::seconds(1);
  const EtcdMemberConfig config = make_config(0);
  const fs::path wrapper = get_data_directory(kMemberCount) / "etcd";
  std::ofstream(wrapper) << "#!/bin/sh\n: > \"$0.started\"\nexec /bin/sleep 600\n";
  fs::permissions(wrapper, fs::perms::owner_all);
  const pid_t member = fork_process([&] {
    ::setenv("PATH", wrapper.parent_path().c_str(), 1);
    execute_etcd_member(config);
  });
  EXPECT_TRUE(wait_until([&] { return fs::exists(wrapper.string() + ".started"); }, kTimeout));

  // The peer port of an etcd that has applied only its first entry.
  const std::string peer_url = get_advertised_urls(config, 0).peer;
  const Clock::time_point count_start_time = Clock::now() + kCountDelay;
  std::atomic<int> request_count = 0;
  httplib::Server peer_port;
  peer_port.Get("/members", [&](const httplib::Request&, httplib::Response& response) {
    if (Clock::now() > count_start_time) ++request_count;
    response.set_content(fmt::format(R"([{{"id": 1, "peerURLs": ["{}"]}}])", peer_url), "application/json");
  });
  peer_port.set_address_family(AF_UNIX).set_keep_alive_max_count(1);
  const std::string socket_path = get_peer_http_url(config, peer_url).substr(std::strlen("unix://"));
  fs::remove(socket_path);
  ASSERT_TRUE(peer_port.bind_to_port(socket_path, 1));
  const std::jthread listener([&] { peer_port.listen_after_bind(); });
  while (!peer_port.is_running()) std::this_thread::yield();
  EXPECT_TRUE(wait_until([&] { return request_count >= kRequestCount; }, kTimeout));
  EXPECT_TRUE(read_etcd_successor_token(config.data_directory));
  ::kill(member, SIGKILL);
  EXPECT_FALSE(has_process_succeeded(member));
  peer_port.stop();
}

using EtcdKnownIssueTest = EtcdTest;

// etcd-empty-log-no-quorum.
TEST_F(EtcdKnownIssueTest, ABootstrapThatWasKilledWithEmptyLogsCanBeRepeated) {
  kill_all_members();
  for (size_t index = 0; index < kMemberCount; ++index) {
    erase_log_entries(list_log_files(index).at(0));
    fs::remove(get_data_directory(index) / "member/snap/db");
  }
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index, true);
  const Outcome outcome = get_value(std::nullopt, std::chrono::seconds(10)).first;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kSucceeded), "outcome");
}

TEST_F(EtcdTest, ALogIsEmptyOnlyWithoutEntries) {
  kill_all_members();
  const fs::path path = list_log_files(0).at(0);
  EXPECT_FALSE(is_etcd_log_empty(get_data_directory(0)));
  erase_log_entries(path);
  EXPECT_TRUE(is_etcd_log_empty(get_data_directory(0)));
  // etcd preallocates the file.
  fs::resize_file(path, 1 << 20);
  EXPECT_TRUE(is_etcd_log_empty(get_data_directory(0)));
  // A log without its first records is damaged.
  fs::resize_file(path, 0);
  fs::resize_file(path, 1 << 20);
  EXPECT_FALSE(is_etcd_log_empty(get_data_directory(0)));
}

TEST_F(EtcdRestoreTest, ASecondRestoreOfAMajorityFormsAnotherStore) {
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  ASSERT_NO_FATAL_FAILURE(wait_for_one_store());
  ASSERT_TRUE(write_value(std::nullopt, "first"));
  const std::string first_store_id = get_store_id(2);
  kill_all_members();
  start_member(2);
  get_store_id(2);
  for (const size_t index : {0, 1}) {
    restore_backup(index);
    start_member(index);
  }
  ASSERT_NO_FATAL_FAILURE(wait_for_one_store());
  EXPECT_NE(get_store_id(2), first_store_id);
  expect_value_on_all_members(std::nullopt);
}

TEST_F(EtcdRestoreTest, TheCopyOfASoleMemberStartsAfterAnInterruption) {
  EtcdMemberConfig config = make_config(0);
  config.member_urls.resize(1);
  ASSERT_TRUE(has_process_succeeded(fork_process([&] { recover_etcd_member(config); })));
  fs::remove_all(get_data_directory(kMemberCount) / "member");
  fs::rename(get_data_directory(0) / "member", get_data_directory(kMemberCount) / "member");
  restore_backup(0);
  // A wrapper of etcd ends the start where a kill could.
  const fs::path wrapper = get_data_directory(kMemberCount) / "etcd";
  std::ofstream(wrapper) << "#!/bin/sh\nexit 1\n";
  fs::permissions(wrapper, fs::perms::owner_all);
  ASSERT_FALSE(has_process_succeeded(fork_process([&] {
    ::setenv("PATH", wrapper.parent_path().c_str(), 1);
    execute_etcd_member(config);
  })));
  ASSERT_TRUE(fs::exists(get_data_directory(0) / "member.replaced"));
  start_member(config);
  EXPECT_EQ(get_value(0).first, Outcome::kSucceeded);
}

}  // namespace
}  // namespace throng
