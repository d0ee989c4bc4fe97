#pragma once

#include "model/core/run_rules.h"
#include "model/measurements/box_grid.h"
#include "spatial/area_index.h"
#include "world/measurements.h"

namespace throng {

/// Tallies the scenario's `measurements` (docs/measurements.md). It reads only the owned agents, before and
/// after their step, and changes no entity.
class MeasurementSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kMeasurements;

  explicit MeasurementSubsystem(const RunRules& rules);

  void step_entities(const StepCall& call) const override;

 private:
  void tally_areas(const StepCall& call) const;
  void tally_lines(const StepCall& call) const;

  Measurements measurements_;
  /// By measurement; empty for a line.
  std::vector<AreaIndex> areas_;
  /// The measurements that are areas.
  BoxGrid area_grid_;
  /// The edges of lines, by the positions from which a step can cross them.
  BoxGrid line_grid_;
};

}  // namespace throng
