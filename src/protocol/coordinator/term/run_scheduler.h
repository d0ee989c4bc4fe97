#pragma once

#include "protocol/coordinator/execution/run_driver.h"
#include "protocol/coordinator/term/node_allocator.h"
#include "protocol/coordinator/term/run_sweeper.h"

namespace throng {

/// Computes runs side by side: it has a driver for each run to which the NodeAllocator gives nodes.
class RunScheduler {
 public:
  /// Receives a run that needs no more ticks, and an empty string unless it cannot continue.
  using EndHandler = std::function<void(RunId, const std::string&)>;

  /// `all_archives` must outlive the scheduler.
  RunScheduler(Environment& environment, NodeClient& node_client, const RunArchives& all_archives,
               Tick max_rollback_tick_count, EndHandler handle_end);

  /// `archives` are loaded, have ticks to compute, and are in the order of submission. Each must exist until
  /// stop_run. Call it after each change of the members or of the runs, and periodically.
  void schedule_runs(std::span<RunArchive* const> archives);
  /// Drops the run's uncommitted ticks and frees its nodes at once.
  void stop_run(RunId run);

  /// A run is scheduled until it is stopped, and admitted while it need not wait for other runs.
  bool is_scheduled(RunId run) const { return runs_.contains(run); }
  bool is_admitted(RunId run) const { return is_scheduled(run) && allocator_.get_allocation().contains(run); }
  void handle_progress(NodeId node, wire::Progress& progress);
  /// Whether an uncommitted tick, computed or uploaded, depends on `node`.
  bool needs_node(NodeId node) const;
  void describe_run(RunStatus& status) const;
  void describe_node(NodeStatus& status) const;

 private:
  struct ScheduledRun {
    RunArchive* archive = nullptr;
    RunDemand demand;
    /// Outlasts the driver, which a suspension destroys.
    CrashGuard crash_guard;
    std::set<NodeId> nodes;
    std::unique_ptr<RunDriver> driver;

    GenerationController* get_controller() const { return driver ? driver->get_controller() : nullptr; }
  };

  /// The run in whose generation `node` takes part, or null.
  const ScheduledRun* find_node_run(NodeId node) const;
  /// Whether the run has not started, and fewer nodes have registered than its options require.
  static bool awaits_registrations(const RunArchive& archive);
  void apply_allocation(RunId run, ScheduledRun& scheduled, bool have_members_changed);
  /// Adds the processor time since the previous call to the counters of the runs.
  void distribute_cpu_time();

  Environment& environment_;
  NodeClient& node_client_;
  const RunArchives& all_archives_;
  const Tick max_rollback_tick_count_;
  const EndHandler handle_end_;
  NodeAllocator allocator_;
  std::map<RunId, ScheduledRun> runs_;
  std::optional<uint64_t> membership_version_;
  std::vector<PlannerNode> placement_nodes_;
  Time update_time_;
  /// As of the previous call of distribute_cpu_time.
  std::map<NodeId, double> node_cpu_seconds_;
  double own_cpu_seconds_;
};

}  // namespace throng
