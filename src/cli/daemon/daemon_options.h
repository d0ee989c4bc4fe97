#pragma once

#include <sys/types.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <string>

#include "runtime/transport/credentials.h"

namespace throng {

/// The options that `node`, `coordinator` and `etcd` share.
struct DaemonOptions {
  std::string data_directory;
  std::string credentials_directory;
  std::string lock_path;
  pid_t parent_pid = 0;
};

/// The options of the daemons that exchange cluster messages.
struct MemberOptions {
  std::string listen_address;
  std::string advertised_host;
  std::string world_directory;
  /// Empty except in a local cluster.
  std::string cluster_id;
  /// The three etcd members of a local cluster may each need two more log files of 64 MB.
  uint32_t reserved_disk_mb = 512;

  uint64_t get_reserved_disk_bytes() const { return uint64_t{reserved_disk_mb} * 1'000'000; }
};

void add_daemon_options(CLI::App& command, DaemonOptions& options);

/// The value of `options.listen_address` is the default of --listen.
void add_member_options(CLI::App& command, MemberOptions& options);

/// Sets up the process and takes its lock for its whole life. Returns the credentials. With `watches_lock`,
/// as in a local cluster, the process ends when its lock file is moved or removed.
std::optional<Credentials> start_daemon(const DaemonOptions& options, bool watches_lock = false);

/// HOST:PORT under which other processes reach `port` of this one.
std::string get_advertised_address(const MemberOptions& options, uint16_t port);

std::filesystem::path resolve_world_directory(const DaemonOptions& daemon, const MemberOptions& member);

}  // namespace throng
