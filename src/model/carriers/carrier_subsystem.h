#pragma once

#include "model/carriers/carrier_index.h"
#include "world/carrier_ranges.h"

namespace throng {

/// Lifts and shuttles: their cabins, the tours of their buses, their stops and their passengers
/// (docs/shuttles-and-lifts.md).
class CarrierSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kCarriers;
  using Buffers = CarrierIndex;
  using Table = StopDemand;

  explicit CarrierSubsystem(const RunRules& rules);

  Reach get_reach() const override;
  bool has_wide_reads(const Box3& box) const override;
  /// The longest dwell, and the time in which an empty carrier comes back.
  uint64_t get_max_wait_ticks() const override;
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  void step_entities(const StepCall& call) const override;
  Bytes encode_section(const SectionEncodeCall& call) const override;
  std::shared_ptr<const void> load_section(const SectionLoadCall& call) const override;

 private:
  const RunRules& rules_;
  const Carriers& carriers_;
  CarrierRanges ranges_;
};

}  // namespace throng
