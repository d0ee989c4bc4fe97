#pragma once

#include <exception>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "partition/load_report.h"
#include "protocol/environment.h"
#include "protocol/wait.h"
#include "storage/history.h"
#include "storage/record_range.h"
#include "world/world.h"

namespace throng {

/// FrameHeader::run; not zero.
using RunId = uint64_t;

/// The file of the world with `hash` in a cache. An upload puts it there, and so may a link.
std::filesystem::path get_cached_world_path(const std::filesystem::path& world_directory,
                                            const Hash128& hash);

inline constexpr size_t kMaxTableSendBytes = 256 << 10;

struct CoordinatorConfig {
  /// Where other processes reach this coordinator; an element of NodeConfig::coordinators.
  Address address;
  /// Where clients reach it; a standby reports the leader's.
  std::string client_url;
  std::filesystem::path world_directory;
  /// Between two verifications of each stored copy.
  Duration scrub_interval = std::chrono::hours(24);
  /// The most committed ticks that the loss of two hosts makes a run recompute before it goes on; or those
  /// of get_max_rollback_time, if that is more.
  Tick max_rollback_tick_count = 600;
  /// Nodes relay a congestion table if the leader would otherwise send more of it than this.
  size_t max_table_send_bytes = kMaxTableSendBytes;
  /// Holds the cluster's ID.
  std::filesystem::path data_directory;
  /// The cluster serves one run directory, which may be copied and forked, so it draws no ID.
  bool is_transient = false;
  /// Between the ticks that outlast the loss of a third of the hosts; a multiple of every retention interval.
  Tick wide_checkpoint_interval_ticks = 4000;
};

struct RunOptions {
  /// Zero is unpaced.
  double ticks_per_second = 0;
  /// Agents per region; zero selects the default.
  uint32_t split_threshold = 0;
  uint32_t merge_threshold = 0;
  /// The run is loaded once this many nodes have registered, or no new one has for 30 s.
  uint32_t initial_node_count = 0;
  /// For tests: every tick has another region map.
  bool changes_epoch_every_tick = false;
  /// Unless zero, older ticks keep their state only where the run samples density. It is fixed when the run
  /// starts, and a fork has its parent's.
  Tick retained_tick_count = 0;
  /// The nodes' data directories lie in the run's own directory, which stores its definition, world file and
  /// catalog, and the records of its ancestors.
  bool has_run_directory = false;
  /// The run does not start before this many nodes have registered.
  uint32_t min_node_count = 0;
  /// PlannerOptions::round_ticks.
  Tick round_ticks = 0;
  /// The run stays queued, and a client supplies its ticks; see Coordinator::start_upload.
  bool is_uploaded = false;
  /// A run gets the nodes that it can use before any run of a lower priority.
  uint32_t priority = 0;
};

/// A fork shares the ticks up to `tick` with its parent.
struct ForkOrigin {
  /// The parent; with RunOptions::has_run_directory, then the parent's ancestors.
  std::vector<RunId> ancestors;
  Tick tick = 0;
};

/// Text for people, of at most 256 bytes each.
struct RunLabels {
  /// A request without one gets the scenario's.
  std::string name;
  std::string owner;
};

struct RunRequest {
  /// Zero selects a random ID. If the nodes' disks hold ticks of this run, it resumes after them, with a new
  /// metadata store too; `options.initial_node_count` must then cover all nodes. Submitting a run that the
  /// cluster already lists changes nothing, so a client may retry.
  RunId run = 0;
  /// The leader's cache or a node must have the world file.
  RunDefinition definition;
  RunOptions options;
  std::optional<ForkOrigin> fork;
  RunLabels labels;
  /// The name of the world file, if `definition` has the hash of an earlier release, under which a cluster
  /// accepts no file. Only for an uploaded run.
  std::optional<Hash128> world_file_hash;
  /// Its sender has rights only over the runs of `labels.owner`. Set from the certificate, never from JSON.
  bool is_from_user = false;
};

enum class RunState : uint8_t { kQueued, kRunning, kFinished, kCancelled, kFailed };

struct RunStatus {
  RunId run = 0;
  RunState state = RunState::kQueued;
  Tick committed_tick_count = 0;
  /// Why the run failed.
  std::string error;
  /// Empty and zero for a run of the first release, and until the leader has read the definition.
  RunLabels labels;
  int64_t submit_unix_time_us = 0;
  uint32_t priority = 0;
  /// As in ClusterStatus.
  bool is_confirmed = false;

