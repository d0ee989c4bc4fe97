#include "protocol/coordinator/cluster/cluster_fence.h"

#include <spdlog/spdlog.h>

#include "protocol/common/timing.h"

namespace throng {
namespace {

/// After the election. A lost run may never be listed again, and its definition may never load.
constexpr Duration kFirstRunTimeout = std::chrono::seconds(10);

}  // namespace

ClusterFence::ClusterFence(Environment& environment, const CoordinatorConfig& config, Messenger& messenger,
                           Leadership& leadership, RunTable& run_table,
                           FirstCommitTimeFinder find_first_commit_time)
    : environment_(environment),
      is_transient_(config.is_transient),
      messenger_(messenger),
      leadership_(leadership),
      run_table_(run_table),
      find_first_commit_time_(std::move(find_first_commit_time)),
      file_(environment, config.data_directory) {
  leadership_.set_own_cluster_id(file_.get_identity().cluster_id());
  messenger_.set_cluster_id(leadership_.get_cluster_id());
}

bool ClusterFence::admit_node(const wire::Envelope& envelope) {
  const NodeId node{envelope.heartbeat().node()};
  if (envelope.heartbeat().term() == leadership_.get_state().term())
    followed_term_ = Term(envelope.heartbeat().term());
  if (leadership_.is_leader() && leadership_.get_cluster_id() == 0 && envelope.cluster_id() != 0 &&
      envelope.cluster_id() == leadership_.get_state().proposed_cluster_id())
    adopt_cluster_id(envelope.cluster_id());
  const uint64_t cluster_id = leadership_.get_cluster_id();
  const bool has_unidentified_data = envelope.heartbeat().has_unidentified_data();
  if (cluster_id == 0) {
    if (seen_ids_.insert(envelope.cluster_id()).second) last_arrival_time_ = environment_.get_time();
    if (envelope.cluster_id() != 0 || has_unidentified_data) reported_ids_[node] = envelope.cluster_id();
  }
  if (envelope.cluster_id() != 0) {
    // The metadata store alone may be another cluster's, so its ID becomes this process's only now.
    if (envelope.cluster_id() == cluster_id && file_.get_identity().cluster_id() == 0)
      store_identity(cluster_id);
    return envelope.cluster_id() == cluster_id;
  }
  if (!has_unidentified_data || is_transient_ || run_table_.is_node_known(node) ||
      leadership_.get_state().admits_unknown_directories()) {
    refused_nodes_.erase(node);
    return true;
  }
  if (leadership_.is_leader() && refused_nodes_.insert(node).second) {
    spdlog::warn(
        "ignoring node {} at {}: its directory has runs but no cluster ID, and the cluster does not know "
        "that "
        "node; if the data is this cluster's, run `throng cluster recover`, and otherwise empty the "
        "directory",
        node, envelope.sender());
  }
  return false;
}

bool ClusterFence::admit_unidentified_nodes() {
  for (const NodeId node : refused_nodes_) run_table_.add_known_node(node);
  return !std::exchange(refused_nodes_, {}).empty();
}

bool ClusterFence::has_waiting_nodes() const {
  return leadership_.get_cluster_id() == 0 &&
         std::ranges::any_of(reported_ids_, [](const auto& entry) { return entry.second != 0; });
}

bool ClusterFence::is_registration_pending() const {
  return !is_transient_ && leadership_.get_cluster_id() == 0 &&
         environment_.get_time() < election_time_ + timing::kRegistrationTimeout;
}

void ClusterFence::update_identity(bool is_run_list_complete) {
  messenger_.set_proposed_cluster_id(0);
  // Nodes may have taken the proposal of an earlier term, and not have shown it yet.
  if (!leadership_.is_leader()) election_time_ = last_arrival_time_ = environment_.get_time();
  if (leadership_.is_leader() && leadership_.get_state().cluster_id() == 0)
    choose_cluster_id(is_run_list_complete);
  messenger_.set_cluster_id(leadership_.get_cluster_id());
  const wire::Identity& identity = file_.get_identity();
  const wire::ClusterState& state = leadership_.get_state();
  if (state.cluster_id() != 0 && state.term() == followed_term_) followed_cluster_id_ = state.cluster_id();
  if (identity.cluster_id() == 0 || state.cluster_id() != identity.cluster_id() ||
      std::ranges::equal(identity.known_nodes(), state.known_nodes()))
    return;
  if (leadership_.is_leader()) {
    for (const NodeId node : list_node_ids(identity.known_nodes())) {
      if (!run_table_.has_node_expired(node)) run_table_.add_known_node(node);
    }
  }
  store_identity(identity.cluster_id());
}

void ClusterFence::choose_cluster_id(bool is_run_list_complete) {
  if (seen_ids_.empty() || environment_.get_time() < last_arrival_time_ + timing::kRegistrationTimeout)
    return;
  std::map<uint64_t, size_t> node_counts;
  for (const auto& [node, cluster_id] : reported_ids_) ++node_counts[cluster_id];
  // Without an ID, data is of an earlier release or of this cluster's first seconds. It wins no tie.
  const auto get_rank = [](const auto& entry) { return std::pair(entry.second, entry.first != 0); };
  const auto winner = std::ranges::max_element(node_counts, {}, get_rank);
  const uint64_t cluster_id = winner == node_counts.end() ? 0 : winner->first;
  if (cluster_id != 0 && std::ranges::count(node_counts, get_rank(*winner), get_rank) > 1) {
    if (!std::exchange(has_logged_tie_, true)) {
      spdlog::warn(
          "the metadata store has no cluster ID, and equally many nodes have different ones; start this "
          "cluster's other nodes, or stop the foreign ones and restart the coordinators");
    }
    return;
  }
  if (cluster_id != 0) return adopt_cluster_id(cluster_id);
  if (followed_cluster_id_ != 0) return adopt_cluster_id(followed_cluster_id_);
  // Until the cluster stores something, a node that returns late may still bring the ID.
  if (is_transient_ || (run_table_.get_entries().empty() && run_table_.get_drain_version() == 0)) return;
  const wire::ClusterState& state = leadership_.get_state();
  if (!state.is_cluster_id_offered()) {
    const std::optional<uint64_t> proposal = derive_cluster_id(is_run_list_complete);
    if (!proposal) return;
    leadership_.offer_cluster_id(*proposal);
  }
  messenger_.set_proposed_cluster_id(state.proposed_cluster_id());
}

std::optional<uint64_t> ClusterFence::derive_cluster_id(bool is_run_list_complete) const {
  const bool may_wait = environment_.get_time() < election_time_ + kFirstRunTimeout;
  if (may_wait && !is_run_list_complete) return std::nullopt;
  // A successor derives the same ID only from stored entries.
  if (!run_table_.get_entries().empty() &&
      run_table_.find_stored_entry(get_run_id(run_table_.get_entries()[0])) == nullptr)
    return std::nullopt;
  for (const wire::RunEntry& entry : run_table_.get_stored_entries()) {
    std::optional<int64_t> time_us;
    if (entry.has_spec_summary()) time_us = entry.spec_summary().submit_unix_time_us();
    // The first release stored no submission time, and clients of two clusters can choose the same run ID.
    if (time_us == 0) time_us = find_first_commit_time_(get_run_id(entry));
    if (time_us.value_or(0) != 0) return mix_bits(mix_bits(get_run_id(entry)) + *time_us) | 1;
    if (!time_us && !entry.is_deleted() && may_wait) return std::nullopt;
  }
  return leadership_.get_state().proposed_cluster_id();
}

void ClusterFence::adopt_cluster_id(uint64_t cluster_id) {
  spdlog::info("the cluster has ID {:016x}", cluster_id);
  // These register only with their next heartbeat, and are awaited until then.
  for (const auto& [node, reported_id] : reported_ids_) {
    if (reported_id == cluster_id) run_table_.add_known_node(node);
  }
  // Only a run that nodes held before it was listed, as one of an earlier release, lacks the references.
  leadership_.assign_cluster_id(
      cluster_id, reported_ids_.empty() &&
                      std::ranges::all_of(run_table_.get_entries(), &wire::RunEntry::are_forks_referenced));
  store_identity(cluster_id);
  messenger_.set_cluster_id(cluster_id);
}

void ClusterFence::store_identity(uint64_t cluster_id) {
  wire::Identity identity;
  identity.set_cluster_id(cluster_id);
  std::vector<uint32_t> nodes;
  std::ranges::set_union(file_.get_identity().known_nodes(), leadership_.get_state().known_nodes(),
                         std::back_inserter(nodes));
  for (const uint32_t node : nodes) {
    if (!run_table_.has_node_expired(NodeId(node))) identity.add_known_nodes(node);
  }
  file_.set_identity(std::move(identity));
  leadership_.set_own_cluster_id(cluster_id);
}

}  // namespace throng
