#pragma once

#include <map>

#include "storage/frame.h"
#include "storage/history.h"

namespace throng {

/// Checks that the frames of a download or an upload are exactly the records of the history that follows
/// them. Methods throw CorruptDataError.
class FrameAudit {
 public:
  FrameAudit(uint64_t run, Generation generation, Tick first_tick)
      : run_(run), generation_(generation), first_tick_(first_tick) {}

  /// `frames` are encoded, and of regions that have `owner` in the history's layouts. They are within the
  /// limits of storage/untrusted_history.h.
  void add_frames(NodeId owner, ByteSpan frames);

  /// Verifies that `batch` continues the previous one, and that the frames since then tile the layouts of its
  /// ticks and add up to their digests.
  void verify_batch(const HistoryBatch& batch);

 private:
  struct TickSums {
    uint64_t placement_hash = 0;
    uint64_t entity_count = 0;
    Hash128 digest;

    bool operator==(const TickSums&) const = default;
  };

  uint64_t run_;
  Generation generation_;
  /// Of the next batch.
  Tick first_tick_;
  std::map<Tick, TickSums> sums_;
  /// Since the last batch.
  std::map<Tick, size_t> record_counts_;
};

}  // namespace throng
