#pragma once

#include "runtime/etcd/etcd_client.h"
#include "runtime/etcd/etcd_member.h"
#include "runtime/process.h"

// Starts the etcd executable.

namespace throng {

/// The cluster that a member forms or joins; etcd ignores it when the member has data.
struct InitialCluster {
  /// Indices into EtcdMemberConfig::member_urls.
  std::vector<size_t> members;
  /// With the members' URLs, it determines the IDs of a new store. Absent to join an existing one.
  std::optional<std::string> token;
  /// Whether the members' names end with `token`, so that those which start later can read it.
  bool is_token_published = false;
};

/// A new store with a random token, whose only member is that of `config`.
InitialCluster make_sole_member_cluster(const EtcdMemberConfig& config);

/// Prepares the data directory, which has no log, for the member's first start in `cluster`.
void initialize_etcd_directory(const EtcdMemberConfig& config, const InitialCluster& cluster);

CommandLine make_etcd_command(const EtcdMemberConfig& config, const InitialCluster& cluster);

/// Replaces this process with `command`.
[[noreturn]] void execute_etcd(const EtcdMemberConfig& config, const CommandLine& command);

enum class TrialOutcome : uint8_t { kHealthy, kExited, kTimedOut };

/// Runs `command` as a child process until `is_healthy` holds for a client of the member, and then kills it.
/// This process must have no other thread that holds a lock.
TrialOutcome run_etcd_trial(const EtcdMemberConfig& config, const CommandLine& command,
                            Clock::duration timeout, const std::function<bool(EtcdClient&)>& is_healthy);

}  // namespace throng
