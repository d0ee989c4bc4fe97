#include "cli/daemon/daemon_options.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "cli/number_options.h"
#include "runtime/local/local_cluster.h"

namespace throng {
namespace {

/// A killed predecessor holds the lock until the kernel has freed its memory.
constexpr auto kLockTimeout = std::chrono::seconds(10);

}  // namespace

void add_daemon_options(CLI::App& command, DaemonOptions& options) {
  command.add_option("--data-dir", options.data_directory, "This process's own data directory")->required();
  command.add_option("--credentials", options.credentials_directory,
                     "The `member` directory of `throng credentials`; required off loopback");
  command.add_option("--lock-file", options.lock_path,
                     "Locked while the process runs (default: in --data-dir)");
  command.add_option("--parent-pid", options.parent_pid, "End when this process, the parent, ends");
}

void add_member_options(CLI::App& command, MemberOptions& options) {
  command
      .add_option("--listen", options.listen_address, "HOST:PORT for cluster messages; port 0 is a free port")
      ->capture_default_str();
  command.add_option(
      "--advertise", options.advertised_host,
      "The name or IP address under which others reach this machine (default: the host of --listen, "
      "or this machine's name for 0.0.0.0)");
  command.add_option(
      "--world-dir", options.world_directory,
      "The cache of world files, which a machine's processes may share (default: in --data-dir)");
  // An empty group hides an option from --help.
  command.add_option("--cluster-id", options.cluster_id)->group("");
  add_integer_option(command, "--reserve-disk", options.reserved_disk_mb,
                     "Megabytes of the disk to leave free for etcd; at most a third of the disk")
      ->capture_default_str();
}

std::optional<Credentials> start_daemon(const DaemonOptions& options, bool watches_lock) {
  if (options.parent_pid != 0) bind_lifetime_to_parent(options.parent_pid);
  ::prctl(PR_SET_NAME, "throng");
  std::signal(SIGPIPE, SIG_IGN);
  // A write beyond RLIMIT_FSIZE then fails like one to a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  spdlog::set_pattern("%Y-%m-%d %T.%e %l %v");
  spdlog::cfg::load_env_levels();
  // A coordinator has up to four sockets per node.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  std::optional<Credentials> credentials = find_credentials(options.credentials_directory);
  std::filesystem::create_directories(options.data_directory);
  const std::string lock_path =
      options.lock_path.empty() ? options.data_directory + "/lock" : options.lock_path;
  acquire_lock_file(lock_path, kLockTimeout).release();
  if (watches_lock) watch_lock_file(lock_path, ::getpid());
  return credentials;
}

std::string get_advertised_address(const MemberOptions& options, uint16_t port) {
  if (!options.advertised_host.empty()) return format_endpoint({parse_host(options.advertised_host), port});
  return format_endpoint({get_default_advertised_host(parse_endpoint(options.listen_address).host), port});
}

std::filesystem::path resolve_world_directory(const DaemonOptions& daemon, const MemberOptions& member) {
  if (!member.world_directory.empty()) return member.world_directory;
  return get_world_directory(daemon.data_directory);
}

}  // namespace throng
