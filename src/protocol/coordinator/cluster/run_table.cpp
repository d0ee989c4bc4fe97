#include "protocol/coordinator/cluster/run_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace throng {
namespace {

using Outcome = MetadataStore::Outcome;

auto* find_run(auto& entries, RunId run) {
  const auto entry = std::ranges::find(entries, run, get_run_id);
  return entry == entries.end() ? nullptr : &*entry;
}

constexpr int kMaxExpiredNodeCount = 4096;

/// Returns whether `nodes` had `node`.
bool erase_node(google::protobuf::RepeatedField<uint32_t>& nodes, NodeId node) {
  const auto position = std::ranges::find(nodes, node);
  if (position == nodes.end()) return false;
  nodes.erase(position);
  return true;
}

std::string get_key(RunId run) {
  return fmt::format("runs/{:016x}", run);
}

wire::RunSpec make_tombstone() {
  wire::RunSpec spec;
  spec.set_is_deleted(true);
  return spec;
}

/// Throws InputError unless `value` is a spec with `definition`.
void check_stored_spec(RunId run, const std::string& value, const std::string& definition) {
  const auto spec = parse_message<wire::RunSpec>(view_as_bytes(value));
  if (spec.is_deleted()) throw InputError("run {:016x} was deleted", run);
  if (spec.definition() != definition) throw InputError("run {:016x} exists with another definition", run);
}

}  // namespace

wire::SpecSummary summarize_spec(const wire::RunSpec& spec) {
  wire::SpecSummary summary;
  summary.set_name(spec.name());
  summary.set_owner(spec.owner());
  summary.set_submit_unix_time_us(spec.submit_unix_time_us());
  summary.set_priority(spec.priority());
  summary.set_shared_tick_count(spec.shared_tick_count());
  return summary;
}

const wire::RunEntry* RunTable::find_entry(RunId run) const {
  return find_run(get_entries(), run);
}

const wire::RunEntry* RunTable::find_stored_entry(RunId run) const {
  return find_run(get_stored_entries(), run);
}

bool RunTable::is_deletion_stored(const wire::RunEntry& entry) const {
  if (!entry.is_deleted() || !leadership_.is_leader()) return entry.is_deleted();
  const wire::RunEntry* const stored = find_stored_entry(get_run_id(entry));
  return stored != nullptr && stored->is_deleted();
}

std::vector<NodeId> RunTable::list_draining_nodes() const {
  return list_node_ids(leadership_.get_state().draining_nodes());
}

wire::DrainList RunTable::get_stored_drain_list() const {
  wire::DrainList list;
  *list.mutable_nodes() = leadership_.get_stored_state().draining_nodes();
  *list.mutable_unfinished_drains() = leadership_.get_stored_state().unfinished_drains();
  *list.mutable_expired_nodes() = leadership_.get_stored_state().expired_nodes();
  list.set_version(leadership_.get_stored_state().drain_version());
  list.set_cluster_id(leadership_.get_stored_state().cluster_id());
  return list;
}

bool RunTable::has_node_expired(NodeId node) const {
  return std::ranges::count(leadership_.get_state().expired_nodes(), node) > 0;
}

std::set<NodeId> RunTable::list_finished_drains() const {
  const wire::ClusterState& state = leadership_.get_state();
  std::set<NodeId> nodes;
  for (const uint32_t node : state.draining_nodes()) nodes.insert(NodeId(node));
  for (const uint32_t node : state.unfinished_drains()) nodes.erase(NodeId(node));
  return nodes;
}

std::set<NodeId> RunTable::list_released_nodes() const {
  std::set<NodeId> nodes = list_finished_drains();
  for (const uint32_t node : leadership_.get_state().expired_nodes()) nodes.insert(NodeId(node));
  return nodes;
}

std::vector<NodeId> RunTable::list_known_nodes() const {
  return list_node_ids(leadership_.get_state().known_nodes());
}

bool RunTable::may_lack_ticks() const {
  return may_lack_writes() && std::ranges::any_of(get_entries(), [](const wire::RunEntry& entry) {
           return !entry.is_deleted() && get_run_state(entry) != RunState::kFinished;
         });
}

