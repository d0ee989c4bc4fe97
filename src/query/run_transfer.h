#pragma once

#include <mutex>

#include "query/run_reader.h"
#include "storage/frame_audit.h"

// Copies the committed ticks of a run as if one new generation computed them: each window of ticks first
// stores its records, and then its history. So the copy is a valid run at any time (journal/run-transfer.md).

namespace throng {

/// Where a run is copied to.
class TransferTarget {
 public:
  virtual ~TransferTarget() = default;
  /// `frames` are encoded, and of regions that have `owner` in the next batch's layouts. Called concurrently.
  virtual void store_frames(NodeId owner, ByteSpan frames) = 0;
  /// Commits the ticks of the frames since the previous call.
  virtual void commit_batch(HistoryBatch batch) = 0;
};

struct TransferStart {
  /// Of the copy.
  uint64_t run = 0;
  Generation generation{};
  /// The ticks that the copy already has.
  Tick tick_count = 0;
  /// With one, all calls are made on the calling thread.
  size_t thread_count = 8;
};

/// Verifies a run, and stores nothing. Methods throw CorruptDataError.
class AuditingTarget final : public TransferTarget {
 public:
  explicit AuditingTarget(const TransferStart& start)
      : audit_(start.run, start.generation, start.tick_count) {}

  void store_frames(NodeId owner, ByteSpan frames) override {
    const std::lock_guard lock(mutex_);
    audit_.add_frames(owner, frames);
  }
  void commit_batch(HistoryBatch batch) override { audit_.verify_batch(batch); }

 private:
  std::mutex mutex_;
  FrameAudit audit_;
};

/// Receives the ticks that the copy has, and those of the source.
using TransferObserver = std::function<void(Tick copied_tick_count, Tick tick_count)>;

/// `source` commits no further ticks. Throws as its methods and those of `target` do, and UnavailableError if
/// a recomputation replaces ticks meanwhile. Another attempt needs a new generation.
void transfer_run(RunReader& source, const TransferStart& start, TransferTarget& target,
                  const TransferObserver& observe_progress);

}  // namespace throng
