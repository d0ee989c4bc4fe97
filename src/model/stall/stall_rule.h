#pragma once

#include "model/model.h"

namespace throng {

/// Adds the progress sums of the agents that survive the step from `tick` to its tally, and updates
/// the flag in which each pedestrian remembers that it was impeded.
void sample_progress(const Mesh& mesh, Tick tick, StepOutput& output);

/// Decides when a run without progress ends.
class StallRule {
 public:
  StallRule(const World& world, const RunDefinition& definition);

  bool is_stalled(Tick tick, const ProgressMark& progress) const {
    return tick >= std::max(progress.tick, last_scheduled_tick_) + timeout_ticks_;
  }

 private:
  /// Of the events, the births and the waits in zones.
  Tick last_scheduled_tick_ = 0;
  uint64_t timeout_ticks_ = 0;
};

}  // namespace throng
