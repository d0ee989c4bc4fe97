#include "protocol/coordinator/cluster/cancellation_file.h"

#include "protocol/common/message_file.h"
#include "protocol/conversion/earlier_releases.h"

namespace throng {
namespace {

constexpr Duration kCancellationRetryInterval = std::chrono::seconds(5);
/// Twice the runs that a cluster can list. A restored list may lack a run only for a time, so a cancellation
/// is not removed as soon as its run is unlisted.
constexpr size_t kMaxCancellationCount = 2000;

/// The directory can outlast its cluster, and a client of the next one can choose the same run ID.
uint64_t compute_cancellation_key(const wire::RunEntry& entry, int64_t submit_unix_time_us) {
  return mix_bits(mix_bits(mix_bits(get_run_id(entry)) ^ entry.definition_checksum()) ^
                  static_cast<uint64_t>(submit_unix_time_us));
}

}  // namespace

CancellationFile::CancellationFile(Environment& environment, const CoordinatorConfig& config)
    : file_system_(environment.get_file_system()),
      is_transient_(config.is_transient),
      path_(config.data_directory / "cancellations"),
      retries_(environment, kCancellationRetryInterval, [this] { write_file(); }),
      scheduler_(environment) {
  if (is_transient_) return;
  read_message_file(file_system_, path_,
                    [this](ByteSpan bytes) { contents_ = parse_message<wire::StoredLifecycles>(bytes); });
}

void CancellationFile::add_cancellations(const RunTable::Entries& stored_entries) {
  if (is_transient_) return;
  bool is_changed = false;
  for (const wire::RunEntry& entry : stored_entries) {
    const int64_t submit_unix_time_us = entry.spec_summary().submit_unix_time_us();
    if (get_run_state(entry) != RunState::kCancelled || entry.is_deleted() || is_inferred(entry) ||
        find_tick_count(entry, submit_unix_time_us) >= entry.marked_tick_count())
      continue;
    (*contents_.mutable_lifecycles())[compute_cancellation_key(entry, submit_unix_time_us)]
        .set_cancelled_tick_count(entry.marked_tick_count());
    is_changed = true;
  }
  if (!is_changed) return;
  if (contents_.lifecycles().size() > kMaxCancellationCount) remove_unlisted_runs(stored_entries);
  has_unwritten_changes_ = true;
  write_file();
}

std::optional<Tick> CancellationFile::find_tick_count(const wire::RunEntry& entry,
                                                      int64_t submit_unix_time_us) const {
  const auto found = contents_.lifecycles().find(compute_cancellation_key(entry, submit_unix_time_us));
  if (found == contents_.lifecycles().end()) return std::nullopt;
  return found->second.cancelled_tick_count();
}

void CancellationFile::remove_unlisted_runs(const RunTable::Entries& stored_entries) {
  wire::StoredLifecycles listed;
  for (const wire::RunEntry& entry : stored_entries) {
    const uint64_t key = compute_cancellation_key(entry, entry.spec_summary().submit_unix_time_us());
    if (contents_.lifecycles().contains(key))
      (*listed.mutable_lifecycles())[key] = contents_.lifecycles().at(key);
  }
  contents_ = std::move(listed);
}

void CancellationFile::write_file() {
  if (is_writing_ || !std::exchange(has_unwritten_changes_, false)) return;
  is_writing_ = true;
  scheduler_.run_task(
      Executor::kDisk,
      [&file_system = file_system_, path = path_, bytes = encode_message_file(contents_)] {
        file_system.replace_file(path, bytes);
        return true;
      },
      [this](const TaskResult<bool>& is_written) {
        is_writing_ = false;
        if (is_written.value) return write_file();
        has_unwritten_changes_ = true;
        retries_.request_call();
      });
}

}  // namespace throng
