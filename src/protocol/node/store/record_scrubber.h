#pragma once

#include <deque>

#include "protocol/node/store/record_stores.h"

namespace throng {

/// Verifies the payloads of all listed records of `store`; the damaged ones are no longer listed.
void verify_records(const SegmentStore& store);
/// The same for about 1 MB of the records of `sweep`.
void verify_next_records(const SegmentStore& store, SpanSweep& sweep);

/// Serves wire::ScrubRequest, one at a time and at a limited rate: it verifies the checksums of all records
/// of some runs. Damaged records leave the node's inventory, so that the next audit replaces them.
class RecordScrubber {
 public:
  RecordScrubber(Environment& environment, std::shared_ptr<RecordStores> stores)
      : environment_(environment), stores_(std::move(stores)), scheduler_(environment) {}

  /// Throws CorruptDataError.
  void queue_scrub(const wire::ScrubRequest& request, Messenger::Responder responder);
  /// Drops all requests but the first.
  void drop_queued_scrubs();

 private:
  struct Scrub;
  void verify_chunk();

  Environment& environment_;
  std::shared_ptr<RecordStores> stores_;
  /// The initial ones first. Each chunk is of the first.
  std::deque<std::shared_ptr<Scrub>> scrubs_;
  /// A chunk is being verified, or a timer will start the next.
  bool is_active_ = false;
  Scheduler scheduler_;
};

}  // namespace throng
