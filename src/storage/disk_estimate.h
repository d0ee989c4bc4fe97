#pragma once

#include "storage/history.h"
#include "world/catalog.h"

namespace throng {

/// The retention of a run that keeps `recent_tick_count` ticks whole; zero keeps all. The kept ticks are
/// among those whose density is sampled.
Retention choose_retention(const Catalog& catalog, Tick recent_tick_count);

/// The disk space of a run's records while all of its agents are present, so an upper estimate.
class DiskEstimate {
 public:
  /// `copy_count` is 2 for a cluster, and 1 for a reference run.
  DiskEstimate(const Catalog& catalog, Tick recent_tick_count, int copy_count);

  double estimate_bytes(Tick tick_count) const;

  /// Logs the estimate for ticks 0 to `last_tick`, and that of a typical whole run; as a warning if the
  /// lesser exceeds `available_bytes`.
  void log_estimate(Tick last_tick, std::optional<double> available_bytes) const;

 private:
  Retention retention_;
  double agent_count_;
  int copy_count_;
};

}  // namespace throng
