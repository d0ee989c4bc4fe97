#pragma once

#include "protocol/node/store/record_stores.h"

namespace throng {

/// Serves wire::CopyRequest: sends records to another node, one chunk at a time, so that repair uses little
/// memory and leaves the disks to the running run.
class RecordCopier {
 public:
  static constexpr size_t kChunkSize = 1 << 20;

  /// A run has the rate of its slowest node, so a node that computes copies at most about 20 MB/s.
  static Duration get_chunk_pause(Environment& environment) {
    return environment.get_compute_task() ? std::chrono::milliseconds(40) : Duration();
  }

  RecordCopier(Environment& environment, Messenger& messenger, std::shared_ptr<RecordStores> stores)
      : environment_(environment),
        messenger_(messenger),
        stores_(std::move(stores)),
        scheduler_(environment) {}

  /// Throws CorruptDataError.
  void start_copy(const wire::Envelope& request);
  /// Ends the copies in progress after their current chunk.
  void cancel_copies() { ++cancellation_count_; }
  /// Serves wire::FramesRequest. Throws CorruptDataError.
  void send_frames(const wire::Envelope& request);

 private:
  struct Copy;
  void copy_chunk(const std::shared_ptr<Copy>& copy);

  Environment& environment_;
  Messenger& messenger_;
  std::shared_ptr<RecordStores> stores_;
  uint64_t cancellation_count_ = 0;
  Scheduler scheduler_;
};

}  // namespace throng
