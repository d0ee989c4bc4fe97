#pragma once

#include <set>
#include <utility>
#include <vector>

#include "model/admission/admission_rule.h"
#include "model/doors/leaf_choice.h"

namespace throng {

/// The counters of the flow limits. The pedestrians' step applies their grants through DoorStep.
class DoorSubsystem : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kDoors;

  struct Buffers {
    std::vector<const Entity*> counters;
    std::vector<uint32_t> waiting_slots;
    /// Sorted by slot.
    std::vector<LeafDirection> leaf_directions;
  };

  explicit DoorSubsystem(const RunRules& rules);

  bool is_zone_in_exit(uint32_t zone, uint32_t exit) const { return exit_zones_.contains({exit, zone}); }

  uint64_t get_max_wait_ticks() const override { return admission_.get_max_wait_ticks(); }
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Steps the owned counters, and updates the DoorState and the leaf of each owned pedestrian.
  void prepare_step(const StepCall& call) const override;

 private:
  AdmissionRule admission_;
  bool has_stated_limits_;
  /// Each exit with each zone that overlaps it.
  std::set<std::pair<uint32_t, uint32_t>> exit_zones_;
};

}  // namespace throng
