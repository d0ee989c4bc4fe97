#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "entity/tally.h"
#include "storage/archived_vector.h"
#include "storage/batch_key.h"

namespace throng {

struct RegionPlacement {
  /// Identifies the region among all regions of all depths. A delta applies to a record with the same key.
  uint64_t key = 0;
  uint32_t depth = 0;
  /// Contains the region's entities.
  Box3 box;
  NodeId owner{};
  NodeId replica{};

  bool operator==(const RegionPlacement&) const = default;
};

/// The regions of one epoch. It applies from `first_tick` up to the next layout.
struct Layout {
  Epoch epoch{};
  Tick first_tick = 0;
  std::vector<RegionPlacement> regions;
  /// The host of each owner and replica.
  std::map<NodeId, std::string> hosts;

  bool operator==(const Layout&) const = default;
};

struct TickSummary {
  Tick tick = 0;
  /// The generation whose records hold the tick.
  Generation generation{};
  StateSummary state;
  StepTally tally;
  /// Neighbour pairs examined in the step that produced the tick.
  uint64_t candidate_count = 0;
  /// Entities sent between nodes, and their encoded size.
  uint64_t ghost_count = 0;
  uint64_t ghost_bytes = 0;
  /// One copy.
  uint64_t stored_bytes = 0;
  /// The congestion table that the step sampled (entity/congestion_schedule.h); empty at other ticks.
  Bytes congestion_table;
  /// Zero in a node's share of a tick.
  ProgressMark progress;

  bool operator==(const TickSummary&) const = default;
};

/// Totals since the start of the run.
struct RunCounters {
  /// Of the nodes and the leader.
  double cpu_seconds = 0;
  uint64_t recovery_count = 0;
  uint64_t split_count = 0;
  uint64_t merge_count = 0;

  /// False for a value that JSON cannot represent, also in a sum over all runs.
  bool has_valid_cpu_seconds() const { return cpu_seconds >= 0 && cpu_seconds < 1e18; }
  bool operator==(const RunCounters&) const = default;
};

/// Says that all ticks up to `tick` are committed; those not in an earlier mark were committed at
/// `unix_time_us`.
struct CommitMark {
  Tick tick = 0;
  int64_t unix_time_us = 0;

  bool operator==(const CommitMark&) const = default;
};

/// Which ticks keep their state records. The default keeps all.
struct Retention {
  /// At least this many recent ticks are kept.
  Tick recent_tick_count = 0;
  /// Every region has a retained snapshot at each multiple of this.
  Tick interval_ticks = 0;
  /// Below this multiple of the interval, the other ticks' state records may be removed.
  Tick thinned_tick_count = 0;

  bool has_state(Tick tick) const { return tick >= thinned_tick_count || tick % interval_ticks == 0; }
  /// The last tick up to `tick` that has its state.
  Tick find_stored_tick(Tick tick) const { return has_state(tick) ? tick : tick - tick % interval_ticks; }
  bool operator==(const Retention&) const = default;
};

/// The payload of a kHistory record. Batches apply in the order of (generation, sequence).
struct HistoryBatch {
  Generation generation{};
  uint32_t sequence = 0;
  /// Consecutive ticks whose records are durable on two hosts. They replace earlier batches' entries for the
  /// same ticks. May be empty.
  std::vector<TickSummary> ticks;
  /// Layouts that start within `ticks`. The first batch of a generation that has ticks includes the layout of
  /// its first tick.
  std::vector<Layout> layouts;
  /// Commits that succeeded since the previous batch.
  std::vector<CommitMark> commits;
  RunCounters counters;
  /// The tick at which the run ends, once a batch has included it.
  std::optional<Tick> final_tick;
  Retention retention;

