#pragma once

#include <set>
#include <utility>

#include "model/core/run_rules.h"
#include "model/doors/permit_pools.h"

namespace throng {

/// The run-wide data of doors and flow limits. The pedestrians' step applies it through DoorStep.
class DoorSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kDoors;
  using Table = PermitPools::Table;

  explicit DoorSubsystem(const RunRules& rules);

  const PermitPools& get_permit_pools() const { return permit_pools_; }

  bool is_zone_in_exit(uint32_t zone, uint32_t exit) const { return exit_zones_.contains({exit, zone}); }

  /// The longest interval between two permits of one door.
  uint64_t get_max_wait_ticks() const override;
  Bytes encode_section(const SectionEncodeCall& call) const override;
  std::shared_ptr<const void> load_section(const SectionLoadCall& call) const override;

 private:
  const RunRules& rules_;
  PermitPools permit_pools_;
  /// Each exit with each zone that overlaps it.
  std::set<std::pair<uint32_t, uint32_t>> exit_zones_;
};

}  // namespace throng
