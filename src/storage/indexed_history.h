#pragma once

#include <functional>
#include <mutex>

#include "storage/history.h"

namespace throng {

/// The history of a finished run, which reads only the batches that an access needs (journal/long-runs.md).
/// It has the accessors of History. Thread-safe.
class IndexedHistory {
 public:
  struct BatchSource {
    /// Throws CorruptDataError when no copy verifies.
    std::function<Bytes(BatchKey)> read_batch;
    std::function<History()> read_history;
  };

  /// The index of `history`, which has applied `batches` in this order.
  static Bytes encode_index(const History& history, std::span<const ByteSpan> batches);

  /// Throws CorruptDataError.
  IndexedHistory(ByteSpan index, BatchSource source);
  ~IndexedHistory();

  Tick get_committed_tick_count() const { return totals_.tick_count; }
  static bool is_finished() { return true; }
  const RunCounters& get_counters() const { return totals_.counters; }
  const Retention& get_retention() const { return totals_.retention; }
  uint32_t get_max_region_depth() const { return totals_.max_region_depth; }
  std::vector<CommitMark> list_commits() const { return source_.read_history().list_commits(); }
  Generation get_generation(Tick tick) const;
  TickSummary get_summary(Tick tick, bool has_table = true) const;
  Layout get_layout(Tick tick) const;

 private:
  struct Totals {
    RunCounters counters;
    Retention retention;
    Tick tick_count = 0;
    uint32_t max_region_depth = 0;
    uint32_t span_count = 0;
  };
  /// The ticks up to the next span are in one batch.
  struct TickSpan {
    Tick first_tick = 0;
    uint32_t sequence = 0;
    Generation generation{};

    BatchKey get_key() const { return make_batch_key(generation, sequence); }
  };
  struct LoadedBatch;

  BatchKey find_batch_key(Tick tick) const;
  std::shared_ptr<const LoadedBatch> load_batch(BatchKey key) const;

  const BatchSource source_;
  Totals totals_;
  std::vector<TickSpan> spans_;
  /// The batches that have layouts, ascending.
  std::vector<BatchKey> layout_keys_;
  mutable std::mutex mutex_;
  mutable std::map<BatchKey, std::shared_ptr<const LoadedBatch>> loaded_batches_;
};

}  // namespace throng
