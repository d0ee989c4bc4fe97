#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "runtime/process.h"
#include "runtime/transport/network.h"

namespace throng {

/// The processes of a cluster on this machine. Under its directory they keep nodes/ID, coordinators/ID,
/// etcd/ID, worlds, logs and locks.
struct LocalClusterConfig {
  uint32_t node_count = 0;
  /// The nodes are labelled as this many hosts, in turn.
  uint32_t host_count = 0;
  /// Compute threads per node.
  uint32_t thread_count = 0;
  /// The number of coordinators, and of etcd members.
  uint32_t coordinator_count = 0;
  /// The HTTP port that the coordinators share, and then each one's cluster port and own HTTP port.
  std::vector<uint16_t> ports;
  /// The hosts are labelled as this many zones, in turn; zero for no labels.
  uint32_t zone_count = 0;
};

struct LocalProcess {
  /// "node", "coordinator" or "etcd".
  std::string role;
  uint32_t id = 0;
  std::string host;
  std::filesystem::path data_directory;
  /// Starts or restarts the process, from any working directory.
  CommandLine command;
  std::filesystem::path log_path;
  /// The running process holds this lock.
  std::filesystem::path lock_path;
  /// Of a coordinator: its own URL, by which the status names the leader.
  std::string url;
  /// Of a node: the part of `command` that names the retired directories that it serves.
  CommandLine retired_arguments;
  /// Of a node; empty without a label.
  std::string zone;
};

/// Throws InputError unless there are at least 2 hosts, a node for each host and a host for each zone.
void check_host_count(const LocalClusterConfig& config);

/// A killed process releases its lock before its sockets, so its ports can be in use briefly after its end.
inline constexpr auto kPortReleaseTimeout = std::chrono::seconds(3);

/// Fills `config.ports`, keeping those that are free. No other socket gets them while the result exists.
/// A port counts as taken once `release_timeout` has passed.
std::vector<BoundSocket> reserve_cluster_ports(LocalClusterConfig& config, Clock::duration release_timeout);

/// The URL that reaches any running coordinator.
std::string get_cluster_url(const LocalClusterConfig& config);

std::filesystem::path get_world_directory(const std::filesystem::path& directory);

/// It depends only on the canonical path `directory`, so a copy has another one than its original.
std::string get_cluster_id(const std::filesystem::path& directory);

/// Holds etcd's Unix sockets. It is outside `directory`, whose path may be too long for a socket address.
std::filesystem::path get_socket_directory(const std::filesystem::path& directory);

std::vector<std::string> list_etcd_urls(const std::filesystem::path& directory,
                                        const LocalClusterConfig& config);

/// The etcd members, the coordinators and then the nodes. The data directories of other nodes, from earlier
/// starts, are assigned to these nodes. `directory` is canonical.
std::vector<LocalProcess> list_local_processes(const std::filesystem::path& directory,
                                               const LocalClusterConfig& config);

/// Starts `process` with `extra_arguments`. Unless `is_detached`, it ends with the calling thread.
pid_t start_local_process(const LocalProcess& process, bool is_detached,
                          const CommandLine& extra_arguments = {});

/// A message with the cause of a process's end, from its wait status and its log.
std::string describe_process_exit(const LocalProcess& process, int wait_status);

}  // namespace throng
