#include "runtime/etcd/etcd_monitor.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "runtime/etcd/etcd_address.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_values.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// A value may have 256 KiB.
constexpr int kPageKeyCount = 32;
constexpr auto kScanTimeout = std::chrono::seconds(5);
/// Longer than the 6 s after which a starting member repeats its first proposal.
constexpr auto kConflictStallTimeout = std::chrono::seconds(8);
/// Without evidence of a conflict. etcd may need 10 s to reconnect after a link has returned.
constexpr auto kStallTimeout = std::chrono::seconds(60);
/// A pause of the machine makes time pass without a check.
constexpr int kMinStalledCheckCount = 5;
constexpr auto kWarningInterval = std::chrono::seconds(30);
constexpr Clock::duration kMinCheckInterval = std::chrono::milliseconds(250);
constexpr Clock::duration kMaxCheckInterval = std::chrono::seconds(15);
/// Bounds the share of the time in which a large store is being compared.
constexpr int kIntervalPerCheckDuration = 10;

/// Whether two members have the same values, each page at one revision; absent if a request fails.
std::optional<bool> compare_members(EtcdClient& first, EtcdClient& second) {
  nlohmann::json request = make_scan_request();
  request["limit"] = kPageKeyCount;
  for (std::optional<int64_t> earlier_revision = first.read_revision(); earlier_revision;) {
    request.erase("revision");
    const auto second_page = second.call_method("kv/range", request, Clock::now() + kScanTimeout);
    const std::optional<int64_t> later_revision = first.read_revision();
    if (!second_page || !later_revision) break;
    // All three reads are linearizable.
    const int64_t revision = get_etcd_revision(*second_page);
    if (revision < *earlier_revision || revision > *later_revision) return false;
    request["revision"] = std::to_string(revision);
    const auto first_page = first.call_method("kv/range", request, Clock::now() + kScanTimeout);
    if (!first_page) break;
    const bool has_more = first_page->value("more", false);
    if (!are_scans_equal(*first_page, *second_page) || has_more != second_page->value("more", false))
      return false;
    if (!has_more) return true;
    request = make_next_page_request(request, *first_page);
    earlier_revision = later_revision;
  }
  return std::nullopt;
}

/// When the member last wrote to its log, or to a snapshot that it is receiving.
fs::file_time_type get_last_write_time(const fs::path& data_directory) {
  fs::file_time_type time = fs::file_time_type::min();
  // etcd may remove a file meanwhile, which then has the minimum time.
  std::error_code error;
  for (const char* name : {"member/wal", "member/snap"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(data_directory / name, error))
      time = std::max(time, entry.last_write_time(error));
  }
  return time;
}

void wait_for_rejection(const EtcdMemberConfig& config, const std::optional<EtcdData>& data) {
  std::optional<EtcdMonitor> monitor;
  for (Clock::duration interval = kMinCheckInterval;; std::this_thread::sleep_for(interval)) {
    try {
      const Clock::time_point start_time = Clock::now();
      const EtcdMonitor::Health health = (monitor ? *monitor : monitor.emplace(config, data)).check_member();
      if (health == EtcdMonitor::Health::kRejected) return;
      if (health == EtcdMonitor::Health::kServing) {
        const Clock::duration duration = std::min(Clock::now() - start_time, kMaxCheckInterval);
        interval = std::max(std::min(2 * interval, kMaxCheckInterval), kIntervalPerCheckDuration * duration);
      }
    } catch (const std::exception& error) {
      // As while the credential files are replaced.
      spdlog::error("cannot compare etcd member {} with the others: {}", config.index, error.what());
      std::this_thread::sleep_for(kMaxCheckInterval);
    }
  }
}

/// Makes the kernel end this process with SIGIO when the pipe's other end is closed.
void end_with_pipe(const FileDescriptor& read_end) {
  std::signal(SIGIO, SIG_DFL);
  if (::fcntl(read_end.get(), F_SETOWN, ::getpid()) != 0 || ::fcntl(read_end.get(), F_SETFL, O_ASYNC) != 0)
    throw_system_error("cannot watch a pipe");
  if (pollfd request{read_end.get(), POLLIN, 0}; ::poll(&request, 1, 0) > 0) std::_Exit(EXIT_SUCCESS);
}

}  // namespace

EtcdMonitor::EtcdMonitor(const EtcdMemberConfig& config, std::optional<EtcdData> data)
    : config_(config),
      data_(std::move(data)),
      peers_(config),
      warning_time_(Clock::now() + kWarningInterval) {
  for (const std::string& url : config.member_urls)
    clients_.push_back(std::make_unique<EtcdClient>(std::vector{url}, config.credentials));
}