  // The remaining fields are set only for the runs that compute.
  /// At the last committed tick.
  uint64_t agent_count = 0;
  uint32_t region_count = 0;
  Generation generation{};
  Epoch epoch{};
  RunCounters counters;
  LoadBalance balance;
  bool is_recovering = false;
  /// What the next commit waits for, such as "fsync of tick 120", and the node responsible, if there is one.
  std::string waiting_reason;
  std::optional<NodeId> waiting_node;
  /// The kind of `waiting_reason`; the HTTP API omits it.
  WaitReason waiting_kind = WaitReason::kNone;

  void set_wait(const Wait& wait) {
    waiting_reason = format_wait(wait);
    waiting_node = wait.node;
    waiting_kind = wait.reason;
  }
};

enum class NodeState : uint8_t {
  kLive,
  kUnreachable,
  /// Evicted for blocking progress; it rejoins after a delay.
  kQuarantined,
  kDiskFull,
  kDraining,
  /// It has no regions, and all its records have two other copies: it may be stopped.
  kDrained,
};

struct NodeStatus {
  NodeId id{};
  std::string host;
  Address address;
  NodeState state = NodeState::kLive;
  uint64_t available_disk_bytes = 0;
  uint32_t region_count = 0;
  /// Ticks of `run` that this node has computed, and that are durable on both of its hosts.
  Tick computed_tick_count = 0;
  Tick durable_tick_count = 0;
  /// The run that the node computes, or zero.
  RunId run = 0;
  /// Empty without a label.
  std::string zone{};
};

struct ClusterStatus {
  bool is_leader = false;
  /// CoordinatorConfig::client_url of the leader; empty when unknown.
  std::string leader_url;
  /// The other fields are complete only on the leader.
  std::vector<NodeStatus> nodes;
  /// In the order of submission.
  std::vector<RunStatus> runs;
  /// Committed region records, history batches and world files that have fewer than two reachable copies.
  uint64_t under_replicated_record_count = 0;
  /// The count predates a change of the nodes, and is about to be updated.
  bool is_audit_pending = false;
  /// False while the leader cannot write to the metadata store, so that a successor may have more ticks, and
  /// while it loads a run of which the disks may have more, and while the store may have lost writes that
  /// nodes have.
  bool is_confirmed = false;
  /// The nodes for whose runs that confirmation waits, if they span two hosts.
  std::vector<NodeId> awaited_nodes;
  /// The draining nodes that may be stopped, also those that are down.
  std::vector<NodeId> drained_nodes;
  /// Runs that nodes hold and the metadata store does not know; see Coordinator::recover_runs.
  uint64_t unlisted_run_count = 0;
  /// Why deleted or thinned records are retained without a listed fork; each message names the operator's
  /// step.
  std::vector<std::string> removal_blockers;
  /// Whether the leader can write to the metadata store. Only the metrics report it.
  bool has_lease = false;
};

struct RunRecovery {
  std::vector<RunId> added_runs;
  /// About runs that stay unlisted, or whose definitions are incomplete.
  std::vector<std::string> warnings;
};

enum class RunFile : uint8_t { kWorld, kCatalog };
using SharedFile = std::shared_ptr<const MappedBytes>;

/// What a reader needs of a run. Thread-safe, and valid for as long as it is held; but its history stops
/// growing when the coordinator stops leading, so each request should open the run.
struct RunView {
  RunDefinition definition;
  /// Calls its argument with the current History; commits wait until the call returns.
  std::function<void(const std::function<void(const History&)>&)> access_history;
  /// The committed ticks of a run that was cancelled or has failed, and will commit no more.
  std::optional<Tick> stopped_tick_count;
};

/// Whether a read of `box` holds a few megabytes at most, so that it goes before larger ones.
inline bool is_small_read(const Box3& box) {
  constexpr int32_t kMaxWidthMm = 256'000;
  return std::max(int64_t{box.max.x} - box.min.x, int64_t{box.max.y} - box.min.y) <= kMaxWidthMm;
}

/// Where a run has the records of one tick.
struct RunRecords {
  RunId run = 0;
  Generation generation{};
  std::vector<RegionPlacement> regions;
};

/// Names the records of some regions at a committed tick.
struct RecordQuery {
  RunId run = 0;
  Generation generation{};
  Tick tick = 0;
  std::vector<RegionPlacement> regions;
  /// Present: each result is the encode_snapshot of the region's entities that lie in the box. Absent: each
  /// result is the region's kDensity payload, empty for a region without entities.
  std::optional<Box3> box;
  /// With `box`: each result is instead the encoded EntityDifference of those entities from this run's.
  std::optional<RunRecords> compared_run;
  /// Without `box`: each result is instead that of read_record_ranges. Its ticks end at `tick`.
  std::optional<RecordRangeQuery> range;
};

struct UploadStart {
  Generation generation{};
  /// The ticks that the run already has.
  Tick tick_count = 0;
};

struct UploadedFrames {
  /// Of their regions, in the layouts of the next batch.
  NodeId owner{};
  SharedBytes frames;
};

/// A batch follows the frames of its ticks.
using UploadPart = std::variant<UploadedFrames, HistoryBatch>;

/// Receives an error, or else a result. Errors are InputError (unknown run or node, invalid request) and
/// UnavailableError (not the leader, no reachable copy, metadata store down). It is called exactly once,
/// possibly inside the call that takes it.
template <typename... Result>
using Callback = std::function<void(std::exception_ptr error, Result... result)>;

/// A leading or standby coordinator. Call its methods on its event loop. It needs no shutdown: every tick
/// that it has reported as committed is found by a reader of the nodes' disks.
class Coordinator : public Machine {
 public:
  virtual ClusterStatus get_status() const = 0;

