#pragma once

#include <deque>

#include "protocol/coordinator/archive/run_archive.h"
#include "protocol/coordinator/execution/checkpointer.h"
#include "protocol/coordinator/execution/horizon_window.h"
#include "protocol/coordinator/execution/participant_set.h"
#include "protocol/coordinator/execution/record_locator.h"
#include "protocol/coordinator/execution/run_planner.h"
#include "protocol/coordinator/execution/table_builder.h"
#include "protocol/coordinator/execution/table_distributor.h"

namespace throng {

/// The ticks that a generation should compute.
struct GenerationGoal {
  /// It continues the last tick below this count that the nodes can restore.
  Tick start_tick_count = 0;
  /// It ends here, or at the run's final tick.
  Tick last_tick = 0;
  /// Whether starting it counts as a recovery.
  bool is_recovery = false;
  /// Whether the nodes list all their records, and not only those of the tick before `start_tick_count`.
  bool needs_inventory = false;
  /// As in CoordinatorConfig.
  Tick max_rollback_tick_count = 0;
};

struct GenerationEnd {
  enum class Kind : uint8_t {
    kCompleted,
    /// By the failure of a node, a link or a disk.
    kInterrupted,
    /// Because a record of the tick to restore is absent or corrupt.
    kMissingRecords,
    /// By a failure of the model or of a check, which may be deterministic.
    kFailed,
  };
  Kind kind = Kind::kCompleted;
  std::string reason;
  /// For kFailed: the node that reported the error, if one did.
  std::optional<NodeId> node{};
};

/// The leader's part in one generation: it prepares the nodes, starts them, and then turns their reports into
/// ticks for the committer and its commits into grants. It never repairs anything: any failure ends it.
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
  /// Whether an uncommitted tick depends on `node`.
  bool needs_node(NodeId node);
  std::vector<NodeId> list_needed_nodes();
  void describe_run(RunStatus& status) const;
  void describe_node(NodeStatus& status);
  /// Whether the participants could load `tick` from the holders in `catalog`.
  bool can_restore_tick(const RecordCatalog& catalog, Tick tick) const;

 private:
  /// False if `holder` is not among `nodes`, and its link to one of them is suspected.
  bool can_load_from(NodeId holder, std::span<const PlannerNode> nodes) const;
  void end_generation(GenerationEnd::Kind kind, std::string reason,
                      std::optional<NodeId> node = std::nullopt);
  void fail_generation(NodeId node, const std::string& error);
  /// Quarantines the nodes that cannot construct the model, or fails the generation if too few others remain.
  void check_model_errors();
  void handle_prepared(const Participant& participant);
  void plan_start_if_ready();
  /// The copies of the tick to restore, or of an earlier one; null while the generation waits for some.
  std::shared_ptr<RecordCatalog> locate_records(std::span<const PlannerNode> nodes);
  /// Without the holders that are not among `nodes`, and whose link to one of those fails.
  RecordCatalog make_catalog(RecordLocator::Inventories inventories,
                             std::span<const PlannerNode> nodes) const;
  /// Quarantines a participant that reports another generation than the one that it has prepared.
  void check_lost_generation(const Participant& participant);
  void wait_to_start(Wait wait);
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
  RecordLocator locator_;
  TableDistributor tables_;

  bool is_ended_ = false;
  bool is_planning_ = false;
  std::optional<Time> first_commit_time_;
  /// From this generation's last CommitEvent of a watermark; zero before the first.
  Tick watermark_tick_count_ = 0;
  Duration commit_latency_{};
  Wait start_wait_;
  /// When the generation first found the tick to restore incomplete.
  std::optional<Time> incomplete_time_;

  std::optional<TickAssembler> assembler_;
  std::optional<TableBuilder> table_builder_;
  std::optional<Checkpointer> checkpointer_;
  Tick first_tick_ = 0;
  Tick last_tick_;
  Tick horizon_ = 0;
  HorizonWindow window_;
  /// The time at which pacing started, and the first tick that it paces.
  std::optional<std::pair<Time, Tick>> pace_origin_;
  bool has_pace_timer_ = false;
  /// Successors of the last granted map, each for the first tick beyond the horizon.
  std::deque<std::shared_ptr<const PlannedMap>> planned_maps_;
  std::vector<std::string> load_reports_;
  LoadBalance balance_;
  wire::Grant next_grant_;
  Throttle start_attempts_;
  Throttle start_retries_;
  Throttle plans_;
  Scheduler scheduler_;
};

}  // namespace throng
