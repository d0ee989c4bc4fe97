#pragma once

#include <optional>
#include <vector>

#include "model/core/step_call.h"
#include "world/hazards.h"

namespace throng {

/// Exposes and catches the persons whom a hazard has reached (docs/hazards.md). An entity's fate depends on
/// no other entity.
class HazardSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kHazards;

  explicit HazardSubsystem(const RunRules& rules);

  /// Follows every subsystem that moves or removes entities.
  void step_entities(const StepCall& call) const override;

  /// The last tick at which a hazard reaches a cell; absent without hazards.
  std::optional<Tick> get_last_arrival_tick() const { return last_arrival_tick_; }

 private:
  void expose_entities(const StepCall& call) const;

  /// Counts as active the trapped agents that are about to be caught, so that the run goes on until they are.
  void tally_pending_catches(const StepCall& call) const;

  /// The site at which `hazard` has reached `entity` by `tick`, or kNoIndex.
  uint32_t find_reached_site(const Hazard& hazard, Tick start_tick, const Entity& entity, Tick tick) const;

  const RunRules& rules_;
  Hazards hazards_;
  bool has_catching_ = false;
  std::optional<Tick> last_arrival_tick_;
};

}  // namespace throng
