#pragma once

#include <vector>

#include "protocol/common/messenger.h"
#include "protocol/coordinator/cluster/state_layout.h"

namespace throng {

/// Elects the leader and stores its state, both by compare-and-swap of one key, which fences the others of
/// the StateLayout. The leader rewrites the key periodically, and a standby takes over when the value stops
/// changing. Safety does not depend on timing: a deposed leader's next write fails. Each write also gives a
/// lease, during which no successor answers clients, so that the leader's tick counts are the latest.
class Leadership {
 public:
  /// How well a coordinator can lead; as in wire::ClusterState.
  struct Fitness {
    uint32_t host_count = 0;
    /// In ascending order.
    std::vector<NodeId> reached_nodes;
    bool lacks_working_pair = false;
    bool lacks_running_model = false;
  };

  struct Listener {
    /// Called after is_leader() changes.
    std::function<void()> handle_role_change;
    std::function<Fitness()> get_fitness;
    /// The number of nodes that are running.
    std::function<size_t()> count_nodes;
  };

  Leadership(Environment& environment, MetadataStore& store, CoordinatorConfig config, Listener listener);

  bool is_leader() const { return is_leader_; }

  /// Whether the previous leader's lease may still be running.
  bool has_active_predecessor() const { return scheduler_.get_time() < lease_start_; }
  bool has_lease() const { return !has_active_predecessor() && scheduler_.get_time() < lease_end_; }
  /// For the leader: calls `callback`, possibly at once, when no other leader can have answered a client
  /// since before this call; never, if this leader is deposed first.
  void confirm_leadership(std::function<void()> callback);

  /// For the leader: whether it did not observe the metadata store for some time after its predecessor's last
  /// write, so that only the nodes can show a restore of the store.
  bool may_have_missed_restore() const { return may_have_missed_restore_; }

  /// On the leader, this includes edits that are not stored yet. On a standby, the leader's URL is empty
  /// until it has seen a write.
  const wire::ClusterState& get_state() const { return state_; }

  /// For the leader: the state of its last successful write.
  const wire::ClusterState& get_stored_state() const { return stored_state_; }

  /// Calls `callback` once the edits so far are stored; never, if this leader is deposed first.
  void store_state(std::function<void()> callback);

  /// Steps down if a node has seen a higher term. While the leader of such a term `is_confirmed` by a second
  /// metadata store, this process does not take over.
  void observe_term(Term term, bool is_confirmed);

  /// That of this process, or else that of the metadata store, or zero.
  uint64_t get_cluster_id() const { return own_cluster_id_ != 0 ? own_cluster_id_ : state_.cluster_id(); }
  /// This process neither leads nor follows a store with another ID.
  void set_own_cluster_id(uint64_t cluster_id) { own_cluster_id_ = cluster_id; }
  /// For the leader of a store without an ID: makes the proposal final. The next write stores it.
  void offer_cluster_id(uint64_t cluster_id) {
    state_.set_proposed_cluster_id(cluster_id);
    state_.set_is_cluster_id_offered(true);
  }
  /// For the leader of a store without an ID. If `is_new_cluster`, no node has data from before the store.
  void assign_cluster_id(uint64_t cluster_id, bool is_new_cluster);

  /// Whether this process has lately lacked the memory for a run. That lasts long enough for each other
  /// coordinator to try the run once.
  bool is_short_of_memory() const { return scheduler_.get_time() < memory_shortage_end_; }
  void report_allocation_failure() {
    memory_shortage_end_ = scheduler_.get_time() + std::chrono::minutes(10);
  }

  void handle_connection_loss(const Address& address);

 private:
  friend class RunTable;

  /// For the leader. The next write stores the edits.
  wire::ClusterState& edit_state() { return state_; }
  /// Notes a generation or term that was found outside the metadata store, which may have lost writes.
  void observe_generation(Generation generation);
  void raise_incarnation();
  /// An overflow of the counter carries into the incarnation.
  Generation increment_generation();
  void poll_state();
  void read_layout();
  /// `value` is valid only if `outcome` is a success.
  void finish_poll(MetadataStore::Outcome outcome, const MetadataStore::Value& value);
  void examine_state(const MetadataStore::Value& value);
  /// Notes that the metadata store holds `state`.
  void observe_write(const wire::ClusterState& state, bool is_changed);
  /// Logs the refusal of a foreign store.
  bool accept_cluster_id();
  void begin_term();
  bool should_take_over(bool is_changed);
  void start_write();
  void send_write();
  void verify_write();
  void complete_write();
  void renew_leadership();
  void step_down();
  /// Wraps a callback so that it is dropped after step_down.
  template <typename Function>
  auto guard_attempt(Function function);

  Environment& environment_;
  MetadataStore& store_;
  const CoordinatorConfig config_;
  const Listener listener_;
  bool is_leader_ = false;
  uint64_t attempt_ = 0;
  wire::ClusterState state_;
  wire::ClusterState stored_state_;
  Generation observed_generation_{};
  /// The highest term and sequence that the metadata store has held, and when it last answered.
  std::pair<uint64_t, uint64_t> observed_write_{};
  Time observation_time_{};
  bool has_observation_gap_ = false;
  bool may_have_missed_restore_ = false;
  uint64_t own_cluster_id_ = 0;
  /// The last term that this process has drawn.
  Term own_term_{};
  /// The last term of another process that a node has reported as confirmed, and until when that counts.
  Term rival_term_{};
  Time rival_end_{};
  Time next_warning_time_{};
  /// The last value that was read or written.
  MetadataStore::Value stored_value_;
  /// Absent while it is unknown. During a write, it is that of the write.
  std::optional<StateLayout> layout_;
  /// The write in progress.
  MetadataStore::Value written_value_;
  MetadataStore::Writes other_writes_;
  wire::ClusterState written_state_;
  std::vector<std::function<void()>> written_callbacks_;
  std::vector<std::function<void()>> queued_callbacks_;
  Time write_start_time_{};
  Time lease_start_{};
  Time lease_end_{};
  Time memory_shortage_end_ = Time::min();
  int unchanged_poll_count_ = 0;
  int outnumbered_poll_count_ = 0;
  bool is_leader_disconnected_ = false;
  bool has_read_state_ = false;
  bool has_seen_write_ = false;
  Scheduler scheduler_;
};

}  // namespace throng
