#pragma once

#include "model/core/run_rules.h"
#include "world/trains.h"

namespace throng {

struct PedestrianCall;

/// Whether `newborn`, with its ID, position, cell and cohort, overlaps no pedestrian or vehicle after this
/// step.
bool has_free_space(const PedestrianCall& call, const Entity& newborn);

/// The spawn points of pedestrians, origins included.
class BirthSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kBirths;

  explicit BirthSubsystem(const RunRules& rules);

  /// Schedules the first birth of the spawn points that PedestrianSubsystem has placed.
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Lists the pedestrians that must clear a spawn point, or the position of an alighting passenger.
  void prepare_step(const StepCall& call) const override;
  void step_entities(const StepCall& call) const override;

 private:
  const RunRules& rules_;
  std::span<const Train> trains_;
  /// Ascending.
  std::vector<Tick> start_ticks_;
};

}  // namespace throng
