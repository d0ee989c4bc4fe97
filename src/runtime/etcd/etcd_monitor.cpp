#include "runtime/etcd/etcd_monitor.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>

#include "runtime/etcd/etcd_address.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_values.h"

namespace throng {
namespace {

/// A value may have 256 KiB.
constexpr int kPageKeyCount = 32;
constexpr auto kScanTimeout = std::chrono::seconds(5);
/// etcd may need 10 s to reconnect after a link has returned, and a starting member repeats its first
/// proposal after 6 s.
constexpr auto kStallTimeout = std::chrono::seconds(18);
/// A pause of the machine makes time pass without a check.
constexpr int kMinStalledCheckCount = 5;
constexpr auto kWarningInterval = std::chrono::seconds(30);
constexpr Clock::duration kMinCheckInterval = std::chrono::milliseconds(250);
constexpr Clock::duration kMaxCheckInterval = std::chrono::seconds(15);
/// Bounds the share of the time in which a large store is being compared.
constexpr int kIntervalPerCheckDuration = 10;

bool may_be_damaged(EtcdClient& member, const std::string& key) {
  const auto response = member.call_method("kv/txn", make_read_request(key), Clock::now() + kScanTimeout);
  return !response || parse_values(*response)[key].integrity == EtcdValue::Integrity::kDamaged;
}

/// Whether two members have the same values, each page at one revision. Absent if a request fails, or if they
/// differ in a value that is damaged on `second` and not on `first`.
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
    if (const std::optional<std::string> key = find_different_key(*first_page, *second_page)) {
      if (may_be_damaged(second, *key) && !may_be_damaged(first, *key)) break;
      return false;
    }
    if (has_more != second_page->value("more", false)) return false;
    if (!has_more) return true;
    request = make_next_page_request(request, *first_page);
    earlier_revision = later_revision;
  }
  return std::nullopt;
}

void wait_for_rejection(const EtcdMemberConfig& config) {
  std::optional<EtcdMonitor> monitor;
  for (Clock::duration interval = kMinCheckInterval;; std::this_thread::sleep_for(interval)) {
    try {
      const EtcdMonitor::Health health = (monitor ? *monitor : monitor.emplace(config)).check_member();
      if (health == EtcdMonitor::Health::kRejected) return;
      if (health == EtcdMonitor::Health::kServing) {
        const Clock::duration duration = std::min(monitor->get_comparison_duration(), kMaxCheckInterval);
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

EtcdMonitor::EtcdMonitor(const EtcdMemberConfig& config)
    : config_(config), peers_(config), warning_time_(Clock::now() + kWarningInterval) {}

EtcdMonitor::Health EtcdMonitor::check_member() {
  const auto reject = [this](std::string_view reason) {
    spdlog::error("etcd member {} {}", config_.index, reason);
    return Health::kRejected;
  };
  const std::optional<EtcdMemberView> own = peers_.fetch_view(config_.index);
  // etcd serves clients only once it has applied a write of its own.
  const bool is_serving = peers_.get_client(config_.index).probe_read();
  has_served_ |= is_serving;
  if (own && is_superseded(*own, is_serving))
    return reject("is of another store than the members that serve, as after a recovery or a restore");
  if (has_served_) {
    if (own && is_serving) update_descriptor(*own);
    return is_outvoted() ? reject("has other values than most members: its data is damaged")
                         : Health::kServing;
  }
  if (Clock::now() > warning_time_) {
    warning_time_ = Clock::now() + kWarningInterval;
    spdlog::error(
        "etcd member {} has no quorum yet; check its links to the others. If none has a quorum although most "
        "run, stop them and run `throng etcd --recover` on one",
        config_.index);
  }
  return own && is_log_stalled() ? reject("stores none of the writes that the others commit")
                                 : Health::kStarting;
}

bool EtcdMonitor::is_superseded(const EtcdMemberView& own, bool is_serving) {
  const std::vector<EtcdMemberView> views = peers_.list_running_members();
  if (std::ranges::all_of(views, [&](const auto& view) { return view.store_id == own.store_id; }))
    return false;
  for (const EtcdMemberView& view : views) {
    if (is_serving && own.outranks(view)) break;
    if (peers_.get_client(view.index).probe_read()) return view.store_id != own.store_id;
  }
  return false;
}

bool EtcdMonitor::is_log_stalled() {
  const std::optional<EtcdMemberView> serving_member = peers_.commit_barrier();
  const bool is_expected_to_write = serving_member && peers_.is_leader_reachable(*serving_member);
  const std::filesystem::file_time_type write_time = read_etcd_write_time(config_.data_directory);
  if (std::exchange(log_write_time_, write_time) != write_time || !is_expected_to_write) {
    stall_start_time_.reset();
    stalled_check_count_ = 0;
    return false;
  }
  if (!stall_start_time_) stall_start_time_ = Clock::now();
  return ++stalled_check_count_ >= kMinStalledCheckCount && Clock::now() - *stall_start_time_ > kStallTimeout;
}

bool EtcdMonitor::is_outvoted() {
  const size_t member_count = config_.member_urls.size();
  // The members that differ from this one, and equal the first of them.
  std::vector<EtcdClient*> majority;
  size_t equal_count = 1;
  comparison_duration_ = {};
  for (size_t index = 0; index < member_count; ++index) {
    if (index == config_.index) continue;
    EtcdClient& other = peers_.get_client(index);
    const Clock::time_point start_time = Clock::now();
    const std::optional<bool> is_equal = compare_members(peers_.get_client(config_.index), other);
    if (!is_equal.has_value()) continue;
    comparison_duration_ += Clock::now() - start_time;
    if (*is_equal && 2 * ++equal_count >= member_count) return false;
    if (!*is_equal && (majority.empty() || compare_members(*majority.front(), other).value_or(false)))
      majority.push_back(&other);
  }
  return 2 * majority.size() > member_count;
}

void EtcdMonitor::update_descriptor(const EtcdMemberView& own) {
  const std::optional<nlohmann::json> status =
      peers_.get_client(config_.index)
          .call_method("maintenance/status", nlohmann::json::object(), Clock::now() + kScanTimeout);
  if (!status) return;
  EtcdDescriptor descriptor{.store_id = own.store_id};
  for (const nlohmann::json& member : own.members) {
    descriptor.peer_urls.push_back(member.at("peerURLs").at(0));
    if (member.at("id").dump() == status->at("header").value("member_id", ""))
      descriptor.peer_url = descriptor.peer_urls.back();
  }
  if (!descriptor.peer_url.empty() && read_etcd_descriptor(config_.data_directory) != descriptor)
    write_etcd_descriptor(config_.data_directory, descriptor);
}

void fork_etcd_monitor(const EtcdMemberConfig& config) {
  const pid_t member = ::getpid();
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
    wait_for_rejection(config);
    mark_etcd_data_rejected(config.data_directory);
    spdlog::error("stopping etcd member {}; start it again, and it copies the data of the others",
                  config.index);
    ::kill(member, SIGKILL);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace throng