bool RunTable::is_node_known(NodeId node) const {
  return std::ranges::binary_search(leadership_.get_state().known_nodes(), uint32_t{node});
}

wire::RunEntry& RunTable::edit_entry(RunId run) {
  wire::RunEntry* const entry = find_run(*leadership_.edit_state().mutable_runs(), run);
  THRONG_CHECK(entry != nullptr);
  return *entry;
}

void RunTable::set_state(RunId run, RunState state) {
  edit_entry(run).set_state(static_cast<uint32_t>(state));
}

void RunTable::add_run(const wire::RunEntry& entry, RunId next_run) {
  THRONG_CHECK(find_entry(get_run_id(entry)) == nullptr);
  Entries& entries = *leadership_.edit_state().mutable_runs();
  const auto index = std::ranges::find(entries, next_run, get_run_id) - entries.begin();
  *entries.Add() = entry;
  std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
}

void RunTable::add_empty_entry(RunId run) {
  wire::RunEntry entry;
  entry.add_lineage(run);
  add_run(entry);
}

void RunTable::start_run(RunId run) {
  if (get_run_state(get_entry(run)) == RunState::kQueued) set_state(run, RunState::kRunning);
}

void RunTable::requeue_run(RunId run) {
  if (get_run_state(get_entry(run)) == RunState::kRunning) set_state(run, RunState::kQueued);
}

void RunTable::finish_run(RunId run) {
  if (get_run_state(get_entry(run)) <= RunState::kRunning) set_state(run, RunState::kFinished);
}

void RunTable::fail_run(RunId run, const std::string& error) {
  set_state(run, RunState::kFailed);
  edit_entry(run).set_error(error);
}

void RunTable::block_run(RunId run, const std::string& error) {
  fail_run(run, error);
  edit_entry(run).set_is_blocked(true);
}

void RunTable::unblock_run(RunId run) {
  set_state(run, RunState::kQueued);
  edit_entry(run).clear_is_blocked();
  edit_entry(run).clear_error();
}

bool RunTable::cancel_run(RunId run) {
  wire::RunEntry& entry = edit_entry(run);
  if (get_run_state(entry) > RunState::kRunning && !entry.is_blocked()) return false;
  entry.clear_is_blocked();
  set_state(run, RunState::kCancelled);
  return true;
}

void RunTable::delete_run(RunId run) {
  if (find_entry(run) != nullptr) edit_entry(run).set_is_deleted(true);
}

void RunTable::forget_run(RunId run) {
  THRONG_CHECK(get_entry(run).is_deleted());
  Entries& entries = *leadership_.edit_state().mutable_runs();
  entries.erase(std::ranges::find(entries, run, get_run_id));
}

void RunTable::raise_watermark(RunId run, Tick tick_count) {
  wire::RunEntry& entry = edit_entry(run);
  entry.set_watermark_tick_count(std::max(entry.watermark_tick_count(), tick_count));
}

void RunTable::raise_marked_tick_count(RunId run, Tick tick_count) {
  wire::RunEntry& entry = edit_entry(run);
  entry.set_marked_tick_count(std::max(entry.marked_tick_count(), tick_count));
}

void RunTable::set_catalog_hash(RunId run, const Hash128& hash) {
  edit_entry(run).set_catalog_hash(format_hash(hash));
}

void RunTable::add_known_node(NodeId node) {
  if (is_node_known(node)) return;
  wire::ClusterState& state = leadership_.edit_state();
  if (erase_node(*state.mutable_expired_nodes(), node)) state.set_drain_version(state.drain_version() + 1);
  auto& nodes = *state.mutable_known_nodes();
  nodes.Add(node);
  std::inplace_merge(nodes.begin(), nodes.end() - 1, nodes.end());
}

void RunTable::expire_node(NodeId node) {
  wire::ClusterState& state = leadership_.edit_state();
  state.set_drain_version(state.drain_version() + 1);
  erase_node(*state.mutable_known_nodes(), node);
  auto& nodes = *state.mutable_expired_nodes();
  nodes.Add(node);
  if (nodes.size() > kMaxExpiredNodeCount) nodes.erase(nodes.begin());
}

