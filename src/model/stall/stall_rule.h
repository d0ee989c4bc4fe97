#pragma once

#include "model/core/run_rules.h"
#include "model/core/step_output.h"

namespace throng {

/// Adds the progress sums of the agents that survive the step from `tick` to its tally, and updates
/// the flag in which each pedestrian remembers that it was impeded.
void sample_progress(const Mesh& mesh, Tick tick, StepOutput& output);

/// Decides when a run without progress ends.
class StallRule {
 public:
  explicit StallRule(const RunRules& rules);

  bool is_stalled(Tick tick, const ProgressMark& progress) const {
    return tick >= std::max(progress.tick, last_scheduled_tick_) + timeout_ticks_;
  }

 private:
  /// The last tick of any event, birth or wait in a zone.
  Tick last_scheduled_tick_ = 0;
  uint64_t timeout_ticks_ = 0;
};

}  // namespace throng