EtcdMonitor::Health EtcdMonitor::check_member() {
  // etcd serves clients only once it has applied a write of its own.
  has_served_ = has_served_ || clients_[config_.index]->probe_read();
  if (!has_served_ && Clock::now() > warning_time_) {
    warning_time_ = Clock::now() + kWarningInterval;
    spdlog::error(
        "etcd member {} has no quorum yet; check its links to the others. If none has a quorum, although "
        "most run and were restored from backups, stop "
        "them, run `throng etcd --recover` on the one with the latest backup, and delete the data of the "
        "others",
        config_.index);
  }
  if (has_served_ && data_ && data_->is_sole_member() && has_competing_store(*data_)) {
    spdlog::error(
        "etcd member {} was recovered, but another member serves without it; run --recover on one member "
        "only",
        config_.index);
    const std::ofstream refusal(get_refusal_path(config_));
    return Health::kRejected;
  }
  if (has_served_ ? !is_outvoted() : !is_log_stalled())
    return has_served_ ? Health::kServing : Health::kStarting;
  spdlog::error("etcd member {} {}", config_.index,
                has_served_ ? "has other values than most members: its data is damaged"
                            : "stores none of the writes that the others commit: its data is of another "
                              "cluster, or of a backup that theirs lacks");
  return Health::kRejected;
}

bool EtcdMonitor::is_log_stalled() {
  const bool is_expected_to_write = !list_etcd_log_files(config_.data_directory).empty() &&
                                    peers_.is_own_member_running() && peers_.commit_barrier() &&
                                    peers_.is_leader_reachable();
  if (is_expected_to_write && data_ && !has_conflict_)
    has_conflict_ =
        peers_.is_data_foreign(*data_) || peers_.is_id_removed(*data_) || peers_.is_data_ahead(*data_);
  const fs::file_time_type write_time = get_last_write_time(config_.data_directory);
  if (std::exchange(log_write_time_, write_time) != write_time || !is_expected_to_write) {
    stall_start_time_.reset();
    stalled_check_count_ = 0;
    return false;
  }
  if (!stall_start_time_) stall_start_time_ = Clock::now();
  return ++stalled_check_count_ >= kMinStalledCheckCount &&
         Clock::now() - *stall_start_time_ > (has_conflict_ ? kConflictStallTimeout : kStallTimeout);
}

bool EtcdMonitor::has_competing_store(const EtcdData& data) {
  size_t own_store_member_count = 1;
  bool has_other_store = false;
  for (size_t index = 0; index < clients_.size(); ++index) {
    // After a read, the member has applied every change of its store's members.
    if (index == config_.index || !clients_[index]->probe_read()) continue;
    const std::optional<bool> is_listed = peers_.is_listed_by_member(index, data);
    own_store_member_count += is_listed.value_or(false) ? 1 : 0;
    has_other_store = has_other_store || !is_listed.value_or(true);
  }
  return has_other_store && 2 * own_store_member_count <= clients_.size();
}

bool EtcdMonitor::is_outvoted() {
  // The members that differ from this one, and equal the first of them.
  std::vector<EtcdClient*> majority;
  size_t equal_count = 1;
  for (size_t index = 0; index < clients_.size(); ++index) {
    if (index == config_.index) continue;
    const std::optional<bool> is_equal = compare_members(*clients_[config_.index], *clients_[index]);
    if (!is_equal.has_value()) continue;
    if (*is_equal && 2 * ++equal_count >= clients_.size()) return false;
    if (!*is_equal &&
        (majority.empty() || compare_members(*majority.front(), *clients_[index]).value_or(false)))
      majority.push_back(clients_[index].get());
  }
  return 2 * majority.size() > clients_.size();
}

void fork_etcd_monitor(const EtcdMemberConfig& config) {
  const pid_t member = ::getpid();
  const std::optional<EtcdData> data = read_etcd_data(config.data_directory);
  std::array<int, 2> pipe{};
  if (::pipe(pipe.data()) != 0) throw_system_error("cannot create a pipe");
  const FileDescriptor read_end(pipe[0], "cannot create a pipe");
  const pid_t child = ::fork();
  if (child < 0) throw_system_error("cannot start the monitor of etcd");
  if (child > 0) {
    ::waitpid(child, nullptr, 0);
    return;
  }
  // etcd expects no child process, so the monitor is a grandchild, which outlives its parent.
  ::close(pipe[1]);
  if (::fork() != 0) std::_Exit(EXIT_SUCCESS);
  try {
    end_with_pipe(read_end);
    // The coordinators warn of members that do not answer.
    spdlog::set_level(spdlog::level::err);
    if (get_etcd_socket_directory(config) && !config.lock_path.empty())
      watch_lock_file(config.lock_path, member);
    wait_for_rejection(config, data);
    const bool is_refused = fs::exists(get_refusal_path(config));
    if (!is_refused) mark_etcd_data_rejected(config.data_directory);
    spdlog::error("stopping etcd member {}; start it again, and it {}", config.index,
                  is_refused ? "names the next step" : "copies the data of the others");
    ::kill(member, SIGKILL);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace throng