void RunTable::set_draining(NodeId node, bool is_draining, int64_t unix_time_us) {
  wire::ClusterState& state = leadership_.edit_state();
  state.set_drain_version(std::max(state.drain_version() + 1, unix_time_us));
  const bool was_draining = erase_node(*state.mutable_draining_nodes(), node);
  if (!is_draining) return void(erase_node(*state.mutable_unfinished_drains(), node));
  state.add_draining_nodes(node);
  if (!was_draining) state.add_unfinished_drains(node);
}

void RunTable::finish_drain(NodeId node) {
  wire::ClusterState& state = leadership_.edit_state();
  if (erase_node(*state.mutable_unfinished_drains(), node))
    state.set_drain_version(state.drain_version() + 1);
}

void RunTable::set_may_lack_writes(bool may_lack_writes) {
  if (leadership_.get_state().may_lack_writes() == may_lack_writes) return;
  leadership_.edit_state().set_may_lack_writes(may_lack_writes);
  store_edits([] {});
}

bool RunTable::restore_drain_list(const wire::DrainList& list) {
  wire::ClusterState& state = leadership_.edit_state();
  const bool is_own =
      list.cluster_id() == 0 ? state.admits_unknown_directories() : list.cluster_id() == state.cluster_id();
  if (!is_own || list.version() <= state.drain_version()) return false;
  *state.mutable_draining_nodes() = list.nodes();
  *state.mutable_unfinished_drains() = list.unfinished_drains();
  *state.mutable_expired_nodes() = list.expired_nodes();
  for (const uint32_t node : list.expired_nodes()) erase_node(*state.mutable_known_nodes(), NodeId(node));
  state.set_drain_version(list.version());
  return true;
}

void RunTable::allocate_generation(std::function<void(Generation)> callback) {
  store_edits([callback = std::move(callback), generation = leadership_.increment_generation()] {
    callback(generation);
  });
}

void RunTable::read_key(RunId run, std::function<void(Outcome, const MetadataStore::Value&)> callback) const {
  store_.get_value(get_key(run), std::move(callback));
}

bool RunTable::is_tombstone(const MetadataStore::Value& value) {
  return value == make_tombstone().SerializeAsString();
}

void RunTable::store_spec(RunId run, const wire::RunSpec& spec, const Callback<>& callback) {
  const auto check_value = [run, definition = spec.definition(), callback](
                               Outcome outcome, const MetadataStore::Value& value) {
    try {
      if (outcome != Outcome::kSucceeded || !value)
        throw UnavailableError("the metadata store does not answer for key {}", get_key(run));
      check_stored_spec(run, *value, definition);
    } catch (const Error&) {
      return callback(std::current_exception());
    }
    callback(nullptr);
  };
  store_.compare_and_swap(get_key(run), std::nullopt, spec.SerializeAsString(), {},
                          [&store = store_, run, check_value, callback](Outcome outcome) {
                            if (outcome == Outcome::kSucceeded) return callback(nullptr);
                            outcome == Outcome::kConflict ? store.get_value(get_key(run), check_value)
                                                          : check_value(outcome, {});
                          });
}

void RunTable::write_tombstone(RunId run, std::function<void(bool)> callback) {
  replace_spec(run, make_tombstone(), std::move(callback));
}

void RunTable::replace_spec(RunId run, const wire::RunSpec& spec, std::function<void(bool)> callback) {
  read_key(run, [&store = store_, run, new_value = spec.SerializeAsString(), callback = std::move(callback)](
                    Outcome outcome, const MetadataStore::Value& value) {
    if (outcome != Outcome::kSucceeded || is_tombstone(value))
      return callback(outcome == Outcome::kSucceeded);
    store.compare_and_swap(get_key(run), value, new_value, {}, [callback](Outcome write_outcome) {
      callback(write_outcome == Outcome::kSucceeded);
    });
  });
}

}  // namespace throng
