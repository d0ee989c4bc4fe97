#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "storage/file_system.h"
#include "storage/frame.h"

namespace throng {

/// Names the state record (snapshot or delta) of one region at one tick.
struct RecordId {
  Generation generation = 0;
  Tick tick = 0;
  uint64_t region = 0;

  auto operator<=>(const RecordId&) const = default;
};

/// The frames of one run on one disk, in append-only segment files. Reads return only data that verifies, and
/// treat anything else as absent. One thread may append and sync while any number read.
class SegmentStore {
 public:
  /// Indexes the segments in `directory`, which need not exist. It never modifies existing segments.
  SegmentStore(FileSystem& file_system, std::filesystem::path directory, uint64_t run);
  ~SegmentStore();

  /// Appends the output of encode_frame; readable at once, and durable after sync_frames.
  /// Throws CorruptDataError for a frame that does not verify or is of another run, and std::system_error.
  void append_frame(ByteSpan frame);

  /// Throws std::system_error; frames appended since the last successful call must then be appended again.
  void sync_frames();

  /// The record's chain: a snapshot and then the deltas up to `id`, each as a frame with that one record.
  /// Empty when any of them is absent.
  std::vector<Frame> read_chain(const RecordId& id) const;

  /// The kDensity record with `id`.
  std::optional<Record> read_density(const RecordId& id) const;

  /// The payloads of all kHistory records, in no particular order.
  std::vector<Bytes> read_history() const;

  /// The distinct headers of the stored frames, by generation and tick.
  std::vector<FrameHeader> list_frames() const;

  /// The stored frames of a generation and tick, with only the records that satisfy `filter`.
  std::vector<Frame> read_frames(Generation generation, Tick tick,
                                 const std::function<bool(const RecordHeader&)>& filter) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace throng
