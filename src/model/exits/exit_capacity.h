#pragma once

#include <vector>

#include "model/admission/admission_rule.h"

// The rules of exits with a capacity (docs/model.md#exits-with-a-capacity).

namespace throng {

/// A pedestrian that an exit admits in this step.
struct Admission {
  /// In StepCall::owned.
  uint32_t index = 0;
  uint32_t exit = 0;
};

class ExitCapacities : public Subsystem {
 public:
  static constexpr SubsystemId kId = SubsystemId::kExits;

  struct Buffers {
    /// The owned pedestrians that are admitted in this step, sorted by index.
    std::vector<Admission> admissions;
  };

  explicit ExitCapacities(const RunRules& rules);

  bool has_capacity(uint32_t exit) const { return std::ranges::binary_search(exits_, exit); }

  uint64_t get_max_wait_ticks() const override { return admission_.get_max_wait_ticks(); }
  void create_entities(const Box3& box, std::vector<Entity>& entities) const override;
  /// Steps the owned counters, and lists the admissions.
  void prepare_step(const StepCall& call) const override;
  /// Removes the admitted pedestrians.
  void step_entities(const StepCall& call) const override;
  /// The previous section, and the exits that have no token left in the whole world.
  Bytes encode_section(const SectionEncodeCall& call) const override;
  /// The events that close the full exits.
  std::vector<Event> list_section_events(ByteSpan bytes) const override;

 private:
  AdmissionRule admission_;
  /// Those with a capacity, ascending.
  std::vector<uint32_t> exits_;
};

}  // namespace throng
