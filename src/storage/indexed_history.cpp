#include "storage/indexed_history.h"

#include <algorithm>

#include "storage/history_codec.h"

namespace throng {
namespace {

constexpr size_t kMaxLoadedBatchCount = 16;

}  // namespace

struct IndexedHistory::LoadedBatch {
  explicit LoadedBatch(Bytes bytes) : payload(std::move(bytes)), index(index_history_batch(payload)) {}

  const BatchIndex::TickEntry& get_entry(Tick tick) const {
    return index.ticks.at(tick - index.ticks.at(0).tick);
  }

  Bytes payload;
  /// Points into `payload`.
  BatchIndex index;
};

Bytes IndexedHistory::encode_index(const History& history, std::span<const ByteSpan> batches) {
  std::vector<BatchKey> keys(history.get_committed_tick_count());
  std::vector<BatchKey> layout_keys;
  for (const ByteSpan payload : batches) {
    const BatchIndex index = index_history_batch(payload);
    if (!index.layouts.empty()) layout_keys.push_back(index.key);
    for (const BatchIndex::TickEntry& entry : index.ticks) {
      if (entry.tick < keys.size()) keys[entry.tick] = index.key;
    }
  }
  std::vector<TickSpan> spans;
  for (Tick tick = 0; tick < keys.size(); ++tick) {
    if (spans.empty() || spans.back().get_key() != keys[tick])
      spans.push_back({tick, get_batch_sequence(keys[tick]), get_batch_generation(keys[tick])});
  }
  Bytes bytes;
  append_value(bytes,
               Totals{history.get_counters(), history.get_retention(), history.get_committed_tick_count(),
                      history.get_max_region_depth(), static_cast<uint32_t>(spans.size())});
  append_bytes(bytes, view_array_bytes(std::span(spans)));
  append_bytes(bytes, view_array_bytes(std::span(layout_keys)));
  return bytes;
}

IndexedHistory::IndexedHistory(ByteSpan index, BatchSource source) : source_(std::move(source)) {
  ByteReader reader(index);
  totals_ = reader.read_value<Totals>();
  spans_ = copy_array<TickSpan>(reader.read_bytes(totals_.span_count * sizeof(TickSpan)));
  layout_keys_ = copy_array<BatchKey>(reader.get_remaining());
}

IndexedHistory::~IndexedHistory() = default;

BatchKey IndexedHistory::find_batch_key(Tick tick) const {
  const auto next = std::ranges::upper_bound(spans_, tick, {}, &TickSpan::first_tick);
  THRONG_CHECK(next != spans_.begin());
  return std::prev(next)->get_key();
}

std::shared_ptr<const IndexedHistory::LoadedBatch> IndexedHistory::load_batch(BatchKey key) const {
  const std::lock_guard lock(mutex_);
  if (const auto entry = loaded_batches_.find(key); entry != loaded_batches_.end()) return entry->second;
  if (loaded_batches_.size() == kMaxLoadedBatchCount) loaded_batches_.clear();
  const auto batch = std::make_shared<const LoadedBatch>(source_.read_batch(key));
  return loaded_batches_[key] = batch;
}

Generation IndexedHistory::get_generation(Tick tick) const {
  return load_batch(find_batch_key(tick))->get_entry(tick).generation;
}

TickSummary IndexedHistory::get_summary(Tick tick, bool has_table) const {
  return decode_summary(load_batch(find_batch_key(tick))->get_entry(tick).bytes, has_table);
}

Layout IndexedHistory::get_layout(Tick tick) const {
  for (auto next = std::ranges::upper_bound(layout_keys_, find_batch_key(tick));
       next != layout_keys_.begin();) {
    const auto batch = load_batch(*--next);
    const std::vector<BatchIndex::LayoutEntry>& layouts = batch->index.layouts;
    const auto later = std::ranges::upper_bound(layouts, tick, {}, &BatchIndex::LayoutEntry::first_tick);
    if (later != layouts.begin()) return decode_layout(std::prev(later)->bytes);
  }
  throw CorruptDataError("history has no layout for tick {}", tick);
}

}  // namespace throng
