#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "runtime/etcd/etcd_client.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_member.h"
#include "runtime/etcd/etcd_monitor.h"
#include "runtime/etcd/etcd_values.h"
#include "storage/file_system.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;
using Outcome = MetadataStore::Outcome;
using Value = MetadataStore::Value;

constexpr size_t kMemberCount = 3;
constexpr auto kTimeout = std::chrono::seconds(30);
/// Longer than the monitor takes to reject a member that stores nothing.
constexpr auto kRejectionDelay = std::chrono::seconds(14);

/// Three real etcd members.
class EtcdTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kMemberCount; ++index) {
      urls_.push_back(fmt::format("unix://{}/a/b/etcd-{}:0", directory_.get_path().string(), index));
    }
    for (size_t index = 0; index < kMemberCount; ++index) start_member(index, true);
    for (size_t index = 0; index < kMemberCount; ++index)
      ASSERT_EQ(get_value(index).first, Outcome::kSucceeded);
  }

  void TearDown() override {
    for (size_t index = 0; index < kMemberCount; ++index) kill_member(index);
  }

  fs::path get_data_directory(size_t index) const { return directory_.get_path() / std::to_string(index); }

  /// Runs `function` in a child process. No other thread exists between the calls of this fixture, so forking
  /// is safe.
  static pid_t fork_process(const std::function<void()>& function) {
    const pid_t parent = ::getpid();
    if (const pid_t child = ::fork(); child != 0) return child;
    try {
      bind_lifetime_to_parent(parent);
      function();
      std::_Exit(EXIT_SUCCESS);
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
    std::_Exit(EXIT_FAILURE);
  }

  static bool has_process_succeeded(pid_t pid) {
    int wait_status = 0;
    return ::waitpid(pid, &wait_status, 0) == pid && wait_status == 0;
  }

  static bool is_start_refused(const EtcdMemberConfig& config) {
    return has_process_succeeded(fork_process([&] {
      try {
        // It ends a member that starts.
        ::alarm(kTimeout.count());
        execute_etcd_member(config);
      } catch (const InputError& error) {
        fmt::print(stderr, "{}\n", error.what());
      }
    }));
  }

  bool is_process_etcd(size_t index) const {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", pids_[index])) >> name;
    return name == "etcd";
  }

  EtcdMemberConfig make_config(size_t index, bool is_bootstrap = false) const {
    return {urls_, index, "", get_data_directory(index), std::nullopt, is_bootstrap};
  }

  void start_member(const EtcdMemberConfig& config) {
    pids_[config.index] = fork_process([&] { execute_etcd_member(config); });
  }

  void start_member(size_t index, bool is_bootstrap = false) {
    start_member(make_config(index, is_bootstrap));
  }

  bool recover_member(size_t index) {
    return has_process_succeeded(fork_process([&] { recover_etcd_member(make_config(index)); }));
  }

  /// Repeats the request until it succeeds.
  nlohmann::json call_method(const std::string& method, const nlohmann::json& request) {
    EtcdClient client(urls_, std::nullopt);
    std::optional<nlohmann::json> response;
    wait_until(
        [&] {
          return (response = client.call_method(method, request, Clock::now() + kTimeout / 10)).has_value();
        },
        kTimeout);
    return response.value();
  }

  std::set<std::string> list_member_ids() {
    std::set<std::string> ids;
    const nlohmann::json list = call_method("cluster/member/list", nlohmann::json::object());
    for (const nlohmann::json& member : list.at("members")) ids.insert(member.at("ID").get<std::string>());
    return ids;
  }

  void kill_member(size_t index) {
    if (pids_[index] <= 0) return;
    ::kill(pids_[index], SIGKILL);
    ::waitpid(std::exchange(pids_[index], 0), nullptr, 0);
  }

  /// Repeats `call` with one store until it sets `outcome` to an answer, or `timeout` passes.
  template <typename Call>
  void complete_call(const std::vector<std::string>& urls, const Outcome& outcome, Clock::duration timeout,
                     const Call& call) {
    asio::io_context loop;
    const auto work = asio::make_work_guard(loop);
    EtcdClient client(urls, std::nullopt);
    EtcdMetadataStore store(loop, client);
    wait_until(
        [&] {
          call(store);
          loop.run_one();
          return outcome != Outcome::kUnavailable;
        },
        timeout);
  }

  std::pair<Outcome, Value> get_value(std::optional<size_t> member = std::nullopt,
                                      Clock::duration timeout = kTimeout) {
    std::pair<Outcome, Value> result;
    complete_call(
        member ? std::vector{urls_[*member]} : urls_, result.first, timeout, [&](MetadataStore& store) {
          store.get_value("key", [&](Outcome outcome, Value value) { result = {outcome, std::move(value)}; });
        });
    return result;
  }

  Outcome swap_value(const Value& expected, const Value& desired) {
    Outcome result = Outcome::kUnavailable;
    complete_call(urls_, result, kTimeout, [&](MetadataStore& store) {
      store.compare_and_swap("key", expected, desired, [&](Outcome outcome) { result = outcome; });
    });
    return result;
  }

  /// A repeated write conflicts with its own first attempt.
  bool write_value(const Value& expected, const Value& desired) {
    swap_value(expected, desired);
    return get_value() == std::pair(Outcome::kSucceeded, desired);
  }

  /// Reads with a client of all members that asks member `first_index` first.
  Value read_from_first_member(size_t first_index) {
    std::vector<std::string> urls = urls_;
    std::swap(urls[0], urls[first_index]);
    std::pair<Outcome, Value> result;
    complete_call(urls, result.first, kTimeout, [&](MetadataStore& store) {
      store.get_value("key", [&](Outcome outcome, Value value) { result = {outcome, std::move(value)}; });
    });
    EXPECT_EQ(result.first, Outcome::kSucceeded);
    return result.second;
  }

  std::string read_database(size_t index) const {
    return std::string(
        view_as_text(get_system_file_system().read_file(get_data_directory(index) / "member/snap/db")));
  }

  /// Waits until the member's database file has all earlier writes. The pages of a marker may precede their
  /// transaction's commit, but not that of the previous marker.
  void wait_for_database(size_t index) {
    for (int round = 0; round < 2; ++round) {
      const std::string key = fmt::format("marker-{}", ++marker_count_);
      call_method("kv/put", {{"key", encode_etcd_key(key)}});
      ASSERT_TRUE(wait_until([&] { return read_database(index).find(key) != std::string::npos; }, kTimeout));
    }
  }

  /// Flips the lowest bit of the last byte of each `text` in the member's database.
  void flip_database_bit(size_t index, const std::string& text) const {
    const std::string content = read_database(index);
    std::fstream file(get_data_directory(index) / "member/snap/db", std::ios::in | std::ios::out);
    for (size_t offset = 0; (offset = content.find(text, offset)) != std::string::npos; ++offset)
      file.seekp(static_cast<std::streamoff>(offset + text.size() - 1))
          .put(static_cast<char>(text.back() ^ 1));
  }

  void kill_all_members() {
    for (size_t index = 0; index < kMemberCount; ++index) kill_member(index);
  }

  void restore_member(size_t index, const fs::path& backup) const {
    fs::remove_all(get_data_directory(index));
    fs::rename(backup, get_data_directory(index));
  }

  /// Restarts the member when it exits, as a service manager does.
  void wait_for_replacement(size_t index) {
    const auto is_replaced = [&] {
      if (::waitpid(pids_[index], nullptr, WNOHANG) == pids_[index]) start_member(index);
      return fs::exists(get_data_directory(index) / "member.replaced");
    };
    ASSERT_TRUE(wait_until(is_replaced, 4 * kTimeout));
  }

  void expect_value_on_all_members(const Value& value) {
    for (size_t index = 0; index < kMemberCount; ++index) EXPECT_EQ(get_value(index).second, value) << index;
  }

 private:
  TemporaryDirectory directory_;
  std::vector<std::string> urls_;
  std::array<pid_t, kMemberCount> pids_{};
  int marker_count_ = 0;
};

