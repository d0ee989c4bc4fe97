#pragma once

#include <vector>

#include "model/core/run_rules.h"
#include "world/road_ranges.h"

namespace throng {

/// The counters of the exits with `parking` (docs/vehicles.md#exits-with-parking). The Entity::progress of
/// one is its remaining parking spaces; the vehicles' decision steps it (model/vehicle/parking_admission.h).
class ExitParking : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kParking;

  /// The events that close the full exits to vehicles.
  using Table = std::vector<Event>;

  explicit ExitParking(const RunRules& rules);

  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Samples the owned counters without a parking space.
  void step_entities(const StepCall& call) const override;
  Bytes encode_section(const SectionEncodeCall& call) const override;
  std::shared_ptr<const void> load_section(const SectionLoadCall& call) const override;

 private:
  std::vector<ParkingEntry> entries_;
  /// Of `entries_`.
  std::vector<uint32_t> exits_;
};

}  // namespace throng
