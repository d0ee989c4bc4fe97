#pragma once

#include <spdlog/logger.h>

#include "protocol/node.h"
#include "simulation/simulator/promise_checker.h"
#include "simulation/simulator/simulated_process.h"
#include "simulation/simulator/stored_state.h"

namespace throng {

/// A node or a coordinator: its disk and identity, which outlive its processes.
struct Server {
  bool is_node = true;
  NodeId id{};
  std::string host;
  Address address;
  /// The directories of retired nodes on its disk.
  std::vector<std::filesystem::path> retired_directories;
  SimulatedDisk disk;
  /// Null while it is down.
  std::shared_ptr<SimulatedProcess> process;
  /// Applies from the next start.
  std::string zone;
  /// Whether its last exit after give_notice had status 0.
  bool has_exited_as_dispensable = false;

  Coordinator& get_coordinator() const { return static_cast<Coordinator&>(*process->machine); }
};

struct ClusterShape {
  uint32_t node_count = 3;
  /// Nodes are dealt out to the hosts in turn.
  uint32_t host_count = 3;
  uint32_t coordinator_count = 2;
  Duration scrub_interval = CoordinatorConfig().scrub_interval;
  Tick max_rollback_tick_count = CoordinatorConfig().max_rollback_tick_count;
  size_t max_table_send_bytes = kMaxTableSendBytes;
  /// With more than one, real threads compute, and a seed does not replay exactly.
  size_t thread_count = 1;
  /// Hosts are dealt out to the zones in turn; zero for no labels.
  uint32_t zone_count = 0;
  Tick wide_checkpoint_interval_ticks = CoordinatorConfig().wide_checkpoint_interval_ticks;
  uint64_t min_shared_anchor_count = NodeConfig().min_shared_anchor_count;
};

/// The production node and coordinator code in a simulated system, with the promises checked after every
/// event. Methods throw Violation, also when the code under test logs an error.
class SimulatedCluster {
 public:
  /// Of each node.
  static constexpr uint64_t kMemoryBudgetBytes = 1'000'000'000;

  /// Starts all servers. If `is_verbose`, the log goes to standard error, with simulated times.
  SimulatedCluster(uint64_t seed, const ClusterShape& shape, bool is_verbose = false);
  ~SimulatedCluster();

  SimulatedSystem& get_system() { return system_; }
  Time get_time() const { return system_.events.get_time(); }
  PromiseChecker& get_checker() { return checker_; }
  std::deque<Server>& get_nodes() { return nodes_; }
  std::deque<Server>& get_coordinators() { return coordinators_; }

  Server& add_node(const std::string& host, const std::string& zone = {});
  void start_server(Server& server);
  /// With `is_power_loss`, unsynced writes are lost and no connection is reset.
  void stop_server(Server& server, bool is_power_loss = false);
  /// As SIGTERM does. The node stops by itself.
  void give_notice(Server& node, Duration timeout = std::chrono::seconds(110));

  /// Cuts the power of `nodes` and erases their disks, and runs until `run` commits a new tick. Returns the
  /// committed ticks that were recomputed, which must be within the limit.
  Tick destroy_nodes(RunId run, const std::vector<NodeId>& nodes);
  /// Destroys the nodes of `zone` in the same way, and returns them. No tick that was committed before may be
  /// recomputed or lack a record.
  std::vector<NodeId> destroy_zone(RunId run, const std::string& zone);
  /// The owner and the replica of one region of the last committed tick.
  std::vector<NodeId> list_holders(RunId run);

  /// The running coordinator that the metadata store names, unless it is paused.
  Server* find_leader();
  /// The node with the most regions.
  Server& find_busiest_node();
  /// The leader's; empty without one.
  ClusterStatus get_status();
  std::optional<RunStatus> find_run_status(RunId run);

  /// As PUT /worlds does. Returns false if the disk of `coordinator` is full.
  static bool upload_world(Server& coordinator, const ReferenceRun& reference);
  /// Uploads the world of each submitted run to every coordinator; those of confirmed runs only if
  /// no node has an intact copy after disks were damaged.
  void upload_worlds();
  /// Uploads the world and submits `request`, as an HTTP client does, until a leader confirms or refuses it.
  /// After the metadata store has lost writes, it does so again whenever the leader does not list the run.
  void submit_run(const ReferenceRun& reference, const RunRequest& request);
  /// Waits for that answer, and returns whether it was a confirmation.
  bool run_until_answered(RunId run);
  /// Repeats `call` on the leader while it is unavailable. Returns the message of its InputError, or nothing.
  std::string call_leader(const std::function<void(Coordinator&, const Callback<>&)>& call);
  /// Stops resubmitting and observing `run`.
  void forget_run(RunId run) { requests_.erase(run); }
  /// As call_leader.
  std::string delete_run(RunId run);
  std::string drain_lost_node(NodeId node);
  std::string collect_records();
  RunRecovery recover_runs();
  /// Whether a running node has a file in the directory of `run`.
  bool has_files(RunId run);
  size_t count_refill_segments() const;
  /// Of the nodes' files whose paths have `name_part`.
  size_t count_stored_bytes(std::string_view name_part);

