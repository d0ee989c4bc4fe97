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
  /// Undoes remove_record, for a record that has verified since.
  void restore_record(const RecordId& id);
  std::vector<RecordId> list_removed_records();
  /// The spans that have a tick of `ticks`; they may lack their other ticks. It may read all of `logs`, and
  /// meanwhile does not block the other methods. For less than half of the stored ticks, it reads only those
  /// and their chains, and waits for no other call.
  std::vector<RecordSpan> list_spans(std::span<FrameLog* const> logs, const TickRange& ticks = kAllTicks);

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
  /// Adds the records of `ticks` in `logs` to `intervals_`, while those exist.
  void scan_logs(std::span<FrameLog* const> logs, const TickRange& ticks);
  /// As list_spans, with an index of its own that has only `ticks` and their chains.
  std::vector<RecordSpan> scan_spans(std::span<FrameLog* const> logs, const TickRange& ticks);
  /// As list_spans, from `intervals_`.
  std::vector<RecordSpan> select_spans(const TickRange& ticks);

  /// Held while `intervals_` are built, and taken before `mutex_`, which guards the other members.
  std::mutex listing_mutex_;
  std::mutex mutex_;
  bool is_scanning_ = false;
  std::optional<Intervals> intervals_;
  uint64_t log_removal_count_ = 0;
  std::set<RecordId> unreadable_records_;
};

}  // namespace throng