  /// Queues a run, or a fork of one, and answers once its definition, world file and catalog are on two
  /// hosts.
  virtual void submit_run(RunRequest request, Callback<RunId> callback) = 0;
  /// Starts a generation of a queued run with RunOptions::is_uploaded, and ends the previous one.
  virtual void start_upload(RunId run, Callback<UploadStart> callback) = 0;
  /// Answers once frames are on two hosts, or a batch's ticks are committed. An error ends the generation.
  virtual void upload_part(RunId run, Generation generation, UploadPart part, Callback<> callback) = 0;
  /// Stops a queued or running run; its committed ticks stay readable.
  virtual void cancel_run(RunId run, Callback<> callback) = 0;
  /// Cancels a run and removes its records, except while a fork shares them. Its ID cannot be used again.
  virtual void delete_run(RunId run, Callback<> callback) = 0;
  /// Lists the runs that the nodes hold and the metadata store has lost, as a leader does by itself for those
  /// with a manifest. Also admits the directories that have no cluster ID. Runs of the first release have no
  /// definition on the nodes; `world_hashes` names the world of any whose history fits several.
  virtual void recover_runs(std::map<RunId, Hash128> world_hashes, Callback<RunRecovery> callback) = 0;
  /// Moves the node's regions and records elsewhere without a rollback, or takes it back into service.
  virtual void set_draining(NodeId node, bool is_draining, Callback<> callback) = 0;
  /// Drains a node whose disk is lost for good, even if it has not reported its runs or no leader knows it.
  virtual void drain_lost_node(NodeId node, Callback<> callback) = 0;
  /// Releases the records that are retained because an earlier release stored no references to forks. The
  /// caller asserts that every node with data is up; it is refused while a known one is not.
  virtual void collect_records(Callback<> callback) = 0;

  /// Needs none of the nodes that hold the run.
  virtual void read_definition(RunId run, Callback<RunDefinition> callback) = 0;
  /// The view has at least the committed ticks that any coordinator reported before this call.
  virtual void open_run(RunId run, Callback<RunView> callback) = 0;
  /// The catalog needs neither the world file nor its model.
  virtual void open_run_file(RunId run, RunFile file, Callback<SharedFile> callback) = 0;
  /// Returns one result per region, from any copy that verifies.
  virtual void read_records(RecordQuery query, Callback<std::vector<Bytes>> callback) = 0;
};

std::unique_ptr<Coordinator> make_coordinator(const CoordinatorConfig& config, Environment& environment,
                                              MetadataStore& metadata_store);

}  // namespace throng
