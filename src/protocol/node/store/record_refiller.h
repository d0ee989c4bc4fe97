#pragma once

#include "protocol/node/store/frame_writer.h"
#include "protocol/node/store/region_replay.h"

namespace throng {

/// Serves wire::RefillRequest on the read executor, one tick per task, so that it takes only idle processors
/// and delays no other request for long.
class RecordRefiller {
 public:
  RecordRefiller(Environment& environment, Messenger& messenger, FileCache& files, FrameWriter& writer)
      : environment_(environment),
        messenger_(messenger),
        files_(files),
        writer_(writer),
        scheduler_(environment) {}

  /// `recent_model` may be null, or of another definition. Throws CorruptDataError.
  void start_refill(const wire::Envelope& envelope, std::shared_ptr<const Model> recent_model);
  void cancel_refills(RunId run);

 private:
  struct Refill;
  void fetch_frames(const std::shared_ptr<Refill>& refill);
  void start_fetch(const std::shared_ptr<Refill>& refill, int index, Time deadline, bool may_retry);
  void compute_tick(const std::shared_ptr<Refill>& refill);

  Environment& environment_;
  Messenger& messenger_;
  FileCache& files_;
  FrameWriter& writer_;
  std::vector<std::weak_ptr<Refill>> refills_;
  Scheduler scheduler_;
};

}  // namespace throng