  bool operator==(const HistoryBatch&) const = default;
};

Bytes encode_layout(const Layout& layout);

/// Throws CorruptDataError.
Layout decode_layout(ByteSpan bytes);

Bytes encode_history_batch(const HistoryBatch& batch);

/// Throws CorruptDataError.
HistoryBatch decode_history_batch(ByteSpan bytes);

/// The key of an encoded batch. Throws CorruptDataError.
BatchKey parse_batch_key(ByteSpan bytes);

/// The frame that stores the encoded batch `payload`. Its tick is the batch's sequence number.
Bytes encode_history_frame(uint64_t run, ByteSpan payload, uint64_t tag = 0);

struct BatchIndex;

/// The history of a run, accumulated from its batches. Everything that grows with the ticks is in a
/// ByteArchive, and is decoded on each access. Not thread-safe.
class History {
 public:
  /// False if the preceding batch of the same generation, which may hold a layout for this one's ticks, was
  /// not the last.
  bool is_next_batch(BatchKey key) const;
  /// `payload` is an encoded batch; batches come in the order of their keys. Returns false, and ignores its
  /// contents, if a batch or a tick before it is missing. Throws CorruptDataError if it is malformed, or has
  /// another digest for a known tick.
  bool apply_batch(ByteSpan payload);

  /// Ticks with a summary, committed or not.
  Tick get_known_tick_count() const { return ticks_.get_size(); }
  /// Ticks 0 up to this count are committed and known.
  Tick get_committed_tick_count() const;
  /// Hides the commit marks of the ticks from `tick_count` on, until a later call.
  void limit_committed_ticks(Tick tick_count);
  /// Hides the thinning of later batches beyond `thinned_tick_count`, until that limit reaches `tick_count`.
  void defer_thinning(Tick thinned_tick_count, Tick tick_count);
  /// Counts the known ticks below `tick_count` as committed, although their commit mark is lost.
  void restore_commit_mark(Tick tick_count);
  /// Whether the final tick is committed.
  bool is_finished() const;

  /// Without `has_table` it omits the congestion table, which takes milliseconds to decode in a large run.
  TickSummary get_summary(Tick tick, bool has_table = true) const;
  /// Of the summary, and much faster.
  Generation get_generation(Tick tick) const { return ticks_.get_value(tick).generation; }
  /// The layout under which the records of `tick` were written, by the generation in its summary.
  Layout get_layout(Tick tick) const;
  /// Whether `tick` is the first, or may have another layout than the previous tick. It decodes neither.
  bool is_layout_start(Tick tick) const;
  std::vector<CommitMark> list_commits() const;
  const std::optional<CommitMark>& get_last_commit() const { return last_commit_; }
  const RunCounters& get_counters() const { return counters_; }
  const Retention& get_retention() const { return retention_; }
  uint32_t get_max_region_depth() const { return max_region_depth_; }
  auto take_full_chunks() { return archive_->take_full_chunks(); }

 private:
  struct TickEntry {
    Generation generation{};
    ByteArchive::Range summary;
    /// Empty if no batch has had it.
    ByteArchive::Range layout;
  };

  void verify_ticks(const BatchIndex& index) const;
  void store_ticks(const BatchIndex& index);
  void update_thinned_tick_count();

  std::unique_ptr<ByteArchive> archive_ = std::make_unique<ByteArchive>();
  ArchivedVector<TickEntry> ticks_{*archive_};
  ArchivedVector<CommitMark> commits_{*archive_};
  std::optional<CommitMark> last_commit_;
  std::optional<BatchKey> last_key_;
  RunCounters counters_;
  Retention retention_;
  std::optional<Tick> final_tick_;
  uint32_t max_region_depth_ = 0;
  Tick max_committed_tick_count_ = kNoTick;
  /// With the thinning that is deferred.
  Tick stored_thinned_tick_count_ = 0;
  /// The arguments of defer_thinning.
  Tick max_thinned_tick_count_ = kNoTick;
  Tick thinning_tick_count_ = 0;
};

/// The history in the encoded batches `payloads`, which may be unordered, repeated and incomplete. Throws
/// CorruptDataError. `applied_batches` receives those that it has applied, in order.
History assemble_history(std::span<const SharedBytes> payloads,
                         std::vector<ByteSpan>* applied_batches = nullptr);

}  // namespace throng
