#pragma once

#include "proto/history.pb.h"
#include "storage/history.h"

namespace throng {

/// For messages that embed a TickSummary, such as a node's partial sums for a tick.
void write_summary(const TickSummary& summary, stored::TickSummary& message);

/// Throws CorruptDataError.
TickSummary read_summary(const stored::TickSummary& message);

/// Throws CorruptDataError.
TickSummary decode_summary(ByteSpan bytes, bool has_table = true);

/// An encoded batch whose summaries and layouts are located, and not decoded.
struct BatchIndex {
  struct TickEntry {
    Tick tick = 0;
    Generation generation{};
    ByteSpan bytes;
  };
  struct LayoutEntry {
    Tick first_tick = 0;
    uint32_t max_depth = 0;
    ByteSpan bytes;
  };

  BatchKey key = 0;
  /// Without ticks and layouts.
  HistoryBatch batch;
  std::vector<TickEntry> ticks;
  std::vector<LayoutEntry> layouts;
};

/// The result points into `bytes`. Throws CorruptDataError.
BatchIndex index_history_batch(ByteSpan bytes);

}  // namespace throng
