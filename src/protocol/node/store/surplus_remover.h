#pragma once

#include "protocol/node/store/frame_writer.h"
#include "protocol/node/store/record_stores.h"

namespace throng {

/// Serves wire::SurplusRequest. For each repair segment with a surplus record, it writes the other records
/// again, one chunk at a time, and then removes the segment. So a crash at any point loses none of those.
class SurplusRemover {
 public:
  SurplusRemover(Environment& environment, std::shared_ptr<RecordStores> stores, FrameWriter& writer)
      : environment_(environment), stores_(std::move(stores)), writer_(writer), scheduler_(environment) {}

  /// Throws CorruptDataError.
  void start_removal(const wire::SurplusRequest& request, Messenger::Responder responder);
  /// Ends the removals in progress after their current chunk.
  void cancel_removals() { ++cancellation_count_; }

 private:
  struct Removal;
  void rewrite_chunk(const std::shared_ptr<Removal>& removal);
  /// Removes the current segment if all of its chunks are rewritten, and goes on.
  void finish_chunk(const std::shared_ptr<Removal>& removal);
  /// Verifies the node's other copies of the removed records, and then responds.
  void finish_removal(const std::shared_ptr<Removal>& removal, const std::string& error);

  Environment& environment_;
  std::shared_ptr<RecordStores> stores_;
  FrameWriter& writer_;
  uint64_t cancellation_count_ = 0;
  Scheduler scheduler_;
};

}  // namespace throng
