#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "storage/file_system.h"
#include "storage/frame_layout.h"

namespace throng {

inline constexpr TickRange kAllTicks{0, kNoTick};

/// Keeps a segment open between the reads of one operation, because opening costs more than most reads.
struct OpenSegment {
  const void* log = nullptr;
  uint32_t number = 0;
  std::unique_ptr<ReadFile> file;
};

/// A sequence of append-only segment files `<name>-<number>.segment`, and a sparse index of their frames
/// by generation and tick. The existing segments are indexed on first use. One thread may append and sync
/// while any number read.
class FrameLog {
 public:
  /// So that a frame's offset fits 32 bits.
  static constexpr uint64_t kMaxSegmentSize = uint64_t{256} << 20;

  /// The next frame goes to a new segment once a segment has `segment_size`.
  FrameLog(FileSystem& file_system, std::filesystem::path directory, std::string name, uint64_t run,
           uint64_t segment_size = kMaxSegmentSize);

  /// `frame` must verify. sync_frames indexes it, and then calls `handle_sync`. If either method throws, the
  /// frames since the last sync are removed from the file.
  void append_frame(ByteSpan frame, std::function<void()> handle_sync);
  void sync_frames();

  /// Removes the frames since the last sync in the same way. For the appending thread.
  void discard_unsynced_frames();

  /// Calls `visit` once for each generation and tick of `range` that may have frames, in ascending order.
  void visit_ticks(const std::function<void(Generation, Tick)>& visit, const TickRange& range = kAllTicks);

  /// Zero without frames.
  Generation get_max_generation();

  /// Syncs and closes the open segment. For the appending thread.
  void close_segment();

  /// Removes the segments whose frames are all below `tick_count` and outside `kept_ranges`. If the open
  /// segment has any frame below `tick_count`, it is closed, so that a later call can remove it. For the
  /// appending thread.
  void remove_segments(Tick tick_count, std::span<const TickRange> kept_ranges);

  /// The numbers of the segments that may have frames of `generation` in `ticks`.
  std::set<uint32_t> find_segments(Generation generation, const TickRange& ticks);

  /// As read_frames, for the frames of a closed segment that start within `size` bytes from `offset`.
  /// Advances `offset`, or resets it at the segment's end. Throws std::system_error.
  std::vector<Frame> read_segment(uint32_t segment, std::optional<uint64_t>& offset, uint64_t size,
                                  const std::function<bool(const RecordId&)>& filter);

  /// `segments` are closed. For the appending thread. Throws std::system_error.
  void drop_segments(const std::set<uint32_t>& segments);

  /// Whether no indexed segment has been removed or truncated from outside, or is unreadable, and no frame
  /// that could not be indexed has become readable. For the appending thread.
  bool has_all_segments();

  void append_index(Bytes& output);
  /// Takes the output of append_index for the same files, instead of scanning them. Only before the first
  /// use, and for a log that is only read.
  void load_index(ByteReader& reader);

  /// Changes whenever frames may have been dropped from the index.
  uint64_t get_removal_count() const { return removal_count_; }

  /// The records that satisfy `filter` and verify; frames without such records are omitted. Like every method
  /// that reads, it throws an error for which is_transient_error holds. `filter` may see a record twice.
  std::vector<Frame> read_frames(Generation generation, Tick tick, const RecordFilter& filter,
                                 OpenSegment& segment);

 private:
  /// A part of a segment with frames of one generation and one block of ticks, among other frames. A read
  /// scans its prefixes, so that the index needs no entry per frame.
  struct Extent {
    Generation generation;
    Tick first_tick;
    Tick last_tick;
    uint32_t segment;
    uint32_t first_offset;
    uint32_t last_offset;
    /// `frame_count_` before its first frame.
    uint32_t first_frame_number;

    auto operator<=>(const Extent&) const = default;
  };
  struct Location {
    FramePrefix prefix;
    uint32_t offset;
  };

  /// Locks the index, loading it on first use.
  std::unique_lock<std::mutex> lock_index();
  /// On first use, finds the segments that earlier logs have written. `mutex_` must be locked.
  void list_stored_segments();
  /// Indexes those, without a lock on `mutex_`.
  void index_stored_segments();
  void index_frame(uint32_t segment, const Location& location);
  /// The extents of the block that has `tick`, oldest first. The index must be locked.
  std::ranges::subrange<std::vector<Extent>::iterator> find_extents(Generation generation, Tick tick);
  /// Calls `visit` for the run's frames that start between two offsets, inclusive. Throws std::system_error.
  void scan_segment(uint32_t segment, ReadFile& file, uint64_t first_offset, uint64_t last_offset,
                    const std::function<void(const Location&)>& visit);
  std::vector<Location> locate_frames(const Extent& extent, Tick tick, ReadFile& file);
  std::filesystem::path get_segment_path(uint32_t segment) const;
  bool has_segment(uint32_t segment, uint64_t min_size) const;
  bool has_readable_frame(uint32_t segment, uint64_t first_offset);
  /// Truncates the open segment to its synced size, and closes it.
  void abandon_segment();
  /// Runs a write; after a failure the segment's unsynced contents are unknown, so it is never written again.
  void run_write(const std::function<void()>& write);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::string name_;
  const uint64_t run_;
  const uint64_t segment_size_;

  /// Held while the stored segments are indexed, and taken before `mutex_`. Appends do not wait for it.
  std::mutex indexing_mutex_;
  std::mutex mutex_;
  std::optional<std::vector<uint32_t>> stored_segments_;
  /// Until it is set, only the holder of `indexing_mutex_` uses the index.
  bool is_indexed_ = false;
  /// The frames that were synced before that, with their segments.
  std::vector<std::pair<uint32_t, Location>> unindexed_frames_;
  /// By generation and block.
  std::vector<Extent> extents_;
  /// It may wrap.
  uint32_t frame_count_ = 0;
  /// The frames of a few recently read extents.
  std::map<Extent, std::vector<Location>> scanned_extents_;
  /// The end of the last frame that was found in or synced to each segment.
  std::map<uint32_t, uint64_t> segment_sizes_;
  /// The segments whose indexing ended at an error.
  std::set<uint32_t> unreadable_segments_;
  uint32_t last_segment_ = 0;
  std::atomic<uint64_t> removal_count_ = 0;

  // Used by the appending thread only.
  std::unique_ptr<AppendFile> file_;
  uint64_t file_size_ = 0;
  uint64_t synced_size_ = 0;
  std::vector<std::pair<Location, std::function<void()>>> unsynced_frames_;
  bool has_lost_frames_ = false;
  /// Of the last appended frame, and of the last call of remove_segments.
  Tick last_tick_ = 0;
  Tick removed_tick_count_ = 0;
};

}  // namespace throng
