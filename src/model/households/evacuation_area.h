#pragma once

#include "model/core/run_rules.h"
#include "spatial/area_index.h"

namespace throng {

/// Counts the persons outside the union of the evacuation zones. It changes no entity.
class EvacuationArea : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kEvacuationArea;

  explicit EvacuationArea(const RunRules& rules);

  void step_entities(const StepCall& call) const override;

 private:
  bool has_zones_;
  AreaIndex area_;
};

}  // namespace throng
