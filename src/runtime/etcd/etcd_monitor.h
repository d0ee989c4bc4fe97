#pragma once

#include "runtime/etcd/etcd_peers.h"

namespace throng {

/// Compares a running etcd member with the others, which etcd does not do.
class EtcdMonitor {
 public:
  enum class Health : uint8_t {
    /// It has not served a read yet.
    kStarting,
    kServing,
    /// Its values differ from those of a majority, or it stores none of their writes. The cause is logged.
    kRejected,
  };

  /// `config` has several members, and outlives this object. `data` was read before the member's start.
  EtcdMonitor(const EtcdMemberConfig& config, std::optional<EtcdData> data);

  /// Blocks for some requests. A member that is paused, cut off or without a quorum is not rejected.
  Health check_member();

 private:
  /// Whether a member serves a store without the ID of `data`, while no majority serves this member's.
  bool has_competing_store(const EtcdData& data);
  bool is_log_stalled();
  bool is_outvoted();

  const EtcdMemberConfig& config_;
  const std::optional<EtcdData> data_;
  EtcdPeers peers_;
  /// By member index.
  std::vector<std::unique_ptr<EtcdClient>> clients_;
  Clock::time_point warning_time_;
  bool has_served_ = false;
  /// A quorum was of another cluster than `data_`, or lacked its ID or entries.
  bool has_conflict_ = false;
  std::filesystem::file_time_type log_write_time_;
  /// Since then the others have committed writes, and the log has not changed.
  std::optional<Clock::time_point> stall_start_time_;
  int stalled_check_count_ = 0;
};

/// Starts a process that ends with this one, and kills it if the member is rejected. The member is then
/// replaced at its next start. This process must have no other thread that holds a lock.
void fork_etcd_monitor(const EtcdMemberConfig& config);

}  // namespace throng
