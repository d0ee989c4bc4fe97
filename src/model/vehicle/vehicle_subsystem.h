#pragma once

#include "model/core/run_rules.h"
#include "model/vehicle/vehicle_rules.h"

namespace throng {

/// The vehicles, their spawn points and the signals (docs/vehicles.md).
class VehicleSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kVehicles;
  using Buffers = VehicleStep;
  using Table = VehicleRoutes;

  explicit VehicleSubsystem(const RunRules& rules);

  const VehicleRules& get_rules() const { return vehicles_; }

  Reach get_reach() const override;
  bool has_wide_reads(const Box3& box) const override;
  /// The longest cycle of a fixed-time signal.
  uint64_t get_max_wait_ticks() const override;
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Indexes the wide entities, which pedestrians and births query.
  void prepare_step(const StepCall& call) const override;
  void step_entities(const StepCall& call) const override;
  Bytes encode_section(const SectionEncodeCall& call) const override;
  std::shared_ptr<const void> load_section(const SectionLoadCall& call) const override;

 private:
  VehicleRules vehicles_;
};

inline const VehicleRules& get_vehicle_rules(const RunRules& rules) {
  return rules.get_subsystem<VehicleSubsystem>().get_rules();
}

}  // namespace throng
