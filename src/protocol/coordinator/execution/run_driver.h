#pragma once

#include "protocol/coordinator/execution/crash_guard.h"
#include "protocol/coordinator/execution/generation_controller.h"
#include "protocol/coordinator/execution/refill_scheduler.h"

namespace throng {

/// Starts generations of one run until it has all its ticks: those up to its end, unless it is cancelled or
/// has failed, and those of which no copy is left. A start, a recovery, a resume and a recomputation differ
/// only in their goal.
class RunDriver {
 public:
  /// `archive` is loaded. `handle_end` is called once, with an empty string unless the run cannot continue.
  /// `allocated_nodes` may change. It and `crash_guard` must outlive the driver.
  RunDriver(Environment& environment, NodeClient& node_client, RunArchive& archive,
            const std::set<NodeId>& allocated_nodes, CrashGuard& crash_guard, Tick max_rollback_tick_count,
            std::function<void(const std::string&)> handle_end);

  /// Null between generations.
  GenerationController* get_controller() { return controller_.get(); }

  /// False while only the commit of the last tick and the final audit remain.
  bool needs_nodes() const { return controller_ || !is_completed_; }

  /// Call it periodically, to act on audits and timeouts.
  void advance_run();
  /// Call it before the run is suspended, which a crash may have caused.
  void check_crashes();

  void describe_run(RunStatus& status) const;

 private:
  /// The next attempt starts at `time`, or when more than `member_count` nodes have registered.
  struct DelayedRetry {
    Wait wait;
    size_t member_count;
    Time time;
  };

  /// Whether the last audit has found copies of many ticks that the generation has yet to recompute.
  bool can_skip_ticks() const;
  /// A node of the last durable tick that this coordinator has never seen.
  std::optional<NodeId> find_unregistered_node() const;
  bool is_cancelled_or_failed() const;
  void handle_commit(const CommitEvent& event);
  /// The ticks that the generations under the crash guard have committed, recomputed ones too.
  Tick count_computed_ticks() const;
  void choose_goal();
  void start_generation(Tick start_tick_count, Tick last_tick);
  void handle_generation_end(const GenerationEnd& end);
  /// If another node of the host of `node` has failed since the last commit, and two other hosts remain,
  /// excludes that host's idle nodes from the run. Returns whether it did, at most once for each `node`.
  bool exclude_failing_host(NodeId node);
  void end_run(const std::string& error);

  Environment& environment_;
  NodeClient& node_client_;
  RunArchive& archive_;
  Committer& committer_;
  const std::set<NodeId>& allocated_nodes_;
  CrashGuard& crash_guard_;
  const Tick max_rollback_tick_count_;
  const std::function<void(const std::string&)> handle_end_;
  std::shared_ptr<RunPlanner> planner_;
  std::optional<RefillScheduler> refills_;
  std::unique_ptr<GenerationController> controller_;
  /// A step other than a generation is in progress, or the driver has ended.
  bool is_busy_ = true;
  bool has_started_generation_;
  /// Whether the last generation reached its goal.
  bool is_completed_ = false;
  /// The audit that must find no lost ticks for the run to end.
  std::optional<uint64_t> final_audit_number_;
  /// The last audit that was searched for records that have returned.
  uint64_t examined_audit_number_ = 0;
  /// Whether the generation continues the run, as opposed to recomputing a range of old ticks.
  bool is_extending_ = false;
  /// Whether records were missing since the last commit.
  bool needs_inventory_ = false;
  /// Whether the last generation was revoked.
  bool is_revoked_ = false;
  int consecutive_failure_count_ = 0;
  /// The nodes that have failed a generation since the last commit, by host.
  std::map<std::string, std::set<NodeId>> failed_nodes_;
  std::optional<DelayedRetry> delayed_retry_;
  /// The generations that have followed a completed one at `membership_version_`, by the arguments of
  /// start_generation.
  std::map<std::pair<Tick, Tick>, int> repeated_goal_counts_;
  uint64_t membership_version_ = 0;
  /// The generations that have ended since the last commit.
  int uncommitted_generation_count_ = 0;
  Tick earlier_computed_tick_count_ = crash_guard_.get_tick_count();
  Scheduler scheduler_;
};

}  // namespace throng
