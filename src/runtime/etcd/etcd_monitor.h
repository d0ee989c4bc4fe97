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
    /// Another store prevails, its values differ from those of a majority, or it stores none of their writes.
    /// The cause is logged.
    kRejected,
  };

  /// `config` has several members, and outlives this object.
  explicit EtcdMonitor(const EtcdMemberConfig& config);

  /// Blocks for some requests. A member that is paused, cut off or without a quorum is not rejected. Updates
  /// the descriptor of a member that serves.
  Health check_member();
  /// The time that the last check spent in comparisons that completed, and so not in timeouts.
  Clock::duration get_comparison_duration() const { return comparison_duration_; }

 private:
  /// Whether another store serves, and this member's does not or has a lower rank.
  bool is_superseded(const EtcdMemberView& own, bool is_serving);
  bool is_log_stalled();
  bool is_outvoted();
  void update_descriptor(const EtcdMemberView& own);

  const EtcdMemberConfig& config_;
  EtcdPeers peers_;
  Clock::time_point warning_time_;
  bool has_served_ = false;
  Clock::duration comparison_duration_{};
  std::filesystem::file_time_type log_write_time_;
  /// Since then the others have committed writes, and the log has not changed.
  std::optional<Clock::time_point> stall_start_time_;
  int stalled_check_count_ = 0;
};

/// Starts a process that ends with this one, and kills it if the member is rejected. The member is then
/// replaced at its next start. This process must have no other thread that holds a lock.
void fork_etcd_monitor(const EtcdMemberConfig& config);

}  // namespace throng