TEST_F(EtcdTest, ComparesAndSwapsBinaryValues) {
  Value current;
  for (const std::string& value :
       {std::string(1, '\0'), std::string("\xff\0", 2), std::string("abc"), std::string(99'999, '\xfe')}) {
    ASSERT_TRUE(write_value(current, value));
    EXPECT_EQ(get_value().second, value);
    EXPECT_EQ(swap_value(current, "stale"), Outcome::kConflict);
    current = value;
  }
  EXPECT_EQ(swap_value(current, std::nullopt), Outcome::kSucceeded);
  EXPECT_EQ(get_value(), std::pair(Outcome::kSucceeded, Value()));
  EXPECT_EQ(swap_value(current, "stale"), Outcome::kConflict);
}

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
  ASSERT_TRUE(write_value(std::nullopt, "old"));
  kill_member(0);
  const fs::path backup = get_data_directory(kMemberCount);
  fs::copy(get_data_directory(0), backup, fs::copy_options::recursive);
  start_member(0);
  ASSERT_TRUE(write_value("old", "new"));
  ASSERT_EQ(get_value(0).second, "new");
  kill_member(0);
  fs::remove_all(get_data_directory(0));
  fs::rename(backup, get_data_directory(0));
  start_member(0);
  EXPECT_EQ(get_value(0).second, "new");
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
  fs::remove_all(get_data_directory(0));
  fs::rename(backup, get_data_directory(0));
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

TEST_F(EtcdTest, LogsTheCauseOfARefusedWrite) {
  const nlohmann::json alarm = {
      {"action", "ACTIVATE"}, {"memberID", *list_member_ids().begin()}, {"alarm", "NOSPACE"}};
  ASSERT_TRUE(make_http_client(make_config(0).member_urls[0], std::nullopt)
                  ->Post("/v3/maintenance/alarm", alarm.dump(), "application/json"));
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
  EtcdClient client(make_config(0).member_urls, std::nullopt);
  const auto is_cause_logged = [&] {
    client.call_method("kv/put", {{"key", "AA=="}}, Clock::now() + kTimeout);
    return log.str().find("database space exceeded") != std::string::npos;
  };
  EXPECT_TRUE(wait_until(is_cause_logged, kTimeout)) << log.str();
  spdlog::set_default_logger(previous_logger);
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
  for (const fs::path& path : list_etcd_log_files(get_data_directory(0)))
    fs::rename(path, path.parent_path() / "0.tmp");
  start_member(0);
  start_member(2);
  EXPECT_EQ(get_value(std::nullopt, std::chrono::seconds(3)).first, Outcome::kUnavailable);
  start_member(1);
  expect_value_on_all_members("new");
}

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

TEST_F(EtcdTest, RecoveryDeletesADamagedValue) {
  ASSERT_TRUE(write_value(std::nullopt, "seed 4242"));
  wait_for_database(0);
  kill_all_members();
  flip_database_bit(0, "seed 4242");
  ASSERT_TRUE(recover_member(0));
  start_member(0);
  EXPECT_EQ(get_value(0), std::pair(Outcome::kSucceeded, Value()));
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
  start_member(0);
  ASSERT_EQ(get_value(0).second, "only in the database");
  for (const size_t index : {1, 2}) {
    start_member(index);
    ASSERT_EQ(get_value(index).second, "only in the database");
  }
  ASSERT_TRUE(write_value("only in the database", "new"));
  expect_value_on_all_members("new");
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

TEST_F(EtcdTest, MemberWhoseJoinWasInterruptedCompletesAQuorum) {
  ASSERT_TRUE(write_value(std::nullopt, "value"));
  kill_member(0);
  fs::remove_all(get_data_directory(0) / "member");
  {
    const EtcdMemberConfig config = make_config(0);
    EtcdPeers peers(config);
    ASSERT_TRUE(wait_until([&] { return peers.commit_barrier() && peers.replace_member([] {}); }, kTimeout));
  }
  kill_member(1);
  start_member(0);
  EXPECT_EQ(get_value(0).second, "value");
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

TEST_F(EtcdTest, RemovesALogFileSoonAfterItIsFull) {
  const fs::path first_path = list_etcd_log_files(get_data_directory(0)).at(0);
  // The comparison fails, so that only the log grows.
  const nlohmann::json request = make_swap_request("key", std::string(1'000'000, 'x'), "value");
  while (list_etcd_log_files(get_data_directory(0)).back() == first_path) call_method("kv/txn", request);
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
  ASSERT_TRUE(wait_until([&] { return server.is_running(); }, kTimeout));
  const TemporaryDirectory directory;
  const EtcdMemberConfig config{.member_urls = {url, url}, .data_directory = directory.get_path()};
  const auto has_scanned = [&] {
    return EtcdMonitor(config, std::nullopt).check_member() == EtcdMonitor::Health::kServing && limit > 0;
  };
  EXPECT_TRUE(wait_until(has_scanned, kTimeout));
  EXPECT_LE(limit, 32);
  server.stop();
}

TEST(EtcdMetadataStoreTest, CompletesAWriteThatTakesSeconds) {
  httplib::Server server;
  server.new_task_queue = [] { return new httplib::ThreadPool(32); };
  server.Post("/v3/kv/txn", [](const httplib::Request&, httplib::Response& response) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2100));
    response.set_content(R"({"header": {}, "succeeded": true})", "application/json");
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread thread([&] { server.listen_after_bind(); });
  ASSERT_TRUE(wait_until([&] { return server.is_running(); }, kTimeout));
  asio::io_context loop;
  const auto work = asio::make_work_guard(loop);
  EtcdClient client({fmt::format("http://127.0.0.1:{}", port)}, std::nullopt);
  EtcdMetadataStore store(loop, client);
  Outcome result = Outcome::kUnavailable;
  const auto has_succeeded = [&] {
    store.compare_and_swap("key", std::nullopt, "value", [&](Outcome outcome) { result = outcome; });
    loop.run_one();
    return result == Outcome::kSucceeded;
  };
  EXPECT_TRUE(wait_until(has_succeeded, 2 * kTimeout));
  server.stop();
}

}  // namespace
}  // namespace throng
