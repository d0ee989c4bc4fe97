#include "protocol/coordinator/cluster/state_layout.h"

#include "base/hash.h"

namespace throng {
namespace {

constexpr const char* kNodeListsKey = "state/nodes";
constexpr const char* kListedRunPrefix = "state/runs/";
/// Between the positions of appended runs, so that an insertion rewrites no other key.
constexpr uint64_t kPositionStride = 1 << 16;

/// The `host_count` of a head that has a LeaderFitness. No standby reaches twice as many hosts.
constexpr uint32_t kMaskedHostCount = 1 << 30;

uint64_t parse_list_checksum(const MetadataStore::Value& head) {
  wire::ClusterState state;
  return state.ParseFromString(head.value_or("")) ? state.list_checksum() : 0;
}

/// Never zero.
uint64_t compute_list_checksum(const MetadataStore::Values& values) {
  uint64_t checksum = 0;
  for (const auto& [key, value] : values) checksum += compute_checksum(view_as_bytes(value));
  return checksum | 1;
}

std::optional<wire::ListedRun> parse_listed_run(const std::string& key, const std::string& value) {
  wire::ListedRun run;
  if (!key.starts_with(kListedRunPrefix) || !run.ParseFromString(value) || run.entry().lineage().empty())
    return std::nullopt;
  return run;
}

void swap_node_lists(wire::ClusterState& first, wire::ClusterState& second) {
  first.mutable_known_nodes()->Swap(second.mutable_known_nodes());
  first.mutable_draining_nodes()->Swap(second.mutable_draining_nodes());
  first.mutable_unfinished_drains()->Swap(second.mutable_unfinished_drains());
  first.mutable_expired_nodes()->Swap(second.mutable_expired_nodes());
}

/// A coordinator of an earlier release reaches none of this release's nodes, and may see no runs in the
/// head. So the fields that it reads describe the fittest possible leader.
void mask_fitness(wire::ClusterState& head) {
  wire::LeaderFitness& fitness = *head.mutable_fitness();
  fitness.set_host_count(head.host_count());
  fitness.mutable_halted_nodes()->Swap(head.mutable_halted_nodes());
  fitness.set_lacks_running_model(head.lacks_running_model());
  head.set_host_count(kMaskedHostCount);
  head.clear_lacks_running_model();
}

void unmask_fitness(wire::ClusterState& head) {
  if (!head.has_fitness()) return;
  // Otherwise an earlier release leads, and has kept the field. It yields to any standby with two hosts.
  if (head.host_count() != kMaskedHostCount) head.clear_fitness();
  head.set_host_count(head.fitness().host_count());
  *head.mutable_halted_nodes() = head.fitness().halted_nodes();
  head.set_lacks_running_model(head.fitness().lacks_running_model());
  head.clear_fitness();
}

/// Merges an entry that a release without the other keys has added to the head, possibly by a recovery.
void merge_head_entry(const wire::RunEntry& head_entry, wire::ClusterState& state) {
  if (head_entry.lineage().empty()) return;
  const auto entry = std::ranges::find(*state.mutable_runs(), head_entry.lineage(0),
                                       [](const wire::RunEntry& other) { return other.lineage(0); });
  if (entry == state.mutable_runs()->end()) return void(*state.add_runs() = head_entry);
  entry->set_is_deleted(entry->is_deleted() || head_entry.is_deleted());
  if (static_cast<RunState>(entry->state()) <= RunState::kRunning || entry->is_blocked()) {
    entry->set_state(head_entry.state());
    entry->set_error(head_entry.error());
    entry->set_is_blocked(head_entry.is_blocked());
  }
  entry->set_watermark_tick_count(std::max(entry->watermark_tick_count(), head_entry.watermark_tick_count()));
  entry->set_marked_tick_count(std::max(entry->marked_tick_count(), head_entry.marked_tick_count()));
}

MetadataStore::Writes list_differences(const MetadataStore::Values& previous,
                                       const MetadataStore::Values& next) {
  MetadataStore::Writes writes;
  for (const auto& [key, value] : previous) {
    if (!next.contains(key)) writes[key] = std::nullopt;
  }
  for (const auto& [key, value] : next) {
    if (const auto entry = previous.find(key); entry == previous.end() || entry->second != value)
      writes[key] = value;
  }
  return writes;
}

}  // namespace

StateLayout::StateLayout(MetadataStore::Values values) : values_(std::move(values)) {
  if (const auto head = values_.extract(kStateKey)) list_checksum_ = parse_list_checksum(head.mapped());
  for (const auto& [key, value] : values_) {
    if (const auto run = parse_listed_run(key, value)) positions_[run->entry().lineage(0)] = run->position();
  }
}

bool StateLayout::is_current(const MetadataStore::Value& head) const {
  return parse_list_checksum(head) == list_checksum_;
}

std::optional<wire::ClusterState> StateLayout::decode_state(const MetadataStore::Value& head) const {
  wire::ClusterState state;
  if (!state.ParseFromString(head.value_or(""))) return std::nullopt;
  if (state.list_checksum() == 0) return state;
  unmask_fitness(state);
  google::protobuf::RepeatedPtrField<wire::RunEntry> head_entries;
  head_entries.Swap(state.mutable_runs());
  if (state.list_checksum() != compute_list_checksum(values_)) state.set_may_lack_writes(true);
  if (wire::ClusterState lists;
      values_.contains(kNodeListsKey) && lists.ParseFromString(values_.at(kNodeListsKey)))
    swap_node_lists(state, lists);
  std::multimap<uint64_t, wire::RunEntry> entries;
  for (const auto& [key, value] : values_) {
    if (auto run = parse_listed_run(key, value))
      entries.emplace(run->position(), std::move(*run->mutable_entry()));
  }
  for (auto& [position, entry] : entries) {
    const auto counts = std::ranges::find(state.running_counts(), entry.lineage(0), &wire::RunCounts::run);
    if (counts != state.running_counts().end()) {
      entry.set_watermark_tick_count(counts->watermark_tick_count());
      entry.set_marked_tick_count(counts->marked_tick_count());
      entry.set_checkpoint_tick(counts->checkpoint_tick());
      *entry.mutable_history_summary() = counts->history_summary();
    }
    *state.add_runs() = std::move(entry);
  }
  for (const wire::RunEntry& entry : head_entries) merge_head_entry(entry, state);
  state.clear_running_counts();
  state.clear_list_checksum();
  return state;
}

StateLayout::Update StateLayout::encode_state(const wire::ClusterState& state) {
  wire::ClusterState head = state;
  MetadataStore::Values values;
  wire::ClusterState lists;
  swap_node_lists(head, lists);
  if (lists.ByteSizeLong() > 0) values[kNodeListsKey] = lists.SerializeAsString();
  const std::map<RunId, uint64_t> previous_positions = std::exchange(positions_, {});
  uint64_t max_position = 0;
  for (const auto& [run, position] : previous_positions) max_position = std::max(max_position, position);
  wire::ListedRun listed;
  for (wire::RunEntry& entry : *head.mutable_runs()) {
    const RunId run = entry.lineage(0);
    if (static_cast<RunState>(entry.state()) == RunState::kRunning) {
      wire::RunCounts& counts = *head.add_running_counts();
      counts.set_run(run);
      counts.set_watermark_tick_count(entry.watermark_tick_count());
      counts.set_marked_tick_count(entry.marked_tick_count());
      counts.set_checkpoint_tick(entry.checkpoint_tick());
      counts.set_allocated_history_summary(entry.release_history_summary());
      entry.clear_watermark_tick_count();
      entry.clear_marked_tick_count();
      entry.clear_checkpoint_tick();
    }
    const auto previous = previous_positions.find(run);
    const uint64_t min_position =
        listed.position() + (listed.position() < max_position ? 1 : kPositionStride);
    listed.set_position(previous != previous_positions.end() && previous->second > listed.position()
                            ? previous->second
                            : min_position);
    listed.mutable_entry()->Swap(&entry);
    positions_[run] = listed.position();
    values[fmt::format("{}{:016x}", kListedRunPrefix, run)] = listed.SerializeAsString();
  }
  head.clear_runs();
  mask_fitness(head);
  list_checksum_ = compute_list_checksum(values);
  head.set_list_checksum(list_checksum_);
  Update update{head.SerializeAsString(), list_differences(values_, values)};
  values_ = std::move(values);
  return update;
}

Tick find_marked_tick_count(const StateLayout::Update& update) {
  Tick tick_count = 0;
  if (wire::ClusterState head; head.ParseFromString(update.head)) {
    for (const wire::RunCounts& counts : head.running_counts())
      tick_count = std::max(tick_count, counts.marked_tick_count());
  }
  for (const auto& [key, value] : update.other_writes) {
    if (const auto run = parse_listed_run(key, value.value_or("")))
      tick_count = std::max(tick_count, run->entry().marked_tick_count());
  }
  return tick_count;
}

}  // namespace throng
