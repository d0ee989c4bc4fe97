#pragma once

#include <span>
#include <vector>

#include "entity/keyed_sums.h"
#include "world/exit_counters.h"
#include "world/world.h"

// The rules of exits with a capacity (docs/model.md#exits-with-a-capacity).

namespace throng {

struct StepCall;

/// A pedestrian that an exit admits in this step.
struct Admission {
  /// In StepCall::owned.
  uint32_t index = 0;
  uint32_t exit = 0;
};

class ExitCapacities {
 public:
  explicit ExitCapacities(const World& world);

  bool has_capacity(uint32_t exit) const { return std::ranges::binary_search(exits_, exit); }

  /// Appends the counters of tick 0 whose position is in `box`.
  void create_counters(const Box3& box, std::vector<Entity>& entities) const;

  /// Steps the owned counters, and lists the owned pedestrians that are admitted, ordered by index.
  void step_counters(const StepCall& call, std::vector<Admission>& admissions) const;

  /// The exits' section of table `index`: that of the previous table, and the exits that have no ticket left
  /// in the whole world's `sums`. Throws CorruptDataError.
  Bytes encode_table(uint32_t index, std::span<const KeyedSums::Entry> sums, ByteSpan previous_bytes) const;

  /// The events that close the full exits of a table's section. Throws CorruptDataError.
  std::vector<Event> parse_table(ByteSpan bytes) const;

 private:
  std::span<const ExitCounter> counters_;
  /// Those with a capacity, ascending.
  std::vector<uint32_t> exits_;
};

}  // namespace throng
