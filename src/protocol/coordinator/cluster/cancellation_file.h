#pragma once

#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// Keeps the cancellations that a coordinator has seen in its data directory. After a restore of the metadata
/// store, the nodes that have them may all be down (docs/protocol.md#expected-nodes).
class CancellationFile {
 public:
  /// Reads the file on the calling thread. A transient coordinator has none.
  CancellationFile(Environment& environment, const CoordinatorConfig& config);

  /// Adds the cancelled runs of `stored_entries`, which the metadata store has held.
  void add_cancellations(const RunTable::Entries& stored_entries);
  /// The marked tick count of the run of `entry` that was submitted at that time, if it is cancelled.
  std::optional<Tick> find_tick_count(const wire::RunEntry& entry, int64_t submit_unix_time_us) const;
  /// False once the file is current, and until the retry of a write that has failed.
  bool is_writing() const { return is_writing_; }

 private:
  void remove_unlisted_runs(const RunTable::Entries& stored_entries);
  void write_file();

  FileSystem& file_system_;
  const bool is_transient_;
  const std::filesystem::path path_;
  wire::StoredLifecycles contents_;
  bool has_unwritten_changes_ = false;
  bool is_writing_ = false;
  Throttle retries_;
  Scheduler scheduler_;
};

}  // namespace throng
