#pragma once

#include <vector>

#include "protocol/node/store/record_stores.h"

namespace throng {

/// Appends frames on the disk executor, with one fsync for all that queued up during the previous one, and
/// tracks the disk's health.
class FrameWriter {
 public:
  /// Receives an empty string once the frames are durable, or else the cause of the failure.
  using WriteHandler = std::function<void(const std::string& error)>;

  FrameWriter(Environment& environment, std::shared_ptr<RecordStores> stores);

  /// `frames` is a sequence of encoded frames.
  void write_frames(RunId run, SharedBytes frames, WriteHandler handler);

  /// Updates the available space and, after a failed write or without space, tests whether the disk works.
  /// The same task runs `detect_loss`; if that returns true, `handle_loss` is called.
  void check_disk(std::function<bool()> detect_loss, std::function<void()> handle_loss);

  /// Sets the disk fields of `heartbeat`.
  void report_health(wire::Heartbeat& heartbeat);

 private:
  struct Write {
    RunId run;
    SharedBytes frames;
    Time request_time;
  };

  /// Returns each write's error, and throws for a failure of the disk. No unsynced frame remains.
  static std::vector<std::string> store_batch(RecordStores& stores, const std::vector<Write>& writes);
  void start_batch();

  std::shared_ptr<RecordStores> stores_;
  std::vector<Write> queued_writes_;
  std::vector<WriteHandler> queued_handlers_;
  /// When the batch in progress would end on a slow but working disk.
  std::optional<Time> batch_deadline_;
  Duration completed_stall_{};
  /// When the oldest write of that batch was requested.
  Time batch_request_time_{};
  /// From request to fsync: of the last batch, and the longest since the last report.
  Duration last_delay_{};
  Duration completed_delay_{};
  std::string disk_error_;
  /// Grows with each failure, so that a disk that fails repeatedly does not cause a recovery every second.
  Duration probe_delay_{};
  Time probe_time_{};
  std::optional<uint64_t> available_bytes_;
  bool is_checking_ = false;
  Time check_start_time_{};
  Scheduler scheduler_;
};

}  // namespace throng
