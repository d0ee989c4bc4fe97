#pragma once

#include "protocol/node/store/record_stores.h"

namespace throng {

/// Serves wire::CopyRequest: sends records to another node, one chunk at a time, so that repair uses little
/// memory and leaves the disks to the running run.
class RecordCopier {
 public:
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
