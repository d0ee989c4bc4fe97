#pragma once

#include "model/core/run_rules.h"

namespace throng {

/// The spawn points of pedestrians, origins included.
class BirthSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kBirths;

  explicit BirthSubsystem(const RunRules& rules) : rules_(rules) {}

  /// Schedules the first birth of the spawn points that PedestrianSubsystem has placed.
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Lists the standing pedestrians that must clear a spawn point.
  void prepare_step(const StepCall& call) const override;
  void step_entities(const StepCall& call) const override;

 private:
  const RunRules& rules_;
};

}  // namespace throng
