#pragma once

#include "simulation/simulator/simulated_cluster.h"

namespace throng {

/// Draws faults, each of which ends by itself or at heal_faults. Each seed enables its own subset of kinds,
/// which reaches rare states more often than a mixture of all.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, RunId run);
  ~FaultInjector();

  /// Injects faults at random times until heal_faults: some in bursts, some just after a recovery has begun.
  void start_faults();
  /// Ends all faults, and runs the cluster until no node is draining. Nodes that were destroyed stay down,
  /// but two hosts remain.
  void heal_faults();

  /// How often each kind was injected.
  const std::map<std::string, uint64_t>& get_fault_counts() const { return fault_counts_; }

 private:
  struct FaultKind {
    const char* name;
    void (FaultInjector::*inject)();
  };

  void schedule_fault();
  void await_commit(size_t commit_count, Time deadline);
  void inject_fault();
  /// Calls `undo` after a random time of at most `max_duration`, or at heal_faults.
  void schedule_undo(Duration max_duration, std::function<void()> undo);
  Server& draw_node();
  Server& draw_coordinator();
  void restart_later(Server& server);
  void pause_server(Server& server);
  /// At about the time at which it writes a copy that was just requested.
  void schedule_target_kill(const Address& address);
  void block_links(const std::vector<Address>& sources, const std::vector<Address>& targets,
                   bool is_symmetric);
  std::vector<Address> list_addresses();
  /// Stops a node, lets `damage` change its disk, and restarts it later.
  void damage_disk(const std::function<void(Server&)>& damage);

  void kill_node();
  void kill_host();
  void kill_zone();
  void relabel_node();
  void give_notice();
  void destroy_node();
  void pause_node();
  void slow_node();
  void delay_node();
  void hang_disk();
  void hang_computation();
  void fill_disk();
  void fill_all_disks();
  void fill_coordinator_disk();
  void empty_disk();
  void remove_live_files();
  void truncate_live_files();
  /// EIO on all operations or on writes, or EROFS.
  void fail_disk();
  void fail_syncs();
  void clear_caches();
  void kill_copy_target();
  void restore_old_disk();
  void truncate_files();
  void flip_bits();
  void lose_two_disks();
  void lose_power();
  void isolate_node();
  void partition_network();
  void block_one_link();
  void resolve_stale_address();
  void reset_connection();
  void kill_coordinator();
  void pause_coordinator();
  void isolate_coordinator();
  void stop_metadata_store();
  void lose_metadata_writes();
  void lose_metadata_store();
  /// Restarts the cluster with an earlier metadata store, at first without the nodes that have the manifest
  /// of a later run.
  void hide_later_runs();
  /// Restarts the cluster with the data of an earlier release.
  void lose_references();
  void start_second_store();
  void start_foreign_node();
  void add_node();
  void drain_node();

  SimulatedCluster& cluster_;
  SimulatedSystem& system_;
  Random& random_;
  const RunId run_;
  std::vector<FaultKind> kinds_;
  Duration max_interval_;
  /// Shortens all faults, so that some seeds spend most of their time running.
  uint32_t duration_divisor_;
  /// Whether a fault outside a burst waits, up to a limit, for a commit after the previous one.
  bool waits_for_commits_;
  bool is_active_ = false;
  /// The next request for a copy has its target killed.
  bool kills_copy_target_ = false;
  /// The next Prepare or Start message triggers a fault.
  bool is_armed_ = false;
  std::set<NodeId> destroyed_nodes_;
  std::map<NodeId, SimulatedDisk::Files> old_disks_;
  std::map<uint64_t, std::function<void()>> undo_actions_;
  uint64_t next_undo_number_ = 0;
  std::map<std::string, uint64_t> fault_counts_;
};

}  // namespace throng