  /// Makes the metadata store lose acknowledged writes.
  void restore_metadata(std::map<std::string, std::string> metadata);
  /// Gives `coordinator` a store of its own, as after the recovery of an etcd member behind a partition.
  void start_second_store(const Server& coordinator, std::map<std::string, std::string> metadata);
  /// All coordinators continue with that store if it `prevails`, and else with the first.
  void stop_second_store(const Server& coordinator, bool prevails);
  /// Starts a node of another cluster under the ID of `node`, or stops it. No leader may admit it.
  void set_foreign_node_running(const Server& node, bool is_running);
  /// Whether the store has lost writes since `time`, or so shortly before that a leader with a lease had not
  /// noticed.
  bool has_lost_metadata(Time time = {}) const {
    return time < metadata_loss_notice_time_ || !system_.second_metadata.empty();
  }

  /// Whether stored data was destroyed, so that a committed tick may be absent until it is recomputed.
  bool has_damaged_disks = false;
  /// Whether the stored data was converted to that of an earlier release.
  bool has_lost_references = false;

  /// Reads a committed tick, or its density, through `coordinator`, and checks the result. `callback` learns
  /// whether there was one. A thinned tick stands for the retained one before it.
  void start_read(Server& coordinator, RunId run, Tick tick, std::optional<Box3> box,
                  std::function<void(bool)> callback);
  /// Repeats the read through the leader until it succeeds.
  void read_tick(RunId run, Tick tick, std::optional<Box3> box = kEverywhere);

  /// Turns off all checks, for tests that forge messages.
  void disable_checks();

  void run_for(Duration duration);
  /// Tests `predicate` at intervals of at most 100 ms.
  void run_until(std::string_view description, const std::function<bool()>& predicate,
                 Duration timeout = std::chrono::minutes(10));
  void run_until_committed(RunId run, Tick tick_count);
  RunStatus run_until_finished(RunId run);
  /// Until the leader reports two copies of everything.
  void run_until_replicated();

  /// PromiseChecker::check_disks of the nodes' disks, which are those of running nodes if `host_count` is 2;
  /// then check_inputs too, and each failure domain counts as one host.
  void check_disks(RunId run, size_t host_count);

  /// The time of each commit that a coordinator reported for the first time.
  const std::vector<Time>& get_commit_times() const { return commit_times_; }
  /// Of the gaps that end at the commit `first_index` of those, or later; `first_index` is positive.
  Duration get_longest_commit_gap(size_t first_index = 1) const;

 private:
  /// A client's view of a run on one coordinator.
  struct Observer {
    RunView view;
    Tick checked_tick_count = 0;
  };
  class LogSink;

  std::vector<std::pair<std::string, SimulatedDisk*>> list_disks(bool includes_stopped_nodes);
  void poll_coordinators();
  void send_submission(Server& leader, const RunRequest& request);
  void accept_answer(RunId run, const std::exception_ptr& error);
  void observe_run(Server& coordinator, RunId run);
  /// For a run that a leader has confirmed, whatever the metadata store has lost since.
  void check_refusal(RunId run, const std::exception_ptr& error);
  void check_observers();
  void check_metadata();
  std::string describe_waits();

  SimulatedSystem system_;
  const ClusterShape shape_;
  PromiseChecker checker_;
  std::shared_ptr<spdlog::logger> previous_logger_;
  std::deque<Server> coordinators_;
  std::deque<Server> nodes_;
  std::deque<Server> foreign_nodes_;
  std::map<RunId, RunRequest> requests_;
  /// Forgotten runs too.
  std::set<RunId> submitted_runs_;
  std::set<RunId> pending_submissions_;
  std::set<RunId> confirmed_submissions_;
  /// The runs that were ever among those.
  std::set<RunId> confirmed_runs_;
  /// When each run was last submitted.
  std::map<RunId, Time> submission_times_;
  Time metadata_loss_notice_time_{};
  std::map<std::pair<Address, RunId>, Observer> observers_;
  Address leader_address_;
  bool are_checks_enabled_ = true;
  std::string logged_error_;
  /// The lowest first tick of the generations that started during the last destroy_nodes.
  Tick restart_tick_ = kNoTick;
  std::vector<Time> commit_times_;
};

}  // namespace throng
