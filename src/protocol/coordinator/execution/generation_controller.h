#pragma once

#include <deque>

#include "protocol/coordinator/archive/run_archive.h"
#include "protocol/coordinator/execution/checkpointer.h"
#include "protocol/coordinator/execution/generation_start.h"
#include "protocol/coordinator/execution/horizon_window.h"
#include "protocol/coordinator/execution/pacer.h"
#include "protocol/coordinator/execution/participant_set.h"
#include "protocol/coordinator/execution/run_planner.h"
#include "protocol/coordinator/execution/slowdown_detector.h"
#include "protocol/coordinator/execution/table_builder.h"
#include "protocol/coordinator/execution/table_distributor.h"

namespace throng {

/// Whether the run ends with `summary`. Ticks that it already has are recomputed even past the end of its
/// definition, which an upload does not check.
bool is_final_tick(const Model& model, RunArchive& archive, const TickSummary& summary);

/// The leader's part in one generation: it starts the nodes as GenerationStart has planned, and then turns
/// their reports into ticks for the committer and its commits into grants. It never repairs anything: any
/// failure ends it.
class GenerationController {
 public:
  /// `handle_end` is called once, outside any method of the controller. `allocated_nodes` must outlive it.
  GenerationController(Environment& environment, NodeClient& node_client, RunArchive& archive,
                       std::shared_ptr<RunPlanner> planner, const std::set<NodeId>& allocated_nodes,
                       Generation generation, const GenerationGoal& goal,
                       std::function<void(const GenerationEnd&)> handle_end);

  const GenerationGoal& get_goal() const { return goal_; }
  Generation get_generation() const { return generation_; }

  /// Call it periodically, and with `have_nodes_changed` after each change of the members or of the allocated
  /// nodes.
  void update_participants(bool have_nodes_changed);
  /// Takes the events out of `progress`.
  void handle_progress(NodeId node, wire::Progress& progress);
  void handle_commit(const CommitEvent& event);
  /// Starts a due checkpoint, resizes the window and grants ticks. Call it periodically, so that the window
  /// shrinks while commits stall.
  void advance_window();

  bool is_started() const { return assembler_.has_value(); }
  /// The first tick whose watermark this generation has not stored; meaningful once it is started.
  Tick get_uncommitted_tick() const { return std::max(first_tick_, watermark_tick_count_); }
  Tick get_first_tick() const { return first_tick_; }
  bool has_committed_tick() const { return is_started() && get_uncommitted_tick() > first_tick_; }
  /// At the last assembled tick; requires is_started.
  uint64_t get_agent_count() const { return assembler_->get_previous_state().agent_count; }
  const LoadBalance& get_balance() const { return balance_; }
  /// Whether an uncommitted tick depends on `node`.
  bool needs_node(NodeId node);
  std::vector<NodeId> list_needed_nodes();
  void describe_run(RunStatus& status) const;
  void describe_node(NodeStatus& status);
  /// Whether the participants could load `tick` from the holders in `catalog`.
  bool can_restore_tick(const RecordCatalog& catalog, Tick tick) const;

 private:
  void end_generation(GenerationEnd::Kind kind, std::string reason,
                      std::optional<NodeId> node = std::nullopt);
  void fail_generation(NodeId node, const std::string& error);
  /// Quarantines the nodes that cannot construct the model, or fails the generation if too few others remain.
  void check_model_errors();
  void handle_prepared(const Participant& participant);
  /// Quarantines a participant that reports another generation than the one that it has prepared.
  void check_lost_generation(const Participant& participant);
  /// Of the first map, or of the next.
  void request_plan();
  void start_nodes(StartPlan& plan);
  /// Sends `plan.start` to the prepared nodes, each time without what the node has already.
  void send_start(StartPlan& plan, const Bytes& map_encoding);
  void start_late_nodes();
  void start_tables();
  /// Takes the shares, sums and load reports out of `progress`. Throws Error.
  void add_reports(wire::Progress& progress);
  /// Passes the complete ticks to the committer.
  void assemble_ticks();
  void commit_tick(AssembledTick tick);
  /// Updates `unseparated_tick_count_` for the tick that was assembled last.
  void check_separation(bool is_new_layout);
  void check_slow_nodes();
  void plan_epochs();
  Tick get_paced_tick();
  void extend_horizon();
  /// Schedules planned maps for the ticks after the horizon, up to `last_tick`. Returns the last one's tick.
  Tick schedule_planned_maps(Tick last_tick);
  void send_grant();
  Wait describe_wait() const;

  Environment& environment_;
  NodeClient& node_client_;
  RunArchive& archive_;
  Committer& committer_;
  const std::shared_ptr<RunPlanner> planner_;
  const Generation generation_;
  const GenerationGoal goal_;
  const std::function<void(const GenerationEnd&)> handle_end_;
  ParticipantSet participants_;
  GenerationStart start_;
  TableDistributor tables_;

  bool is_ended_ = false;
  bool is_planning_ = false;
  std::optional<Time> first_commit_time_;
  /// From this generation's last CommitEvent of a watermark; zero before the first.
  Tick watermark_tick_count_ = 0;
  /// Membership::are_holders_separated of the current map, as of a version of the membership.
  bool are_holders_separated_ = true;
  uint64_t checked_membership_version_ = 0;
  /// Ticks below this count may have both copies in one zone, so each commit of them requests an audit. That
  /// happens when a zone appears, or the run is excluded from all zones but one.
  Tick unseparated_tick_count_ = 0;
  Duration commit_latency_{};

  std::optional<TickAssembler> assembler_;
  std::optional<TableBuilder> table_builder_;
  std::optional<Checkpointer> checkpointer_;
  Tick first_tick_ = 0;
  Tick last_tick_;
  Tick horizon_ = 0;
  HorizonWindow window_;
  SlowdownDetector slowdown_;
  /// Successors of the last granted map, each for the first tick beyond the horizon.
  std::deque<std::shared_ptr<const PlannedMap>> planned_maps_;
  std::vector<std::string> load_reports_;
  LoadBalance balance_;
  wire::Grant next_grant_;
  Pacer pacer_;
  Throttle plans_;
  Scheduler scheduler_;
};

}  // namespace throng
