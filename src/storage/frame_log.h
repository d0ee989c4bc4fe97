#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <vector>

#include "storage/file_system.h"
#include "storage/frame.h"

namespace throng {

/// Keeps a segment open between the reads of one operation, because opening costs more than most reads.
struct OpenSegment {
  const void* log = nullptr;
  uint32_t number = 0;
  std::unique_ptr<ReadFile> file;
};

/// A sequence of append-only segment files `<name>-<number>.segment`, and an index of their frames by
/// generation and tick. The existing segments are indexed on first use. One thread may append and sync while
/// any number read.
class FrameLog {
 public:
  FrameLog(FileSystem& file_system, std::filesystem::path directory, std::string name, uint64_t run);

  /// `frame` must verify. If this or sync_frames throws, the frames since the last sync are dropped from the
  /// index.
  void append_frame(ByteSpan frame);
  void sync_frames();

  /// Distinct headers, by generation and tick.
  std::vector<FrameHeader> list_frames();

  /// Removes the segments whose frames are all below `tick_count`. If the open segment has any such frame, it
  /// is closed, so that a later call can remove it. For the appending thread.
  void remove_segments(Tick tick_count);

  /// Changes whenever frames may have been dropped from the index.
  uint64_t get_removal_count() const { return removal_count_; }

  /// The records that satisfy `filter` and verify; frames without such records are omitted.
  std::vector<Frame> read_frames(Generation generation, Tick tick, const RecordFilter& filter,
                                 OpenSegment& segment);

 private:
  struct Location {
    Generation generation;
    Tick tick;
    Epoch epoch;
    uint32_t segment;
    uint32_t offset;
    uint32_t directory_size;

    std::pair<Generation, Tick> get_key() const { return {generation, tick}; }
  };

  /// Locks the index, loading it on first use.
  std::unique_lock<std::mutex> lock_index();
  void index_segment(uint32_t segment);
  std::filesystem::path get_segment_path(uint32_t segment) const;
  Frame read_frame(const Location& location, const RecordFilter& filter, ReadFile& file);
  /// Runs a write; after a failure the segment's unsynced contents are unknown, so it is never written again.
  void run_write(const std::function<void()>& write);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::string name_;
  const uint64_t run_;

  std::mutex mutex_;
  bool is_indexed_ = false;
  std::vector<Location> locations_;
  uint32_t last_segment_ = 0;
  std::atomic<uint64_t> removal_count_ = 0;

  // Used by the appending thread only.
  std::unique_ptr<AppendFile> file_;
  uint64_t file_size_ = 0;
  uint64_t synced_size_ = 0;
};

}  // namespace throng
