#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "storage/frame_log.h"

namespace throng {

/// A maximal run of one region's state records that starts with a snapshot and has no gap.
struct RecordSpan {
  Generation generation{};
  uint64_t region = 0;
  Tick first_tick = 0;
  /// Inclusive.
  Tick last_tick = 0;

  std::pair<Generation, uint64_t> get_chain_key() const { return {generation, region}; }
  bool has_tick(Tick tick) const { return first_tick <= tick && tick <= last_tick; }

  auto operator<=>(const RecordSpan&) const = default;
};

/// The spans of some FrameLogs: built on first use, then updated as records are appended or found unreadable.
/// Thread-safe.
class SpanIndex {
 public:
  void add_record(Generation generation, Tick tick, const RecordHeader& header);
  void remove_record(const RecordId& id);
  /// It may read all of `logs`, and meanwhile does not block the other methods.
  std::vector<RecordSpan> list_spans(std::span<FrameLog* const> logs);

 private:
  /// Consecutive ticks with a record, from the tick that is its key.
  struct Interval {
    Tick last_tick = 0;
    Tick first_snapshot_tick = kNoTick;
  };
  using IntervalKey = std::tuple<Generation, uint64_t, Tick>;
  using Intervals = std::map<IntervalKey, Interval>;

  /// The interval of the same generation and region that starts last at or before `id`, or the end.
  Intervals::iterator find_interval(const RecordId& id);
  void insert_record(const RecordId& id, RecordKind kind);
  /// Adds the records of `logs` to `intervals_`, while those exist.
  void scan_logs(std::span<FrameLog* const> logs);

  /// Held throughout list_spans, and taken before `mutex_`, which guards the other members.
  std::mutex listing_mutex_;
  std::mutex mutex_;
  bool is_scanning_ = false;
  std::optional<Intervals> intervals_;
  uint64_t log_removal_count_ = 0;
  std::set<RecordId> unreadable_records_;
};

}  // namespace throng
