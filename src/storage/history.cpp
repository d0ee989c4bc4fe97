#include "storage/history.h"

#include <algorithm>
#include <unordered_set>

#include "storage/history_codec.h"

namespace throng {

bool History::apply_batch(ByteSpan payload) {
  return apply_index(index_history_batch(payload));
}

bool History::apply_index(const BatchIndex& index) {
  const auto& [batch, ticks, layouts] = index;
  if (!ticks.empty() && ticks.front().tick > ticks_.size()) return false;
  for (size_t offset = 0; offset < ticks.size(); ++offset) {
    const auto& [tick, generation, bytes] = ticks[offset];
    if (tick != ticks.front().tick + offset)
      throw CorruptDataError("history batch has tick {} at index {} after tick {}", tick, offset,
                             ticks.front().tick);
    if (tick >= ticks_.size()) continue;
    if (const StateSummary state = decode_summary(bytes).state, known = get_summary(tick).state;
        state != known) {
      throw CorruptDataError("tick {} has digest {} in generation {}, but {} in generation {}", tick,
                             format_hash(state.digest), generation, format_hash(known.digest),
                             get_generation(tick));
    }
  }
  if (!ticks.empty()) ticks_.resize(std::max<size_t>(ticks_.size(), ticks.back().tick + 1));
  for (const auto& [tick, generation, bytes] : ticks)
    ticks_[tick] = {generation, archive_.append_bytes(bytes)};
  for (const auto& [first_tick, max_depth, bytes] : layouts) {
    // A layout belongs to the generation that wrote its ticks, which a batch that copies older history
    // retains.
    const auto entry = std::ranges::lower_bound(ticks, first_tick, {}, &BatchIndex::TickEntry::tick);
    layouts_[{entry == ticks.end() ? batch.generation : entry->generation, first_tick}] =
        archive_.append_bytes(bytes);
    max_region_depth_ = std::max(max_region_depth_, max_depth);
  }
  for (const CommitMark& commit : batch.commits) {
    if (commits_.empty() || commit.tick > commits_.back().tick) commits_.push_back(commit);
  }
  counters_ = batch.counters;
  if (batch.retention.thinned_tick_count >= retention_.thinned_tick_count) retention_ = batch.retention;
  if (batch.final_tick) final_tick_ = batch.final_tick;
  return true;
}

Tick History::get_committed_tick_count() const {
  return commits_.empty()
             ? 0
             : std::min({commits_.back().tick + 1, get_known_tick_count(), max_committed_tick_count_});
}

bool History::is_finished() const {
  return final_tick_ && *final_tick_ < get_committed_tick_count();
}

TickSummary History::get_summary(Tick tick) const {
  return decode_summary(archive_.get_bytes(ticks_.at(tick).range).bytes);
}

Layout History::get_layout(Tick tick) const {
  const Generation generation = get_generation(tick);
  const auto next = layouts_.upper_bound({generation, tick});
  if (next == layouts_.begin() || std::prev(next)->first.first != generation) {
    throw CorruptDataError("history has no layout for tick {} of generation {}", tick, generation);
  }
  return decode_layout(archive_.get_bytes(std::prev(next)->second).bytes);
}

History assemble_history(std::span<const SharedBytes> payloads) {
  std::unordered_set<std::string_view> distinct_payloads;
  std::map<std::pair<Generation, uint64_t>, BatchIndex> batches;
  for (const SharedBytes& payload : payloads) {
    if (!distinct_payloads.insert(view_as_text(*payload)).second) continue;
    BatchIndex index = index_history_batch(*payload);
    const std::pair key(index.batch.generation, index.batch.sequence);
    batches.try_emplace(key, std::move(index));
  }
  History history;
  for (const auto& [key, index] : batches) history.apply_index(index);
  return history;
}

}  // namespace throng
