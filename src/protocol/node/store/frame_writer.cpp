#include "protocol/node/store/frame_writer.h"

#include <spdlog/spdlog.h>

#include "protocol/common/timing.h"
#include "storage/frame_layout.h"

namespace throng {
namespace {

constexpr double kSlowDiskBytesPerSecond = 5e6;
constexpr Duration kMaxProbeDelay = std::chrono::seconds(30);
/// A disk check waits behind removals and manifests, whose duration is unknown.
constexpr Duration kMaxCheckTime = std::chrono::seconds(10);

}  // namespace

FrameWriter::FrameWriter(Environment& environment, std::shared_ptr<RecordStores> stores)
    : stores_(std::move(stores)), scheduler_(environment) {}

void FrameWriter::write_frames(RunId run, SharedBytes frames, WriteHandler handler) {
  queued_writes_.push_back({run, std::move(frames), scheduler_.get_time()});
  queued_handlers_.push_back(std::move(handler));
  start_batch();
}

std::vector<std::string> FrameWriter::store_batch(RecordStores& stores, const std::vector<Write>& writes) {
  std::vector<std::string> errors(writes.size());
  std::map<RunId, std::shared_ptr<SegmentStore>> written_stores;
  try {
    for (size_t index = 0; index < writes.size(); ++index) {
      try {
        const auto store = stores.get_own_store(writes[index].run);
        written_stores[writes[index].run] = store;
        visit_frames(*writes[index].frames, [&](ByteSpan frame) { store->append_frame(frame); });
      } catch (const CorruptDataError& error) {
        errors[index] = error.what();
      }
    }
    for (const auto& [run, store] : written_stores) store->sync_frames();
  } catch (const std::exception&) {
    // The next batch would otherwise store frames whose write is reported as failed.
    for (const auto& [run, store] : written_stores) store->discard_unsynced_frames();
    throw;
  }
  return errors;
}

void FrameWriter::start_batch() {
  if (batch_deadline_ || queued_writes_.empty()) return;
  batch_request_time_ = queued_writes_.front().request_time;
  double byte_count = 0;
  for (const Write& write : queued_writes_) byte_count += write.frames->size();
  batch_deadline_ = scheduler_.get_time() + convert_to_duration(byte_count / kSlowDiskBytesPerSecond);
  scheduler_.run_task(
      Executor::kDisk,
      [stores = stores_, writes = std::exchange(queued_writes_, {})] { return store_batch(*stores, writes); },
      [this, handlers = std::exchange(queued_handlers_, {})](TaskResult<std::vector<std::string>>& result) {
        completed_stall_ = std::max(completed_stall_, scheduler_.get_time() - *batch_deadline_);
        last_delay_ = scheduler_.get_time() - batch_request_time_;
        completed_delay_ = std::max(completed_delay_, last_delay_);
        batch_deadline_.reset();
        check_start_time_ = scheduler_.get_time();
        if (!result.error.empty()) {
          if (disk_error_.empty()) {
            spdlog::warn("cannot store records: {}", result.error);
            probe_time_ = scheduler_.get_time() + probe_delay_;
            probe_delay_ = std::clamp<Duration>(2 * probe_delay_, std::chrono::seconds(1), kMaxProbeDelay);
          }
          disk_error_ = result.error;
          result.value.assign(handlers.size(), result.error);
        }
        start_batch();
        for (size_t index = 0; index < handlers.size(); ++index) handlers[index](result.value[index]);
      });
}

void FrameWriter::check_disk(std::function<bool()> detect_loss, std::function<void()> handle_loss) {
  if (std::exchange(is_checking_, true)) return;
  check_start_time_ = scheduler_.get_time();
  const bool is_full = available_bytes_ && *available_bytes_ < kMinAvailableBytes;
  const bool needs_probe = (!disk_error_.empty() || is_full) && scheduler_.get_time() >= probe_time_;
  const auto has_loss = std::make_shared<bool>(false);
  scheduler_.run_task(
      Executor::kDisk,
      [stores = stores_, needs_probe, has_loss, detect_loss = std::move(detect_loss)] {
        *has_loss = detect_loss();
        if (needs_probe) stores->probe_disk();
        return stores->get_available_bytes();
      },
      [this, needs_probe, has_loss,
       handle_loss = std::move(handle_loss)](const TaskResult<uint64_t>& result) {
        is_checking_ = false;
        if (*has_loss) handle_loss();
        if (result.error.empty()) available_bytes_ = result.value;
        if (needs_probe || !result.error.empty()) disk_error_ = result.error;
      });
}

void FrameWriter::report_health(wire::Heartbeat& heartbeat) {
  heartbeat.set_available_disk_bytes(available_bytes_.value_or(0));
  heartbeat.set_disk_error(disk_error_);
  if (batch_deadline_) {
    // One stalled write does not make a disk slow.
    if (last_delay_ > timing::kSlowWriteTime)
      completed_delay_ = std::max(completed_delay_, scheduler_.get_time() - batch_request_time_);
    heartbeat.set_disk_stall_us(std::max(Duration(1), scheduler_.get_time() - *batch_deadline_).count());
  } else if (is_checking_) {
    heartbeat.set_disk_stall_us(
        std::max(Duration(), scheduler_.get_time() - check_start_time_ - kMaxCheckTime).count());
  }
  heartbeat.set_write_delay_us(std::exchange(completed_delay_, {}).count());
  heartbeat.set_completed_disk_stall_us(std::exchange(completed_stall_, {}).count());
}

}  // namespace throng
