#include "storage/history.h"

#include <algorithm>

namespace throng {

void History::apply_batch(const HistoryBatch& batch) {
  for (size_t index = 0; index < batch.ticks.size(); ++index) {
    const TickSummary& summary = batch.ticks[index];
    if (batch.ticks.front().tick > ticks_.size() || summary.tick != batch.ticks.front().tick + index) {
      throw CorruptDataError("history batch with tick {} leaves a gap after {} ticks", summary.tick,
                             ticks_.size());
    }
    if (summary.tick < ticks_.size() && summary.state != ticks_[summary.tick].state) {
      throw CorruptDataError("tick {} has digest {} in generation {}, but {} in generation {}", summary.tick,
                             format_hash(summary.state.digest), summary.generation,
                             format_hash(ticks_[summary.tick].state.digest), ticks_[summary.tick].generation);
    }
  }
  if (!batch.ticks.empty()) {
    ticks_.resize(std::max<size_t>(ticks_.size(), batch.ticks.back().tick + 1));
    std::ranges::copy(batch.ticks, ticks_.begin() + batch.ticks.front().tick);
  }
  for (const Layout& layout : batch.layouts) {
    // A layout belongs to the generation that wrote its ticks, which a batch that copies older history
    // retains.
    const auto summary = std::ranges::lower_bound(batch.ticks, layout.first_tick, {}, &TickSummary::tick);
    const Generation generation = summary == batch.ticks.end() ? batch.generation : summary->generation;
    layouts_[{generation, layout.first_tick}] = encode_layout(layout);
    for (const RegionPlacement& region : layout.regions)
      max_region_depth_ = std::max(max_region_depth_, region.depth);
  }
  for (const CommitMark& commit : batch.commits) {
    if (commits_.empty() || commit.tick > commits_.back().tick) commits_.push_back(commit);
  }
  counters_ = batch.counters;
  if (batch.retention.thinned_tick_count >= retention_.thinned_tick_count) retention_ = batch.retention;
  if (batch.final_tick) final_tick_ = batch.final_tick;
}

Tick History::get_committed_tick_count() const {
  return commits_.empty() ? 0 : std::min(commits_.back().tick + 1, get_known_tick_count());
}

bool History::is_finished() const {
  return final_tick_ && *final_tick_ < get_committed_tick_count();
}

Layout History::get_layout(Tick tick) const {
  const Generation generation = get_summary(tick).generation;
  const auto next = layouts_.upper_bound({generation, tick});
  if (next == layouts_.begin() || std::prev(next)->first.first != generation) {
    throw CorruptDataError("history has no layout for tick {} of generation {}", tick, generation);
  }
  return decode_layout(std::prev(next)->second);
}

History assemble_history(std::span<const Bytes> payloads) {
  std::map<std::pair<Generation, uint64_t>, HistoryBatch> batches;
  for (const Bytes& payload : payloads) {
    HistoryBatch batch = decode_history_batch(payload);
    const std::pair key(batch.generation, batch.sequence);
    batches.try_emplace(key, std::move(batch));
  }
  History history;
  for (const auto& [key, batch] : batches) {
    if (batch.ticks.empty() || batch.ticks.front().tick <= history.get_known_tick_count())
      history.apply_batch(batch);
  }
  return history;
}

}  // namespace throng
