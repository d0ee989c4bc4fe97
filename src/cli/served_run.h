#pragma once

#include <chrono>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "query/evacuation_report.h"
#include "report/density_summary.h"

namespace throng {

/// A run of the view server. A directory is reopened as its run advances, and when another run replaces it.
/// Thread-safe.
class ServedRun {
 public:
  /// `location` is a directory or a URL.
  explicit ServedRun(std::string location);

  const std::string& get_location() const { return location_; }
  std::shared_ptr<RunReader> get_reader();

  /// Differs between runs, whichever process serves them.
  std::string get_identity();

  /// The responses of the routes `state`, `closures` and `ticks/T/counts` (docs/viewer.md).
  nlohmann::json read_state();
  nlohmann::json read_closures();
  nlohmann::json read_counts(Tick tick);

  /// The summary of the one sample at `tick`.
  DensitySummary measure_density(Tick tick);

 private:
  /// These require `mutex_`.
  void refresh_reader(bool is_forced);
  void extend_report(Tick tick_count);

  const std::string location_;
  std::mutex mutex_;
  std::shared_ptr<RunReader> reader_;
  /// Whether `reader_` was opened after its directory got its last record.
  bool is_reader_final_ = false;
  std::chrono::steady_clock::time_point reopen_time_;
  /// The inode and modification time of the directory's catalog, which is written once.
  std::array<int64_t, 3> file_key_{};
  /// Has its own mutex, since `mutex_` is held while an unreachable cluster is awaited.
  std::string identity_;
  std::mutex identity_mutex_;
  /// Of the first `report_tick_count_` ticks.
  std::optional<EvacuationReport> report_;
  Tick report_tick_count_ = 0;
  /// Built by the first measure_density.
  std::shared_ptr<const WalkableCoverage> coverage_;
};

}  // namespace throng
