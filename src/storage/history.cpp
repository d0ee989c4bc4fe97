#include "storage/history.h"

#include <algorithm>
#include <utility>

#include "storage/history_codec.h"

namespace throng {

void History::verify_ticks(const BatchIndex& index) const {
  for (size_t offset = 0; offset < index.ticks.size(); ++offset) {
    const auto& [tick, generation, bytes] = index.ticks[offset];
    if (tick != index.ticks.front().tick + offset) {
      throw CorruptDataError("history batch has tick {} at index {} after tick {}", tick, offset,
                             index.ticks.front().tick);
    }
    if (tick >= get_known_tick_count()) continue;
    if (const StateSummary state = decode_summary(bytes).state, known = get_summary(tick).state;
        state != known) {
      throw CorruptDataError("tick {} has digest {} in generation {}, but {} in generation {}", tick,
                             format_hash(state.digest), generation, format_hash(known.digest),
                             get_generation(tick));
    }
  }
}

void History::store_ticks(const BatchIndex& index) {
  const Tick first_tick = index.ticks.front().tick;
  TickEntry entry = first_tick == 0 ? TickEntry() : ticks_.get_value(first_tick - 1);
  auto layout = index.layouts.begin();
  for (const auto& [tick, generation, bytes] : index.ticks) {
    if (std::exchange(entry.generation, generation) != generation) entry.layout = {};
    for (; layout != index.layouts.end() && layout->first_tick <= tick; ++layout) {
      entry.layout = archive_->append_bytes(layout->bytes);
      max_region_depth_ = std::max(max_region_depth_, layout->max_depth);
    }
    entry.summary = archive_->append_bytes(bytes);
    ticks_.set_value(tick, entry);
  }
}

bool History::is_next_batch(BatchKey key) const {
  return get_batch_sequence(key) == 0 || last_key_ == key - 1;
}

bool History::apply_batch(ByteSpan payload) {
  const BatchIndex index = index_history_batch(payload);
  if (!is_next_batch(index.key)) return false;
  last_key_ = index.key;
  if (!index.ticks.empty()) {
    if (index.ticks.front().tick > get_known_tick_count()) return false;
    verify_ticks(index);
    store_ticks(index);
  }
  const HistoryBatch& batch = index.batch;
  for (const CommitMark& commit : batch.commits) {
    if (!last_commit_ || commit.tick > last_commit_->tick)
      commits_.append_value(last_commit_.emplace(commit));
  }
  counters_ = batch.counters;
  // An earlier release has stored the uploaded value unchecked.
  if (!counters_.has_valid_cpu_seconds()) counters_.cpu_seconds = 0;
  if (batch.retention.thinned_tick_count >= stored_thinned_tick_count_) {
    retention_ = batch.retention;
    stored_thinned_tick_count_ = retention_.thinned_tick_count;
    update_thinned_tick_count();
  }
  if (batch.final_tick) final_tick_ = batch.final_tick;
  return true;
}

Tick History::get_committed_tick_count() const {
  return last_commit_ ? std::min({last_commit_->tick + 1, get_known_tick_count(), max_committed_tick_count_})
                      : 0;
}

void History::limit_committed_ticks(Tick tick_count) {
  max_committed_tick_count_ = tick_count;
  update_thinned_tick_count();
}

void History::defer_thinning(Tick thinned_tick_count, Tick tick_count) {
  max_thinned_tick_count_ = std::min(max_thinned_tick_count_, thinned_tick_count);
  thinning_tick_count_ = tick_count;
  update_thinned_tick_count();
}

void History::update_thinned_tick_count() {
  if (max_committed_tick_count_ >= thinning_tick_count_) max_thinned_tick_count_ = kNoTick;
  retention_.thinned_tick_count = std::min(stored_thinned_tick_count_, max_thinned_tick_count_);
}

void History::restore_commit_mark(Tick tick_count) {
  tick_count = std::min(tick_count, get_known_tick_count());
  if (tick_count <= get_committed_tick_count()) return;
  last_commit_ = CommitMark{tick_count - 1, last_commit_.value_or(CommitMark()).unix_time_us};
  commits_.append_value(*last_commit_);
}

bool History::is_finished() const {
  return final_tick_ && *final_tick_ < get_committed_tick_count();
}

TickSummary History::get_summary(Tick tick, bool has_table) const {
  return decode_summary(archive_->get_bytes(ticks_.get_value(tick).summary).bytes, has_table);
}

Layout History::get_layout(Tick tick) const {
  const TickEntry entry = ticks_.get_value(tick);
  if (entry.layout.size == 0)
    throw CorruptDataError("history has no layout for tick {} of generation {}", tick, entry.generation);
  return decode_layout(archive_->get_bytes(entry.layout).bytes);
}

bool History::is_layout_start(Tick tick) const {
  const auto get_layout_id = [this](Tick index) {
    const TickEntry entry = ticks_.get_value(index);
    return std::tuple(entry.generation, entry.layout.chunk, entry.layout.offset);
  };
  return tick == 0 || get_layout_id(tick - 1) != get_layout_id(tick);
}

std::vector<CommitMark> History::list_commits() const {
  std::vector<CommitMark> commits(commits_.get_size());
  for (size_t index = 0; index < commits.size(); ++index) commits[index] = commits_.get_value(index);
  return commits;
}

History assemble_history(std::span<const SharedBytes> payloads, std::vector<ByteSpan>* applied_batches) {
  std::map<BatchKey, ByteSpan> batches;
  for (const SharedBytes& payload : payloads) batches.try_emplace(parse_batch_key(*payload), *payload);
  History history;
  for (const auto& [key, payload] : batches) {
    if (history.apply_batch(payload) && applied_batches != nullptr) applied_batches->push_back(payload);
  }
  return history;
}

}  // namespace throng
