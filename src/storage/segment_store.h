#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "storage/batch_set.h"
#include "storage/frame_log.h"
#include "storage/span_index.h"

namespace throng {

/// The frames of one run on one disk, in append-only segment files. Reads return only data that verifies, and
/// treat anything else as absent. One thread may append and sync while any number read.
class SegmentStore {
 public:
  /// Indexes the segments in `directory`, which need not exist. It never modifies existing segments.
  SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, uint64_t run);

  /// Appends the output of encode_frame; durable, readable and listed after sync_frames.
  /// Throws CorruptDataError for a frame that does not verify or is of another run, and std::system_error.
  void append_frame(ByteSpan frame);

  /// Throws std::system_error; frames appended since the last successful call must then be appended again.
  void sync_frames();

  /// Removes the frames that are not durable. A failed append or sync does that for only one of the logs.
  void discard_unsynced_frames();

  /// Syncs the frames, and releases the descriptors of the open segments. Throws std::system_error.
  void close_segments();

  /// Whether no segment has been removed or truncated from outside since it was indexed. For the appending
  /// thread.
  bool has_all_segments() const;

  /// Frees the space of most frames below `tick_count`, but of none in `kept_ranges` or with a kRetained or
  /// kHistory record. For the appending thread. Throws std::system_error.
  void thin_frames(Tick tick_count, std::span<const TickRange> kept_ranges) {
    state_log_->remove_segments(tick_count, kept_ranges);
    repair_state_log_->remove_segments(tick_count, kept_ranges);
  }

  /// The chain of each of the distinct `regions`: a snapshot and then the deltas up to `tick`, each as a
  /// frame with that one record; empty when any of them is absent. It reads each frame once for all regions.
  /// A chain without a snapshot since `first_tick` starts with the delta of that tick.
  std::vector<std::vector<Frame>> read_chains(Generation generation, Tick tick,
                                              std::span<const uint64_t> regions, Tick first_tick = 0) const;

  /// The kDensity payload of each of the distinct `regions`: empty for a region without entities, and absent
  /// when this store cannot tell.
  std::vector<std::optional<Bytes>> read_densities(Generation generation, Tick tick,
                                                   std::span<const uint64_t> regions) const;

  /// The payload of each history batch.
  std::vector<SharedBytes> read_history() const;

  /// A copy that verifies, without reading the other batches.
  std::optional<Bytes> read_history_batch(BatchKey key) const;

  /// As those of FrameLog.
  void append_index(Bytes& output) const;
  void load_index(ByteReader& reader);

  /// The keys of those payloads whose records have `tag`. Only the first call reads them.
  BatchSet list_history_batches(uint64_t tag = 0) const;

  /// The listed payloads with `keys` that verify; the others are no longer listed.
  std::vector<Bytes> read_history_batches(const BatchSet& keys, uint64_t tag = 0) const;

  /// What read_chains can return, by generation and region. The first call reads every frame's directory. A
  /// record that read_chains finds unreadable is omitted afterwards. `ticks` is as in SpanIndex.
  std::vector<RecordSpan> list_spans(const TickRange& ticks = kAllTicks) const;

  /// Of the frames other than history batches; zero without any.
  Generation get_max_generation() const;

  /// The logs of the frames with kRepairEpoch, and the spans that those have by themselves.
  std::array<FrameLog*, 2> list_repair_logs() const {
    return {repair_state_log_.get(), repair_retained_log_.get()};
  }
  std::vector<RecordSpan> list_repair_spans(const TickRange& ticks = kAllTicks) const;

  /// Returns the frames of those of `regions` whose original or whose refilled records all verify, and
  /// removes these regions. If only one of the two does, the other is no longer listed.
  std::vector<Frame> take_whole_records(Generation generation, Tick tick, std::set<uint64_t>& regions) const;

  /// Makes list_spans omit `id`, so that repair replaces it; for a region with any unreadable record at a
  /// tick.
  void mark_unreadable(const RecordId& id) const;
  /// The records that reads have found unreadable. list_spans includes one again once take_whole_records has
  /// returned it.
  std::vector<RecordId> list_unreadable_records() const;

  /// The non-history frames of a generation and tick, with only the records that satisfy `filter`.
  std::vector<Frame> read_frames(Generation generation, Tick tick, const RecordFilter& filter) const;

 private:
  /// `name_prefix` is that of the segments.
  SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, uint64_t run,
               const std::string& name_prefix);

  struct HistoryIndex {
    /// Guards `removal_count`, and is taken before `mutex`. Appends do not wait for it.
    std::mutex listing_mutex;
    /// FrameLog::get_removal_count when `keys` was built; absent before.
    std::optional<uint64_t> removal_count;
    std::mutex mutex;
    /// By tag.
    std::map<uint64_t, BatchSet> keys;
  };

  /// Those of this store that have state records.
  std::array<FrameLog*, 4> list_record_logs() const {
    return {retained_log_.get(), state_log_.get(), repair_retained_log_.get(), repair_state_log_.get()};
  }
  /// Of this store and of `refill_store_`.
  std::vector<FrameLog*> list_logs() const;
  /// Appends the frames of those of `regions` whose records all verify, without `refill_store_`, and returns
  /// these regions.
  std::set<uint64_t> read_own_whole_records(Generation generation, Tick tick,
                                            const std::set<uint64_t>& regions,
                                            std::vector<Frame>& output) const;
  /// As read_chains, without `refill_store_`.
  std::vector<std::vector<Frame>> read_own_chains(Generation generation, Tick tick,
                                                  std::span<const uint64_t> regions, Tick first_tick) const;
  /// The copies that verify.
  std::vector<Record> read_history_records(BatchKey key, OpenSegment& segment) const;
  void visit_history(const std::function<void(BatchKey, Record&)>& visit) const;

  std::vector<Frame> read_frames(Generation generation, Tick tick, const RecordFilter& filter,
                                 OpenSegment& segment) const;

  uint64_t run_;
  // History has its own segments, so that summaries are read without indexing the state.
  std::unique_ptr<FrameLog> state_log_;
  std::unique_ptr<FrameLog> retained_log_;
  std::unique_ptr<FrameLog> history_log_;
  std::unique_ptr<FrameLog> repair_state_log_;
  std::unique_ptr<FrameLog> repair_retained_log_;
  /// Of all logs.
  std::unique_ptr<SpanIndex> spans_;
  std::unique_ptr<SpanIndex> repair_spans_ = std::make_unique<SpanIndex>();
  /// For the frames with kRefillEpoch, so that no chain mixes them with others; null in that store.
  std::unique_ptr<SegmentStore> refill_store_;
  std::unique_ptr<HistoryIndex> history_index_ = std::make_unique<HistoryIndex>();
};

}  // namespace throng
