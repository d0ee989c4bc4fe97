#pragma once

#include "model/core/run_rules.h"

namespace throng {

/// The spawn points of pedestrians.
class BirthSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kBirths;

  explicit BirthSubsystem(const RunRules& rules) : population_(rules.world->get_population()) {}

  /// Schedules the first birth of the spawn points that PedestrianSubsystem has placed.
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Lists the standing pedestrians that must clear a spawn point.
  void prepare_step(const StepCall& call) const override;
  void step_entities(const StepCall& call) const override;

 private:
  const Population& population_;
};

}  // namespace throng
