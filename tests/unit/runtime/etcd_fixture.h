#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_peers.h"
#include "runtime/etcd/etcd_values.h"
#include "storage/file_system.h"
#include "support/temporary_directory.h"

namespace throng {

/// Three real etcd members.
class EtcdTest : public testing::Test {
 protected:
  using Outcome = MetadataStore::Outcome;
  using Value = MetadataStore::Value;

  static constexpr size_t kMemberCount = 3;
  static constexpr auto kTimeout = std::chrono::seconds(30);
  /// Longer than the monitor takes to reject a member that stores nothing.
  static constexpr auto kRejectionDelay = std::chrono::seconds(22);

  void SetUp() override {
    for (size_t index = 0; index < kMemberCount; ++index) {
      urls_.push_back(fmt::format("unix://{}/a/b/etcd-{}:0", directory_.get_path().string(), index));
    }
    for (size_t index = 0; index < kMemberCount; ++index) start_member(index, true);
    for (size_t index = 0; index < kMemberCount; ++index)
      ASSERT_EQ(get_value(index).first, Outcome::kSucceeded);
    for (size_t index = 0; index < kMemberCount; ++index) wait_for_descriptor(index);
  }

  void TearDown() override {
    for (size_t index = 0; index < kMemberCount; ++index) kill_member(index);
  }

  std::filesystem::path get_data_directory(size_t index) const {
    return directory_.get_path() / std::to_string(index);
  }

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
    const pid_t pid = fork_process([&] {
      try {
        execute_etcd_member(config);
      } catch (const InputError& error) {
        fmt::print(stderr, "{}\n", error.what());
      }
    });
    int wait_status = 0;
    if (wait_until([&] { return ::waitpid(pid, &wait_status, WNOHANG) == pid; }, kTimeout))
      return wait_status == 0;
    ::kill(pid, SIGKILL);
    return has_process_succeeded(pid);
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

  /// Waits until the member's monitor has described its store.
  void wait_for_descriptor(size_t index) const {
    const auto is_described = [&] {
      const std::optional<EtcdDescriptor> descriptor = read_etcd_descriptor(get_data_directory(index));
      return descriptor && !descriptor->store_id.empty();
    };
    ASSERT_TRUE(wait_until(is_described, kTimeout));
  }

  /// In the order of their records.
  std::vector<std::filesystem::path> list_log_files(size_t index) const {
    std::vector<std::filesystem::path> paths;
    const std::filesystem::path directory = get_data_directory(index) / "member/wal";
    for (const std::string& name : get_system_file_system().list_directory(directory)) {
      if (name.ends_with(".wal")) paths.push_back(directory / name);
    }
    return paths;
  }

  /// Makes the stopped member's data look as an earlier release wrote it.
  void remove_descriptor(size_t index) const {
    std::filesystem::remove(get_data_directory(index) / "member/throng.json");
  }

  /// Renames the first `member_count` members, which are stopped.
  void rename_members(size_t member_count = kMemberCount) {
    for (std::string& url : std::span(urls_).first(member_count)) url.insert(url.size() - 2, "-renamed");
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

  bool has_member_ended(size_t index) {
    if (pids_[index] > 0 && ::waitpid(pids_[index], nullptr, WNOHANG) == pids_[index]) pids_[index] = 0;
    return pids_[index] == 0;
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

  Outcome swap_value(const Value& expected, const Value& desired,
                     const MetadataStore::Writes& other_writes = {}) {
    Outcome result = Outcome::kUnavailable;
    complete_call(urls_, result, kTimeout, [&](MetadataStore& store) {
      store.compare_and_swap("key", expected, desired, other_writes,
                             [&](Outcome outcome) { result = outcome; });
    });
    return result;
  }

  MetadataStore::Values get_values(const std::string& prefix) {
    std::pair<Outcome, MetadataStore::Values> result;
    complete_call(urls_, result.first, kTimeout, [&](MetadataStore& store) {
      store.get_values(prefix, [&](Outcome outcome, MetadataStore::Values values) {
        result = {outcome, std::move(values)};
      });
    });
    EXPECT_EQ(result.first, Outcome::kSucceeded);
    return result.second;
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

  void restore_member(size_t index, const std::filesystem::path& backup) const {
    std::filesystem::remove_all(get_data_directory(index));
    std::filesystem::rename(backup, get_data_directory(index));
  }

  /// Restarts the member when it exits, as a service manager does.
  void wait_for_replacement(size_t index) {
    const auto is_replaced = [&] {
      if (has_member_ended(index)) start_member(index);
      return std::filesystem::exists(get_data_directory(index) / "member.replaced");
    };
    ASSERT_TRUE(wait_until(is_replaced, 4 * kTimeout));
  }

  /// Restarts the members that exit, until all serve one store.
  void wait_for_one_store() {
    const auto is_joined = [&](size_t index) {
      if (has_member_ended(index)) start_member(index);
      const EtcdMemberConfig config = make_config(index);
      EtcdPeers peers(config);
      const std::optional<EtcdMemberView> own = peers.fetch_view(index);
      const std::vector<EtcdMemberView> views = peers.list_running_members();
      return own && is_process_etcd(index) && peers.get_client(index).probe_read() &&
             std::ranges::count(views, own->store_id, &EtcdMemberView::store_id) == kMemberCount - 1;
    };
    ASSERT_TRUE(wait_until(
        [&] { return std::ranges::count_if(std::array{0, 1, 2}, is_joined) == kMemberCount; }, 4 * kTimeout));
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

}  // namespace throng
